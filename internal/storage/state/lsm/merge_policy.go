package lsm

import "slices"

// journal/index-runs.md has the measurements behind these constants.
const (
	// mergeWidth is the number of runs of similar size that are merged at once.
	mergeWidth = 6
	// Runs below smallRunBytes are merged in pairs, and those below minRunBytes count as equal.
	smallRunBytes = 256 << 10
	minRunBytes   = 16 << 10
	// A seek in one run costs as much as merging entriesPerSeek entries.
	entriesPerSeek = 12
	// Merges of more than largeMergeBytes run beside the others, so that they delay no small one.
	largeMergeBytes = 128 << 20
	// Once more than maxSmallFileCount files use less than smallFileBytes each, their runs move into one.
	smallFileBytes    = 2 << 20
	maxSmallFileCount = 32
	// While more than maxWaitingBases bases wait for their base runs, each is merged into one run. Beyond
	// maxSeparateBases, merges cross boundaries unless Options.SeparatesBases is set.
	maxWaitingBases  = 3
	maxSeparateBases = 8
)

// selectMergedRuns returns the number of newest runs to merge, which have at most maxBytes in total. seekCount is the number of
// reads since the last merge.
func selectMergedRuns(runs []*storedRun, maxBytes, seekCount uint64, includesOldest bool) (runCount int) {
	var newerBytes, entryCount, removedCount uint64
	for index, run := range slices.Backward(runs) {
		length, isOldest := max(run.Length, minRunBytes), index == 0 && includesOldest
		if newerBytes+length > maxBytes {
			break
		}
		entryCount, removedCount = entryCount+run.EntryCount, removedCount+run.RemovedCount
		isTierFull := newerBytes >= (mergeWidth-1)*length-length/2 || length <= smallRunBytes && newerBytes >= length
		mayWasteSpace := isOldest && (index < len(runs)-2 && newerBytes >= 2*length || 4*removedCount >= entryCount)
		wouldHaveSavedTime := seekCount*uint64(len(runs)-1-index)*entriesPerSeek >= max(entryCount, minRunBytes)
		if isTierFull || mayWasteSpace || wouldHaveSavedTime {
			runCount = len(runs) - index
		}
		newerBytes += length
	}
	return runCount
}

// selectRewrittenFiles returns the files that are more than half unused, and the small ones if those are too many.
func selectRewrittenFiles(usedBytes map[*runFile]uint64, isMerging map[*storedRun]bool) map[*runFile]bool {
	// A file that cannot be emptied yet does not count, or the others would be rewritten until it can.
	isBusy := map[*runFile]bool{}
	for run := range isMerging {
		isBusy[run.file] = true
	}
	smallFileCount := 0
	for file, length := range usedBytes {
		if length < smallFileBytes && !isBusy[file] {
			smallFileCount++
		}
	}
	isRewritten := map[*runFile]bool{}
	for file, length := range usedBytes {
		if 2*length < file.length || length < smallFileBytes && smallFileCount > maxSmallFileCount {
			isRewritten[file] = true
		}
	}
	return isRewritten
}

// mergeInput is consecutive runs of one space, which become one.
type mergeInput struct {
	space Space
	runs  []*storedRun
	// includesOldest allows the merge to drop all removed entries, and crossesBases allows it to drop none, because a
	// base run can have an entry that the input adds and removes.
	includesOldest, crossesBases bool
}

func (input *mergeInput) countBytes() (length uint64) {
	for _, run := range input.runs {
		length += run.Length
	}
	return length
}

// splitByBase returns the lists of runs within which merges stay.
func (db *DB) splitByBase(space Space, runs []*storedRun) (groups [][]*storedRun) {
	if !db.movesToBase(space) {
		return [][]*storedRun{runs}
	}
	for start, end := 0, 1; start < len(runs); end++ {
		if end == len(runs) || runs[end].base != runs[start].base {
			groups, start = append(groups, runs[start:end]), end
		}
	}
	if len(groups) > maxSeparateBases && !db.options.SeparatesBases {
		return [][]*storedRun{runs}
	}
	return groups
}

// listDueMerges returns disjoint inputs of at most maxBytes each, without the runs that are being merged.
func (db *DB) listDueMerges(current *view, isMerging map[*storedRun]bool, maxBytes uint64) (inputs []mergeInput) {
	isRewritten := selectRewrittenFiles(current.usedBytes, isMerging)
	for space, content := range current.spaces {
		groups, currentBase := db.splitByBase(space, content.runs), db.currentBase.Load()
		staysLocal := !db.movesToBase(space)
		newInput := func(runs []*storedRun) mergeInput {
			lastBase := runs[len(runs)-1].base
			return mergeInput{space, runs, runs[0] == content.runs[0] && (staysLocal || lastBase == 0), !staysLocal && runs[0].base != lastBase}
		}
		for _, runs := range groups {
			firstIdle, first, maxMovedBytes := len(runs), len(runs), maxBytes
			for firstIdle > 0 && !isMerging[runs[firstIdle-1]] {
				firstIdle--
			}
			if whole := newInput(runs); staysLocal || runs[len(runs)-1].base >= currentBase || whole.crossesBases {
				first -= selectMergedRuns(runs[firstIdle:], maxBytes, content.filter.seekCount.Load(), firstIdle == 0 && whole.includesOldest)
			} else if len(groups) <= maxWaitingBases {
				// A base run will soon replace these. Small files must still be emptied, or selectRewrittenFiles would select the others forever.
				maxMovedBytes = min(maxBytes, smallFileBytes)
			} else if firstIdle == 0 && len(runs) > 1 && whole.countBytes() <= maxBytes {
				first = 0
			}
			if first < len(runs) {
				inputs = append(inputs, newInput(runs[first:]))
			}
			for index, run := range runs[:first] {
				if isRewritten[run.file] && !isMerging[run] && run.Length <= maxMovedBytes {
					inputs = append(inputs, newInput(runs[index:index+1]))
				}
			}
		}
	}
	return inputs
}
