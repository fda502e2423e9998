package importer

import (
	"fmt"
	"hash/maphash"
	"slices"
	"sync"

	"github.com/vinterhall/vinterdb/internal/base/delimited"
	"github.com/vinterhall/vinterdb/proof/table"
)

// batchBytes is the approximate memory of the fields in a full recordBatch.
const batchBytes = 256 << 10

// recordBatch holds consecutive records that one goroutine validates.
type recordBatch struct {
	// source is a copy, because converting a value can change its notation.
	source
	initialNotation Notation
	seed            maphash.Seed
	conversion      sync.WaitGroup

	records []record
	// fields and keys back the slices in records.
	fields    []delimited.Field
	keys      []uniqueKey
	byteCount int
}

type record struct {
	line     int
	fields   []delimited.Field
	problems []error
	keys     []uniqueKey
	// assignsPrimaryKey says that an update must overwrite the primary key, because another key may select the row.
	assignsPrimaryKey bool
}

type uniqueKey struct {
	index *table.Index
	hash  uint64
}

func (batch *recordBatch) reset(notation Notation) {
	batch.initialNotation, batch.records, batch.fields, batch.byteCount = notation, batch.records[:0], batch.fields[:0], 0
}

func (batch *recordBatch) addRecord(line int, fields []delimited.Field) (isFull bool) {
	const fieldOverheadBytes = 24
	batch.fields = append(batch.fields, fields...)
	batch.records = append(batch.records, record{line: line, fields: batch.fields[len(batch.fields)-len(fields):]})
	for _, field := range fields {
		batch.byteCount += fieldOverheadBytes + len(field.Text)
	}
	return batch.byteCount >= batchBytes
}

// convertRecords sets the problems and keys of each record, starting from initialNotation.
func (batch *recordBatch) convertRecords() {
	batch.notation, batch.keys = batch.initialNotation, batch.keys[:0]
	row := make([]table.Value, len(batch.schema.Columns))
	updatesBySecondaryKey := batch.options.UpdatesExisting && slices.ContainsFunc(batch.schema.Indexes, func(index table.Index) bool { return index.Unique })
	var encoded []byte
	for recordIndex := range batch.records {
		current, keyCount := &batch.records[recordIndex], len(batch.keys)
		current.problems, current.keys = batch.convertRecord(row, current.line, current.fields), nil
		if len(current.problems) > 0 {
			continue
		}
		for _, index := range batch.uniqueIndexes {
			if hasKey(row, index) {
				encoded = batch.schema.AppendIndexKey(encoded[:0], index, row)
				batch.keys = append(batch.keys, uniqueKey{index: index, hash: maphash.Bytes(batch.seed, encoded) + uint64(index.ID)})
			}
		}
		current.keys = batch.keys[keyCount:]
		current.assignsPrimaryKey = updatesBySecondaryKey && !slices.ContainsFunc(batch.columns, func(ordinal int) bool {
			return row[ordinal].IsNull() && batch.schema.IsPrimaryKeyColumn(batch.schema.Columns[ordinal].ID)
		})
		if len(current.keys) == 0 && batch.options.UpdatesExisting {
			current.problems = []error{fmt.Errorf("line %d has an empty key, so each run of --update would insert it again", current.line)}
		}
	}
}

func hasKey(row []table.Value, index *table.Index) bool {
	return !slices.ContainsFunc(index.Ordinals(), func(ordinal int) bool { return row[ordinal].IsNull() })
}
