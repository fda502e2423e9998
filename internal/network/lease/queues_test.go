package lease

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof"
)

type queueFixture struct {
	*queues
	now    time.Time
	grants []*message
	// nodes holds one session for each of the parties 1 to 3. The first digit of a request ID is its party.
	nodes [4]*session
}

func newQueueFixture() *queueFixture {
	fixture := &queueFixture{queues: newQueues(), now: time.Unix(1000, 0)}
	for party := proof.PartyID(1); int(party) < len(fixture.nodes); party++ {
		fixture.nodes[party] = fixture.openSession(party, func(m *message) { fixture.grants = append(fixture.grants, m) })
	}
	return fixture
}

func (fixture *queueFixture) sendMessage(m message) {
	fixture.handleMessage(fixture.nodes[m.requestID/10], &m, fixture.now)
}

func (fixture *queueFixture) acquireLeases(requestID uint64, ids ...ID) {
	fixture.sendMessage(message{kind: kindAcquire, requestID: requestID, ids: ids})
}

func (fixture *queueFixture) releaseLeases(requestID uint64) {
	fixture.sendMessage(message{kind: kindRelease, requestID: requestID})
}

func (fixture *queueFixture) advanceTime(duration time.Duration) {
	fixture.now = fixture.now.Add(duration)
	fixture.removeExpired(fixture.now)
}

func (fixture *queueFixture) takeGrantedRequests() (requestIDs []uint64) {
	for _, grant := range fixture.grants {
		requestIDs = append(requestIDs, grant.requestID)
	}
	fixture.grants = nil
	return requestIDs
}

func TestLeasesGoRoundRobinOverParties(t *testing.T) {
	fixture := newQueueFixture()
	for _, requestID := range []uint64{10, 11, 12, 13, 20, 21, 30} {
		fixture.acquireLeases(requestID, 7)
	}
	for _, expected := range []uint64{10, 11, 20, 30, 12, 21, 13} {
		require.Equal(t, []uint64{expected}, fixture.takeGrantedRequests())
		fixture.releaseLeases(expected)
	}
}

func TestRequestsForSeveralLeasesFormNoCycle(t *testing.T) {
	fixture := newQueueFixture()
	fixture.acquireLeases(10, 8)
	fixture.acquireLeases(20, 7, 8, 7)
	fixture.acquireLeases(30, 8, 7)
	fixture.acquireLeases(31, 6, 7)
	fixture.releaseLeases(31)
	fixture.acquireLeases(11, 6)
	require.Equal(t, []uint64{10, 11}, fixture.takeGrantedRequests())
	for _, requestID := range []uint64{10, 20} {
		fixture.releaseLeases(requestID)
		require.Equal(t, []uint64{requestID + 10}, fixture.takeGrantedRequests())
	}
}

func TestLeaseEndsOnOrderingExpiryOrDisconnection(t *testing.T) {
	fixture := newQueueFixture()
	for _, requestID := range []uint64{10, 20, 30, 11} {
		fixture.acquireLeases(requestID, 7)
	}
	require.Equal(t, []uint64{10}, fixture.takeGrantedRequests())

	fixture.sendMessage(message{kind: kindReleaseWhenOrdered, requestID: 10, transactionHash: &proof.Hash{1}})
	fixture.observeBatch(8, []proof.Hash{{2}}, fixture.now)
	require.Empty(t, fixture.grants)
	fixture.observeBatch(9, []proof.Hash{{1}}, fixture.now)
	require.Equal(t, []*message{{kind: kindGrant, requestID: 20, ids: []ID{7}, count: 1, height: 9}}, fixture.grants)

	fixture.advanceTime(HoldTimeout + 1)
	fixture.closeSession(fixture.nodes[3], fixture.now)
	require.Equal(t, []uint64{20, 30, 11}, fixture.takeGrantedRequests())

	fixture.releaseLeases(20)
	require.NotNil(t, fixture.leases[leaseKey{id: 7}].holder, "the release of an expired lease must not affect its successor")
	fixture.releaseLeases(11)
	fixture.advanceTime(time.Minute)
	require.Empty(t, fixture.leases)
	require.Empty(t, fixture.awaitingOrder)
}

func TestPartyThatNeverReleasesDelaysOthersByABound(t *testing.T) {
	fixture := newQueueFixture()
	for _, requestID := range []uint64{10, 20, 11, 21, 12} {
		fixture.acquireLeases(requestID, 7)
	}
	fixture.advanceTime(HoldTimeout + 1)
	fixture.releaseLeases(20)
	require.Equal(t, []uint64{10, 20, 11}, fixture.takeGrantedRequests())
	fixture.advanceTime(throttledHoldTimeout + 1)
	require.Equal(t, []uint64{21}, fixture.takeGrantedRequests())

	for id := range ID(2 * maxLeasesPerNode) {
		fixture.handleMessage(fixture.nodes[1], &message{kind: kindAcquire, requestID: 100 + uint64(id), ids: []ID{100 + id}}, fixture.now)
	}
	require.Equal(t, maxLeasesPerNode, fixture.nodes[1].leaseCount)
}

