package relay

import (
	"context"
	"encoding/json"
	"fmt"
	"log/slog"
	"sync/atomic"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/committrace"
	"github.com/vinterhall/vinterdb/internal/ledger"
	"github.com/vinterhall/vinterdb/internal/notify"
	"github.com/vinterhall/vinterdb/internal/transport"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

// verifierStreamDelay collects several batches into one group. No commit waits for a verifier, so its stream
// should not compete with those of the replica nodes.
const verifierStreamDelay = 10 * time.Millisecond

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

// Server streams the checkpointed part of a ledger. Each subscriber reads from the store at its own
// rate, so a slow one delays nobody and no queue grows for it.
type Server struct {
	store            *ledger.Store
	logger           *slog.Logger
	trace            *committrace.Trace
	heartbeat        atomic.Pointer[Confirmation]
	heartbeatChanges notify.Signal
	compressor       batchCompressor
	isLogNode        bool
}

// NewServer returns a server that handles the relay service of config.Endpoint.
func NewServer(config ServerConfig) *Server {
	server := &Server{store: config.Store, logger: config.Logger, trace: config.Trace, isLogNode: config.IsLogNode}
	if config.Endpoint != nil {
		config.Endpoint.Handle(ServiceName, server.ServeConnection)
		config.Endpoint.Handle(fetchServiceName, server.serveFetches)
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

func (server *Server) streamBatches(ctx context.Context, conn *transport.Conn, subscriptions <-chan *logPrefix) error {
	var subscription *logPrefix
	var sentHeight proof.Height
	var hasSentGroup bool
	var checkpoint *proof.Checkpoint
	for {
		var changed <-chan struct{}
		if subscription != nil && len(subscriptions) == 0 {
			changed = server.store.Changed()
			// A subscriber can use a checkpoint, for receipts and for its siblings, only once it has all the
			// batches. So the stream finishes one before it takes the next, or a lagging one would get none.
			if !hasSentGroup || sentHeight >= checkpoint.Height {
				checkpoint = server.store.Checkpoint()
			}
			// The first group may be empty: the subscriber can have the batches without their checkpoint.
			if checkpoint != nil && (checkpoint.Height > sentHeight || checkpoint.Height == sentHeight && !hasSentGroup) {
				if !hasSentGroup {
					root, err := server.store.RootAt(sentHeight)
					if err != nil {
						return err
					}
					if root != subscription.root {
						subscription = nil // The polls expose the fork.
						continue
					}
				}
				var err error
				start := time.Now()
				if sentHeight, err = server.sendGroup(conn, sentHeight, checkpoint); err != nil {
					return err
				}
				hasSentGroup = true
				server.trace.Observe(committrace.Send, time.Since(start))
				continue
			}
		}
		select {
		case subscription = <-subscriptions:
			if subscription != nil {
				sentHeight, hasSentGroup = subscription.height, false
			}
		case <-changed:
			if !server.isLogNode && conn.Peer().Role == proof.RoleVerifier {
				if err := notify.Sleep(ctx, verifierStreamDelay); err != nil {
					return err
				}
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// sendGroup sends a group that starts after height, and returns the height of its last batch.
func (server *Server) sendGroup(conn *transport.Conn, height proof.Height, checkpoint *proof.Checkpoint) (proof.Height, error) {
	lastHeight := min(checkpoint.Height, height+maxGroupBatches)
	for byteCount := 0; height < lastHeight && byteCount < sentGroupBytes; height++ {
		encoded, err := server.store.ReadEncodedBatch(height + 1)
		if err != nil {
			return 0, err
		}
		kind, payload := frameBatch, encoded
		if server.isLogNode && conn.Revision() >= transport.RevisionCompression {
			kind, payload = server.compressor.encodeFrame(height+1, encoded)
		}
		if err := conn.Buffer(kind, payload); err != nil {
			return 0, err
		}
		byteCount += len(encoded)
	}
	hashes, err := merkle.AppendCover(nil, server.store.Tree(), uint64(height), uint64(checkpoint.Height))
	if err != nil {
		return 0, err
	}
	commit := proof.AppendHashes(checkpoint.Append(canon.AppendUvarint(make([]byte, 0, 512), height)), hashes)
	return height, conn.Send(frameCommit, ledger.AppendChanges(commit, server.store.Membership(), height, checkpoint.Height))
}
