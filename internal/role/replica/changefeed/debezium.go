package changefeed

import (
	"encoding/hex"
	"encoding/json"
	"strconv"

	"github.com/vinterhall/vinterdb/internal/base/rowjson"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Format selects the representation of a feed's changes. Progress events are the same in all formats.
type Format string

// The formats. The empty one means FormatNative.
const (
	FormatNative Format = "native"
	// FormatDebezium is the value of a Debezium change event, as Kafka Connect's JSON converter writes it without schemas.
	FormatDebezium Format = "debezium"
	// FormatDebeziumWithSchema puts that value in "payload", beside its "schema".
	FormatDebeziumWithSchema Format = "debezium-with-schema"
)

func (format Format) isDebezium() bool {
	return format == FormatDebezium || format == FormatDebeziumWithSchema
}

func (feed *Feed) setFormat(format Format) {
	if format.isDebezium() {
		feed.debezium = &debeziumEncoder{includesSchema: format == FormatDebeziumWithSchema}
	}
}

// appendLine appends the feed's newest event, or a progress event, in the feed's format.
func (feed *Feed) appendLine(line []byte, event *Event) []byte {
	if feed.debezium == nil || event.Operation == OperationProgress {
		return event.appendLine(line)
	}
	return feed.debezium.appendLine(line, event)
}

// A Debezium line starts with its cursor, so that a Consumer need not decode it.
const (
	debeziumPrefix = `{"source":{"cursor":"`
	payloadPrefix  = `{"payload":`
)

// maxCachedSchemas bounds debeziumEncoder.tables.
const maxCachedSchemas = 1024

// debeziumEncoder writes the lines of one feed.
type debeziumEncoder struct {
	includesSchema bool
	tables         map[*table.Schema]*debeziumTable
	// unreadable has the confidential columns that the rows of the current event omit.
	unreadable []string
}

// debeziumTable has the parts that all events of one schema version share.
type debeziumTable struct{ sourceFields, schema []byte }

func (encoder *debeziumEncoder) getTable(schema *table.Schema) *debeziumTable {
	if described := encoder.tables[schema]; described != nil {
		return described
	} else if encoder.tables == nil || len(encoder.tables) == maxCachedSchemas {
		encoder.tables = map[*table.Schema]*debeziumTable{}
	}
	var keyNames []string
	for _, id := range schema.PrimaryKey {
		keyNames = append(keyNames, schema.GetColumn(id).Name)
	}
	// Both values have only strings, numbers and booleans.
	encodedNames, _ := json.Marshal(keyNames)
	encodedSchema, _ := json.Marshal(describeEnvelope(schema))
	fields := rowjson.AppendString([]byte(`","connector":"vinterdb","name":"vinterdb","db":`), schema.Database)
	fields = rowjson.AppendString(append(fields, `,"table":`...), schema.Name)
	encoder.tables[schema] = &debeziumTable{append(append(fields, `,"primary_key":`...), encodedNames...), encodedSchema}
	return encoder.tables[schema]
}

var debeziumOperations = map[Operation]byte{OperationInsert: 'c', OperationUpdate: 'u', OperationDelete: 'd', OperationTruncate: 't'}

// appendLine appends nothing for a schema change that keeps the rows, which Debezium does not send with the rows either.
func (encoder *debeziumEncoder) appendLine(line []byte, event *Event) []byte {
	operation, isSnapshot := debeziumOperations[event.Operation], event.Cause == CauseSnapshot
	if operation == 0 {
		return line
	} else if isSnapshot {
		operation = 'r'
	}
	if encoder.includesSchema {
		line = append(line, payloadPrefix...)
	}
	described := encoder.getTable(event.schema)
	line = append(append(append(line, debeziumPrefix...), event.Cursor...), described.sourceFields...)
	line = strconv.AppendInt(append(line, `,"ts_ms":`...), int64(event.timestamp)/1000, 10)
	line = strconv.AppendInt(append(line, `,"ts_us":`...), int64(event.timestamp), 10)
	line = append(strconv.AppendBool(append(line, `,"snapshot":"`...), isSnapshot), '"')
	line = strconv.AppendUint(append(line, `,"height":`...), uint64(event.Height), 10)
	if event.Position != 0 {
		line = strconv.AppendUint(append(line, `,"position":`...), uint64(event.Position), 10)
		line = rowjson.AppendString(append(line, `,"party":`...), event.Party)
		line = rowjson.AppendString(append(line, `,"user":`...), event.User)
		line = append(hex.AppendEncode(append(line, `,"transaction_hash":"`...), event.TransactionHash[:]), '"')
	}
	if event.Imported {
		line = append(line, `,"imported":true`...)
	}
	if len(encoder.unreadable) > 0 {
		names, _ := json.Marshal(encoder.unreadable) // Encoding strings cannot fail.
		line, encoder.unreadable = append(append(line, `,"unreadable":`...), names...), encoder.unreadable[:0]
	}
	line = appendRowOrNull(append(line, `},"before":`...), event.Old)
	line = appendRowOrNull(append(line, `,"after":`...), event.New)
	line = append(append(line, `,"op":"`...), operation)
	// Debezium has the time of processing here. The batch's time keeps the events a function of the ledger.
	line = append(strconv.AppendInt(append(line, `","ts_ms":`...), int64(event.timestamp)/1000, 10), '}')
	if encoder.includesSchema {
		line = append(append(append(line, `,"schema":`...), described.schema...), '}')
	}
	return append(line, '\n')
}

func appendRowOrNull(line, row []byte) []byte {
	if len(row) == 0 {
		return append(line, "null"...)
	}
	return append(line, row...)
}
