package lsm

import (
	"cmp"
	"math"
	"slices"
	"sync/atomic"

	"github.com/vinterhall/vinterdb/internal/storage/state/sortedrun"
)

// Merges pause less and less as the longest list of runs grows from relaxedRunCount to urgentRunCount. A commit waits
// for them at maxRunCount, which bounds the cost of a read.
const (
	relaxedRunCount = 24
	urgentRunCount  = 40
	maxRunCount     = 56
)

const readAheadBytes = 256 << 10

// mergeSchedule says which merges are running. DB.viewMutex guards it, except for longestRunCount.
type mergeSchedule struct {
	isMerging                     map[*storedRun]bool
	hasSmallMerges, hasLargeMerge bool
	hasFailed                     bool
	// finished, unless nil, is closed when the next job ends.
	finished        chan struct{}
	longestRunCount atomic.Int64
}

func (db *DB) getMergeUrgency() float64 {
	return float64(db.merges.longestRunCount.Load()-relaxedRunCount) / (urgentRunCount - relaxedRunCount)
}

// StartDueMerges starts the merges that reads have made due. Each commit and merge also does.
func (db *DB) StartDueMerges() {
	db.viewMutex.Lock()
	defer db.viewMutex.Unlock()
	if !db.isClosed.Load() {
		db.startMerges()
	}
}

// startMerges starts up to two jobs: one large merge, and small ones that share a file. It requires DB.viewMutex.
func (db *DB) startMerges() {
	schedule, current := &db.merges, db.current.Load()
	longestRunCount := 0
	for _, content := range current.spaces {
		longestRunCount = max(longestRunCount, len(content.runs))
	}
	schedule.longestRunCount.Store(int64(longestRunCount))
	if schedule.hasFailed {
		return
	}
	if !schedule.hasLargeMerge {
		large := slices.DeleteFunc(db.listDueMerges(current, schedule.isMerging, math.MaxUint64), func(input mergeInput) bool {
			return input.countBytes() <= largeMergeBytes/2 || !db.HasRoomFor(input.countBytes())
		})
		if len(large) > 0 {
			schedule.hasLargeMerge = db.startJob([]mergeInput{slices.MinFunc(large, compareInputs)}, &schedule.hasLargeMerge)
		}
	}
	if !schedule.hasSmallMerges {
		small, totalBytes := db.listDueMerges(current, schedule.isMerging, largeMergeBytes), uint64(0)
		slices.SortFunc(small, compareInputs)
		for index := range small {
			if totalBytes += small[index].countBytes(); totalBytes >= largeMergeBytes {
				small = small[:index+1]
				break
			}
		}
		schedule.hasSmallMerges = len(small) > 0 && db.startJob(small, &schedule.hasSmallMerges)
	}
}

// HasRoomFor reports whether a tenth of the disk or 8 GiB would stay free. Without a large merge, reads only take longer.
func (db *DB) HasRoomFor(length uint64) bool {
	const reserveDivisor, maxReserveBytes = 10, 8 << 30
	usage, err := db.options.FS.GetDiskUsage(db.options.Directory)
	return err != nil || usage.AvailBytes >= length+min(usage.TotalBytes/reserveDivisor, maxReserveBytes)
}

// compareInputs puts the merges first that remove the most runs per byte.
func compareInputs(left, right mergeInput) int {
	return cmp.Or(cmp.Compare(left.countBytes()/uint64(len(left.runs)), right.countBytes()/uint64(len(right.runs))), CompareSpaces(left.space, right.space))
}

