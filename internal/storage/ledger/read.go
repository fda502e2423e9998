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
func (ledger *batchReader) ReadBatch(height proof.Height) (*proof.Batch, error) {
	if err := checkHeight(height, ledger.Height()); err != nil {
		return nil, err
	}
	if entry, _ := ledger.cache.findEntry(height); entry.batch != nil {
		return entry.batch, nil
	}
	return ledger.readStoredBatch(height)
}

// FindCachedBatch returns the batch at height as it was appended, with the contents of its attachments, or nil if it is no longer in memory.
func (ledger *batchReader) FindCachedBatch(height proof.Height) *proof.Batch {
	if height > ledger.Height() {
		return nil
	}
	entry, _ := ledger.cache.findEntry(height)
	return entry.batch
}

// ReadEncodedBatch returns the encoding of the batch at height without hashing its transactions.
func (ledger *batchReader) ReadEncodedBatch(height proof.Height) ([]byte, error) {
	if err := checkHeight(height, ledger.Height()); err != nil {
		return nil, err
	}
	if entry, _ := ledger.cache.findEntry(height); entry.batch != nil {
		return entry.batch.Encoded, nil
	}
	if ledger.damagedHeight.Load() == uint64(height) && height > ledger.PrunedHeight() {
		return nil, ledger.describeReadError(height, fmt.Errorf("%w: the batch awaits repair", durable.ErrCorrupt))
	}
	if height <= ledger.AdoptedHeight() { // Its stub may be another party's.
		batch, err := ledger.readStoredBatch(height)
		if err != nil {
			return nil, err
		}
		return batch.Encoded, nil
	}
	return ledger.readStoredEncoding(height)
}

// ReadHeader returns the header at height. One that comes from disk is checked against the log tree.
func (ledger *batchReader) ReadHeader(height proof.Height) (proof.Header, error) {
	if err := checkHeight(height, ledger.Height()); err != nil {
		return proof.Header{}, err
	}
	if entry, found := ledger.cache.findEntry(height); found {
		return entry.header, nil
	}
	return ledger.readStoredHeader(height)
}

// readRecordPrefix returns the record of the batch at height, up to maxEncodedSize bytes of the batch.
func (ledger *batchReader) readRecordPrefix(height proof.Height, maxEncodedSize uint32) ([]byte, error) {
	entry, err := ledger.readIndexEntry(height)
	if err != nil {
		return nil, err
	}
	if deferredStart := location(ledger.deferredStart.Load()); deferredStart != 0 && entry.start >= deferredStart {
		if err := ledger.writeDeferred(); err != nil {
			return nil, err
		}
	}
	length := recordOverhead + int(min(entry.encodedSize, maxEncodedSize))
	record, err := ledger.readRecord(height, entry, length)
	if errors.Is(err, archive.ErrUnavailable) {
		return ledger.getFallbackRecord(height, length, err)
	} else if err != nil {
		return nil, ledger.describeReadError(height, fmt.Errorf("%s: %w", entry.start, err))
	}
	return record, nil
}

func (ledger *batchReader) readStoredEncoding(height proof.Height) ([]byte, error) {
	return readOrFetch(ledger, height, ledger.readLocalEncoding, ledger.fetchEncodedBatch)
}

func (ledger *batchReader) readLocalEncoding(height proof.Height) ([]byte, error) {
	record, err := ledger.readRecordPrefix(height, maxSegmentBytes)
	if err != nil {
		return nil, err
	}
	if _, _, err := durable.DecodeRecord(record); err != nil {
		return nil, ledger.describeReadError(height, err)
	}
	return record[recordOverhead:], nil
}

func (ledger *batchReader) readStoredBatch(height proof.Height) (*proof.Batch, error) {
	return readOrFetch(ledger, height, ledger.readLocalBatch, ledger.fetchBatch)
}

func (ledger *batchReader) readLocalBatch(height proof.Height) (*proof.Batch, error) {
	encoded, err := ledger.readLocalEncoding(height)
	if err != nil {
		return nil, err
	}
	batch, err := proof.DecodeBatch(encoded)
	if err != nil {
		return nil, ledger.describeReadError(height, markCorrupt(err))
	}
	if err := ledger.checkLeaf(height, &batch.Header); err != nil {
		return nil, err
	}
	return batch, nil
}

