package changefeed

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/history"
)

func FuzzEventLine(f *testing.F) {
	f.Add("", uint64(0))
	f.Add("a\n<b>"+operationPrefix+`progress"`, uint64(1<<40+1))
	f.Fuzz(func(t *testing.T, text string, number uint64) {
		row, err := json.Marshal(map[string]string{text: text})
		require.NoError(t, err)
		progress := Event{Cursor: "1-2-0-ab", Operation: OperationProgress, Height: proof.Height(number), Stale: number%2 == 0, More: number > 0}
		change := Event{
			Cursor: "1-2-3-ab", Operation: OperationUpdate, Cause: history.Operation(text), Table: text, Height: proof.Height(number), Time: text,
			Position: proof.Position(number), Party: text, User: text, TransactionHash: proof.Hash{byte(number)}, Old: row, New: row,
		}
		for _, test := range []struct{ event, expectedHeader Event }{{progress, progress}, {change, Event{Cursor: change.Cursor, Operation: change.Operation}}} {
			expected, err := json.Marshal(test.event)
			require.NoError(t, err)
			line := test.event.appendLine(nil)
			require.Equal(t, string(expected)+"\n", string(line))
			header, err := decodeEventHeader(line)
			require.NoError(t, err)
			require.Equal(t, test.expectedHeader, header)
		}
	})
}
