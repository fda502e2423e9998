package lease

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof"
)

// reportingNode is a session with the client's lockReporter.
type reportingNode struct {
	*lockReporter
	fixture                   *queueFixture
	session                   *session
	pollNumber, lastRequestID uint64
	grant                     *message
}

func (fixture *queueFixture) addReportingNode(party proof.PartyID) *reportingNode {
	node := &reportingNode{lockReporter: newLockReporter(), fixture: fixture}
	node.connectAs(party)
	return node
}

func (node *reportingNode) connectAs(party proof.PartyID) {
	node.session = node.fixture.openSession(party, func(m *message) {
		if m.kind == kindPoll {
			node.pollNumber = m.count
		} else {
			node.grant = m
		}
	})
	node.resetReported()
	node.sendReport(node.sendMessage, 0)
}

func (node *reportingNode) sendMessage(m *message) {
	node.fixture.handleMessage(node.session, m, node.fixture.now)
	node.fixture.advanceClaims(node.fixture.now)
}

func (node *reportingNode) answerPoll() { node.sendReport(node.sendMessage, node.pollNumber) }

// startClaim releases the node's previous claim.
func (node *reportingNode) startClaim(ids ...ID) {
	node.sendMessage(&message{kind: kindRelease, requestID: node.lastRequestID})
	node.fixture.advanceTime(time.Millisecond)
	node.grant, node.lastRequestID = nil, node.lastRequestID+1
	node.sendMessage(&message{kind: kindTryAcquire, requestID: node.lastRequestID, ids: ids, count: uint64(len(ids)), duration: PollTimeout})
}

func TestClaimWaitsForTheLocksOfOtherNodes(t *testing.T) {
	fixture := newQueueFixture() // Its sessions never report, like those of an earlier release.
	holder, claimant := fixture.addReportingNode(1), fixture.addReportingNode(2)
	holder.setLocked(7, true)
	claimant.startClaim(7, 8)
	require.Nil(t, claimant.grant)
	holder.answerPoll()
	require.Equal(t, []ID{8}, claimant.grant.ids)

	fixture.closeSession(holder.session, fixture.now)
	require.Empty(t, fixture.lockHolders)
	holder.connectAs(1)
	claimant.startClaim(7, 8)
	holder.answerPoll()
	require.Equal(t, []ID{8}, claimant.grant.ids)

	holder.setLocked(7, false)
	claimant.startClaim(7, 8)
	holder.answerPoll()
	require.Equal(t, []ID{7, 8}, claimant.grant.ids)
}

func TestClaimIgnoresTheAnswerToAnEarlierPoll(t *testing.T) {
	fixture := newQueueFixture()
	holder, claimant := fixture.addReportingNode(1), fixture.addReportingNode(2)
	claimant.startClaim(8)
	earlierPollNumber := holder.pollNumber
	claimant.startClaim(7, 8)
	holder.sendReport(holder.sendMessage, earlierPollNumber)
	require.Nil(t, claimant.grant, "the first claim was canceled")
	holder.setLocked(7, true)
	holder.answerPoll()
	require.Equal(t, []ID{8}, claimant.grant.ids)
}

func TestSilentNodeDelaysOneClaimAndKeepsItsReportedLocks(t *testing.T) {
	fixture := newQueueFixture()
	holder, claimant := fixture.addReportingNode(1), fixture.addReportingNode(1)
	holder.setLocked(7, true)
	holder.sendReport(holder.sendMessage, 0)
	claimant.startClaim(7, 8)
	require.Equal(t, fixture.now.Add(PollTimeout), fixture.advanceClaims(fixture.now))
	fixture.advanceTime(PollTimeout)
	require.Zero(t, fixture.advanceClaims(fixture.now))
	require.Equal(t, []ID{8}, claimant.grant.ids)
	claimant.startClaim(7, 8)
	require.Equal(t, []ID{8}, claimant.grant.ids)

	fixture.advanceTime(ClaimTimeout)
	claimant.startClaim(7, 8)
	require.Equal(t, []ID{7, 8}, claimant.grant.ids)
	holder.answerPoll()
	claimant.startClaim(7, 8)
	require.Nil(t, claimant.grant)
	holder.answerPoll()
	require.Equal(t, []ID{8}, claimant.grant.ids, "a running node's lock does not expire for its party")
}

