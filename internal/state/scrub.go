package state

import (
	"cmp"
	"fmt"
	"slices"

	"github.com/vinterhall/vinterdb/internal/state/recordlog"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/table"
)

// ScrubHooks connects Scrub to its caller. An error from a hook ends the scrub.
type ScrubHooks struct {
	// Throttle is called after each small step, and may sleep. If it calls saveCursor, a Scrub that
	// follows an interruption, also in another process, resumes at this step.
	Throttle func(saveCursor func() error) error
	// Repair is called for damaged versions, which are not served from then on. If it returns nil,
	// they are checked again.
	Repair func(*DamageError) error
}

type scrubPass struct {
	store  *Store
	hooks  ScrubHooks
	cursor scrubCursor
}

// Scrub checks everything up to the last sync point, while the store stays in use. It rehashes every
// version and result, which detects edits that left a valid checksum, and compares the indexes with the
// rows. If an interrupted pass has saved its cursor, Scrub completes that pass instead.
func (store *Store) Scrub(hooks ScrubHooks) error {
	manifests, err := store.readManifests()
	if err != nil {
		return err
	}
	store.files.ReopenFiles()
	pass := &scrubPass{store, hooks, store.loadScrubCursor()}
	var summaries []proof.TableSummary
	for _, manifest := range manifests.tables {
		if err := pass.runStep(scrubPhaseVersions, manifest.id, func() error { return pass.scrubVersions(manifest.extent) }); err != nil {
			return err
		}
		summaries = append(summaries, proof.TableSummary{
			Table: manifest.id, VersionCount: manifest.extent.RecordCount(), VersionRoot: manifest.extent.Frontier.Root(), BitmapRoot: manifest.bitmapRoot,
		})
	}
	scrubResults := func() error { return pass.scrubResults(manifests.resultExtent, proof.ComputeStateDigest(summaries)) }
	if err := pass.runStep(scrubPhaseResults, 0, scrubResults); err != nil {
		return err
	}
	for _, manifest := range manifests.tables {
		if err := pass.runStep(scrubPhaseIndexes, manifest.id, pass.scrubIndexes); err != nil {
			return err
		}
	}
	return store.removeScrubCursor()
}

// runStep calls check with the cursor in the given step, unless the cursor is past it.
func (pass *scrubPass) runStep(phase scrubPhase, id table.ID, check func() error) error {
	order := cmp.Or(cmp.Compare(pass.cursor.phase, phase), cmp.Compare(pass.cursor.table, id))
	if order > 0 {
		return nil
	}
	if order < 0 {
		pass.cursor = scrubCursor{phase: phase, table: id}
	}
	return check()
}

func (pass *scrubPass) throttleLog(scrubber *recordlog.Scrubber) error {
	pass.cursor.checked = scrubber.GetChecked()
	return pass.hooks.Throttle(pass.saveCursor)
}

func (pass *scrubPass) scrubVersions(extent recordlog.Extent) error {
	target := pass.store.Snapshot().getCounts(pass.cursor.table).table
	for scrubber := target.log.NewScrubber(pass.cursor.checked, extent); ; {
		isDone, err := scrubber.CheckNextGroup()
		if damage := target.convertDamage(err); damage != nil {
			err = pass.hooks.Repair(damage)
		}
		if err == nil {
			err = pass.throttleLog(scrubber)
		}
		if isDone || err != nil {
			return err
		}
	}
}

// scrubResults checks the result leaves against the result root, and each record against its leaf.
func (pass *scrubPass) scrubResults(extent recordlog.Extent, finalDigest proof.Hash) error {
	store, lastHeight := pass.store, proof.Height(extent.RecordCount())
	scrubber := store.results.NewScrubber(pass.cursor.checked, extent)
	checked := scrubber.GetChecked()
	height := proof.Height(checked.RecordCount())
	summaries, err := store.ReadTables(height)
	var tables digestTree
	for index := range summaries {
		tables.setTable(&summaries[index])
	}
	for isDone := false; !isDone && err == nil; {
		isDone, err = scrubber.CheckNextGroup()
		for groupEnd := min(height+recordlog.GroupLength, lastHeight); height < groupEnd && err == nil; height++ {
			var record resultRecord
			if record, err = store.readResultRecord(height + 1); err == nil {
				err = wrapResultError(height+1, record.compareWithLeaf(&tables))
			}
		}
		if err == nil {
			err = pass.throttleLog(scrubber)
		}
	}
	if expected := tables.computeDigest(); err == nil && expected != finalDigest {
		return wrapResultError(lastHeight, fmt.Errorf("expected state digest %s, the stored tables have %s", expected, finalDigest))
	}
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
func (pass *scrubPass) scrubIndexes() (err error) {
	cursor, snapshot := &pass.cursor, pass.store.Snapshot()
	if cursor.height == 0 || cursor.height > snapshot.Height() { // A crash can lose the cursor's height.
		*cursor = scrubCursor{phase: cursor.phase, table: cursor.table, height: snapshot.Height()}
	} else if snapshot, err = pass.store.SnapshotAt(cursor.height); err != nil {
		return err
	}
	indexIDs := []table.IndexID{table.PrimaryIndex}
	if schema := snapshot.catalog.GetSchema(cursor.table); schema != nil {
		for _, index := range schema.Indexes {
			indexIDs = append(indexIDs, index.ID)
		}
	}
	slices.Sort(indexIDs)
	firstOrdinal, _ := slices.BinarySearch(indexIDs, cursor.index)
	for _, cursor.index = range indexIDs[firstOrdinal:] {
		for isDone := false; !isDone; isDone = cursor.nextKey == nil {
			if err := pass.hooks.Throttle(pass.saveCursor); err != nil {
				return err
			}
			checkedCount, nextKey, err := snapshot.Scan(cursor.table, Range{Index: cursor.index, Lower: cursor.nextKey}).scrubEntries()
			if err != nil {
				return err
			}
			cursor.entryCount, cursor.nextKey = cursor.entryCount+checkedCount, nextKey
		}
		if expected := snapshot.RowCount(cursor.table); expected != cursor.entryCount {
			return fmt.Errorf("%w: table=%d index=%d: expected %d entries, actual %d", ErrCorrupt, cursor.table, cursor.index, expected, cursor.entryCount)
		}
		cursor.entryCount = 0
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
			checkEntry = iterator.matchesPrimaryEntry
		}
		if isConsistent, err := checkEntry(); err != nil {
			return 0, nil, err
		} else if !isConsistent {
			return 0, nil, iterator.reader.newCorruptionError(fmt.Sprintf("index entry %x does not belong to this version", iterator.Key()))
		}
	}
	return checkedCount, nil, iterator.Err()
}

// matchesPrimaryEntry is false if the primary index ends at a version that the bitmap says is superseded,
// or if an edited key filter hides the row from lookups.
func (iterator *Iterator) matchesPrimaryEntry() (bool, error) {
	target, version := iterator.reader.table, &iterator.reader.version
	if target.store.lsm.IsKnownAbsent(newSpace(spaceLive, target.id, table.PrimaryIndex), version.Key) {
		if _, found, err := target.findNewestVersion(version.Key, 0); !found {
			return false, err
		}
	}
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
