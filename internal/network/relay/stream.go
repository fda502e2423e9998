package relay

import (
	"context"
	"fmt"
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

// transfer is a request for batches. It ends the connection's stream, and has at most one of its fields.
type transfer struct {
	subscription *logPrefix
	heights      *rangeRequest
}

// stream is the server's side of one subscription or range.
type stream struct {
	*Server
	conn  *transport.Conn
	start logPrefix
	// committedHeight is that of the last commit frame, and proven what that was built from. Its checkpoint is nil before the first.
	committedHeight proof.Height
	proven          provenLog
	// sentEarly describes the consecutive batches above committedHeight that the subscriber holds.
	sentEarly []sentBatch
}

type sentBatch struct {
	header proof.Header
	size   int
}

func (server *Server) sendBatches(ctx context.Context, conn *transport.Conn, transfers <-chan transfer) error {
	var current *stream
	isVerifier := conn.Peer().Role == proof.RoleVerifier
	for {
		var ledgerChanged, catchUpChanged, earlyBatchAdded <-chan struct{}
		if current != nil && len(transfers) == 0 {
			ledgerChanged, catchUpChanged = server.store.Changed(), server.catchUpChanges.Changed()
			if !isVerifier {
				earlyBatchAdded = server.early.changes.Changed()
			}
			if proven := current.selectProvenLog(); proven.checkpoint != nil {
				isOnBranch, err := current.sendGroup(proven)
				if err != nil {
					return err
				} else if !isOnBranch {
					current = nil // The polls expose the fork.
				}
				continue
			}
			if !isVerifier && current.proven.checkpoint != nil {
				if err := current.sendEarlyBatches(); err != nil {
					return err
				}
			}
		}
		select {
		case next := <-transfers:
			if current = nil; next.subscription != nil {
				current = &stream{Server: server, conn: conn, start: *next.subscription, committedHeight: next.subscription.height}
			} else if next.heights != nil {
				if err := server.sendRange(conn, *next.heights); err != nil {
					return err
				}
			}
		case <-earlyBatchAdded:
		case <-catchUpChanged:
		case <-ledgerChanged:
			if isVerifier && !server.config.IsLogNode {
				if err := notify.Sleep(ctx, verifierStreamDelay); err != nil {
					return err
				}
			}
		case <-ctx.Done():
			return ctx.Err()
		}
	}
}

// selectProvenLog returns what the next group is built from, without a checkpoint if no group is due.
func (s *stream) selectProvenLog() provenLog {
	// A subscriber of the previous release can use a checkpoint, for receipts and for its siblings, only once a group ends
	// with it. So the stream finishes one before it takes the next.
	previous := s.proven.checkpoint
	if previous != nil && s.committedHeight < s.proven.height {
		return s.proven
	}
	// A group may be empty: the subscriber can have the batches without their checkpoint.
	newest := s.getProvenLog()
	if newest.checkpoint != nil && (newest.height > s.committedHeight ||
		newest.height == s.committedHeight && (previous == nil || newest.checkpoint.Height < previous.Height)) {
		return newest
	}
	return provenLog{}
}

// sendGroup sends the next batches of proven that the subscriber lacks, and their commit frame.
// It sends nothing if the subscription starts on another branch.
func (s *stream) sendGroup(proven provenLog) (isOnBranch bool, _ error) {
	if s.proven.checkpoint == nil {
		if root, err := s.store.RootAt(s.committedHeight); err != nil || root != s.start.root {
			return false, err
		}
	}
	s.proven = proven
	if err := s.bufferBatches(min(proven.height, s.committedHeight+maxGroupBatches), sentGroupBytes, sentGroupBytes); err != nil {
		return false, err
	}
	if s.committedHeight == proven.checkpoint.Height {
		s.bufferPath(s.conn, s.committedHeight)
	}
	return true, s.sendCommit(frameCommit)
}

// sendRange leaves it to the subscriber to find out whether the range is on its branch.
func (server *Server) sendRange(conn *transport.Conn, request rangeRequest) error {
	s := &stream{Server: server, conn: conn, committedHeight: request.afterHeight, proven: server.getProvenLog()}
	if request.lastHeight > s.proven.height {
		return fmt.Errorf("a range ends at height=%d, and this node has %d", request.lastHeight, s.proven.height)
	}
	if err := s.bufferBatches(request.lastHeight, maxRangeDecodedBytes, int(min(max(request.maxBytes, 1), maxRangeDecodedBytes))); err != nil {
		return err
	}
	return s.sendCommit(frameRangeEnd)
}

// bufferBatches advances committedHeight up to lastHeight. It stops after the batch that reaches one of the limits.
func (s *stream) bufferBatches(lastHeight proof.Height, maxDecodedBytes, maxWireBytes int) error {
	var formatVersion uint32
	for decodedBytes, wireBytes := 0, 0; s.committedHeight < lastHeight && decodedBytes < maxDecodedBytes && wireBytes < maxWireBytes; s.committedHeight++ {
		encoded, err := s.readEncodedBatch(s.committedHeight + 1)
		if err != nil {
			return err
		}
		// An outdated subscriber cannot decode a group with a newer version, and would never learn of the activation.
		header := peekHeader(encoded)
		if decodedBytes > 0 && header.FormatVersion != formatVersion {
			break
		}
		formatVersion, decodedBytes = header.FormatVersion, decodedBytes+len(encoded)
		if len(s.sentEarly) > 0 && s.sentEarly[0].header == header {
			s.sentEarly = s.sentEarly[1:]
			continue
		}
		s.sentEarly = nil
		kind, payload := s.encodeBatchFrame(encoded)
		if err := s.conn.Buffer(kind, payload); err != nil {
			return err
		}
		wireBytes += len(payload)
	}
	return nil
}

// sendCommit proves the batches up to committedHeight.
func (s *stream) sendCommit(kind byte) error {
	height, checkpoint, history := s.committedHeight, s.proven.checkpoint, s.proven.history
	hashes, err := merkle.AppendCover(nil, s.proven.tree, uint64(height), uint64(checkpoint.Height))
	if err != nil {
		return err
	}
	commit := proof.AppendHashes(checkpoint.Append(canon.AppendUvarint(make([]byte, 0, 512), height)), hashes)
	return s.conn.Send(kind, ledger.AppendChanges(commit, history, height, findLastLogKeyChange(history, height, checkpoint.Height)))
}

// findLastLogKeyChange returns the height of the last change that a checkpoint at checkpointHeight depends on, and at
// least afterHeight. An outdated subscriber may be unable to decode the later ones, and would then never reach the activation.
func findLastLogKeyChange(history *proof.MembershipHistory, afterHeight, checkpointHeight proof.Height) proof.Height {
	for _, applied := range slices.Backward(history.Changes()) {
		if applied.Height <= afterHeight {
			break
		}
		if action := &applied.Change.Action; applied.Height < checkpointHeight && (action.ReplaceLogNode != nil || action.GetBranchChange() != nil) {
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
		if err := s.conn.Buffer(s.encodeBatchFrame(encoded)); err != nil {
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
	encoded, _ := server.readEncodedBatch(height)
	return encoded
}

func (server *Server) encodeBatchFrame(encoded []byte) (kind byte, payload []byte) {
	if server.config.IsLogNode {
		return server.compressor.encodeFrame(encoded)
	}
	return frameBatch, encoded
}
