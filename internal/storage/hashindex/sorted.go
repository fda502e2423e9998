package hashindex

import (
	"cmp"
	"container/heap"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/vinterhall/vinterdb/internal/base/pacing"
	"github.com/vinterhall/vinterdb/proof"
)

// runReader has the next entries of one sorted run in buffered, and the others at [next, end) of Index.runs.
type runReader struct {
	buffered  []entry
	next, end uint64
}

// readerHeap orders the readers that have entries by their first.
type readerHeap []*runReader

func (readers readerHeap) Len() int { return len(readers) }
func (readers readerHeap) Less(i, j int) bool {
	return readers[i].buffered[0].hashPrefix < readers[j].buffered[0].hashPrefix
}
func (readers readerHeap) Swap(i, j int)    { readers[i], readers[j] = readers[j], readers[i] }
func (readers *readerHeap) Push(reader any) { *readers = append(*readers, reader.(*runReader)) }
func (readers *readerHeap) Pop() any {
	*readers = (*readers)[:len(*readers)-1]
	return nil
}

// sortedScan merges the entries with positions in [begin, end).
type sortedScan struct {
	indexer    *Indexer
	index      *Index
	begin, end proof.Position
	readers    readerHeap
	stepLength uint64
}

// ListTransactions is a state.TransactionSource. It requires a ledger that is not pruned.
func (indexer *Indexer) ListTransactions(ctx context.Context, afterHeight, lastHeight proof.Height, visit func(hashPrefix uint64, position proof.Position) bool) error {
	begin, beginErr := indexer.findPositionAfter(afterHeight)
	end, endErr := indexer.findPositionAfter(lastHeight)
	scan := &sortedScan{indexer: indexer, begin: begin, end: end}
	err := cmp.Or(beginErr, endErr)
	for isReady := false; err == nil && !isReady; err = cmp.Or(err, ctx.Err()) {
		isReady, err = indexer.catchUp(afterHeight, lastHeight)
	}
	if err == nil {
		err = scan.openReaders(lastHeight)
	}
	if err == nil {
		err = scan.visitEntries(visit)
	}
	if err != nil {
		return fmt.Errorf("list the transaction hashes up to height=%d: %s", lastHeight, err.Error()) // Damage here is not the state's.
	}
	return nil
}

func (indexer *Indexer) findPositionAfter(height proof.Height) (proof.Position, error) {
	if height == 0 {
		return 1, nil
	}
	header, err := indexer.config.Ledger.ReadHeader(height)
	return header.NextPosition(), err
}

// catchUp adds some batches, unless the index has those in (afterHeight, lastHeight].
func (indexer *Indexer) catchUp(afterHeight, lastHeight proof.Height) (isReady bool, _ error) {
	indexer.mutex.Lock()
	defer indexer.mutex.Unlock()
	height := indexer.index.Height()
	if indexer.index.archivedHeight > afterHeight {
		return false, fmt.Errorf("the heights up to %d were discarded", indexer.index.archivedHeight)
	} else if height >= lastHeight {
		return true, nil
	} else if err := indexer.addBatches(lastHeight); err != nil || indexer.index.Height() != height {
		return false, err
	}
	return false, fmt.Errorf("the batch at height=%d is unreadable", height+1)
}

func (scan *sortedScan) isOutside(tested entry) bool {
	return tested.position < scan.begin || tested.position >= scan.end
}

func (scan *sortedScan) openReaders(lastHeight proof.Height) error {
	const bufferedEntryCount = 1 << 20
	readers, tail, err := scan.listRuns(lastHeight)
	if err != nil {
		return err
	}
	scan.stepLength = uint64(min(max(bufferedEntryCount/(1+len(readers)), 64), entriesPerStep))
	for _, reader := range append(readers, &runReader{buffered: sortEntries(slices.DeleteFunc(tail, scan.isOutside), new(pacing.Pacer))}) {
		if err := scan.fillReader(reader); err != nil {
			return err
		} else if len(reader.buffered) > 0 {
			scan.readers = append(scan.readers, reader)
		}
	}
	heap.Init(&scan.readers)
	return nil
}

