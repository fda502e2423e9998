package consensus

import (
	"slices"

	"github.com/vinterhall/vinterdb/internal/network/logclient"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	// The cost of a submission estimates its memory, and the work that it causes, in bytes.
	costPerSubmission  = 4 << 10
	costPerTransaction = 192
	// Each party may queue an equal share of maxQueueCost, and at most maxPartyCost.
	maxQueueCost = 512 << 20
	maxPartyCost = 32 << 20
)

// request identifies a submission or proposal for its reply.
type request struct {
	client Client
	id     uint64
}

func (request request) reject(code logclient.Code) {
	request.client.SendReply(logclient.Reply{RequestID: request.id, Code: code})
}

func (request request) rejectAsInvalid(reason error) {
	request.client.SendReply(logclient.Reply{RequestID: request.id, Code: logclient.CodeInvalid, Detail: reason.Error()})
}

type queuedSubmission struct {
	request
	submission proof.Submission
}

func (queued *queuedSubmission) getCost() uint64 {
	return uint64(costPerSubmission + costPerTransaction*len(queued.submission.Transactions) + queued.submission.CountBytes())
}

// fairQueue is a start-time fair queue: parties with a backlog get equal shares by cost, and each
// party's submissions stay in order. The zero value is an empty queue.
type fairQueue struct {
	parties map[proof.PartyID]*partyQueue
	// backlogged holds the queues that are not empty.
	backlogged []*partyQueue
	// virtualTime is the startTime of the last submission removed.
	virtualTime uint64
}

type partyQueue struct {
	party       proof.PartyID
	submissions []*queuedSubmission
	cost        uint64
	// startTime is the virtual time at which the first submission is due.
	startTime uint64
}

// push adds queued, or reports false if party has used its share among partyCount parties. An empty
// queue admits a submission of any size.
func (queue *fairQueue) push(party proof.PartyID, partyCount int, queued *queuedSubmission) bool {
	if queue.parties == nil {
		queue.parties = map[proof.PartyID]*partyQueue{}
	}
	own := queue.parties[party]
	if own == nil {
		own = &partyQueue{party: party}
		queue.parties[party] = own
	}
	if len(own.submissions) == 0 {
		own.startTime = max(own.startTime, queue.virtualTime)
		queue.backlogged = append(queue.backlogged, own)
	} else if own.cost+queued.getCost() > uint64(min(maxPartyCost, maxQueueCost/partyCount)) {
		return false
	}
	own.submissions = append(own.submissions, queued)
	own.cost += queued.getCost()
	return true
}

func (queue *fairQueue) isEmpty() bool { return len(queue.backlogged) == 0 }

// drain offers the submissions of the ready parties to take in fair order and removes them, until take reports false.
func (queue *fairQueue) drain(isReady func(*partyQueue) bool, take func(*queuedSubmission) bool) {
	for {
		var next *partyQueue
		for _, candidate := range queue.backlogged {
			if (next == nil || candidate.startTime < next.startTime) && isReady(candidate) {
				next = candidate
			}
		}
		if next == nil || !take(next.submissions[0]) {
			return
		}
		first := next.submissions[0]
		next.submissions[0], next.submissions = nil, next.submissions[1:]
		// A party that was not ready gets no credit for that time.
		queue.virtualTime = max(queue.virtualTime, next.startTime)
		next.startTime = queue.virtualTime + first.getCost()
		next.cost -= first.getCost()
		if len(next.submissions) == 0 {
			queue.backlogged = slices.DeleteFunc(queue.backlogged, func(other *partyQueue) bool { return other == next })
		}
	}
}
