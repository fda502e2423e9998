package lease

import (
	"slices"
	"time"
)

// Claims share polls, which are apart by pollIntervalPerNode for each connected node, up to maxPollInterval.
const (
	pollIntervalPerNode = 100 * time.Microsecond
	maxPollInterval     = PollTimeout / 3
)

// pendingClaim is a kindTryAcquire that waits for the answers to a poll that was sent after its arrival.
// A probe has no message and no sender.
type pendingClaim struct {
	*message
	sender     *session
	pollNumber uint64
	deadline   time.Time
}

// polls is the state of the server's requests for the nodes' locked rows.
type polls struct {
	lastNumber uint64
	lastTime   time.Time
	claims     []pendingClaim // in order of arrival
	// probeTime is that of the next probe, or zero.
	probeTime time.Time
	// probeCount is the number of probes in claims.
	probeCount int
}

// pollProgress is the state of one node's polls.
type pollProgress struct {
	// isPolled is false until the node's first report, so a release without reports delays no claim. It is also false from a
	// missed deadline until the node has answered every poll, so a paused node delays only the claims of one PollTimeout.
	isPolled                   bool
	sentNumber, answeredNumber uint64
}

func (progress *pollProgress) recordAnswer(pollNumber uint64) {
	progress.answeredNumber = max(progress.answeredNumber, pollNumber)
	progress.isPolled = progress.isPolled || progress.answeredNumber >= progress.sentNumber
}

func (p *polls) addClaim(sender *session, m *message, now time.Time) {
	p.claims = append(p.claims, pendingClaim{m, sender, p.lastNumber + 1, now.Add(PollTimeout)})
	sender.pendingClaimIDs[m.requestID] = struct{}{}
}

// advanceClaims sends a poll if one is due, and answers the claims that no longer wait. It returns when it
// must be called again unless a message arrives first, or zero.
func (q *queues) advanceClaims(now time.Time) (wakeTime time.Time) {
	if !q.polls.probeTime.IsZero() && !now.Before(q.polls.probeTime) {
		q.polls.probeTime, q.polls.probeCount = time.Time{}, q.polls.probeCount+1
		q.polls.claims = append(q.polls.claims, pendingClaim{pollNumber: q.polls.lastNumber + 1, deadline: now.Add(PollTimeout)})
	}
	for len(q.polls.claims) > 0 && q.finishWait(q.polls.claims[0], now) {
		claim := q.polls.claims[0]
		q.polls.claims[0], q.polls.claims = pendingClaim{}, q.polls.claims[1:]
		if claim.sender == nil {
			q.polls.probeCount--
			q.removeEndedRefusals(now)
			q.scheduleProbe(now)
		} else if _, isPending := claim.sender.pendingClaimIDs[claim.requestID]; isPending {
			delete(claim.sender.pendingClaimIDs, claim.requestID)
			q.addRequest(claim.sender, claim.message, now)
		}
	}
	if len(q.polls.claims) == 0 {
		return q.polls.probeTime
	}
	wakeTime = q.polls.claims[0].deadline
	if q.polls.claims[len(q.polls.claims)-1].pollNumber <= q.polls.lastNumber {
		return wakeTime
	}
	interval := min(time.Duration(len(q.sessions))*pollIntervalPerNode, maxPollInterval)
	if pollTime := q.polls.lastTime.Add(interval); now.Before(pollTime) {
		return slices.MinFunc([]time.Time{wakeTime, pollTime}, time.Time.Compare)
	}
	q.sendPoll(now)
	return wakeTime
}

// finishWait reports whether claim has all answers or has reached its deadline. Polls of the nodes that missed it are suspended.
func (q *queues) finishWait(claim pendingClaim, now time.Time) bool {
	for polled := range q.sessions {
		if polled == claim.sender || !polled.isPolled || polled.answeredNumber >= claim.pollNumber {
			continue
		}
		if wasOmitted := claim.pollNumber <= q.polls.lastNumber && polled.sentNumber < claim.pollNumber; wasOmitted {
			continue // Its report arrived after that poll was sent.
		}
		if now.Before(claim.deadline) {
			return false
		}
		polled.isPolled = false
	}
	return true
}

func (q *queues) sendPoll(now time.Time) {
	q.polls.lastNumber, q.polls.lastTime = q.polls.lastNumber+1, now
	poll := &message{kind: kindPoll, count: q.polls.lastNumber}
	for polled := range q.sessions {
		if polled.isPolled {
			polled.sentNumber = poll.count
			polled.send(poll)
		}
	}
}
