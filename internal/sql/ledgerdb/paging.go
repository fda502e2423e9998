package ledgerdb

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/internal/storage/readthrough"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/history"
)

// The indexed columns of LEDGER_HISTORY and LEDGER_CHANGES.
const (
	heightOrdinal = iota
	positionOrdinal
	changeIndexCount
)

// changePager reads a change list from a bound on its height or position, so that a page costs time in proportion to its size.
type changePager struct {
	*versionReader
	versions     history.Source
	isDescending bool
}

// emitChanges emits at least the changes of the heights [firstHeight, lastHeight] that request selects.
func (reader *versionReader) emitChanges(versions history.Source, firstHeight, lastHeight proof.Height, request *plan.VirtualRequest) error {
	pager := changePager{reader, versions, versions.IsBackward()}
	if request.IsOrdered {
		pager.isDescending = request.IsReverse
	}
	selected, lastHeight := selectInterval(request), min(lastHeight, reader.snapshot.Height())
	switch {
	case selected.first > selected.last:
		return nil
	case request.Ordinal == positionOrdinal:
		return pager.emitByPosition(firstHeight, lastHeight, proof.Position(selected.first), proof.Position(selected.last))
	}
	return pager.visitByHeight(max(firstHeight, proof.Height(selected.first)), min(lastHeight, proof.Height(selected.last)), reader.emitChange)
}

func (pager changePager) visitInSourceOrder(firstHeight, lastHeight proof.Height, visit func(*history.Change) error) error {
	changes := pager.timeline.ReadChanges(pager.versions, firstHeight, lastHeight)
	if pager.Store().BaseHeight() > 0 { // The old row of a recent change can be pruned too.
		changes = readthrough.IterateCancelable(pager.cancel, changes)
	}
	for change, err := range changes {
		if err == nil {
			err = visit(&change)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

var errWindowTooLarge = errors.New("the window of heights has too many changes")

// visitByHeight reverses a backward source in windows of heights, whose length adapts to the density of the changes.
func (pager changePager) visitByHeight(firstHeight, lastHeight proof.Height, visit func(*history.Change) error) error {
	const maxWindowChanges = 64
	if pager.isDescending == pager.versions.IsBackward() {
		return pager.visitInSourceOrder(firstHeight, lastHeight, visit)
	}
	for length := proof.Height(1); firstHeight <= lastHeight; {
		var window []history.Change
		err := pager.visitInSourceOrder(firstHeight, min(firstHeight+length-1, lastHeight), func(change *history.Change) error {
			if len(window) == maxWindowChanges && length > 1 {
				return errWindowTooLarge
			}
			window = append(window, *change)
			return pager.ctx.Cancel.Err()
		})
		if errors.Is(err, errWindowTooLarge) {
			length /= 2
			continue
		}
		for index := len(window) - 1; index >= 0 && err == nil; index-- {
			err = visit(&window[index])
		}
		if err != nil {
			return err
		}
		firstHeight += length
		if len(window) <= maxWindowChanges/4 {
			length *= 2
		}
	}
	return nil
}

// findHeight returns the height of position, or one above every height if the ledger has not reached it.
func (pager changePager) findHeight(position proof.Position) (proof.Height, error) {
	if position == 1 { // This needs no history.
		return 1, nil
	}
	height, err := readthrough.RunCancelable(pager.cancel, func() (proof.Height, error) { return pager.Ledger().FindHeightByPosition(position) })
	if errors.Is(err, ledger.ErrNotFound) {
		return math.MaxInt64, nil
	}
	return height, err
}

// emitByPosition reads the changes at the start and end of definitions separately, because a schema job takes effect at a
// later height than that of its position.
func (pager changePager) emitByPosition(firstHeight, lastHeight proof.Height, first, last proof.Position) error {
	direction := 1
	if pager.isDescending {
		direction = -1
	}
	isSeparate := map[history.Moment]bool{}
	var pending []history.Moment
	for _, moment := range pager.timeline.ListDefinitionMoments() {
		if !isSeparate[moment] && moment.Position >= first && moment.Position <= last && moment.Height >= firstHeight && moment.Height <= lastHeight {
			pending = append(pending, moment)
		}
		isSeparate[moment] = true
	}
	slices.SortFunc(pending, func(left, right history.Moment) int {
		return direction * cmp.Or(cmp.Compare(left.Position, right.Position), left.Compare(right))
	})
	lowestHeight, lowestErr := pager.findHeight(first)
	highestHeight, highestErr := pager.findHeight(max(last, 2))
	if err := cmp.Or(lowestErr, highestErr); err != nil {
		return err
	}
	err := pager.visitByHeight(max(firstHeight, lowestHeight), min(lastHeight, highestHeight), func(change *history.Change) (err error) {
		if isSeparate[change.Moment] {
			return nil
		}
		for ; len(pending) > 0 && direction*cmp.Compare(pending[0].Position, change.Position) < 0 && err == nil; pending = pending[1:] {
			err = pager.emitMoment(pending[0])
		}
		if err != nil {
			return err
		}
		return pager.emitChange(change)
	})
	for ; len(pending) > 0 && err == nil; pending = pending[1:] {
		err = pager.emitMoment(pending[0])
	}
	return err
}

func (pager changePager) emitMoment(moment history.Moment) error {
	return pager.visitByHeight(moment.Height, moment.Height, func(change *history.Change) error {
		if change.Moment != moment {
			return nil
		}
		return pager.emitChange(change)
	})
}
