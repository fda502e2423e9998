package lease

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof"
)

const testRow RowID = 7

type queueFixture struct {
	*queues
	now               time.Time
	grants            []message
	announcementCount int
}

func newQueueFixture() *queueFixture {
	return &queueFixture{queues: newQueues(), now: time.Unix(1000, 0)}
}

func (fixture *queueFixture) connectParty(party proof.PartyID) *session {
	return fixture.openSession(party, func(m message) {
		if m.kind == kindGrant {
			fixture.grants = append(fixture.grants, m)
		} else {
			fixture.announcementCount++
		}
	})
}

func (fixture *queueFixture) sendMessage(sender *session, kind messageKind, requestID uint64) {
	fixture.handleMessage(sender, message{kind: kind, requestID: requestID, row: testRow}, fixture.now)
}

func (fixture *queueFixture) takeGrantedIDs() (ids []uint64) {
	for _, grant := range fixture.grants {
		ids = append(ids, grant.requestID)
	}
	fixture.grants = nil
	return ids
}

func TestExclusiveLeasesGoRoundRobinOverParties(t *testing.T) {
	fixture := newQueueFixture()
	sessions := map[uint64]*session{1: fixture.connectParty(1), 2: fixture.connectParty(2), 3: fixture.connectParty(3)}
	// The first digit of a request ID is its party.
	for _, id := range []uint64{10, 11, 12, 13, 20, 21, 30} {
		fixture.sendMessage(sessions[id/10], kindAcquireExclusive, id)
	}
	for _, expected := range []uint64{10, 11, 20, 30, 12, 21, 13} {
		require.Equal(t, []uint64{expected}, fixture.takeGrantedIDs())
		fixture.sendMessage(sessions[expected/10], kindRelease, expected)
	}
	require.Equal(t, len(sessions), fixture.announcementCount)
}

func TestSharedAndExclusiveLeasesAlternate(t *testing.T) {
	fixture := newQueueFixture()
	client := fixture.connectParty(1)
	for _, step := range []struct {
		kind     messageKind
		id       uint64
		expected []uint64
	}{
		{kindAcquireShared, 1, []uint64{1}},
		{kindAcquireShared, 2, []uint64{2}},
		{kindAcquireExclusive, 3, nil},
		{kindAcquireExclusive, 4, nil},
		{kindAcquireShared, 5, nil},
		{kindAcquireShared, 6, nil},
		{kindRelease, 1, nil},
		{kindRelease, 2, []uint64{3}},
		{kindRelease, 3, []uint64{5, 6}},
		{kindAcquireShared, 7, nil},
		{kindRelease, 4, []uint64{7}}, // the exclusive waiter cancels
	} {
		fixture.sendMessage(client, step.kind, step.id)
		require.Equal(t, step.expected, fixture.takeGrantedIDs(), "kind=%d id=%d", step.kind, step.id)
	}
}

func TestLeaseEndsOnOrderingExpiryOrDisconnection(t *testing.T) {
	fixture := newQueueFixture()
	first, second := fixture.connectParty(1), fixture.connectParty(1)
	for id, sender := range []*session{first, first, first, second} {
		fixture.sendMessage(sender, kindAcquireExclusive, uint64(id))
	}
	require.Equal(t, []uint64{0}, fixture.takeGrantedIDs())

	fixture.handleMessage(first, message{kind: kindReleaseWhenOrdered, transactionHash: &proof.Hash{1}}, fixture.now)
	fixture.observeBatch(8, []proof.Hash{{2}}, fixture.now)
	require.Empty(t, fixture.grants)
	fixture.observeBatch(9, []proof.Hash{{1}}, fixture.now)
	require.Equal(t, []message{{kind: kindGrant, requestID: 1, height: 9}}, fixture.grants)

	fixture.removeExpired(fixture.now.Add(holdTimeout + 1))
	fixture.closeSession(first, fixture.now)
	require.Equal(t, []uint64{1, 2, 3}, fixture.takeGrantedIDs())

	fixture.closeSession(second, fixture.now)
	fixture.removeExpired(fixture.now.Add(time.Minute))
	require.Empty(t, fixture.rows)
	require.Empty(t, fixture.awaitingOrder)
}

func FuzzDecodeMessage(f *testing.F) {
	f.Add(byte(kindGrant), message{kind: kindGrant, requestID: 300, height: 9}.appendPayload(nil))
	f.Fuzz(func(t *testing.T, kind byte, payload []byte) {
		if m, err := decodeMessage(kind, payload); err == nil {
			require.Equal(t, payload, m.appendPayload(nil))
		}
	})
}
