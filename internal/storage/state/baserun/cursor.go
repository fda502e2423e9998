package baserun

import (
	"bytes"
	"runtime"
	"sort"

	"github.com/vinterhall/vinterdb/internal/storage/state/sortedrun"
	"github.com/vinterhall/vinterdb/proof/keyrun"
)

// maxReadAheadPages is about 4 MiB.
const maxReadAheadPages = 256

// cursor is a sortedrun.Source over one section.
type cursor struct {
	section  *Section
	readPage func(section *Section, page int) ([]byte, error)
	// readsAhead is false if readPage does so itself.
	readsAhead bool
	// usesWitnesses allows partial pages. onLeaf, unless nil, receives each leaf that the cursor enters.
	usesWitnesses bool
	onLeaf        func(index int)
	selection     *sortedrun.Selection

	// leaves has the page at pageIndex, if its content is not nil. ordinal counts the entries of the leaf at leafIndex up to entry.
	leaves                        pageLeaves
	pageIndex, leafIndex, ordinal int
	reader                        keyrun.LeafReader
	entry                         sortedrun.Entry
	// passedPageCount counts the pages since the seek.
	passedPageCount int
	err             error
}

func (cursor *cursor) GetEntry() *sortedrun.Entry { return &cursor.entry }

func (cursor *cursor) Err() error { return cursor.err }

func (cursor *cursor) loadPage(page int) bool {
	if cursor.err != nil || cursor.hasWholePage(page) {
		return cursor.err == nil
	} else if cursor.usesWitnesses {
		if mask := cursor.section.findWitnessedLeaves(page); mask != 0 {
			cursor.pageIndex = page
			cursor.leaves.loadWitnessedLeaves(cursor.section, page, mask)
			return true
		}
	}
	return cursor.loadWholePage(page)
}

func (cursor *cursor) hasWholePage(page int) bool {
	return cursor.leaves.content != nil && cursor.pageIndex == page && !cursor.leaves.isPartial
}

func (cursor *cursor) loadWholePage(page int) bool {
	var content []byte
	if content, cursor.err = cursor.readPage(cursor.section, page); cursor.err == nil {
		cursor.pageIndex, cursor.err = page, cursor.leaves.split(content)
	}
	return cursor.err == nil
}

// enterLeaf replaces a partial page that lacks the leaf. If that fails, the leaf has no entries.
func (cursor *cursor) enterLeaf(index int) {
	if cursor.leaves.isPartial && len(cursor.leaves.getLeaf(index)) == 0 {
		cursor.loadWholePage(cursor.pageIndex)
	}
	if cursor.onLeaf != nil {
		cursor.onLeaf(index)
	}
	cursor.leafIndex, cursor.ordinal = index, 0
	cursor.reader.Reset(cursor.leaves.getLeaf(index))
}

// readEntry moves forward within the leaf.
func (cursor *cursor) readEntry() bool {
	reader, entry := &cursor.reader, &cursor.entry
	if !reader.Next() {
		if err := reader.Err(); err != nil {
			cursor.err = newCorruptionError(cursor.section.run.Span, "%v", err)
		}
		return false
	}
	entry.Key, entry.Version, entry.IsRemoved, entry.IsNew = reader.Key, reader.Version, reader.IsRemoved, reader.IsNew
	cursor.ordinal++
	return true
}

// moveForward moves to the next entry of the page.
func (cursor *cursor) moveForward() bool {
	for !cursor.readEntry() {
		if cursor.err != nil || cursor.leafIndex+1 == cursor.leaves.count {
			return false
		}
		cursor.enterLeaf(cursor.leafIndex + 1)
	}
	return true
}

// moveToOrdinal moves to an entry of a leaf, or to its last if it has fewer.
func (cursor *cursor) moveToOrdinal(leafIndex, ordinal int) bool {
	for cursor.enterLeaf(leafIndex); cursor.ordinal < ordinal && cursor.readEntry(); {
	}
	return cursor.err == nil
}

const lastOrdinal = 1 << 30

// moveBackward moves to the previous entry of the page.
func (cursor *cursor) moveBackward() bool {
	if cursor.ordinal > 1 {
		return cursor.moveToOrdinal(cursor.leafIndex, cursor.ordinal-1)
	}
	return cursor.leafIndex > 0 && cursor.moveToOrdinal(cursor.leafIndex-1, lastOrdinal)
}

// findLeaf returns the last leaf whose first key is at most key, or the first leaf.
func (leaves *pageLeaves) findLeaf(key []byte) int {
	if leaves.isPartial {
		return leaves.findPartialLeaf(key)
	}
	return sort.Search(leaves.count-1, func(index int) bool { return bytes.Compare(keyrun.GetFirstKey(leaves.getLeaf(index+1)), key) > 0 })
}

