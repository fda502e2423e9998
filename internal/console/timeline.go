package console

import (
	"bytes"
	"cmp"
	"context"
	"fmt"

	"github.com/vinterhall/vinterdb/internal/audit"
	"github.com/vinterhall/vinterdb/internal/audit/auditor"
	"github.com/vinterhall/vinterdb/internal/catalog"
	"github.com/vinterhall/vinterdb/internal/keytext"
	"github.com/vinterhall/vinterdb/internal/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// operationCopy is the first version of a row that a rewriting ALTER TABLE copied.
const operationCopy auditor.Operation = "copy"

// timeline is one page of a row's versions, newest first.
type timeline struct {
	KeyText  string          `json:"key_text"`
	Stale    bool            `json:"stale"`
	Height   proof.Height    `json:"height"`
	Versions []timelineEntry `json:"versions"`
	// Next, unless 0, is the "version" parameter of the next page: a version index plus 1.
	Next uint64 `json:"next,omitempty"`
	// PredecessorHeight, unless 0, is the last height of the table that this one replaced.
	PredecessorHeight proof.Height `json:"predecessor_height,omitempty"`
	// IsTableRemoved reports that the table has since been dropped, truncated or rewritten.
	IsTableRemoved bool `json:"is_table_removed"`
}

type timelineEntry struct {
	rowChange
	Transaction transactionSummary `json:"transaction"`
}

type rowChange struct {
	Table     string            `json:"table"`
	Key       proof.Bytes       `json:"key"`
	KeyText   string            `json:"key_text"`
	Operation auditor.Operation `json:"operation"`
	Cells     []cellChange      `json:"cells"`
}

type cellChange struct {
	Column    string  `json:"column"`
	Old       *string `json:"old"`
	New       *string `json:"new"`
	IsChanged bool    `json:"is_changed"`
}

// readTimeline lists all versions of a row. The request's height or time only identifies the table.
func (console *Console) readTimeline(ctx context.Context, request apiRequest) (*timeline, error) {
	selected, tableErr := console.selectTable(request)
	key, keyErr := request.parseHex("key")
	if err := cmp.Or(tableErr, keyErr); err != nil {
		return nil, err
	}
	newest, id := console.source.State.Snapshot(), selected.Schema.ID
	result := &timeline{
		KeyText: keytext.NewPrimaryKey(selected.Schema, key).String(), Stale: console.source.GetStatus().Stale, Height: newest.Height(),
		Versions: []timelineEntry{}, IsTableRemoved: newest.Catalog().GetTable(id) == nil,
	}
	if selected.Predecessor != 0 {
		tombstone, _, err := newest.GetVersion(catalog.TablesID, catalog.EncodeTableKey(selected.Predecessor))
		if err != nil {
			return nil, err
		}
		result.PredecessorHeight = tombstone.Height - 1
	}
	version, found, err := console.findFirstVersion(request, newest, id, key)
	for count := 0; found && err == nil; count++ {
		if count == pageSize {
			result.Next = uint64(version.Index) + 1
			break
		}
		change := state.Change{Table: id, Version: version}
		if found = version.HasPrevious; found {
			version, err = console.source.State.ReadVersion(id, version.Previous)
			change.OldRow = version.Row
		}
		err = cmp.Or(err, ctx.Err(), console.appendEntry(result, request, selected.Schema, change))
	}
	if len(result.Versions) > 0 {
		result.KeyText = result.Versions[0].KeyText
	}
	return result, err
}

// findFirstVersion returns the version with which the requested page starts.
func (console *Console) findFirstVersion(request apiRequest, newest *state.Snapshot, id table.ID, key []byte) (state.Version, bool, error) {
	number, err := request.parseNumber("version")
	switch {
	case err != nil:
		return state.Version{}, false, err
	case number == 0:
		return newest.GetVersion(id, key)
	case number <= newest.VersionCount(id):
		if version, err := console.source.State.ReadVersion(id, proof.VersionIndex(number-1)); err != nil || bytes.Equal(version.Key, key) {
			return version, true, err
		}
	}
	return state.Version{}, false, fmt.Errorf("%w: version=%d does not belong to key=%x", audit.ErrInvalidQuery, number, key)
}

// appendEntry shows change under the schema of its height, or under defaultSchema if the table was not in
// the catalog then. It omits a change that the table received under a name outside the grant.
func (console *Console) appendEntry(result *timeline, request apiRequest, defaultSchema *table.Schema, change state.Change) error {
	snapshot, err := console.source.State.SnapshotAt(change.Height)
	if err == nil && snapshot.Catalog().GetSchema(change.Table) == nil {
		snapshot, err = console.source.State.SnapshotAt(change.Height - 1) // The same batch may have dropped the table.
	}
	if err != nil {
		return err
	}
	schema := cmp.Or(snapshot.Catalog().GetSchema(change.Table), defaultSchema)
	if !request.allowsTable(schema) {
		return nil
	}
	described, changeErr := describeChange(schema, change)
	batch, batchErr := console.readAppliedBatch(change.Position)
	if err := cmp.Or(changeErr, batchErr); err != nil {
		return err
	}
	if batch.Header.Height != change.Height {
		described.Operation = operationCopy
	}
	result.Versions = append(result.Versions, timelineEntry{described, batch.summarizeTransaction(change.Position)})
	return nil
}

func describeChange(schema *table.Schema, change state.Change) (rowChange, error) {
	oldCells, oldErr := formatCells(schema, change.OldRow)
	newCells, newErr := formatCells(schema, change.Row)
	if err := cmp.Or(oldErr, newErr); err != nil {
		return rowChange{}, err
	}
	described := rowChange{
		Table: schema.QualifiedName(), Key: bytes.Clone(change.Key), Operation: auditor.OperationUpdate,
		KeyText: keytext.NewPrimaryKey(schema, change.Key).WithRow(change.Row).WithRow(change.OldRow).String(),
	}
	if change.IsTombstone {
		described.Operation = auditor.OperationDelete
	} else if change.OldRow == nil {
		described.Operation = auditor.OperationInsert
	}
	for index, column := range listColumns(schema) {
		described.Cells = append(described.Cells, compareCells(column, oldCells[index], newCells[index]))
	}
	return described, nil
}
