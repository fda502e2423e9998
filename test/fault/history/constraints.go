package history

import "slices"

// ConstrainedKeyCount is the number of IDs in each constrained table, and of contract references. Both start at 1.
const ConstrainedKeyCount = 4

// ConstrainedTable is one of the tables with a unique or foreign key.
type ConstrainedTable int

const (
	// Contracts holds a unique reference.
	Contracts ConstrainedTable = iota
	// Shipments holds a contract's ID, and restricts its deletion.
	Shipments
	// Notes holds a contract's ID, and is deleted with it.
	Notes
	ConstrainedTableCount
)

// ConstrainedRows holds each row's second column by table and ID, or 0 for an absent row.
type ConstrainedRows [ConstrainedTableCount][ConstrainedKeyCount + 1]int64

// RowAction is the kind of a ConstrainedStatement.
type RowAction string

const (
	ReadRows  RowAction = "read"
	InsertRow RowAction = "insert"
	UpdateRow RowAction = "update"
	DeleteRow RowAction = "delete"
)

// ConstrainedStatement is an autocommit statement on the constrained tables.
type ConstrainedStatement struct {
	Action    RowAction
	Table     ConstrainedTable
	ID, Value int64
	// Result and Label are set for ReadRows.
	Result ConstrainedRows
	Label
}

// executeStatement reports whether the statement has its recorded result and leaves every constraint satisfied.
func (rows *ConstrainedRows) executeStatement(statement *ConstrainedStatement) bool {
	value := &rows[statement.Table][statement.ID]
	switch statement.Action {
	case ReadRows:
		return *rows == statement.Result
	case InsertRow:
		if *value != 0 {
			return false
		}
		*value = statement.Value
	case UpdateRow:
		if *value != 0 {
			*value = statement.Value
		}
	case DeleteRow:
		*value = 0
		for id, contractID := range rows[Notes] {
			if statement.Table == Contracts && contractID == statement.ID {
				rows[Notes][id] = 0
			}
		}
	}
	return rows.satisfyConstraints()
}

func (rows *ConstrainedRows) satisfyConstraints() bool {
	for id, reference := range rows[Contracts] {
		if reference != 0 && slices.Contains(rows[Contracts][:id], reference) {
			return false
		}
	}
	return !slices.ContainsFunc(slices.Concat(rows[Shipments][:], rows[Notes][:]), func(contractID int64) bool {
		return contractID != 0 && rows[Contracts][contractID] == 0
	})
}

// checkConstraints executes the successful statements serially in ledger order, where each must succeed too.
func (c *checker) checkConstraints() {
	steps := c.listSerialSteps(func(transaction *Transaction) (read *Label, isIncluded bool) {
		statement := transaction.ConstrainedStatement
		if statement != nil && statement.Action == ReadRows {
			read = &statement.Label
		}
		return read, statement != nil
	})
	var rows ConstrainedRows
	for _, step := range steps {
		if statement, before := step.transaction.ConstrainedStatement, rows; !rows.executeStatement(statement) {
			c.reportViolation(LedgerOrder, "%v: %+v is impossible at height=%d, where the rows are %v", step.transaction, *statement, step.height, before)
		}
	}
}
