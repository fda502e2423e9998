package policy

import (
	"bytes"
	"reflect"
	"slices"

	"github.com/vinterhall/vinterdb/proof/format"
	"github.com/vinterhall/vinterdb/proof/table"
)

// KeepsProtection reports whether target keeps the table's name, what its rows say, and each rule of
// current. An owner whom the policy binds may make only such changes.
func KeepsProtection(rules format.Rules, current, target *table.Schema) bool {
	return current.Database == target.Database && current.Name == target.Name && slices.Equal(current.PrimaryKey, target.PrimaryKey) &&
		keepsColumns(current, target) && keepsConstraints(current, target) && keepsRules(current, target) && keepsConfidentialRules(current, target) &&
		(!rules.ProtectsReferentialActions() || keepsReferentialActions(current, target)) &&
		(!rules.ForbidsLoneTightening() || keepsValidWrites(current, target) && freezesAddedColumns(current, target))
}

// keepsValidWrites reports whether target has no constraint or rule that current lacks. It requires keepsColumns,
// keepsConstraints and keepsReferentialActions.
func keepsValidWrites(current, target *table.Schema) bool {
	from, to := &current.Policy, &target.Policy
	for kind := range table.WriteKindCount {
		if !from.GetWriters(kind).Equal(to.GetWriters(kind)) {
			return false
		}
	}
	addsNotNull := slices.ContainsFunc(target.Columns, func(column table.Column) bool {
		existing := current.GetColumn(column.ID)
		return !column.Nullable && (existing == nil || existing.Nullable)
	})
	return !addsNotNull && keepsConstraints(target, current) && len(target.ForeignKeys) == len(current.ForeignKeys) &&
		from.OwnerColumn == to.OwnerColumn && HasSameReads(from, to) && from.Import == to.Import && !addsLongIndex(current, target)
}

// addsLongIndex reports whether a valid row could exceed the key length of an index that only target has.
func addsLongIndex(current, target *table.Schema) bool {
	// This ignores the few characters that a collation expands.
	const maxNumberBytes, maxBytesPerCharacter = 32, 4
	return slices.ContainsFunc(target.Indexes, func(index table.Index) bool {
		if existing := current.GetIndex(index.ID); existing != nil && slices.Equal(existing.Columns, index.Columns) && slices.Equal(existing.PrefixLengths, index.PrefixLengths) {
			return false
		}
		var maxLength uint64
		for position, id := range index.Columns {
			maxLength += maxNumberBytes
			if column := target.GetColumn(id); index.PrefixLengths != nil && index.PrefixLengths[position] > 0 {
				maxLength += maxBytesPerCharacter * uint64(index.PrefixLengths[position])
			} else if column.Type.ValueKind() == table.KindString {
				maxLength += maxBytesPerCharacter * uint64(column.Type.Length)
			}
		}
		return maxLength > table.MaxKeyLength
	})
}

// freezesAddedColumns reports whether target lets an update change the same existing columns as current, and no added
// column that an UPDATE CHECK or UPDATE COLUMNS did not foresee.
func freezesAddedColumns(current, target *table.Schema) bool {
	from, to := current.Policy.UpdateColumns, target.Policy.UpdateColumns
	protectsUpdates := from.Restricted || current.Policy.Checks[table.WriteUpdate].Expression != ""
	return !slices.ContainsFunc(target.Columns, func(column table.Column) bool {
		if current.GetColumn(column.ID) == nil {
			return to.Allows(column.ID) == protectsUpdates
		}
		return from.Allows(column.ID) != to.Allows(column.ID) && !column.Hidden
	})
}

// OnlyEndsImport reports whether target differs from current, and only in that it has no import grant.
func OnlyEndsImport(current, target *table.Schema) bool {
	if current.Policy.Import.Party == 0 || target.Policy.Import.Party != 0 {
		return false
	}
	reverted := *target
	reverted.Policy.Import = current.Policy.Import
	return bytes.Equal(reverted.AppendEncoding(nil), current.AppendEncoding(nil))
}

