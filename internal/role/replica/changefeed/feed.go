// Package changefeed delivers the committed changes of tables, once each and in ledger order. The events
// are a function of the ledger alone, so a cursor from one replica node resumes on any other.
package changefeed

import (
	"cmp"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/rowjson"
	"github.com/vinterhall/vinterdb/internal/party/changelist"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/history"
	"github.com/vinterhall/vinterdb/proof/table"
)

const maxTables = 256

// Feed is one subscription. It is not safe for concurrent use.
type Feed struct {
	ledger *ledger.Store
	state  *state.Store
	names  []string // folded DATABASE.TABLE, sorted
	// delivered is the consumer's position.
	delivered cursor
	// snapshot is nil unless rows of the initial snapshot remain. Its height is that of delivered.
	snapshot       *snapshotPosition
	checksum       string
	checksumHeight proof.Height

	scanner *changelist.Scanner
	// timeline covers the heights after delivered.
	timeline *history.Timeline
	origins  changelist.OriginReader
	// event is the newest one. The next event reuses its buffers, and its Time at the same height.
	event Event
	rows  rowjson.Formatter
	// debezium is nil in FormatNative.
	debezium *debeziumEncoder

	// sendHeartbeat, unless nil, receives a progress event every heartbeatInterval while delivered events are skipped.
	sendHeartbeat     func(*Event) error
	heartbeatInterval time.Duration
}

// Open subscribes to tables, each named DATABASE.TABLE or DATABASE.*, from a cursor.
func Open(ledgerStore *ledger.Store, stateStore *state.Store, tables []string, cursorText string) (feed *Feed, err error) {
	if len(tables) == 0 || len(tables) > maxTables {
		return nil, fmt.Errorf("%w: %d tables, expected 1 to %d", ErrInvalidRequest, len(tables), maxTables)
	}
	feed = &Feed{ledger: ledgerStore, state: stateStore, origins: changelist.OriginReader{Ledger: ledgerStore}, heartbeatInterval: progressInterval}
	var names []history.Name
	for _, name := range tables {
		names, feed.names = append(names, parseName(name)), append(feed.names, parseName(name).Fold().String())
	}
	slices.Sort(feed.names)
	feed.names, feed.scanner = slices.Compact(feed.names), changelist.NewScanner(ledgerStore, stateStore, names...)
	for _, name := range names {
		if name.Table == anyTable {
			feed.scanner.AddDatabase(name.Database)
		}
	}
	if err := feed.updateTimeline(); err != nil {
		return nil, err
	}
	// Any other cursor proves that the names exist, even if this node is behind.
	if cursorText == CursorStart || cursorText == CursorNow || cursorText == CursorSnapshot {
		if index := slices.IndexFunc(names, func(name history.Name) bool { return !feed.hasExisted(name) }); index >= 0 {
			return nil, fmt.Errorf("%w: table=%q is not an existing or past DATABASE.TABLE or DATABASE.*", ErrInvalidRequest, tables[index])
		}
	}
	switch {
	case cursorText == CursorSnapshot:
		feed.delivered, feed.snapshot = cursor{completedHeight: feed.timeline.LastHeight}, new(snapshotPosition)
	case strings.HasPrefix(cursorText, snapshotCursorPrefix):
		err = feed.resumeSnapshot(cursorText)
	default:
		feed.delivered, err = feed.parseCursor(cursorText)
	}
	return feed, err
}

func (feed *Feed) hasExisted(name history.Name) bool {
	if name.Table != anyTable {
		return feed.scanner.HasFound(name)
	}
	return feed.state.Snapshot().Catalog().FindDatabase(name.Database) != nil ||
		slices.ContainsFunc(feed.scanner.ListNames(), func(found history.Name) bool { return found.Database == name.Fold().Database })
}

// anyTable is the table of the name DATABASE.*. No real name has it.
const anyTable = "\x00"

func parseName(text string) history.Name {
	database, tableName := table.SplitQualifiedName(text, "")
	if tableName == "*" && strings.HasSuffix(text, "*") {
		tableName = anyTable
	}
	return history.Name{Database: database, Table: tableName}
}

// updateTimeline extends the timeline to the applied height. A stream cannot go back for the earlier changes
// of a renamed table, so such a table brings its rows instead.
func (feed *Feed) updateTimeline() (err error) {
	snapshot := feed.state.Snapshot()
	if err := feed.scanner.AdvanceTo(snapshot); err != nil {
		return err
	}
	names, firstHeight := feed.scanner.ListNames(), feed.delivered.completedHeight+1
	timelines := make([]*history.Timeline, len(names))
	for index, name := range names {
		timelines[index], err = feed.scanner.BuildTimeline(name, firstHeight, false)
		if err != nil {
			return err
		}
	}
	feed.timeline = history.MergeTimelines(timelines)
	feed.timeline.Scope = history.Scope{FirstHeight: firstHeight, LastHeight: snapshot.Height()} // A database may have no table.
	return nil
}

