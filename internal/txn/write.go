package txn

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"fmt"
	"slices"

	"github.com/vinterhall/vinterdb/internal/base/memorybudget"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/txn/keytext"
	"github.com/vinterhall/vinterdb/proof/table"
)

// bufferedWrite is one operation of the body, with the row that it produces on the snapshot.
type bufferedWrite struct {
	txbody.Write
	dependencies
	table    *tableState
	row      *rowState
	previous *bufferedWrite // the same row's preceding write
	sequence int            // the index in Transaction.writes
	// data is the row after the write, or nil if there is none.
	data []byte
	// inputColumns holds the columns that determine the effect and the result of a deferred operation.
	inputColumns table.ColumnSet
	// uniqueChecks are the unique keys that the write found free.
	uniqueChecks []*rangeRead
	// payloadBytes is what the attachments of the write count toward the size of the transaction.
	payloadBytes int
}

// dependencies describes how a written row derives from the committed row.
type dependencies struct {
	// isReplaced is set after an insert or a delete: nothing of the committed row remains.
	isReplaced bool
	// overwrittenColumns were assigned constants.
	overwrittenColumns table.ColumnSet
	// deferredColumns were assigned by deferred operations, from deferredInputs of the committed row.
	deferredColumns, deferredInputs table.ColumnSet
	// lookups are the other rows from which deferredColumns may derive.
	lookups *lookupRead
}

// resolveColumns returns the columns of the committed row that determine columns of the written row.
func (derived dependencies) resolveColumns(columns table.ColumnSet) table.ColumnSet {
	if columns.Intersects(derived.deferredColumns) {
		return columns&^derived.overwrittenColumns | derived.deferredInputs
	}
	return columns &^ derived.overwrittenColumns
}

// dependsOnSnapshot reports whether columns of the written row derive from the committed row or from a lookup.
func (derived dependencies) dependsOnSnapshot(columns table.ColumnSet) bool {
	return derived.resolveColumns(columns) != 0 || derived.dependsOnLookups(columns)
}

func (derived dependencies) dependsOnLookups(columns table.ColumnSet) bool {
	return derived.lookups != nil && columns.Intersects(derived.deferredColumns)
}

// Insert adds a row. values must be valid for their columns, except that Insert fills in a hidden primary
// key that is NULL. It checks unique keys and CHECK constraints, but not foreign keys or policies.
//
// An insert records no read. If a concurrent transaction takes the key first, replay aborts this one with
// proof.OutcomeDuplicateKey.
func (transaction *Transaction) Insert(schema *table.Schema, values []table.Value) error {
	write, err := transaction.startRowWrite(txbody.Insert, schema, values)
	if err != nil {
		return err
	}
	if write.data != nil {
		transaction.recordRead(write.table, write.row, write.previous, 0)
		return write.newDuplicateKeyError()
	}
	write.data, write.isReplaced = write.Row, true
	return transaction.finishWrite(write, values, table.AllColumns)
}

// Import is Insert under the table's table.ImportGrant.
func (transaction *Transaction) Import(schema *table.Schema, values []table.Value) error {
	err := transaction.Insert(schema, values)
	if err == nil {
		transaction.writes[len(transaction.writes)-1].IsImport = true
	}
	return err
}

// ReadInsertedKeys follows an Insert whose caller would have handled a duplicate, so a concurrent one must be a
// conflict. An autocommit statement needs no such read, because it runs again after either abort.
func (transaction *Transaction) ReadInsertedKeys() {
	if write := transaction.writes[len(transaction.writes)-1]; !transaction.options.IsAutocommit {
		transaction.recordRead(write.table, write.row, write.previous, 0)
		transaction.recordUniqueChecks(write.table)
	}
}

// RequireValidation makes the transaction need a commit even without writes. It is for a statement that matched a row
// and left it unchanged, which it might not have done on a newer snapshot.
func (transaction *Transaction) RequireValidation() { transaction.needsValidation = true }

func (write *bufferedWrite) newDuplicateKeyError() error {
	schema := write.table.schema
	return &DuplicateKeyError{Schema: schema, Index: schema.GetIndex(table.PrimaryIndex), IndexKey: write.Key, PrimaryKey: write.Key, ExistingRow: bytes.Clone(write.data)}
}

