package changefeed

import (
	"bytes"
	"encoding/hex"
	"encoding/json"
	"strconv"

	"github.com/vinterhall/vinterdb/internal/base/rowjson"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/history"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Operation is the kind of an Event.
type Operation string

// The operations. An operation of package history that affects no row keeps its name.
const (
	OperationInsert Operation = "insert"
	OperationUpdate Operation = "update"
	OperationDelete Operation = "delete"
	// OperationTruncate removes all rows, because the name now denotes another table or none. The rows
	// that the other table already has follow as inserts.
	OperationTruncate Operation = "truncate"
	// OperationProgress changes nothing. It says that all events up to Height have been delivered.
	OperationProgress Operation = "progress"
	// operationDebezium stands for any change in a Debezium format.
	operationDebezium Operation = "debezium"
)

// Event is one line of the feed.
type Event struct {
	// Cursor resumes the feed after this event.
	Cursor    string    `json:"cursor"`
	Operation Operation `json:"operation"`
	// Cause is the operation in the change list, if it differs from Operation.
	Cause  history.Operation `json:"cause,omitempty"`
	Table  string            `json:"table,omitempty"`
	Height proof.Height      `json:"height"`
	Time   string            `json:"time,omitempty"`
	// These fields are absent for a copied row.
	Position        proof.Position `json:"position,omitempty"`
	Party           string         `json:"party,omitempty"`
	User            string         `json:"user,omitempty"`
	TransactionHash proof.Hash     `json:"transaction_hash,omitzero"`

	// Old and New are objects that map column names to their text form, or to null.
	Old json.RawMessage `json:"old,omitempty"`
	New json.RawMessage `json:"new,omitempty"`
	// Imported is history.Change.IsImported.
	Imported bool `json:"imported,omitempty"`
	// TableChange is set for an operation on a table.
	*history.TableChange
	// Stale, on a progress event, says that the node is cut off or behind.
	Stale bool `json:"stale,omitempty"`
	// More, on a progress event, says that the node has already applied later heights.
	More bool `json:"more,omitempty"`

	// schema is that of the rows, or of the table that has lost them. timestamp is Time.
	schema    *table.Schema
	timestamp proof.Timestamp
}

const (
	cursorPrefix    = `{"cursor":"`
	operationPrefix = `","operation":"`
)

// appendLine appends what a json.Encoder would write, without its reflection and its validation of Old and New.
func (event *Event) appendLine(line []byte) []byte {
	if event.TableChange != nil {
		encoded, _ := json.Marshal(event) // It has only strings and numbers.
		return append(append(line, encoded...), '\n')
	}
	appendText := func(prefix, text string) {
		if text != "" {
			line = rowjson.AppendString(append(line, prefix...), text)
		}
	}
	appendRaw := func(isPresent bool, prefix string, value []byte) {
		if isPresent {
			line = append(append(line, prefix...), value...)
		}
	}
	line = append(append(line, cursorPrefix...), event.Cursor...)
	line = append(append(append(line, operationPrefix...), event.Operation...), '"')
	appendText(`,"cause":`, string(event.Cause))
	appendText(`,"table":`, event.Table)
	line = strconv.AppendUint(append(line, `,"height":`...), uint64(event.Height), 10)
	appendText(`,"time":`, event.Time)
	if event.Position != 0 {
		line = strconv.AppendUint(append(line, `,"position":`...), uint64(event.Position), 10)
	}
	appendText(`,"party":`, event.Party)
	appendText(`,"user":`, event.User)
	if !event.TransactionHash.IsZero() {
		line = append(hex.AppendEncode(append(line, `,"transaction_hash":"`...), event.TransactionHash[:]), '"')
	}
	appendRaw(len(event.Old) > 0, `,"old":`, event.Old)
	appendRaw(len(event.New) > 0, `,"new":`, event.New)
	appendRaw(event.Imported, `,"imported":true`, nil)
	appendRaw(event.Stale, `,"stale":true`, nil)
	appendRaw(event.More, `,"more":true`, nil)
	return append(line, '}', '\n')
}

// decodeEventHeader returns all of a progress event, but only the Cursor and Operation of a change that
// appendLine wrote. Decoding every change would take longer than the node needs to produce it.
func decodeEventHeader(line []byte) (Event, error) {
	if rest, isDebezium := bytes.CutPrefix(bytes.TrimPrefix(line, []byte(payloadPrefix)), []byte(debeziumPrefix)); isDebezium {
		cursorText, _, _ := bytes.Cut(rest, []byte(`"`))
		return Event{Cursor: string(cursorText), Operation: operationDebezium}, nil
	}
	rest, hasCursor := bytes.CutPrefix(line, []byte(cursorPrefix))
	cursorText, rest, hasOperation := bytes.Cut(rest, []byte(operationPrefix))
	operation, _, _ := bytes.Cut(rest, []byte(`"`))
	if hasCursor && hasOperation && Operation(operation) != OperationProgress {
		return Event{Cursor: string(cursorText), Operation: Operation(operation)}, nil
	}
	var event Event
	err := json.Unmarshal(line, &event)
	return event, err
}
