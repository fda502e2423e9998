package txn

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

// checkConstraints reports on the snapshot what replay would reject, so that the statement fails instead
// of the commit. Replay checks again at the ledger position, so a check that passes records no read.
func (transaction *Transaction) checkConstraints(write *bufferedWrite, values []table.Value, assigned table.ColumnSet) error {
	schema := write.table.schema
	if limit := transaction.options.Limits.MaxRowBytes; transaction.measureStoredRow(write) > limit {
		return fmt.Errorf("%w: %d bytes in table %s exceed the limit of %d", ErrRowTooLarge, transaction.measureStoredRow(write), schema.QualifiedName(), limit)
	}
	if len(schema.Checks) == 0 && !isIndexed(schema, assigned) {
		return nil
	}
	if values == nil {
		values, _, _ = transaction.getScratchRows(schema)
		if err := schema.DecodeRow(values, write.data); err != nil {
			return err
		}
	}
	if err := transaction.EvaluateChecks(schema, values); err != nil {
		return err
	}
	for position := range schema.Indexes {
		index := &schema.Indexes[position]
		if !index.ColumnSet().Intersects(assigned) {
			continue
		}
		transaction.scratchBytes = schema.AppendIndexKey(transaction.scratchBytes[:0], index, values)
		if err := checkKeyLength(schema, index, transaction.scratchBytes); err != nil {
			return err
		}
		if index.Unique && index.HasNull(values) {
			transaction.recordNullKey(write, index, values)
		} else if index.Unique && write.Kind != txbody.Replace {
			if err := transaction.checkUniqueKey(write, index, transaction.scratchBytes); err != nil {
				return err
			}
		}
	}
	return nil
}

// recordNullKey records that a NULL exempts the write from a unique check. Otherwise a concurrent transaction
// could replace the NULL, and so give the row a key that nobody has checked at this point of the transaction.
func (transaction *Transaction) recordNullKey(write *bufferedWrite, index *table.Index, values []table.Value) {
	var nullColumns table.ColumnSet
	for position, ordinal := range index.Ordinals() {
		if values[ordinal].IsNull() {
			nullColumns = nullColumns.With(index.Columns[position])
		}
	}
	if write.dependsOnSnapshot(nullColumns) {
		transaction.recordRead(write.table, write.row, write, nullColumns)
	}
}

func isIndexed(schema *table.Schema, columns table.ColumnSet) bool {
	for position := range schema.Indexes {
		if schema.Indexes[position].ColumnSet().Intersects(columns) {
			return true
		}
	}
	return false
}

func checkKeyLength(schema *table.Schema, index *table.Index, key []byte) error {
	if len(key) > table.MaxKeyLength {
		return fmt.Errorf("%w: %d bytes for %s.%s exceed the limit of %d", ErrKeyTooLong, len(key), schema.Name, index.Name, table.MaxKeyLength)
	}
	return nil
}

// EvaluateChecks applies the enforced CHECK constraints of schema to values.
func (transaction *Transaction) EvaluateChecks(schema *table.Schema, values []table.Value) error {
	return EvaluateChecks(&transaction.evaluator, schema, values)
}

// EvaluateChecks is the method of that name for a row outside any transaction.
func EvaluateChecks(evaluator *expr.Evaluator, schema *table.Schema, values []table.Value) error {
	evaluator.Row, evaluator.Proposed = values, nil
	for position := range schema.Checks {
		check := &schema.Checks[position]
		if check.NotEnforced {
			continue
		}
		result, err := evaluator.EvaluateEncoded(check.Expression, schema)
		if err != nil {
			return fmt.Errorf("check constraint %q: %w", check.Name, err)
		}
		if expr.IsFalse(result) {
			return &CheckError{Schema: schema, Check: check}
		}
	}
	return nil
}

func (transaction *Transaction) checkUniqueKey(write *bufferedWrite, index *table.Index, key []byte) error {
	schema, end := write.table.schema, table.AppendPrefixEnd(key)
	if write.table.excludesInsertedKey(index.ID, key) && transaction.snapshot.ExcludesUniqueKey(schema.ID, index, key) {
		end = bytes.Clone(end)
		write.uniqueChecks = append(write.uniqueChecks, &rangeRead{Range: txbody.Range{Index: index.ID, Lower: slices.Clip(end[:len(key)]), Upper: end}})
		return nil
	}
	iterator := transaction.openIterator(write.table, schema, index.ID, key, end, false)
	defer iterator.Close()
	for iterator.Next() {
		if existingKey := iterator.Key(); !bytes.Equal(existingKey, write.Key) {
			existingRow, err := transaction.Get(schema, existingKey, index.ColumnSet())
			if err != nil {
				return err
			}
			return &DuplicateKeyError{Schema: schema, Index: index, IndexKey: bytes.Clone(key), PrimaryKey: existingKey, ExistingRow: bytes.Clone(existingRow)}
		}
	}
	write.uniqueChecks = append(write.uniqueChecks, new(iterator.read))
	return iterator.Err()
}

// recordUniqueChecks turns the table's unique checks into reads. Replay checks only the keys that rows have
// at the end of the transaction. That covers the earlier checks as long as no key is removed, whether the
// transaction's own or one that a concurrent transaction has put into a row that this one overwrites.
func (transaction *Transaction) recordUniqueChecks(accessed *tableState) {
	for _, read := range accessed.uniqueChecks {
		transaction.resolveMembership(accessed, accessed.getWriteIndex(accessed.schema.GetIndex(read.Index)))
		transaction.recordRange(accessed, read)
	}
	accessed.uniqueChecks = nil
}

func hasUniqueIndexOn(schema *table.Schema, columns table.ColumnSet) bool {
	return slices.ContainsFunc(schema.Indexes, func(index table.Index) bool { return index.Unique && index.ColumnSet().Intersects(columns) })
}
