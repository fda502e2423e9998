package simulation

import (
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/internal/network/logclient"
	"github.com/vinterhall/vinterdb/internal/role/ordering/consensus"
	"github.com/vinterhall/vinterdb/internal/role/replica/submit"
	"github.com/vinterhall/vinterdb/proof"
)

const originPollInterval = 5 * time.Millisecond

// origin is a replica node's side of the submission protocol. It implements consensus.Client.
type origin struct {
	world       *world
	node        proof.Node
	incarnation uint64
	tracker     *submit.Tracker[struct{}]
	// accepted lists the node's submissions that replay accepts, of which it has seen replayedCount.
	accepted      []*proof.Submission
	replayedCount int
	// ledgerIncarnation is the node's incarnation after replayedCount submissions.
	ledgerIncarnation uint64
	// laggingUntil delays the origin's replay, and its discovery of a new leader.
	laggingUntil time.Duration
	leader       *host
}

func newOrigin(w *world, node proof.Node) *origin {
	created := &origin{world: w, node: node}
	created.restart()
	w.schedule(w.drawDuration(originPollInterval), created.poll)
	return created
}

// restart forgets the pending transactions, whose outcomes become unknown.
func (o *origin) restart() {
	o.incarnation = o.world.random.Uint64() | 1
	o.tracker = submit.NewTracker[struct{}](submit.Config{Node: o.node.ID, Incarnation: o.incarnation, MaxPendingTransactions: 1 << 20})
	o.requireNoError(o.tracker.ObserveIncarnation(o.ledgerIncarnation))
}

func (o *origin) requireNoError(err error) {
	if err != nil {
		o.world.reportViolation("%s failed: %w", o.node.Name, err)
	}
}

func (o *origin) enqueueTransaction() {
	transaction := proof.Transaction{Party: o.node.Party, Nonce: o.world.random.Uint64()}
	hash := transaction.Hash()
	enqueue := func() {
		o.requireNoError(o.tracker.Enqueue(&submit.Entry[struct{}]{Transaction: transaction, Hash: hash}))
	}
	enqueue()
	if o.world.defect == resendsEarly {
		o.world.schedule(50*time.Millisecond, func() {
			if !o.world.checker.isExecuted[hash] {
				enqueue()
			}
		})
	}
}

func (o *origin) readClock() time.Time { return startTime.Add(o.world.now) }

func (o *origin) poll() {
	w := o.world
	w.schedule(originPollInterval, o.poll)
	if w.now >= o.laggingUntil {
		for ; o.replayedCount < len(o.accepted); o.replayedCount++ {
			o.observeAccepted(o.accepted[o.replayedCount])
		}
		if leader := w.findLeader(); leader != o.leader {
			o.leader = leader
			o.tracker.RequestProbe()
		}
		o.tracker.SetPaused(o.leader != nil && o.leader.core.Status().IsFull)
	}
	if sendTime, isDue := o.tracker.GetSendTime(); isDue && o.leader != nil && !sendTime.After(o.readClock()) {
		unsigned, leader := o.tracker.TakeSubmission(o.readClock(), w.genesis.Latest().Limits), o.leader
		// The log does not check the signature, so the simulation saves the time to make one.
		submission := mustGet(proof.DecodeSubmission(unsigned.Append(nil)))
		w.transmit(func() {
			leader.handleInput(func(core *consensus.Node) { core.Submit(o, submission.Sequence, submission) })
		})
	}
}

func (o *origin) observeAccepted(submission *proof.Submission) {
	if submission.Sequence == 0 {
		o.ledgerIncarnation = submission.Incarnation
		o.requireNoError(o.tracker.ObserveIncarnation(submission.Incarnation))
	} else if submission.Incarnation == o.incarnation {
		entries := o.tracker.ObserveAccepted(submission.Sequence)
		if !slices.EqualFunc(entries, submission.TransactionHashes, func(entry *submit.Entry[struct{}], hash proof.Hash) bool { return entry.Hash == hash }) {
			o.world.reportViolation("%s acknowledged other transactions than those of sequence=%d", o.node.Name, submission.Sequence)
		}
	}
}

func (o *origin) Peer() proof.Node { return o.node }

// SendReply treats the answer to a proposal like any rejection, which causes a harmless probe.
func (o *origin) SendReply(logclient.Reply) { o.tracker.ObserveLoss(o.readClock()) }
