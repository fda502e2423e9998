package policy

import (
	"slices"

	"github.com/vinterhall/vinterdb/proof/table"
)

// DescribeConfidentialViolation returns why the confidential columns forbid target, or "". current is the schema that
// target replaces, or nil. Both are finalized. The result is the detail of an outcome, so it is part of the format.
func DescribeConfidentialViolation(current, target *table.Schema) string {
	policy := &target.Policy
	isAlteredByOwner := !policy.BindsOwner && !policy.QuorumControlled && table.RestrictTo(target.Owner).Includes(table.RestrictTo(policy.Approvers...))
	switch {
	case target.HasConfidentialColumns() && isAlteredByOwner && target.AllowsOtherWriters():
		return "the owner alone may not alter a table in which other parties write confidential columns"
	case current == nil || !current.HasConfidentialColumns() && !target.HasConfidentialColumns():
		return ""
	}
	for ordinal := range target.Columns {
		if reason := describeColumnChange(current, target, &target.Columns[ordinal]); reason != "" {
			return reason
		}
	}
	for _, rule := range target.Policy.ConfidentialRules {
		switch existing := current.GetCellRule(rule.CellColumn); {
		case existing == nil:
		case existing.IsPublic != rule.IsPublic || !existing.Readers.Equal(rule.Readers):
			return "the readers of a SELECT rule cannot change"
		case !slices.Equal(current.PrimaryKey, target.PrimaryKey) || slices.ContainsFunc(current.PrimaryKey, func(id table.ColumnID) bool { return !isWidened(current, target, id) }):
			return "the primary key of a table with confidential columns can only be widened"
		}
	}
	return ""
}

func isWidened(current, target *table.Schema, id table.ColumnID) bool {
	from, to := current.GetColumn(id), target.GetColumn(id)
	return from.Type.CanWidenTo(&to.Type) && (to.Nullable || !from.Nullable)
}

// getCellColumn returns the cell column of the rule that has the given confidential or cell column, or 0.
func getCellColumn(schema *table.Schema, id table.ColumnID) table.ColumnID {
	if rule := schema.GetConfidentialRule(id); rule != nil {
		return rule.CellColumn
	} else if schema.IsCellColumn(id) {
		return id
	}
	return 0
}

func describeColumnChange(current, target *table.Schema, column *table.Column) string {
	existing, isPublic := current.GetColumn(column.ID), target.IsPublicColumn(column.ID)
	namesParty := slices.ContainsFunc(target.Policy.ConfidentialRules, func(rule table.ConfidentialRule) bool {
		return current.IsCellColumn(rule.CellColumn) && slices.Contains(rule.ListPartyColumns(), column.ID)
	})
	switch {
	case existing == nil && !isPublic && !column.Nullable && column.Fill.IsNull():
		return "added confidential column " + column.Name + " must be nullable or have a default"
	case existing == nil:
	case getCellColumn(current, column.ID) != getCellColumn(target, column.ID):
		return "column " + column.Name + " can enter a SELECT rule only when it is added, and leave it only when it is dropped"
	case isPublic && !namesParty:
	case table.FoldName(existing.Name) != table.FoldName(column.Name) || !isWidened(current, target, column.ID) || isPublic && existing.Default != column.Default:
		return "confidential, reader or eraser column " + existing.Name + " can only be widened"
	}
	return ""
}

// ChangesErasers reports whether a rule of both schemas has other erasers in target.
func ChangesErasers(current, target *table.Schema) bool {
	return slices.ContainsFunc(target.Policy.ConfidentialRules, func(rule table.ConfidentialRule) bool {
		existing := current.GetCellRule(rule.CellColumn)
		return existing != nil && existing.Erasers != rule.Erasers && (existing.Erasers == nil || rule.Erasers == nil || !existing.Erasers.Equal(*rule.Erasers))
	})
}

// keepsConfidentialRules reports whether target has the same rules, apart from added columns.
func keepsConfidentialRules(current, target *table.Schema) bool {
	from, to := &current.Policy, &target.Policy
	return from.HidesUnreadableRows == to.HidesUnreadableRows && !ChangesErasers(current, target) && len(from.ConfidentialRules) == len(to.ConfidentialRules) &&
		!slices.ContainsFunc(to.ConfidentialRules, func(rule table.ConfidentialRule) bool { return !current.IsCellColumn(rule.CellColumn) })
}

// replaceSealedValues gives the confidential columns of a decoded row the values that a check compares.
func replaceSealedValues(schema *table.Schema, values []table.Value) {
	for index := range schema.Policy.ConfidentialRules {
		for _, id := range schema.Policy.ConfidentialRules[index].Columns {
			if value := &values[schema.GetOrdinal(id)]; value.IsSealed() {
				*value = value.GetComparable()
			} else {
				*value = table.Value{}
			}
		}
	}
}
