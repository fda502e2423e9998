package history

import (
	"cmp"
	"math"
	"slices"
)

// MaxItemID is the largest primary key of the items table. The smallest is 1.
const MaxItemID = 16384

// ItemAction is the kind of an ItemStatement.
type ItemAction string

const (
	SumByID ItemAction = "sum by ID"
	// SumByIndex applies its range to column 0, which has a secondary index, instead of the ID.
	SumByIndex ItemAction = "sum by index"
	// SumByScan is SumByID without an index. Its range must be all IDs.
	SumByScan   ItemAction = "sum by scan"
	UpdateItems ItemAction = "update"
	DeleteItems ItemAction = "delete"
	InsertItems ItemAction = "insert"
	UpsertItems ItemAction = "upsert"
)

// ItemStatement accesses the rows from First to Last. An update adds Operand, which is never 0, to
// Column. A new row has its ID plus Operand in both columns.
type ItemStatement struct {
	Action      ItemAction
	First, Last int64
	Column      int
	Operand     int64
	// Result is nil if the client got none.
	Result *ItemResult `json:",omitempty"`
	Label
}

// ItemResult is a write's affected-row count, or a read's row count and sum of ID times Column.
type ItemResult struct{ RowCount, Checksum int64 }

// IsWrite reports whether the statement can change rows.
func (s ItemStatement) IsWrite() bool {
	return s.Action != SumByID && s.Action != SumByIndex && s.Action != SumByScan
}

// itemTable is the serial model, indexed by ID.
type itemTable [MaxItemID + 1]struct {
	exists bool
	values [2]int64
}

func (table *itemTable) executeStatement(statement ItemStatement) (result ItemResult) {
	firstID, lastID, action := statement.First, statement.Last, statement.Action
	if action == SumByIndex {
		firstID, lastID = 1, MaxItemID
	}
	for id, isWrite, isByIndex := firstID, statement.IsWrite(), action == SumByIndex; id <= lastID; id++ {
		switch row := &table[id]; {
		case !isWrite:
			if row.exists && (!isByIndex || statement.First <= row.values[0] && row.values[0] <= statement.Last) {
				result.RowCount, result.Checksum = result.RowCount+1, result.Checksum+id*row.values[statement.Column]
			}
		case !row.exists && (action == InsertItems || action == UpsertItems):
			row.exists, row.values = true, [2]int64{id + statement.Operand, id + statement.Operand}
			result.RowCount++
		case !row.exists || action == InsertItems:
		case action == DeleteItems:
			row.exists = false
			result.RowCount++
		default:
			row.values[statement.Column] += statement.Operand
			result.RowCount++
			if action == UpsertItems {
				result.RowCount++ // MySQL counts an upsert's update twice.
			}
		}
	}
	return result
}

// serialPoint is a point in the serial order. A read has the highest position, because it follows its height's commits.
type serialPoint struct{ height, position uint64 }

func (point serialPoint) compareWith(other serialPoint) int {
	return cmp.Or(cmp.Compare(point.height, other.height), cmp.Compare(point.position, other.position))
}

// itemStep holds statements that must have their recorded results at one point.
type itemStep struct {
	serialPoint
	guarantee   Guarantee
	transaction *Transaction
	statements  []ItemStatement
}

// checkItems executes the committed transactions serially in ledger order, where each statement must have
// the result that its client got. A read that precedes its transaction's writes, whatever the outcome, must
// also hold at its own height and at the last height to which the transaction moved.
func (c *checker) checkItems() {
	var steps []itemStep
	for _, transaction := range c.Transactions {
		var lastHeight uint64
		var hasChangedRows bool
		for _, statement := range transaction.ItemStatements {
			lastHeight = max(lastHeight, statement.Height)
			hasChangedRows = hasChangedRows || statement.IsWrite() && (statement.Result == nil || statement.Result.RowCount > 0)
		}
		for index, statement := range transaction.ItemStatements {
			if statement.IsWrite() {
				break
			}
			read := transaction.ItemStatements[index : index+1]
			steps = append(steps, itemStep{serialPoint{statement.Height, math.MaxUint64}, ExactHeight, transaction, read})
			if lastHeight > statement.Height {
				steps = append(steps, itemStep{serialPoint{lastHeight, math.MaxUint64}, Serializable, transaction, read})
			}
		}
		switch receipt := transaction.Receipt; {
		case !hasChangedRows:
		case transaction.Outcome == Unknown:
			c.reportUnsettled(transaction)
			return
		case transaction.Outcome == Committed && receipt == nil:
			c.reportViolation(Saved, "%v has no receipt", transaction)
		case transaction.Outcome == Committed:
			steps = append(steps, itemStep{serialPoint{receipt.Height, receipt.Position}, LedgerOrder, transaction, transaction.ItemStatements})
		}
	}
	slices.SortFunc(steps, func(a, b itemStep) int { return a.compareWith(b.serialPoint) })
	table := new(itemTable)
	for _, step := range steps {
		for _, statement := range step.statements {
			if expected := table.executeStatement(statement); statement.Result != nil && expected != *statement.Result {
				c.reportViolation(step.guarantee, "%v: %s of items %d to %d, column=%d, at height=%d: expected %+v, actual %+v",
					step.transaction, statement.Action, statement.First, statement.Last, statement.Column, step.height, expected, *statement.Result)
			}
		}
	}
}