// startJob merges inputs in the background, and then clears isRunning.
func (db *DB) startJob(inputs []mergeInput, isRunning *bool) (isStarted bool) {
	schedule := &db.merges
	if schedule.isMerging == nil {
		schedule.isMerging = map[*storedRun]bool{}
	}
	var runs []*storedRun
	for _, input := range inputs {
		runs = append(runs, input.runs...)
		db.getFilterState(input.space).seekCount.Store(0)
	}
	for _, run := range runs {
		schedule.isMerging[run] = true
		run.file.referenceCount.Add(1)
	}
	releaseRuns := func() {
		for _, run := range runs {
			delete(schedule.isMerging, run)
			run.file.release()
		}
	}
	isStarted = db.startBackgroundWork(func() error {
		err := db.mergeRuns(inputs)
		db.viewMutex.Lock()
		defer db.viewMutex.Unlock()
		releaseRuns()
		if schedule.finished != nil {
			close(schedule.finished)
		}
		*isRunning, schedule.finished, schedule.hasFailed = false, nil, schedule.hasFailed || err != nil
		db.startMerges()
		return err
	})
	if !isStarted {
		releaseRuns()
	}
	return isStarted
}

// waitForMerges applies backpressure.
func (db *DB) waitForMerges() {
	for db.merges.longestRunCount.Load() >= maxRunCount && db.waitForJob() {
	}
}

// waitForJob returns once a job has ended, or false if none is running.
func (db *DB) waitForJob() bool {
	schedule := &db.merges
	db.viewMutex.Lock()
	isRunning := schedule.hasSmallMerges || schedule.hasLargeMerge
	if schedule.finished == nil {
		schedule.finished = make(chan struct{})
	}
	finished := schedule.finished
	db.viewMutex.Unlock()
	if isRunning {
		<-finished
	}
	return isRunning
}

func (db *DB) mergeRuns(inputs []mergeInput) (err error) {
	output, merged := db.newOutput("merge", db.getMergeUrgency), make([]*storedRun, len(inputs))
	output.isAbandonedByClose = true
	for index := 0; index < len(inputs) && err == nil; index++ {
		merged[index], err = output.writeMergedRun(&inputs[index])
	}
	return output.publish(err, func(changed *view) {
		for index, input := range inputs {
			changed.replaceRuns(input, merged[index])
		}
	})
}

// writeMergedRun returns nil if no entry remains.
func (output *output) writeMergedRun(input *mergeInput) (*storedRun, error) {
	const entriesPerStep = 512
	output.beginRun(input.space)
	merger := sortedrun.NewSequentialMerger(listRuns(input.runs), readAheadBytes)
	for entry, entryCount := merger.Next(), 1; entry != nil; entry, entryCount = merger.Next(), entryCount+1 {
		entry.IsNew = entry.IsNew && !input.crossesBases
		if !entry.IsRemoved || !entry.IsNew && !input.includesOldest {
			output.encoder.Add(entry)
		}
		if entryCount%entriesPerStep == 0 {
			if err := cmp.Or(output.encoder.Err(), output.pauseOrAbandon()); err != nil {
				return nil, err
			}
		}
	}
	if err := merger.Err(); err != nil {
		return nil, err
	}
	merged, err := output.finishRun()
	if merged != nil {
		merged.base = input.runs[len(input.runs)-1].base
	}
	return merged, err
}

// replaceRuns takes a merged run that may be nil.
func (changed *view) replaceRuns(input mergeInput, merged *storedRun) {
	old := changed.spaces[input.space]
	if old == nil || !slices.Contains(old.runs, input.runs[0]) {
		return // The runs were dropped.
	}
	first := slices.Index(old.runs, input.runs[0])
	runs := slices.Delete(slices.Clone(old.runs), first, first+len(input.runs))
	if merged != nil {
		runs = slices.Insert(runs, first, merged)
	}
	changed.setRuns(input.space, runs)
}

// setRuns keeps what readers have learned about the space, which must gain no entry.
func (changed *view) setRuns(space Space, runs []*storedRun) {
	if old := changed.spaces[space]; len(runs) == 0 {
		delete(changed.spaces, space)
	} else {
		changed.spaces[space] = &spaceView{runs: runs, filter: old.filter, gaps: old.gaps, previousGaps: old.previousGaps, changeCount: old.changeCount}
	}
}
