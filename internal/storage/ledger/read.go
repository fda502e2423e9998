package ledger

import (
	"errors"
	"fmt"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/internal/storage/hashtree"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

func checkHeight(height, lastHeight proof.Height) error {
	if height == 0 || height > lastHeight {
		return fmt.Errorf("height=%d is %w, which has %d batches", height, ErrNotFound, lastHeight)
	}
	return nil
}

// ReadBatch returns the batch at height. One that comes from disk is checked against the log tree.
func (store *Store) ReadBatch(height proof.Height) (*proof.Batch, error) {
	if err := checkHeight(height, store.Height()); err != nil {
		return nil, err
	}
	if entry, _ := store.cache.findEntry(height); entry.batch != nil {
		return entry.batch, nil
	}
	return store.readStoredBatch(height)
}

// FindCachedBatch returns the batch at height as it was appended, with the contents of its attachments, or nil if it is no longer in memory.
func (store *Store) FindCachedBatch(height proof.Height) *proof.Batch {
	if height > store.Height() {
		return nil
	}
	entry, _ := store.cache.findEntry(height)
	return entry.batch
}

// ReadEncodedBatch returns the encoding of the batch at height without hashing its transactions.
func (store *Store) ReadEncodedBatch(height proof.Height) ([]byte, error) {
	if err := checkHeight(height, store.Height()); err != nil {
		return nil, err
	}
	if entry, _ := store.cache.findEntry(height); entry.batch != nil {
		return entry.batch.Encoded, nil
	}
	if store.damagedHeight.Load() == uint64(height) && height > store.PrunedHeight() {
		return nil, store.describeReadError(height, fmt.Errorf("%w: the batch awaits repair", durable.ErrCorrupt))
	}
	if height <= store.AdoptedHeight() { // Its stub may be another party's.
		batch, err := store.readStoredBatch(height)
		if err != nil {
			return nil, err
		}
		return batch.Encoded, nil
	}
	return store.readStoredEncoding(height)
}

// ReadHeader returns the header at height. One that comes from disk is checked against the log tree.
func (store *Store) ReadHeader(height proof.Height) (proof.Header, error) {
	if err := checkHeight(height, store.Height()); err != nil {
		return proof.Header{}, err
	}
	if entry, found := store.cache.findEntry(height); found {
		return entry.header, nil
	}
	return store.readStoredHeader(height)
}

// readRecordPrefix returns the record of the batch at height, up to maxEncodedSize bytes of the batch.
func (store *Store) readRecordPrefix(height proof.Height, maxEncodedSize uint32) ([]byte, error) {
	entry, err := store.readIndexEntry(height)
	if err != nil {
		return nil, err
	}
	if deferredStart := location(store.deferredStart.Load()); deferredStart != 0 && entry.start >= deferredStart {
		if err := store.writeRecords(store.flushBuffer); err != nil {
			return nil, err
		}
	}
	length := recordOverhead + int(min(entry.encodedSize, maxEncodedSize))
	record, err := store.readRecord(height, entry, length)
	if errors.Is(err, archive.ErrUnavailable) {
		return store.getSubstitute(height, length, err)
	} else if err != nil {
		return nil, store.describeReadError(height, fmt.Errorf("%s: %w", entry.start, err))
	}
	return record, nil
}

func (store *Store) readStoredEncoding(height proof.Height) ([]byte, error) {
	return readOrFetch(store, height, store.readLocalEncoding, store.fetchEncodedBatch)
}

func (store *Store) readLocalEncoding(height proof.Height) ([]byte, error) {
	record, err := store.readRecordPrefix(height, maxSegmentBytes)
	if err != nil {
		return nil, err
	}
	if _, _, err := durable.DecodeRecord(record); err != nil {
		return nil, store.describeReadError(height, err)
	}
	return record[recordOverhead:], nil
}

func (store *Store) readStoredBatch(height proof.Height) (*proof.Batch, error) {
	return readOrFetch(store, height, store.readLocalBatch, store.fetchBatch)
}

func (store *Store) readLocalBatch(height proof.Height) (*proof.Batch, error) {
	encoded, err := store.readLocalEncoding(height)
	if err != nil {
		return nil, err
	}
	batch, err := proof.DecodeBatch(encoded)
	if err != nil {
		return nil, store.describeReadError(height, markCorrupt(err))
	}
	if err := store.checkLeaf(height, &batch.Header); err != nil {
		return nil, err
	}
	return batch, nil
}

func (store *Store) readStoredHeader(height proof.Height) (proof.Header, error) {
	return readOrFetch(store, height, store.readLocalHeader, store.fetchHeader)
}

func (store *Store) readLocalHeader(height proof.Height) (proof.Header, error) {
	header, err := store.readUncheckedHeader(height)
	if err != nil {
		return proof.Header{}, err
	}
	return header, store.checkLeaf(height, &header)
}

func (store *Store) readUncheckedHeader(height proof.Height) (proof.Header, error) {
	record, err := store.readRecordPrefix(height, proof.MaxHeaderBytes)
	if err != nil {
		return proof.Header{}, err
	}
	header, err := proof.DecodeHeader(record[recordOverhead:])
	return header, store.describeReadError(height, markCorrupt(err))
}

func (store *Store) checkLeaf(height proof.Height, header *proof.Header) error {
	expected, err := store.tree.ReadNode(0, uint64(height-1))
	if actual := header.Hash(); err == nil && actual != expected {
		err = fmt.Errorf("%w: expected header hash %s, actual %s", durable.ErrCorrupt, expected, actual)
	}
	return store.describeReadError(height, err)
}

// markCorrupt classifies a failed check of stored data as durable.ErrCorrupt.
func markCorrupt(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", durable.ErrCorrupt, err)
}

// describeReadError adds the height to err, which may be nil, and reports damage to the scrubber.
func (store *Store) describeReadError(height proof.Height, err error) error {
	if err == nil {
		return nil
	}
	if errors.Is(err, durable.ErrCorrupt) && height > store.PrunedHeight() {
		select {
		case store.damageReports <- height:
		default:
		}
	}
	return fmt.Errorf("read ledger at height=%d: %w", height, err)
}

// Tree returns the log tree, in which the header at height h is leaf h-1.
func (store *Store) Tree() merkle.NodeReader { return store.tree }

func (store *Store) checkTreeHeight(height proof.Height) error {
	if height == 0 {
		return nil
	}
	return checkHeight(height, store.Height())
}

// RootAt returns the root of the log tree over the batches 1 to height, which may be 0. Damage gives an error, never a wrong root.
func (store *Store) RootAt(height proof.Height) (proof.Hash, error) {
	if err := store.checkTreeHeight(height); err != nil {
		return proof.Hash{}, err
	}
	var trusted proof.LogHead
	if checkpoint := store.Checkpoint(); checkpoint != nil && height <= checkpoint.Height {
		trusted = checkpoint.LogHead // Later nodes may be truncated meanwhile.
	} else {
		frontier := store.tree.Frontier()
		trusted = proof.LogHead{Height: proof.Height(frontier.Size()), Root: frontier.Root()}
	}
	root, err := hashtree.ReadVerifiedRoot(store.tree, uint64(height), uint64(trusted.Height), trusted.Root)
	if errors.Is(err, hashtree.ErrInconsistent) {
		err = store.describeReadError(height, markCorrupt(err))
	}
	return root, err
}

// ProveInclusion returns the path from the header at height to RootAt(treeHeight).
func (store *Store) ProveInclusion(height, treeHeight proof.Height) ([]proof.Hash, error) {
	if err := errors.Join(checkHeight(height, treeHeight), store.checkTreeHeight(treeHeight)); err != nil {
		return nil, err
	}
	return merkle.ProveInclusion(store.tree, uint64(height-1), uint64(treeHeight))
}

// ProveConsistency returns the proof that RootAt(newHeight) extends RootAt(oldHeight).
func (store *Store) ProveConsistency(oldHeight, newHeight proof.Height) ([]proof.Hash, error) {
	if err := store.checkTreeHeight(newHeight); err != nil {
		return nil, err
	}
	return merkle.ProveConsistency(store.tree, uint64(oldHeight), uint64(newHeight))
}
