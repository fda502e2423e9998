package ddl

import (
	"cmp"
	"slices"

	"github.com/vinterhall/vinterdb/internal/format/policy"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/table"
)

// applyConfidentialRules sets the SELECT rules of the schema's new policy. A rule that shares a column with one of previous continues it.
func (editor *tableEditor) applyConfidentialRules(definition *parse.Policy, previous *table.Policy) error {
	target := &editor.schema.Policy
	target.NeedsColumnList = previous.NeedsColumnList
	if editor.CopiedSchema != nil {
		target.ConfidentialRules, target.HidesUnreadableRows = previous.ConfidentialRules, previous.HidesUnreadableRows
		return nil
	} else if len(definition.ConfidentialRules) > 0 {
		if err := editor.Membership.Rules().RequireVersion(4, "a confidential column"); err != nil {
			return err
		}
	}
	// The rules keep their order, so that restating them changes nothing.
	continued, added := make([]table.ConfidentialRule, len(previous.ConfidentialRules)), []table.ConfidentialRule(nil)
	for _, declared := range definition.ConfidentialRules {
		rule, err := editor.resolveConfidentialRule(declared, cmp.Or(declared.Erasers, definition.Erasers))
		if err != nil {
			return err
		}
		index := slices.IndexFunc(previous.ConfidentialRules, func(existing table.ConfidentialRule) bool {
			return slices.ContainsFunc(rule.Columns, func(id table.ColumnID) bool { return slices.Contains(existing.Columns, id) })
		})
		if index < 0 {
			rule.CellColumn = editor.schema.AddCellColumn()
			added = append(added, rule)
		} else if continued[index].CellColumn != 0 {
			return sqlerror.NewNotSupportedError("splitting the SELECT rule of column '%s', whose columns are encrypted together", editor.getColumnName(previous.ConfidentialRules[index].Columns[0]))
		} else {
			continued[index] = editor.continueRule(&previous.ConfidentialRules[index], rule)
		}
	}
	for index, existing := range previous.ConfidentialRules {
		for _, id := range existing.Columns {
			if !slices.Contains(continued[index].Columns, id) {
				return sqlerror.NewNotSupportedError("removing column '%s' from its SELECT rule; SET POLICY must repeat the rule, and only DROP COLUMN ends it", editor.getColumnName(id))
			}
		}
	}
	target.ConfidentialRules, target.HidesUnreadableRows = slices.Concat(continued, added), definition.HidesUnreadableRows
	return nil
}

func (editor *tableEditor) getColumnName(id table.ColumnID) string {
	return editor.schema.Columns[slices.IndexFunc(editor.schema.Columns, func(column table.Column) bool { return column.ID == id })].Name
}

// continueRule gives declared the identity of existing, and its removed parties, which no statement can name.
func (editor *tableEditor) continueRule(existing *table.ConfidentialRule, declared table.ConfidentialRule) table.ConfidentialRule {
	keepRemovedParties := func(target, source *table.PartyList) {
		for _, id := range source.Parties {
			if _, exists := editor.Membership.FindParty(id); !exists {
				target.Parties = append(target.Parties, id)
			}
		}
		slices.Sort(target.Parties)
	}
	declared.ID, declared.CellColumn = existing.ID, existing.CellColumn
	keepRemovedParties(&declared.Readers, &existing.Readers)
	if declared.Erasers != nil && existing.Erasers != nil {
		keepRemovedParties(declared.Erasers, existing.Erasers)
	}
	return declared
}

func (editor *tableEditor) resolveConfidentialRule(declared parse.ConfidentialRule, erasers *parse.PartyList) (rule table.ConfidentialRule, err error) {
	if rule.Columns, err = editor.resolveColumns(declared.Columns); err != nil {
		return rule, err
	}
	slices.Sort(rule.Columns)
	if rule.IsPublic = declared.Readers == nil; !rule.IsPublic {
		rule.Readers, err = editor.resolvePartyList(declared.Readers)
	}
	if err == nil && erasers != nil {
		rule.Erasers = new(table.PartyList)
		*rule.Erasers, err = editor.resolvePartyList(erasers)
	}
	return rule, err
}

func (editor *tableEditor) resolvePartyList(declared *parse.PartyList) (table.PartyList, error) {
	for _, name := range declared.Columns {
		if _, isParty := editor.Membership.FindPartyByName(name); isParty && editor.schema.FindOrdinal(name) < 0 {
			return table.PartyList{}, sqlerror.NewError(sqlerror.CodeUnknownColumn, "Unknown column '%s' in '%s'; to name that party, write %s", name, editor.schema.Name, parse.QuoteString(name))
		}
	}
	columns, columnErr := editor.resolveColumns(declared.Columns)
	parties, partyErr := editor.resolveRule(&parse.PartyRule{IsRestricted: true, Parties: declared.Parties})
	slices.Sort(columns)
	return table.PartyList{Columns: columns, Parties: parties.Permission.Parties}, cmp.Or(columnErr, partyErr)
}

// removeFromConfidentialRules precedes the drop of column. A rule ends with its last column.
func (editor *tableEditor) removeFromConfidentialRules(column table.Column) error {
	schema, target := editor.schema, &editor.schema.Policy
	isDropped := func(id table.ColumnID) bool { return id == column.ID }
	for _, rule := range target.ConfidentialRules {
		if slices.Contains(rule.ListPartyColumns(), column.ID) {
			return sqlerror.NewError(sqlerror.CodeColumnInUse, "Cannot drop column '%s': it names a reader or an eraser of column '%s'", column.Name, editor.getColumnName(rule.Columns[0]))
		}
	}
	rule := schema.GetConfidentialRule(column.ID)
	if rule == nil {
		return nil
	} else if rule.Columns = slices.DeleteFunc(rule.Columns, isDropped); len(rule.Columns) > 0 {
		return nil
	}
	cell := rule.CellColumn
	schema.Columns = slices.DeleteFunc(schema.Columns, func(other table.Column) bool { return other.ID == cell })
	target.ConfidentialRules = slices.DeleteFunc(target.ConfidentialRules, func(other table.ConfidentialRule) bool { return other.CellColumn == cell })
	target.HidesUnreadableRows = target.HidesUnreadableRows && len(target.ConfidentialRules) > 0
	return nil
}

// copyConfidentialRules returns the policy with which CREATE TABLE ... LIKE starts. Without the SELECT rules, an application
// that is switched to the copy would publish its values.
func copyConfidentialRules(source table.Policy) table.Policy {
	for index := range source.ConfidentialRules {
		source.ConfidentialRules[index].ID = table.RuleID{}
	}
	return table.Policy{ConfidentialRules: source.ConfidentialRules, HidesUnreadableRows: source.HidesUnreadableRows}
}

// checkConfidentialChange gives the reason why replay would refuse the finalized schema. current is the altered schema, or nil.
func (editor *tableEditor) checkConfidentialChange(current *table.Schema) error {
	if reason := policy.DescribeConfidentialViolation(current, editor.schema); reason != "" {
		return sqlerror.NewNotSupportedError("this definition of table '%s': %s", editor.schema.Name, reason)
	}
	return nil
}