// listRuns returns the runs and the unsorted entries that may have positions below end.
func (scan *sortedScan) listRuns(lastHeight proof.Height) (readers []*runReader, tail []entry, err error) {
	indexer := scan.indexer
	indexer.mutex.Lock()
	defer indexer.mutex.Unlock()
	index := indexer.index
	if scan.index = index; index.Height() < lastHeight {
		return nil, nil, errIndexReplaced
	}
	// Runs are in the order of their batches, so any entry of one bounds those of the next.
	for start := index.discardedCount; start < index.runs.Count(); start += index.runLength {
		readers = append(readers, &runReader{next: start, end: start + index.runLength})
		if sample, err := readEntries(index.runs, start, 1); err != nil || sample[0].position >= scan.end {
			return readers, nil, cmp.Or(indexer.rebuildIfDamaged(err), err)
		}
	}
	tail, err = readEntries(index.tail, 0, index.tail.Count())
	return readers, tail, cmp.Or(indexer.rebuildIfDamaged(err), err)
}

var errIndexReplaced = errors.New("the index is being replaced")

// fillReader leaves buffered empty only at the end of the run.
func (scan *sortedScan) fillReader(reader *runReader) (err error) {
	indexer := scan.indexer
	for len(reader.buffered) == 0 && reader.next < reader.end && err == nil {
		count := min(scan.stepLength, reader.end-reader.next)
		indexer.mutex.Lock()
		if err = errIndexReplaced; indexer.index == scan.index {
			reader.buffered, err = readEntries(scan.index.runs, reader.next, count)
			err = cmp.Or(indexer.rebuildIfDamaged(err), err)
		}
		indexer.mutex.Unlock()
		reader.buffered, reader.next = slices.DeleteFunc(reader.buffered, scan.isOutside), reader.next+count
	}
	return err
}

// visitEntries orders the positions of equal hashes, and omits the repetitions that a crash leaves.
func (scan *sortedScan) visitEntries(visit func(uint64, proof.Position) bool) error {
	var positions []proof.Position
	visitedCount := proof.Position(0)
	for len(scan.readers) > 0 {
		hashPrefix := scan.readers[0].buffered[0].hashPrefix
		for positions = positions[:0]; len(scan.readers) > 0 && scan.readers[0].buffered[0].hashPrefix == hashPrefix; {
			reader := scan.readers[0]
			positions, reader.buffered = append(positions, reader.buffered[0].position), reader.buffered[1:]
			if err := scan.fillReader(reader); err != nil {
				return err
			} else if len(reader.buffered) == 0 {
				heap.Pop(&scan.readers)
			} else {
				heap.Fix(&scan.readers, 0)
			}
		}
		slices.Sort(positions)
		for _, position := range slices.Compact(positions) {
			if visitedCount++; !visit(hashPrefix, position) {
				return nil
			}
		}
	}
	if visitedCount != scan.end-scan.begin {
		return fmt.Errorf("expected %d transactions, actual %d", scan.end-scan.begin, visitedCount)
	}
	return nil
}

// DiscardArchived deletes most entries of the heights up to height, for which IndexerConfig.FindArchived now answers. Calls must not overlap each other or ListTransactions.
func (indexer *Indexer) DiscardArchived(height proof.Height) error {
	if height <= max(indexer.config.Ledger.PrunedHeight(), indexer.lastArchivedHeight) {
		return nil
	}
	position, err := indexer.findPositionAfter(height)
	if err != nil {
		return err
	}
	indexer.mutex.Lock()
	defer indexer.mutex.Unlock()
	indexer.lastArchivedHeight = height
	indexer.index.AllowDiscards()
	indexer.index.archivedHeight = max(indexer.index.archivedHeight, height)
	return indexer.rebuildIfDamaged(indexer.index.DiscardBefore(position))
}
