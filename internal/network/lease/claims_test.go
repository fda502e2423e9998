package lease

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// claimRows releases the request's previous leases, and returns the granted IDs.
func (fixture *queueFixture) claimRows(requestID uint64, ids ...ID) []ID {
	fixture.releaseLeases(requestID)
	fixture.sendMessage(message{kind: kindTryAcquire, requestID: requestID, ids: ids, count: AllOrNone})
	return fixture.grants[len(fixture.grants)-1].ids
}

// retryClaim repeats a claim of party 2 once a second, after each call of interfere. It returns the time until the grant.
func (fixture *queueFixture) retryClaim(t *testing.T, ids []ID, interfere func(second int)) time.Duration {
	for second := range 600 {
		interfere(second)
		if len(fixture.claimRows(20, ids...)) > 0 {
			return time.Duration(second) * time.Second
		}
		fixture.advanceTime(time.Second)
	}
	require.Fail(t, "the claim was refused for 10 minutes")
	return 0
}

func TestClaimOfAllRowsTakesNoneIfOneIsHeld(t *testing.T) {
	fixture := newQueueFixture()
	require.Equal(t, []ID{8}, fixture.claimRows(10, 8))
	require.Empty(t, fixture.claimRows(20, 7, 8))
	require.Equal(t, []ID{7}, fixture.claimRows(30, 7))
}

func TestFrequentShortLocksDoNotAddUpToClaimTimeout(t *testing.T) {
	fixture := newQueueFixture()
	isHeld := false
	delay := fixture.retryClaim(t, []ID{7}, func(int) { isHeld = len(fixture.claimRows(10, 7)) > 0 })
	require.False(t, isHeld, "the row has two holders")
	require.Equal(t, ClaimTimeout+time.Second, delay)
	fixture.releaseLeases(20)
	require.Equal(t, []ID{7}, fixture.claimRows(10, 7), "the grant ends the reservation")
}

func TestAlternatingLocksDelayAClaimOfTwoRowsByABound(t *testing.T) {
	for _, holdSeconds := range []int{1, 7, 30, 1000} {
		fixture := newQueueFixture()
		delay := fixture.retryClaim(t, []ID{7, 8}, func(second int) {
			if turn := second / holdSeconds % 2; second%holdSeconds == 0 {
				fixture.claimRows(uint64(10+turn), ID(7+turn))
				fixture.releaseLeases(uint64(11 - turn))
			}
			fixture.sendMessage(message{kind: kindHeartbeat, requestID: 10})
		})
		require.LessOrEqual(t, delay, ClaimTimeout+reservationDuration, "holdSeconds=%d", holdSeconds)
	}
}

// Party 3 never wants row 7. It only repeats a claim that its accomplice, party 1, keeps refusing.
func TestReservationOfADishonestPartyEnds(t *testing.T) {
	fixture := newQueueFixture()
	var nextID ID = 100
	interfere := func(int) {
		nextID++
		fixture.claimRows(10, nextID)
		fixture.claimRows(11, 7)
		require.Empty(t, fixture.claimRows(30, 7, nextID))
	}
	for range ClaimTimeout/time.Second + 2 {
		interfere(0)
		fixture.advanceTime(time.Second)
	}
	require.LessOrEqual(t, fixture.retryClaim(t, []ID{7}, interfere), ClaimTimeout+reservationDuration)
}

func TestRefusalsEndAndAreBounded(t *testing.T) {
	fixture := newQueueFixture()
	fixture.claimRows(10, 0)
	for id := range ID(maxRefusalsPerParty + 10) {
		fixture.claimRows(20, 0, id+1)
	}
	require.Len(t, fixture.refusals.rows, maxRefusalsPerParty)
	fixture.advanceTime(MaxRetryInterval + 1)
	require.Empty(t, fixture.refusals.rows)
	require.Zero(t, fixture.refusals.countsByParty[2])
}

func TestWaitingRequestNeitherRefusesNorEndsAClaim(t *testing.T) {
	fixture := newQueueFixture()
	fixture.acquireLeases(10, 7)
	require.Equal(t, []ID{7}, fixture.claimRows(20, 7))
	fixture.acquireLeases(11, 7)
	fixture.advanceTime(HoldTimeout + 1)
	fixture.releaseLeases(11)
	require.Empty(t, fixture.claimRows(30, 7))
}
