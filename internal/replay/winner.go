package replay

import (
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

// explainChangedRow returns abort with the newest transaction after snapshotHeight that inserted or deleted the row of
// change or wrote one of its columns, if the window has it.
func (executor *executor) explainChangedRow(abort *abortError, change *rowChange, columns table.ColumnSet, snapshotHeight proof.Height) error {
	if executor.window == nil { // The workers of a precomputer or speculator discard their aborts.
		return abort
	}
	access := txbody.TableAccess{ID: change.schema.ID, SchemaVersion: change.schema.Version, Reads: []txbody.Read{{Key: change.key, Columns: columns}}}
	err := executor.checkReads(&access, snapshotHeight)
	if conflict := asAbort(err); conflict != nil {
		return abort.withWinner(conflict.outcome.WinningPosition)
	}
	if err != nil {
		return err
	}
	return abort
}

// explainExistingRow is explainChangedRow for a row that lastWriter wrote last.
func (executor *executor) explainExistingRow(
	abort *abortError, change *rowChange, columns table.ColumnSet, lastWriter proof.Position, snapshotHeight proof.Height,
) error {
	if !executor.rules.FindsWinnersByColumn() || lastWriter == executor.position {
		return abort.withWinner(lastWriter)
	}
	return executor.explainChangedRow(abort, change, columns, snapshotHeight)
}

// findDecisiveColumns returns the columns whose values gave write an effect that it does not allow.
func findDecisiveColumns(schema *table.Schema, write *txbody.Write, effect txbody.Effect) (columns table.ColumnSet) {
	addOperands := func(encoded []byte) {
		if node, err := expr.Decode(encoded, schema); err == nil {
			columns |= node.CollectColumns()
		}
	}
	switch {
	case write.Allowed == txbody.EffectInserted:
	case effect == txbody.EffectNotMatched || write.Allowed == txbody.EffectNotMatched:
		addOperands(write.Condition)
	default:
		for _, assignment := range write.Assignments {
			columns = columns.With(assignment.Column)
			addOperands(assignment.Expression)
		}
	}
	return columns
}
