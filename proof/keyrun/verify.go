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

// SelectBaseRuns returns the shortest prefix of runs that holds every entry of the range, or else all of them.
func (selection *Range) SelectBaseRuns(runs []BaseRun) (selected []BaseRun, isCovered bool) {
	for index, run := range runs {
		if run.LastHeight >= selection.Height {
			return runs[:index+1], true
		}
	}
	return runs, false
}

// RangeProof proves all entries of a Range.
type RangeProof struct {
	// BaseRuns and Runs are the complete lists under the KeyIndexRoot.
	BaseRuns []BaseRun `json:"base_runs,omitempty"`
	Runs     []Run     `json:"runs"`
	// BaseRunProofs and RunProofs have one element for each run of the shortest prefix of both lists that covers the range.
	BaseRunProofs []BaseRunProof `json:"base_run_proofs,omitempty"`
	RunProofs     []RunProof     `json:"run_proofs"`
}

// BlockRange proves the entries of a Range in one section.
type BlockRange struct {
	// Blocks are adjacent, and reach from a key at most Lower, or the section's start, to a key at least
	// Upper, or the section's end. BlockPath is their range proof.
	FirstBlock uint64        `json:"first_block,omitempty"`
	Blocks     []proof.Bytes `json:"blocks,omitempty"`
	BlockPath  []proof.Hash  `json:"block_path,omitempty"`
}

// RunProof proves the entries of a Range in one run.
type RunProof struct {
	Section merkle.Lookup[Section] `json:"section"`
	BlockRange
}

// Candidates are the keys of a proven range, in no particular order and possibly repeated.
type Candidates struct {
	// Keys were written at or below the range's height.
	Keys [][]byte
	// UndatedKeys come from the base run that extends beyond that height, so they may be newer.
	UndatedKeys [][]byte
}

// Verify checks the proof against a countersigned keyIndexRoot.
func (rangeProof *RangeProof) Verify(keyIndexRoot proof.Hash, selection Range) (candidates Candidates, err error) {
	if actual := HashRuns(rangeProof.BaseRuns, rangeProof.Runs); actual != keyIndexRoot {
		return Candidates{}, proof.NewInvalidError("expected key index root %s, actual %s", keyIndexRoot, actual)
	}
	baseRuns, isCovered := selection.SelectBaseRuns(rangeProof.BaseRuns)
	if len(rangeProof.BaseRunProofs) != len(baseRuns) {
		return Candidates{}, proof.NewInvalidError("key index: expected %d proofs of base runs, actual %d", len(baseRuns), len(rangeProof.BaseRunProofs))
	}
	for index, run := range baseRuns {
		keys := &candidates.Keys
		if run.LastHeight > selection.Height {
			keys = &candidates.UndatedKeys
		}
		if *keys, err = rangeProof.BaseRunProofs[index].appendKeys(*keys, run, &selection); err != nil {
			return Candidates{}, fmt.Errorf("base run %s: %w", run.Span, err)
		}
	}
	isIndexComplete := false
	for index := range rangeProof.RunProofs {
		if isCovered || index == len(rangeProof.Runs) {
			return Candidates{}, proof.NewInvalidError("key index: expected %d run proofs, actual %d", index, len(rangeProof.RunProofs))
		}
		run, runProof := rangeProof.Runs[index], &rangeProof.RunProofs[index]
		section, found, err := runProof.Section.Verify(run.SectionCount, run.SectionRoot, func(section Section) int {
			return section.Compare(selection.SectionID)
		})
		if !found {
			section.BlockRoot = merkle.EmptyRoot()
		}
		if err == nil {
			candidates.Keys, err = runProof.appendKeys(candidates.Keys, section.BlockCount, section.BlockRoot, visitBlock, &selection)
		}
		if err != nil {
			return Candidates{}, fmt.Errorf("key index run of the heights [%d, %d]: %w", run.FirstHeight, run.LastHeight, err)
		}
		isIndexComplete = isIndexComplete || section.CompletesIndex
		isCovered = selection.IsCoveredBy(run, isIndexComplete)
	}
	if !isCovered {
		return Candidates{}, proof.NewInvalidError("key index: %d runs do not cover index=%d at height=%d", len(rangeProof.RunProofs), selection.Index, selection.Height)
	}
	return candidates, nil
}

// VisitFunc receives a key, which is valid during the call, and the height that first wrote it, or 0 if that is unknown.
type VisitFunc func(key []byte, height proof.Height)

func visitBlock(block []byte, visit VisitFunc) error {
	var entries BlockReader
	for entries.Reset(block); entries.Next(); {
		visit(entries.Key, entries.Height)
	}
	return entries.Err()
}

// VisitEntries visits every entry that the proof reveals, also outside its range.
func (rangeProof *RangeProof) VisitEntries(visit VisitFunc) (err error) {
	visitBlocks := func(blocks []proof.Bytes, decode func([]byte, VisitFunc) error) {
		for index := 0; index < len(blocks) && err == nil; index++ {
			err = decode(blocks[index], visit)
		}
	}
	for _, runProof := range rangeProof.BaseRunProofs {
		for _, leaves := range runProof.Ranges {
			visitBlocks(leaves.Blocks, visitLeaf)
		}
	}
	for _, runProof := range rangeProof.RunProofs {
		visitBlocks(runProof.Blocks, visitBlock)
	}
	return err
}

func (proven *BlockRange) appendKeys(keys [][]byte, blockCount uint64, root proof.Hash, decode func([]byte, VisitFunc) error, selection *Range) ([][]byte, error) {
	hashes := make([]proof.Hash, len(proven.Blocks))
	for index, block := range proven.Blocks {
		hashes[index] = merkle.HashLeaf(block)
	}
	if err := merkle.VerifyRange(hashes, proven.FirstBlock, blockCount, proven.BlockPath, root); err != nil {
		return nil, err
	}
	reachesLower := proven.FirstBlock == 0
	reachesUpper := proven.FirstBlock+uint64(len(hashes)) == blockCount
	for _, block := range proven.Blocks {
		if err := decode(block, func(key []byte, height proof.Height) {
			reachesLower = reachesLower || bytes.Compare(key, selection.Lower) <= 0
			reachesUpper = reachesUpper || bytes.Compare(key, selection.Upper) >= 0
			if height <= selection.Height && selection.ContainsKey(key) {
				keys = append(keys, bytes.Clone(key))
			}
		}); err != nil {
			return nil, err
		}
	}
	if !reachesLower || !reachesUpper {
		return nil, proof.NewInvalidError("%d blocks from index=%d do not enclose the key range", len(hashes), proven.FirstBlock)
	}
	return keys, nil
}
