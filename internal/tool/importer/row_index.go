package importer

import (
	"cmp"
	"hash/maphash"
	"math"
	"slices"
)

// minCachedGroupCount is the size from which equal rows of the table share one result of listGroups.
const minCachedGroupCount = 8

// rowIndex finds rows of the file by their values. It pairs each with at most one row of the table.
//
// A cell whose value the server generates matches any value. The columns that can have such cells are the levels of a trie of
// hashes, below the hash of all other columns. A lookup therefore visits only prefixes that some line has and that match so far.
type rowIndex struct {
	seed                           maphash.Seed
	fixedColumns, generatedColumns []int
	// prefixes holds the inner nodes of the trie.
	prefixes map[uint64]struct{}
	// entries holds the leaves, one or more for each line. A group is a run of entries with one hash.
	entries      []indexEntry
	cachedGroups map[uint64]*groupList
	// lines is in ascending order. partners has the same indexes, and holds the paired row of the table, or nil.
	lines    []int
	partners []rowHashes
}

// rowHashes is the root of a row's path in the trie, followed by a hash for each of rowIndex.generatedColumns.
type rowHashes []uint64

// generatedHash stands for a generated cell in rowHashes.
const generatedHash = 0

// groupList holds the groups that match a row of the table, each as the index of its first entry.
type groupList struct {
	all []int
	// open is a suffix of all. The groups before it have no unmatched line.
	open []int
}

type indexEntry struct {
	hash uint64
	// row is an index of rowIndex.lines.
	row int
	// matchedCount, in the first entry of a group, is the number of entries from there on that are known to be matched.
	matchedCount int
}

// newRowIndex takes a flag for each of source.columns. Indexes with equal arguments accept each other's rowHashes.
func newRowIndex(seed maphash.Seed, canBeGenerated []bool) *rowIndex {
	rows := &rowIndex{seed: seed, prefixes: map[uint64]struct{}{}, cachedGroups: map[uint64]*groupList{}}
	for index, isGenerated := range canBeGenerated {
		if isGenerated {
			rows.generatedColumns = append(rows.generatedColumns, index)
		} else {
			rows.fixedColumns = append(rows.fixedColumns, index)
		}
	}
	return rows
}

func (rows *rowIndex) addLine(line int) {
	rows.lines, rows.partners = append(rows.lines, line), append(rows.partners, nil)
}

// addEntry adds a leaf for the last line.
func (rows *rowIndex) addEntry(texts rowTexts, isGenerated []bool) {
	hashes := rows.hashRow(texts)
	entry := indexEntry{hash: hashes[0], row: len(rows.lines) - 1}
	for level, index := range rows.generatedColumns {
		if level > 0 {
			rows.prefixes[entry.hash] = struct{}{}
		}
		if isGenerated[index] {
			hashes[level+1] = generatedHash
		}
		entry.hash = rows.combineHashes(entry.hash, hashes[level+1])
	}
	for index := len(rows.entries) - 1; index >= 0 && rows.entries[index].row == entry.row; index-- {
		if rows.entries[index] == entry {
			return
		}
	}
	rows.entries = append(rows.entries, entry)
}

// sortEntries must be called between the last addEntry and the first lookup.
func (rows *rowIndex) sortEntries() {
	slices.SortFunc(rows.entries, func(left, right indexEntry) int {
		return cmp.Or(cmp.Compare(left.hash, right.hash), cmp.Compare(left.row, right.row))
	})
}

func (rows *rowIndex) combineHashes(left, right uint64) uint64 {
	return maphash.Comparable(rows.seed, [2]uint64{left, right})
}

func (rows *rowIndex) hashRow(texts rowTexts) rowHashes {
	hashes := make(rowHashes, 1, 1+len(rows.generatedColumns))
	for _, index := range rows.fixedColumns {
		hashes[0] = rows.combineHashes(hashes[0], maphash.Comparable(rows.seed, texts[index]))
	}
	for _, index := range rows.generatedColumns {
		hashes = append(hashes, maphash.Comparable(rows.seed, texts[index]))
	}
	return hashes
}

// appendGroups appends the groups below node that match cells, until there are maxCount. A value from the file precedes a generated one.
func (rows *rowIndex) appendGroups(groups []int, node uint64, cells []uint64, maxCount int) []int {
	if len(cells) == 0 {
		if group, isFound := slices.BinarySearchFunc(rows.entries, node, func(entry indexEntry, hash uint64) int { return cmp.Compare(entry.hash, hash) }); isFound {
			return append(groups, group)
		}
		return groups
	}
	for _, cell := range [...]uint64{cells[0], generatedHash} {
		child := rows.combineHashes(node, cell)
		if _, exists := rows.prefixes[child]; len(groups) < maxCount && (exists || len(cells) == 1) {
			groups = rows.appendGroups(groups, child, cells[1:], maxCount)
		}
	}
	return groups
}

// findGroup returns the first group that matches a row of the table, or -1.
func (rows *rowIndex) findGroup(stored rowHashes) int {
	if groups := rows.appendGroups(nil, stored[0], stored[1:], 1); groups != nil {
		return groups[0]
	}
	return -1
}

// listGroups returns all groups that match a row of the table.
func (rows *rowIndex) listGroups(stored rowHashes) *groupList {
	var key uint64
	for _, hash := range stored {
		key = rows.combineHashes(key, hash)
	}
	groups := rows.cachedGroups[key]
	if groups == nil {
		all := rows.appendGroups(nil, stored[0], stored[1:], math.MaxInt)
		if groups = (&groupList{all: all, open: all}); len(all) >= minCachedGroupCount {
			rows.cachedGroups[key] = groups
		}
	}
	return groups
}

// findLine returns a line that matches texts, or 0.
func (rows *rowIndex) findLine(texts rowTexts) int {
	if group := rows.findGroup(rows.hashRow(texts)); group >= 0 {
		return rows.lines[rows.entries[group].row]
	}
	return 0
}

// advanceCursor returns the row of the entry at offset *cursor in group and increments *cursor. It returns -1 at the group's end.
func (rows *rowIndex) advanceCursor(group int, cursor *int) int {
	index := group + *cursor
	if index == len(rows.entries) || rows.entries[index].hash != rows.entries[group].hash {
		return -1
	}
	*cursor++
	return rows.entries[index].row
}

// matchRow pairs a row of the table with an unmatched line, and reports whether there was one.
func (rows *rowIndex) matchRow(stored rowHashes) bool {
	// The first group is nearly always that of the row's own line, so the others need not be listed.
	if group := rows.findGroup(stored); group < 0 || rows.matchInGroup(stored, group) {
		return group >= 0
	}
	for groups := rows.listGroups(stored); len(groups.open) > 0; groups.open = groups.open[1:] {
		if rows.matchInGroup(stored, groups.open[0]) {
			return true
		}
	}
	return false
}

func (rows *rowIndex) matchInGroup(stored rowHashes, group int) bool {
	cursor := &rows.entries[group].matchedCount
	for row := rows.advanceCursor(group, cursor); row >= 0; row = rows.advanceCursor(group, cursor) {
		if rows.partners[row] == nil {
			rows.partners[row] = stored
			return true
		}
	}
	return false
}

func (rows *rowIndex) listLines(isMatched bool) (lines []int) {
	for row, line := range rows.lines {
		if (rows.partners[row] != nil) == isMatched {
			lines = append(lines, line)
		}
	}
	return lines
}
