package relay

import (
	"context"
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

// verifierStreamDelay collects several batches into one group. No commit waits for a verifier, so its stream
// should not compete with those of the replica nodes.
const verifierStreamDelay = 10 * time.Millisecond

// stream is the server's side of one subscription.
type stream struct {
	*Server
	conn  *transport.Conn
	start logPrefix
	// committedHeight is that of the last commit frame, and checkpoint the one in it. It is nil before the first.
	committedHeight proof.Height
	checkpoint      *proof.Checkpoint
	// sentEarly describes the consecutive batches above committedHeight that the subscriber holds.
	sentEarly []sentBatch
}

type sentBatch struct {
	header proof.Header
	size   int
}

func (server *Server) streamBatches(ctx context.Context, conn *transport.Conn, subscriptions <-chan *logPrefix) error {
	var current *stream
	isVerifier := conn.Peer().Role == proof.RoleVerifier
	sendsEarly := conn.Revision() >= transport.RevisionEarlyBatches && !isVerifier
	for {
		var ledgerChanged, earlyBatchAdded <-chan struct{}
		if current != nil && len(subscriptions) == 0 {
			ledgerChanged = server.store.Changed()
			if sendsEarly {
				earlyBatchAdded = server.early.changes.Changed()
			}
			if checkpoint := current.selectCheckpoint(); checkpoint != nil {
				isOnBranch, err := current.sendGroup(checkpoint)
				if err != nil {
					return err
				} else if !isOnBranch {
					current = nil // The polls expose the fork.
				}
				continue
			}
			if sendsEarly && current.checkpoint != nil {
				if err := current.sendEarlyBatches(); err != nil {
					return err
				}
			}
		}
		select {
		case prefix := <-subscriptions:
			current = nil
			if prefix != nil {
				current = &stream{Server: server, conn: conn, start: *prefix, committedHeight: prefix.height}
			}
		case <-earlyBatchAdded:
		case <-ledgerChanged:
			if isVerifier && !server.isLogNode {
				if err := notify.Sleep(ctx, verifierStreamDelay); err != nil {
					return err
				}
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// selectCheckpoint returns the checkpoint of the next group, or nil if no group is due.
func (s *stream) selectCheckpoint() *proof.Checkpoint {
	// A subscriber can use a checkpoint, for receipts and for its siblings, only once it has all the
	// batches. So the stream finishes one before it takes the next, or a lagging one would get none.
	if s.checkpoint != nil && s.committedHeight < s.checkpoint.Height {
		return s.checkpoint
	}
	// The first group may be empty: the subscriber can have the batches without their checkpoint.
	newest := s.store.Checkpoint()
	if newest != nil && (newest.Height > s.committedHeight || newest.Height == s.committedHeight && s.checkpoint == nil) {
		return newest
	}
	return nil
}

// sendGroup sends the next batches under checkpoint that the subscriber lacks, and their commit frame.
// It sends nothing if the subscription starts on another branch.
func (s *stream) sendGroup(checkpoint *proof.Checkpoint) (isOnBranch bool, _ error) {
	height := s.committedHeight
	if s.checkpoint == nil {
		if root, err := s.store.RootAt(height); err != nil || root != s.start.root {
			return false, err
		}
	}
	lastHeight := min(checkpoint.Height, height+maxGroupBatches)
	var formatVersion uint32
	for byteCount := 0; height < lastHeight && byteCount < sentGroupBytes; height++ {
		encoded, err := s.store.ReadEncodedBatch(height + 1)
		if err != nil {
			return false, err
		}
		// An outdated subscriber cannot decode a group with a newer version, and would never learn of the activation.
		header := peekHeader(encoded)
		if byteCount > 0 && header.FormatVersion != formatVersion {
			break
		}
		formatVersion, byteCount = header.FormatVersion, byteCount+len(encoded)
		if len(s.sentEarly) > 0 && s.sentEarly[0].header == header {
			s.sentEarly = s.sentEarly[1:]
			continue
		}
		s.sentEarly = nil
		if err := s.bufferBatch(encoded); err != nil {
			return false, err
		}
	}
	hashes, err := merkle.AppendCover(nil, s.store.Tree(), uint64(height), uint64(checkpoint.Height))
	if err != nil {
		return false, err
	}
	s.committedHeight, s.checkpoint = height, checkpoint
	commit := proof.AppendHashes(checkpoint.Append(canon.AppendUvarint(make([]byte, 0, 512), height)), hashes)
	history := s.store.Membership()
	if height == checkpoint.Height {
		s.bufferPath(s.conn, height)
	}
	return true, s.conn.Send(frameCommit, ledger.AppendChanges(commit, history, height, findLastLogKeyChange(history, height, checkpoint.Height)))
}

// findLastLogKeyChange returns the height of the last change that a checkpoint at checkpointHeight depends on, and at
// least afterHeight. An outdated subscriber may be unable to decode the later ones, and would then never reach the activation.
func findLastLogKeyChange(history *proof.MembershipHistory, afterHeight, checkpointHeight proof.Height) proof.Height {
	for _, applied := range slices.Backward(history.Changes()) {
		if applied.Height <= afterHeight {
			break
		}
		if action := &applied.Change.Action; applied.Height < checkpointHeight && (action.ReplaceLogNode != nil || action.RecoverFork != nil) {
			return applied.Height
		}
	}
	return afterHeight
}

func (s *stream) sendEarlyBatches() error {
	byteCount := 0
	for _, sent := range s.sentEarly {
		byteCount += sent.size
	}
	for len(s.sentEarly) < maxEarlyBatchCount {
		encoded := s.findEarlyBatch(s.committedHeight + proof.Height(len(s.sentEarly)) + 1)
		byteCount += len(encoded)
		if encoded == nil || byteCount > maxEarlyBytes {
			break
		}
		if err := s.bufferBatch(encoded); err != nil {
			return err
		}
		s.sentEarly = append(s.sentEarly, sentBatch{peekHeader(encoded), len(encoded)})
	}
	return s.conn.Flush()
}

// findEarlyBatch returns the encoded batch at height, which is above the checkpoint, or nil.
func (server *Server) findEarlyBatch(height proof.Height) []byte {
	if height > server.store.Height() {
		return server.early.findEncoded(height)
	}
	// A new leader may just have removed the batch. Any other error recurs once it has a checkpoint.
	encoded, _ := server.store.ReadEncodedBatch(height)
	return encoded
}

func (s *stream) bufferBatch(encoded []byte) error {
	if s.isLogNode && s.conn.Revision() >= transport.RevisionCompression {
		return s.conn.Buffer(s.compressor.encodeFrame(encoded))
	}
	return s.conn.Buffer(frameBatch, encoded)
}
