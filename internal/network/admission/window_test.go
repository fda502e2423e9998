package admission

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

func newMembership(t *testing.T, partyCount, replicaCount int) *proof.Membership {
	history, err := proof.NewMembershipHistory(prooftest.NewGenesis(partyCount, replicaCount, 1))
	require.NoError(t, err)
	return history.Latest()
}

func TestWindowFollowsTheFasterHalfOfTheParties(t *testing.T) {
	for name, testCase := range map[string]struct {
		partyCount      int
		reportedHeights []proof.Height
		isOpen          bool
	}{
		"no reports":                {3, nil, true},
		"all behind":                {3, []proof.Height{9, 9, 9}, false},
		"one lies":                  {3, []proof.Height{9, 1000, 9}, false},
		"one is slow":               {3, []proof.Height{10, 1, 10}, true},
		"one of two":                {2, []proof.Height{1, 10}, true},
		"one of two reports":        {2, []proof.Height{9}, false},
		"only a third reports":      {6, []proof.Height{1, 1}, true},
		"more than a third reports": {6, []proof.Height{1, 1, 1}, false},
	} {
		controller, membership := NewController(), newMembership(t, testCase.partyCount, 1)
		controller.Charge(0, 1, 10, &proof.Submission{Encoded: make([]byte, maxPartyWeight)})
		for index, height := range testCase.reportedHeights {
			controller.AddProgress(0, proof.PartyID(index+1), height)
			controller.AddProgress(0, proof.PartyID(index+1), 0) // a sibling that is catching up
		}
		require.Zero(t, controller.GetReadyTime(0, 2, 1, membership), name)
		readyTime := controller.GetReadyTime(0, 1, 1, membership)
		require.Equal(t, testCase.isOpen, readyTime == 0, name)
		require.Equal(t, readyTime, controller.GetReadyTime(readyTime, 1, 1, membership), name)
	}
}

func TestWindowBoundsTheTotalWeight(t *testing.T) {
	const partyCount = 8
	controller, membership := NewController(), newMembership(t, partyCount, 1)
	for party := proof.PartyID(1); party <= partyCount; party++ {
		controller.AddProgress(0, party, 1)
		if party < partyCount {
			controller.Charge(0, party, 2, &proof.Submission{Encoded: make([]byte, maxPartyWeight-1)})
		}
	}
	require.Positive(t, controller.GetReadyTime(0, 1, 1, membership))
	require.Zero(t, controller.GetReadyTime(0, partyCount, 1, membership))
}

// Forty parties each submit bulk writes at once, over links that deliver linkBytesPerSecond to every party.
func TestWindowKeepsTheQueueOfSaturatedLinksShort(t *testing.T) {
	const partyCount, submissionBytes, roundTrip, step, duration = 40, 1 << 20, 60 * time.Millisecond, 10 * time.Millisecond, 10 * time.Second
	submission := &proof.Submission{Encoded: make([]byte, submissionBytes)}
	for _, linkBytesPerSecond := range []time.Duration{2 << 20, 8 << 20, 100 << 20} {
		controller, membership := NewController(), newMembership(t, partyCount, 1)
		if linkBytesPerSecond < initialTotalWeight { // A new leader's window takes such links over a second.
			controller.window.initialEndTime = -1
		}
		var deliveryTimes []time.Duration
		var idleTime, maxDelay time.Duration
		for now := time.Duration(0); now < duration; now += step {
			replayedCount, _ := slices.BinarySearch(deliveryTimes, now-roundTrip)
			for party := range proof.PartyID(partyCount) {
				controller.AddProgress(now, party+1, proof.Height(replayedCount))
			}
			for range partyCount {
				if party := proof.PartyID(1 + len(deliveryTimes)%partyCount); controller.GetReadyTime(now, party, submissionBytes, membership) == now {
					idleTime = max(idleTime, now) + submissionBytes*time.Second/linkBytesPerSecond
					deliveryTimes, maxDelay = append(deliveryTimes, idleTime), max(maxDelay, idleTime-now)
					controller.Charge(now, party, proof.Height(len(deliveryTimes)), submission)
				}
			}
		}
		require.Less(t, maxDelay, 1300*time.Millisecond)
		require.Greater(t, len(deliveryTimes)*submissionBytes, int(0.95*duration.Seconds()*float64(linkBytesPerSecond)), "the links stay busy")
	}
}

func TestALonePartyMayKeepWhatReplayDrainsQuickly(t *testing.T) {
	controller, membership := NewController(), newMembership(t, 2, 1)
	submit := func(party proof.PartyID, height proof.Height, weight int) (isOpen bool) {
		controller.Charge(0, party, height, &proof.Submission{Encoded: make([]byte, weight)})
		return controller.GetReadyTime(0, 1, 1, membership) == 0
	}
	controller.AddProgress(0, 1, 1)
	require.True(t, submit(1, 1, 8*maxPartyWeight))
	require.True(t, submit(1, 2, maxPartyWeight))
	require.False(t, submit(1, 2, maxPartyWeight), "a quarter of the replayed weight")
	controller.AddProgress(0, 1, 2)
	require.True(t, submit(1, 3, maxPartyWeight))
	require.False(t, submit(2, 3, 1), "another party is waiting")
}
