package keyindex

import (
	"slices"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/keyrun"
)

// The merge schedule depends only on the number of intervals, so every verifier has the same runs.
// Each interval adds a run to level 0. When a level reaches mergeWidth runs, their merge starts in the
// background. It takes effect mergeDelay runs later, which gives it a quarter of the time in which
// its inputs accumulated. Changing either constant changes the roots.
const (
	mergeWidth = 8
	mergeDelay = 2
)

// layout is the immutable state of the index at the end of one interval.
type layout struct {
	height        proof.Height
	intervalCount uint64
	// levels[n] holds runs of mergeWidth^n intervals each, oldest first.
	levels    [][]*run
	backfills []backfill
	// baseRuns are those in effect. They replace the runs that end within them.
	baseRuns []keyrun.BaseRun
}

// listRuns returns all runs in ascending order of height.
func (layout *layout) listRuns() (runs []*run) {
	for _, level := range slices.Backward(layout.levels) {
		runs = append(runs, level...)
	}
	return runs
}

func (layout *layout) describeRuns() (descriptors []keyrun.Run) {
	for _, run := range layout.listRuns() {
		descriptors = append(descriptors, run.Run)
	}
	return descriptors
}

func (layout *layout) computeRoot() proof.Hash {
	return keyrun.HashRuns(layout.baseRuns, layout.describeRuns())
}

// retain adds a reference to each run and returns the receiver.
func (layout *layout) retain() *layout {
	retainRuns(layout.listRuns()...)
	return layout
}

// release undoes retain. It accepts a nil receiver.
func (layout *layout) release() {
	if layout != nil {
		releaseRuns(layout.listRuns()...)
	}
}

// getMergeInputs returns the runs of level that are being merged, or nil.
func (layout *layout) getMergeInputs(level int) []*run {
	if level >= len(layout.levels) || len(layout.levels[level]) < mergeWidth {
		return nil
	}
	return layout.levels[level][:mergeWidth]
}
