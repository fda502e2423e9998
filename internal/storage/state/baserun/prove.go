package baserun

import (
	"bytes"
	"errors"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/keyrun"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

// upperLevel is the lowest level of a section's tree that the first proof leaves in memory.
const upperLevel = pageLevel + 8

// ErrRangeTooLarge means that the leaves of a key range exceed the caller's limit.
var ErrRangeTooLarge = errors.New("the key range has too many entries")

// computePageRoot returns the root over 2^level pages, from the directory.
func (section *Section) computePageRoot(level uint8, index uint64) proof.Hash {
	roots := make([]proof.Hash, 1<<level)
	for ordinal := range roots {
		roots[ordinal] = section.run.readRecord(section.firstPage + int(index<<level) + ordinal).root
	}
	return merkle.ComputeRoot(roots)
}

func (section *Section) buildUpperTree() *merkle.Tree {
	tree := new(merkle.Tree)
	for index := range section.LeafCount >> upperLevel {
		tree.Append(section.computePageRoot(upperLevel-pageLevel, index))
	}
	return tree
}

// ReadNode implements merkle.NodeReader for the tree over the section's leaves.
func (section *Section) ReadNode(level uint8, index uint64) (proof.Hash, error) {
	if level >= upperLevel {
		return section.getUpperTree().ReadNode(level-upperLevel, index)
	} else if level >= pageLevel {
		return section.computePageRoot(level-pageLevel, index), nil
	}
	leaves, err := section.readLeaves(int(index << level / leavesPerPage))
	if err != nil {
		return proof.Hash{}, err
	}
	return leaves.computeRoot(int(index<<level%leavesPerPage), 1<<level), nil
}

func (section *Section) readLeaves(page int) (leaves pageLeaves, _ error) {
	content, err := section.readPage(page)
	if err == nil {
		err = leaves.split(content)
	}
	return leaves, err
}

// ProveRange proves the entries of an index in [lower, upper), and subtracts the size of their leaves from remainingBytes.
func (run *Run) ProveRange(id keyrun.SectionID, lower, upper []byte, remainingBytes *int) (runProof keyrun.BaseRunProof, err error) {
	if runProof, err = keyrun.ProveSections(run.describeSections(), id); err != nil {
		return runProof, err
	}
	for _, kind := range keyrun.ProvenKinds {
		if section := run.FindSection(keyrun.BaseSectionID{SectionID: id, Kind: kind}); section != nil {
			leaves, err := section.proveRange(lower, upper, remainingBytes)
			if err != nil {
				return runProof, err
			}
			runProof.Ranges = append(runProof.Ranges, leaves)
		}
	}
	return runProof, nil
}

func (section *Section) proveRange(lower, upper []byte, remainingBytes *int) (proven keyrun.BlockRange, _ error) {
	firstPage := section.findPage(lower)
	leaves, err := section.readLeaves(firstPage)
	if err != nil {
		return proven, err
	}
	proven.FirstBlock = uint64(firstPage*leavesPerPage + leaves.findLeaf(lower))
	end := proven.FirstBlock
	var entries keyrun.LeafReader
	for reachesUpper := false; !reachesUpper && end < section.LeafCount; end++ {
		if page := int(end / leavesPerPage); page > firstPage && end%leavesPerPage == 0 {
			section.prefetchPages(page, page+min(page-firstPage, maxReadAheadPages))
			if leaves, err = section.readLeaves(page); err != nil {
				return proven, err
			}
		}
		leaf := leaves.getLeaf(int(end % leavesPerPage))
		if *remainingBytes -= len(leaf); *remainingBytes < 0 {
			return proven, ErrRangeTooLarge
		}
		proven.Blocks = append(proven.Blocks, bytes.Clone(leaf))
		for entries.Reset(leaf); !reachesUpper && entries.Next(); {
			reachesUpper = bytes.Compare(entries.Key, upper) >= 0
		}
	}
	proven.BlockPath, err = merkle.ProveRange(section, proven.FirstBlock, end, section.LeafCount)
	return proven, err
}
