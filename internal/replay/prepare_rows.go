package replay

import (
	"sync"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// minRowsPerWorker is about 200 µs of work.
const minRowsPerWorker = 1024

func computeChunkLength(rowCount, workerCount int) int {
	return max(minRowsPerWorker, 1+rowCount/workerCount)
}

// rowResolver validates inserted rows and derives their keys before the serial stage. It assumes
// a catalog, and execution uses its results only under that same catalog.
type rowResolver struct {
	keys                   arena
	derivedRows            txbody.Slab[derivedRow]
	values                 []table.Value
	keyBuffer, entryBuffer []byte
}

// resolveBody sets the Key of valid rows, which have none in their encoding, and body.derivedRows. This is not metered, so it
// stops at the first invalid row, at which the transaction aborts.
func (resolver *rowResolver) resolveBody(body *preparedBody, assumed *catalog.Catalog, workerCount int) {
	_, writeCount := body.CountOperations()
	body.derivedRows = resolver.derivedRows.Allocate(writeCount)
	remaining := body.derivedRows
	for i := range body.Tables {
		access := &body.Tables[i]
		written, derived := assumed.GetTable(access.ID), remaining
		remaining = remaining[len(access.Writes):]
		switch {
		case written == nil || written.Schema.Version != access.SchemaVersion:
		case workerCount == 1 || len(access.Writes) < 2*minRowsPerWorker:
			if !resolver.resolveWrites(written.Schema, access.Writes, derived) {
				return
			}
		default:
			var workers sync.WaitGroup
			for start, length := 0, computeChunkLength(len(access.Writes), workerCount); start < len(access.Writes); start += length {
				workers.Go(func() {
					new(rowResolver).resolveWrites(written.Schema, access.Writes[start:min(start+length, len(access.Writes))], derived[start:])
				})
			}
			workers.Wait()
		}
	}
}

// A collation can expand text. This limit keeps the memory of waiting batches proportional to their size.
const maxKeyBytesPerRowByte = 4

func (resolver *rowResolver) resolveWrites(schema *table.Schema, writes []txbody.Write, derived []derivedRow) (isValid bool) {
	values := resizeValues(&resolver.values, schema)
	for i := range writes {
		write := &writes[i]
		if write.Kind.HasKey() || write.Source != nil {
			continue
		}
		if schema.ValidateRow(values, write.Row) != nil {
			return false
		}
		resolver.keyBuffer = schema.AppendPrimaryKey(resolver.keyBuffer[:0], values)
		if len(resolver.keyBuffer) <= maxKeyBytesPerRowByte*len(write.Row) {
			write.Key = resolver.keys.copyBytes(resolver.keyBuffer)
			resolver.deriveRow(&derived[i], schema, write, values)
		}
	}
	return true
}

// maxDerivedColumns bounds the columns of all secondary indexes of a derivedRow.
const maxDerivedColumns = 16

// derivedRow has what the serial stage and the commit would derive from an inserted row, each by parsing it again. It affects no
// result. schema is nil if it has nothing.
type derivedRow struct {
	schema  *table.Schema
	entries state.RowEntries
	// collatedBytes has, for each index, the text of its columns whose collation has expansions.
	collatedBytes [maxDerivedColumns]uint16
	// nullIndexes has a bit for each index with a NULL.
	nullIndexes uint16
	// absentIndexes has a bit for each unique index in which state.Store.FindUniqueKeyAbsence returned absenceHeight for the row's key.
	absentIndexes uint16
	absenceHeight proof.Height
}

// deriveRow leaves out the rows whose entries could be expensive or too long.
func (resolver *rowResolver) deriveRow(target *derivedRow, schema *table.Schema, write *txbody.Write, values []table.Value) {
	if len(schema.Indexes) == 0 && len(schema.ForeignKeys) == 0 || len(schema.Indexes) > maxDerivedColumns {
		return
	}
	derived, columnCount, inputBytes := derivedRow{schema: schema}, 0, 0
	for position := range schema.Indexes {
		inputBytes += len(write.Key)
		for _, ordinal := range schema.Indexes[position].Ordinals() {
			value := &values[ordinal]
			columnCount, inputBytes = columnCount+1, inputBytes+len(value.Text())
			if value.IsNull() {
				derived.nullIndexes |= 1 << position
			} else if schema.Columns[ordinal].Type.Collation.HasExpansions() {
				derived.collatedBytes[position] += uint16(len(value.Text()))
			}
		}
	}
	maxBytes := min(table.MaxKeyLength, maxKeyBytesPerRowByte*len(write.Row)+typicalEntryBytes)
	if columnCount > maxDerivedColumns || inputBytes > maxBytes {
		return
	}
	if resolver.entryBuffer = state.BuildRowEntries(resolver.entryBuffer, schema, write.Key, values); len(resolver.entryBuffer) <= maxBytes {
		derived.entries = resolver.keys.copyBytes(resolver.entryBuffer)
		*target = derived
	}
}

// findPrefix returns the value of encodePrefix and the length of the text that it would collate, or nil if those are not known.
func (derived *derivedRow) findPrefix(prefix indexPrefix, primaryKey []byte) (value []byte, collatedBytes int) {
	if derived == nil || derived.schema != prefix.schema {
		return nil, 0
	}
	for position := range prefix.schema.Indexes {
		if &prefix.schema.Indexes[position] != prefix.index || derived.nullIndexes&(1<<position) != 0 {
			continue
		}
		entry := derived.entries.GetEntry(position)
		if length := len(entry) - len(primaryKey); prefix.columnCount == len(prefix.index.Columns) {
			return entry[:length:length], int(derived.collatedBytes[position])
		} else if derived.collatedBytes[position] == 0 {
			value, _, _ = table.SplitKey(entry, prefix.columnCount) // The entry is valid.
		}
	}
	return value, 0
}

// findAbsences saves the serial stage the filters of the unique indexes, which are seldom in the CPU cache.
func (derived *derivedRow) findAbsences(store *state.Store, primaryKey []byte) {
	for position := range derived.schema.Indexes {
		index := &derived.schema.Indexes[position]
		if !index.Unique || derived.nullIndexes&(1<<position) != 0 {
			continue
		}
		key, _ := derived.findPrefix(newFullPrefix(derived.schema, index), primaryKey)
		if height := store.FindUniqueKeyAbsence(derived.schema.ID, index, key); height != 0 && (derived.absentIndexes == 0 || height == derived.absenceHeight) {
			derived.absentIndexes, derived.absenceHeight = derived.absentIndexes|1<<position, height
		}
	}
}

// getAbsenceHeight returns 0 unless findAbsences has a result for index. It accepts a nil receiver.
func (derived *derivedRow) getAbsenceHeight(index *table.Index) proof.Height {
	for position := 0; derived != nil && derived.absentIndexes>>position != 0; position++ {
		if &derived.schema.Indexes[position] == index && derived.absentIndexes&(1<<position) != 0 {
			return derived.absenceHeight
		}
	}
	return 0
}

// hasKey reports whether write.Key is the write's primary key, and its row, if it has a whole one, is valid.
func (executor *executor) hasKey(write *txbody.Write) bool {
	return write.Kind.HasKey() || write.Key != nil && executor.catalog.GetDefinitions() == executor.assumedCatalog
}
