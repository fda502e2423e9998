package lease

import (
	"maps"
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/proof"
)

// refusal records that the claims of one party have failed on a row because of holder, from firstTime to lastTime.
type refusal struct {
	holder              proof.PartyID
	firstTime, lastTime time.Time
}

// partyRefusals has at most maxReportedLocks rows.
type partyRefusals struct {
	rows        map[ID]refusal
	cleanupTime time.Time
}

func (q *queues) addReportedLocks(reporter *session, ids []ID, now time.Time) {
	for _, id := range ids {
		if _, isReported := reporter.lockTimes[id]; !isReported && len(reporter.lockTimes) < maxReportedLocks {
			reporter.lockTimes[id], q.lockHolders[id] = now, append(q.lockHolders[id], reporter)
		}
	}
}

func (q *queues) removeReportedLocks(reporter *session, ids []ID) {
	for _, id := range ids {
		delete(reporter.lockTimes, id)
		removeFromGroup(q.lockHolders, id, reporter)
	}
}

// makeAvailable reports whether claimant can have a lease at once, for a row as it was at height. It enforces ClaimTimeout.
func (q *queues) makeAvailable(id ID, claimant *session, height proof.Height, now time.Time) bool {
	var holders []proof.PartyID
	for _, holder := range q.lockHolders[id] {
		// The claimant checks its own locks, because only it knows their transactions.
		if holder != claimant && holder.excludesParty(claimant.party, holder.lockTimes[id], now) {
			holders = append(holders, holder.party)
		}
	}
	queue := q.leases[id]
	isLeased := queue != nil && queue.holder != nil
	if isLeased && queue.holder.session.excludesParty(claimant.party, queue.lastPartyStart, now) {
		holders = append(holders, queue.lastParty)
	}
	if slices.Contains(holders, claimant.party) || len(holders) > 0 && claimant.refusals.recordRefusal(id, holders, now) <= ClaimTimeout {
		return false
	}
	if isLeased {
		q.passLease(queue, now)
	}
	if queue != nil && (queue.holder != nil || queue.writeHeight > height) {
		return false
	}
	delete(claimant.refusals.rows, id)
	return true
}

// excludesParty reports whether a lock or lease that the node has held since startTime still refuses the claims of party.
func (holder *session) excludesParty(party proof.PartyID, startTime, now time.Time) bool {
	return now.Sub(holder.lastMessageTime) <= ClaimTimeout && (holder.party == party || now.Sub(startTime) <= ClaimTimeout)
}

// recordRefusal returns how long one of holders has refused every claim of a row, if those were at most ClaimTimeout apart.
// The age of a lock does not bound that, because a poll tells a dishonest node when to take a new one.
func (refusals *partyRefusals) recordRefusal(id ID, holders []proof.PartyID, now time.Time) time.Duration {
	isExpired := func(_ ID, recorded refusal) bool { return now.Sub(recorded.lastTime) > ClaimTimeout }
	if now.Sub(refusals.cleanupTime) > idleQueueLifetime {
		maps.DeleteFunc(refusals.rows, isExpired)
		refusals.cleanupTime = now
	}
	recorded, isRecorded := refusals.rows[id]
	if !isRecorded && len(refusals.rows) == maxReportedLocks {
		return 0
	}
	if isExpired(id, recorded) || !slices.Contains(holders, recorded.holder) {
		recorded = refusal{holder: holders[0], firstTime: now}
	}
	recorded.lastTime = now
	refusals.rows[id] = recorded
	return now.Sub(recorded.firstTime)
}
