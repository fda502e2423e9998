package integrity

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof"
)

func newForkedDetector(t *testing.T) *ForkDetector {
	detector := newTestForkDetector(t, "one", 5)
	detector.CheckCheckpoint(newTestForkDetector(t, "other", 3).store.Checkpoint())
	require.True(t, detector.IsForked())
	return detector
}

func TestOnlyARecoveryEndsAProvenFork(t *testing.T) {
	// The log backdates the replacement for the node that is caught up.
	for _, isCaughtUp := range []bool{false, true} {
		detector := newDetectorFromGenesis(t, newVersion3Genesis(), "one", 5)
		detector.CheckCheckpoint(newDetectorFromGenesis(t, newVersion3Genesis(), "other", 3).store.Checkpoint())
		require.True(t, detector.IsForked())
		detector.confirmFork(func() bool { return isCaughtUp })
		var replacedAt proof.Timestamp
		if !isCaughtUp {
			replacedAt = proof.NewTimestamp(time.Now())
		}
		commitChangeAt(t, detector, approveAction(t, detector, buildLogReplacement()), replacedAt)
		require.True(t, restartDetector(t, detector).IsForked())
		require.True(t, detector.IsForked())

		installAnchor(detector, signRecovery(t, detector, 100))
		require.False(t, restartDetector(t, detector).IsForked())
	}
}

func TestSettledForkRaisesNoAlarmAtOtherNodes(t *testing.T) {
	forked, empty := newForkedDetector(t), newTestForkDetector(t, "one", 0)
	installAnchor(empty, signRecovery(t, forked, 100))
	empty = restartDetector(t, empty)
	sendNotices(forked, empty)
	require.Empty(t, listAlarmKinds(empty))
}
