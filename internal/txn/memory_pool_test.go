package txn

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/memorybudget"
	"github.com/vinterhall/vinterdb/proof/table"
)

// A transaction of fittingRowCount rows needs a share of a pool of smallPoolBytes. One of oversizedRowCount rows exceeds it.
const smallPoolBytes, fittingRowCount, oversizedRowCount = 1 << 20, 500, 10_000

func insertRowSequence(transaction *Transaction, schema *table.Schema, rowCount int64) error {
	for index := range rowCount {
		key, zero := table.NewInt(100+index), table.NewInt(0)
		if err := transaction.Insert(schema, []table.Value{key, zero, zero, zero, key}); err != nil {
			return err
		}
	}
	return nil
}

func TestOversizedTransactionIsTooLargeWhileAnotherHoldsMemory(t *testing.T) {
	database, options := newSeededDatabase(t), Options{MemoryPool: &memorybudget.Pool{Limit: smallPoolBytes}}
	other, oversized := Begin(database.Store, options), Begin(database.Store, options)
	defer other.Close()
	defer oversized.Close()
	require.NoError(t, insertRowSequence(other, database.schema, fittingRowCount))
	require.ErrorIs(t, insertRowSequence(oversized, database.schema, oversizedRowCount), ErrTransactionTooLarge)
}

func TestOversizedTransactionIsTooLargeUnlessOthersHoldMostOfThePool(t *testing.T) {
	database := newSeededDatabase(t)
	for heldBytes, expected := range map[int64]error{smallPoolBytes / 3: ErrTransactionTooLarge, smallPoolBytes / 2: ErrTransactionTooLarge, smallPoolBytes * 2 / 3: ErrOverloaded} {
		options := Options{MemoryPool: &memorybudget.Pool{Limit: smallPoolBytes}}
		others := memorybudget.Reservation{Pool: options.MemoryPool}
		require.True(t, others.GrowTo(heldBytes))
		transaction := Begin(database.Store, options)
		require.ErrorIs(t, insertRowSequence(transaction, database.schema, oversizedRowCount), expected, "others hold %d bytes", heldBytes)
		transaction.Close()
	}
}

func TestUndoneStatementReleasesPoolMemory(t *testing.T) {
	database, options := newSeededDatabase(t), Options{MemoryPool: &memorybudget.Pool{Limit: smallPoolBytes}}
	undone, other := Begin(database.Store, options), Begin(database.Store, options)
	defer undone.Close()
	defer other.Close()
	savepoint := undone.Savepoint()
	require.ErrorIs(t, insertRowSequence(undone, database.schema, oversizedRowCount), ErrTransactionTooLarge)
	undone.RollbackTo(savepoint)
	require.Less(t, undone.estimateMemory(), int64(smallPoolBytes*3/4), "the retained reads must leave room for fittingRowCount rows")
	require.NoError(t, insertRowSequence(other, database.schema, fittingRowCount))
}

// requireExactRowBytes checks the count to which RollbackTo shrinks the reservation.
func requireExactRowBytes(t *testing.T, transaction *Transaction) {
	expected := 0
	for _, accessed := range transaction.tables {
		for _, row := range accessed.rows {
			expected += len(row.key) + len(row.base)
		}
	}
	for _, write := range transaction.writes {
		expected += len(write.data)
	}
	require.Equal(t, expected, transaction.rowBytes)
}
