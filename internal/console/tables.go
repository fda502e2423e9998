package console

import (
	"bytes"
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/vinterhall/vinterdb/internal/audit"
	"github.com/vinterhall/vinterdb/internal/catalog"
	"github.com/vinterhall/vinterdb/internal/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

const pageSize = 50

type tableList struct {
	Height proof.Height       `json:"height"`
	Time   proof.Timestamp    `json:"time"`
	Stale  bool               `json:"stale"`
	Tables []tableDescription `json:"tables"`
}

type tableDescription struct {
	Name     string             `json:"name"`
	RowCount uint64             `json:"row_count"`
	Indexes  []indexDescription `json:"indexes"`
}

type indexDescription struct {
	// Name is empty for the primary key.
	Name    string   `json:"name"`
	Columns []string `json:"columns"`
	// PrefixLengths is that of table.Index.
	PrefixLengths []uint16 `json:"prefix_lengths,omitempty"`
}

type rowPage struct {
	Columns []string `json:"columns"`
	Rows    []row    `json:"rows"`
	// Next is the "start" parameter of the next page, if there is one.
	Next proof.Bytes `json:"next,omitempty"`
}

type row struct {
	Key proof.Bytes `json:"key"`
	// Cells has the text of each visible column, or nil for NULL.
	Cells []*string `json:"cells"`
}

// openSnapshot returns the state that the height or time of query selects.
func (console *Console) openSnapshot(query audit.Query) (*state.Snapshot, error) {
	appliedHeight := console.source.State.Height()
	height := cmp.Or(query.Height, appliedHeight, 1)
	if query.Time != nil {
		err := console.prover.CheckTime(*query.Time)
		if err != nil {
			return nil, err
		}
		if height, err = console.source.Ledger.FindHeightByTime(*query.Time); err != nil {
			return nil, err
		} else if height == 0 {
			return nil, fmt.Errorf("%w: the ledger starts after time=%s", audit.ErrNotFound, *query.Time)
		}
	}
	if height > appliedHeight {
		return nil, fmt.Errorf("%w: height=%d is above this node's height=%d", audit.ErrNotFound, height, appliedHeight)
	}
	return console.source.State.SnapshotAt(height)
}

// selection is the table that a request names, at the height that it selects.
type selection struct {
	*catalog.Table
	query    audit.Query
	snapshot *state.Snapshot
}

func (console *Console) selectTable(request apiRequest) (selected selection, err error) {
	if selected.query, err = request.parseTableQuery(); err != nil {
		return selected, err
	}
	if selected.snapshot, err = console.openSnapshot(selected.query); err != nil {
		return selected, err
	}
	name, err := selected.query.ParseTableName()
	if selected.Table = selected.snapshot.Catalog().FindTable(name.Database, name.Table); selected.Table == nil || catalog.IsReservedDatabase(name.Database) {
		err = fmt.Errorf("%w: table %q does not exist at height=%d", audit.ErrNotFound, selected.query.Table, selected.snapshot.Height())
	}
	return selected, err
}

// listAllowedSchemas returns the user tables of snapshot that the request's grant covers.
func listAllowedSchemas(snapshot *state.Snapshot, request apiRequest) (schemas []*table.Schema) {
	for _, database := range snapshot.Catalog().ListDatabases() {
		for _, stored := range snapshot.Catalog().ListTables(database.Name) {
			if request.allowsTable(stored.Schema) {
				schemas = append(schemas, stored.Schema)
			}
		}
	}
	return schemas
}

func (console *Console) listTables(_ context.Context, request apiRequest) (*tableList, error) {
	query, err := request.parseStateQuery()
	if err != nil {
		return nil, err
	}
	snapshot, err := console.openSnapshot(query)
	if err != nil {
		return nil, err
	}
	header, err := console.source.Ledger.ReadHeader(snapshot.Height())
	list := &tableList{snapshot.Height(), header.Timestamp, console.source.GetStatus().Stale, []tableDescription{}}
	for _, schema := range listAllowedSchemas(snapshot, request) {
		description := tableDescription{Name: schema.QualifiedName(), RowCount: snapshot.RowCount(schema.ID)}
		for _, index := range schema.ListIndexes() {
			description.Indexes = append(description.Indexes, describeIndex(schema, index))
		}
		list.Tables = append(list.Tables, description)
	}
	return list, err
}

func describeIndex(schema *table.Schema, index *table.Index) (description indexDescription) {
	if index.ID != table.PrimaryIndex {
		description.Name = index.Name
	}
	description.PrefixLengths = index.PrefixLengths
	for _, id := range index.Columns {
		description.Columns = append(description.Columns, schema.GetColumn(id).Name)
	}
	return description
}

func (console *Console) listRows(ctx context.Context, request apiRequest) (*rowPage, error) {
	selected, err := console.selectTable(request)
	if err != nil {
		return nil, err
	}
	searched, err := newSearch(selected.Schema, selected.query)
	if err != nil {
		return nil, err
	}
	bounds, _, boundsErr := searched.keyRange.Resolve(selected.Schema, selected.snapshot.Height())
	start, startErr := request.parseHex("start")
	if err := cmp.Or(boundsErr, startErr); err != nil {
		return nil, err
	}
	if bytes.Compare(start, bounds.Lower) > 0 {
		bounds.Lower = start
	}
	page := &rowPage{Columns: listColumns(selected.Schema), Rows: []row{}}
	if bytes.Compare(bounds.Lower, bounds.Upper) >= 0 {
		return page, nil
	}
	iterator := selected.snapshot.Scan(selected.Schema.ID, state.Range{Index: searched.index.ID, Lower: bounds.Lower, Upper: bounds.Upper})
	defer iterator.Close()
	for iterator.Next() {
		isMatch, err := searched.matchesRow(iterator.Row().Data)
		if err := cmp.Or(err, ctx.Err()); err != nil {
			return nil, err
		}
		if !isMatch {
			continue
		}
		if len(page.Rows) == pageSize {
			page.Next = slices.Clone(iterator.Key())
			break
		}
		cells, err := formatCells(selected.Schema, iterator.Row().Data)
		if err != nil {
			return nil, err
		}
		for index, cell := range cells {
			cells[index] = excerptCell(cell, 0)
		}
		page.Rows = append(page.Rows, row{slices.Clone(iterator.Row().Key), cells})
	}
	return page, iterator.Err()
}
