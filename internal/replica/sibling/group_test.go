package sibling

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof"
)

func TestOnlyASmallNextBatchOfASiblingsUserIsAcknowledgedBeforeReplay(t *testing.T) {
	const origin, appliedHeight = 1, 4
	for name, edit := range map[string]func(*proof.Batch){
		"early":            func(*proof.Batch) {},
		"behind a backlog": func(batch *proof.Batch) { batch.Header.Height++ },
		"large":            func(batch *proof.Batch) { batch.Encoded = make([]byte, maxEarlyAcknowledgedBytes+1) },
		"without a user":   func(batch *proof.Batch) { batch.Submissions[0].Transactions[0].User = "" },
	} {
		t.Run(name, func(t *testing.T) {
			acknowledgements := make(chan struct{}, 2)
			group := &Group{links: map[proof.NodeID]*link{origin: {acknowledgementDue: acknowledgements}}}
			group.ObserveApplied(&proof.Batch{Header: proof.Header{Height: appliedHeight}})
			batch := &proof.Batch{
				Header:      proof.Header{Height: appliedHeight + 1},
				Submissions: []proof.Submission{{Node: origin, Transactions: []proof.Transaction{{User: "clerk"}}}},
			}
			edit(batch)
			expectedCount := 0
			if name == "early" {
				expectedCount = 1
			}
			group.ObserveRelayed(batch)
			require.Len(t, acknowledgements, expectedCount)
			require.EqualValues(t, appliedHeight+expectedCount, group.GetAcknowledgedHeight())

			group.ObserveApplied(batch)
			require.Len(t, acknowledgements, 1)
			require.Equal(t, batch.Header.Height, group.GetAcknowledgedHeight())
		})
	}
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
