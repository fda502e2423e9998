package console

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/vinterhall/vinterdb/internal/party/changelist"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/internal/txn/keytext"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/history"
	"github.com/vinterhall/vinterdb/proof/table"
)

// changeDescription has Details for an operation on a table, and otherwise a key and Cells.
type changeDescription struct {
	Table     string            `json:"table"`
	Operation history.Operation `json:"operation"`
	Key       proof.Bytes       `json:"key,omitempty"`
	KeyText   string            `json:"key_text,omitempty"`
	// KeyValues is Key in the form of the "from" and "to" parameters.
	KeyValues []string     `json:"key_values,omitempty"`
	Cells     []cellChange `json:"cells,omitempty"`
	Details   []string     `json:"details,omitempty"`
	// IsRewrite and IsImported are those of history.Change.
	IsRewrite  bool `json:"is_rewrite,omitempty"`
	IsImported bool `json:"is_imported,omitempty"`
}

func (console *Console) describeChange(request apiRequest, change *history.Change) (changeDescription, error) {
	described := changeDescription{Table: change.Table, Operation: change.Operation, IsRewrite: change.IsRewrite, IsImported: change.IsImported()}
	if !change.IsRowChange() {
		described.Details = change.ListDetails(console.source.Ledger.Membership().ListPartyNames())
		return described, nil
	}
	oldCells, oldErr := request.formatCells(change.Schema, change.OldRow)
	newCells, newErr := request.formatCells(change.Schema, change.Row)
	if err := cmp.Or(oldErr, newErr); err != nil {
		return described, err
	}
	values, encodedRow := make([]table.Value, len(change.Schema.Columns)), change.Row
	if encodedRow == nil {
		encodedRow = change.OldRow
	}
	if err := change.Schema.DecodeRow(values, encodedRow); err != nil {
		return described, err
	}
	described.Key, described.KeyValues = bytes.Clone(change.Key), history.FormatKeyValues(change.Schema, values)
	described.KeyText = keytext.NewPrimaryKey(change.Schema, change.Key).WithRow(change.Row).WithRow(change.OldRow).String()
	for index, column := range listColumns(change.Schema) {
		described.Cells = append(described.Cells, request.compareCells(column, oldCells[index], newCells[index]))
	}
	return described, nil
}

// loadBatchTimeline returns the change list, at the height of snapshot, of the tables that the grant covers.
func (console *Console) loadBatchTimeline(request apiRequest, snapshot *state.Snapshot) (*history.Timeline, error) {
	previous, err := console.source.State.SnapshotAt(snapshot.Height() - 1)
	if err != nil {
		return nil, err
	}
	var names []history.Name
	for _, schema := range slices.Concat(listAllowedSchemas(previous, request), listAllowedSchemas(snapshot, request)) {
		names = append(names, history.GetName(schema).Fold())
	}
	slices.SortFunc(names, func(left, right history.Name) int {
		return cmp.Or(cmp.Compare(left.Database, right.Database), cmp.Compare(left.Table, right.Table))
	})
	names = slices.Compact(names)
	scanner := changelist.NewScanner(console.source.Ledger, console.source.State, names...)
	if err := scanner.AdvanceTo(snapshot); err != nil {
		return nil, err
	}
	var timelines []*history.Timeline
	for _, name := range names {
		built, err := scanner.BuildTimeline(name, snapshot.Height(), false)
		if err != nil {
			return nil, err
		}
		timelines = append(timelines, built)
	}
	return history.MergeTimelines(timelines), nil
}

// describeUnlistedChanges returns the tables that the transaction at position created, and the one on which it
// started a job. A change list omits the first table of a name, and has a job only at the height at which it ends.
func (console *Console) describeUnlistedChanges(request apiRequest, snapshot *state.Snapshot, changeList *history.Timeline, position proof.Position) []changeDescription {
	described, parties := []changeDescription{}, console.source.Ledger.Membership().ListPartyNames()
	for _, definition := range changeList.Definitions {
		if definition.Start.Position == position && !definition.HasPrevious && definition.Predecessor == 0 {
			change := history.Change{Operation: history.OperationCreateTable, Schema: definition.Schema}
			described = append(described, changeDescription{Table: change.Schema.QualifiedName(), Operation: change.Operation, Details: change.ListDetails(parties)})
		}
	}
	if job := snapshot.Catalog().FindJob(position); job != nil {
		if schema := snapshot.Catalog().GetSchema(job.Table); request.allowsTable(schema) {
			details := []string{"started a schema change that runs in the background; a row's timeline shows it if it succeeded"}
			described = append(described, changeDescription{Table: schema.QualifiedName(), Operation: history.OperationAlterTable, Details: details})
		}
	}
	return described
}