// generateHiddenKey returns a key that sorts in insertion order within a node: five bytes of height, three
// of the write's sequence and eight random ones.
func (transaction *Transaction) generateHiddenKey() table.Value {
	key := make([]byte, table.HiddenKeyLength)
	binary.BigEndian.PutUint64(key, uint64(transaction.Height())<<24+uint64(len(transaction.writes)))
	rand.Read(key[8:])
	return table.NewBytes(key)
}

// Update assigns columns of the row at key from values, which must hold a valid value for every column
// that the set may contain. It is a blind write: it records no read, so a caller that derives values or
// an affected-row count from the old row must have read those columns. Checks are as for Insert.
func (transaction *Transaction) Update(schema *table.Schema, key []byte, values []table.Value, columns table.ColumnSet) error {
	write, err := transaction.startExistingRowWrite(txbody.Update, schema, key)
	if err != nil {
		return err
	}
	if !schema.HasExactColumnSets() {
		// The columns that share a bit with an assigned one are rewritten too, with their old values.
		transaction.recordRead(write.table, write.row, write.previous, columns)
	}
	for _, ordinal := range schema.GetIndex(table.PrimaryIndex).Ordinals() {
		if columns.MayContain(schema.Columns[ordinal].ID) {
			if current, err := schema.DecodeValue(write.data, ordinal); err != nil || current != values[ordinal] {
				return transaction.moveRow(write, values, columns)
			}
		}
	}
	if schema.HasConfidentialColumns() {
		if values, columns, err = transaction.sealUpdate(write, values, columns); err != nil {
			return err
		}
	}
	write.Row = transaction.cloneScratch(schema.AppendDelta(transaction.scratchBytes[:0], values, columns))
	if len(write.Row) == 0 {
		transaction.recordRead(write.table, write.row, write.previous, 0)
		return nil
	}
	write.data, _, err = transaction.applyWrite(schema, &write.Write, write.data)
	if err != nil {
		return err
	}
	write.overwrittenColumns |= columns
	write.deferredColumns &^= columns
	return transaction.finishWrite(write, nil, columns)
}

// moveRow changes a row's primary key with a delete and an insert.
func (transaction *Transaction) moveRow(write *bufferedWrite, values []table.Value, columns table.ColumnSet) error {
	schema, moved := write.table.schema, slices.Clone(values)
	transaction.recordRead(write.table, write.row, write.previous, ^columns)
	if err := schema.DecodeColumns(moved, write.data, ^columns); err != nil {
		return err
	}
	savepoint := transaction.Savepoint()
	if err := transaction.Delete(schema, write.Key); err != nil {
		return err
	}
	err := transaction.Insert(schema, moved)
	if err != nil {
		transaction.RollbackTo(savepoint)
	}
	return err
}

// Delete removes the row at key. It records no read.
func (transaction *Transaction) Delete(schema *table.Schema, key []byte) error {
	write, err := transaction.startExistingRowWrite(txbody.Delete, schema, key)
	if err != nil {
		return err
	}
	write.data, write.isReplaced = nil, true
	return transaction.finishWrite(write, nil, table.AllColumns)
}

// startWrite returns a write that is not yet buffered and whose data is still the current row.
func (transaction *Transaction) startWrite(kind txbody.WriteKind, schema *table.Schema, key []byte) (*bufferedWrite, error) {
	if transaction.rowBytes > MaxRowMemoryBytes {
		return nil, fmt.Errorf("%w: the old and new versions of its rows exceed %d bytes", ErrTransactionTooLarge, MaxRowMemoryBytes)
	}
	if err := transaction.reserveWriteMemory(0); err != nil {
		return nil, err
	}
	accessed, row, err := transaction.loadRow(schema, key)
	if err != nil {
		return nil, err
	}
	write := transaction.bufferedWrites.allocateValue(bufferedWrite{
		Write: txbody.Write{Kind: kind, Key: row.key}, table: accessed, row: row, previous: row.lastWrite, data: row.getData(),
	})
	if write.previous != nil {
		write.dependencies = write.previous.dependencies
	}
	return write, nil
}

func (transaction *Transaction) reserveWriteMemory(addedBytes int) error {
	size := transaction.estimateMemory() + int64(addedBytes)
	if transaction.memory.GrowTo(size) {
		return nil
	}
	limit := transaction.memory.Pool.Limit
	if size > limit { // No retry can succeed.
		return fmt.Errorf("%w: the old and new versions of its rows exceed the node's SQL pool of %d bytes", ErrTransactionTooLarge, limit)
	}
	// Only growing to the limit shows whether the transaction fits, so the others do not stop one that holds most of the pool.
	if half := limit / 2; size > half && transaction.memory.GrowBeyondLimit(size, half) {
		return nil
	}
	return fmt.Errorf("%w: the open transactions hold more than %d bytes of rows", ErrOverloaded, limit)
}

