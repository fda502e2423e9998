package keyrun

import (
	"bytes"
	"fmt"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/merkle"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Range selects the entries of one index in [Lower, Upper) that were first written at or below Height.
type Range struct {
	SectionID
	Lower, Upper []byte
	Height       proof.Height
}

// ContainsKey reports whether key is in [Lower, Upper).
func (selection *Range) ContainsKey(key []byte) bool {
	return bytes.Compare(key, selection.Lower) >= 0 && bytes.Compare(key, selection.Upper) < 0
}

// IsCoveredBy reports whether the runs up to last hold every entry of the range. isIndexComplete
// says that one of them has the range's section with CompletesIndex.
func (selection *Range) IsCoveredBy(last Run, isIndexComplete bool) bool {
	return last.LastHeight >= selection.Height && (isIndexComplete || selection.Index == table.PrimaryIndex)
}

// RangeProof proves all entries of a Range.
type RangeProof struct {
	// Runs is the complete list under the KeyIndexRoot.
	Runs []Run `json:"runs"`
	// RunProofs has one element for each run of the shortest prefix of Runs that covers the range.
	RunProofs []RunProof `json:"run_proofs"`
}

// RunProof proves the entries of a Range in one run.
type RunProof struct {
	Section merkle.Lookup[Section] `json:"section"`
	// Blocks are adjacent, and reach from a key at most Lower, or the section's start, to a key at least
	// Upper, or the section's end. BlockPath is their range proof.
	FirstBlock uint64        `json:"first_block,omitempty"`
	Blocks     []proof.Bytes `json:"blocks,omitempty"`
	BlockPath  []proof.Hash  `json:"block_path,omitempty"`
}

// Verify checks the proof against a countersigned keyIndexRoot and returns the keys of all selected
// entries, in no particular order and possibly repeated.
func (rangeProof *RangeProof) Verify(keyIndexRoot proof.Hash, selection Range) (keys [][]byte, err error) {
	if actual := HashRuns(rangeProof.Runs); actual != keyIndexRoot {
		return nil, proof.NewInvalidError("expected key index root %s, actual %s", keyIndexRoot, actual)
	}
	isIndexComplete, isCovered := false, false
	for index := range rangeProof.RunProofs {
		if isCovered || index == len(rangeProof.Runs) {
			return nil, proof.NewInvalidError("key index: expected %d run proofs, actual %d", index, len(rangeProof.RunProofs))
		}
		run, runProof := rangeProof.Runs[index], &rangeProof.RunProofs[index]
		section, found, err := runProof.Section.Verify(run.SectionCount, run.SectionRoot, func(section Section) int {
			return section.Compare(selection.SectionID)
		})
		if !found {
			section.BlockRoot = merkle.EmptyRoot()
		}
		if err == nil {
			keys, err = runProof.appendKeys(keys, section, &selection)
		}
		if err != nil {
			return nil, fmt.Errorf("key index run of the heights [%d, %d]: %w", run.FirstHeight, run.LastHeight, err)
		}
		isIndexComplete = isIndexComplete || section.CompletesIndex
		isCovered = selection.IsCoveredBy(run, isIndexComplete)
	}
	if !isCovered {
		return nil, proof.NewInvalidError("key index: %d runs do not cover index=%d at height=%d", len(rangeProof.RunProofs), selection.Index, selection.Height)
	}
	return keys, nil
}

func (runProof *RunProof) appendKeys(keys [][]byte, section Section, selection *Range) ([][]byte, error) {
	hashes := make([]proof.Hash, len(runProof.Blocks))
	for index, block := range runProof.Blocks {
		hashes[index] = merkle.HashLeaf(block)
	}
	if err := merkle.VerifyRange(hashes, runProof.FirstBlock, section.BlockCount, runProof.BlockPath, section.BlockRoot); err != nil {
		return nil, err
	}
	reachesLower := runProof.FirstBlock == 0
	reachesUpper := runProof.FirstBlock+uint64(len(hashes)) == section.BlockCount
	var entries BlockReader
	for _, block := range runProof.Blocks {
		for entries.Reset(block); entries.Next(); {
			reachesLower = reachesLower || bytes.Compare(entries.Key, selection.Lower) <= 0
			reachesUpper = reachesUpper || bytes.Compare(entries.Key, selection.Upper) >= 0
			if entries.Height <= selection.Height && selection.ContainsKey(entries.Key) {
				keys = append(keys, bytes.Clone(entries.Key))
			}
		}
		if err := entries.Err(); err != nil {
			return nil, err
		}
	}
	if !reachesLower || !reachesUpper {
		return nil, proof.NewInvalidError("%d blocks from index=%d do not enclose the key range", len(hashes), runProof.FirstBlock)
	}
	return keys, nil
}
