package relay

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/network/committrace"
	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

// linkState is what the source selection knows about one possible source.
type linkState struct {
	isSelected, isSecondSource bool
	backoff                    backoff

	// The remaining fields describe the current connection.
	checkpointHeight proof.Height
	term             uint64
	// heartbeatAt is the arrival of the last timely heartbeat, and healthySince that of the first one
	// after a gap.
	heartbeatAt  time.Time
	healthySince time.Time
	// currentAt is the arrival of the last status whose checkpoint was as new as the ledger.
	currentAt time.Time
	stream    streamCheck
	// lateHeartbeatCount counts the consecutive heartbeats older than maxHeartbeatAge that no backlog of batches delayed.
	lateHeartbeatCount int
}

func (state linkState) isHealthy(now time.Time) bool {
	return !state.heartbeatAt.IsZero() && now.Sub(state.heartbeatAt) < heartbeatTimeout
}

// link is the redialed connection to one possible source.
type link struct {
	subscriber       *Subscriber
	peer             proof.Node
	stop             context.CancelFunc
	selectionChanges notify.Signal
	// isFallback is set if the peer's heartbeats do not count; see fallback.go.
	isFallback bool
	// duplicateBytes counts toward maxDuplicateBytes. Only the goroutine of receiveFrames uses it.
	duplicateBytes int

	mutex sync.Mutex
	state linkState
}

func (link *link) getState() linkState {
	link.mutex.Lock()
	defer link.mutex.Unlock()
	return link.state
}

func (link *link) updateState(update func(*linkState)) {
	link.mutex.Lock()
	previous := link.state
	update(&link.state)
	// One more heartbeat from a source that has a recent one cannot change the selection.
	interval := link.state.heartbeatAt.Sub(previous.heartbeatAt)
	isSteady := interval > 0 && interval < heartbeatDueTimeout && link.state.term == previous.term && !link.state.stream.isLagging()
	link.mutex.Unlock()
	if isSteady {
		return
	}
	select {
	case link.subscriber.linkChanges <- struct{}{}:
	default:
	}
}

func (state linkState) isSubscribed() bool { return state.isSelected || state.isSecondSource }

func (link *link) setSelected(isSelected, isSecondSource bool) {
	if state := link.getState(); state.isSelected != isSelected || state.isSecondSource != isSecondSource {
		link.updateState(func(state *linkState) { state.isSelected, state.isSecondSource = isSelected, isSecondSource })
		link.selectionChanges.Broadcast()
	}
}

func (link *link) runConnection(ctx context.Context, conn *transport.Conn) error {
	defer link.updateState(func(state *linkState) {
		*state = linkState{isSelected: state.isSelected, backoff: state.backoff}
		if state.isSelected {
			state.backoff.recordBrokenStream(time.Now())
		}
	})
	group, ctx := errgroup.WithContext(ctx)
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	group.Go(func() error { return link.sendSubscriptions(ctx, conn) })
	group.Go(func() error { return link.receiveFrames(ctx, conn) })
	err := group.Wait()
	if errors.Is(err, proof.ErrInvalid) || errors.Is(err, canon.ErrMalformed) {
		link.subscriber.config.Logger.Warn("refused data from a ledger source", "source", link.peer.Name, "error", err)
	}
	return err
}

