package dml

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof/table"
)

func (insert *insertPlan) Run(execution *Execution) error {
	if err := execution.Writer.checkPermission(insert.schema, txbody.Insert); err != nil {
		return err
	}
	err := insert.insertRows(execution)
	if len(execution.rows) > 0 {
		execution.Writer.requireValidation()
	}
	if execution.insertedCount == 0 && execution.Session.CountsFoundRows() {
		execution.Result.unchangedCount = uint64(len(execution.rows))
	}
	if count := len(execution.rows) + execution.streamedCount; count != 1 {
		execution.Result.Info = fmt.Sprintf("Records: %d  Duplicates: %d  Warnings: %d", count, count-execution.insertedCount, execution.Session.CountWarnings())
	}
	return err
}

func (insert *insertPlan) insertRows(execution *Execution) error {
	if insert.isRowByRow {
		return insert.insertRowByRow(execution)
	} else if insert.deferredRows != nil {
		if isFinished, err := execution.tryDeferral(func() error { return insert.runWithLookups(execution) }); isFinished {
			return err
		}
		execution.clearRows()
	}
	if err := execution.enterScope(insert.scope, func(ctx *scalar.Context) error { return insert.computeRows(execution, ctx) }); err != nil {
		return err
	}
	return insert.writeRows(execution)
}

func (insert *insertPlan) computeRows(execution *Execution, ctx *scalar.Context) (err error) {
	if insert.source != nil {
		_, err = insert.source.Run(execution.Environment, func(row []table.Value) error {
			copy(ctx.Row, row)
			if sourceValues := row[len(insert.listed):]; len(sourceValues) > 0 {
				execution.sourceValues = append(execution.sourceValues, sourceValues...)
				if err := execution.reserveRow(sourceValues); err != nil {
					return err
				}
			}
			if err := insert.computeRow(execution, ctx, insert.rows[0], nil); err != nil || !insert.isStreamed {
				return err
			}
			return insert.flushRow(execution)
		})
		if isTemporary(insert.schema) {
			return err
		}
		readErr := execution.Transaction.ReadSchema(insert.schema)
		return cmp.Or(err, readErr)
	}
	return insert.visitValueRows(execution, func(cells []columnValue, placeholders []scalar.Parameter) error {
		return insert.computeRow(execution, ctx, cells, placeholders)
	})
}

