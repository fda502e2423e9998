package history

// The racing tables are numbered. Those below StableTableCount exist at the start, and the others do not.
const (
	StableTableCount = 2
	RacingTableCount = 4
)

// TableAction is the kind of a TableStatement.
type TableAction string

const (
	// ReadTable returns the number and the sum of the IDs in Table.
	ReadTable TableAction = "read"
	// InsertIntoTable adds the transaction's ID.
	InsertIntoTable TableAction = "insert"
	TruncateTable   TableAction = "truncate"
	DropTable       TableAction = "drop"
	SwapTables      TableAction = "swap"
	// RenameTable moves Table to Other.
	RenameTable TableAction = "rename"
	// CopyDefinition creates Other like Table.
	CopyDefinition TableAction = "create like"
)

// TableStatement is an autocommit statement on tables whose names move.
type TableStatement struct {
	Action       TableAction
	Table, Other int
	// Result is set for ReadTable.
	Result ItemResult
	Label
	// RepeatedPosition, unless 0, is what a repetition under the same idempotency key reported.
	RepeatedPosition uint64 `json:",omitempty"`
}

// racingTables is the serial model. An absent table is nil.
type racingTables [RacingTableCount]*ItemResult

// executeStatement reports whether the statement succeeds, with its recorded result.
func (tables *racingTables) executeStatement(statement *TableStatement, transactionID int64) bool {
	content, other := tables[statement.Table], tables[statement.Other]
	if content == nil {
		return false
	}
	switch statement.Action {
	case ReadTable:
		return *content == statement.Result
	case InsertIntoTable:
		content.RowCount, content.Checksum = content.RowCount+1, content.Checksum+transactionID
	case TruncateTable:
		*content = ItemResult{}
	case DropTable:
		tables[statement.Table] = nil
	case SwapTables, RenameTable:
		tables[statement.Table], tables[statement.Other] = other, content
		return (other == nil) == (statement.Action == RenameTable)
	case CopyDefinition:
		tables[statement.Other] = &ItemResult{}
		return other == nil
	}
	return true
}

// checkTables executes the successful statements serially in ledger order, where each must succeed too.
func (c *checker) checkTables() {
	steps := c.listSerialSteps(func(transaction *Transaction) (read *Label, isIncluded bool) {
		statement := transaction.TableStatement
		if statement != nil && statement.Action == ReadTable {
			read = &statement.Label
		}
		return read, statement != nil
	})
	var tables racingTables
	for index := range StableTableCount {
		tables[index] = &ItemResult{}
	}
	for _, step := range steps {
		statement := step.transaction.TableStatement
		if statement.RepeatedPosition != 0 && statement.RepeatedPosition != step.position {
			c.reportViolation(AppliedOnce, "the repetition of %v reported position=%d", step.transaction, statement.RepeatedPosition)
		}
		if content := tables[statement.Table]; !tables.executeStatement(statement, step.transaction.ID) {
			c.reportViolation(LedgerOrder, "%v: %+v is impossible at height=%d, where the table is %+v", step.transaction, *statement, step.height, content)
		}
	}
}
