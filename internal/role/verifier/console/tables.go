package console

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/vinterhall/vinterdb/internal/audit"
	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/party/changelist"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/history"
	"github.com/vinterhall/vinterdb/proof/table"
)

const pageSize = 50

type tableList struct {
	Height       proof.Height       `json:"height"`
	Time         proof.Timestamp    `json:"time"`
	NewestHeight proof.Height       `json:"newest_height"`
	Tables       []tableDescription `json:"tables"`
	Removals     []removal          `json:"removals"`
	// RenamedColumns is the result of findRenamedColumns for the request's table.
	RenamedColumns map[string]string `json:"renamed_columns,omitempty"`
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
	if err != nil {
		return nil, err
	}
	list := &tableList{Height: snapshot.Height(), Time: header.Timestamp, NewestHeight: console.source.State.Height(), Tables: []tableDescription{}, Removals: removals}
	parties := console.source.Ledger.Membership().ListPartyNames()
	for _, schema := range listAllowedSchemas(snapshot, request) {
		description := tableDescription{Name: schema.QualifiedName(), RowCount: snapshot.RowCount(schema.ID), Columns: listColumns(schema)}
		description.Policy = history.DescribePolicy(schema, parties)
		for _, index := range schema.ListIndexes() {
			description.Indexes = append(description.Indexes, describeIndex(schema, index))
		}
		list.Tables = append(list.Tables, description)
		if (request.Has("by") || request.Has("column") || request.Has("sort")) && table.FoldName(description.Name) == table.FoldName(request.Get("table")) {
			if list.RenamedColumns, err = console.findRenamedColumns(request, schema); err != nil {
				return nil, err
			}
		}
	}
	return list, nil
}

// findRenamedColumns maps each name that a column of schema had or has at another height, and that schema lacks, to the name in schema.
func (console *Console) findRenamedColumns(request apiRequest, schema *table.Schema) (map[string]string, error) {
	source := console.source
	changeList, err := changelist.LoadTimeline(source.Ledger, source.State, source.State.Snapshot(), schema.Database, schema.Name)
	if err != nil {
		return nil, err
	}
	// A table keeps its column IDs when it is replaced. One that only reuses the name does not.
	predecessors := map[table.ID]table.ID{}
	for _, definition := range changeList.Definitions {
		predecessors[definition.Schema.ID] = cmp.Or(predecessors[definition.Schema.ID], definition.Predecessor)
	}
	findFirstID := func(id table.ID) table.ID {
		for predecessors[id] != 0 {
			id = predecessors[id]
		}
		return id
	}
	renamed, names, firstID := map[string]string{}, listColumns(schema), findFirstID(schema.ID)
	for _, definition := range changeList.Definitions {
		if !request.allowsTable(definition.Schema) || findFirstID(definition.Schema.ID) != firstID {
			continue
		}
		for _, column := range definition.Schema.Columns {
			if ordinal := schema.GetOrdinal(column.ID); ordinal >= 0 && !column.Hidden && !schema.Columns[ordinal].Hidden && !slices.Contains(names, column.Name) {
				renamed[column.Name] = schema.Columns[ordinal].Name
			}
		}
	}
	return renamed, nil
}

func describeIndex(schema *table.Schema, index *table.Index) (description indexDescription) {
	if index.ID != table.PrimaryIndex {
		description.Name = index.Name
	}
	for _, id := range index.Columns {
		description.Columns = append(description.Columns, schema.GetColumn(id).Name)
	}
	return description
}
