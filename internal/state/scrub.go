package state

import (
	"fmt"

	"github.com/vinterhall/vinterdb/internal/state/recordlog"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/table"
)

// ScrubHooks connects Scrub to its caller. An error from a hook ends the scrub.
type ScrubHooks struct {
	// Throttle is called after each small step, and may sleep.
	Throttle func() error
	// Repair is called for damaged versions, which are not served from then on. If it returns nil,
	// they are checked again.
	Repair func(*DamageError) error
}

// Scrub checks everything up to the last sync point, while the store stays in use. It rehashes every
// version and result, which detects edits that left a valid checksum, and compares the indexes with the rows.
func (store *Store) Scrub(hooks ScrubHooks) error {
	manifests, err := store.readManifests()
	if err != nil {
		return err
	}
	store.files.ReopenFiles()
	var summaries []proof.TableSummary
	for _, manifest := range manifests.tables {
		if err := store.Snapshot().getCounts(manifest.id).table.scrubLog(manifest.extent, hooks); err != nil {
			return err
		}
		summaries = append(summaries, proof.TableSummary{
			Table: manifest.id, VersionCount: manifest.extent.RecordCount(), VersionRoot: manifest.extent.Frontier.Root(), BitmapRoot: manifest.bitmapRoot,
		})
	}
	if err := store.scrubResults(manifests.resultExtent, proof.ComputeStateDigest(summaries), hooks); err != nil {
		return err
	}
	for _, manifest := range manifests.tables {
		if err := store.Snapshot().scrubIndexes(manifest.id, hooks); err != nil {
			return err
		}
	}
	return nil
}

func (target *tableStore) scrubLog(extent recordlog.Extent, hooks ScrubHooks) error {
	for scrubber := target.log.NewScrubber(extent); ; {
		isDone, err := scrubber.CheckNextGroup()
		if damage := target.convertDamage(err); damage != nil {
			err = hooks.Repair(damage)
		}
		if err == nil {
			err = hooks.Throttle()
		}
		if isDone || err != nil {
			return err
		}
	}
}

// scrubResults checks the result leaves against the result root, and each record against its leaf.
func (store *Store) scrubResults(extent recordlog.Extent, finalDigest proof.Hash, hooks ScrubHooks) error {
	scrubber, lastHeight := store.results.NewScrubber(extent), proof.Height(extent.RecordCount())
	var tables digestTree
	for height := proof.Height(1); height <= lastHeight; height++ {
		if (height-1)%recordlog.GroupLength == 0 {
			if _, err := scrubber.CheckNextGroup(); err != nil {
				return err
			}
			if err := hooks.Throttle(); err != nil {
				return err
			}
		}
		record, err := store.readResultRecord(height)
		if err != nil {
			return err
		}
		if err := record.compareWithLeaf(&tables); err != nil {
			return wrapResultError(height, err)
		}
	}
	if expected := tables.computeDigest(); expected != finalDigest {
		return wrapResultError(lastHeight, fmt.Errorf("expected state digest %s, the stored tables have %s", expected, finalDigest))
	}
	_, err := scrubber.CheckNextGroup()
	return err
}

// compareWithLeaf advances tables, the summaries of the previous height, to the record's height.
func (record *resultRecord) compareWithLeaf(tables *digestTree) error {
	for reader := canon.NewReader(record.tables); reader.Remaining() > 0; {
		result := readTableResult(&reader)
		tables.setTable(&result.TableSummary)
	}
	outcomes, err := decodeOutcomes(record.outcomes)
	actual := proof.ResultLeaf{Height: record.leaf.Height, OutcomesRoot: proof.ComputeOutcomesRoot(outcomes), StateDigest: tables.computeDigest()}
	if err == nil && actual != record.leaf {
		return fmt.Errorf("expected %+v, actual %+v", record.leaf, actual)
	}
	return err
}

// scrubIndexes checks that each index has one entry per row. It holds no iterator while it is throttled.
func (snapshot *Snapshot) scrubIndexes(id table.ID, hooks ScrubHooks) error {
	schema := snapshot.catalog.GetSchema(id)
	indexes := []*table.Index{{ID: table.PrimaryIndex}}
	if schema != nil {
		indexes = schema.ListIndexes()
	}
	for _, index := range indexes {
		var entryCount uint64
		for bounds := (Range{Index: index.ID, Lower: []byte{}}); bounds.Lower != nil; {
			checkedCount, nextKey, err := snapshot.Scan(id, bounds).scrubEntries()
			if err == nil {
				err = hooks.Throttle()
			}
			if err != nil {
				return err
			}
			entryCount, bounds.Lower = entryCount+checkedCount, nextKey
		}
		if expected := snapshot.RowCount(id); expected != entryCount {
			return fmt.Errorf("%w: table=%d index=%d: expected %d entries, actual %d", ErrCorrupt, id, index.ID, expected, entryCount)
		}
	}
	return nil
}

// scrubEntries checks the first entries and closes the iterator. nextKey is nil at the end of the index.
func (iterator *Iterator) scrubEntries() (checkedCount uint64, nextKey []byte, err error) {
	const entriesPerStep = 256
	defer iterator.Close()
	for ; iterator.Next(); checkedCount++ {
		if checkedCount == entriesPerStep {
			return checkedCount, iterator.Key(), nil
		}
		checkEntry := iterator.matchesSecondaryEntry
		if iterator.index == nil {
			checkEntry = iterator.matchesLiveBit
		}
		if isConsistent, err := checkEntry(); err != nil {
			return 0, nil, err
		} else if !isConsistent {
			return 0, nil, iterator.reader.newCorruptionError(fmt.Sprintf("index entry %x does not belong to this version", iterator.Key()))
		}
	}
	return checkedCount, nil, iterator.Err()
}

// matchesLiveBit is false if the primary index ends at a version that the bitmap says is superseded.
func (iterator *Iterator) matchesLiveBit() (bool, error) {
	target, version := iterator.reader.table, &iterator.reader.version
	if isLive, err := target.bitmap.IsSet(uint64(version.Index)); isLive || err != nil {
		return isLive, err
	}
	// The writer clears the bit just before it updates the index.
	target.store.writeMutex.Lock()
	defer target.store.writeMutex.Unlock()
	if err := target.store.Err(); err != nil {
		return false, err
	}
	newest, _, err := target.findNewestVersion(version.Key, 0)
	return newest > uint64(version.Index), err
}
