package keyindex

import (
	"bytes"
	"context"
	"errors"
	"fmt"

	"github.com/vinterhall/vinterdb/internal/storage/state/baserun"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/keyrun"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

var (
	// ErrNotCovered means that the anchor's runs end below the requested height, or that the backfill
	// of the requested secondary index is unfinished, or that this verifier has yet to build a base run. A backfill advances with each interval.
	ErrNotCovered = errors.New("the key index does not cover the request")
	// ErrRangeTooLarge means that the blocks of a range exceed the caller's limit.
	ErrRangeTooLarge = baserun.ErrRangeTooLarge
)

// Anchor is the index as a quorum statement commits to it. It is safe for concurrent use.
type Anchor struct {
	Statement proof.QuorumStatement
	index     *Index
	layout    *layout
}

// AcquireAnchor returns the newest countersigned state of the index, if there is one. The caller
// must Release it.
func (index *Index) AcquireAnchor() (*Anchor, bool) {
	index.mutex.Lock()
	defer index.mutex.Unlock()
	if index.anchor.layout == nil {
		return nil, false
	}
	return &Anchor{index.anchor.Statement, index, index.anchor.layout.retain()}, true
}

// Release allows the anchor's runs to be deleted.
func (anchor *Anchor) Release() { anchor.layout.release() }

// ProveRange proves the entries of selection with at most maxBlockBytes of blocks. If it finds a
// damaged file, the next Advance reports that too.
func (anchor *Anchor) ProveRange(ctx context.Context, selection keyrun.Range, maxBlockBytes int) (*keyrun.RangeProof, error) {
	rangeProof := &keyrun.RangeProof{BaseRuns: anchor.layout.baseRuns, Runs: anchor.layout.describeRuns(), RunProofs: []keyrun.RunProof{}}
	baseRuns, isCovered := selection.SelectBaseRuns(rangeProof.BaseRuns)
	for _, run := range baseRuns {
		runProof, err := anchor.proveBaseRun(ctx, run, &selection, &maxBlockBytes)
		if err != nil {
			return nil, err
		}
		rangeProof.BaseRunProofs = append(rangeProof.BaseRunProofs, runProof)
	}
	if isCovered {
		return rangeProof, nil
	}
	isIndexComplete := false
	for _, run := range anchor.layout.listRuns() {
		runProof, err := run.proveRange(selection, &maxBlockBytes)
		if errors.Is(err, ErrCorrupt) {
			anchor.index.recordFailure(err)
		}
		if err != nil {
			return nil, err
		}
		rangeProof.RunProofs = append(rangeProof.RunProofs, runProof)
		isIndexComplete = isIndexComplete || run.findSection(selection.SectionID).CompletesIndex
		if selection.IsCoveredBy(run.Run, isIndexComplete) {
			return rangeProof, nil
		}
	}
	return nil, fmt.Errorf("%w: index=%d of table=%d at height=%d; a new index is added gradually",
		ErrNotCovered, selection.Index, selection.Table, selection.Height)
}

func (run *run) proveRange(selection keyrun.Range, remainingBytes *int) (runProof keyrun.RunProof, err error) {
	runProof.Section, err = merkle.ProveLookup(run.sections, func(section keyrun.Section) int { return section.Compare(selection.SectionID) })
	if err != nil {
		return runProof, err
	}
	tree := run.findSection(selection.SectionID).newReader()
	runProof.FirstBlock, err = tree.findBlock(selection.Lower)
	if err != nil {
		return runProof, err
	}
	end := runProof.FirstBlock
	var entries keyrun.BlockReader
	for reachesUpper := false; !reachesUpper && end < tree.BlockCount; end++ {
		block, err := tree.readBlock(end)
		if err != nil {
			return runProof, err
		}
		*remainingBytes -= len(block)
		if *remainingBytes < 0 {
			return runProof, ErrRangeTooLarge
		}
		runProof.Blocks = append(runProof.Blocks, bytes.Clone(block))
		for entries.Reset(block); !reachesUpper && entries.Next(); {
			reachesUpper = bytes.Compare(entries.Key, selection.Upper) >= 0
		}
	}
	runProof.BlockPath, err = merkle.ProveRange(tree, runProof.FirstBlock, end, tree.BlockCount)
	return runProof, err
}
