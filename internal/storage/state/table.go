package state

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"hash/maphash"
	"sync/atomic"

	"github.com/cespare/xxhash/v2"

	"github.com/vinterhall/vinterdb/internal/storage/readthrough"
	"github.com/vinterhall/vinterdb/internal/storage/state/appendfile"
	"github.com/vinterhall/vinterdb/internal/storage/state/bitmap"
	"github.com/vinterhall/vinterdb/internal/storage/state/coldlog"
	"github.com/vinterhall/vinterdb/internal/storage/state/recordlog"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/merkle"
	"github.com/vinterhall/vinterdb/proof/table"
)

// anchorInterval is the number of a key's versions per entry in the anchor index. A read at a past
// height follows about twice as many previous pointers, around one seek in that index.
const anchorInterval = 16

// Row is one version of a row.
type Row struct {
	// Key is the encoded primary key. Data is the encoded row, or nil for a tombstone.
	Key, Data []byte
	Index     proof.VersionIndex
	Height    proof.Height
	Position  proof.Position
}

// Version is one entry of a table's version log.
type Version struct {
	proof.Version
	Index proof.VersionIndex
	// Encoded is the canonical encoding, which proof.HashVersion hashes.
	Encoded []byte
	// ordinal is 0 for the first version of a key, and otherwise the result of Writer.chooseOrdinal.
	ordinal uint8
}

func (version *Version) isAnchor() bool { return version.ordinal == anchorInterval-1 }

// chooseOrdinal counts a key's versions only in base 0, which has the history of older releases. No tree covers
// previousOrdinal, so a false one from an archive or a witness would otherwise change the anchors of a base run.
func (writer *Writer) chooseOrdinal(index proof.VersionIndex, previousOrdinal uint8) uint8 {
	if !writer.followsBoundary {
		return (previousOrdinal + 1) % anchorInterval
	}
	var encoded [8]byte
	binary.BigEndian.PutUint64(encoded[:], uint64(index))
	return uint8(xxhash.Sum64(encoded[:]) % anchorInterval)
}

func (version *Version) toRow() Row {
	return Row{Key: version.Key, Data: version.Row, Index: version.Index, Height: version.Height, Position: version.Position}
}

// appendPayload appends the record of the version log: the ordinal, then the canonical encoding.
func (version *Version) appendPayload(buffer []byte) []byte {
	return version.Append(append(buffer, version.ordinal))
}

func hashVersionPayload(payload []byte) proof.Hash {
	return proof.HashVersion(payload[min(1, len(payload)):])
}

func queueVersionPayload(queue *merkle.Queue, target *proof.Hash, payload []byte) {
	proof.QueueVersion(queue, target, payload[min(1, len(payload)):])
}

// tableStore holds the version log and live bitmap of one table.
type tableStore struct {
	store *Store
	id    table.ID
	log   *recordlog.Log
	// cold is nil without Options.Archive.
	cold   *coldlog.Log
	bitmap *bitmap.Tree
	seed   maphash.Seed

	// These are as in tablePruning. Store.pruneMutex guards their changes.
	minLocalCount atomic.Uint64
	sweptCount    uint64
	isEvicted     atomic.Bool
	sweep         *indexSweep
	// offload is guarded by Store.offloader.mutex.
	offload  tableOffload
	jobReads jobReads
	// appendedCount is 0 or the number of readable versions, which can exceed that of the newest snapshot.
	appendedCount atomic.Uint64

	// nextIndex is the number of versions, queued ones included. Store.batchMutex guards it and scannedIndexes.
	nextIndex      proof.VersionIndex
	scannedIndexes []scannedIndex

	// The remaining fields are guarded by Store.writeMutex.
	summary    proof.TableSummary // As of the last Commit.
	rowCount   uint64
	isUnsynced bool
	largestKey string // As in tableCounts.
	// unflushedBytes counts record bytes since the log was last queued for a flush.
	unflushedBytes int
}

func formatLogName(id table.ID) string { return fmt.Sprintf("table-%d", id) }