func TestPartyThatLocksARowAtEachPollLosesItAfterClaimTimeout(t *testing.T) {
	const retryInterval = 5 * time.Second
	fixture := newQueueFixture()
	holder, claimant := fixture.addReportingNode(1), fixture.addReportingNode(2)
	for attempt := range 1 + ClaimTimeout/retryInterval {
		claimant.startClaim(7)
		if attempt%2 == 0 {
			holder.sendMessage(&message{kind: kindAcquire, requestID: 1, ids: []ID{7}})
		} else {
			holder.setLocked(7, true)
		}
		claimant.answerPoll()
		holder.answerPoll()
		require.Equal(t, attempt == ClaimTimeout/retryInterval, len(claimant.grant.ids) == 1, "attempt=%d", attempt)
		holder.sendMessage(&message{kind: kindRelease, requestID: 1})
		holder.setLocked(7, false)
		holder.sendReport(holder.sendMessage, 0)
		fixture.advanceTime(retryInterval)
	}
}

func TestReportedLocksAreBounded(t *testing.T) {
	fixture := newQueueFixture()
	holder := fixture.addReportingNode(1)
	for id := range ID(maxReportedLocks) {
		holder.setLocked(id, true)
	}
	holder.answerPoll()
	holder.setLocked(maxReportedLocks, true)
	holder.answerPoll()
	holder.sendMessage(&message{kind: kindRowsLocked, ids: []ID{maxReportedLocks}})
	require.Empty(t, fixture.lockHolders[maxReportedLocks])
	holder.setLocked(0, false)
	holder.answerPoll()
	require.Len(t, fixture.lockHolders[maxReportedLocks], 1)
}

func TestFullReportOmitsBulkLocksFirst(t *testing.T) {
	fixture := newQueueFixture()
	holder := fixture.addReportingNode(1)
	for id := range ID(maxReportedLocks) {
		holder.addBulkLock(id)
	}
	holder.answerPoll()
	for id := ID(1); id <= maxReportedLocks; id++ {
		holder.setLocked(id, true)
	}
	holder.answerPoll()
	require.Len(t, fixture.lockHolders, maxReportedLocks)
	require.Empty(t, fixture.lockHolders[0])

	holder.setLocked(1, false)
	holder.answerPoll()
	require.Len(t, fixture.lockHolders[0], 1)
	for id := range ID(maxReportedLocks + 1) {
		holder.setLocked(id, false)
	}
	holder.answerPoll()
	require.Empty(t, fixture.lockHolders)
}

// runPolls advances the time by duration, and calls answerPoll for each poll that the node receives.
func (node *reportingNode) runPolls(duration time.Duration, answerPoll func()) {
	const step = 10 * time.Millisecond
	for range duration / step {
		node.fixture.advanceTime(step)
		node.fixture.advanceClaims(node.fixture.now)
		if node.pollNumber > node.session.answeredNumber {
			answerPoll()
		}
	}
}

func TestShortLocksDoNotAddUpToClaimTimeout(t *testing.T) {
	const retryInterval = 7 * time.Second
	for _, locksAtEachPoll := range []bool{false, true} {
		fixture := newQueueFixture()
		holder, claimant := fixture.addReportingNode(1), fixture.addReportingNode(2)
		answerWithLock := func() {
			holder.setLocked(7, true)
			holder.answerPoll()
			holder.setLocked(7, false)
			holder.sendReport(holder.sendMessage, 0)
		}
		answerOtherPoll := holder.answerPoll
		if locksAtEachPoll {
			answerOtherPoll = answerWithLock
		}
		for elapsed := time.Duration(0); elapsed < ClaimTimeout+retryInterval; elapsed += retryInterval {
			claimant.startClaim(7)
			answerWithLock()
			require.Equal(t, locksAtEachPoll && elapsed > ClaimTimeout, len(claimant.grant.ids) == 1, "locksAtEachPoll=%t elapsed=%s", locksAtEachPoll, elapsed)
			holder.runPolls(retryInterval, answerOtherPoll)
		}
		require.Zero(t, fixture.advanceClaims(fixture.now), "the server still polls")
	}
}

func TestNewLeaseRefusesAClaimAfterEarlierLeasesOfItsParty(t *testing.T) {
	fixture := newQueueFixture()
	for range 2 * ClaimTimeout / time.Second {
		fixture.releaseLeases(10)
		fixture.advanceTime(time.Second)
		fixture.acquireLeases(10, 7)
	}
	claimant := fixture.addReportingNode(2)
	claimant.startClaim(7)
	require.Empty(t, claimant.grant.ids)
}

func TestFullReportReplacesARowThatHasOnlyBulkLocksLeft(t *testing.T) {
	fixture := newQueueFixture()
	holder := fixture.addReportingNode(1)
	for id := range ID(maxReportedLocks) {
		holder.setLocked(id, true)
	}
	holder.answerPoll()
	holder.addBulkLock(0)
	require.False(t, holder.hasChanges())
	holder.setLocked(maxReportedLocks, true)
	holder.answerPoll()
	require.Len(t, fixture.lockHolders[maxReportedLocks], 1)
	require.Empty(t, fixture.lockHolders[0])
}