func TestTryAcquireSkipsHeldAndRewrittenRows(t *testing.T) {
	fixture := newQueueFixture()
	tryAcquire := func(requestID uint64, height proof.Height) []ID {
		fixture.sendMessage(message{kind: kindTryAcquire, requestID: requestID, ids: []ID{9, 8, 7}, count: 1, height: height})
		return fixture.grants[len(fixture.grants)-1].ids
	}
	require.Equal(t, []ID{9}, tryAcquire(10, 4))
	require.Equal(t, []ID{8}, tryAcquire(20, 4))
	fixture.sendMessage(message{kind: kindRelease, requestID: 20, height: 5})
	require.Equal(t, []ID{7}, tryAcquire(30, 4))
	require.Empty(t, tryAcquire(31, 4))
	require.Equal(t, []ID{8}, tryAcquire(32, 5))
	fixture.advanceTime(ClaimTimeout)
	require.Empty(t, tryAcquire(21, 5))
	fixture.advanceTime(1)
	require.Equal(t, []ID{9}, tryAcquire(22, 5))
}

func TestTryAcquirePastTheLimitDiffersFromLockedRows(t *testing.T) {
	fixture := newQueueFixture()
	for id := range ID(maxLeasesPerNode) {
		fixture.handleMessage(fixture.nodes[1], &message{kind: kindTryAcquire, requestID: 100 + uint64(id), ids: []ID{100 + id}, count: 1}, fixture.now)
	}
	fixture.grants = nil
	fixture.sendMessage(message{kind: kindTryAcquire, requestID: 10, ids: []ID{100}, count: 1})
	fixture.sendMessage(message{kind: kindTryAcquire, requestID: 11, ids: []ID{7}, count: 1})
	require.Equal(t, []*message{{kind: kindGrant, requestID: 10}, {kind: kindGrant, requestID: 11, count: 2}}, fixture.grants)
}

func TestClaimOfSilentNodeExpiresForItsParty(t *testing.T) {
	fixture := newQueueFixture()
	sibling := fixture.openSession(1, func(*message) {})
	claim := message{kind: kindTryAcquire, requestID: 10, ids: []ID{7}, count: 1}
	fixture.handleMessage(sibling, &claim, fixture.now)
	fixture.advanceTime(ClaimTimeout)
	fixture.handleMessage(sibling, &message{kind: kindExposure}, fixture.now)
	fixture.advanceTime(ClaimTimeout)
	fixture.sendMessage(claim)
	require.Empty(t, fixture.grants[0].ids)
	fixture.advanceTime(1)
	fixture.sendMessage(claim)
	require.Equal(t, []ID{7}, fixture.grants[1].ids)
}

func TestSlotPeriodFollowsExposuresWithinBounds(t *testing.T) {
	fixture := newQueueFixture()
	require.Equal(t, defaultSlotPeriod, fixture.computeSlotPeriod(fixture.now))
	for _, step := range []struct {
		requestID          uint64
		exposure, expected time.Duration
	}{
		{10, time.Hour, defaultSlotPeriod},
		{10, 140 * time.Millisecond, maxOrdinarySlotPeriod},
		{20, 30 * time.Millisecond, 84 * time.Millisecond},
		{10, 45 * time.Millisecond, 64 * time.Millisecond},
	} {
		fixture.sendMessage(message{kind: kindExposure, requestID: step.requestID, duration: step.exposure})
		require.Equal(t, step.expected, fixture.computeSlotPeriod(fixture.now))
	}
}

func TestLongSlotPeriodsTakeAtMostHalfOfTheTime(t *testing.T) {
	for exposure, expectedPeriod := range map[time.Duration]time.Duration{
		100 * time.Millisecond: 125 * time.Millisecond, 205 * time.Millisecond: 230 * time.Millisecond, MaxExposure: MaxSlotPeriod, time.Hour: 0,
	} {
		fixture := newQueueFixture()
		fixture.sendMessage(message{kind: kindExposure, requestID: 10, duration: exposure})
		fixture.sendMessage(message{kind: kindExposure, requestID: 20, duration: 30 * time.Millisecond})
		start, longStart, ordinaryPeriod := fixture.now, fixture.now, fixture.computeSlotPeriod(fixture.now)
		var actualPeriod time.Duration
		for now := start; now.Sub(start) < exposureLifetime; {
			period := fixture.selectSlotPeriod(now)
			if period != ordinaryPeriod {
				require.Less(t, now.Sub(start), longExposureLifetime)
				require.GreaterOrEqual(t, now.Sub(longStart), 2*actualPeriod)
				require.LessOrEqual(t, now.Sub(longStart), MaxLongSlotInterval)
				longStart, actualPeriod = now, period
			}
			now = now.Add(period)
		}
		require.Equal(t, expectedPeriod, actualPeriod, exposure)
	}
}

func FuzzDecodeMessage(f *testing.F) {
	f.Add(byte(kindGrant), (&message{kind: kindGrant, requestID: 300, ids: []ID{5}, height: 9}).appendPayload(nil))
	f.Fuzz(func(t *testing.T, kind byte, payload []byte) {
		if m, err := decodeMessage(kind, payload); err == nil {
			require.Equal(t, payload, m.appendPayload(nil))
		}
	})
}

func TestGrantReportsOnlyAWaitForAnotherNode(t *testing.T) {
	for waiterID, expected := range map[uint64]uint64{11: 0, 20: 1} {
		fixture := newQueueFixture()
		fixture.acquireLeases(10, 7)
		fixture.acquireLeases(waiterID, 7)
		fixture.releaseLeases(10)
		require.Equal(t, expected, fixture.grants[1].count)
	}
}
