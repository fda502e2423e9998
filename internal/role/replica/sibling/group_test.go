package sibling

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof"
)

func TestArrivalIsAcknowledgedOnlyWhileReplayKeepsUp(t *testing.T) {
	const origin, appliedHeight = 1, 4
	acknowledgements := make(chan struct{}, 100)
	group := newUnconnectedGroup(Config{})
	group.links[origin] = &link{acknowledgementDue: acknowledgements}
	newBatch := func(height proof.Height) *proof.Batch {
		return &proof.Batch{Header: proof.Header{Height: height}, Submissions: []proof.Submission{{Node: origin, Transactions: make([]proof.Transaction, 1)}}}
	}
	group.ObserveApplied(&proof.Batch{Header: proof.Header{Height: appliedHeight}})
	for offset := range proof.Height(2 * maxUnappliedAcknowledgements) {
		group.ObserveAppended(newBatch(appliedHeight + 1 + offset))
	}
	require.Len(t, acknowledgements, maxUnappliedAcknowledgements)
	require.EqualValues(t, appliedHeight+maxUnappliedAcknowledgements, group.GetAcknowledgedHeight())

	for offset := range proof.Height(2 * maxUnappliedAcknowledgements) {
		group.ObserveApplied(newBatch(appliedHeight + 1 + offset))
	}
	require.Len(t, acknowledgements, 2*maxUnappliedAcknowledgements)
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
