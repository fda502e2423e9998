package console

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/internal/audit"
	"github.com/vinterhall/vinterdb/internal/party/changelist"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/history"
	"github.com/vinterhall/vinterdb/proof/table"
)

// scanTimeout bounds the time for which one search occupies the verifier.
const scanTimeout = 4 * time.Second

type rowPage struct {
	Columns []string `json:"columns"`
	Rows    []row    `json:"rows"`
	// MatchCount counts the matches from this page on. It is a lower bound if IsPartial.
	MatchCount int  `json:"match_count"`
	IsPartial  bool `json:"is_partial"`
	// Next is the "start" parameter of the next page, if there is one.
	Next proof.Bytes `json:"next,omitempty"`
	// AbsentKey is the searched primary key, if it has no row at this height but versions at others.
	AbsentKey proof.Bytes `json:"absent_key,omitempty"`
}

type row struct {
	Key proof.Bytes `json:"key"`
	// KeyValues is Key in the form of the "from" and "to" parameters.
	KeyValues []string `json:"key_values"`
	// Cells has the text of each visible column, or nil for NULL.
	Cells []*cell `json:"cells"`
	// IsImported is table.IsImportedRow.
	IsImported bool `json:"is_imported,omitempty"`
}

func (console *Console) listRows(ctx context.Context, request apiRequest) (*rowPage, error) {
	selected, err := console.selectTable(request)
	if err != nil {
		return nil, err
	}
	searched, searchErr := console.newSearch(selected, request)
	start, startErr := request.parseHex("start")
	if err := cmp.Or(searchErr, startErr); err != nil {
		return nil, err
	}
	bounds, isSingleKey, err := searched.keyRange.Resolve(selected.Schema, selected.snapshot.Height())
	if err != nil {
		return nil, err
	}
	collector := &pageCollector{deadline: time.Now().Add(scanTimeout)}
	scanned := state.Range{Index: bounds.Index, Lower: bounds.Lower, Upper: bounds.Upper}
	if index := searched.findSortingIndex(request.Get("sort")); index != nil {
		scanned.Index, scanned.IsReverse = index.ID, request.Has("descending")
	} else if request.Has("sort") {
		err, start = selected.configureSort(collector, request, start), nil
	}
	if end := append(slices.Clip(start), 0); scanned.IsReverse && len(start) > 0 && bytes.Compare(end, scanned.Upper) < 0 {
		scanned.Upper = end
	} else if !scanned.IsReverse && bytes.Compare(start, scanned.Lower) > 0 {
		scanned.Lower = start
	}
	if err == nil && !searched.isEmpty && bytes.Compare(scanned.Lower, scanned.Upper) < 0 {
		err = selected.collectMatches(ctx, collector, &searched, scanned)
	}
	if err != nil {
		return nil, err
	}
	for _, match := range collector.rows[:min(len(collector.rows), pageSize)] {
		if err := request.openRow(selected.Schema, match.values); err != nil {
			return nil, err
		}
	}
	page := buildRowPage(selected.Schema, collector)
	if isSingleKey && len(page.Rows) == 0 && searched.isExact {
		page.AbsentKey, err = console.findAbsentKey(request, selected, searched.keyRange.From)
	}
	return page, err
}

// findAbsentKey returns key if its row was deleted up to the selected height, or inserted after it. It returns nil otherwise,
// and if that may have happened under a name that the grant does not cover.
func (console *Console) findAbsentKey(request apiRequest, selected selection, key []byte) ([]byte, error) {
	snapshot := console.source.State.Snapshot()
	changeList, err := changelist.LoadTimeline(console.source.Ledger, console.source.State, snapshot, selected.Schema.Database, selected.Schema.Name)
	if err != nil || !request.allowsDefinitions(changeList) {
		return nil, err
	}
	if !request.allowsTable(snapshot.Catalog().GetSchema(selected.Schema.ID)) {
		snapshot = selected.snapshot
	}
	if _, isFound, err := snapshot.GetVersion(selected.Schema.ID, key); !isFound || err != nil {
		return nil, err
	}
	return key, nil
}

