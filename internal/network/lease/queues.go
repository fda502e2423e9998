package lease

import (
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/proof"
)

const (
	// A party whose lease has expired while another waited holds leases for only throttledHoldTimeout during throttleDuration.
	throttledHoldTimeout = 200 * time.Millisecond
	throttleDuration     = 5 * time.Second
	// A free queue keeps the height of its last write for idleQueueLifetime, unless there are more than maxQueueCount.
	idleQueueLifetime = 2 * time.Second
	maxQueueCount     = 1 << 16
)

// session is one connected replica node.
type session struct {
	party    proof.PartyID
	send     func(*message)
	requests map[uint64]*request
	// leaseCount is the total length of the requests' ids.
	leaseCount int
	// exposure is the last one reported, at exposureTime.
	exposure        time.Duration
	exposureTime    time.Time
	lastMessageTime time.Time
}

// request takes its leases one after another. All requests do so in ascending order, so they form no cycle.
type request struct {
	id      uint64
	session *session
	ids     []ID
	isClaim bool
	// grantedCount leases have been granted. The request waits for the next one.
	grantedCount    int
	hasWaited       bool
	writeHeight     proof.Height
	transactionHash *proof.Hash
}

// leaseKey keeps the leases of claims apart, so that no waiting request can take one or get past its reservation.
type leaseKey struct {
	id      ID
	isClaim bool
}

func (r *request) getKey(id ID) leaseKey { return leaseKey{id, r.isClaim} }

// leaseQueue grants one lease round-robin over the parties, and in arrival order within a party.
type leaseQueue struct {
	holder      *request
	waiters     map[proof.PartyID][]*request
	partyOrder  []proof.PartyID // the keys of waiters
	writeHeight proof.Height
	// changeTime is that of the last grant or release.
	changeTime time.Time
	// lastParty got the last grant.
	lastParty proof.PartyID
}

// queues is the server's state. It does no I/O and is not safe for concurrent use.
type queues struct {
	sessions map[*session]struct{}
	leases   map[leaseKey]*leaseQueue
	// awaitingOrder holds the requests that end when their transaction is in a batch.
	awaitingOrder map[proof.Hash][]*request
	// throttleEnds holds the end of each party's last throttling.
	throttleEnds map[proof.PartyID]time.Time
	refusals     refusals
	// longSlotTime is when the next long slot period may start.
	longSlotTime time.Time
}

func newQueues() *queues {
	return &queues{
		sessions: map[*session]struct{}{}, leases: map[leaseKey]*leaseQueue{},
		awaitingOrder: map[proof.Hash][]*request{}, throttleEnds: map[proof.PartyID]time.Time{},
		refusals: refusals{rows: map[ID]map[proof.PartyID]*refusal{}, countsByParty: map[proof.PartyID]int{}},
	}
}

func (q *queues) openSession(party proof.PartyID, send func(*message)) *session {
	opened := &session{party: party, send: send, requests: map[uint64]*request{}}
	q.sessions[opened] = struct{}{}
	return opened
}

func (q *queues) closeSession(closed *session, now time.Time) {
	delete(q.sessions, closed)
	for _, ended := range closed.requests {
		q.releaseRequest(ended, 0, now)
	}
}

func (q *queues) handleMessage(sender *session, m *message, now time.Time) {
	existing := sender.requests[m.requestID]
	sender.lastMessageTime = now
	switch {
	case m.kind == kindExposure:
		sender.exposure, sender.exposureTime = min(max(m.duration, 0), MaxSlotPeriod), now
	case existing == nil && (m.kind == kindAcquire || m.kind == kindTryAcquire):
		q.addRequest(sender, m, now)
	case existing != nil && m.kind == kindRelease:
		q.releaseRequest(existing, m.height, now)
	case existing != nil && m.kind == kindReleaseWhenOrdered && existing.transactionHash == nil:
		existing.transactionHash = m.transactionHash
		q.awaitingOrder[*m.transactionHash] = append(q.awaitingOrder[*m.transactionHash], existing)
	}
}

// addRequest grants nothing to a node that is past its limit. After a kindAcquire, the node then proceeds without leases.
func (q *queues) addRequest(sender *session, m *message, now time.Time) {
	added := &request{id: m.requestID, session: sender, ids: m.ids, isClaim: m.kind == kindTryAcquire}
	if added.isClaim {
		added.ids = q.selectClaimedRows(sender.party, m, now)
	}
	slices.Sort(added.ids)
	added.ids = slices.Compact(added.ids)
	if len(added.ids) == 0 || sender.leaseCount+len(added.ids) > maxLeasesPerNode {
		grant := &message{kind: kindGrant, requestID: added.id}
		if m.kind == kindTryAcquire && len(added.ids) > 0 {
			grant.count = grantRefused
		}
		sender.send(grant)
		return
	}
	sender.requests[added.id] = added
	sender.leaseCount += len(added.ids)
	q.advanceRequest(added, now)
}

