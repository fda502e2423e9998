package dml

import (
	"bytes"
	"errors"
	"slices"
	"strings"

	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof/table"
)

func (change *changePlan) Run(execution *Execution) (err error) {
	for _, changed := range change.targets {
		if err := execution.Writer.checkPermission(changed.Schema, change.kind); err != nil {
			return err
		}
	}
	isFinished := false
	if change.deferral != nil {
		isFinished, err = execution.tryDeferral(func() error { return change.runDeferred(execution) })
	}
	if !isFinished {
		err = change.runAtOrigin(execution)
	}
	result := &execution.Result
	result.AffectedRows, result.isUpdate = execution.changedCount, change.kind == txbody.Update
	if execution.Session.CountsFoundRows() {
		result.AffectedRows = execution.matchedCount
	}
	if result.isUpdate {
		result.Info = formatUpdateInfo(execution.matchedCount, execution.changedCount, execution.Session.CountWarnings())
	}
	return err
}

// match is a row of a target that the statement selects.
type match struct {
	key []byte
	// joined has the values of changePlan.joinedSlots.
	joined []table.Value
	// sequentialKey is the key of the joined row of another target with isSequential, or empty.
	sequentialKey string
}

// findMatches returns for each target the distinct rows that the finder produces, in order.
// Reading all of them before the first write keeps a statement from seeing its own writes.
func (change *changePlan) findMatches(execution *Execution) ([][]match, error) {
	type targetKey struct {
		targetIndex int
		key         string
	}
	matches, isFound := make([][]match, len(change.targets)), map[targetKey]bool{}
	_, err := change.finder.Run(execution.Environment, func(row []table.Value) error {
		for index, changed := range change.targets {
			// The key is NULL where an outer join found no row.
			if row[index].IsNull() || isFound[targetKey{index, row[index].Text()}] {
				continue
			}
			found := match{key: bytes.Clone(row[index].Bytes()), joined: slices.Clone(row[len(change.targets):])}
			if index > 0 && change.targets[0].isSequential {
				found.sequentialKey = strings.Clone(row[0].Text())
			}
			matches[index] = append(matches[index], found)
			if !changed.isOnlyTable {
				isFound[targetKey{index, string(found.key)}] = true
			}
			if err := execution.reserveRow(row); err != nil {
				return err
			}
		}
		return nil
	})
	return matches, err
}

func (change *changePlan) runAtOrigin(execution *Execution) error {
	matches, err := change.findMatches(execution)
	if err != nil {
		return err
	} else if change.kind == txbody.Update {
		return execution.enterScope(change.scope, func(ctx *scalar.Context) error { return change.updateRows(execution, ctx, matches) })
	}
	for index, deleted := range change.targets {
		for _, found := range matches[index] {
			if err := execution.checkCanceled(); err != nil {
				return err
			}
			// A cascade from an earlier row may have deleted this one.
			if err := execution.Writer.deleteRow(deleted.Schema, found.key); err == nil {
				execution.countEffect(txbody.EffectChanged)
			} else if !errors.Is(err, txn.ErrRowNotFound) {
				return err
			}
		}
	}
	return nil
}

func (execution *Execution) countEffect(effect txbody.Effect) {
	execution.matchedCount += txbody.DeferredUpdate.CountAffectedRows(effect, true)
	execution.changedCount += txbody.DeferredUpdate.CountAffectedRows(effect, false)
}

func (change *changePlan) updateRows(execution *Execution, ctx *scalar.Context, matches [][]match) (err error) {
	// Subqueries and the rows of another target must be read before the first write.
	buffersUpdates := change.scope.subqueries != nil || len(change.targets) > 1
	var updates []rowUpdate
	sequentialRows := map[string][]table.Value{}
	for index, updated := range change.targets {
		for _, found := range matches[index] {
			for position, slot := range change.joinedSlots {
				ctx.Row[slot] = found.joined[position]
			}
			if values := sequentialRows[found.sequentialKey]; values != nil {
				first := change.targets[0]
				for _, assignment := range first.assignments {
					getSlots(ctx, first.Table)[assignment.ordinal] = values[assignment.ordinal]
				}
			}
			update, err := updated.computeUpdate(ctx, execution.Writer, found.key)
			if updated.isSequential && len(change.targets) > 1 {
				sequentialRows[string(found.key)] = update.values
			}
			if err == nil && update.values == nil {
				err = execution.checkCanceled()
			} else if err == nil && buffersUpdates {
				updates, err = append(updates, update), execution.reserveRow(update.values)
			} else if err == nil {
				err = change.writeUpdate(execution, update)
			}
			if err != nil {
				return err
			}
		}
	}
	for index := 0; index < len(updates) && err == nil; index++ {
		err = change.writeUpdate(execution, updates[index])
	}
	return err
}

func (execution *Execution) applyUpdate(update rowUpdate) error {
	if err := execution.Writer.updateRow(update.schema, update.key, update.values, update.changed); err != nil {
		return err
	}
	return execution.observeUpdatedID(update)
}

func (change *changePlan) writeUpdate(execution *Execution, update rowUpdate) error {
	execution.matchedCount++
	execution.Writer.requireValidation()
	if update.changed == 0 {
		return execution.checkCanceled()
	}
	return execution.writeRow(change.ignoresViolations, func() error {
		err := execution.applyUpdate(update)
		if err == nil {
			execution.changedCount++
		}
		return err
	})
}
