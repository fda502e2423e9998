package lease

import (
	"maps"
	"time"

	"github.com/vinterhall/vinterdb/proof"
)

const (
	// MaxRetryInterval is the longest pause after which a refused claim counts as repeated.
	MaxRetryInterval = 2 * time.Second
	// reservationDuration lets the present holder's lease expire, and the refused party try once more.
	reservationDuration = ClaimTimeout + MaxRetryInterval
	// maxRefusalsPerParty bounds the rows on which the server tracks one party's refusals.
	maxRefusalsPerParty = 4 * maxLeasesPerNode
)

// refusal records that other parties have kept one party from a row, at each claim from firstTime to lastTime.
//
// Expiry alone does not bound that, because a holder can release a row and take it again. So after ClaimTimeout the
// oldest refusal reserves its row: no other party can claim it until the refused party has had it, or for reservationDuration.
// A reservation ends no lease, so it never gives a row two holders.
type refusal struct {
	firstTime, lastTime time.Time
	// reservationTime is zero until the refusal has the row's reservation.
	reservationTime time.Time
}

func (r *refusal) hasEnded(now time.Time) bool {
	return now.Sub(r.lastTime) > MaxRetryInterval || !r.reservationTime.IsZero() && now.Sub(r.reservationTime) > reservationDuration
}

// refusals holds the refusals of each row by party.
type refusals struct {
	rows          map[ID]map[proof.PartyID]*refusal
	countsByParty map[proof.PartyID]int
}

func (all *refusals) recordRefusal(id ID, party proof.PartyID, now time.Time) {
	if existing := all.rows[id][party]; existing != nil {
		existing.lastTime = now
	} else if all.countsByParty[party] < maxRefusalsPerParty {
		if all.rows[id] == nil {
			all.rows[id] = map[proof.PartyID]*refusal{}
		}
		all.rows[id][party] = &refusal{firstTime: now, lastTime: now}
		all.countsByParty[party]++
	}
}

func (all *refusals) removeRefusals(id ID, isRemoved func(proof.PartyID, *refusal) bool) {
	maps.DeleteFunc(all.rows[id], func(party proof.PartyID, recorded *refusal) bool {
		if !isRemoved(party, recorded) {
			return false
		}
		all.countsByParty[party]--
		return true
	})
	if len(all.rows[id]) == 0 {
		delete(all.rows, id)
	}
}

func (all *refusals) removeEnded(id ID, now time.Time) {
	all.removeRefusals(id, func(_ proof.PartyID, recorded *refusal) bool { return recorded.hasEnded(now) })
}

// findReservation returns the party for which a row is reserved, or 0.
func (all *refusals) findReservation(id ID, now time.Time) (reserver proof.PartyID) {
	all.removeEnded(id, now)
	var oldest *refusal
	for party, recorded := range all.rows[id] {
		if !recorded.reservationTime.IsZero() {
			return party
		} else if now.Sub(recorded.firstTime) > ClaimTimeout && (oldest == nil || recorded.firstTime.Before(oldest.firstTime)) {
			reserver, oldest = party, recorded
		}
	}
	if oldest != nil {
		oldest.reservationTime = now
	}
	return reserver
}

// claimVerdict says whether a claim can have a row at once.
type claimVerdict int

const (
	rowIsFree claimVerdict = iota
	// rowIsBusy means that the claimant's own party holds the row, or that the claimant has not applied its last write.
	rowIsBusy
	rowIsOtherParty
)

// judgeClaim takes the height at which the claimant read the row. It ends an expired lease.
func (q *queues) judgeClaim(id ID, party proof.PartyID, height proof.Height, now time.Time) claimVerdict {
	queue, reserver := q.leases[leaseKey{id, true}], q.refusals.findReservation(id, now)
	if queue != nil && queue.holder != nil && !queue.holder.session.excludesParty(party, queue.changeTime, now) {
		q.passLease(queue, now)
	}
	switch {
	case queue != nil && queue.holder != nil && queue.lastParty == party:
		return rowIsBusy
	case reserver != 0 && reserver != party || queue != nil && queue.holder != nil:
		return rowIsOtherParty
	case queue == nil || queue.writeHeight <= height:
		return rowIsFree
	case queue.lastParty == party:
		return rowIsBusy
	}
	return rowIsOtherParty
}

// selectClaimedRows returns the IDs that a kindTryAcquire gets.
func (q *queues) selectClaimedRows(party proof.PartyID, m *message, now time.Time) (selected []ID) {
	var refused []ID
	for _, id := range m.ids {
		if uint64(len(selected)) == m.count {
			break
		}
		switch q.judgeClaim(id, party, m.height, now) {
		case rowIsFree:
			selected = append(selected, id)
		case rowIsOtherParty:
			refused = append(refused, id)
		}
	}
	if m.count == AllOrNone && len(selected) < len(m.ids) {
		// The free rows count too. Otherwise a party could hold the rows of one request in turn.
		if selected = nil; len(refused) > 0 {
			refused = m.ids
		}
	}
	for _, id := range refused {
		q.refusals.recordRefusal(id, party, now)
	}
	for _, id := range selected {
		q.refusals.removeRefusals(id, func(other proof.PartyID, _ *refusal) bool { return other == party })
	}
	return selected
}

// excludesParty reports whether a lease that the node has held since startTime still refuses the claims of party.
func (holder *session) excludesParty(party proof.PartyID, startTime, now time.Time) bool {
	return now.Sub(holder.lastMessageTime) <= ClaimTimeout && (holder.party == party || now.Sub(startTime) <= ClaimTimeout)
}
