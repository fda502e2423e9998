package importer

import "slices"

// completeMatching extends the pairs of matchRow to a maximum matching, and returns the rows of unpaired that still have no line.
// matchRow can take the only line of a later row if a line has a generated value, or other values under another binding.
func (rows *rowIndex) completeMatching(unpaired []rowHashes) []rowHashes {
	for previousCount := -1; previousCount != len(unpaired) && slices.ContainsFunc(rows.partners, func(partner rowHashes) bool { return partner == nil }); {
		previousCount = len(unpaired)
		phase := matchingPhase{rows, make([]int, len(rows.entries)), make([]bool, len(rows.entries)), make([]bool, len(rows.lines))}
		unpaired = slices.DeleteFunc(unpaired, func(row rowHashes) bool { return phase.augmentPath(row) })
	}
	return unpaired
}

// matchingPhase searches for disjoint augmenting paths, and visits each entry at most once.
type matchingPhase struct {
	*rowIndex
	// cursors and isOnPath are indexed by group, and isVisited like rowIndex.lines.
	cursors             []int
	isOnPath, isVisited []bool
}

// augmentPath pairs a row of the table with a line, if necessary by moving that line's partner to another line.
func (phase *matchingPhase) augmentPath(stored rowHashes) bool {
	if phase.matchRow(stored) {
		return true
	}
	return slices.ContainsFunc(phase.listGroups(stored).all, func(group int) bool {
		if phase.isOnPath[group] {
			return false
		}
		phase.isOnPath[group] = true
		defer func() { phase.isOnPath[group] = false }()
		for row := phase.advanceCursor(group, &phase.cursors[group]); row >= 0; row = phase.advanceCursor(group, &phase.cursors[group]) {
			if phase.isVisited[row] {
				continue
			}
			if phase.isVisited[row] = true; phase.augmentPath(phase.partners[row]) {
				phase.partners[row] = stored
				return true
			}
		}
		return false
	})
}
