package replay

import (
	"cmp"

	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// evaluateSource runs the lookups of write. It returns the write with its final Row, or nil if it does not match.
func (executor *executor) evaluateSource(schema *table.Schema, write *txbody.Write, snapshotHeight proof.Height) (*txbody.Write, error) {
	row := write.Row
	if write.Kind.HasKey() {
		if !isValidKeyLength(write.Key) {
			return write, nil
		}
		var err error
		if row, err = executor.getData(schema.ID, write.Key); err != nil {
			return nil, err
		}
		if row == nil {
			return write, nil
		}
	}
	if err := executor.chargeWork(len(row) + workPerColumn*len(schema.Columns)); err != nil {
		return nil, err
	}
	values, finder := resizeValues(&executor.proposed, schema), &rowFinder{executor: executor, snapshotHeight: snapshotHeight}
	if err := schema.DecodeRow(values, row); err != nil {
		return nil, newValueAbort(err).withTable(schema.ID)
	}
	isMatched, evaluationErr := write.Source.Evaluate(&executor.evaluator, finder, schema, values)
	switch workErr := executor.chargeExpressions(); {
	case finder.err != nil || workErr != nil:
		return nil, cmp.Or(finder.err, workErr)
	case evaluationErr != nil:
		return nil, newValueAbort(evaluationErr).withRow(schema.ID, write.Key)
	case !isMatched && write.Allowed != 0 && write.Allowed&txbody.EffectNotMatched == 0:
		return nil, newAbort(proof.OutcomeAssertionFailed, "").withRow(schema.ID, write.Key)
	case !isMatched:
		return nil, nil
	case write.Kind.HasKey():
		return write, nil
	}
	initialized := *write
	executor.rowBuffer = schema.AppendRow(executor.rowBuffer[:0], values)
	initialized.Row = executor.retained.copyBytes(executor.rowBuffer)
	if err := executor.chargeWork(len(initialized.Row)); err != nil {
		return nil, err
	}
	return &initialized, nil
}

// rowFinder implements txbody.RowFinder. It keeps its error, which is an abort or a failure of this node, apart
// from those of expressions.
type rowFinder struct {
	*executor
	snapshotHeight proof.Height
	err            error
}

func (finder *rowFinder) GetSchema(id table.ID) (*table.Schema, error) {
	found, err := finder.getUserTable(id)
	if err != nil || found.SchemaHeight > finder.snapshotHeight {
		finder.err = newAbort(proof.OutcomeSchemaChanged, "").withTable(id)
		return nil, finder.err
	}
	return found.Schema, nil
}

func (finder *rowFinder) FindRow(schema *table.Schema, index *table.Index, key []byte, _ table.ColumnSet) (data []byte, _ error) {
	if index.ID != table.PrimaryIndex {
		finder.err = finder.visitPrefixRows(newFullPrefix(schema, index), key, func(row state.Row) bool {
			data = row.Data
			return false
		})
		return data, finder.err
	}
	var row state.Row
	if row, _, finder.err = finder.reader.Get(schema.ID, key); finder.err == nil {
		finder.err = finder.chargeWork(workPerLookup + len(row.Data))
	}
	return row.Data, finder.err
}
