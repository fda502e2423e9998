package state

import (
	"errors"
	"fmt"
	"math"
	"strings"

	"github.com/vinterhall/vinterdb/internal/storage/state/bitmap"
	"github.com/vinterhall/vinterdb/internal/storage/state/lsm"
	"github.com/vinterhall/vinterdb/internal/storage/state/recordlog"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/table"
)

// In spacePruning, the empty key holds the base height and the prefix of the result log. Each other key is a
// big-endian table ID and holds a tablePruning. Pruning first writes its segments, then commits these entries, and
// then deletes files, so a crash leaves only surplus files.

// discardedTable is the minLocalCount of a dropped table of which nothing is kept.
const discardedTable = math.MaxUint64

// tablePruning says what a table has lost.
type tablePruning struct {
	prefix recordlog.Prefix
	// minLocalCount is the smallest version count at which the table can be read locally.
	minLocalCount uint64
	// sweptCount is the version count below which the indexes have no past entries.
	sweptCount uint64
	// isEvicted says that the table gets no more segments, and that its base bitmap no longer advances.
	isEvicted bool
}

func (pruning *tablePruning) encode() []byte {
	encoded := canon.AppendUvarint(canon.AppendUvarint(recordlog.AppendPrefix(nil, &pruning.prefix), pruning.minLocalCount), pruning.sweptCount)
	return canon.AppendBool(encoded, pruning.isEvicted)
}

func encodeBase(height proof.Height, resultPrefix *recordlog.Prefix) []byte {
	return recordlog.AppendPrefix(canon.AppendUvarint(nil, height), resultPrefix)
}

type pruningSet struct {
	baseHeight   proof.Height
	resultPrefix recordlog.Prefix
	tables       map[table.ID]tablePruning
}

func (store *Store) readPruning() (pruningSet, error) {
	pruning := pruningSet{tables: map[table.ID]tablePruning{}}
	var decodeErr error
	err := store.lsm.VisitRange(newSpace(spacePruning, 0, 0), nil, nil, func(key, value []byte) {
		keyReader, reader := canon.NewReader(key), canon.NewReader(value)
		if len(key) == 0 {
			pruning.baseHeight, pruning.resultPrefix = proof.Height(reader.ReadUvarint()), recordlog.ReadPrefix(&reader)
		} else {
			pruning.tables[table.ID(keyReader.ReadUint64())] = tablePruning{recordlog.ReadPrefix(&reader), reader.ReadUvarint(), reader.ReadUvarint(), reader.Remaining() > 0 && reader.ReadBool()}
		}
		if err := errors.Join(keyReader.Finish(), reader.Finish()); err != nil {
			decodeErr = fmt.Errorf("%w: pruning manifest key=%x: %w", ErrCorrupt, key, err)
		}
	})
	return pruning, errors.Join(err, decodeErr)
}

// getPruning requires Store.pruneMutex.
func (target *tableStore) getPruning() tablePruning {
	return tablePruning{*target.log.GetPrefix(), target.minLocalCount.Load(), target.sweptCount, target.isEvicted.Load()}
}

func (target *tableStore) isDiscarded() bool { return target.minLocalCount.Load() == discardedTable }

// commitPruning stores pruning with the changes of the base bitmap, and publishes it to readers.
func (target *tableStore) commitPruning(pruning tablePruning, bitmapChanges []bitmap.Change) error {
	store := target.store
	store.syncMutex.Lock()
	defer store.syncMutex.Unlock()
	err := store.commitBetweenSyncPoints(func(writer *lsm.Writer) {
		space := newSpace(spacePruning, 0, 0)
		writer.Set(space, nil, encodeBase(store.BaseHeight(), store.results.GetPrefix()))
		writer.Set(space, canon.AppendUint64(nil, target.id), pruning.encode())
		writeBitmapChanges(writer, newSpace(spaceBaseBitmap, target.id, 0), bitmapChanges)
	})
	if err != nil {
		return err
	}
	target.minLocalCount.Store(pruning.minLocalCount)
	target.sweptCount = pruning.sweptCount
	target.isEvicted.Store(pruning.isEvicted)
	target.log.SetPrefix(pruning.prefix)
	return nil
}

// commitBetweenSyncPoints changes the LSM without changing its height. It requires Store.syncMutex.
func (store *Store) commitBetweenSyncPoints(fill func(*lsm.Writer)) error {
	if err := store.Err(); err != nil {
		return err
	}
	if err := store.lsm.Commit(uint64(store.SyncedHeight()), fill); err != nil {
		store.setFailure(fmt.Errorf("prune state %s: %w", store.options.Directory, err))
	}
	return store.Err()
}

// removeReplacedSegments deletes the segment files that no prefix names, and unfinished files. It requires Store.pruneMutex.
func (store *Store) removeReplacedSegments() error {
	isUsed := map[string]bool{}
	for _, counts := range store.Snapshot().tables {
		for _, segment := range counts.table.log.GetPrefix().Segments {
			isUsed[segment.FormatFileName(formatLogName(counts.id))] = true
		}
	}
	return store.files.RemoveFiles(func(name string) bool {
		return strings.HasSuffix(name, recordlog.SegmentSuffix) && !isUsed[name] || strings.HasSuffix(name, ".tmp")
	})
}
