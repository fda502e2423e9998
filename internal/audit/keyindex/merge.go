package keyindex

import (
	"bytes"
	"cmp"
	"context"
	"slices"

	"github.com/vinterhall/vinterdb/proof/keyrun"
)

// cursor iterates over the entries of one section.
type cursor struct {
	keyrun.BlockReader
	tree      *treeReader
	nextBlock uint64
}

// advanceBlock moves to the first entry of the next block, after Next has returned false.
func (cursor *cursor) advanceBlock(ctx context.Context) (found bool, err error) {
	if err := cmp.Or(cursor.Err(), ctx.Err()); err != nil || cursor.nextBlock == cursor.tree.BlockCount {
		return false, err
	}
	block, err := cursor.tree.readBlock(cursor.nextBlock)
	if err != nil {
		return false, err
	}
	cursor.nextBlock++
	cursor.Reset(block)
	return cursor.Next(), cursor.Err()
}

// compareCursors puts the lowest height of a key first, which is the one that a merge keeps.
func compareCursors(left, right *cursor) int {
	if order := bytes.Compare(left.Key, right.Key); order != 0 {
		return order
	}
	return cmp.Compare(left.Height, right.Height)
}

// mergeRuns returns the union of inputs, which are in ascending order of height.
func (storage *storage) mergeRuns(ctx context.Context, inputs []*run) (*run, error) {
	var ids []keyrun.SectionID
	for _, input := range inputs {
		for _, section := range input.sections {
			ids = append(ids, section.SectionID)
		}
	}
	slices.SortFunc(ids, keyrun.SectionID.Compare)
	writer := storage.newRunWriter()
	writer.run.initialBackfills = inputs[0].initialBackfills
	for _, id := range slices.Compact(ids) {
		if err := mergeSection(ctx, writer, inputs, id); err != nil {
			writer.err = err
			break
		}
	}
	return writer.finish(inputs[0].FirstHeight, inputs[len(inputs)-1].LastHeight)
}

func mergeSection(ctx context.Context, writer *runWriter, inputs []*run, id keyrun.SectionID) error {
	var cursors []*cursor
	completesIndex := false
	for _, input := range inputs {
		source := &cursor{tree: input.findSection(id).newReader()}
		completesIndex = completesIndex || source.tree.CompletesIndex
		if found, err := source.advanceBlock(ctx); err != nil {
			return err
		} else if found {
			cursors = append(cursors, source)
		}
	}
	// A sorted slice needs one comparison per entry while inputs do not overlap, as with ascending
	// keys, and about as many as a heap for mergeWidth inputs that do.
	slices.SortFunc(cursors, compareCursors)
	var previousKey []byte // Keys are never empty.
	for len(cursors) > 0 && writer.err == nil {
		lowest := cursors[0]
		if !bytes.Equal(lowest.Key, previousKey) {
			writer.addEntry(lowest.Key, lowest.Height)
			previousKey = append(previousKey[:0], lowest.Key...)
		}
		if !lowest.Next() {
			if found, err := lowest.advanceBlock(ctx); err != nil {
				return err
			} else if !found {
				cursors = cursors[1:]
				continue
			}
		}
		for index := 1; index < len(cursors) && compareCursors(lowest, cursors[index]) > 0; index++ {
			cursors[index-1], cursors[index] = cursors[index], lowest
		}
	}
	writer.finishSection(id, completesIndex)
	return writer.err
}

// merge is a mergeRuns call in the background. output and err are set when done is closed.
type merge struct {
	cancel context.CancelFunc
	done   chan struct{}
	output *run
	err    error
}

func (storage *storage) startMerge(inputs []*run) *merge {
	ctx, cancel := context.WithCancel(context.Background())
	started := &merge{cancel: cancel, done: make(chan struct{})}
	retainRuns(inputs...)
	go func() {
		defer close(started.done)
		defer releaseRuns(inputs...)
		started.output, started.err = storage.mergeRuns(ctx, inputs)
	}()
	return started
}

// newFinishedMerge takes over one reference to output.
func newFinishedMerge(output *run) *merge {
	finished := &merge{cancel: func() {}, done: make(chan struct{}), output: output}
	close(finished.done)
	return finished
}

// getOutput returns nil while the merge is running and after it has failed.
func (merge *merge) getOutput() *run {
	select {
	case <-merge.done:
		return merge.output
	default:
		return nil
	}
}

// close stops the merge and releases its reference to the output.
func (merge *merge) close() {
	merge.cancel()
	<-merge.done
	if merge.output != nil {
		releaseRuns(merge.output)
	}
}
