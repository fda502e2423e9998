package main

import (
	"context"
	"log/slog"
	"time"

	"github.com/vinterhall/vinterdb/internal/network/logclient"
	"github.com/vinterhall/vinterdb/internal/role/replica/submit"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	// assumedLatency is the time after which a submission counts as accepted. Nothing is sent again.
	assumedLatency = 40 * time.Millisecond
	maxQueuedCount = 16384
)

// origin paces and signs submissions as a replica node does. It must be its key's first incarnation.
type origin struct {
	emulatedNode
	log          *logclient.Client
	tracker      *submit.Tracker[struct{}]
	transactions chan proof.Transaction
}

func newOrigin(emulated emulatedNode) *origin {
	membership := emulated.endpoint.Membership()
	tracker := submit.NewTracker[struct{}](submit.Config{Node: emulated.Self.ID, Incarnation: 1, MaxPendingTransactions: maxQueuedCount})
	tracker.SetBudgetInterval(time.Duration(len(membership.ListNodes(proof.RoleReplica))) * time.Second / time.Duration(membership.Limits.SubmissionsPerSecond))
	log := logclient.New(logclient.Config{
		Endpoint: emulated.endpoint, Membership: emulated.endpoint.Membership, Logger: slog.New(slog.DiscardHandler), OnEvent: func(logclient.Event) {},
	})
	return &origin{emulated, log, tracker, make(chan proof.Transaction, maxQueuedCount)}
}

func (o *origin) run(ctx context.Context) error {
	acceptedSequences := make(chan uint64, maxQueuedCount)
	for timer := time.NewTimer(0); ; {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-timer.C:
		case sequence := <-acceptedSequences:
			o.tracker.ObserveAccepted(sequence)
			if err := o.tracker.ObserveIncarnation(1); err != nil {
				return err
			}
		case transaction := <-o.transactions:
			transaction.Party, transaction.Expiry = o.Self.Party, proof.NewTimestamp(time.Now()).Add(10*time.Second)
			if err := o.tracker.Enqueue(&submit.Entry[struct{}]{Transaction: transaction, Hash: transaction.Hash()}); err != nil {
				return err
			}
		}
		sendTime, isDue := o.tracker.GetSendTime()
		switch delay := time.Until(sendTime); {
		case !isDue || len(o.transactions) > 0:
		case !o.log.HasLeader():
			timer.Reset(assumedLatency)
		case delay > 0:
			timer.Reset(delay)
		default:
			membership := o.endpoint.Membership()
			submission := o.tracker.TakeSubmission(time.Now(), membership.Limits)
			submission.SignedTime = proof.NewTimestamp(time.Now())
			submission.Sign(membership, o.PrivateKey)
			_ = o.log.Submit(submission.Sequence, submission.EncodeWithContents()) // A lost submission only lowers the load.
			time.AfterFunc(assumedLatency, func() { acceptedSequences <- submission.Sequence })
		}
	}
}