// ReadAvailable passes undelivered events to emit, up to the applied height or for about progressInterval,
// and returns the progress event that follows them. emit must neither modify nor retain its argument.
func (feed *Feed) ReadAvailable(emit func(*Event) error) (progress Event, err error) {
	if feed.snapshot != nil {
		if err := feed.readSnapshot(emit, time.Now().Add(progressInterval)); err != nil {
			return progress, err
		} else if feed.snapshot != nil {
			return feed.buildProgressEvent()
		}
	}
	if err := feed.updateTimeline(); err != nil {
		return progress, err
	}
	completedHeight, err := feed.generateEvents(emit, time.Now().Add(progressInterval))
	if err != nil {
		return progress, err
	}
	feed.delivered = cursor{completedHeight: completedHeight}
	return feed.buildProgressEvent()
}

func (feed *Feed) buildProgressEvent() (Event, error) {
	if feed.snapshot != nil {
		cursorText, err := feed.formatSnapshotCursor()
		return Event{Cursor: cursorText, Operation: OperationProgress, More: true}, err
	}
	height := feed.delivered.completedHeight
	cursorText, err := feed.formatCursor(feed.delivered)
	return Event{Cursor: cursorText, Operation: OperationProgress, Height: height, More: height < feed.timeline.LastHeight}, err
}

func (feed *Feed) reportDeliveredCursor() error {
	progress, err := feed.buildProgressEvent()
	if err != nil {
		return err
	}
	return feed.sendHeartbeat(&progress)
}

// generateEvents stops at the end of the first height that it completes after deadline.
func (feed *Feed) generateEvents(emit func(*Event) error, deadline time.Time) (completedHeight proof.Height, err error) {
	// After a resumption within a height, generated starts at the beginning of that height.
	generated, heartbeatTime := cursor{completedHeight: feed.delivered.completedHeight}, time.Now()
	for change, err := range feed.timeline.ReadChanges(changelist.NewTableSource(feed.state), feed.timeline.FirstHeight, feed.timeline.LastHeight) {
		if err != nil {
			return 0, err
		}
		if generated.completedHeight != change.Height-1 {
			if time.Now().After(deadline) {
				return change.Height - 1, nil
			}
			generated = cursor{completedHeight: change.Height - 1}
		}
		generated.advancePast(&change)
		if feed.delivered.includesEvent(generated) {
			if feed.sendHeartbeat != nil && time.Since(heartbeatTime) >= feed.heartbeatInterval {
				if err := feed.reportDeliveredCursor(); err != nil {
					return 0, err
				}
				heartbeatTime = time.Now()
			}
			continue
		}
		cursorText, cursorErr := feed.formatCursor(generated)
		if err := cmp.Or(cursorErr, feed.buildEvent(&change, cursorText)); err != nil {
			return 0, err
		}
		feed.delivered = generated
		if err := emit(&feed.event); err != nil {
			return 0, err
		}
	}
	return feed.timeline.LastHeight, nil
}

func (feed *Feed) buildEvent(change *history.Change, cursorText string) error {
	origin, err := feed.origins.ReadOrigin(change)
	if err != nil {
		return err
	}
	event := &feed.event
	if event.Height != change.Height {
		event.Height, event.Time, event.timestamp = change.Height, origin.Timestamp.String(), origin.Timestamp
	}
	event.Operation, event.Cause = convertOperation(change)
	event.Table, event.Position, event.Party, event.User, event.TransactionHash = change.Table, 0, origin.Party, origin.User, origin.TransactionHash
	if change.HasAuthor() {
		event.Position = change.Position
	}
	event.Cursor, event.schema = cursorText, change.Schema
	if change.DiscardsRows && (change.Schema == nil || change.Schema.QualifiedName() != change.Table) {
		event.schema = change.OldSchema
	}
	event.TableChange, event.Imported = nil, change.IsImported()
	if !change.IsRowChange() {
		event.TableChange = change.DescribeTableChange(feed.ledger.Membership().ListPartyNames())
	}
	var oldErr, newErr error
	event.Old, oldErr = feed.formatRow(event.Old, change.Schema, change.OldRow)
	event.New, newErr = feed.formatRow(event.New, change.Schema, change.Row)
	return cmp.Or(oldErr, newErr)
}

// convertOperation reduces a change to what a consumer must do to its copy of the rows.
func convertOperation(change *history.Change) (operation Operation, cause history.Operation) {
	switch {
	case change.DiscardsRows:
		return OperationTruncate, change.Operation
	case change.Operation == history.OperationCopy:
		return OperationInsert, change.Operation
	}
	return Operation(change.Operation), ""
}

// formatRow overwrites buffer, and leaves it empty for a nil row.
func (feed *Feed) formatRow(buffer []byte, schema *table.Schema, row []byte) ([]byte, error) {
	if row == nil {
		return buffer[:0], nil
	} else if feed.debezium != nil {
		return feed.debezium.appendRow(&feed.rows, buffer[:0], schema, row)
	}
	return feed.rows.AppendObject(buffer[:0], schema, row)
}