// advanceRequest grants free leases until the request has to wait or is complete.
func (q *queues) advanceRequest(pending *request, now time.Time) {
	for pending.grantedCount < len(pending.ids) {
		key := pending.getKey(pending.ids[pending.grantedCount])
		if q.leases[key] == nil {
			q.leases[key] = &leaseQueue{}
		}
		if queue := q.leases[key]; queue.holder != nil {
			pending.hasWaited = pending.hasWaited || queue.holder.session != pending.session || len(queue.partyOrder) > 0
			queue.addWaiter(pending)
			return
		}
		q.leases[key].grantLease(pending, now)
	}
	grant := &message{kind: kindGrant, requestID: pending.id, ids: pending.ids, height: pending.writeHeight}
	if pending.hasWaited {
		grant.count = grantAfterWait
	}
	pending.session.send(grant)
}

func (q *queues) releaseRequest(ended *request, writeHeight proof.Height, now time.Time) {
	delete(ended.session.requests, ended.id)
	ended.session.leaseCount -= len(ended.ids)
	if ended.transactionHash != nil {
		removeFromGroup(q.awaitingOrder, *ended.transactionHash, ended)
	}
	if ended.grantedCount < len(ended.ids) {
		q.leases[ended.getKey(ended.ids[ended.grantedCount])].removeWaiter(ended)
	}
	for _, id := range ended.ids[:ended.grantedCount] {
		if queue := q.leases[ended.getKey(id)]; queue != nil && queue.holder == ended {
			queue.writeHeight = max(queue.writeHeight, writeHeight)
			q.passLease(queue, now)
			if queue.holder == nil && len(q.leases) > maxQueueCount {
				delete(q.leases, ended.getKey(id))
			}
		}
	}
}

// passLease takes a lease from its holder and gives it to the next waiter.
func (q *queues) passLease(queue *leaseQueue, now time.Time) {
	queue.holder, queue.changeTime = nil, now
	if len(queue.partyOrder) == 0 {
		return
	}
	party := queue.partyOrder[0]
	waiter := queue.waiters[party][0]
	queue.partyOrder = append(queue.partyOrder[1:], party)
	queue.removeWaiter(waiter)
	queue.grantLease(waiter, now)
	q.advanceRequest(waiter, now)
}

// observeBatch releases the leases whose transactions the batch at height contains.
func (q *queues) observeBatch(height proof.Height, transactionHashes []proof.Hash, now time.Time) {
	for _, hash := range transactionHashes {
		for _, ended := range slices.Clone(q.awaitingOrder[hash]) {
			q.releaseRequest(ended, height, now)
		}
	}
}

// removeExpired ends the overdue leases that others wait for, and forgets unused queues and ended refusals.
func (q *queues) removeExpired(now time.Time) {
	for id := range q.refusals.rows {
		q.refusals.removeEnded(id, now)
	}
	for key, queue := range q.leases {
		age := now.Sub(queue.changeTime)
		switch {
		case queue.holder == nil && age > idleQueueLifetime:
			delete(q.leases, key)
		case len(queue.partyOrder) == 0:
		case age > HoldTimeout:
			q.throttleEnds[queue.lastParty] = now.Add(throttleDuration)
			q.passLease(queue, now)
		case age > throttledHoldTimeout && now.Before(q.throttleEnds[queue.lastParty]):
			q.passLease(queue, now)
		}
	}
}

func (queue *leaseQueue) addWaiter(waiter *request) {
	party := waiter.session.party
	if queue.waiters == nil {
		queue.waiters = map[proof.PartyID][]*request{}
	}
	if len(queue.waiters[party]) == 0 {
		queue.partyOrder = append(queue.partyOrder, party)
	}
	queue.waiters[party] = append(queue.waiters[party], waiter)
}

func (queue *leaseQueue) removeWaiter(waiter *request) {
	party := waiter.session.party
	removeFromGroup(queue.waiters, party, waiter)
	if len(queue.waiters[party]) == 0 {
		queue.partyOrder = removeElement(queue.partyOrder, party)
	}
}

func (queue *leaseQueue) grantLease(waiter *request, now time.Time) {
	queue.holder, queue.changeTime, queue.lastParty = waiter, now, waiter.session.party
	waiter.grantedCount++
	waiter.writeHeight = max(waiter.writeHeight, queue.writeHeight)
}

func removeElement[T comparable](elements []T, removed T) []T {
	return slices.DeleteFunc(elements, func(element T) bool { return element == removed })
}

// removeFromGroup removes one element from groups[key], and deletes an empty group.
func removeFromGroup[K, V comparable](groups map[K][]V, key K, removed V) {
	groups[key] = removeElement(groups[key], removed)
	if len(groups[key]) == 0 {
		delete(groups, key)
	}
}
