package lease

import (
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/proof"
)

// session is one connected replica node.
type session struct {
	party    proof.PartyID
	send     func(message)
	requests map[uint64]*request
}

type request struct {
	id          uint64
	session     *session
	row         *rowQueue
	isExclusive bool
	// expiry is zero while the request waits.
	expiry          time.Time
	transactionHash *proof.Hash
}

// rowQueue alternates between one exclusive holder and all waiting shared requests, so neither kind
// starves. Exclusive leases go round-robin over the parties, and in arrival order within a party.
type rowQueue struct {
	holderCount      int
	isHeldExclusive  bool // also while unheld: the kind of the last holder
	sharedWaiters    []*request
	exclusiveWaiters map[proof.PartyID][]*request
	partyOrder       []proof.PartyID // the keys of exclusiveWaiters
	writeHeight      proof.Height
	announcementTime time.Time
	lastUseTime      time.Time
}

// queues is the server's state. It does no I/O and is not safe for concurrent use.
type queues struct {
	sessions map[*session]struct{}
	rows     map[RowID]*rowQueue
	// awaitingOrder holds the leases that end when their transaction is in a batch.
	awaitingOrder map[proof.Hash][]*request
}

func newQueues() *queues {
	return &queues{sessions: map[*session]struct{}{}, rows: map[RowID]*rowQueue{}, awaitingOrder: map[proof.Hash][]*request{}}
}

func (q *queues) openSession(party proof.PartyID, send func(message)) *session {
	opened := &session{party: party, send: send, requests: map[uint64]*request{}}
	q.sessions[opened] = struct{}{}
	return opened
}

func (q *queues) closeSession(closed *session, now time.Time) {
	delete(q.sessions, closed)
	for _, ended := range closed.requests {
		q.release(ended, 0, now)
	}
}

func (q *queues) handleMessage(sender *session, m message, now time.Time) {
	existing := sender.requests[m.requestID]
	switch {
	case existing == nil && m.kind >= kindAcquireShared && m.kind <= kindAcquireAfterConflict:
		q.acquire(sender, m, now)
	case existing != nil && m.kind == kindRelease:
		q.release(existing, m.height, now)
	case existing != nil && m.kind == kindReleaseWhenOrdered && existing.transactionHash == nil:
		existing.transactionHash = m.transactionHash
		q.awaitingOrder[*m.transactionHash] = append(q.awaitingOrder[*m.transactionHash], existing)
	}
}

func (q *queues) acquire(sender *session, m message, now time.Time) {
	row := q.rows[m.row]
	if len(sender.requests) >= maxRequestsPerNode || (row == nil && len(q.rows) >= maxContendedRows) {
		// Past a limit, the sender proceeds as if there were no leases.
		sender.send(message{kind: kindGrant, requestID: m.requestID})
		return
	}
	if row == nil {
		row = &rowQueue{exclusiveWaiters: map[proof.PartyID][]*request{}}
		q.rows[m.row] = row
	}
	added := &request{id: m.requestID, session: sender, row: row, isExclusive: m.kind != kindAcquireShared}
	sender.requests[added.id] = added
	row.addWaiter(added)
	row.grantWaiters(now)

	isContended := m.kind == kindAcquireAfterConflict || added.expiry.IsZero()
	if isContended && now.Sub(row.announcementTime) >= announcementInterval {
		row.announcementTime = now
		for listener := range q.sessions {
			listener.send(message{kind: kindAnnounce, row: m.row})
		}
	}
}

func (q *queues) release(ended *request, writeHeight proof.Height, now time.Time) {
	delete(ended.session.requests, ended.id)
	if ended.transactionHash != nil {
		removeFromGroup(q.awaitingOrder, *ended.transactionHash, ended)
	}
	row := ended.row
	if ended.expiry.IsZero() {
		row.removeWaiter(ended)
	} else {
		row.holderCount--
		row.writeHeight = max(row.writeHeight, writeHeight)
	}
	row.grantWaiters(now)
}

// observeBatch releases the leases whose transactions the batch at height contains.
func (q *queues) observeBatch(height proof.Height, transactionHashes []proof.Hash, now time.Time) {
	for _, hash := range transactionHashes {
		for _, ended := range slices.Clone(q.awaitingOrder[hash]) {
			q.release(ended, height, now)
		}
	}
}

// removeExpired ends overdue leases and forgets unused rows.
func (q *queues) removeExpired(now time.Time) {
	for holder := range q.sessions {
		for _, held := range holder.requests {
			if !held.expiry.IsZero() && now.After(held.expiry) {
				q.release(held, 0, now)
			}
		}
	}
	for id, row := range q.rows {
		if row.holderCount == 0 && now.Sub(row.lastUseTime) > announcementInterval {
			delete(q.rows, id)
		}
	}
}

func (row *rowQueue) addWaiter(waiter *request) {
	if !waiter.isExclusive {
		row.sharedWaiters = append(row.sharedWaiters, waiter)
		return
	}
	party := waiter.session.party
	if len(row.exclusiveWaiters[party]) == 0 {
		row.partyOrder = append(row.partyOrder, party)
	}
	row.exclusiveWaiters[party] = append(row.exclusiveWaiters[party], waiter)
}

func (row *rowQueue) removeWaiter(waiter *request) {
	if !waiter.isExclusive {
		row.sharedWaiters = removeElement(row.sharedWaiters, waiter)
	} else if party := waiter.session.party; removeFromGroup(row.exclusiveWaiters, party, waiter) == 0 {
		row.partyOrder = removeElement(row.partyOrder, party)
	}
}

func (row *rowQueue) grantWaiters(now time.Time) {
	row.lastUseTime = now
	isFree, hasExclusiveWaiter := row.holderCount == 0, len(row.partyOrder) > 0
	canShare := !hasExclusiveWaiter
	if row.isHeldExclusive {
		canShare = isFree
	}
	switch {
	case canShare && len(row.sharedWaiters) > 0:
		for _, waiter := range row.sharedWaiters {
			row.grant(waiter, now)
		}
		row.sharedWaiters = nil
	case isFree && hasExclusiveWaiter:
		party := row.partyOrder[0]
		waiter := row.exclusiveWaiters[party][0]
		row.partyOrder = append(row.partyOrder[1:], party)
		row.removeWaiter(waiter)
		row.grant(waiter, now)
	}
}

func (row *rowQueue) grant(waiter *request, now time.Time) {
	row.holderCount++
	row.isHeldExclusive = waiter.isExclusive
	waiter.expiry = now.Add(holdTimeout)
	waiter.session.send(message{kind: kindGrant, requestID: waiter.id, height: row.writeHeight})
}

func removeElement[T comparable](elements []T, removed T) []T {
	return slices.DeleteFunc(elements, func(element T) bool { return element == removed })
}

// removeFromGroup removes one request from groups[key], deletes an empty group, and returns its size.
func removeFromGroup[K comparable](groups map[K][]*request, key K, removed *request) int {
	if groups[key] = removeElement(groups[key], removed); len(groups[key]) == 0 {
		delete(groups, key)
	}
	return len(groups[key])
}
