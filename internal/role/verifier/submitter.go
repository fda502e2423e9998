package verifier

import (
	"context"
	"sync"
	"time"

	"github.com/vinterhall/vinterdb/internal/network/logclient"
	"github.com/vinterhall/vinterdb/internal/network/node"
	"github.com/vinterhall/vinterdb/proof"
)

const submitterIdleTimeout = 10 * time.Second

// submitter sends submissions without transactions, on a best-effort basis. A verifier rarely needs
// one, so it is connected to the log only for a short time after each request.
type submitter struct {
	runtime  *node.Runtime
	requests chan proof.Hash
}

// requestSubmission never blocks. probe is the value of Submission.Probe, and may be zero.
func (submitter *submitter) requestSubmission(probe proof.Hash) {
	select {
	case submitter.requests <- probe:
	default:
	}
}

func (submitter *submitter) run(ctx context.Context) error {
	for {
		select {
		case probe := <-submitter.requests:
			submitter.submitUntilIdle(ctx, probe)
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (submitter *submitter) submitUntilIdle(ctx context.Context, firstProbe proof.Hash) {
	runtime := submitter.runtime
	client := logclient.New(logclient.Config{
		Endpoint: runtime.Endpoint, Membership: runtime.Endpoint.Membership, Logger: runtime.Logger,
		OnEvent: func(event logclient.Event) {
			if event.Kind == logclient.EventLeaderChanged {
				submitter.requestSubmission(firstProbe)
			}
		},
	})
	var running sync.WaitGroup
	defer running.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	running.Go(func() { _ = client.Run(ctx) }) // Run returns only ctx.Err().
	for {
		select {
		case probe := <-submitter.requests:
			// The incarnation is not registered, so replay rejects the submission and no state changes.
			submission := proof.Submission{Node: runtime.Self.ID, Incarnation: 1, Sequence: 1, SignedTime: proof.NewTimestamp(runtime.Now()), Probe: probe}
			submission.Sign(runtime.Endpoint.Membership(), runtime.PrivateKey)
			if err := client.Submit(submission.Sequence, submission.Encoded); err != nil {
				runtime.Logger.Debug("send an empty submission", "error", err)
			}
		case <-time.After(submitterIdleTimeout):
			return
		case <-ctx.Done():
			return
		}
	}
}