func (transaction *Transaction) startExistingRowWrite(kind txbody.WriteKind, schema *table.Schema, key []byte) (*bufferedWrite, error) {
	write, err := transaction.startWrite(kind, schema, key)
	if err == nil && write.data == nil {
		transaction.recordRead(write.table, write.row, write.previous, 0)
		return nil, fmt.Errorf("%w: table %s, key %s", ErrRowNotFound, schema.QualifiedName(), keytext.NewPrimaryKey(schema, key))
	}
	return write, err
}

// startRowWrite starts a write that carries a whole row.
func (transaction *Transaction) startRowWrite(kind txbody.WriteKind, schema *table.Schema, values []table.Value) (*bufferedWrite, error) {
	if ordinal := schema.GetIndex(table.PrimaryIndex).Ordinals()[0]; schema.Columns[ordinal].Hidden && values[ordinal].IsNull() {
		values[ordinal] = transaction.generateHiddenKey()
	}
	transaction.scratchBytes = schema.AppendPrimaryKey(slices.Grow(transaction.scratchBytes[:0], initialScratchBytes), values)
	if err := checkKeyLength(schema, schema.GetIndex(table.PrimaryIndex), transaction.scratchBytes); err != nil {
		return nil, err
	}
	write, err := transaction.startWrite(kind, schema, transaction.scratchBytes)
	if err == nil && schema.HasConfidentialColumns() && write.data == nil {
		values, err = transaction.sealInsert(write, values)
	}
	if err == nil {
		write.Row = transaction.cloneScratch(schema.AppendRow(transaction.scratchBytes[:0], values))
	}
	return write, err
}

const initialScratchBytes = 256

// cloneScratch returns a copy of content, which was appended to scratchBytes, and keeps the grown buffer unless it is large.
func (transaction *Transaction) cloneScratch(content []byte) []byte {
	if cap(content) <= maxPooledBodyBytes {
		transaction.scratchBytes = content
	}
	return bytes.Clone(content)
}

// finishWrite checks the constraints on the assigned columns and the limits, then buffers the write.
// values is the decoded write.data, or nil.
func (transaction *Transaction) finishWrite(write *bufferedWrite, values []table.Value, assigned table.ColumnSet) error {
	if write.data != nil && assigned != 0 {
		if err := transaction.checkConstraints(write, values, assigned); err != nil {
			// The caller can observe the error, which may depend on any column.
			transaction.recordRead(write.table, write.row, write.previous, table.AllColumns)
			return err
		}
	}
	limits, size := transaction.options.Limits, write.estimateSize()
	if len(transaction.writes) >= limits.MaxTransactionWrites {
		return fmt.Errorf("%w: more than %d writes", ErrTransactionTooLarge, limits.MaxTransactionWrites)
	}
	if size+transaction.reservedBytes > transaction.GetFreeBytes() {
		return fmt.Errorf("%w: more than %d bytes", ErrTransactionTooLarge, limits.MaxTransactionBytes)
	}
	if err := transaction.reserveWriteMemory(write.countHeldBytes()); err != nil {
		return err
	}
	accessed := write.table
	if write.row.getData() != nil && hasUniqueIndexOn(accessed.schema, assigned) {
		transaction.recordUniqueChecks(accessed)
	}
	accessed.uniqueChecks = append(accessed.uniqueChecks, write.uniqueChecks...)
	if accessed.isFullyRead && accessed.findRow(write.Key) == nil {
		// Coalescing the reads dropped the row while this write was being prepared.
		accessed.addRow(write.row)
		transaction.rowBytes += len(write.Key) + len(write.row.base)
	}
	write.sequence, write.row.lastWrite = len(transaction.writes), write
	transaction.writes, accessed.writes = append(transaction.writes, write), append(accessed.writes, write)
	transaction.writeBytes += size
	transaction.rowBytes += write.countHeldBytes()
	return nil
}

// ReserveBytes keeps later writes from using size bytes of the body. It replaces the previous reservation.
func (transaction *Transaction) ReserveBytes(size int) { transaction.reservedBytes = size }

// GetFreeBytes returns the bytes of the body that the writes leave, including the reserved ones.
func (transaction *Transaction) GetFreeBytes() int {
	return transaction.options.Limits.MaxTransactionBytes - transaction.writeBytes
}

