package ledger

import (
	"errors"
	"fmt"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

// DamageReports delivers heights at which a read found damage. Reports are dropped while one is pending.
func (ledger *batchReader) DamageReports() <-chan proof.Height { return ledger.damageReports }

// VerifyBatch rehashes the stored batch at height, bypassing the cache, and checks it, its index
// entry and its path in the tree against checkpoint. It returns the batch's encoded size. Damage is
// reported as durable.ErrCorrupt, and the stored batch is then withheld until RepairBatch or a successful
// VerifyBatch, because a missing archive object can return. A pruned batch has size 0.
func (ledger *batchReader) VerifyBatch(height proof.Height, checkpoint *proof.Checkpoint) (encodedSize int, err error) {
	encodedSize, err = readOrFetch(ledger, height,
		func(height proof.Height) (int, error) { return ledger.verifyLocalBatch(height, checkpoint) },
		func(proof.Height) (int, error) { return 0, nil })
	if errors.Is(err, durable.ErrCorrupt) {
		ledger.damagedHeight.Store(uint64(height))
	} else if err == nil {
		ledger.damagedHeight.CompareAndSwap(uint64(height), 0)
	}
	return encodedSize, err
}

func (ledger *batchReader) verifyLocalBatch(height proof.Height, checkpoint *proof.Checkpoint) (encodedSize int, err error) {
	hashes, err := ledger.ProveBatch(height, checkpoint.Height)
	if err != nil {
		return 0, err
	}
	batch, err := ledger.readLocalBatch(height)
	if err != nil {
		return 0, err
	}
	entry, err := ledger.readIndexEntry(height)
	if err != nil {
		return 0, err
	}
	if entry.nextPosition != batch.Header.NextPosition() || entry.timestamp != batch.Header.Timestamp {
		err = fmt.Errorf("index entry has next_position=%d and timestamp=%d, expected %d and %d",
			entry.nextPosition, entry.timestamp, batch.Header.NextPosition(), batch.Header.Timestamp)
	} else {
		err = VerifyBatchProof(height, batch, checkpoint.LogHead, hashes)
	}
	return len(batch.Encoded), ledger.describeReadError(height, markCorrupt(err))
}

// ProveBatch returns the hashes that RepairBatch needs: the roots of the complete subtrees on both
// sides of height in the tree at treeHeight.
func (ledger *batchReader) ProveBatch(height, treeHeight proof.Height) ([]proof.Hash, error) {
	if err := errors.Join(checkHeight(height, treeHeight), ledger.checkTreeHeight(treeHeight)); err != nil {
		return nil, err
	}
	return merkle.ProveRange(ledger.tree, uint64(height-1), uint64(height), uint64(treeHeight))
}

// VerifyBatchProof checks with a result of ProveBatch that batch is at height in the log of head.
func VerifyBatchProof(height proof.Height, batch *proof.Batch, head proof.LogHead, hashes []proof.Hash) error {
	return merkle.VerifyRange([]proof.Hash{batch.Header.Hash()}, uint64(height-1), uint64(head.Height), hashes, head.Root)
}

// RepairBatch replaces a stored batch, its index entry and the tree nodes beside its path. batch and
// hashes, a result of ProveBatch, may come from an untrusted peer: they are verified against
// checkpoint, which must be one that this store returned. The repair is durable after SyncRepairs.
//
// The batch is appended to the active segment, so repair also works if its segment is missing.
func (store *Store) RepairBatch(batch *proof.Batch, checkpoint *proof.Checkpoint, hashes []proof.Hash) error {
	height := batch.Header.Height
	if err := checkHeight(height, checkpoint.Height); err != nil {
		return err
	}
	if err := VerifyBatchProof(height, batch, checkpoint.LogHead, hashes); err != nil {
		return fmt.Errorf("replacement for height=%d: %w", height, err)
	}
	leafIndex := uint64(height - 1)
	store.packMutex.Lock()
	defer store.packMutex.Unlock()
	return store.writeRecords(func() error {
		if height <= store.PrunedHeight() {
			return nil
		}
		entry := newIndexEntry(&batch.Header, store.getStagedEnd(), len(batch.Encoded))
		store.stageRecord(recordRepair, batch.Encoded)
		if err := store.flushBuffer(); err != nil {
			return err
		}
		err := errors.Join(store.repairIndexEntry(leafIndex, entry), store.repairNode(0, leafIndex, batch.Header.Hash()))
		for _, leaves := range [][2]uint64{{0, leafIndex}, {leafIndex + 1, uint64(checkpoint.Height)}} {
			for level, index := range merkle.CoverRange(leaves[0], leaves[1]) {
				err, hashes = errors.Join(err, store.repairNode(level, index, hashes[0])), hashes[1:]
			}
		}
		store.damagedHeight.CompareAndSwap(uint64(height), 0)
		return store.recordFailure(err)
	})
}

func (store *Store) repairIndexEntry(leafIndex uint64, entry indexEntry) error {
	if leafIndex < store.packedHeight.Load() {
		return store.packed.Load().index.repairEntry(leafIndex, entry)
	}
	return store.index.Overwrite(leafIndex, entry.encode())
}

func (store *Store) repairNode(level uint8, index uint64, hash proof.Hash) error {
	if level >= groupLevel && index < store.packedHeight.Load()>>level {
		return store.packed.Load().tree.RepairNode(level-groupLevel, index, hash)
	}
	return store.tree.RepairNode(level, index, hash)
}

// SyncRepairs makes earlier repairs durable, and moves the start of recovery past the damaged records.
func (store *Store) SyncRepairs() error { return store.writeSyncPoint() }
