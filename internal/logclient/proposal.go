package logclient

import (
	"context"
	"errors"
	"fmt"
	"time"

	"github.com/vinterhall/vinterdb/internal/transport"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

const proposalRetryDelay = 100 * time.Millisecond

// ProposeConfigChange has the log order an approved change, and returns the height of its batch once
// that has a checkpoint. It tries every log node until ctx ends or the leader refuses the change with
// ErrInvalid. It is idempotent: for a change that is already in the ledger it returns that height.
func ProposeConfigChange(ctx context.Context, endpoint *transport.Endpoint, change *proof.ConfigChange) (proof.Height, error) {
	type result struct {
		height proof.Height
		err    error
	}
	results := make(chan result)
	var group PeerGroup
	defer group.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	group.Update(ctx, endpoint.Membership().LogNodes, func(ctx context.Context, peer proof.Node) {
		for delay := time.Duration(0); ; delay = proposalRetryDelay {
			select {
			case <-ctx.Done():
				return
			case <-time.After(delay):
			}
			var attempt result
			attempt.err = endpoint.Call(ctx, peer, Service, func(_ context.Context, conn *transport.Conn) (err error) {
				attempt.height, err = exchangeProposal(conn, change)
				return err
			})
			select {
			case <-ctx.Done():
			case results <- attempt:
			}
		}
	})
	cause := ErrNoLeader
	for {
		select {
		case <-ctx.Done():
			return 0, fmt.Errorf("propose configuration change: %w: %w", ctx.Err(), cause)
		case attempt := <-results:
			if attempt.err == nil || errors.Is(attempt.err, ErrInvalid) {
				return attempt.height, attempt.err
			}
			// Keep the most specific cause: followers always answer ErrNoLeader.
			if !errors.Is(attempt.err, ErrNoLeader) && !errors.Is(cause, ErrNoMajority) && ctx.Err() == nil {
				cause = attempt.err
			}
		}
	}
}

func exchangeProposal(conn *transport.Conn, change *proof.ConfigChange) (proof.Height, error) {
	if err := conn.Send(KindProposal, change.Append(canon.AppendUvarint(nil, uint64(0)))); err != nil {
		return 0, err
	}
	for {
		kind, payload, err := conn.Receive(IdleTimeout)
		if err != nil {
			return 0, err
		}
		if kind == KindReply {
			reply, err := decodeReply(payload)
			if err != nil {
				return 0, err
			}
			return reply.Height, reply.Err()
		}
	}
}
