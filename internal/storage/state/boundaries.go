package state

import (
	"fmt"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/storage/state/lsm"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/keyrun"
)

// BaseRunRole says what a store does with base runs. The numbers are part of the storage format.
type BaseRunRole uint8

const (
	// IgnoresBaseRuns keeps all index entries local. A store that has base runs already adopts them instead.
	IgnoresBaseRuns BaseRunRole = iota
	// AdoptsBaseRuns replaces local entries with the runs that another node has stored in Options.Archive.
	AdoptsBaseRuns
	// BuildsBaseRuns needs the whole history, and a sync point at each boundary, for which the next batch waits.
	BuildsBaseRuns
)

// The keys of spaceBaseRuns.
var (
	// boundaryKey holds the role and firstSeparateBase, from the first boundary on.
	boundaryKey = []byte{1}
	runListKey  = []byte{2}
)

// boundaryTracker keeps the local index entries of different bases apart.
type boundaryTracker struct {
	role BaseRunRole
	// The local runs mix the changes of all bases up to firstSeparateBase, so only base runs that reach it can replace them.
	firstSeparateBase uint64

	// capturedCount is the number of boundaries at the last sync point, and lastHeight the newest one that this process
	// has committed. Store.writeMutex guards both.
	capturedCount uint64
	lastHeight    proof.Height
}

// baseExtent is the bases that the changes of a sync point belong to. The zero value is that of a store that ignores them.
type baseExtent struct {
	keyrun.Span
	// boundaryCount is the number of boundaries after the sync point.
	boundaryCount uint64
}

func (tracker *boundaryTracker) movesToBase(space lsm.Space) bool {
	_, isIndex := toSectionID(space)
	return isIndex && tracker.role != IgnoresBaseRuns
}

// loadBoundaries follows the first snapshot. A role that the store has not had so far starts with the current base.
func (store *Store) loadBoundaries(hasBaseRuns bool) error {
	tracker, space := &store.boundaries, newSpace(spaceBaseRuns, 0, 0)
	_, encoded, isStored, err := store.lsm.Get(space, boundaryKey)
	if err != nil {
		return err
	}
	tracker.role, tracker.capturedCount = store.options.BaseRunRole, store.Snapshot().VersionCount(catalog.BasesID)
	if hasBaseRuns {
		tracker.role = max(tracker.role, AdoptsBaseRuns)
	}
	store.lsm.SetCurrentBase(tracker.capturedCount)
	reader, storedRole := canon.NewReader(encoded), IgnoresBaseRuns
	if isStored {
		storedRole, tracker.firstSeparateBase = BaseRunRole(reader.ReadUint8()), reader.ReadUvarint()
	}
	if err := reader.Finish(); err != nil {
		return fmt.Errorf("%w: the record of boundaries: %w", ErrCorrupt, err)
	} else if storedRole == tracker.role || tracker.capturedCount == 0 {
		return nil
	} else if storedRole < tracker.role {
		tracker.firstSeparateBase = tracker.capturedCount
	}
	return store.commitBetweenSyncPoints(tracker.writeRecord)
}

func (tracker *boundaryTracker) writeRecord(writer *lsm.Writer) {
	writer.Set(newSpace(spaceBaseRuns, 0, 0), boundaryKey, canon.AppendUvarint([]byte{byte(tracker.role)}, tracker.firstSeparateBase))
}

// noteBoundary takes the snapshot that is about to be published, under Store.writeMutex.
func (store *Store) noteBoundary(snapshot *Snapshot) {
	tracker := &store.boundaries
	if tracker.role == IgnoresBaseRuns || snapshot.VersionCount(catalog.BasesID) == store.Snapshot().VersionCount(catalog.BasesID) {
		return
	}
	if tracker.lastHeight = snapshot.height; tracker.role == BuildsBaseRuns {
		store.unsyncedBytes += 2 * store.options.SyncBytes // Starts a sync point, and makes the next batch wait until it has captured the state.
	} else if len(store.syncRequests) == 0 {
		store.syncRequests <- struct{}{} // A base run can be adopted only once its boundary is durable.
	}
}

// skipSyncPointIfClosing takes the error of captureExtent. A batch does not wait for the sync point at a boundary once the
// store is closing, and the next start replays it.
func (store *Store) skipSyncPointIfClosing(err error) error {
	select {
	case <-store.closing:
		return nil
	default:
		store.setFailure(err)
		return store.Err()
	}
}

// captureExtent requires Store.writeMutex.
func (tracker *boundaryTracker) captureExtent(snapshot *Snapshot) (extent baseExtent, _ error) {
	if tracker.role == IgnoresBaseRuns {
		return extent, nil
	}
	extent.boundaryCount = snapshot.VersionCount(catalog.BasesID)
	extent.FirstBase, extent.LastBase = tracker.capturedCount, extent.boundaryCount
	if tracker.lastHeight == snapshot.height {
		extent.LastBase--
	}
	if tracker.role == BuildsBaseRuns && extent.FirstBase != extent.LastBase {
		return extent, fmt.Errorf("a sync point at height=%d would cross the boundary of base=%d", snapshot.height, extent.FirstBase)
	}
	tracker.capturedCount = extent.boundaryCount
	return extent, nil
}

// beginCommit precedes the index changes of a sync point.
func (store *Store) beginCommit(writer *lsm.Writer, extent baseExtent) {
	writer.SetBase(extent.LastBase)
	if extent.boundaryCount > extent.FirstBase {
		store.lsm.SetCurrentBase(extent.boundaryCount)
		store.boundaries.writeRecord(writer)
	}
}
