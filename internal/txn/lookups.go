package txn

import (
	"errors"

	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

// ErrNotDeferrable means that replay could not evaluate an operation as the transaction would. The caller rolls the
// statement back and runs it with ordinary reads and writes.
var ErrNotDeferrable = errors.New("the operation cannot be deferred")

// Lookup finds a row by a whole primary or unique key without prefixes, at the transaction's ledger position.
// It records no read unless the transaction later observes a value that derives from it.
type Lookup struct {
	Schema *table.Schema
	Index  table.IndexID
	// Key has an expression for each column of the index. It may use the written row and earlier lookups.
	Key []expr.Node
	// Columns take the next slots of expr.NewLookupValue.
	Columns []table.ColumnID
	// IsRequired gives the write txbody.EffectNotMatched if there is no row. Otherwise the values are NULL.
	IsRequired bool
	// IsLocked and IsShareLocked are set by FOR UPDATE and FOR SHARE. They apply to the row that the snapshot has.
	IsLocked, IsShareLocked bool
}

// WithLookups returns a copy whose expressions may use the columns of lookups. initializers compute columns
// outside the primary key of a row that the operation inserts.
func (operation *Operation) WithLookups(lookups []Lookup, initializers []Assignment) *Operation {
	extended := *operation
	extended.lookups, extended.initializers = lookups, initializers
	for _, lookup := range lookups {
		for index := range lookup.Key {
			extended.inputColumns |= lookup.Key[index].CollectColumns()
		}
	}
	for _, initializer := range initializers {
		extended.initializedColumns = extended.initializedColumns.With(initializer.Column.ID)
	}
	return &extended
}

func (operation *Operation) encodeSource(write *txbody.Write, encodeExpression func(*expr.Node) []byte) {
	write.Source = &txbody.Source{Initializers: encodeAssignments(operation.initializers, encodeExpression)}
	if !write.Kind.HasKey() {
		write.Source.Filter, write.Condition = write.Condition, nil
	}
	for _, lookup := range operation.lookups {
		encoded := txbody.Lookup{Table: lookup.Schema.ID, Index: lookup.Index, Columns: lookup.Columns, IsRequired: lookup.IsRequired}
		for index := range lookup.Key {
			encoded.Key = append(encoded.Key, encodeExpression(&lookup.Key[index]))
		}
		write.Source.Lookups = append(write.Source.Lookups, encoded)
	}
}

func (transaction *Transaction) checkLookups(operation *Operation) error {
	valueCount := 0
	for _, lookup := range operation.lookups {
		accessed, err := transaction.getTable(lookup.Schema)
		if err != nil {
			return err
		}
		valueCount += len(lookup.Columns)
		// A lookup in replay does not see the transaction's own writes.
		if len(accessed.writes) > 0 || len(operation.lookups) > txbody.MaxLookups || valueCount > expr.MaxLookupValues {
			return ErrNotDeferrable
		}
	}
	return nil
}

// evaluateSource runs the lookups of write on the snapshot, and sets the final Row of resolved.
func (transaction *Transaction) evaluateSource(write *bufferedWrite, resolved *txbody.Write, lookups []Lookup) (isMatched bool, err error) {
	// Refresh does not repeat lookups.
	transaction.isPinned = true
	schema, row := write.table.schema, write.Row
	if write.Kind.HasKey() {
		row = write.data
	}
	if row == nil {
		return false, nil
	}
	values, _, _ := transaction.getScratchRows(schema)
	if err := schema.DecodeRow(values, row); err != nil {
		return false, err
	}
	isMatched, err = write.Source.Evaluate(&transaction.evaluator, &snapshotFinder{transaction: transaction, write: write, remaining: lookups}, schema, values)
	if isMatched && !write.Kind.HasKey() {
		resolved.Row = schema.AppendRow(nil, values)
	}
	return isMatched, err
}

// lookupRead is an element of an immutable list of reads that are not recorded yet. One of row and scan is set.
type lookupRead struct {
	table    *tableState
	row      *rowState
	scan     *rangeRead
	columns  table.ColumnSet
	previous *lookupRead
}

func (transaction *Transaction) recordLookups(last *lookupRead) {
	for read := last; read != nil; read = read.previous {
		if read.row != nil {
			transaction.recordBaseRead(read.table, read.row, read.columns)
		} else {
			transaction.recordRange(read.table, new(*read.scan))
		}
	}
}

// snapshotFinder implements txbody.RowFinder, and adds each lookup to the dependencies of write.
type snapshotFinder struct {
	transaction *Transaction
	write       *bufferedWrite
	// current is the running lookup, and remaining are the later ones. Both are nil for a trial write.
	current   *Lookup
	remaining []Lookup
}

// lockFoundRow locks the row at primaryKey if the current lookup has a locking clause.
func (finder *snapshotFinder) lockFoundRow(schema *table.Schema, primaryKey []byte) {
	if lookup := finder.current; lookup != nil && (lookup.IsLocked || lookup.IsShareLocked) {
		finder.transaction.AddPassiveLock(RowAccess{Schema: schema, Key: primaryKey}, !lookup.IsLocked)
	}
}

// GetSchema starts the next lookup. Unlike FindRow, it is also called for a key that cannot match.
func (finder *snapshotFinder) GetSchema(id table.ID) (*table.Schema, error) {
	if len(finder.remaining) > 0 {
		finder.current, finder.remaining = &finder.remaining[0], finder.remaining[1:]
	}
	return finder.transaction.Catalog().GetSchema(id), nil
}

func (finder *snapshotFinder) FindRow(schema *table.Schema, index *table.Index, key []byte, columns table.ColumnSet) ([]byte, error) {
	transaction, write := finder.transaction, finder.write
	if index.ID == table.PrimaryIndex {
		accessed, row, err := transaction.loadRow(schema, key)
		if err != nil {
			return nil, err
		}
		write.lookups = &lookupRead{table: accessed, row: row, columns: columns, previous: write.lookups}
		if row.base != nil {
			finder.lockFoundRow(schema, row.key)
		}
		return row.base, nil
	}
	accessed, err := transaction.getTable(schema)
	if err != nil {
		return nil, err
	}
	iterator := transaction.openIterator(accessed, schema, index.ID, key, table.AppendPrefixEnd(key), false)
	defer iterator.Close()
	iterator.read.Columns = columns
	if iterator.Next() {
		finder.lockFoundRow(schema, iterator.Key())
	}
	write.lookups = &lookupRead{table: accessed, scan: new(iterator.read), previous: write.lookups}
	return iterator.Row(), iterator.Err()
}