func (store *Store) getVersionLogOptions(id table.ID) recordlog.Options {
	return recordlog.Options{Directory: store.files, Name: formatLogName(id), HashPayload: hashVersionPayload, ChunkBytes: store.options.ChunkBytes}
}

func (store *Store) newBitmapSource(kind spaceKind, id table.ID) bitmap.Source {
	return func(lower, upper []byte, visit func(key, value []byte)) error {
		return store.lsm.VisitRange(newSpace(kind, id, 0), lower, upper, visit)
	}
}

func (store *Store) addTable(manifest tableManifest, pruning tablePruning) *tableStore {
	id, versionCount := manifest.id, manifest.extent.RecordCount()
	added := &tableStore{
		store:      store,
		id:         id,
		cold:       store.newColdLog(id),
		sweptCount: pruning.sweptCount,
		seed:       maphash.MakeSeed(),
		nextIndex:  proof.VersionIndex(versionCount),
		rowCount:   manifest.rowCount,
	}
	logOptions := store.getVersionLogOptions(id)
	logOptions.Cold = added.cold
	added.log = recordlog.Open(logOptions, pruning.prefix, manifest.extent)
	added.isEvicted.Store(pruning.isEvicted)
	added.minLocalCount.Store(pruning.minLocalCount)
	added.bitmap = bitmap.Open(store.newBitmapSource(spaceBitmap, id), store.bitmapPool, versionCount, manifest.bitmapRoot)
	added.updateSummary()
	store.tables[id] = added
	return added
}

func (target *tableStore) updateSummary() {
	target.summary = proof.TableSummary{
		Table: target.id, VersionCount: target.log.RecordCount(),
		VersionRoot: target.log.ComputeRoot(), BitmapRoot: target.bitmap.ComputeRoot(),
	}
}

// versionReader reads the versions of one table. It is not safe for concurrent use.
type versionReader struct {
	table  *tableStore
	cursor recordlog.Cursor
	// ctx, unless nil, ends the wait for pruned versions.
	ctx context.Context
	// version is the result of the last successful read.
	version Version
}

func (target *tableStore) newVersionReader() versionReader {
	return versionReader{table: target, cursor: target.log.NewCursor()}
}

func (reader *versionReader) readVersion(index uint64) error {
	payload, err := reader.cursor.ReadRecord(index)
	if err != nil {
		if payload, err = reader.recoverFromReadError(index, err); err != nil {
			return err
		}
	}
	return reader.decodeVersion(index, payload)
}

func (reader *versionReader) recoverFromReadError(index uint64, err error) (payload []byte, _ error) {
	switch {
	case isArchiveOutage(err):
		return reader.table.store.getFallbackRecord(reader.table.id, index, err)
	case isColdDamage(err):
		return reader.table.store.getFallbackRecord(reader.table.id, index, reader.table.reportColdDamage(err))
	case !errors.Is(err, recordlog.ErrPruned):
		return nil, reader.table.reportReadError(err)
	case reader.cursor.IsCacheOnly:
		return nil, appendfile.ErrNotCached
	}
	target := reader.table
	if reader.ctx == nil {
		return target.store.fetchRecord(target.getLogID(), index)
	}
	return readthrough.RunCancelable(reader.ctx, func() ([]byte, error) { return target.store.fetchRecord(target.getLogID(), index) })
}

func (reader *versionReader) decodeVersion(index uint64, payload []byte) error {
	version := &reader.version
	version.Index, version.Encoded = proof.VersionIndex(index), payload[min(1, len(payload)):]
	if err := version.Decode(version.Encoded); err != nil {
		return reader.newCorruptionError(err.Error())
	}
	if version.HasPrevious && version.Previous >= version.Index {
		return reader.newCorruptionError(fmt.Sprintf("previous=%d is not an earlier version", version.Previous))
	}
	version.ordinal = payload[0]
	return nil
}

func (reader *versionReader) newCorruptionError(reason string) error {
	return fmt.Errorf("%w: table=%d version=%d: %s", ErrCorrupt, reader.table.id, reader.version.Index, reason)
}
