package replay_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// TestFormatVersion1IsFrozen pins the outcomes and digests of fixed ledgers. If it fails while the
// generators are unchanged, existing ledgers no longer replay to their countersigned results: a new rule
// must apply only to batches whose header has a higher FormatVersion.
func TestFormatVersion1IsFrozen(t *testing.T) {
	t.Parallel()
	run := newModelRun(t, 1, map[string]int{})
	for range 100 {
		run.appendBatch()
	}
	expected := []string{
		"d314045020f2686d1de2628090012a345175688d371c7a510bce416772c5c89e",
		"db88545dc6aaec2a2fb0809829439656fee5dabafa7d0b7b8579e984a228c5db",
	}
	actual := []string{run.ledger.AppendBatch().ResultRoot.String(), buildArbitraryLedger(t, 1, 200).AppendBatch().ResultRoot.String()}
	require.Equal(t, expected, actual)
}
