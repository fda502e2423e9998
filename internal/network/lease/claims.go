package lease

import (
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/proof"
)

func (q *queues) addReportedLocks(reporter *session, ids []ID, now time.Time) {
	for _, id := range ids {
		if _, isReported := reporter.lockTimes[id]; !isReported && len(reporter.lockTimes) < maxReportedLocks {
			reporter.lockTimes[id], q.lockHolders[id] = now, append(q.lockHolders[id], reporter)
		}
	}
}

func (q *queues) removeReportedLocks(reporter *session, ids []ID, now time.Time) {
	for _, id := range ids {
		q.recordRelease(id, reporter.party, now)
		delete(reporter.lockTimes, id)
		removeFromGroup(q.lockHolders, id, reporter)
	}
}

// listHolders returns the parties whose locks or lease of a row refuse the claims of party. It omits the locks of claimant, which may be nil.
func (q *queues) listHolders(id ID, party proof.PartyID, claimant *session, now time.Time) (holders []proof.PartyID) {
	for _, holder := range q.lockHolders[id] {
		// The claimant checks its own locks, because only it knows their transactions.
		if holder != claimant && holder.excludesParty(party, holder.lockTimes[id], now) {
			holders = append(holders, holder.party)
		}
	}
	if queue := q.leases[id]; queue != nil && queue.holder != nil && queue.holder.session.excludesParty(party, queue.changeTime, now) {
		holders = append(holders, queue.lastParty)
	}
	return holders
}

// makeAvailable reports whether claimant can have a lease at once, for a row as it was at height. It enforces ClaimTimeout.
func (q *queues) makeAvailable(id ID, claimant *session, height proof.Height, now time.Time) bool {
	holders, queue := q.listHolders(id, claimant.party, claimant, now), q.leases[id]
	if slices.Contains(holders, claimant.party) || len(holders) > 0 && claimant.refusals.recordRefusal(id, holders, now) <= ClaimTimeout {
		return false
	}
	if queue != nil && queue.holder != nil {
		q.passLease(queue, now)
	}
	if queue != nil && (queue.holder != nil || queue.writeHeight > height) {
		return false
	}
	delete(claimant.refusals, id)
	return true
}

// excludesParty reports whether a lock or lease that the node has held since startTime still refuses the claims of party.
func (holder *session) excludesParty(party proof.PartyID, startTime, now time.Time) bool {
	return now.Sub(holder.lastMessageTime) <= ClaimTimeout && (holder.party == party || now.Sub(startTime) <= ClaimTimeout)
}
