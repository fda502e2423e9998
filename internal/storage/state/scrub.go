package state

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/internal/storage/state/recordlog"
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
	// they are checked again. Damage that outlasts several repairs ends the scrub with ErrCorrupt.
	Repair func(*DamageError) error
}

type scrubPass struct {
	store  *Store
	hooks  ScrubHooks
	cursor scrubCursor
	// lastDamage is the location of the last repair, and repairCount the number of consecutive repairs there.
	lastDamage  DamageError
	repairCount int
}

// repairDamage demands a rebuild once repairs make no progress. That happens if a file is missing or truncated: the check
// of a group reads ahead, so it fails also after the repair of that group.
func (pass *scrubPass) repairDamage(damage *DamageError) error {
	const maxRepairCount = 3
	if location := (DamageError{Table: damage.Table, Index: damage.Index, source: damage.source}); location != pass.lastDamage {
		pass.lastDamage, pass.repairCount = location, 0
	}
	if pass.repairCount == maxRepairCount {
		return fmt.Errorf("%w: %d repairs had no effect: %s", ErrCorrupt, maxRepairCount, damage.Error())
	}
	if err := pass.hooks.Repair(damage); err != nil {
		return err
	}
	if !archive.IsObjectRestored(damage) { // A group can span many archive objects, which may return one at a time.
		pass.repairCount++
	}
	return nil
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
	pass := &scrubPass{store: store, hooks: hooks, cursor: store.loadScrubCursor()}
	var summaries []proof.TableSummary
	for _, manifest := range manifests.tables {
		if err := pass.runStep(scrubPhaseVersions, manifest.id, func() error { return pass.scrubVersions(manifest.extent) }); err != nil {
			return err
		}
		summaries = append(summaries, manifest.getSummary())
	}
	scrubResults := func() error { return pass.scrubResults(manifests.resultExtent, proof.ComputeStateDigest(summaries)) }
	if err := pass.runStep(scrubPhaseResults, 0, scrubResults); err != nil {
		return err
	}
	// The comparison of the indexes with the rows reads neither past entries nor overwritten ones.
	if err := pass.runStep(scrubPhaseResults, runFilesStep, func() error {
		throttle := func() error { return hooks.Throttle(pass.saveCursor) }
		if err := store.lsm.VerifyChecksums(&pass.cursor.runFiles, throttle); err != nil {
			return err
		}
		return store.baseRuns.scrub(throttle)
	}); err != nil {
		return err
	}
	if store.options.ImportsWithoutSecondaryIndexes {
		return store.removeScrubCursor()
	}
	for _, manifest := range manifests.tables {
		if err := pass.runStep(scrubPhaseIndexes, manifest.id, pass.scrubIndexes); err != nil {
			return err
		}
	}
	return store.removeScrubCursor()
}

// runFilesStep takes the place of a table ID in the step that follows that of the result log.
const runFilesStep table.ID = 1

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
	if err := pass.scrubSegments(target); err != nil {
		return err
	}
	if err := pass.scrubObjects(target); err != nil {
		return err
	}
	for scrubber := target.log.NewScrubber(pass.cursor.checked, extent); ; {
		isDone, err := scrubber.CheckNextGroup()
		if errors.Is(err, recordlog.ErrPruned) && target.isDiscarded() {
			return nil // The last versions of a dropped table have lost their shared values.
		}
		if damage := target.convertDamage(err); damage != nil {
			err = pass.repairDamage(damage)
		}
		if err == nil {
			err = pass.throttleLog(scrubber)
		}
		if isDone || err != nil {
			return err
		}
	}
}

// scrubSegments checks the pruned part of a log. The cursor's entryCount is the first index that it has not checked.
func (pass *scrubPass) scrubSegments(target *tableStore) error {
	for prefix := target.log.GetPrefix(); pass.cursor.entryCount < prefix.End(); prefix = target.log.GetPrefix() {
		segment := &prefix.Segments[prefix.FindSegment(pass.cursor.entryCount)]
		err := target.log.ScrubSegment(segment, func() error { return pass.hooks.Throttle(pass.saveCursor) })
		if damage := target.convertDamage(err); damage != nil {
			err = pass.repairDamage(damage)
		} else {
			pass.cursor.entryCount = segment.End()
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// scrubResults checks the result leaves against the result root, and each record against its leaf.
func (pass *scrubPass) scrubResults(extent recordlog.Extent, finalDigest proof.Hash) error {
	store, lastHeight := pass.store, proof.Height(extent.RecordCount())
	scrubber := store.results.NewScrubber(pass.cursor.checked, extent)
	checked := scrubber.GetChecked()
	height := proof.Height(checked.RecordCount())
	var comparer resultComparer
	for isDone := false; !isDone; {
		var err error
		isDone, err = scrubber.CheckNextGroup()
		if damage := store.convertResultDamage(err); damage != nil {
			err = pass.repairDamage(damage)
		}
		if err != nil {
			return err
		}
		checked = scrubber.GetChecked()
		groupEnd := min(proof.Height(checked.RecordCount()), lastHeight)
		if isDone {
			groupEnd = lastHeight
		}
		for height = max(height, store.BaseHeight()); height < groupEnd; height++ {
			err := comparer.compareHeight(store, height+1)
			if damage, isDamage := errors.AsType[*DamageError](err); isDamage { // The archive changed after the group's check.
				err = pass.repairDamage(damage)
			}
			if err != nil && height >= store.BaseHeight() {
				return err
			}
		}
		if err := pass.throttleLog(scrubber); err != nil {
			return err
		}
	}
	expected, err := store.ReadDigest(lastHeight)
	if lastHeight < store.BaseHeight() { // Pruning has overtaken the pass.
		return nil
	}
	if err == nil && expected != finalDigest {
		return wrapResultError(lastHeight, fmt.Errorf("expected state digest %s, the stored tables have %s", expected, finalDigest))
	}
	return err
}

// resultComparer holds the table summaries of one height.
type resultComparer struct {
	height proof.Height
	tables digestTree
}

func (comparer *resultComparer) compareHeight(store *Store, height proof.Height) error {
	if comparer.height != height-1 {
		summaries, err := store.ReadTables(height - 1)
		if err != nil {
			return err
		}
		for index := range summaries {
			comparer.tables.setTable(&summaries[index])
		}
	}
	record, err := store.readResultRecord(height, detailAll)
	if err != nil {
		return err
	}
	comparer.height = height
	return wrapResultError(height, record.compareWithLeaf(&comparer.tables))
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