func (ledger *batchReader) readStoredHeader(height proof.Height) (proof.Header, error) {
	return readOrFetch(ledger, height, ledger.readLocalHeader, ledger.fetchHeader)
}

func (ledger *batchReader) readLocalHeader(height proof.Height) (proof.Header, error) {
	header, err := ledger.readUncheckedHeader(height)
	if err != nil {
		return proof.Header{}, err
	}
	return header, ledger.checkLeaf(height, &header)
}

func (ledger *batchReader) readUncheckedHeader(height proof.Height) (proof.Header, error) {
	record, err := ledger.readRecordPrefix(height, proof.MaxHeaderBytes)
	if err != nil {
		return proof.Header{}, err
	}
	header, err := proof.DecodeHeader(record[recordOverhead:])
	return header, ledger.describeReadError(height, markCorrupt(err))
}

func (ledger *batchReader) checkLeaf(height proof.Height, header *proof.Header) error {
	expected, err := ledger.tree.ReadNode(0, uint64(height-1))
	if actual := header.Hash(); err == nil && actual != expected {
		err = fmt.Errorf("%w: expected header hash %s, actual %s", durable.ErrCorrupt, expected, actual)
	}
	return ledger.describeReadError(height, err)
}

// markCorrupt classifies a failed check of stored data as durable.ErrCorrupt.
func markCorrupt(err error) error {
	if err == nil {
		return nil
	}
	return fmt.Errorf("%w: %w", durable.ErrCorrupt, err)
}

// describeReadError adds the height to err, which may be nil, and reports damage to the scrubber.
func (ledger *batchReader) describeReadError(height proof.Height, err error) error {
	if err == nil {
		return nil
	}
	if errors.Is(err, durable.ErrCorrupt) && height > ledger.PrunedHeight() {
		select {
		case ledger.damageReports <- height:
		default:
		}
	}
	return fmt.Errorf("read ledger at height=%d: %w", height, err)
}

// Tree returns the log tree, in which the header at height h is leaf h-1.
func (ledger *batchReader) Tree() merkle.NodeReader { return ledger.tree }

func (ledger *batchReader) checkTreeHeight(height proof.Height) error {
	if height == 0 {
		return nil
	}
	return checkHeight(height, ledger.Height())
}

// RootAt returns the root of the log tree over the batches 1 to height, which may be 0. Damage gives an error, never a wrong root.
func (ledger *batchReader) RootAt(height proof.Height) (proof.Hash, error) {
	if err := ledger.checkTreeHeight(height); err != nil {
		return proof.Hash{}, err
	}
	var trusted proof.LogHead
	if checkpoint := ledger.Checkpoint(); checkpoint != nil && height <= checkpoint.Height {
		trusted = checkpoint.LogHead // Later nodes may be truncated meanwhile.
	} else {
		frontier := ledger.tree.Frontier()
		trusted = proof.LogHead{Height: proof.Height(frontier.Size()), Root: frontier.Root()}
	}
	root, err := hashtree.ReadVerifiedRoot(ledger.tree, uint64(height), uint64(trusted.Height), trusted.Root)
	if errors.Is(err, hashtree.ErrInconsistent) {
		err = ledger.describeReadError(height, markCorrupt(err))
	}
	return root, err
}

// ProveInclusion returns the path from the header at height to RootAt(treeHeight).
func (ledger *batchReader) ProveInclusion(height, treeHeight proof.Height) ([]proof.Hash, error) {
	if err := errors.Join(checkHeight(height, treeHeight), ledger.checkTreeHeight(treeHeight)); err != nil {
		return nil, err
	}
	return merkle.ProveInclusion(ledger.tree, uint64(height-1), uint64(treeHeight))
}

// ProveConsistency returns the proof that RootAt(newHeight) extends RootAt(oldHeight).
func (ledger *batchReader) ProveConsistency(oldHeight, newHeight proof.Height) ([]proof.Hash, error) {
	if err := ledger.checkTreeHeight(newHeight); err != nil {
		return nil, err
	}
	return merkle.ProveConsistency(ledger.tree, uint64(oldHeight), uint64(newHeight))
}
