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
		keepsColumns(current, target) && keepsConstraints(current, target) && keepsRules(current, target) &&
		(!rules.ProtectsReferentialActions() || keepsReferentialActions(current, target))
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
