package replay

import (
	"github.com/vinterhall/vinterdb/internal/catalog"
	"github.com/vinterhall/vinterdb/proof"
)

func (run *commandRun) fenceIdempotencyKey(key []byte) error {
	if len(key) == 0 || len(key) > proof.MaxIdempotencyKeyBytes {
		return newAbort(proof.OutcomeMalformed, "idempotency key length")
	}
	record, err := catalog.ReadIdempotencyRecord(run.getData, run.party.ID, key)
	if run.affectedRows = uint64(record.Position); err != nil || record.Position != 0 {
		return err
	}
	return run.stageSystemRow(catalog.IdempotencyRecord{FenceHeight: run.header.Height}.EncodeRow(run.party.ID, key))
}
