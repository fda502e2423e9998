package audit_test

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"flag"
	"fmt"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/audit"
	"github.com/vinterhall/vinterdb/internal/party/changelist"
	"github.com/vinterhall/vinterdb/internal/role/replica/changefeed"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/claim"
	"github.com/vinterhall/vinterdb/proof/history"
	"github.com/vinterhall/vinterdb/proof/offline"
	"github.com/vinterhall/vinterdb/proof/table"
)

var seedCount = flag.Uint64("seeds", 4, "number of random ledgers in each property test")

func runOnModels(t *testing.T, test func(*model)) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			test(generateModel(t, seed))
		})
	}
}

// chooseQuery returns a query for changes under a name that has been used by its last height.
func (model *model) chooseQuery() audit.Query {
	name := model.chooseName()
	query := audit.Query{Table: "trade." + name}
	query.Height = model.firstHeights[name] + proof.Height(model.random.IntN(int(model.Store.Height()-model.firstHeights[name])+1))
	query.FromHeight = query.Height - proof.Height(model.random.IntN(min(int(query.Height), 1<<model.random.IntN(7))))
	if model.random.IntN(2) == 0 {
		query.Key = []string{fmt.Sprint(model.random.IntN(keyCount))}
	}
	return query
}

func (model *model) verifyDocument(document any) (*offline.Report, error) {
	encoded, err := json.Marshal(document)
	require.NoError(model.t, err)
	return offline.VerifyDocument(model.Trust, encoded)
}

func convertValues(values offline.Values) (row modelRow) {
	if values != nil {
		row = modelRow{}
	}
	for name, text := range values {
		row[name] = *text
	}
	return row
}

func convertChanges(report *offline.Report) (entries []entry) {
	for _, change := range report.Changes {
		if change.Operation == history.OperationDelete && change.OldValues != nil {
			change.Values = nil // It repeats the key.
		}
		moment := history.Moment{Height: change.Height, Position: change.Position}
		entries = append(entries, entry{moment, change.Table, change.Party, change.Operation, convertValues(change.OldValues), convertValues(change.Values)})
	}
	return entries
}

func (listed entry) getKey() string { return cmp.Or(listed.New["id"], listed.Old["id"]) }

// selectEntries returns the entries that answer the question of report.
func selectEntries(entries []entry, report *offline.Report) []entry {
	return slices.DeleteFunc(slices.Clone(entries), func(listed entry) bool {
		key := report.Question.Key
		return listed.Table != report.Table || listed.Height < report.FromHeight || listed.Height > report.Height ||
			key != nil && listed.getKey() != "" && listed.getKey() != key[0]
	})
}

// formatEntries sorts its result, because the model does not order the entries of one transaction.
func formatEntries(entries []entry) (lines []string) {
	for _, listed := range entries {
		lines = append(lines, fmt.Sprint(listed))
	}
	slices.Sort(lines)
	return lines
}

func requireLedgerOrder(t *testing.T, entries []entry) {
	require.True(t, slices.IsSortedFunc(entries, func(left, right entry) int { return left.Compare(right.Moment) }), "%v", entries)
}

func TestProvenChangesEqualModelAndRebuildTheLaterTable(t *testing.T) {
	runOnModels(t, func(model *model) {
		allLines := formatEntries(model.entries)
		for range 150 {
			query := model.chooseQuery()
			document, err := model.prover.ProveChanges(t.Context(), query)
			require.NoError(model.t, err, "%+v", query)
			report, err := model.verifyDocument(document)
			require.NoError(model.t, err, "%+v", query)
			require.False(model.t, report.IsIncomplete, "%+v", query)

			actual := convertChanges(report)
			requireLedgerOrder(model.t, actual)
			require.Equal(model.t, formatEntries(selectEntries(model.entries, report)), formatEntries(selectEntries(actual, report)), "%+v", query)
			require.Subset(model.t, allLines, formatEntries(actual), "%+v", query)
			if query.Key == nil {
				require.Equal(model.t, fmt.Sprint(model.states[query.Height][query.Table]), fmt.Sprint(model.rebuildTable(report)), "%+v", query)
			}
		}
	})
}

// exportRows returns no rows if no table has the name.
func (model *model) exportRows(name string, height proof.Height) map[string]modelRow {
	rows := map[string]modelRow{}
	if model.states[height][name] == nil {
		return rows
	}
	var stream bytes.Buffer
	require.NoError(model.t, model.prover.WriteExport(model.t.Context(), audit.Query{Table: name, Height: height}, &stream))
	document, _ := stream.ReadBytes('\n')
	export, err := offline.VerifyExportDocument(model.Trust, document)
	require.NoError(model.t, err)
	require.NoError(model.t, export.VerifyStream(&stream, func(values []table.Value) error {
		row := modelRow{}
		for ordinal, column := range export.Schema.Columns {
			row[column.Name] = column.Type.FormatValue(values[ordinal])
		}
		rows[row["id"]] = row
		return nil
	}))
	return rows
}

