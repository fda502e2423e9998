package replay_test

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// TestFormatVersionsAreFrozen pins the outcomes and digests of fixed ledgers. If it fails while the
// generators are unchanged, existing ledgers no longer replay to their countersigned results: a new rule
// must apply only to batches whose header has a higher FormatVersion.
func TestFormatVersionsAreFrozen(t *testing.T) {
	t.Parallel()
	computeModelRoot := func(version uint32, usesView bool) string {
		run := newModelRun(t, version, 1, map[string]int{})
		run.usesView = usesView
		for range 100 {
			run.appendBatch()
		}
		return run.ledger.AppendBatch().ResultRoot.String()
	}
	for version, expected := range map[uint32][]string{1: {
		"d314045020f2686d1de2628090012a345175688d371c7a510bce416772c5c89e",
		"db88545dc6aaec2a2fb0809829439656fee5dabafa7d0b7b8579e984a228c5db",
		"5b8e59c3d356365e4ebf77811b48e6afcbc4e38e28e7414484d68c0ac231dd5c",
	}, 2: {
		"f87d0a8ecb48e096f0e60a2f7bf05c4a536e8bb5f0694f1b07ef45a5f50c7551",
		"4df292da78b5b17d1d1d93013a6efd897db0558a3324b6152d74830b6894cf7f",
		"b7f2f713cbfaff815dcdbba11d10ae8e93dcf05a3208cf3030f129ab2885fb62",
	}} {
		arbitraryRoot := buildArbitraryLedger(t, version, 1, 200).AppendBatch().ResultRoot.String()
		require.Equal(t, expected, []string{computeModelRoot(version, false), arbitraryRoot, computeModelRoot(version, true)}, "version=%d", version)
	}
}
