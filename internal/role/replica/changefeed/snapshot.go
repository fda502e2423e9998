package changefeed

import (
	"cmp"
	"encoding/hex"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/history"
	"github.com/vinterhall/vinterdb/proof/table"
)

// A feed that starts at CursorSnapshot first delivers the rows of its tables at one height, in order of table ID and primary
// key, and then the changes after that height. Each cursor in between names the height and the last row, so any node
// resumes with the same state, and without reading the earlier rows again.

// CauseSnapshot is the Event.Cause of a row of the initial snapshot.
const CauseSnapshot history.Operation = "snapshot"

// snapshotCursorPrefix has the version of a cursor within the snapshot.
const snapshotCursorPrefix = "4-"

// snapshotPosition follows the rows of the tables below tableID, and those of that table up to lastKey.
type snapshotPosition struct {
	tableID table.ID
	lastKey []byte
}

// formatSnapshotCursor requires feed.snapshot.
func (feed *Feed) formatSnapshotCursor() (string, error) {
	height := feed.delivered.completedHeight
	checksum, err := feed.getChecksum(height)
	text := append(make([]byte, 0, 96), snapshotCursorPrefix...)
	text = append(strconv.AppendUint(text, uint64(height), 10), '-')
	text = append(strconv.AppendUint(text, uint64(feed.snapshot.tableID), 10), '-')
	return string(append(append(hex.AppendEncode(text, feed.snapshot.lastKey), '-'), checksum...)), err
}

// resumeSnapshot takes a cursor that has snapshotCursorPrefix.
func (feed *Feed) resumeSnapshot(text string) error {
	fields := append(strings.SplitN(text, "-", 5), "", "", "")
	height, heightErr := strconv.ParseUint(fields[1], 10, 64)
	tableID, tableErr := strconv.ParseUint(fields[2], 10, 64)
	lastKey, keyErr := hex.DecodeString(fields[3])
	if cmp.Or(heightErr, tableErr, keyErr) != nil {
		return newMalformedCursorError(text)
	} else if proof.Height(height) > feed.timeline.LastHeight {
		return fmt.Errorf("%w: it needs height=%d", ErrBehind, height)
	}
	feed.delivered, feed.snapshot = cursor{completedHeight: proof.Height(height)}, &snapshotPosition{table.ID(tableID), lastKey}
	expected, err := feed.formatSnapshotCursor()
	if err == nil && expected != text {
		return newForeignCursorError(text)
	}
	return err
}

// readSnapshot passes undelivered rows to emit until deadline. It clears feed.snapshot after the last one.
func (feed *Feed) readSnapshot(emit func(*Event) error, deadline time.Time) error {
	snapshot, err := feed.state.SnapshotAt(feed.delivered.completedHeight)
	if err != nil {
		return err
	}
	var schemas []*table.Schema
	for _, name := range feed.scanner.ListNames() {
		if schema := snapshot.Catalog().FindSchema(name.Database, name.Table); schema != nil && schema.ID >= feed.snapshot.tableID {
			schemas = append(schemas, schema)
		}
	}
	slices.SortFunc(schemas, func(left, right *table.Schema) int { return cmp.Compare(left.ID, right.ID) })
	for _, schema := range schemas {
		if isComplete, err := feed.readTable(snapshot, schema, emit, deadline); !isComplete {
			return err
		}
	}
	feed.snapshot = nil
	return nil
}

func (feed *Feed) readTable(snapshot *state.Snapshot, schema *table.Schema, emit func(*Event) error, deadline time.Time) (isComplete bool, _ error) {
	position, bounds := feed.snapshot, state.Range{}
	if position.tableID == schema.ID {
		bounds.Lower = append(slices.Clone(position.lastKey), 0)
	}
	rows := snapshot.Scan(schema.ID, bounds)
	defer rows.Close()
	change := history.Change{Moment: history.Moment{Height: snapshot.Height()}, Operation: history.OperationCopy, Table: schema.QualifiedName(), Schema: schema}
	for rows.Next() {
		change.Key, change.Row = rows.GetKeyAndData()
		position.tableID, position.lastKey = schema.ID, append(position.lastKey[:0], change.Key...)
		cursorText, cursorErr := feed.formatSnapshotCursor()
		if err := cmp.Or(cursorErr, feed.buildEvent(&change, cursorText)); err != nil {
			return false, err
		}
		feed.event.Cause = CauseSnapshot
		if err := emit(&feed.event); err != nil || time.Now().After(deadline) {
			return false, err
		}
	}
	return rows.Err() == nil, rows.Err()
}