// visitValueRows calls visit for each row of VALUES, including those that the template omits.
func (insert *insertPlan) visitValueRows(execution *Execution, visit func(cells []columnValue, placeholders []scalar.Parameter) error) (err error) {
	for index := 0; index < len(insert.rows) && err == nil; index++ {
		err = visit(insert.rows[index], execution.Parameters)
	}
	for index := 0; index < execution.RepeatedRowCount && err == nil; index++ {
		offset := index * (len(execution.RepeatedParameters) / execution.RepeatedRowCount)
		err = visit(insert.rows[0], execution.RepeatedParameters[offset:])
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
	if insert.isStreamed {
		return nil
	}
	return execution.reserveRow(values)
}

// writeRows writes execution.rows.
func (insert *insertPlan) writeRows(execution *Execution) error {
	if err := insert.assignIDs(execution); err != nil {
		return err
	}
	for index := 0; index < len(insert.deferMethods) && insert.operation != nil; index++ {
		if isFinished, err := execution.tryDeferral(func() error { return insert.deferRows(execution, insert.deferMethods[index], nil) }); isFinished {
			return err
		}
	}
	var updateScope scope
	var sourceSlots []int
	if insert.onDuplicate != nil {
		updateScope, sourceSlots = insert.onDuplicate.scope, insert.onDuplicate.sourceSlots
	}
	return execution.enterScope(updateScope, func(ctx *scalar.Context) error {
		return insert.visitRows(execution, func(index int, values []table.Value) (txbody.Effect, error) {
			for position, slot := range sourceSlots {
				ctx.Row[slot] = execution.sourceValues[index*len(sourceSlots)+position]
			}
			return insert.insertRow(execution, ctx, values)
		})
	})
}

// visitRows calls write for each row, and derives the statement's result from the effects.
func (insert *insertPlan) visitRows(execution *Execution, write func(index int, values []table.Value) (txbody.Effect, error)) error {
	result, ordinal := &execution.Result, insert.autoIncrementOrdinal
	// As in MySQL, a generated value that is not stored goes to the next row, so that drivers can count from the first.
	idIndex := 0
	for index, values := range execution.rows {
		if ordinal >= 0 {
			if !execution.ids[index].isGenerated || !execution.ids[idIndex].isGenerated {
				idIndex = index
			}
			values[ordinal] = execution.ids[idIndex].value
		}
		if err := execution.writeRow(insert.ignoresViolations, func() error {
			execution.lastRow = values
			effect, err := write(index, values)
			if err != nil {
				return err
			}
			result.AffectedRows += txbody.Upsert.CountAffectedRows(effect, execution.Session.CountsFoundRows())
			if effect == txbody.EffectInserted {
				execution.insertedCount++
			}
			if effect == txbody.EffectInserted || effect == txbody.EffectChanged && ordinal >= 0 && execution.lastRow[ordinal] == values[ordinal] {
				idIndex++
			}
			// MySQL reports the first generated value that was inserted, or else that of the last row written.
			if ordinal >= 0 && result.GeneratedID == 0 && (effect == txbody.EffectInserted || effect == txbody.EffectChanged) {
				result.LastInsertID = execution.lastRow[ordinal].Uint()
				if effect == txbody.EffectInserted && execution.ids[index].isGenerated {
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
	if insert.onDuplicate == nil && !insert.replaces {
		err := execution.Writer.insertRow(insert.schema, values)
		if err == nil && insert.ignoresViolations {
			execution.Writer.readInsertedKeys()
		}
		return txbody.EffectInserted, err
	}
	for {
		key, err := execution.Writer.insertOrFindDuplicate(insert.schema, values)
		if key == nil {
			return txbody.EffectInserted, err
		} else if insert.onDuplicate != nil {
			return insert.updateDuplicate(execution, ctx, key, values)
		} else if err := execution.Writer.deleteRow(insert.schema, key); err != nil {
			return 0, err
		}
		execution.Result.AffectedRows++
	}
}

func (insert *insertPlan) updateDuplicate(execution *Execution, ctx *scalar.Context, key []byte, proposed []table.Value) (txbody.Effect, error) {
	copy(getSlots(ctx, insert.onDuplicate.proposed), proposed)
	update, err := insert.onDuplicate.computeUpdate(ctx, execution.Writer, key)
	if err != nil || update.changed == 0 {
		return txbody.EffectUnchanged, err
	}
	execution.lastRow = update.values
	return txbody.EffectChanged, execution.applyUpdate(update)
}

// insertOrFindDuplicate returns nil, or the primary key of the first row that has a unique key of values.
func (writer Writer) insertOrFindDuplicate(schema *table.Schema, values []table.Value) ([]byte, error) {
	err := writer.insertRow(schema, values)
	if err == nil {
		writer.readInsertedKeys()
	}
	duplicate, isDuplicate := errors.AsType[*txn.DuplicateKeyError](err)
	if !isDuplicate {
		return nil, err
	}
	if isHidden, readErr := writer.isHiddenRow(schema, duplicate.PrimaryKey); isHidden || readErr != nil {
		return nil, cmp.Or(readErr, err)
	}
	// A concurrent insert of an earlier key would become the first duplicate, so their absence is a read.
	for _, index := range schema.ListIndexes() {
		if index.ID == duplicate.Index.ID {
			break
		} else if !index.Unique {
			continue
		} else if _, err := writer.findRows(schema, index, selectValues(schema, values, index.Columns), 1); err != nil {
			return nil, err
		}
	}
	return duplicate.PrimaryKey, nil
}
