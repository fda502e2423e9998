package relay

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/network/committrace"
	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

// ServerConfig configures NewServer.
type ServerConfig struct {
	// Endpoint may be nil, in which case the caller passes connections to ServeConnection.
	Endpoint *transport.Endpoint
	Store    *ledger.Store
	Logger   *slog.Logger
	Trace    *committrace.Trace
	// IsLogNode selects compression, which saves bandwidth between sites. A party node saves CPU time instead.
	IsLogNode bool
}

// Server streams a ledger. Each subscriber reads from the store at its own
// rate, so a slow one delays nobody and no queue grows for it.
type Server struct {
	store            *ledger.Store
	logger           *slog.Logger
	trace            *committrace.Trace
	heartbeat        atomic.Pointer[Confirmation]
	heartbeatChanges notify.Signal
	early            earlyBatches
	compressor       batchCompressor
	isLogNode        bool
}

// NewServer returns a server that handles the relay service of config.Endpoint.
func NewServer(config ServerConfig) *Server {
	server := &Server{store: config.Store, logger: config.Logger, trace: config.Trace, isLogNode: config.IsLogNode}
	if config.Endpoint != nil {
		config.Endpoint.Handle(ServiceName, server.ServeConnection)
		config.Endpoint.Handle(fetchServiceName, server.serveFetches)
		config.Endpoint.Handle(successorServiceName, server.serveSuccessor)
	}
	return server
}

// Heartbeat is a log leader's assertion that no checkpoint above Height existed at ConfirmedAt.
type Heartbeat struct {
	Term   uint64
	Height proof.Height
	// ConfirmedAt is a reading of time.Now from before the leader sent the messages that a quorum
	// then acknowledged.
	ConfirmedAt time.Time
}

// PublishHeartbeat sends heartbeat to all subscribers. The leader calls it every 200 ms, once it has
// a checkpoint of its own term.
func (server *Server) PublishHeartbeat(heartbeat Heartbeat) {
	root, err := server.store.RootAt(heartbeat.Height)
	if err != nil {
		server.logger.Warn("publish heartbeat", "error", err)
		return
	}
	epoch := server.store.Membership().At(heartbeat.Height).Epoch
	server.publishConfirmation(Confirmation{proof.LogHead{Epoch: epoch, Term: heartbeat.Term, Height: heartbeat.Height, Root: root}, heartbeat.ConfirmedAt})
}

// GetHeartbeat returns the last heartbeat that the server published, or nil.
func (server *Server) GetHeartbeat() *Confirmation { return server.heartbeat.Load() }

func (server *Server) publishConfirmation(confirmation Confirmation) {
	server.heartbeat.Store(&confirmation)
	server.heartbeatChanges.Broadcast()
}

// ServeConnection serves one subscriber until ctx ends or the connection fails.
func (server *Server) ServeConnection(ctx context.Context, conn *transport.Conn) error {
	group, ctx := errgroup.WithContext(ctx)
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	polls := make(chan logPrefix, 1)
	subscriptions := make(chan *logPrefix, 1)
	group.Go(func() error { return server.answerPolls(ctx, conn, polls) })
	group.Go(func() error { return server.streamBatches(ctx, conn, subscriptions) })
	group.Go(func() error { return receiveRequests(ctx, conn, polls, subscriptions) })
	return group.Wait()
}

func receiveRequests(ctx context.Context, conn *transport.Conn, polls chan<- logPrefix, subscriptions chan<- *logPrefix) error {
	for {
		kind, payload, err := conn.Receive(receiveTimeout)
		if err != nil {
			return err
		}
		prefix, err := decodeLogPrefix(payload)
		switch {
		case kind == frameUnsubscribe:
			err = sendToChannel(ctx, subscriptions, nil)
		case kind == frameSubscribe && err == nil:
			err = sendToChannel(ctx, subscriptions, &prefix)
		case kind == framePoll && err == nil:
			err = sendToChannel(ctx, polls, prefix)
		case err == nil:
			err = fmt.Errorf("unexpected relay frame kind=%d", kind)
		}
		if err != nil {
			return err
		}
	}
}

func sendToChannel[T any](ctx context.Context, channel chan<- T, value T) error {
	select {
	case channel <- value:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

func (server *Server) answerPolls(ctx context.Context, conn *transport.Conn, polls <-chan logPrefix) error {
	var sentHeartbeat *Confirmation
	for {
		var prefix logPrefix
		select {
		case prefix = <-polls:
		case <-ctx.Done():
			return ctx.Err()
		}
		pollReceivedAt := time.Now()
		// The subscriber may be the verifier that holds the pruned batches. Without heartbeats it turns to the log.
		if prunedHeight := server.store.PrunedHeight(); prefix.height < prunedHeight {
			return fmt.Errorf("the subscriber is at height=%d, and the heights up to %d are pruned", prefix.height, prunedHeight)
		}
		if err := server.sendBranchIfDifferent(conn, prefix); err != nil {
			return err
		}
		if changed := server.heartbeatChanges.Changed(); server.heartbeat.Load() == sentHeartbeat {
			select {
			case <-changed:
			case <-time.After(maxPollDuration):
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		reply := status{checkpoint: server.store.Checkpoint()}
		if heartbeat := server.heartbeat.Load(); heartbeat != sentHeartbeat {
			reply.heartbeat, reply.confirmationDelay = &heartbeat.LogHead, heartbeat.ConfirmedAt.Sub(pollReceivedAt)
			sentHeartbeat = heartbeat
		}
		if err := conn.Send(frameStatus, reply.encode()); err != nil {
			return err
		}
	}
}

// sendBranchIfDifferent gives a subscriber on another, shorter branch the means to prove the fork.
func (server *Server) sendBranchIfDifferent(conn *transport.Conn, prefix logPrefix) error {
	checkpoint := server.store.Checkpoint()
	if checkpoint == nil || prefix.height == 0 || prefix.height > checkpoint.Height {
		return nil
	}
	if root, err := server.store.RootAt(prefix.height); err != nil || root == prefix.root {
		return err
	}
	branch, err := proof.ProveBranch(server.store.Tree(), server.store.Membership().ProveCheckpoint(*checkpoint), prefix.height)
	if err != nil {
		return err
	}
	encoded, err := json.Marshal(branch)
	if err != nil {
		return err
	}
	return conn.Send(frameBranch, canon.AppendUvarint(nil, prefix.height), encoded)
}
