package dml

import (
	"fmt"
	"slices"

	"github.com/vinterhall/vinterdb/internal/format/policy"
	"github.com/vinterhall/vinterdb/internal/sql/bind"
	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof/table"
)

// GetTransaction implements plan.TransactionSource.
func (execution *Execution) GetTransaction() *txn.Transaction { return execution.Transaction }

// protectValues takes the values that a statement assigns to columns of schema, once block has bound them. It refuses one that
// its column would publish. It also ends deferral for a statement that reads or writes a confidential value, because a
// deferred operation carries its literals and inputs into the ledger.
func (planner *Planner) protectValues(block *bind.Block, schema *table.Schema, values []columnValue) error {
	taint, err := block.TraceTaint(listExpressions(values))
	planner.AllowsDeferral = planner.AllowsDeferral && taint == nil
	planner.markTemporaryTarget(schema, taint)
	for index := 0; index < len(values) && err == nil && (taint != nil || schema.HasConfidentialColumns()); index++ {
		if value := &values[index]; value.column != nil {
			planner.AllowsDeferral = planner.AllowsDeferral && schema.IsPublicColumn(value.column.ID)
			if value.expression != nil {
				err = planner.checkSecrecy(schema, value.column, taint.GetSecrecy(value.expression))
			}
		}
	}
	return err
}

func (planner *Planner) checkSecrecy(schema *table.Schema, column *table.Column, secrecy plan.Secrecy) error {
	if isTemporary(schema) && column.AutoIncrement && secrecy != plan.Public {
		return bind.NewDisclosureError(fmt.Sprintf("assigned to the AUTO_INCREMENT column '%s', whose values LAST_INSERT_ID() returns", column.Name))
	} else if isTemporary(schema) {
		planner.findTemporaryTable(schema.Database, schema.Name).RaiseColumn(column.ID, secrecy)
	} else if secrecy > plan.GetSecrecy(schema, column.ID) {
		return bind.NewDisclosureError(fmt.Sprintf("assigned to column '%s' of table '%s', which every party can read", column.Name, schema.Name))
	}
	return nil
}

// protectChange is protectValues for an UPDATE or a DELETE.
func (planner *Planner) protectChange(change *changePlan, block *bind.Block) error {
	for _, changed := range change.targets {
		if err := planner.protectValues(block, changed.Schema, slices.Concat(changed.listEvaluatedValues(), changed.automaticAssignments)); err != nil {
			return err
		}
	}
	return nil
}

// protectInsert is protectValues for an INSERT. source is its query, or nil.
func (planner *Planner) protectInsert(insert *insertPlan, binder *insertBinder, source *plan.Query) (err error) {
	schema := insert.schema
	planner.AllowsDeferral = planner.AllowsDeferral && !schema.HasConfidentialColumns() && (source == nil || source.Taint == nil)
	if source != nil {
		planner.markTemporaryTarget(schema, source.Taint)
	} else if binder.MayUseConfidentialValues() {
		err = planner.protectValues(binder.valuesBlock, schema, slices.Concat(insert.rows...))
	}
	for position := 0; source != nil && position < len(source.Columns) && err == nil; position++ {
		if secrecy := source.Taint.GetSecrecy(source.Columns[position].Value); position < len(insert.listed) {
			err = planner.checkSecrecy(schema, &schema.Columns[insert.listed[position]], secrecy)
		} else {
			binder.MarkConfidential(binder.sourceColumns[position-len(insert.listed)], secrecy)
		}
	}
	if err != nil || insert.onDuplicate == nil {
		return err
	}
	return planner.protectValues(binder.block, schema, insert.onDuplicate.assignments)
}

// checkColumnList takes the table of an INSERT without a column list.
func checkColumnList(schema *table.Schema) error {
	if schema.Policy.NeedsColumnList {
		return sqlerror.NewError(sqlerror.CodeValueCountMismatch,
			"A confidential or reader column of table '%s' has moved or been dropped, so a value could reach the wrong column; name the inserted columns", schema.Name)
	}
	return nil
}

// isSameValue compares the value of assignment with the stored one. Only SET c = c replaces a payload for its dropped columns:
// an ORM sends the present values of all columns, also where the policy forbids another payload.
func (writer Writer) isSameValue(schema *table.Schema, assignment *columnValue, stored, assigned table.Value) bool {
	if !stored.IsSealed() || assigned.IsSealed() {
		return stored == assigned
	}
	isSelfAssignment := false
	if assignment.expression != nil {
		source := plan.GetSealedColumn(assignment.expression)
		isSelfAssignment = source != nil && source.Schema.ID == schema.ID && source.Ordinal == assignment.ordinal
	}
	return writer.Transaction.KeepsPayload(schema, assignment.ordinal, stored, assigned, isSelfAssignment)
}

// setPayloadInputs replaces the new confidential values of an update, of which only the changed ones are plaintext, by what a policy compares.
func setPayloadInputs(schema *table.Schema, inputs policy.Inputs, assigned table.ColumnSet) {
	oldRow, newRow := inputs.GetOldRow(), inputs.GetNewRow()
	for _, rule := range schema.Policy.ConfidentialRules {
		isChanged := slices.ContainsFunc(rule.Columns, func(id table.ColumnID) bool {
			return assigned.MayContain(id) && !newRow[schema.GetOrdinal(id)].IsSealed()
		})
		for _, id := range rule.Columns {
			ordinal := schema.GetOrdinal(id)
			if newRow[ordinal] = oldRow[ordinal]; isChanged {
				newRow[ordinal] = table.NewString("a new payload")
			}
		}
	}
}

// isHiddenRow reports whether HIDE UNREADABLE ROWS removes the row at key from the party's statements.
func (writer Writer) isHiddenRow(schema *table.Schema, key []byte) (bool, error) {
	if !schema.Policy.HidesUnreadableRows {
		return false, nil
	}
	values, err := writer.readRow(schema, key, schema.GetConfidentialColumns())
	for index := 0; index < len(values) && err == nil; index++ {
		var isReadable bool
		if isReadable, err = writer.Transaction.IsReadable(values[index]); !isReadable {
			return true, err
		}
	}
	return false, err
}
