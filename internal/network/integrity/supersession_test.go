package integrity

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCheckBranchRefusesOnlyASupersededBranch(t *testing.T) {
	detector, superseded, surviving := newTestForkDetector(t, "one", 3), newTestForkDetector(t, "one", 3), newTestForkDetector(t, "one", 3)
	first, second := approveRecovery(t, detector, 100), approveRecovery(t, detector, 101)
	commitChangeAt(t, superseded, getRecoveryChange(first), 0)
	commitChangeAt(t, surviving, getRecoveryChange(second), 0)
	require.NoError(t, detector.CheckBranch(superseded.store.Membership()))

	require.NoError(t, submitRecovery(t, detector, authorizeRecovery(second, time.Hour, first.Chain, "party1", "party2")))
	require.NoError(t, detector.CheckBranch(detector.store.Membership()), "the common prefix")
	require.NoError(t, detector.CheckBranch(surviving.store.Membership()))
	require.ErrorContains(t, detector.CheckBranch(superseded.store.Membership()), "has superseded")
	commitChangeAt(t, superseded, getRecoveryChange(approveRecovery(t, superseded, 102)), 0)
	require.ErrorContains(t, detector.CheckBranch(superseded.store.Membership()), "has superseded", "a later epoch of the superseded branch")
}

func TestRecoveryThatTheLedgerReachesDuringItsAcceptanceRequiresNoRestart(t *testing.T) {
	detector := newTestForkDetector(t, "one", 3)
	recovery := authorizeRecovery(approveRecovery(t, detector, 100), time.Hour, nil, "party1", "party2")
	detector.runtime.Now = func() time.Time { // The expiry check calls this after the detector has read the ledger's membership.
		commitChangeAt(t, detector, getRecoveryChange(recovery), 0)
		return time.Now()
	}
	require.NoError(t, submitRecovery(t, detector, recovery))
	require.EqualValues(t, 4, detector.store.Height())
	require.False(t, detector.isRestartRequired)
}
