package dml

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/txbody"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof/table"
)

func (insert *insertPlan) Run(execution *Execution) error {
	if err := execution.Writer.CheckPermission(insert.schema, txbody.Insert); err != nil {
		return err
	}
	if err := execution.enterScope(insert.scope, func(ctx *scalar.Context) error { return insert.computeRows(execution, ctx) }); err != nil {
		return err
	}
	err := insert.writeRows(execution)
	if count := len(execution.rows); count != 1 {
		execution.Result.Info = fmt.Sprintf("Records: %d  Duplicates: %d  Warnings: %d", count, count-execution.insertedCount, execution.Session.CountWarnings())
	}
	return err
}

func (insert *insertPlan) computeRows(execution *Execution, ctx *scalar.Context) (err error) {
	if insert.source != nil {
		_, err = insert.source.Run(execution.Environment, func(row []table.Value) error {
			copy(ctx.Row, row)
			return insert.computeRow(execution, ctx, insert.rows[0], nil)
		})
		return cmp.Or(err, execution.Transaction.ReadSchema(insert.schema))
	}
	for index := 0; index < len(insert.rows) && err == nil; index++ {
		err = insert.computeRow(execution, ctx, insert.rows[index], execution.Parameters)
	}
	for index := 0; index < execution.RepeatedRowCount && err == nil; index++ {
		offset := index * (len(execution.RepeatedParameters) / execution.RepeatedRowCount)
		err = insert.computeRow(execution, ctx, insert.rows[0], execution.RepeatedParameters[offset:])
	}
	return err
}

// computeRow appends a row to execution.rows. Its AUTO_INCREMENT column may be NULL.
func (insert *insertPlan) computeRow(execution *Execution, ctx *scalar.Context, cells []columnValue, placeholders []scalar.Parameter) error {
	values := execution.addRow(len(insert.schema.Columns))
	for _, group := range [...][]columnValue{cells, insert.omitted} {
		for index := range group {
			cell := &group[index]
			value, err := cell.evaluate(ctx, placeholders)
			if err != nil && (cell.ordinal != insert.autoIncrementOrdinal || !errors.Is(err, table.ErrNull)) {
				return err
			}
			values[cell.ordinal] = value
		}
	}
	return execution.reserveRow(values)
}

// writeRows writes execution.rows.
func (insert *insertPlan) writeRows(execution *Execution) error {
	givenIDs := make([]table.Value, 0, 1)
	for index := 0; index < len(execution.rows) && insert.autoIncrementOrdinal >= 0; index++ {
		givenIDs = append(givenIDs, execution.rows[index][insert.autoIncrementOrdinal])
	}
	if _, err := execution.Session.AssignAutoIncrement(insert.schema, execution.rows); err != nil {
		return err
	}
	update, updateScope := insert.onDuplicate, scope{}
	if update != nil {
		updateScope = update.scope
	}
	if update != nil && update.deferral != nil {
		if isFinished, err := execution.tryDeferral(func() error { return insert.deferRows(execution, givenIDs) }); isFinished {
			return err
		}
	}
	return execution.enterScope(updateScope, func(ctx *scalar.Context) error {
		return insert.visitRows(execution, givenIDs, func(values []table.Value) (txbody.Effect, error) { return insert.insertRow(execution, ctx, values) })
	})
}

// visitRows calls write for each row, and derives the statement's result from the effects.
func (insert *insertPlan) visitRows(execution *Execution, givenIDs []table.Value, write func(values []table.Value) (txbody.Effect, error)) error {
	result, ordinal := &execution.Result, insert.autoIncrementOrdinal
	for index, values := range execution.rows {
		if err := execution.writeRow(insert.ignoresViolations, func() error {
			effect, err := write(values)
			if err != nil {
				return err
			}
			result.AffectedRows += txbody.Upsert.CountAffectedRows(effect, execution.Session.CountsFoundRows())
			if effect == txbody.EffectInserted {
				execution.insertedCount++
			}
			// MySQL reports the first generated value that was inserted, or else that of the last row written.
			if ordinal >= 0 && result.GeneratedID == 0 && (effect == txbody.EffectInserted || effect == txbody.EffectChanged) {
				result.LastInsertID = values[ordinal].Uint()
				if effect == txbody.EffectInserted && values[ordinal] != givenIDs[index] {
					result.GeneratedID = result.LastInsertID
				}
			}
			return nil
		}); err != nil {
			return err
		}
	}
	return nil
}

func (insert *insertPlan) insertRow(execution *Execution, ctx *scalar.Context, values []table.Value) (txbody.Effect, error) {
	for {
		err := execution.Writer.Insert(insert.schema, values)
		switch duplicate, isDuplicate := errors.AsType[*txn.DuplicateKeyError](err); {
		case isDuplicate && insert.onDuplicate != nil:
			return insert.updateDuplicate(execution, ctx, duplicate.PrimaryKey, values)
		case isDuplicate && insert.replaces:
			if err := execution.Writer.Delete(insert.schema, duplicate.PrimaryKey); err != nil {
				return 0, err
			}
			execution.Result.AffectedRows++
		default:
			return txbody.EffectInserted, err
		}
	}
}

// updateDuplicate gives proposed the AUTO_INCREMENT value of the updated row.
func (insert *insertPlan) updateDuplicate(execution *Execution, ctx *scalar.Context, key []byte, proposed []table.Value) (txbody.Effect, error) {
	copy(getSlots(ctx, insert.onDuplicate.proposed), proposed)
	update, err := insert.onDuplicate.computeUpdate(ctx, execution.Writer, key)
	if err != nil || update.changed == 0 {
		return txbody.EffectUnchanged, err
	}
	if ordinal := insert.autoIncrementOrdinal; ordinal >= 0 {
		proposed[ordinal] = update.values[ordinal]
	}
	return txbody.EffectChanged, execution.Writer.Update(insert.schema, key, update.values, update.changed)
}

func (insert *insertPlan) deferRows(execution *Execution, givenIDs []table.Value) error {
	schema, writer, deferral := insert.schema, execution.Writer, insert.onDuplicate.deferral
	// Replay may take either branch, so both must be allowed. The origin can know which one applies only by reading.
	if deferral.computeInputs(execution) != nil || writer.CheckPermission(schema, txbody.Update) != nil {
		return errNotDeferrable
	}
	return insert.visitRows(execution, givenIDs, func(values []table.Value) (txbody.Effect, error) {
		execution.scratch = schema.AppendPrimaryKey(execution.scratch[:0], values)
		operation, err := deferral.selectOperation(execution, execution.scratch)
		if cmp.Or(err, writer.CheckOwner(schema, values), writer.CheckParents(schema, values, table.AllColumns), writer.checkExistingOwner(schema, execution.scratch)) != nil {
			return 0, errNotDeferrable
		}
		return writer.Transaction.DeferUpsert(schema, values, operation, execution.inputs)
	})
}
