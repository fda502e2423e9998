package integrity

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/bugtest"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

func TestNodeBelowTheSurvivingHeightRefusesAnExpiredRecovery(t *testing.T) {
	recovered := newTestForkDetector(t, "one", 3)
	approved := approveRecovery(t, recovered, 100)
	expired := authorizeRecovery(approved, -time.Second, nil, "party1", "party2")
	recovered = followRecovery(t, recovered, expired)
	countersignNewBatch(t, recovered)
	for _, height := range []int{0, 2} {
		lagging := newTestForkDetector(t, "one", height)
		require.ErrorIs(t, submitRecovery(t, lagging, expired), errRecoveryConflict)
		require.ErrorIs(t, submitRecovery(t, lagging, approved), errRecoveryConflict)
		require.False(t, lagging.isRestartRequired)
		sendNotices(recovered, lagging)
		require.True(t, lagging.isRestartRequired, "a quorum statement shows that the recovery took effect")

		renewed := authorizeRecovery(approved, time.Hour, nil, "party1", "party2")
		require.NoError(t, submitRecovery(t, newTestForkDetector(t, "one", height), renewed))
	}
}

func TestEmptyNodeRefusesAnExpiredRecoveryOfFormatVersion2(t *testing.T) {
	genesis := prooftest.NewGenesis(3, 1, 1)
	prooftest.SetFormatVersion(genesis, 2)
	expired := authorizeRecovery(approveRecovery(t, newDetectorFromGenesis(t, genesis, "one", 3), 100), -time.Second, nil, "party1", "party2")
	var violation error
	if submitRecovery(t, newDetectorFromGenesis(t, genesis, "one", 0), expired) == nil {
		violation = errors.New("an empty node accepted an expired recovery without a quorum statement")
	}
	bugtest.ExpectFailure(t, "journal/bugs/empty-node-accepts-expired-recovery.md", violation)
}

func TestEmptyNodeRefusesTheBatchesOfAnExpiredRecovery(t *testing.T) {
	misled, empty := newTestForkDetector(t, "one", 3), newTestForkDetector(t, "one", 0)
	expired := authorizeRecovery(approveRecovery(t, misled, 100), -time.Second, nil, "party1", "party2")
	misled = followRecovery(t, misled, expired)
	require.ErrorIs(t, submitRecovery(t, empty, expired), errRecoveryConflict)
	var violation error
	if empty.CheckBranch(misled.store.Membership()) == nil {
		violation = errors.New("a node may copy the branch of a recovery that it has refused")
	}
	bugtest.ExpectFailure(t, "journal/bugs/empty-node-accepts-expired-recovery.md", violation)
}
