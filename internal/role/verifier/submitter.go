package verifier

import (
	"context"
	"time"

	"github.com/vinterhall/vinterdb/internal/network/logclient"
	"github.com/vinterhall/vinterdb/internal/network/node"
	"github.com/vinterhall/vinterdb/proof"
)

// resendPeriod is how long after a request a new leader gets it again.
const resendPeriod = 10 * time.Second

// submitter sends submissions without transactions, on a best-effort basis.
type submitter struct {
	runtime       *node.Runtime
	log           *logclient.Client
	requests      chan proof.Hash
	leaderChanges chan struct{}
}

func newSubmitter(runtime *node.Runtime) *submitter {
	leaderChanges := make(chan struct{}, 1)
	log := logclient.New(logclient.Config{
		Endpoint: runtime.Endpoint, Membership: runtime.Endpoint.Membership, Logger: runtime.Logger,
		OnEvent: func(event logclient.Event) {
			// Events do not overlap, so the send cannot block.
			if event.Kind == logclient.EventLeaderChanged && len(leaderChanges) == 0 {
				leaderChanges <- struct{}{}
			}
		},
	})
	return &submitter{runtime, log, make(chan proof.Hash, 4), leaderChanges}
}

// requestSubmission never blocks. probe is the value of Submission.Probe, and may be zero.
func (submitter *submitter) requestSubmission(probe proof.Hash) {
	select {
	case submitter.requests <- probe:
	default:
	}
}

func (submitter *submitter) run(ctx context.Context) error {
	runtime := submitter.runtime
	var probe proof.Hash
	for resendEnd := (time.Time{}); ; {
		select {
		case probe = <-submitter.requests:
			resendEnd = time.Now().Add(resendPeriod)
		case <-submitter.leaderChanges:
			if time.Now().After(resendEnd) {
				continue
			}
		case <-ctx.Done():
			return ctx.Err()
		}
		// The incarnation is not registered, so replay rejects the submission and no state changes.
		submission := proof.Submission{Node: runtime.Self.ID, Incarnation: 1, Sequence: 1, SignedTime: proof.NewTimestamp(runtime.Now()), Probe: probe}
		submission.Sign(runtime.Endpoint.Membership(), runtime.PrivateKey)
		if err := submitter.log.Submit(submission.Sequence, submission.Encoded); err != nil {
			runtime.Logger.Debug("send an empty submission", "error", err)
		}
	}
}
