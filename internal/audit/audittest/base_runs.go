package audittest

import (
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/storage/state/statetest"
	"github.com/vinterhall/vinterdb/proof/keyrun"
)

// BuildNextReport builds and merges the due base runs, and returns one that can take effect.
func (verifier *Verifier) BuildNextReport() (_ keyrun.BaseRun, isDue bool) {
	statetest.BuildBaseRuns(verifier.t, verifier.Store)
	effective, err := catalog.ReadRuns(verifier.Store.Snapshot().GetData)
	require.NoError(verifier.t, err)
	for _, run := range verifier.Store.BaseRuns().ListBuilt() {
		if _, _, canTakeEffect := keyrun.FindReplacedRuns(effective, run.Span); canTakeEffect {
			return run, true
		}
	}
	return keyrun.BaseRun{}, false
}

// ReportBaseRuns lets all due base runs take effect.
func (verifier *Verifier) ReportBaseRuns() {
	for run, isDue := verifier.BuildNextReport(); isDue; run, isDue = verifier.BuildNextReport() {
		membership := verifier.History.Latest()
		for _, party := range membership.Parties[:membership.Quorum()] {
			verifier.RequireCommitted(verifier.RunCommands(party.ID, txbody.ReportRun{Run: run}))
		}
	}
}
