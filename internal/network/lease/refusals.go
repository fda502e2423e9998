package lease

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/proof"
)

const (
	// minRefusalLifetime keeps a holder from restarting ClaimTimeout by releasing a row between two frequent claims.
	minRefusalLifetime = 2 * time.Second
	maxProbeInterval   = 2 * time.Second
)

// refusal records that the claims of one party have failed on a row because of holder, from firstTime to lastTime.
type refusal struct {
	holder              proof.PartyID
	firstTime, lastTime time.Time
}

// partyRefusals has at most maxReportedLocks rows.
type partyRefusals map[ID]refusal

// recordRefusal returns how long one of holders has refused every claim and probe of a row.
// The age of a lock does not bound that, because a poll tells a dishonest node when to take a new one.
func (refusals partyRefusals) recordRefusal(id ID, holders []proof.PartyID, now time.Time) time.Duration {
	recorded, isRecorded := refusals[id]
	if !isRecorded && len(refusals) == maxReportedLocks {
		return 0
	}
	if !isRecorded || !slices.Contains(holders, recorded.holder) {
		recorded = refusal{holder: holders[0], firstTime: now}
	}
	recorded.lastTime = now
	refusals[id] = recorded
	return now.Sub(recorded.firstTime)
}

// scheduleProbe plans a probe while there are refusals. A probe is a poll without a claim, which finds the rows that have been
// released. Its time is random, so a node that locks a row only for the polls of claims has to lock it for the probes too.
func (q *queues) scheduleProbe(now time.Time) {
	for _, refusals := range q.refusals {
		if len(refusals) > 0 && q.polls.probeTime.IsZero() {
			q.polls.probeTime = now.Add(1 + rand.N(maxProbeInterval))
		}
	}
}

// recordRelease counts a row that holder has held at any time of a probe as refused. A claim may have needed fewer answers than the probe.
func (q *queues) recordRelease(id ID, holder proof.PartyID, now time.Time) {
	if q.polls.probeCount == 0 {
		return
	}
	for _, refusals := range q.refusals {
		if recorded, isRecorded := refusals[id]; isRecorded && recorded.holder == holder {
			recorded.lastTime = now
			refusals[id] = recorded
		}
	}
}

// removeEndedRefusals requires the answers to a probe.
func (q *queues) removeEndedRefusals(now time.Time) {
	for party, refusals := range q.refusals {
		maps.DeleteFunc(refusals, func(id ID, recorded refusal) bool {
			return now.Sub(recorded.lastTime) > minRefusalLifetime && !slices.Contains(q.listHolders(id, party, nil, now), recorded.holder)
		})
	}
}
