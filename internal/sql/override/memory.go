package override

import (
	"github.com/dolthub/go-mysql-server/sql"

	"github.com/vinterhall/vinterdb/internal/memorybudget"
	"github.com/vinterhall/vinterdb/internal/sql/sqltype"
	"github.com/vinterhall/vinterdb/internal/sql/wire"
)

// MemoryBudget limits the estimated memory that one statement holds in sorts,
// groups, hash tables and buffered rows.
type MemoryBudget struct {
	Limit int64
	// Shared is the statement's part of the limit for all running statements.
	Shared memorybudget.Reservation

	used int64
}

// BudgetedSession is the session in the context of every statement that uses this package.
type BudgetedSession interface{ MemoryBudget() *MemoryBudget }

// Reserve adds size bytes, or fails if a limit is exceeded.
func (budget *MemoryBudget) Reserve(size int) error {
	if budget.used += int64(size); budget.used > budget.Limit {
		return wire.NewError(wire.CodeQueryMemoryExceeded, "The statement needs more than its limit of %d bytes of memory; add an index, a filter or a LIMIT", budget.Limit)
	}
	if !budget.Shared.GrowTo(budget.used) {
		return wire.NewError(wire.CodeQueryMemoryExceeded, "The running statements need more than the node's limit of %d bytes of memory; retry later", budget.Shared.Pool.Limit)
	}
	return nil
}

// Reset releases everything when a statement ends.
func (budget *MemoryBudget) Reset() {
	budget.Shared.Release()
	budget.used = 0
}

// reservation is the part of a budget that one operator holds.
type reservation struct{ size int64 }

func (reservation *reservation) reserveMemory(ctx *sql.Context, size int) error {
	reservation.size += int64(size)
	return ctx.Session.(BudgetedSession).MemoryBudget().Reserve(size)
}

func (reservation *reservation) releaseMemory(ctx *sql.Context) {
	ctx.Session.(BudgetedSession).MemoryBudget().used -= reservation.size
	reservation.size = 0
}

// entryOverhead approximates a boxed value with its interface, or a map entry.
const entryOverhead = 40

// EstimateRowSize returns the approximate memory that a buffered row holds.
func EstimateRowSize(row sql.Row) int {
	size := entryOverhead * (1 + len(row))
	for _, value := range row {
		switch value := value.(type) {
		case string:
			size += len(value)
		case []byte:
			size += len(value)
		case sqltype.StoredJSON:
			size += len(value)
		}
	}
	return size
}

// meteredIterator reserves memory for each row, on behalf of a consumer that buffers them.
type meteredIterator struct {
	sql.RowIter
	reservation
	// isCached is set if the consumer keeps the rows after it closes the iterator.
	isCached bool
}

func (iterator *meteredIterator) Next(ctx *sql.Context) (sql.Row, error) {
	row, err := iterator.RowIter.Next(ctx)
	if err != nil {
		return nil, err
	}
	return row, iterator.reserveMemory(ctx, EstimateRowSize(row))
}

func (iterator *meteredIterator) Close(ctx *sql.Context) error {
	if !iterator.isCached {
		iterator.releaseMemory(ctx)
	}
	return iterator.RowIter.Close(ctx)
}
