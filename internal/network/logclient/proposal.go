package logclient

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

const proposalRetryDelay = 100 * time.Millisecond

// CheckBatchLimit returns an error if limits allow a batch that nodes cannot exchange.
func CheckBatchLimit(limits proof.Limits) error {
	if maximum := transport.MaxPayloadSize / 2; limits.MaxBatchBytes > maximum {
		return fmt.Errorf("max_batch_bytes=%d exceeds %d, the largest batch that nodes can exchange", limits.MaxBatchBytes, maximum)
	}
	return nil
}

type proposalResult struct {
	height proof.Height
	err    error
}

// ProposeConfigChange has the log order an approved change, and returns the height of its batch once
// that has a checkpoint. It tries every log node from each of endpoints, until ctx ends or the leader
// refuses the change with ErrInvalid. For a change that is already in the ledger it returns that height.
func ProposeConfigChange(ctx context.Context, change *proof.ConfigChange, endpoints ...*transport.Endpoint) (proof.Height, error) {
	results := make(chan proposalResult)
	var goroutines sync.WaitGroup
	defer goroutines.Wait()
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	for _, endpoint := range endpoints {
		logNodes := endpoint.Membership().LogNodes
		if replacement := change.Action.ReplaceLogNode; replacement != nil {
			// The added node may be the leader by the time of a retry.
			logNodes = append(slices.Clip(logNodes), replacement.Added)
			endpoint.SetExtraPeers(logNodes)
		}
		for _, peer := range logNodes {
			goroutines.Go(func() { repeatProposal(ctx, endpoint, peer, change, results) })
		}
	}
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

func repeatProposal(ctx context.Context, endpoint *transport.Endpoint, peer proof.Node, change *proof.ConfigChange, results chan<- proposalResult) {
	for ; ctx.Err() == nil; _ = notify.Sleep(ctx, proposalRetryDelay) {
		var attempt proposalResult
		attempt.err = endpoint.Call(ctx, peer, Service, func(_ context.Context, conn *transport.Conn) (err error) {
			attempt.height, err = exchangeProposal(conn, change)
			return err
		})
		select {
		case <-ctx.Done():
		case results <- attempt:
		}
	}
}

func exchangeProposal(conn *transport.Conn, change *proof.ConfigChange) (proof.Height, error) {
	if err := conn.Send(KindProposal, change.Append(canon.AppendUvarint(nil, uint64(0)))); err != nil {
		return 0, err
	}
	reply, err := receiveFrame(conn, KindReply, decodeReply)
	if err != nil || reply.Code != CodeInvalid {
		return reply.Height, cmp.Or(err, reply.Err())
	}
	// A follower of another release can refuse what the leader orders.
	if err := conn.Send(KindPing, nil); err != nil {
		return 0, err
	}
	if status, err := receiveFrame(conn, KindStatus, func(payload []byte) (Status, error) { return decodeStatus(payload, conn.Revision()) }); err != nil || !status.IsLeader {
		return 0, cmp.Or(err, fmt.Errorf("a log node that is not the leader refuses the change: %.512q", reply.Detail))
	}
	return 0, reply.Err()
}

// receiveFrame skips frames of other kinds.
func receiveFrame[T any](conn *transport.Conn, expectedKind byte, decode func([]byte) (T, error)) (frame T, _ error) {
	for {
		kind, payload, err := conn.Receive(IdleTimeout)
		if err != nil {
			return frame, err
		}
		if kind == expectedKind {
			return decode(payload)
		}
	}
}
