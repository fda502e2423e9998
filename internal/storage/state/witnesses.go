package state

import (
	"errors"
	"slices"
	"sync/atomic"
	"time"

	"github.com/vinterhall/vinterdb/internal/storage/state/appendfile"
	"github.com/vinterhall/vinterdb/internal/storage/state/baserun"
	"github.com/vinterhall/vinterdb/internal/storage/state/recordlog"
	"github.com/vinterhall/vinterdb/internal/storage/state/witness"
)

// witnessState is what a Store has received in witnesses.
type witnessState struct {
	cache                                  witness.Cache
	effectiveRuns                          atomic.Pointer[effectiveRuns]
	byteCount, acceptedCount, ignoredCount atomic.Uint64
}

// WitnessCounts are totals since Open.
type WitnessCounts struct {
	Bytes uint64
	// IgnoredEntries were false or of no use to this store. A malformed witness counts as one.
	AcceptedEntries, IgnoredEntries uint64
}

// GetWitnessCounts describes the arguments of AddWitnesses.
func (store *Store) GetWitnessCounts() WitnessCounts {
	witnesses := &store.witnesses
	return WitnessCounts{witnesses.byteCount.Load(), witnesses.acceptedCount.Load(), witnesses.ignoredCount.Load()}
}

var errUselessEntry = errors.New("the store cannot check or use the entry")

// AddWitnesses verifies untrusted witnesses, and lets the next reads use their true entries instead of the archive. It reads
// the local disk only for references, in parallel. It returns the share of its time that each witness has taken.
func (store *Store) AddWitnesses(witnesses [][]byte) (durations []time.Duration) {
	snapshot, counts := store.Snapshot(), &store.witnesses
	if store.options.Archive == nil || !snapshot.acceptsWitnesses() {
		return nil
	}
	countResult := func(err error) {
		if err == nil {
			counts.acceptedCount.Add(1)
		} else {
			counts.ignoredCount.Add(1)
		}
	}
	var uncached []witness.Entry
	var uncachedOrdinals []int
	durations = make([]time.Duration, len(witnesses))
	for ordinal, encoded := range witnesses {
		startTime := time.Now()
		entries, err := witness.Decode(encoded)
		if counts.byteCount.Add(uint64(len(encoded))); err != nil {
			countResult(err)
		}
		for _, entry := range entries {
			if err := store.addWitnessEntry(snapshot, entry, true); errors.Is(err, appendfile.ErrNotCached) {
				uncached, uncachedOrdinals = append(uncached, entry), append(uncachedOrdinals, ordinal)
			} else {
				countResult(err)
			}
		}
		durations[ordinal] = time.Since(startTime)
	}
	startTime := time.Now()
	_ = runTasks(len(uncached), maxConcurrentReads, false, func(index int) error { // No task fails.
		countResult(store.addWitnessEntry(snapshot, uncached[index], false))
		return nil
	})
	readTime := time.Since(startTime)
	for _, ordinal := range uncachedOrdinals {
		durations[ordinal] += readTime / time.Duration(len(uncached))
	}
	return durations
}

func (store *Store) addWitnessEntry(snapshot *Snapshot, entry witness.Entry, isCacheOnly bool) (err error) {
	var primaryKey []byte
	if entry.Kind == witness.KindLeaf {
		err = store.baseRuns.verifyLeaf(&entry)
	} else if counts := snapshot.getCounts(entry.Section.Table); entry.Index >= counts.versionCount || counts.table.isDiscarded() {
		err = errUselessEntry
	} else {
		primaryKey, err = counts.table.verifyVersion(&entry, isCacheOnly)
	}
	if err == nil {
		store.witnesses.cache.Add(entry, primaryKey)
	}
	return err
}

func (runs *BaseRuns) verifyLeaf(entry *witness.Entry) error {
	active, _ := runs.getLists()
	if ordinal := slices.IndexFunc(active, func(run *baserun.Run) bool { return run.Span == entry.Span }); ordinal >= 0 {
		return active[ordinal].VerifyLeaf(entry)
	}
	return errUselessEntry
}

// verifyVersion turns the entry of a version that is in no object yet into a reference.
func (target *tableStore) verifyVersion(entry *witness.Entry, isCacheOnly bool) (primaryKey []byte, err error) {
	reader := target.newVersionReader()
	if len(entry.Content) > 0 && entry.Index < target.cold.End() {
		if err = target.cold.VerifyPath(entry.Index, entry.Content, entry.Path); err == nil {
			err = reader.decodeVersion(entry.Index, entry.Content)
		}
		return reader.version.Key, err
	}
	entry.Content, entry.Path = nil, nil
	if isCacheOnly && !target.bitmap.IsLoaded(entry.Index) {
		return nil, appendfile.ErrNotCached
	} else if isLive, _ := target.bitmap.IsSet(entry.Index); !isLive || target.log.IsOnlyCold(entry.Index) { // A lookup repeats the error.
		return nil, errUselessEntry
	}
	reader.cursor.Limits = recordlog.Limits{MaxLength: maxSpeculativeLength, IsCacheOnly: isCacheOnly}
	err = reader.readVersion(entry.Index)
	return reader.version.Key, err
}

// readWitnessedVersion reads the newest version of key, if a witness has named it.
func (reader *versionReader) readWitnessedVersion(key []byte) (isFound bool, err error) {
	index, isWitnessed := reader.table.store.witnesses.cache.FindVersion(reader.table.id, key)
	if !isWitnessed {
		return false, nil
	}
	if reader.cursor.IsCacheOnly && !reader.table.bitmap.IsLoaded(index) {
		return false, appendfile.ErrNotCached
	} else if isLive, err := reader.table.bitmap.IsSet(index); !isLive {
		return false, err
	}
	return reader.readVersionOfKey(index, key)
}
