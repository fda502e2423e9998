package client

import (
	"encoding/json"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof"
)

func TestReceiptSummaryEqualsTheWholeDocument(t *testing.T) {
	document := proof.Receipt{
		TransactionHash: proof.Hash{1}, Position: 7, Height: 3, Outcome: proof.StatusCommitted, AffectedRows: 120,
		TransactionPath: []proof.Hash{{2}}, Abort: &proof.Abort{Detail: `,"affected_rows":5`},
	}
	content, err := json.Marshal(document)
	require.NoError(t, err)
	expected := &Receipt{JSON: []byte(string(content))}
	require.NoError(t, json.Unmarshal(content, expected))
	actual, err := parseReceipt(content)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	require.EqualValues(t, 120, actual.AffectedRows)

	_, err = parseReceipt([]byte("pending"))
	require.ErrorContains(t, err, "parse receipt")
}
