package temporary

import (
	"cmp"
	"context"
	"encoding/binary"
	"fmt"
	"math"
	"slices"

	"github.com/tidwall/btree"

	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Table has the rows of one temporary table, in the encodings of a shared one. A write that fails changes nothing.
type Table struct {
	Schema *table.Schema

	store                      *Store
	foldedDatabase, foldedName string
	// indexes follows Schema.ListIndexes, and is nil after the table's removal. The primary index maps keys to rows, and
	// the others map entries to primary keys.
	indexes           []btree.Map[string, string]
	usedBytes         int64
	nextAutoIncrement uint64
	lastHiddenKey     uint64
	evaluator         expr.Evaluator
	scratch           []byte
}

func newTable(store *Store, schema *table.Schema, nextAutoIncrement uint64) *Table {
	return &Table{
		Schema: schema, store: store, foldedDatabase: table.FoldName(schema.Database), foldedName: table.FoldName(schema.Name),
		indexes: make([]btree.Map[string, string], len(schema.ListIndexes())), nextAutoIncrement: max(nextAutoIncrement, 1),
	}
}

func viewBytes(text string) []byte { return table.NewString(text).Bytes() }

func viewText(content []byte) string { return table.NewBytes(content).Text() }

// CountRows includes the writes of the open transaction.
func (stored *Table) CountRows() uint64 { return uint64(stored.indexes[0].Len()) }

// GetRow returns the immutable encoded row with a primary key, or nil.
func (stored *Table) GetRow(key []byte) []byte {
	if row, exists := stored.indexes[0].Get(viewText(key)); exists {
		return viewBytes(row)
	}
	return nil
}

// VisitRows calls visit with the immutable primary key and row of each entry in bounds, until it returns false. visit must not write.
func (stored *Table) VisitRows(bounds state.Range, visit func(key, row []byte) bool) {
	position := slices.IndexFunc(stored.Schema.ListIndexes(), func(index *table.Index) bool { return index.ID == bounds.Index })
	entries, lower, upper := &stored.indexes[position], viewText(bounds.Lower), viewText(bounds.Upper)
	visitEntry := func(entry, value string) bool {
		switch {
		case entry < lower:
			return false
		case upper != "" && entry >= upper:
			return bounds.IsReverse // Descend starts at upper itself.
		case position == 0:
			return visit(viewBytes(entry), viewBytes(value))
		}
		return visit(viewBytes(value), stored.GetRow(viewBytes(value)))
	}
	switch {
	case !bounds.IsReverse:
		entries.Ascend(lower, visitEntry)
	case upper == "":
		entries.Reverse(visitEntry)
	default:
		entries.Descend(upper, visitEntry)
	}
}

// Insert adds a row whose values are valid for their columns. It fills in a hidden primary key.
func (stored *Table) Insert(values []table.Value) error {
	if schema := stored.Schema; schema.HasHiddenPrimaryKey() {
		key := make([]byte, table.HiddenKeyLength)
		stored.lastHiddenKey++
		binary.BigEndian.PutUint64(key, stored.lastHiddenKey)
		values[schema.GetOrdinal(schema.PrimaryKey[0])] = table.NewBytes(key)
	}
	return stored.replaceRow("", values)
}

// Update assigns columns of the row at key from values.
func (stored *Table) Update(key []byte, values []table.Value, columns table.ColumnSet) error {
	row := stored.GetRow(key)
	if row == nil {
		return txn.ErrRowNotFound
	}
	merged := make([]table.Value, len(values))
	if err := stored.Schema.DecodeRow(merged, row); err != nil {
		return err
	}
	for ordinal := range merged {
		if columns.MayContain(stored.Schema.Columns[ordinal].ID) {
			merged[ordinal] = values[ordinal]
		}
	}
	return stored.replaceRow(string(key), merged)
}

// Delete removes the row at key. It succeeds even if the memory is exhausted.
func (stored *Table) Delete(key []byte) error {
	if stored.GetRow(key) == nil {
		return txn.ErrRowNotFound
	}
	stored.writeRow(string(key), "")
	return nil
}

// replaceRow writes values in place of the row at oldKey, or as a new row if that is empty.
func (stored *Table) replaceRow(oldKey string, values []table.Value) error {
	schema := stored.Schema
	size := 2 * undoOverhead
	for _, index := range schema.ListIndexes() {
		stored.scratch = schema.AppendIndexKey(stored.scratch[:0], index, values)
		if err := stored.checkKey(index, stored.scratch, oldKey, index.Unique && !index.HasNull(values)); err != nil {
			return err
		} else if index.ID == table.PrimaryIndex { // As in a shared table, only a duplicate primary key precedes a failed check.
			if err := txn.EvaluateChecks(&stored.evaluator, schema, values); err != nil {
				return err
			}
		}
		size += entryOverhead + len(stored.scratch)
	}
	encoded := schema.AppendPrimaryKey(stored.scratch[:0], values)
	keyLength := len(encoded)
	encoded = schema.AppendRow(encoded, values)
	if cap(encoded) <= table.MaxKeyLength {
		stored.scratch = encoded
	}
	if err := stored.store.reserveBytes(stored, size+len(encoded)+len(stored.indexes)*keyLength); err != nil {
		return err
	}
	content := string(encoded)
	if oldKey != "" && oldKey != content[:keyLength] {
		stored.writeRow(oldKey, "")
	}
	stored.writeRow(content[:keyLength], content[keyLength:])
	return nil
}

// checkKey takes the key of a new row in index. The row at ownKey is no duplicate.
func (stored *Table) checkKey(index *table.Index, indexKey []byte, ownKey string, isUnique bool) (err error) {
	if len(indexKey) > table.MaxKeyLength {
		return fmt.Errorf("%w: %d bytes for %s.%s exceed the limit of %d", txn.ErrKeyTooLong, len(indexKey), stored.Schema.Name, index.Name, table.MaxKeyLength)
	}
	checkRow := func(key, row []byte) bool {
		if row != nil && viewText(key) != ownKey {
			err = &txn.DuplicateKeyError{Schema: stored.Schema, Index: index, IndexKey: slices.Clone(indexKey), PrimaryKey: slices.Clone(key), ExistingRow: row}
		}
		return false
	}
	if index.ID == table.PrimaryIndex {
		checkRow(indexKey, stored.GetRow(indexKey))
	} else if isUnique {
		stored.VisitRows(state.Range{Index: index.ID, Lower: indexKey, Upper: table.AppendPrefixEnd(slices.Clone(indexKey))}, checkRow)
	}
	return err
}

// writeRow is storeRow with a record in the undo log.
func (stored *Table) writeRow(key, row string) {
	store, oldRow := stored.store, stored.storeRow(key, row)
	store.undoLog = append(store.undoLog, undoRecord{stored, key, oldRow})
	store.usedBytes += int64(undoOverhead + len(key) + len(oldRow))
}

// storeRow changes all indexes, and returns the previous row. An absent row is empty.
func (stored *Table) storeRow(key, row string) (oldRow string) {
	// The tree keeps the key of a replaced entry, which would retain the allocation that it shares with the old row.
	oldRow, existed := stored.indexes[0].Delete(key)
	if existed {
		stored.addBytes(-entryOverhead - len(key) - len(oldRow))
	}
	if row != "" {
		stored.indexes[0].Load(key, row)
		stored.addBytes(entryOverhead + len(key) + len(row))
	}
	for position := 1; position < len(stored.indexes); position++ {
		if existed {
			entry := stored.buildEntry(position, key, oldRow)
			stored.indexes[position].Delete(entry)
			stored.addBytes(-entryOverhead - len(entry))
		}
		if row != "" {
			entry := stored.buildEntry(position, key, row)
			stored.indexes[position].Set(entry, key)
			stored.addBytes(entryOverhead + len(entry))
		}
	}
	return oldRow
}

func (stored *Table) buildEntry(position int, key, row string) string {
	schema := stored.Schema
	entry, err := schema.AppendIndexEntry(nil, schema.ListIndexes()[position], viewBytes(key), viewBytes(row))
	if err != nil {
		panic(fmt.Sprintf("temporary table %s cannot decode a row that it has encoded: %v", schema.Name, err))
	}
	return viewText(entry)
}

func (stored *Table) addBytes(size int) {
	stored.usedBytes += int64(size)
	stored.store.usedBytes += int64(size)
}

// AllocateAutoIncrement implements dml.AutoIncrementAllocator.
func (stored *Table) AllocateAutoIncrement(_ context.Context, _ table.ID, count uint64) (first uint64, _ error) {
	first = stored.nextAutoIncrement
	stored.nextAutoIncrement += min(count, math.MaxUint64-first)
	return first, nil
}

// ObserveAutoIncrement implements dml.AutoIncrementAllocator.
func (stored *Table) ObserveAutoIncrement(_ context.Context, _ table.ID, value uint64) error {
	stored.nextAutoIncrement = max(stored.nextAutoIncrement, value+1)
	return nil
}

// ChangeIndexes gives the table a schema that differs only in its secondary indexes. The store's undo log must be empty.
// After an error the table is unchanged.
func (stored *Table) ChangeIndexes(ctx context.Context, schema *table.Schema) (err error) {
	rebuilt := newTable(stored.store, schema, stored.nextAutoIncrement)
	rebuilt.indexes[0] = stored.indexes[0]
	values := make([]table.Value, len(schema.Columns))
	stored.indexes[0].Scan(func(key, row string) bool {
		err = cmp.Or(ctx.Err(), schema.DecodeRow(values, viewBytes(row)))
		for position := 1; position < len(rebuilt.indexes) && err == nil; position++ {
			index, entry := schema.ListIndexes()[position], rebuilt.buildEntry(position, key, row)
			err = cmp.Or(rebuilt.checkKey(index, viewBytes(entry[:len(entry)-len(key)]), key, index.Unique && !index.HasNull(values)),
				stored.store.reserveBytes(stored, entryOverhead+len(entry)))
			rebuilt.indexes[position].Set(entry, key)
			rebuilt.addBytes(entryOverhead + len(entry))
		}
		return err == nil
	})
	if err != nil {
		rebuilt.addBytes(-int(rebuilt.usedBytes))
	} else {
		for position := 1; position < len(stored.indexes); position++ {
			stored.indexes[position].Scan(func(entry, _ string) bool {
				stored.addBytes(-entryOverhead - len(entry))
				return true
			})
		}
		stored.Schema, stored.indexes, stored.usedBytes = schema, rebuilt.indexes, stored.usedBytes+rebuilt.usedBytes
	}
	stored.store.memory.ShrinkTo(stored.store.usedBytes)
	return err
}
