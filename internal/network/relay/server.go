package relay

import (
	"context"
	"crypto/ed25519"
	"fmt"
	"log/slog"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/network/committrace"
	"github.com/vinterhall/vinterdb/internal/network/relay/fetcher"
	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/internal/storage/payload"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

// ServerConfig configures NewServer.
type ServerConfig struct {
	// Endpoint may be nil, in which case the caller passes connections to ServeConnection.
	Endpoint *transport.Endpoint
	Store    *ledger.Store
	// Payloads, unless it is nil, supplies the payloads of older batches.
	Payloads *payload.Store
	Logger   *slog.Logger
	Trace    *committrace.Trace
	// IsLogNode selects compression, which saves bandwidth between sites. A party node saves CPU time instead.
	IsLogNode bool
	// SigningKeys sign the heartbeats that the server publishes. A log node has its own, and RunOnLogNode collects the others.
	SigningKeys map[proof.NodeID]ed25519.PrivateKey
	// GetLeader returns a log node's term and the leader of that term, or 0. Without it, SigningKeys must be a majority.
	GetLeader func() (term uint64, leader proof.NodeID)
}

// Server streams a ledger. Each subscriber reads from the store at its own
// rate, so a slow one delays nobody and no queue grows for it.
type Server struct {
	config    ServerConfig
	store     *ledger.Store
	payloads  atomic.Pointer[payload.Store]
	logger    *slog.Logger
	heartbeat atomic.Pointer[Confirmation]
	// directHeartbeat is the newest one that has not come through a sibling. Only that can have the other siblings' nonces.
	directHeartbeat  atomic.Pointer[Confirmation]
	heartbeatChanges notify.Signal
	challenges       challengeTable
	signing          heartbeatSigning
	early            earlyBatches
	// timerLateness is a log node's fetcher.Progress.TimerLateness.
	timerLateness atomic.Int64
	compressor    batchCompressor

	// The remaining fields apply to a party node. catchUp may be nil, or below the store's checkpoint.
	sources        atomic.Pointer[sourceSet]
	catchUp        atomic.Pointer[provenLog]
	catchUpChanges notify.Signal
}

// NewServer returns a server that handles the relay service of config.Endpoint.
func NewServer(config ServerConfig) *Server {
	server := &Server{config: config, store: config.Store, logger: config.Logger}
	server.SetPayloads(config.Payloads)
	server.signing.rounds = make(chan *signingRound, 1)
	if config.Endpoint != nil {
		config.Endpoint.Handle(ServiceName, server.ServeConnection)
		config.Endpoint.Handle(fetchServiceName, server.serveFetches)
		config.Endpoint.Handle(successorServiceName, server.serveSuccessor)
	}
	return server
}

// SetPayloads is for a node that opens its payload store after it has begun to serve the ledger.
func (server *Server) SetPayloads(payloads *payload.Store) { server.payloads.Store(payloads) }

// readEncodedBatch returns a batch followed by the contents of its attachments, as far as the node has them.
func (server *Server) readEncodedBatch(height proof.Height) ([]byte, error) {
	if payloads := server.payloads.Load(); payloads != nil {
		return payloads.ReadEncodedBatch(height)
	}
	return server.store.ReadEncodedBatch(height)
}

// requests are what a subscriber has asked for on one connection.
type requests struct {
	polls     chan poll
	transfers chan transfer
	watches   chan bool
}

// ServeConnection serves one subscriber until ctx ends or the connection fails.
func (server *Server) ServeConnection(ctx context.Context, conn *transport.Conn) error {
	group, ctx := errgroup.WithContext(ctx)
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	defer server.challenges.removeChallenge(conn)
	received := requests{make(chan poll, 1), make(chan transfer, fetcher.MaxRangeCount), make(chan bool, 1)}
	group.Go(func() error { return server.sendStatuses(ctx, conn, received) })
	group.Go(func() error { return server.sendBatches(ctx, conn, received.transfers) })
	group.Go(func() error { return server.receiveRequests(ctx, conn, received) })
	return group.Wait()
}

func (server *Server) receiveRequests(ctx context.Context, conn *transport.Conn, received requests) error {
	for {
		kind, payload, err := conn.Receive(receiveTimeout)
		if err == nil {
			err = server.handleRequest(ctx, conn, received, kind, payload)
		}
		if err != nil {
			return err
		}
	}
}

func (server *Server) handleRequest(ctx context.Context, conn *transport.Conn, received requests, kind byte, payload []byte) error {
	switch kind {
	case framePoll, frameSubscribe:
		decoded, err := decodePoll(payload)
		if err != nil {
			return err
		} else if kind == frameSubscribe {
			return sendToChannel(ctx, received.transfers, transfer{subscription: &decoded.prefix})
		} else if decoded.challenge != nil {
			server.challenges.setChallenge(conn, decoded.challenge)
		}
		return sendToChannel(ctx, received.polls, decoded)
	case frameUnsubscribe:
		return sendToChannel(ctx, received.transfers, transfer{})
	case frameRange:
		request, err := decodeRangeRequest(payload)
		if err != nil {
			return err
		}
		return sendToChannel(ctx, received.transfers, transfer{heights: &request})
	case frameWatch:
		reader := canon.NewReader(payload)
		isWatched := reader.ReadBool()
		if err := reader.Finish(); err != nil {
			return err
		}
		return sendToChannel(ctx, received.watches, isWatched)
	case frameProbe:
		return conn.Send(frameProbeReply, appendProgress(nil, server.getProgress()))
	}
	return fmt.Errorf("unexpected relay frame kind=%d", kind)
}

func sendToChannel[T any](ctx context.Context, channel chan<- T, value T) error {
	select {
	case channel <- value:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
