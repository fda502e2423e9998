package lsm

import (
	"cmp"
	"math"

	"github.com/vinterhall/vinterdb/internal/storage/state/sortedrun"
)

// Writer collects the writes of one commit. Those of a space must be consecutive, and in ascending order of key. The
// first error makes later writes no-ops and is returned by Commit.
type Writer struct {
	output  *output
	base    uint64
	space   Space
	filters filterUpdate // Its state is nil before the first write.
	runs    []spaceRun
	err     error
}

type spaceRun struct {
	space Space
	run   *storedRun
}

// Commit atomically and durably applies the writes that fill makes. height identifies the resulting content.
func (db *DB) Commit(height uint64, fill func(*Writer)) error {
	db.commitMutex.Lock()
	defer db.commitMutex.Unlock()
	return db.Load(func(writer *Writer) error {
		fill(writer)
		writer.filters.flushHashes()
		return db.saveFilters(height)
	})
}

// Load is Commit for a database that has no height and no filters yet. Calls for different spaces may overlap. If fill
// fails, nothing is applied.
func (db *DB) Load(fill func(*Writer) error) error {
	db.waitForMerges()
	writer := &Writer{output: db.newOutput("commit", db.getCommitUrgency), base: db.currentBase.Load()}
	err := fill(writer)
	writer.finishSpace()
	return writer.output.publish(cmp.Or(err, writer.err), func(changed *view) {
		changed.commitCount++
		for _, added := range writer.runs {
			db.addRun(changed, added.space, added.run)
		}
	})
}

// SetBase precedes the writes, and replaces the current base as that of their newest changes.
func (writer *Writer) SetBase(base uint64) { writer.base = base }

// Put stores entry. With IsRemoved, it removes the key.
func (writer *Writer) Put(space Space, entry *sortedrun.Entry) {
	if space != writer.space || writer.filters.state == nil {
		writer.finishSpace()
		writer.space, writer.filters = space, writer.output.db.getFilterState(space).beginUpdate()
		writer.output.beginRun(space)
	}
	if writer.err != nil {
		return
	}
	writer.output.encoder.Add(entry)
	writer.filters.addKey(entry.Key, entry.IsRemoved)
}

// Set is Put for an entry without a version.
func (writer *Writer) Set(space Space, key, value []byte) {
	writer.Put(space, &sortedrun.Entry{Key: key, Value: value})
}

// Delete is Put for a removal without a version.
func (writer *Writer) Delete(space Space, key []byte) {
	writer.Put(space, &sortedrun.Entry{Key: key, IsRemoved: true})
}

// PauseIfDue paces other work of the commit.
func (writer *Writer) PauseIfDue() { writer.output.pacer.PauseIfDue() }

func (writer *Writer) finishSpace() {
	writer.filters.flushHashes()
	if writer.err != nil {
		return
	}
	var run *storedRun
	if run, writer.err = writer.output.finishRun(); run != nil {
		if writer.output.db.movesToBase(writer.space) {
			run.base = writer.base
		}
		writer.runs = append(writer.runs, spaceRun{writer.space, run})
	}
}

func (db *DB) canPause() bool { return db.options.CanPause != nil && db.options.CanPause() }

// SetCommitUrgency sets the pacing.Pacer.GetUrgency of commits.
func (db *DB) SetCommitUrgency(urgency float64) {
	db.commitUrgencyBits.Store(math.Float64bits(urgency))
}

func (db *DB) getCommitUrgency() float64 { return math.Float64frombits(db.commitUrgencyBits.Load()) }

// DropSpaces durably removes all entries of spaces, without reading them, and frees their filters.
func (db *DB) DropSpaces(spaces []Space) error {
	db.commitMutex.Lock()
	defer db.commitMutex.Unlock()
	err := db.changeView(func(changed *view) {
		for _, space := range spaces {
			delete(changed.spaces, space)
		}
	})
	for index := 0; index < len(spaces) && err == nil; index++ {
		err = db.dropFilter(spaces[index])
	}
	return err
}
