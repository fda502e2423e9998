package relay

import (
	"context"
	"encoding/json"
	"fmt"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/network/relay/fetcher"
	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

// statusSender is the server's side of the polls and the watch of one connection.
type statusSender struct {
	*Server
	conn *transport.Conn
	// pending is the unanswered poll, which arrived at pollTime, or nil.
	pending  *poll
	pollTime time.Time
	// takesProgress is set once a poll has had a challenge.
	takesProgress, isWatched bool
	sentHeartbeat            *Confirmation
	sentProgress             fetcher.Progress
	progressTime             time.Time
}

func (server *Server) getProgress() (progress fetcher.Progress) {
	if sources := server.sources.Load(); sources != nil {
		progress = sources.getProgress()
	} else {
		progress.TimerLateness = time.Duration(server.timerLateness.Load())
	}
	progress.Height = server.getProvenLog().height
	return progress
}

// measureLateness samples a log node's timers while its ledger grows, until ctx ends or the store fails.
func (server *Server) measureLateness(ctx context.Context) {
	var meter fetcher.LatenessMeter
	for height := server.store.Height(); server.store.WaitForHeight(ctx, height+1) == nil; {
		start := time.Now()
		if height = server.store.Height(); notify.Sleep(ctx, fetcher.LatenessSampleInterval) != nil {
			return
		}
		meter.AddSample(time.Since(start) - fetcher.LatenessSampleInterval)
		server.timerLateness.Store(int64(meter.GetMean()))
	}
}

func (server *Server) sendStatuses(ctx context.Context, conn *transport.Conn, received requests) error {
	sender, timer := &statusSender{Server: server, conn: conn}, time.NewTimer(0)
	defer timer.Stop()
	for {
		var polls <-chan poll
		var heartbeatChanged, claimChanged, ledgerChanged <-chan struct{}
		if sources := server.sources.Load(); sources != nil && sender.takesProgress {
			claimChanged = sources.claimChanges.Changed()
		}
		heartbeatChanged, ledgerChanged = server.heartbeatChanges.Changed(), server.store.Changed()
		if err := sender.sendDueFrames(); err != nil {
			return err
		}
		delay := receiveTimeout
		if sender.pending == nil {
			polls, heartbeatChanged = received.polls, nil
		} else {
			delay = maxPollDuration - time.Since(sender.pollTime)
		}
		if watchDelay := watchInterval - time.Since(sender.progressTime); !sender.isWatched {
			ledgerChanged = nil
		} else if watchDelay > 0 {
			ledgerChanged, delay = nil, min(delay, watchDelay)
		}
		timer.Reset(delay)
		select {
		case next := <-polls:
			if err := sender.acceptPoll(next); err != nil {
				return err
			}
		case sender.isWatched = <-received.watches:
		case <-heartbeatChanged:
		case <-claimChanged:
		case <-ledgerChanged:
		case <-timer.C:
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

func (sender *statusSender) acceptPoll(next poll) error {
	sender.pending, sender.pollTime = &next, time.Now()
	// The subscriber may be the verifier that holds the pruned batches. It then turns to the log.
	if prunedHeight := sender.store.PrunedHeight(); next.prefix.height < prunedHeight {
		return fmt.Errorf("the subscriber is at height=%d, and the heights up to %d are pruned", next.prefix.height, prunedHeight)
	}
	if err := sender.sendBranchIfDifferent(sender.conn, next.prefix); err != nil || next.challenge == nil || sender.takesProgress {
		return err
	}
	// The subscriber chooses no source before it has heard from it.
	sender.takesProgress, sender.sentHeartbeat = true, nil
	return sender.sendStatus()
}

func (sender *statusSender) sendDueFrames() error {
	if sender.pending != nil && (sender.selectHeartbeat() != sender.sentHeartbeat || time.Since(sender.pollTime) >= maxPollDuration) {
		return sender.sendStatus()
	} else if !sender.takesProgress {
		return nil
	}
	progress, sent := sender.getProgress(), sender.sentProgress
	if !progress.HasUrgentChange(sent) && (!sender.isWatched || progress.Height == sent.Height || time.Since(sender.progressTime) < watchInterval) {
		return nil
	}
	sender.sentProgress, sender.progressTime = progress, time.Now()
	return sender.conn.Send(frameProgress, appendProgress(nil, progress))
}

// selectHeartbeat gives a subscriber of the previous release all heartbeats, because it follows only a sibling that has them.
func (sender *statusSender) selectHeartbeat() *Confirmation {
	if sender.takesProgress {
		return sender.directHeartbeat.Load()
	}
	return sender.heartbeat.Load()
}

// sendStatus answers the pending poll.
func (sender *statusSender) sendStatus() error {
	reply := status{checkpoint: sender.store.Checkpoint()}
	if sender.pending.challenge != nil {
		sender.sentProgress = sender.getProgress()
		reply.details = &statusDetails{progress: sender.sentProgress, holdDuration: time.Since(sender.pollTime), deniedCheckpoint: sender.getDeniedCheckpoint()}
	}
	if heartbeat := sender.selectHeartbeat(); heartbeat != nil && heartbeat != sender.sentHeartbeat {
		reply.heartbeat, reply.confirmationDelay = &heartbeat.LogHead, heartbeat.ConfirmedAt.Sub(sender.pollTime)
		if sender.sentHeartbeat = heartbeat; reply.details != nil {
			if reply.details.attestation = heartbeat.attestation; heartbeat.round != nil {
				reply.details.attestation = heartbeat.round.buildAttestation(sender.conn.Peer().ID)
			}
		}
	}
	sender.pending = nil
	return sender.conn.Send(frameStatus, reply.encode())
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
