package replay

import (
	"slices"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// stageWrites stages the writes of a body, and then checks the constraints that span rows. derivedRows is nil, or has an element for each write.
func (executor *executor) stageWrites(body *txbody.Body, derivedRows []derivedRow) (affectedRows uint64, err error) {
	_, writeCount := body.CountOperations()
	executor.changes.rows = slices.Grow(executor.changes.rows, writeCount)
	for i := range body.Tables {
		access := &body.Tables[i]
		written := executor.catalog.GetTable(access.ID)
		bulk := executor.newPrecomputer(written, access.Writes, writeCount)
		for j := range access.Writes {
			executor.precomputed = bulk.findChange(executor, j)
			if derivedRows != nil && derivedRows[executor.progress.index].schema == written.Schema {
				executor.derived = &derivedRows[executor.progress.index]
			}
			count, err := executor.stageOperation(written, &access.Writes[j], body)
			executor.evaluator.LookupValues, executor.precomputed, executor.derived = executor.evaluator.LookupValues[:0], nil, nil
			if err != nil {
				return 0, err
			}
			affectedRows += count
			executor.progress.index++
		}
	}
	if err := executor.deriveAllEntries(); err != nil {
		return 0, err
	}
	prechecks := executor.precheckUniqueKeys()
	for i := range executor.changes.rows {
		executor.progress.index = i
		if err := executor.checkKeys(i, prechecks); err != nil {
			return 0, err
		}
	}
	if err := executor.runFinalChecks(); err != nil {
		return 0, err
	}
	return affectedRows, executor.maintainJobs()
}

// stageOperation stages one write of body and returns its affected-row count.
func (executor *executor) stageOperation(written *catalog.Table, write *txbody.Write, body *txbody.Body) (affectedRows uint64, err error) {
	if write.Source != nil {
		if write, err = executor.evaluateSource(written.Schema, write, body.SnapshotHeight); write == nil {
			return 0, err
		}
	}
	if write.Kind == txbody.Replace {
		if affectedRows, err = executor.deleteDuplicates(written, write, body.SnapshotHeight); err != nil {
			return 0, err
		}
	}
	effect, err := executor.stageWrite(written, write, body.SnapshotHeight)
	return affectedRows + write.Kind.CountAffectedRows(effect, body.CountsMatchedRows), err
}

func (executor *executor) stageWrite(written *catalog.Table, write *txbody.Write, snapshotHeight proof.Height) (txbody.Effect, error) {
	schema := written.Schema
	key, proposed, err := executor.resolveKey(schema, write)
	if err != nil {
		return 0, err
	}
	if write.Kind == txbody.Merge {
		existingKey, err := executor.findDuplicate(schema, key, write.Row)
		if err != nil {
			return 0, err
		}
		if existingKey != nil {
			key = existingKey
		}
	}
	if write.IsImport || schema.Policy.Import.Party != 0 {
		if err := executor.checkImport(schema, key, write); err != nil {
			return 0, err
		}
	}
	currentRow, lastWriter, err := executor.getRow(schema.ID, key)
	if err != nil {
		return 0, err
	}

	change := rowChange{schema: schema, key: key, oldRow: currentRow, columns: table.AllColumns}
	var effect txbody.Effect
	if known := executor.precomputed; executor.canUsePrecomputed(lastWriter) {
		change.newRow, change.columns, effect, err = known.newRow, known.columns, known.effect, executor.chargeWork(int(known.work))
	} else {
		effect, err = executor.computeChange(&change, write, proposed, lastWriter, snapshotHeight)
	}
	if err != nil || effect == txbody.EffectNotMatched {
		return effect, err
	}
	if schema.HasPolicySections() {
		executor.finalChecks.addWrite(&change, executor.progress.index)
	}
	staged := executor.changes.stageChange(schema, key, currentRow, change.newRow, change.columns)
	if staged.table = written; effect == txbody.EffectInserted && staged.oldRow == nil {
		staged.derived = executor.derived
	}
	return effect, executor.indexUniqueKeys(&change)
}

// computeChange sets the new row of change, and checks its assertion, the policy and the constraints of one row. lastWriter and
// snapshotHeight only explain an abort.
func (executor *executor) computeChange(
	change *rowChange, write *txbody.Write, proposed []table.Value, lastWriter proof.Position, snapshotHeight proof.Height,
) (_ txbody.Effect, err error) {
	schema, key, currentRow, effect := change.schema, change.key, change.oldRow, txbody.EffectChanged
	switch {
	case currentRow == nil && write.IsImport:
		change.newRow, effect = executor.labelImportedRow(write.Row), txbody.EffectInserted
	case currentRow == nil && !write.Kind.HasKey():
		change.newRow, effect = write.Row, txbody.EffectInserted
	case currentRow == nil && write.Kind.IsDeferred():
		effect = txbody.EffectNotMatched
	case currentRow == nil:
		return 0, executor.explainChangedRow(newAbort(proof.OutcomeConflict, "").withRow(schema.ID, key), change, 0, snapshotHeight)
	case !write.Kind.HasKey() && !write.Kind.IsUpsert():
		return 0, executor.explainExistingRow(newDuplicateAbort(schema, schema.GetIndex(table.PrimaryIndex), key), change, 0, lastWriter, snapshotHeight)
	case write.Kind == txbody.Update:
		err = executor.applyDelta(change, write.Row)
	case write.Kind.IsDeferred():
		effect, err = executor.applyDeferred(change, write, proposed)
	}
	switch isAllowed := write.Allowed == 0 || write.Allowed&effect != 0; {
	case err != nil:
		return 0, err
	case !isAllowed && currentRow == nil:
		return 0, executor.explainChangedRow(newAbort(proof.OutcomeAssertionFailed, "").withRow(schema.ID, key), change, 0, snapshotHeight)
	case !isAllowed:
		failure := newAbort(proof.OutcomeAssertionFailed, "").withRow(schema.ID, key)
		return 0, executor.explainExistingRow(failure, change, findDecisiveColumns(schema, write, effect), lastWriter, snapshotHeight)
	case effect == txbody.EffectNotMatched:
		return effect, nil
	}

	if schema.HasConfidentialColumns() {
		err = executor.checkConfidentialChange(change)
	} else {
		err = executor.checkPolicy(change)
	}
	if err != nil {
		return 0, err
	}
	return effect, executor.checkRow(change)
}

// resolveKey returns the primary key of a write, and validates its row if it carries a whole one. proposed is
// that row decoded, and may be nil for an insert.
func (executor *executor) resolveKey(schema *table.Schema, write *txbody.Write) (key []byte, proposed []table.Value, err error) {
	key = write.Key
	if !executor.hasKey(write) || write.Kind.IsUpsert() {
		proposed = resizeValues(&executor.proposed, schema)
		if err := schema.ValidateRow(proposed, write.Row); err != nil {
			return nil, nil, newValueAbort(err).withTable(schema.ID)
		}
		key = executor.derivePrimaryKey(schema, proposed)
	}
	if !isValidKeyLength(key) {
		return nil, nil, newKeyLengthAbort().withTable(schema.ID)
	}
	return key, proposed, nil
}

func (executor *executor) derivePrimaryKey(schema *table.Schema, values []table.Value) []byte {
	executor.keyBuffer = schema.AppendPrimaryKey(executor.keyBuffer[:0], values)
	return executor.retained.copyBytes(executor.keyBuffer)
}

func (executor *executor) applyDelta(change *rowChange, delta []byte) (err error) {
	change.columns, err = change.schema.ValidateDelta(resizeValues(&executor.updated, change.schema), delta)
	if err != nil {
		return newValueAbort(err).withRow(change.schema.ID, change.key)
	}
	return executor.mergeDelta(change, delta)
}

func (executor *executor) mergeDelta(change *rowChange, delta []byte) (err error) {
	if len(change.oldRow) > arenaChunkBytes+len(delta) { // A large row is not worth a second copy.
		change.newRow, err = change.schema.AppendMergedRow(make([]byte, 0, len(change.oldRow)+len(delta)), change.oldRow, delta)
		return err
	}
	merged, err := change.schema.AppendMergedRow(executor.rowBuffer[:0], change.oldRow, delta)
	if err != nil {
		return err
	}
	executor.rowBuffer, change.newRow = merged, executor.retained.copyBytes(merged)
	return nil
}

func (executor *executor) applyDeferred(change *rowChange, write *txbody.Write, proposed []table.Value) (txbody.Effect, error) {
	schema := change.schema
	current, updated := resizeValues(&executor.current, schema), resizeValues(&executor.updated, schema)
	if err := schema.DecodeRow(current, change.oldRow); err != nil {
		return 0, err
	}
	effect, columns, evaluationErr := write.EvaluateDeferred(&executor.evaluator, schema, current, proposed, updated)
	if err := executor.chargeExpressions(); err != nil {
		return 0, err
	}
	if evaluationErr != nil {
		return 0, newValueAbort(evaluationErr).withRow(schema.ID, change.key)
	}
	if effect == txbody.EffectNotMatched || write.Kind == txbody.DeferredDelete {
		return effect, nil
	}
	change.columns, executor.deltaBuffer = columns, schema.AppendDelta(executor.deltaBuffer[:0], updated, columns)
	return effect, executor.mergeDelta(change, executor.deltaBuffer)
}
