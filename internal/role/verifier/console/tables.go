package console

import (
	"cmp"
	"context"
	"fmt"

	"github.com/vinterhall/vinterdb/internal/audit"
	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/history"
	"github.com/vinterhall/vinterdb/proof/table"
)

const pageSize = 50

type tableList struct {
	Height   proof.Height       `json:"height"`
	Time     proof.Timestamp    `json:"time"`
	Stale    bool               `json:"stale"`
	Tables   []tableDescription `json:"tables"`
	Removals []removal          `json:"removals"`
}

type tableDescription struct {
	Name     string             `json:"name"`
	RowCount uint64             `json:"row_count"`
	Columns  []string           `json:"columns"`
	Indexes  []indexDescription `json:"indexes"`
	// Policy is the one in force at the list's height.
	Policy string `json:"policy"`
}

type indexDescription struct {
	// Name is empty for the primary key.
	Name    string   `json:"name"`
	Columns []string `json:"columns"`
	// PrefixLengths is that of table.Index.
	PrefixLengths []uint16 `json:"prefix_lengths,omitempty"`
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
	selected.query, err = request.parseTableQuery()
	if err != nil {
		return selected, err
	}
	selected.snapshot, err = console.openSnapshot(selected.query)
	if err != nil {
		return selected, err
	}
	name, err := selected.query.ParseTableName()
	selected.Table = selected.snapshot.Catalog().FindTable(name.Database, name.Table)
	if selected.Table == nil || catalog.IsReservedDatabase(name.Database) {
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
	removals, err := console.listRemovals(request, snapshot)
	if err != nil {
		return nil, err
	}
	header, err := console.source.Ledger.ReadHeader(snapshot.Height())
	list := &tableList{snapshot.Height(), header.Timestamp, console.source.GetStatus().Stale, []tableDescription{}, removals}
	parties := console.source.Ledger.Membership().ListPartyNames()
	for _, schema := range listAllowedSchemas(snapshot, request) {
		description := tableDescription{Name: schema.QualifiedName(), RowCount: snapshot.RowCount(schema.ID), Columns: listColumns(schema)}
		description.Policy = history.DescribePolicy(schema, parties)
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
