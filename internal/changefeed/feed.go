// Package changefeed delivers the committed changes of tables, once each and in ledger order. The events
// are a function of the ledger alone, so a cursor from one replica node resumes on any other.
package changefeed

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/vinterhall/vinterdb/internal/catalog"
	"github.com/vinterhall/vinterdb/internal/ledger"
	"github.com/vinterhall/vinterdb/internal/rowjson"
	"github.com/vinterhall/vinterdb/internal/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

const maxTables = 256

// Feed is one subscription. It is not safe for concurrent use.
type Feed struct {
	ledger *ledger.Store
	state  *state.Store
	names  []string // folded DATABASE.TABLE, sorted
	// delivered is the consumer's position, and generated that of the events generated so far. After a
	// resumption within a height, generated starts at the beginning of that height.
	delivered, generated cursor
	batch                *proof.Batch // of the newest delivered event
	checksum             string
	checksumHeight       proof.Height
	emit                 func(*Event) error
	// event is the newest one. The next event reuses its buffers, and the fields that it has in common.
	event       Event
	eventSchema *table.Schema
	rows        rowjson.Formatter
}

// Open subscribes to tables, each named DATABASE.TABLE, from a cursor.
func Open(ledgerStore *ledger.Store, stateStore *state.Store, tables []string, cursorText string) (feed *Feed, err error) {
	if len(tables) == 0 || len(tables) > maxTables {
		return nil, fmt.Errorf("%w: %d tables, expected 1 to %d", ErrInvalidRequest, len(tables), maxTables)
	}
	feed = &Feed{ledger: ledgerStore, state: stateStore}
	for _, name := range tables {
		// A cursor proves that the name once existed, and the table may have been dropped since.
		if (cursorText == CursorStart || cursorText == CursorNow) && findSchema(stateStore.Snapshot(), name) == nil {
			return nil, fmt.Errorf("%w: table=%q is not an existing DATABASE.TABLE", ErrInvalidRequest, name)
		}
		feed.names = append(feed.names, table.FoldName(name))
	}
	slices.Sort(feed.names)
	feed.names = slices.Compact(feed.names)
	feed.delivered, err = feed.parseCursor(cursorText)
	return feed, err
}

func findSchema(snapshot *state.Snapshot, name string) *table.Schema {
	database, tableName, _ := strings.Cut(name, ".")
	return snapshot.Catalog().FindSchema(database, tableName)
}

// ReadAvailable passes undelivered events to emit, up to the applied height or for about progressInterval,
// and returns the progress event that follows them. emit must neither modify nor retain its argument.
func (feed *Feed) ReadAvailable(emit func(*Event) error) (progress Event, err error) {
	feed.emit = emit
	newest := feed.state.Snapshot()
	for start := time.Now(); feed.delivered.completedHeight < newest.Height() && time.Since(start) < progressInterval; {
		feed.generated = cursor{completedHeight: feed.delivered.completedHeight}
		lastHeight, err := feed.readSpan(feed.delivered.completedHeight+1, newest)
		if err != nil {
			return progress, err
		}
		feed.delivered = cursor{completedHeight: lastHeight}
	}
	progress = Event{Operation: OperationProgress, Height: feed.delivered.completedHeight, More: feed.delivered.completedHeight < newest.Height()}
	progress.Cursor, err = feed.formatCursor(feed.delivered)
	return progress, err
}

// readSpan generates the events of either one height that redefines a subscribed table, or of the heights
// up to the next such one.
func (feed *Feed) readSpan(firstHeight proof.Height, newest *state.Snapshot) (lastHeight proof.Height, err error) {
	before, err := feed.state.SnapshotAt(firstHeight - 1)
	if err != nil {
		return 0, err
	}
	definitionHeight, err := feed.findNextDefinition(before, newest)
	if err != nil {
		return 0, err
	}
	lastHeight = max(firstHeight, definitionHeight-1)
	after, err := feed.state.SnapshotAt(lastHeight)
	if err != nil {
		return 0, err
	}
	// First come the changes of the tables that had the names, then those of the tables that replace them.
	var current, removed, added []*table.Schema
	for _, name := range feed.names {
		oldSchema, newSchema := findSchema(before, name), findSchema(after, name)
		if oldSchema != nil && newSchema != nil && oldSchema.ID == newSchema.ID {
			current = append(current, newSchema)
			continue
		}
		if oldSchema != nil {
			current, removed = append(current, oldSchema), append(removed, oldSchema)
		}
		if newSchema != nil {
			added = append(added, newSchema)
		}
	}
	if err := feed.generateChanges(current, firstHeight, lastHeight); err != nil {
		return 0, err
	}
	for _, schema := range removed {
		if err := feed.generateEvent(OperationTruncate, schema, lastHeight, state.Change{}); err != nil {
			return 0, err
		}
	}
	for _, schema := range added {
		if err := feed.generateExistingRows(schema, before); err != nil {
			return 0, err
		}
	}
	return lastHeight, feed.generateChanges(added, firstHeight, lastHeight)
}