func (link *link) sendSubscriptions(ctx context.Context, conn *transport.Conn) error {
	store := link.subscriber.config.Store
	for isSubscribed := false; ; {
		changed := link.selectionChanges.Changed()
		var err error
		if isSelected := link.getState().isSubscribed(); isSelected && !isSubscribed {
			prefix := logPrefix{height: store.Height()}
			prefix.root, err = store.RootAt(prefix.height)
			if err == nil {
				isSubscribed, err = true, conn.Send(frameSubscribe, prefix.encode())
			}
		} else if !isSelected && isSubscribed {
			isSubscribed, err = false, conn.Send(frameUnsubscribe)
		}
		if err != nil {
			return err
		}
		select {
		case <-changed:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// sendPoll returns an instant before the poll was sent.
func (link *link) sendPoll(conn *transport.Conn) (time.Time, error) {
	var prefix logPrefix
	if checkpoint := link.subscriber.config.Store.Checkpoint(); checkpoint != nil {
		prefix = logPrefix{checkpoint.Height, checkpoint.Root}
	}
	sentAt := time.Now()
	return sentAt, conn.Send(framePoll, prefix.encode())
}

// frameBuffers are reused for each frame of a stream, because half of the batches that a node receives are copies.
type frameBuffers struct{ received, decompressed []byte }

func keepBuffer(buffer *[]byte, used []byte) {
	if cap(used) <= maxEarlyBytes {
		*buffer = used
	}
}

func (link *link) receiveFrames(ctx context.Context, conn *transport.Conn) error {
	var buffers frameBuffers
	var pending pendingBatches
	var delays committrace.Link
	link.duplicateBytes = 0
	pollSentAt, err := link.sendPoll(conn)
	for err == nil {
		var kind byte
		var payload []byte
		if kind, payload, err = conn.ReceiveInto(buffers.received, receiveTimeout); err != nil {
			break
		}
		keepBuffer(&buffers.received, payload)
		switch kind {
		case frameBatch, frameCompressedBatch:
			err = link.receiveBatch(&pending, &buffers, kind, payload)
		case frameCommit:
			if err = link.subscriber.recordContact(ctx); err == nil && link.subscriber.config.WaitForSpace != nil {
				err = link.subscriber.config.WaitForSpace(ctx)
			}
			if err == nil {
				err = link.subscriber.ingestGroup(pending.takeGroup(payload), bytes.Clone(payload), link.isFallback)
			}
		case framePath:
			err = link.subscriber.receivePath(&delays, conn, payload)
		case frameStatus:
			if err = link.handleStatus(ctx, bytes.Clone(payload), pollSentAt); err == nil {
				pollSentAt, err = link.sendPoll(conn)
			}
		case frameBranch:
			err = link.handleBranch(payload)
		default:
			err = fmt.Errorf("unexpected relay frame kind=%d", kind)
		}
	}
	return err
}

func (link *link) receiveBatch(pending *pendingBatches, buffers *frameBuffers, kind byte, payload []byte) error {
	encoded, err := buffers.decompressFrame(kind, payload)
	if err != nil {
		return err
	}
	batch, err := link.subscriber.decodeReceivedBatch(encoded)
	if err != nil {
		return err
	}
	if batch.Header.Height > link.subscriber.config.Store.Height() {
		link.duplicateBytes = 0
	} else if link.isFallback || !link.getState().isSubscribed() {
		// Only closing the connection discards its backlog, which competes with the source that is ahead.
		if link.duplicateBytes += len(payload); link.duplicateBytes > maxDuplicateBytes {
			return fmt.Errorf("an unselected source sent %d consecutive bytes of batches that the ledger has", link.duplicateBytes)
		}
	}
	return pending.addBatch(batch)
}

func (link *link) handleStatus(ctx context.Context, payload []byte, pollSentAt time.Time) error {
	reply, err := decodeStatus(payload)
	if err != nil {
		return err
	}
	subscriber, now := link.subscriber, time.Now()
	membership := subscriber.config.Endpoint.Membership()
	if reply.checkpoint == nil || reply.checkpoint.Epoch < membership.Epoch {
		return nil
	}
	subscriber.checkForFork(peerCheckpoint{link.peer, reply.checkpoint})
	subscriber.freshness.checkpoints.recordCheckpoints(membership, subscriber.config.Store.CheckpointHeight(), reply.checkpoint)
	if link.isFallback {
		reply.heartbeat = nil
	}

	confirmedAt := reply.computeConfirmedTime(pollSentAt, now)
	if reply.heartbeat != nil {
		if err := subscriber.recordContact(ctx); err != nil {
			return err
		}
		// The ledger is behind a successor's checkpoint, whatever a log with the earlier keys claims.
		if subscriber.getSuccessor() == nil && !subscriber.freshness.addConfirmation(Confirmation{*reply.heartbeat, confirmedAt}) {
			reply.heartbeat = nil // The source becomes unhealthy, so the node selects another.
		}
	}
	link.updateState(func(state *linkState) {
		state.checkpointHeight = reply.checkpoint.Height
		if subscriber.isCurrent(reply.checkpoint.Height, now) {
			state.currentAt = now
		}
		if reply.heartbeat == nil {
			return
		}
		if now.Sub(confirmedAt) > maxHeartbeatAge {
			if reply.checkpoint.Height <= subscriber.config.Store.Height() {
				state.lateHeartbeatCount++
			}
			return
		}
		state.lateHeartbeatCount = 0
		if !state.isHealthy(now) {
			state.healthySince = now
		}
		state.stream = subscriber.checkStream(state.stream, reply.checkpoint.Height, now)
		var age time.Duration
		if state.heartbeatAt.IsZero() {
			// A new connection gets the source's last heartbeat at once, even if that source has had none since.
			age = min(max(0, -reply.confirmationDelay), heartbeatDueTimeout)
		}
		state.term, state.heartbeatAt = reply.heartbeat.Term, now.Add(-age)
	})
	// The transport routes the next connection around a slow link.
	if count := link.getState().lateHeartbeatCount; count >= maxLateHeartbeatCount && link.peer.Role == proof.RoleLog {
		return fmt.Errorf("%d consecutive heartbeats were older than %s", count, maxHeartbeatAge)
	}
	return nil
}

func (link *link) handleBranch(payload []byte) error {
	reader := canon.NewReader(payload)
	height := proof.Height(reader.ReadUvarint())
	var branch proof.Branch
	if err := json.Unmarshal(reader.ReadRaw(reader.Remaining()), &branch); err != nil {
		return fmt.Errorf("%w: branch: %w", canon.ErrMalformed, err)
	}
	evidence, err := link.subscriber.config.Store.ProveFork(height, branch)
	link.subscriber.reportEvidence(evidence)
	return err
}
