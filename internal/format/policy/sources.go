package policy

import (
	"fmt"
	"reflect"
	"slices"

	"github.com/vinterhall/vinterdb/proof/format"
	"github.com/vinterhall/vinterdb/proof/table"
)

// BuildPlans decodes and plans the checks of a policy that has sources. A kind without a check has a nil plan.
func BuildPlans(schema *table.Schema, findSource SourceFinder) (plans [CheckKindCount]*Plan, _ error) {
	for kind := range CheckKindCount {
		check, err := DecodeCheck(schema, kind, format.Rules{})
		if check != nil {
			plans[kind], err = check.BuildPlan(schema, findSource)
		}
		if err != nil {
			return plans, err
		}
	}
	return plans, nil
}

// HasSameReads reports whether two policies have the same sources, and the same checks apart from that of an import.
func HasSameReads(left, right *table.Policy) bool {
	return left.Checks == right.Checks && left.Transaction.Expression == right.Transaction.Expression &&
		slices.Equal(left.Transaction.GroupBy, right.Transaction.GroupBy) && slices.EqualFunc(left.Sources, right.Sources, func(left, right table.PolicySource) bool {
		return reflect.DeepEqual(left, right)
	})
}

// FindForbiddenSource returns a table that the policy of target reads without its REFERENCES permission, or nil.
// previous is the schema that target replaces, or nil. Checks that it already had need no permission.
func FindForbiddenSource(previous, target *table.Schema, findSource SourceFinder) *table.Schema {
	for position := range target.Policy.Sources {
		source := &target.Policy.Sources[position]
		read := ResolveSource(target, source, findSource)
		if read != nil && read != target && !read.GetReferrers().Allows(target.Owner) && (previous == nil || !HasSameReads(&previous.Policy, &target.Policy)) {
			return read
		}
	}
	return nil
}

// FindSource returns the source of reader that names another table, or nil.
func FindSource(reader *table.Schema, database, name string) *table.PolicySource {
	for position := range reader.Policy.Sources {
		if source := &reader.Policy.Sources[position]; source.HasName(database, name) {
			return source
		}
	}
	return nil
}

// DescribeBrokenPin returns what reader needs of current, one of its sources, and target lacks, or "". target is nil if
// the table is dropped or truncated. findSource must know reader's other sources.
func DescribeBrokenPin(reader, current, target *table.Schema, findSource SourceFinder) string {
	source := FindSource(reader, current.Database, current.Name)
	switch {
	case source == nil || source.IsAbsent:
		return ""
	case target == nil:
		return "its rows"
	case !source.HasName(target.Database, target.Name):
		return "its name"
	}
	for _, ordinal := range resolveColumns(source, current) {
		if ordinal < 0 {
			continue // The same transaction added the column and the reader.
		}
		from := &current.Columns[ordinal]
		if to := target.GetColumn(from.ID); to == nil || to.Name != from.Name || !from.Type.CanWidenTo(&to.Type) {
			return fmt.Sprintf("its column '%s'", from.Name)
		}
	}
	if HasSameIndexes(current, target) {
		return ""
	}
	substitute := func(replacement *table.Schema) SourceFinder {
		return func(database, name string) *table.Schema {
			if source.HasName(database, name) {
				return replacement
			}
			return findSource(database, name)
		}
	}
	return DescribeLostIndex(reader, reader, substitute(current), substitute(target))
}

// HasSameIndexes reports whether a subquery would choose the same index in both schemas.
func HasSameIndexes(current, target *table.Schema) bool {
	return slices.Equal(current.PrimaryKey, target.PrimaryKey) && slices.EqualFunc(current.Indexes, target.Indexes, func(from, to table.Index) bool {
		return from.Unique == to.Unique && slices.Equal(from.Columns, to.Columns) && slices.Equal(from.PrefixLengths, to.PrefixLengths)
	})
}

// DescribeLostIndex compares the plans of two schemas with the same checks. It returns "" unless a subquery of the
// second one could visit a row that it did not visit in the first, or has no plan.
func DescribeLostIndex(before, after *table.Schema, findBefore, findAfter SourceFinder) string {
	oldPlans, oldErr := BuildPlans(before, findBefore)
	newPlans, newErr := BuildPlans(after, findAfter)
	if newErr != nil {
		return "an index, without which " + newErr.Error()
	}
	for kind := 0; kind < len(oldPlans) && oldErr == nil; kind++ {
		if oldPlans[kind] == nil || newPlans[kind] == nil {
			continue
		}
		for position, from := range oldPlans[kind].queries {
			if to := newPlans[kind].queries[position].Access; from.Index != nil && !to.IsUnique() && (from.IsUnique() || !includesColumns(to, from.Access)) {
				return fmt.Sprintf("its index '%s'", from.Index.Name)
			}
		}
	}
	return ""
}

func includesColumns(access, other Access) bool {
	return !slices.ContainsFunc(other.Index.Columns[:other.ColumnCount], func(id table.ColumnID) bool {
		return !slices.Contains(access.Index.Columns[:access.ColumnCount], id)
	})
}
