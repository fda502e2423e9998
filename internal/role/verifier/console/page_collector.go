package console

import (
	"fmt"
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/internal/audit"
	"github.com/vinterhall/vinterdb/proof/table"
)

// maxMatchCount is the number of matches after which an unsorted search stops counting.
const maxMatchCount = 10_000

type scannedRow struct {
	indexKey, primaryKey []byte
	values               []table.Value
	isImported           bool
}

// pageCollector counts the matches of a scan, and retains those of one page and the first of the next.
type pageCollector struct {
	deadline time.Time
	// compareRows is nil for the order of the scan. Otherwise rows before firstRow, unless that is nil, are ignored.
	compareRows func(left, right scannedRow) int
	firstRow    *scannedRow

	rows       []scannedRow
	matchCount int
	// resumeKey is the index key of the first row that was not examined, or nil after a complete scan.
	resumeKey []byte
}

func (collector *pageCollector) addMatch(match scannedRow) {
	if collector.firstRow != nil && collector.compareRows(match, *collector.firstRow) < 0 {
		return
	}
	collector.matchCount++
	index := len(collector.rows)
	if collector.compareRows != nil {
		index, _ = slices.BinarySearchFunc(collector.rows, match, collector.compareRows)
	}
	rows := slices.Insert(collector.rows, index, match)
	collector.rows = rows[:min(len(rows), pageSize+1)]
}

func (collector *pageCollector) isExhausted() bool {
	return collector.compareRows == nil && collector.matchCount >= maxMatchCount || time.Now().After(collector.deadline)
}

// stopAt ends the scan before the row with indexKey. It fails for a sorted page, on which any row could belong.
func (collector *pageCollector) stopAt(indexKey []byte) error {
	if collector.compareRows != nil {
		return fmt.Errorf("%w: the rows cannot be sorted within %s; first search by an indexed column", audit.ErrInvalidQuery, scanTimeout)
	}
	collector.resumeKey = indexKey
	return nil
}

// getNextStart returns nil on the last page.
func (collector *pageCollector) getNextStart() []byte {
	switch {
	case len(collector.rows) <= pageSize:
		return collector.resumeKey
	case collector.compareRows != nil:
		return collector.rows[pageSize].primaryKey
	}
	return collector.rows[pageSize].indexKey
}
