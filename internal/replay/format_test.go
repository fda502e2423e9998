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
		"9e0c780b81b9ef1a97db70d31ae41f4964a757cf25d7d58680c59a93dd08e82f",
		"5afbd82f6b7873dc156ca85b0f1fd37a89a65106aec1f809c359e5007d134c17",
		"fee450a03ffb545c9d396328a656539415ec7dd7c747c955fe585e2319358400",
	}, 3: {
		"6aa486a1be3c891a478bccf50649a9dba3660af3be2fce513f4d9ab7b1ed6b3b",
		"61111bae0e9a5e007cc1817cd0c1801f2e537fae5819468c03219cea5b7e27fd",
		"b03a3d228fa5b02d61851f18c999e3b8f0794915a6aed2951edf70df459b49df",
	}} {
		arbitraryRoot := buildArbitraryLedger(t, version, 1, 200).AppendBatch().ResultRoot.String()
		require.Equal(t, expected, []string{computeModelRoot(version, false), arbitraryRoot, computeModelRoot(version, true)}, "version=%d", version)
	}
	require.Equal(t, "30b8afa46ba5eaa7c03c9c5eff15191a1ab1d60965b1ebb26b98dfac890be35f", buildUnvalidatedKeyLedger(t, 3, 1).AppendBatch().ResultRoot.String())
}
