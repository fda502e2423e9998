package relay

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/vinterhall/vinterdb/internal/network/relay/fetcher"
	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

const (
	// A heartbeat that arrives older than maxHeartbeatAge says nothing about its source. maxLateHeartbeatCount of them in a
	// row end the connections to a log node, unless a backlog of batches has delayed them.
	maxHeartbeatAge       = time.Second
	maxLateHeartbeatCount = 3
)

// statusReceiver reads one status connection.
type statusReceiver struct {
	*link
	subscriber *Subscriber
	conn       *connection
	// pollTime is an instant before the outstanding poll was sent.
	pollTime           time.Time
	lateHeartbeatCount int
	// isOfEarlierEpoch is set while the source's checkpoint is from before a recovery that this node follows.
	isOfEarlierEpoch bool
}

func (link *link) runStatusConnection(ctx context.Context, opened *transport.Conn) error {
	onChange := func() {
		if link.status != nil {
			return
		}
		link.sources.addEvents(fetcher.Lost{Source: link.id})
		if link.data != nil {
			link.data.Close() // The transport may route the next one around a slow link.
		}
	}
	return link.runConnection(ctx, opened, &link.status, onChange, func(ctx context.Context, conn *connection) error {
		return (&statusReceiver{link: link, subscriber: link.sources.subscriber, conn: conn}).receiveFrames(ctx)
	})
}

func (receiver *statusReceiver) receiveFrames(ctx context.Context) error {
	err := receiver.sendPoll()
	for err == nil {
		var kind byte
		var payload []byte
		if kind, payload, err = receiver.conn.Receive(receiveTimeout); err != nil {
			break
		}
		switch kind {
		case frameStatus:
			if err = receiver.handleStatus(ctx, payload); err == nil {
				err = receiver.sendPoll()
			}
		case frameProgress, frameProbeReply:
			reader := canon.NewReader(payload)
			report := fetcher.Reported{Progress: readProgress(&reader), IsProbeReply: kind == frameProbeReply}
			if err = reader.Finish(); err == nil {
				receiver.reportProgress(report)
			}
		case frameBranch:
			err = receiver.handleBranch(payload)
		default:
			err = fmt.Errorf("unexpected relay frame kind=%d", kind)
		}
	}
	return err
}

func (receiver *statusReceiver) sendPoll() error {
	var next poll
	if checkpoint := receiver.subscriber.config.Store.Checkpoint(); checkpoint != nil {
		next.prefix = logPrefix{checkpoint.Height, checkpoint.Root}
	}
	if receiver.conn.isCurrentRelease() {
		next.challenge = receiver.subscriber.buildChallenge(receiver.peer.Role == proof.RoleLog)
	}
	receiver.pollTime = time.Now()
	return receiver.conn.Send(framePoll, next.encode())
}

// addEvents passes events to the machine, unless that has unlinked the source.
func (receiver *statusReceiver) addEvents(events ...fetcher.Event) {
	if receiver.status == receiver.conn {
		receiver.sources.addEvents(events...)
	}
}

func (receiver *statusReceiver) reportProgress(report fetcher.Reported) {
	if report.Source = receiver.id; receiver.isOfEarlierEpoch {
		report.Height, report.Claim = 0, 0
	}
	receiver.sources.update(func() {
		receiver.reportedHeight = report.Height
		receiver.addEvents(report)
	})
}

func (receiver *statusReceiver) handleStatus(ctx context.Context, payload []byte) error {
	reply, err := decodeStatus(payload)
	if err != nil {
		return err
	}
	subscriber, now := receiver.subscriber, time.Now()
	membership := subscriber.config.Endpoint.Membership()
	receiver.isOfEarlierEpoch = reply.checkpoint != nil && reply.checkpoint.Epoch < membership.Epoch
	var report fetcher.Reported
	if details := reply.details; details != nil {
		report.Progress, report.RoundTrip = details.progress, max(now.Sub(receiver.pollTime)-max(0, details.holdDuration), time.Microsecond)
	} else if reply.checkpoint != nil {
		report.Height = reply.checkpoint.Height
	}
	receiver.reportProgress(report)
	if reply.checkpoint == nil || receiver.isOfEarlierEpoch {
		return nil
	}
	subscriber.checkForFork(peerCheckpoint{receiver.peer, reply.checkpoint})
	subscriber.freshness.checkpoints.recordCheckpoints(membership, subscriber.config.Store.CheckpointHeight(), reply.checkpoint)
	if details := reply.details; details != nil && details.deniedCheckpoint != nil {
		subscriber.freshness.checkpoints.recordCheckpoints(membership, 0, details.deniedCheckpoint)
	}
	if reply.heartbeat == nil || receiver.kind == fetcher.Fallback {
		return nil
	}
	return receiver.handleHeartbeat(ctx, reply, now)
}

func (receiver *statusReceiver) handleHeartbeat(ctx context.Context, reply status, now time.Time) (err error) {
	subscriber := receiver.subscriber
	confirmation := Confirmation{LogHead: *reply.heartbeat, ConfirmedAt: reply.computeConfirmedTime(receiver.pollTime, now)}
	if reply.details != nil {
		confirmation.attestation = reply.details.attestation
	}
	isTimely := now.Sub(confirmation.ConfirmedAt) <= maxHeartbeatAge
	confirmation.isFromSibling = receiver.kind == fetcher.Sibling
	receiver.sources.runBlocking(func() fetcher.Event {
		if !subscriber.freshness.addConfirmation(confirmation) || !isTimely {
			return nil
		}
		return fetcher.Heartbeat{Source: receiver.id, Term: confirmation.Term}
	})
	if isTimely {
		receiver.lateHeartbeatCount = 0
	} else if reply.checkpoint.Height <= subscriber.config.Store.Height() && receiver.kind == fetcher.LogNode {
		if receiver.lateHeartbeatCount++; receiver.lateHeartbeatCount >= maxLateHeartbeatCount {
			return fmt.Errorf("%d consecutive heartbeats were older than %s", receiver.lateHeartbeatCount, maxHeartbeatAge)
		}
	}
	return err
}

func (receiver *statusReceiver) handleBranch(payload []byte) error {
	reader := canon.NewReader(payload)
	height := proof.Height(reader.ReadUvarint())
	var branch proof.Branch
	if err := json.Unmarshal(reader.ReadRaw(reader.Remaining()), &branch); err != nil {
		return fmt.Errorf("%w: branch: %w", canon.ErrMalformed, err)
	}
	evidence, err := receiver.subscriber.config.Store.ProveFork(height, branch)
	receiver.subscriber.reportEvidence(evidence)
	return err
}