// rebuildTable follows the procedure in docs/reference/change-lists.md.
func (model *model) rebuildTable(report *offline.Report) map[string]modelRow {
	name := report.Table
	for _, change := range slices.Backward(report.Changes) {
		if change.TableChange != nil && change.Schema != nil && change.OldSchema != nil && change.Schema.Table == name {
			name = change.OldSchema.Table
		}
	}
	rows := model.exportRows(name, report.FromHeight-1)
	for _, change := range report.Changes {
		switch row := convertValues(change.Values); {
		case change.DiscardsRows || change.Operation == history.OperationCreateTable:
			clear(rows)
		case change.TableChange != nil:
			for key, oldRow := range rows {
				rows[key] = migrateRow(oldRow, change.TableChange)
			}
		case change.Operation == history.OperationDelete:
			delete(rows, row["id"])
		default:
			rows[row["id"]] = row
		}
	}
	return rows
}

func migrateRow(oldRow modelRow, change *history.TableChange) modelRow {
	row := modelRow{}
	for _, column := range change.Schema.Columns {
		if index := slices.IndexFunc(change.OldSchema.Columns, func(old history.ColumnDescription) bool { return old.ID == column.ID }); index >= 0 {
			row[column.Name] = oldRow[change.OldSchema.Columns[index].Name]
		} else {
			row[column.Name] = *column.Fill
		}
	}
	return row
}

func (model *model) readFeed(cursor string) (entries []entry, cursors []string) {
	feed, err := changefeed.Open(model.Source.Ledger, model.Store, []string{"trade.a", "trade.b", "trade.c"}, cursor)
	require.NoError(model.t, err)
	for progress := (changefeed.Event{More: true}); progress.More; {
		progress, err = feed.ReadAvailable(func(event *changefeed.Event) error {
			listed := entry{Table: event.Table, Party: event.Party, Operation: cmp.Or(event.Cause, history.Operation(event.Operation))}
			listed.Height, listed.Position = event.Height, event.Position
			err := errors.Join(json.Unmarshal([]byte(cmp.Or(string(event.Old), "null")), &listed.Old), json.Unmarshal([]byte(cmp.Or(string(event.New), "null")), &listed.New))
			entries, cursors = append(entries, listed), append(cursors, event.Cursor)
			return err
		})
		require.NoError(model.t, err)
	}
	return entries, cursors
}

func TestFeedEqualsModelFromEveryCursor(t *testing.T) {
	runOnModels(t, func(model *model) {
		expected := slices.Concat(model.entries, model.feedOnly)
		for index := range expected {
			if expected[index].Operation == history.OperationCopy {
				expected[index].Position = 0
			}
		}
		actual, cursors := model.readFeed(changefeed.CursorStart)
		require.Equal(model.t, formatEntries(expected), formatEntries(actual))
		for range 30 {
			index := model.random.IntN(len(cursors) - 1)
			resumed, _ := model.readFeed(cursors[index])
			require.Equal(model.t, actual[index+1:], resumed)
		}
	})
}

// LEDGER_HISTORY and the console read a row backward from the stores, and LEDGER_CHANGES a table forward.
func TestStoredChangesEqualProvenOnes(t *testing.T) {
	runOnModels(t, func(model *model) {
		for range 40 {
			query := model.chooseQuery()
			snapshot, err := model.Store.SnapshotAt(query.Height)
			require.NoError(model.t, err)
			timeline, err := changelist.LoadTimeline(model.Source.Ledger, model.Store, snapshot, "trade", strings.TrimPrefix(query.Table, "trade."))
			require.NoError(model.t, err)
			source := changelist.NewTableSource(model.Store)
			if query.Key != nil {
				keys, err := timeline.EncodeKeys(query.Key)
				require.NoError(model.t, err)
				source = changelist.NewRowSource(model.Store, keys)
			}
			var actual []claim.Change
			origins := changelist.OriginReader{Ledger: model.Source.Ledger}
			for change, err := range timeline.ReadChanges(source, query.FromHeight, query.Height) {
				require.NoError(model.t, err)
				origin, err := origins.ReadOrigin(&change)
				require.NoError(model.t, err)
				change.Key, change.Row, change.OldRow = bytes.Clone(change.Key), bytes.Clone(change.Row), bytes.Clone(change.OldRow)
				actual = append(actual, claim.Change{Change: change, Origin: origin})
			}
			if source.IsBackward() {
				slices.Reverse(actual)
			}
			document, err := model.prover.ProveChanges(t.Context(), query)
			require.NoError(model.t, err)
			expected, err := document.Verify(model.Trust)
			require.NoError(model.t, err)
			require.Equal(model.t, expected.Changes, actual, "%+v", query)
		}
	})
}
