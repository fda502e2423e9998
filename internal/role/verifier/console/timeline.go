package console

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/vinterhall/vinterdb/internal/audit"
	"github.com/vinterhall/vinterdb/internal/party/changelist"
	"github.com/vinterhall/vinterdb/internal/txn/keytext"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/history"
	"github.com/vinterhall/vinterdb/proof/table"
)

// timeline is one page of the changes to a row and to its table's definition, newest first.
type timeline struct {
	KeyText  string          `json:"key_text"`
	Height   proof.Height    `json:"height"`
	Versions []timelineEntry `json:"versions"`
	// MayOmitVersions says that the primary key changed, or that the grant hides a change.
	MayOmitVersions bool `json:"may_omit_versions"`
	// Next is the "start" parameter of the next page, if there is one.
	Next string `json:"next,omitempty"`
}

// timelineEntry has no Party or User if the change has no author.
type timelineEntry struct {
	changeDescription
	Height   proof.Height    `json:"height"`
	Position proof.Position  `json:"position"`
	Time     proof.Timestamp `json:"time"`
	Party    string          `json:"party,omitempty"`
	User     string          `json:"user,omitempty"`
	// OtherKey is the result of FindOtherKey.
	OtherKey *audit.RowKey `json:"other_key,omitempty"`
}

// startFormat encodes the height and position at which a page starts.
const startFormat = "%d-%d"

// readTimeline lists the changes under a table name. The request's height or time selects only the schema
// in which its key is encoded. With "whole", the page has only its first moment, and long values are not cut.
func (console *Console) readTimeline(ctx context.Context, request apiRequest) (*timeline, error) {
	selected, tableErr := console.selectTable(request)
	encodedKey, keyErr := request.parseHex("key")
	start, startErr := request.parseStartMoment()
	if err := cmp.Or(tableErr, keyErr, startErr); err != nil {
		return nil, err
	}
	source, newest := console.source, console.source.State.Snapshot()
	changeList, err := changelist.LoadTimeline(source.Ledger, source.State, newest, selected.Schema.Database, selected.Schema.Name)
	if err != nil {
		return nil, err
	}
	key := console.newKeyFinder(newest).FindPrimaryKey(selected.Schema, encodedKey)
	keys, err := translateKey(changeList, key)
	if err != nil {
		return nil, fmt.Errorf("%w: key=%x: %w", audit.ErrInvalidQuery, encodedKey, err)
	}
	page := &timeline{KeyText: key.String(), Height: newest.Height(), Versions: []timelineEntry{}}
	page.MayOmitVersions = len(changeList.ListKeyChanges()) > 0 || !request.allowsDefinitions(changeList)
	origins, previous := changelist.OriginReader{Ledger: source.Ledger}, history.Never
	rowSource := changelist.NewRowSource(source.State, keys)
	maxVersionCount, keyChanges := pageSize, audit.NewKeyChangeFinder(source.State)
	if request.Has("whole") {
		maxVersionCount = 1
	}
	for change, err := range changeList.ReadChanges(rowSource, 1, start.Height) {
		switch err := cmp.Or(err, ctx.Err()); {
		case err != nil:
			return nil, err
		case change.Compare(start) > 0, !request.allowsTable(change.Schema) && !request.allowsTable(change.OldSchema):
			continue
		case len(page.Versions) >= maxVersionCount && change.Moment != previous:
			page.Next = fmt.Sprintf(startFormat, change.Height, change.Position)
			return page, nil
		}
		described, changeErr := console.describeChange(request, &change)
		if changeErr == nil && change.Operation == history.OperationCopy {
			changeErr = request.compareCopiedCells(described.Cells, &change, findReplacedSchema(request, changeList, &change), rowSource)
		}
		origin, originErr := origins.ReadOrigin(&change)
		otherKey, keyErr := keyChanges.FindOtherKey(&change)
		if err := cmp.Or(changeErr, originErr, keyErr); err != nil {
			return nil, err
		}
		page.Versions = append(page.Versions, timelineEntry{described, change.Height, change.Position, origin.Timestamp, origin.Party, origin.User, otherKey})
		previous = change.Moment
	}
	return page, nil
}

// findReplacedSchema returns the last schema of the table from which a row was copied, or nil if the grant does not cover it.
func findReplacedSchema(request apiRequest, changeList *history.Timeline, copied *history.Change) *table.Schema {
	var replacedID table.ID
	for _, definition := range changeList.Definitions {
		if definition.Schema.ID == copied.Schema.ID {
			replacedID = cmp.Or(replacedID, definition.Predecessor)
		}
	}
	var last *history.Definition
	for _, definition := range changeList.Definitions {
		if definition.Schema.ID == replacedID && (last == nil || definition.Start.Compare(last.Start) > 0) {
			last = definition
		}
	}
	if last == nil || !request.allowsTable(last.Schema) {
		return nil
	}
	return last.Schema
}

// compareCopiedCells sets the old values of cells to those in the table of oldSchema, and marks only those that the
// rewrite converted. oldSchema may be nil.
func (request apiRequest) compareCopiedCells(cells []cellChange, copied *history.Change, oldSchema *table.Schema, rowSource history.Source) error {
	for index := range cells {
		cells[index].IsChanged = false
	}
	if oldSchema == nil {
		return nil
	}
	// After a change of the key's columns, the same key values can identify another row of the old table.
	if !slices.Equal(oldSchema.PrimaryKey, copied.Schema.PrimaryKey) {
		return nil
	}
	return rowSource.VisitRows(oldSchema.ID, copied.Height, func(_, oldRow []byte) error {
		oldCells, oldErr := request.formatCells(oldSchema, oldRow)
		newCells, newErr := request.formatCells(copied.Schema, copied.Row)
		if err := cmp.Or(oldErr, newErr); err != nil {
			return err
		}
		oldNames, newNames := listColumns(oldSchema), listColumns(copied.Schema)
		for _, column := range copied.Schema.Columns {
			if ordinal := oldSchema.GetOrdinal(column.ID); ordinal >= 0 && !column.Hidden && !oldSchema.Columns[ordinal].Hidden {
				index := slices.Index(newNames, column.Name)
				cells[index] = request.compareCells(column.Name, oldCells[slices.Index(oldNames, oldSchema.Columns[ordinal].Name)], newCells[index])
			}
		}
		return nil
	})
}

func (request apiRequest) parseStartMoment() (history.Moment, error) {
	start := history.Never
	if !request.Has("start") {
		return start, nil
	}
	if _, err := fmt.Sscanf(request.Get("start"), startFormat, &start.Height, &start.Position); err != nil {
		return start, fmt.Errorf("%w: start=%q, expected HEIGHT-POSITION", audit.ErrInvalidQuery, request.Get("start"))
	}
	return start, nil
}

// translateKey encodes key for each table of changeList, whose primary keys can have other types.
func translateKey(changeList *history.Timeline, key keytext.Key) (history.Keys, error) {
	values, _ := key.RestoreValues()
	texts := make([]string, len(values))
	for position, value := range values {
		texts[position] = string(key.Schema.GetColumn(key.Index.Columns[position]).Type.AppendPrintableText(nil, value))
	}
	return changeList.EncodeKeys(texts)
}
