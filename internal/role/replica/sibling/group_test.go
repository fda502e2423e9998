package sibling

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof"
)

func TestBatchIsAcknowledgedOnlyToItsOrigins(t *testing.T) {
	const origin, idleSibling = 1, 2
	group := newUnconnectedGroup(Config{})
	group.links[origin], group.links[idleSibling] = newLink(proof.Node{}), newLink(proof.Node{})
	group.ObserveApplied(&proof.Batch{Submissions: []proof.Submission{{Node: origin, Transactions: make([]proof.Transaction, 1)}, {Node: idleSibling}}})
	require.Len(t, group.links[origin].acknowledgementDue, 1)
	require.Empty(t, group.links[idleSibling].acknowledgementDue)
}

func TestOnlyPersistentTimerDelayIsStarvation(t *testing.T) {
	var detector starvationDetector
	for range 100 {
		detector.addSample(time.Minute)
		require.False(t, detector.isStarved)
		detector.addSample(maxTimerDelay)
	}
	for _, timerDelay := range []time.Duration{2 * maxTimerDelay, 0} {
		expected := timerDelay > 0
		for range starvationSampleCount {
			require.NotEqual(t, expected, detector.isStarved)
			detector.addSample(timerDelay)
		}
		require.Equal(t, expected, detector.isStarved)
	}
}
