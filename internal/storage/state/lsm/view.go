package lsm

import (
	"maps"
	"sync"
	"sync/atomic"

	"github.com/vinterhall/vinterdb/internal/storage/state/sortedrun"
)

// storedRun is a run in one of the database's files.
type storedRun struct {
	sortedrun.Run
	file *runFile
	// base is the number of the base with the run's newest changes, or 0 in a space that stays local.
	base uint64
}

func listRuns(stored []*storedRun) []*sortedrun.Run {
	runs := make([]*sortedrun.Run, len(stored))
	for index, run := range stored {
		runs[index] = &run.Run
	}
	return runs
}

// view is the immutable content of the database at one moment. Its files stay open while it has references.
type view struct {
	spaces map[Space]*spaceView // Only those with runs.
	// usedBytes has the length of the runs in each file.
	usedBytes map[*runFile]uint64
	// commitCount is the number of commits since Open.
	commitCount    uint64
	referenceCount atomic.Int64
}

// spaceView is the content of one space. Consecutive views share it while its runs are the same.
type spaceView struct {
	runs   []*storedRun // The oldest is first.
	filter *filterState
	gaps   *gapCache
	// previousGaps, which may be nil, are those before the commit that raised commitCount to changeCount.
	previousGaps *gapCache
	changeCount  uint64
	// iterators keep the blocks that they read last, so the upper levels of the runs are seldom copied.
	iterators sync.Pool
}

// newView takes a reference to each file, and returns a view with one reference.
func newView(spaces map[Space]*spaceView, commitCount uint64) *view {
	created := &view{spaces: spaces, usedBytes: map[*runFile]uint64{}, commitCount: commitCount}
	for _, content := range spaces {
		for _, run := range content.runs {
			created.usedBytes[run.file] += run.Length
		}
	}
	for file := range created.usedBytes {
		file.referenceCount.Add(1)
	}
	created.referenceCount.Store(1)
	return created
}

func (db *DB) acquireView() (*view, error) {
	for {
		current := db.current.Load()
		if current == nil {
			return nil, ErrClosed
		}
		if count := current.referenceCount.Load(); count > 0 && current.referenceCount.CompareAndSwap(count, count+1) {
			return current, nil
		}
	}
}

func (released *view) release() {
	if released.referenceCount.Add(-1) == 0 {
		for file := range released.usedBytes {
			file.release()
		}
	}
}

// addRun records that a commit has changed a space.
func (db *DB) addRun(changed *view, space Space, run *storedRun) {
	content := &spaceView{filter: db.getFilterState(space), gaps: newGapCache(), changeCount: changed.commitCount}
	if old := changed.spaces[space]; old != nil {
		content.runs, content.previousGaps = old.runs, old.gaps
	}
	content.runs = append(content.runs[:len(content.runs):len(content.runs)], run)
	changed.spaces[space] = content
}

// changeView durably replaces the current view with what change makes of a copy of its spaces and commitCount. It then
// deletes the files that are no longer used, and starts the merges that have become due.
func (db *DB) changeView(change func(*view)) error {
	db.viewMutex.Lock()
	defer db.viewMutex.Unlock()
	old := db.current.Load()
	if old == nil {
		return ErrClosed
	} else if db.manifestErr != nil {
		return db.manifestErr
	}
	draft := &view{spaces: maps.Clone(old.spaces), commitCount: old.commitCount}
	change(draft)
	changed := newView(draft.spaces, draft.commitCount)
	if db.manifestErr = db.writeManifest(changed); db.manifestErr != nil {
		changed.release()
		return db.manifestErr
	}
	db.current.Store(changed)
	for file := range old.usedBytes {
		if _, isUsed := changed.usedBytes[file]; !isUsed {
			_ = db.options.FS.Remove(db.getPath(formatRunFileName(file.number))) // The next Open deletes a leftover.
		}
	}
	old.release()
	db.startMerges()
	return nil
}