// completePage replaces a partial page unless its leaves enclose key.
func (cursor *cursor) completePage(key []byte) bool {
	if cursor.leaves.isPartial && !cursor.leaves.enclosesKey(key) {
		return cursor.loadWholePage(cursor.pageIndex)
	}
	return true
}

// seekInPage moves to the page's first entry at or after key. Without one, it stops on the last entry.
func (cursor *cursor) seekInPage(key []byte) bool {
	if !cursor.completePage(key) {
		return false
	}
	for cursor.enterLeaf(cursor.leaves.findLeaf(key)); cursor.moveForward(); {
		if bytes.Compare(cursor.entry.Key, key) >= 0 {
			return true
		}
	}
	return false
}

func (cursor *cursor) Find(key []byte, hash uint64) bool {
	section := cursor.section
	page, mayHaveKey := section.locateKey(key, hash, WholeKeys)
	if !mayHaveKey || !cursor.loadPage(page) {
		return false
	}
	found := cursor.seekInPage(key) && bytes.Equal(cursor.entry.Key, key)
	if !found && section.Filtering == WholeKeys {
		section.getPack(page).recordMiss()
	}
	return found
}

func (cursor *cursor) SeekFirst(selection *sortedrun.Selection) bool {
	section := cursor.section
	page, mayHaveEntry := section.locateSelection(selection)
	if !mayHaveEntry || cursor.err != nil {
		return false
	}
	cursor.selection, cursor.passedPageCount = selection, 0
	var isValid bool
	switch {
	case !section.hasVersionFrom(page, selection.MinVersion):
		return cursor.enterNextPage(page) && cursor.skipOldEntries(true)
	case !cursor.loadPage(page):
		return false
	case !selection.IsReverse:
		isValid = cursor.seekInPage(selection.Lower)
	case selection.Upper == nil:
		isValid = cursor.moveToOrdinal(cursor.leaves.count-1, lastOrdinal)
	default:
		isValid = !cursor.seekInPage(selection.Upper) && cursor.err == nil || cursor.moveBackward()
	}
	if section.Filtering.isOneUniqueKey(selection.Lower, selection.Upper) && (!isValid || !bytes.HasPrefix(cursor.entry.Key, selection.Lower)) {
		section.getPack(page).recordMiss()
	}
	return cursor.skipOldEntries(isValid)
}

func (cursor *cursor) Next() bool {
	isValid := cursor.stepInPage()
	return isValid && cursor.entry.Version >= cursor.selection.MinVersion || cursor.skipOldEntries(isValid)
}

func (cursor *cursor) stepInPage() bool {
	if cursor.selection.IsReverse {
		return cursor.moveBackward()
	}
	return cursor.moveForward()
}

// skipOldEntries continues after a move within the page, until the cursor is on an entry from MinVersion on.
func (cursor *cursor) skipOldEntries(isValid bool) bool {
	for ; ; isValid = cursor.stepInPage() {
		if !isValid && (cursor.err != nil || !cursor.enterNextPage(cursor.pageIndex)) {
			return false
		} else if cursor.entry.Version >= cursor.selection.MinVersion {
			return true
		}
	}
}

// enterNextPage moves to the first entry, in the selection's direction, of the next page after page that may have a selected one.
func (cursor *cursor) enterNextPage(page int) bool {
	section, selection := cursor.section, cursor.selection
	defer runtime.KeepAlive(section)
	for isSelected := false; !isSelected; isSelected = section.hasVersionFrom(page, selection.MinVersion) {
		if selection.IsReverse {
			if page--; page < 0 || bytes.Compare(section.getFirstKey(page+1), selection.Lower) <= 0 {
				return false
			}
		} else if page++; page == len(section.pages) || selection.Upper != nil && bytes.Compare(section.getFirstKey(page), selection.Upper) >= 0 {
			return false
		}
	}
	cursor.readAhead(page)
	if !cursor.loadPage(page) {
		return false
	} else if selection.IsReverse {
		return cursor.moveToOrdinal(cursor.leaves.count-1, lastOrdinal)
	}
	return cursor.moveToOrdinal(0, 1)
}

// readAhead stays up to twice as many pages ahead as the scan has passed.
func (cursor *cursor) readAhead(page int) {
	cursor.passedPageCount++
	count := cursor.passedPageCount
	if !cursor.readsAhead || cursor.selection.MinVersion > 0 || count < 2 || count&(count-1) != 0 && count%(maxReadAheadPages/2) != 0 {
		return
	}
	if count = min(2*count, maxReadAheadPages); cursor.selection.IsReverse {
		cursor.section.prefetchPages(page-count, page+1)
	} else {
		cursor.section.prefetchPages(page, page+count)
	}
}
