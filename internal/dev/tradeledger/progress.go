package tradeledger

import (
	"encoding/json"
	"errors"
	"fmt"

	"github.com/vinterhall/vinterdb/proof"
)

// listSavedFields returns pointers to what later batches depend on, in encoding order. The pools of open
// trades are not among them: they fill again.
func (generator *Generator) listSavedFields(randomState *[]byte) []any {
	fields := []any{randomState, &generator.RowCount, &generator.AbortCount, &generator.now, &generator.snapshotHeight, &generator.loads, &generator.tradeCount}
	for index := range generator.origins {
		fields = append(fields, &generator.origins[index].nextSequence, &generator.origins[index].lastRowID)
	}
	for index := range generator.tables {
		fields = append(fields, &generator.tables[index].versionCount, &generator.tables[index].versions)
	}
	return fields
}

// SaveProgress returns the input of RestoreProgress. It advances the ledger time until the next
// transaction's snapshot includes every batch.
func (generator *Generator) SaveProgress() ([]byte, error) {
	generator.beginBatch(snapshotLag)
	generator.recentBatches = nil
	randomState, err := generator.source.MarshalBinary()
	if err != nil {
		return nil, err
	}
	return json.Marshal(generator.listSavedFields(&randomState))
}

// RestoreProgress makes a new generator continue the ledger that ends with lastHeader.
func (generator *Generator) RestoreProgress(saved []byte, lastHeader proof.Header) error {
	var randomState []byte
	fields := generator.listSavedFields(&randomState)
	err := json.Unmarshal(saved, &fields)
	if err = errors.Join(err, generator.source.UnmarshalBinary(randomState)); err != nil {
		return err
	}
	if generator.snapshotHeight != lastHeader.Height {
		return fmt.Errorf("the generator was saved at height=%d, but the ledger ends at height=%d", generator.snapshotHeight, lastHeader.Height)
	}
	generator.lastHeader = lastHeader
	return nil
}