// countHeldBytes includes the plaintext and the ciphertext of each payload.
func (write *bufferedWrite) countHeldBytes() int { return len(write.data) + 2*write.payloadBytes }

func (write *bufferedWrite) estimateSize() int {
	size := operationOverhead + len(write.Row) + len(write.Condition) + write.payloadBytes
	if write.Source != nil {
		size += write.Source.ComputeEncodedSize()
	}
	if write.Kind.HasKey() {
		size += len(write.Key)
	}
	for _, assignment := range write.Assignments {
		size += 4 + len(assignment.Expression)
	}
	return size
}

// Savepoint marks a state of the write buffer. It holds no resources.
type Savepoint struct {
	writeCount, commandCount int
	needsValidation          bool
}

// Savepoint returns the current state of the write buffer.
func (transaction *Transaction) Savepoint() Savepoint {
	return Savepoint{len(transaction.writes), len(transaction.commands), transaction.needsValidation}
}

// RollbackTo discards the writes after savepoint. Later savepoints and all open iterators become invalid.
//
// Reads and locks stay, because the caller has seen their results. For the same reason, what a discarded
// write revealed becomes a read: whether its row existed, that its constraints held, and the inputs of a
// deferred operation.
func (transaction *Transaction) RollbackTo(savepoint Savepoint) {
	transaction.needsValidation = savepoint.needsValidation
	transaction.commands = transaction.commands[:min(savepoint.commandCount, len(transaction.commands))]
	for _, write := range transaction.writes[min(savepoint.writeCount, len(transaction.writes)):] {
		transaction.recordUniqueChecks(write.table)
	}
	undoneBaseBytes := 0
	for len(transaction.writes) > savepoint.writeCount {
		write := transaction.removeLastWrite()
		if write.previous == nil {
			undoneBaseBytes += len(write.row.base)
		}
		if schema := write.table.schema; len(schema.Checks) > 0 || schema.Policy.HasChecks() || schema.Policy.UpdateColumns.Restricted {
			write.inputColumns = table.AllColumns
		}
		transaction.recordRead(write.table, write.row, write.previous, write.inputColumns)
		transaction.recordLookups(write.lookups)
	}
	transaction.releaseUnbufferedRows()
	transaction.dropUnbufferedPayloads()
	if undoneBaseBytes > memorybudget.UncountedBytes {
		transaction.releaseBaseRows()
	}
	transaction.memory.ShrinkTo(max(transaction.estimateMemory(), 0))
}

// releaseBaseRows drops the committed rows that no write needs, if no read needs them either or they take a large share of the pool.
func (transaction *Transaction) releaseBaseRows() {
	const largeShareDivisor = 4
	for _, accessed := range transaction.tables {
		unwrittenBytes := int64(0)
		for _, row := range accessed.rows {
			if row.lastWrite == nil {
				unwrittenBytes += int64(len(row.base))
			}
		}
		if pool := transaction.memory.Pool; accessed.isFullyRead {
			transaction.dropUnwrittenRows(accessed)
		} else if pool != nil && unwrittenBytes > pool.Limit/largeShareDivisor {
			transaction.coalesceReads(accessed)
		}
	}
}

// releaseUnbufferedRows keeps the arena from retaining the rows of undone and failed writes, which no reservation covers.
func (transaction *Transaction) releaseUnbufferedRows() {
	if transaction.workspace == nil {
		return
	}
	for index := range transaction.bufferedWrites.usedCount {
		write := &transaction.bufferedWrites.values[index]
		if write.sequence >= len(transaction.writes) || transaction.writes[write.sequence] != write {
			write.Row, write.data = nil, nil
		}
	}
}

func (transaction *Transaction) removeLastWrite() *bufferedWrite {
	write := transaction.writes[len(transaction.writes)-1]
	accessed := write.table
	transaction.writes, accessed.writes = removeLast(transaction.writes), removeLast(accessed.writes)
	transaction.writeBytes -= write.estimateSize()
	transaction.rowBytes -= write.countHeldBytes()
	write.row.lastWrite = write.previous
	if keys := accessed.insertedKeys; keys != nil {
		keys.writeCount = min(keys.writeCount, len(accessed.writes))
	}
	for _, index := range accessed.indexes {
		index.truncateWrites(len(accessed.writes))
	}
	return write
}

func removeLast(writes []*bufferedWrite) []*bufferedWrite {
	return slices.Delete(writes, len(writes)-1, len(writes))
}