// findNextDefinition returns the first height above before that changes what a subscribed name denotes, or
// the height after newest. Other tables' definitions are skipped, because a past catalog is expensive to load.
func (feed *Feed) findNextDefinition(before, newest *state.Snapshot) (proof.Height, error) {
	subscribedKeys := map[string]bool{}
	for _, name := range feed.names {
		if schema := findSchema(before, name); schema != nil {
			subscribedKeys[string(catalog.EncodeTableKey(schema.ID))] = true
		}
	}
	first, end := proof.VersionIndex(before.VersionCount(catalog.TablesID)), proof.VersionIndex(newest.VersionCount(catalog.TablesID))
	for version, err := range feed.state.ReadVersions(catalog.TablesID, first, end) {
		if err != nil || subscribedKeys[string(version.Key)] {
			return version.Height, err
		}
		if version.IsTombstone {
			continue
		}
		defined, err := catalog.DecodeTable(version.Row)
		if err != nil || slices.Contains(feed.names, table.FoldName(defined.Schema.QualifiedName())) {
			return version.Height, err
		}
	}
	return newest.Height() + 1, nil
}

func (feed *Feed) generateChanges(schemas []*table.Schema, firstHeight, lastHeight proof.Height) error {
	ids := make([]table.ID, len(schemas))
	for index, schema := range schemas {
		ids[index] = schema.ID
	}
	for change, err := range feed.state.ReadChanges(ids, firstHeight, lastHeight) {
		operation := OperationUpdate
		switch {
		case err != nil:
			return err
		case change.IsTombstone && change.OldRow == nil:
			continue // inserted and deleted by one transaction
		case change.IsTombstone:
			operation = OperationDelete
		case change.OldRow == nil:
			operation = OperationInsert
		}
		if err := feed.generateEvent(operation, schemas[slices.Index(ids, change.Table)], change.Height, change); err != nil {
			return err
		}
	}
	return nil
}

func (feed *Feed) generateExistingRows(schema *table.Schema, before *state.Snapshot) error {
	rows := before.Scan(schema.ID, state.Range{})
	defer rows.Close()
	for rows.Next() {
		var change state.Change
		change.Row = rows.Row().Data
		if err := feed.generateEvent(OperationInsert, schema, before.Height()+1, change); err != nil {
			return err
		}
	}
	return rows.Err()
}

func (feed *Feed) generateEvent(operation Operation, schema *table.Schema, height proof.Height, change state.Change) (err error) {
	if feed.generated.completedHeight != height-1 {
		feed.generated = cursor{completedHeight: height - 1}
	}
	feed.generated.eventCount++
	if feed.generated.completedHeight == feed.delivered.completedHeight && feed.generated.eventCount <= feed.delivered.eventCount {
		return nil
	}
	event := &feed.event
	if feed.batch == nil || feed.batch.Header.Height != height {
		if feed.batch, err = feed.ledger.ReadBatch(height); err != nil {
			return err
		}
		event.Height, event.Time = height, feed.batch.Header.Timestamp.String()
	}
	if feed.eventSchema != schema {
		feed.eventSchema, event.Table = schema, schema.QualifiedName()
	}
	if event.Operation = operation; event.Position != change.Position {
		feed.describeTransaction(change.Position)
	}
	var oldErr, newErr error
	event.Old, oldErr = feed.formatRow(event.Old, schema, change.OldRow)
	event.New, newErr = feed.formatRow(event.New, schema, change.Row)
	event.Cursor, err = feed.formatCursor(feed.generated)
	if err = cmp.Or(err, oldErr, newErr); err != nil {
		return err
	}
	feed.delivered = feed.generated
	return feed.emit(event)
}

// describeTransaction sets the transaction fields of feed.event, or clears them if position is not in feed.batch.
func (feed *Feed) describeTransaction(position proof.Position) {
	event := &feed.event
	submissionIndex, transactionIndex, found := feed.batch.LocateTransaction(position)
	if !found {
		event.Position, event.Party, event.User, event.TransactionHash = 0, "", "", proof.Hash{}
		return
	}
	submission := &feed.batch.Submissions[submissionIndex]
	transaction := &submission.Transactions[transactionIndex]
	party, _ := feed.ledger.Membership().At(event.Height).FindParty(transaction.Party)
	event.Position, event.Party, event.User, event.TransactionHash = position, party.Name, transaction.User, submission.TransactionHashes[transactionIndex]
}

// formatRow overwrites buffer, and leaves it empty for a nil row.
func (feed *Feed) formatRow(buffer []byte, schema *table.Schema, row []byte) ([]byte, error) {
	if row == nil {
		return buffer[:0], nil
	}
	return feed.rows.AppendObject(buffer[:0], schema, row)
}
