package contention

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof"
)

func TestEvictionKeepsMostContendedKey(t *testing.T) {
	const batchCount = 3 * maxKeyCount
	var tracker Tracker
	for position := proof.Position(1); position <= batchCount; position++ {
		tracker.CountConflicts([]proof.Outcome{
			{Code: proof.OutcomeConflict, Table: 7, Key: []byte("a"), WinningPosition: position},
			{Code: proof.OutcomeDuplicateKey, Table: 7, Key: []byte("a")},
			{Code: proof.OutcomeConflict, Table: 7, Key: fmt.Append(nil, position), WinningPosition: position},
		})
	}
	actual := tracker.ListKeys()
	require.LessOrEqual(t, len(actual), maxKeyCount)
	require.Equal(t, Key{Table: 7, Key: []byte("a"), AbortCount: batchCount, LastPosition: batchCount}, actual[0])
}
