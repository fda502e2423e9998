// Package relay copies the ledger from the log to party nodes, and tells them how fresh their copy is.
//
// A connection carries two independent exchanges. The subscriber always has one poll outstanding,
// which the server answers with its status at the next heartbeat. On at most two of its connections
// the subscriber also subscribes, and the server then streams groups of batches, each followed by a
// commit frame that proves the group to be under a checkpoint. A current stream runs ahead of its commit
// frames; see early.go.
package relay

import (
	"time"

	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

// ServiceName is the transport service of the relay. It includes the protocol version.
const ServiceName = "relay/1"

// Frames from the subscriber.
const (
	framePoll      byte = 1 // the logPrefix at its checkpoint
	frameSubscribe byte = 2 // the logPrefix after which the stream starts
	// frameUnsubscribe ends the stream, if there is one. Its payload is ignored, because an earlier release sends one.
	frameUnsubscribe byte = 3
)

// Frames from the server.
const (
	frameStatus byte = 4 // a status
	frameBatch  byte = 5 // an encoded batch
	// frameCommit holds the height of the last batch sent, a checkpoint, the roots of the subtrees
	// between the two, and the configuration changes between the two.
	frameCommit byte = 6
	// frameBranch holds the height of a polled prefix that the server's log does not have, and the
	// server's proof.Branch at that height as JSON.
	frameBranch byte = 7
	// frameCompressedBatch holds the payload of a frameBatch as one Zstandard frame. It requires
	// transport.RevisionCompression.
	frameCompressedBatch byte = 8
	// framePath holds a path of package committrace, ahead of the frameCommit with its checkpoint. It requires
	// transport.RevisionFormat4.
	framePath byte = 31
)

const (
	// maxPollDuration is the time after which a poll is answered without a heartbeat.
	maxPollDuration = time.Second
	// receiveTimeout leaves time for one batch of the maximum size on a slow link.
	receiveTimeout = 10 * time.Second

	// A group ends with the batch that reaches one of these limits.
	maxGroupBytes   = 2 << 20
	maxGroupBatches = 1024
	// sentGroupBytes is where this release's servers end a group. A subscriber can use none of it before its
	// end, and a stream that starts after a failover has a small congestion window.
	sentGroupBytes = 256 << 10
)

// logPrefix identifies the first height batches of a log.
type logPrefix struct {
	height proof.Height
	root   proof.Hash
}

func (prefix logPrefix) encode() []byte {
	return append(canon.AppendUvarint(nil, prefix.height), prefix.root[:]...)
}

func decodeLogPrefix(payload []byte) (logPrefix, error) {
	reader := canon.NewReader(payload)
	prefix := logPrefix{proof.Height(reader.ReadUvarint()), proof.ReadHash(&reader)}
	return prefix, reader.Finish()
}

// status answers a poll.
type status struct {
	checkpoint *proof.Checkpoint
	// heartbeat is nil if the server has had no new one since the previous status.
	heartbeat *proof.LogHead
	// confirmationDelay is the time from the arrival of the poll to the heartbeat's confirmation. It
	// is negative if the confirmation came first.
	confirmationDelay time.Duration
}

func (status status) encode() []byte {
	buffer := canon.AppendBool(ledger.AppendOptionalCheckpoint(make([]byte, 0, 512), status.checkpoint), status.heartbeat != nil)
	if status.heartbeat == nil {
		return buffer
	}
	return canon.AppendVarint(status.heartbeat.Append(buffer), status.confirmationDelay)
}

func decodeStatus(payload []byte) (status, error) {
	reader := canon.NewReader(payload)
	decoded := status{checkpoint: ledger.ReadOptionalCheckpoint(&reader)}
	if reader.ReadBool() {
		decoded.heartbeat, decoded.confirmationDelay = new(proof.ReadLogHead(&reader)), time.Duration(reader.ReadVarint())
	}
	return decoded, reader.Finish()
}

// computeConfirmedTime translates the heartbeat's confirmation to the subscriber's monotonic clock.
// The poll was sent before it arrived, so the result is never later than the true instant, however
// long either process was paused or either frame delayed. No two clocks are compared; a margin of 1%
// covers the difference of their rates.
func (status status) computeConfirmedTime(pollSentAt, now time.Time) time.Time {
	delay := max(min(status.confirmationDelay, now.Sub(pollSentAt)), -time.Hour)
	return pollSentAt.Add(delay - delay.Abs()/100)
}
