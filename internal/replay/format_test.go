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
	computeModelRoot := func(usesView bool) string {
		run := newModelRun(t, 1, 1, map[string]int{})
		run.usesView = usesView
		for range 100 {
			run.appendBatch()
		}
		return run.ledger.AppendBatch().ResultRoot.String()
	}
	expected := []string{
		"d314045020f2686d1de2628090012a345175688d371c7a510bce416772c5c89e",
		"db88545dc6aaec2a2fb0809829439656fee5dabafa7d0b7b8579e984a228c5db",
		"5b8e59c3d356365e4ebf77811b48e6afcbc4e38e28e7414484d68c0ac231dd5c",
	}
	actual := []string{computeModelRoot(false), buildArbitraryLedger(t, 1, 1, 200).AppendBatch().ResultRoot.String(), computeModelRoot(true)}
	require.Equal(t, expected, actual)
}