// readWholeRow returns the cells of the row with the request's "key", without cutting long values.
func (console *Console) readWholeRow(_ context.Context, request apiRequest) ([]*cell, error) {
	selected, tableErr := console.selectTable(request)
	key, keyErr := request.parseHex("key")
	if err := cmp.Or(tableErr, keyErr); err != nil {
		return nil, err
	}
	encoded, err := selected.snapshot.GetData(selected.Schema.ID, key)
	if err != nil || encoded == nil {
		return nil, cmp.Or(err, fmt.Errorf("%w: key=%x has no row at height=%d", audit.ErrNotFound, key, selected.snapshot.Height()))
	}
	return request.formatCells(selected.Schema, encoded)
}

// findSortingIndex returns an index that has the key range of search and starts with the whole values of a column, or nil.
func (search *search) findSortingIndex(columnName string) *table.Index {
	hasBounds := len(search.keyRange.From)+len(search.keyRange.To) > 0
	for _, index := range search.schema.ListIndexes() {
		isWhole := index.PrefixLengths == nil || index.PrefixLengths[0] == 0
		if isWhole && search.schema.GetColumn(index.Columns[0]).Name == columnName && (!hasBounds || index.ID == search.keyRange.Index) {
			return index
		}
	}
	return nil
}

// configureSort orders by the request's "sort" column and then by primary key. start is the primary key of the page's first row, or empty.
func (selected selection) configureSort(collector *pageCollector, request apiRequest, start []byte) error {
	ordinal, err := findColumnOrdinal(selected.Schema, request.Get("sort"))
	if err != nil {
		return err
	}
	if err := checkComparable(&selected.Schema.Columns[ordinal]); err != nil {
		return err
	}
	collation, isDescending := selected.Schema.Columns[ordinal].Type.Collation, request.Has("descending")
	collector.compareRows = func(left, right scannedRow) int {
		if isDescending {
			left, right = right, left
		}
		return cmp.Or(table.Compare(left.values[ordinal], right.values[ordinal], collation), bytes.Compare(left.primaryKey, right.primaryKey))
	}
	if len(start) == 0 {
		return nil
	}
	encoded, err := selected.snapshot.GetData(selected.Schema.ID, start)
	if err != nil || encoded == nil {
		return cmp.Or(err, fmt.Errorf("%w: start=%x is not the key of a row", audit.ErrInvalidQuery, start))
	}
	collector.firstRow = &scannedRow{primaryKey: start, values: make([]table.Value, len(selected.Schema.Columns))}
	return selected.Schema.DecodeRow(collector.firstRow.values, encoded)
}

func (selected selection) collectMatches(ctx context.Context, collector *pageCollector, searched *search, keyRange state.Range) (stopErr error) {
	err := selected.scanRows(ctx, keyRange, func(row scannedRow) (shouldContinue bool) {
		if collector.isExhausted() {
			stopErr = collector.stopAt(bytes.Clone(row.indexKey))
			return false
		}
		if searched.matchesRow(row.values) {
			collector.addMatch(scannedRow{bytes.Clone(row.indexKey), bytes.Clone(row.primaryKey), slices.Clone(row.values), row.isImported})
		}
		return true
	})
	return cmp.Or(err, stopErr)
}

// scanRows reuses the slices of a row after visit has returned.
func (selected selection) scanRows(ctx context.Context, keyRange state.Range, visit func(scannedRow) (shouldContinue bool)) error {
	iterator := selected.snapshot.Scan(selected.Schema.ID, keyRange)
	defer iterator.Close()
	values := make([]table.Value, len(selected.Schema.Columns))
	for iterator.Next() {
		// The decoded values refer to the encoded row, whose buffer the iterator may reuse.
		if err := cmp.Or(ctx.Err(), selected.Schema.DecodeRow(values, bytes.Clone(iterator.Row().Data))); err != nil {
			return err
		}
		if !visit(scannedRow{iterator.Key(), iterator.Row().Key, values, table.IsImportedRow(iterator.Row().Data)}) {
			return nil
		}
	}
	return iterator.Err()
}

func buildRowPage(schema *table.Schema, collector *pageCollector) *rowPage {
	page := &rowPage{Columns: listColumns(schema), Rows: []row{}, MatchCount: collector.matchCount, IsPartial: collector.resumeKey != nil, Next: collector.getNextStart()}
	for _, match := range collector.rows[:min(len(collector.rows), pageSize)] {
		cells := formatValues(schema, match.values)
		for index, cell := range cells {
			cells[index] = excerptCell(cell, 0)
		}
		page.Rows = append(page.Rows, row{match.primaryKey, history.FormatKeyValues(schema, match.values), cells, match.isImported})
	}
	return page
}
