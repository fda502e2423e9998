package replay

import (
	"bytes"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/policy"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// validateConfidentialRules checks the rules of target, and sets their IDs. current is the schema that target replaces, or nil.
func (run *commandRun) validateConfidentialRules(current, target *table.Schema) error {
	if !run.rules.HasConfidentialColumns() {
		return nil
	}
	if reason := policy.DescribeConfidentialViolation(current, target); reason != "" {
		return newSchemaAbort(reason)
	} else if current != nil && policy.ChangesErasers(current, target) && !run.proposal.approval.NeedsQuorum {
		return newSchemaAbort("ERASE BY can change only in a table that a quorum alters")
	}
	for index := range target.Policy.ConfidentialRules {
		rule := &target.Policy.ConfidentialRules[index]
		if current != nil && current.IsCellColumn(rule.CellColumn) {
			rule.ID = current.GetCellRule(rule.CellColumn).ID
			continue
		}
		rule.ID = table.RuleID{Position: uint64(run.position), Index: run.ruleCount}
		run.ruleCount++
		if err := run.checkReadersHaveKeys(rule.Readers.Parties); err != nil {
			return err
		}
	}
	if current == nil {
		return nil
	}
	_, err := run.extendNameHistory(target, 0) // A job should fail before its first step.
	return err
}

func (executor *executor) checkReadersHaveKeys(parties []proof.PartyID) error {
	for _, id := range parties {
		party, isCurrent := executor.membership.FindParty(id)
		if !isCurrent {
			return newSchemaAbort("a reader is not a party")
		}
		if newest, err := catalog.ReadNewestReaderKey(executor.getData, id); err != nil {
			return err
		} else if newest.Number == 0 {
			return newSchemaAbort("party " + party.Name + " has not published a reader key yet")
		}
	}
	return nil
}

// workPerHistoryByte is part of the format.
const workPerHistoryByte = 8

// extendNameHistory aborts if schema would reveal what applications write to its name, and sets Policy.NeedsColumnList.
// It returns the row of catalog.ConfidentialNames if that must change.
func (executor *executor) extendNameHistory(schema *table.Schema, predecessor table.ID) (*catalog.Row, error) {
	history, err := catalog.ReadNameHistory(executor.getData, schema.Database, schema.Name)
	if schema.Policy.NeedsColumnList = false; err != nil || len(history.Columns) == 0 && !schema.HasConfidentialColumns() {
		return nil, err
	}
	oldRow := catalog.EncodeNameHistoryRow(schema.Database, schema.Name, &history)
	if err := executor.chargeWork(workPerHistoryByte * (len(oldRow.Data) + policy.MeasureNameHistory(schema))); err != nil {
		return nil, err
	}
	holder := executor.committedCatalog.FindSchema(schema.Database, schema.Name)
	if history.EndsBefore(schema) && (holder == nil || holder.ID != schema.ID && holder.ID != predecessor) {
		history = policy.NameHistory{}
	}
	needsColumnList, revealing := history.AddSchema(schema)
	if revealing != nil {
		return nil, newSchemaAbort("column " + revealing.Name + " of " + schema.QualifiedName() + " was confidential, so that name cannot have more readers")
	}
	schema.Policy.NeedsColumnList = needsColumnList
	if row := catalog.EncodeNameHistoryRow(schema.Database, schema.Name, &history); !bytes.Equal(row.Data, oldRow.Data) {
		return &row, nil
	}
	return nil, nil
}

// recordConfidentialNames stages the result of extendNameHistory for a schema that is being installed.
func (executor *executor) recordConfidentialNames(schema *table.Schema, predecessor table.ID) error {
	if !executor.rules.HasConfidentialColumns() {
		return nil
	}
	row, err := executor.extendNameHistory(schema, predecessor)
	if row == nil {
		return err
	}
	return executor.stageSystemRow(*row)
}

// checkViewName keeps a view from standing in for a table whose confidential columns other parties have used.
func (executor *executor) checkViewName(database, name string) error {
	if !executor.rules.HasConfidentialColumns() {
		return nil
	}
	history, err := catalog.ReadNameHistory(executor.getData, database, name)
	if err == nil && len(history.Columns) > 0 && history.SoleWriter != executor.party.ID {
		return newSchemaAbort("a view cannot have the name of a table that had confidential columns")
	}
	return err
}