// keepsColumns allows wider types, and new columns at the end that are NULL unless a writer sets them.
func keepsColumns(current, target *table.Schema) bool {
	count := len(current.Columns)
	return len(target.Columns) >= count &&
		slices.EqualFunc(current.Columns, target.Columns[:count], func(from, to table.Column) bool {
			return from.ID == to.ID && from.Name == to.Name && from.Type.CanWidenTo(&to.Type) && (from.Nullable || !to.Nullable) &&
				from.AutoIncrement == to.AutoIncrement && from.Hidden == to.Hidden && from.Default == to.Default && from.OnUpdate == to.OnUpdate
		}) &&
		!slices.ContainsFunc(target.Columns[count:], func(added table.Column) bool {
			return !added.Fill.IsNull() || added.Default != "" || added.OnUpdate != "" || added.AutoIncrement
		})
}

func keepsConstraints(current, target *table.Schema) bool {
	uniqueIndexes := slices.DeleteFunc(slices.Clone(current.Indexes), func(index table.Index) bool { return !index.Unique })
	return keepsAll(uniqueIndexes, target.Indexes, func(from, to table.Index) bool {
		return to.Unique && slices.Equal(from.Columns, to.Columns) && slices.Equal(from.PrefixLengths, to.PrefixLengths)
	}) && keepsAll(current.Checks, target.Checks, func(from, to table.Check) bool {
		return from.NotEnforced == to.NotEnforced && from.SQL == to.SQL && bytes.Equal(from.Expression, to.Expression)
	}) && keepsAll(current.ForeignKeys, target.ForeignKeys, keepsForeignKey)
}

func keepsForeignKey(from, to table.ForeignKey) bool {
	return from.ParentTable == to.ParentTable && slices.Equal(from.Columns, to.Columns) && slices.Equal(from.ParentColumns, to.ParentColumns) &&
		from.OnDelete == to.OnDelete && from.OnUpdate == to.OnUpdate &&
		(from.IsUnvalidated || !to.IsUnvalidated) && reflect.DeepEqual(from.AbsentParent, to.AbsentParent)
}

// keepsReferentialActions allows only restricting keys after the existing ones. Origins apply the actions in this
// order, so a cascade before a restricting key would leave no row to restrict.
func keepsReferentialActions(current, target *table.Schema) bool {
	count := len(current.ForeignKeys)
	return len(target.ForeignKeys) >= count && slices.EqualFunc(current.ForeignKeys, target.ForeignKeys[:count], keepsForeignKey) &&
		!slices.ContainsFunc(target.ForeignKeys[count:], func(added table.ForeignKey) bool {
			return added.OnDelete.WritesChildren() || added.OnUpdate.WritesChildren()
		})
}

func keepsAll[T any](current, target []T, isKept func(from, to T) bool) bool {
	return !slices.ContainsFunc(current, func(from T) bool {
		return !slices.ContainsFunc(target, func(to T) bool { return isKept(from, to) })
	})
}

func keepsRules(current, target *table.Schema) bool {
	from, to := &current.Policy, &target.Policy
	for kind := range table.WriteKindCount {
		if !from.GetWriters(kind).Includes(to.GetWriters(kind)) || from.Checks[kind].Expression != "" && from.Checks[kind] != to.Checks[kind] {
			return false
		}
	}
	referrers := table.RestrictTo(current.Owner) // Replay ignores target.Owner.
	if to.References != nil {
		referrers = *to.References
	}
	return (to.BindsOwner || to.QuorumControlled) && (to.AppendOnly || !from.AppendOnly) &&
		(from.OwnerColumn == 0 || from.OwnerColumn == to.OwnerColumn) && current.GetReferrers().Includes(referrers)
}

// OnlyValidatesForeignKeys reports whether target differs from current, and only in keys that are no longer unvalidated.
func OnlyValidatesForeignKeys(current, target *table.Schema) bool {
	if !current.HasUnvalidatedForeignKey() || len(current.ForeignKeys) != len(target.ForeignKeys) {
		return false
	}
	reverted, hasValidatedKey := target.Clone(), false
	for position, key := range current.ForeignKeys {
		if key.IsUnvalidated && !target.ForeignKeys[position].IsUnvalidated {
			reverted.ForeignKeys[position].IsUnvalidated, hasValidatedKey = true, true
		}
	}
	return hasValidatedKey && bytes.Equal(reverted.AppendEncoding(nil), current.AppendEncoding(nil))
}
