package baserun

import (
	"bytes"
	"fmt"
	"math/bits"
	"runtime"

	"github.com/vinterhall/vinterdb/internal/storage/state/sortedrun"
	"github.com/vinterhall/vinterdb/internal/storage/state/witness"
	"github.com/vinterhall/vinterdb/proof/keyrun"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

// maxWitnessedLeaves bounds the leaves of one section for one search. It covers the rows that a subquery may read.
const maxWitnessedLeaves = 128

var _ [leavesPerPage]bool = [witness.LeavesPerPage]bool{}

func (section *Section) getLeafID(page, leaf int) witness.ID {
	return witness.ID{Kind: witness.KindLeaf, Section: section.BaseSectionID, Span: section.run.Span, Index: uint64(page*leavesPerPage + leaf)}
}

func (section *Section) countLeaves(page int) int {
	return int(min(leavesPerPage, section.LeafCount-uint64(page*leavesPerPage)))
}

// VerifyLeaf checks an untrusted entry with the run's span against the run's directory.
func (run *Run) VerifyLeaf(entry *witness.Entry) error {
	section := run.FindSection(entry.Section)
	if section == nil || entry.Index >= section.LeafCount {
		return fmt.Errorf("base run %s has no leaf=%d in %+v", run.Span, entry.Index, entry.Section)
	}
	page := int(entry.Index / leavesPerPage)
	root := run.readRecord(section.firstPage + page).root
	return merkle.VerifyInclusion(merkle.HashLeaf(entry.Content), entry.Index%leavesPerPage, uint64(section.countLeaves(page)), entry.Path, root)
}

// findWitnessedLeaves returns a bit for each leaf of page that a witness has supplied, or 0 if the whole page is at hand.
func (section *Section) findWitnessedLeaves(page int) (mask uint64) {
	storage := section.run.storage
	if mask = storage.Witnesses.FindLeaves(section.getLeafID(page, 0)); mask == 0 || section.localPages != nil {
		return 0
	}
	object, frame := section.locatePage(page)
	if _, isCached := storage.Archive.GetCachedFrame(object.Name, frame); isCached {
		return 0
	}
	return mask
}

// loadWitnessedLeaves makes leaves a partial page, in which the leaves outside mask are empty.
func (leaves *pageLeaves) loadWitnessedLeaves(section *Section, page int, mask uint64) {
	*leaves = pageLeaves{content: []byte{}, count: section.countLeaves(page), isPartial: true}
	for ; mask != 0; mask &= mask - 1 {
		leaf := bits.TrailingZeros64(mask)
		leaves.starts[leaf] = uint32(len(leaves.content))
		leaves.content = append(leaves.content, section.run.storage.Witnesses.GetContent(section.getLeafID(page, leaf))...)
		leaves.ends[leaf] = uint32(len(leaves.content))
	}
}

// findPartialLeaf returns the last supplied leaf whose first key is at most key, or the first leaf. No earlier leaf has an entry from key on.
func (leaves *pageLeaves) findPartialLeaf(key []byte) int {
	for index := leaves.count - 1; index > 0; index-- {
		if leaf := leaves.getLeaf(index); len(leaf) > 0 && bytes.Compare(keyrun.GetFirstKey(leaf), key) <= 0 {
			return index
		}
	}
	return 0
}

// enclosesKey reports whether a partial page shows that findPartialLeaf returns the same leaf as findLeaf.
func (leaves *pageLeaves) enclosesKey(key []byte) bool {
	index := leaves.findPartialLeaf(key)
	if len(leaves.getLeaf(index)) == 0 {
		return false
	} else if index+1 == leaves.count || len(leaves.getLeaf(index+1)) > 0 {
		return true
	}
	var entries keyrun.LeafReader
	for entries.Reset(leaves.getLeaf(index)); entries.Next(); {
		if bytes.Compare(entries.Key, key) >= 0 {
			return true
		}
	}
	return false
}

// Search describes a forward scan or, with IsWholeKey, the lookup of Lower.
type Search struct {
	Lower, Upper []byte
	// LastKey, unless nil, is the entry at which the scan stopped.
	LastKey    []byte
	IsWholeKey bool
}

// Leaf is a leaf that a search reads.
type Leaf struct {
	section     *Section
	page, index int
}

// GetID returns the ID of the leaf's entry in a witness.
func (leaf Leaf) GetID() witness.ID { return leaf.section.getLeafID(leaf.page, leaf.index) }

// ReadEntry returns the leaf with its path.
func (leaf Leaf) ReadEntry() (witness.Entry, error) {
	leaves, err := leaf.section.readLeaves(leaf.page)
	if err != nil {
		return witness.Entry{}, err
	}
	hashes := leaves.computeHashes()
	path := merkle.NewTree(hashes[:leaves.count]).AppendPath(nil, uint64(leaf.index))
	return witness.Entry{ID: leaf.GetID(), Content: leaves.getLeaf(leaf.index), Path: path}, nil
}

// ListLeaves returns the leaves that a Reader visits for search. Without usesFilters, that is a Reader without local filters.
// hasEntry says that a section has a key in the search's range, which may be a removed one.
func (index *Index) ListLeaves(search *Search, usesFilters bool) (leaves []Leaf, hasEntry bool, _ error) {
	type start struct {
		section *Section
		page    int
	}
	starts, selection := make([]start, 0, 2*keyrun.MaxScheduledRuns), sortedrun.Selection{Lower: search.Lower, Upper: search.Upper}
	for _, section := range index.sections {
		page, mayHaveEntry := 0, section.mayOverlap(search.Lower, search.Upper)
		switch {
		case !mayHaveEntry:
		case !usesFilters:
			page = section.findPage(search.Lower)
		case search.IsWholeKey:
			page, mayHaveEntry = section.locateKey(search.Lower, sortedrun.HashKey(search.Lower), WholeKeys)
		default:
			page, mayHaveEntry = section.locateSelection(&selection)
		}
		if mayHaveEntry {
			starts = append(starts, start{section, page})
		}
	}
	for _, next := range starts[min(1, len(starts)):] {
		if next.section.findWitnessedLeaves(next.page) == 0 {
			next.section.prefetchPages(next.page, next.page+1)
		}
	}
	for _, next := range starts {
		visited, hasSectionEntry, err := next.section.listLeaves(search, next.page)
		if err != nil {
			return nil, false, err
		}
		leaves, hasEntry = append(leaves, visited...), hasEntry || hasSectionEntry
	}
	return leaves, hasEntry, nil
}

// listLeaves ends with the first entry beyond the search, which a merge of several sections also reads.
func (section *Section) listLeaves(search *Search, page int) (leaves []Leaf, hasEntry bool, _ error) {
	defer runtime.KeepAlive(section)
	walker := &cursor{section: section, readPage: (*Section).readPage, usesWitnesses: true, selection: &sortedrun.Selection{Lower: search.Lower, Upper: search.Upper}}
	walker.onLeaf = func(index int) { leaves = append(leaves, Leaf{section, walker.pageIndex, index}) }
	isValid := walker.loadPage(page) && walker.skipOldEntries(walker.seekInPage(search.Lower))
	for ; isValid && len(leaves) < maxWitnessedLeaves && (search.Upper == nil || bytes.Compare(walker.entry.Key, search.Upper) < 0); isValid = walker.Next() {
		if hasEntry = true; search.IsWholeKey || search.LastKey != nil && bytes.Compare(walker.entry.Key, search.LastKey) > 0 {
			break
		}
	}
	return leaves, hasEntry, walker.err
}
