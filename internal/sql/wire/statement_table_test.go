package wire

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

type unusedStatement struct{ Statement }

func TestClosedStatementIDStaysInvalidWhenItsSlotIsReused(t *testing.T) {
	var table statementTable
	closedID := table.addStatement(preparedStatement{Statement: unusedStatement{}})
	// The count exceeds the IDs of one slot.
	for range 1 << (32 - slotBits) {
		table.removeStatement(table.findStatement(closedID))
		require.Nil(t, table.findStatement(closedID))
		id := table.addStatement(preparedStatement{Statement: unusedStatement{}})
		require.Nil(t, table.findStatement(closedID))
		require.True(t, id > 0 && id <= math.MaxInt32, "id=%d", id)
		closedID = id
	}
	require.Len(t, table.slots, 1)
}

func TestStatementTableHoldsTheMaximumCount(t *testing.T) {
	var table statementTable
	ids := make([]uint32, MaxPreparedStatements)
	for index := range ids {
		ids[index] = table.addStatement(preparedStatement{Statement: unusedStatement{}, textSize: index})
	}
	for index, id := range ids {
		require.Equal(t, index, table.findStatement(id).textSize)
	}
	require.Nil(t, table.findStatement(0))
	require.Nil(t, table.findStatement(math.MaxUint32))
}
