// Package relay copies the ledger from the log to party nodes, and tells them how fresh their copy is.
//
// A node has two connections to each possible source. On the status connection it always has one poll outstanding, which the
// server answers with its status at the next heartbeat. On the data connection it subscribes or requests ranges, as package
// fetcher decides. The server then sends groups of batches, each followed by a commit frame that proves the group to be under a
// checkpoint. A current stream runs ahead of its commit frames; see early.go. A server does not tell the two connections apart.
package relay

import (
	"math"
	"time"

	"github.com/vinterhall/vinterdb/internal/network/relay/fetcher"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

// ServiceName is the transport service of the relay. It includes the protocol version.
const ServiceName = "relay/1"

// Frames from the subscriber.
const (
	framePoll        byte = 1 // a poll
	frameSubscribe   byte = 2 // the logPrefix after which the stream starts
	frameUnsubscribe byte = 3 // empty; it ends the stream, if there is one

	// The next three require transport.RevisionFormat4.
	frameRange byte = 9  // a rangeRequest; it also ends the stream
	frameWatch byte = 10 // whether to send frameProgress for new checkpoints
	frameProbe byte = 11 // empty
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
	// frameCompressedBatch holds the payload of a frameBatch as one Zstandard frame.
	frameCompressedBatch byte = 8
	// framePath holds a path of package committrace, ahead of the frameCommit with its checkpoint. It requires
	// transport.RevisionFormat4.
	framePath byte = 31

	// frameRangeEnd is the frameCommit that ends the reply to a frameRange.
	frameRangeEnd byte = 12
	// frameProgress and frameProbeReply hold a fetcher.Progress. Only a subscriber whose polls have challenges gets the first.
	frameProgress   byte = 13
	frameProbeReply byte = 14
)

const (
	// maxPollDuration is the time after which a poll is answered without a heartbeat.
	maxPollDuration = time.Second
	// watchInterval is the least time between two frameProgress for new checkpoints.
	watchInterval = 20 * time.Millisecond
	// keepAliveInterval is the time between the polls of a data connection.
	keepAliveInterval = 3 * time.Second
	// receiveTimeout leaves time for one batch of the maximum size on a slow link.
	receiveTimeout = 10 * time.Second

	// A group ends with the batch that reaches one of these limits.
	maxGroupBytes   = 2 << 20
	maxGroupBatches = 1024
	// sentGroupBytes is where this release's servers end a group. A subscriber can use none of it before its
	// end, and a stream that starts after a failover has a small congestion window.
	sentGroupBytes = 256 << 10
	// maxRangeDecodedBytes ends the reply to a frameRange, whose own limit counts compressed bytes.
	maxRangeDecodedBytes = maxGroupBytes - maxEarlyBytes
)

// logPrefix identifies the first height batches of a log.
type logPrefix struct {
	height proof.Height
	root   proof.Hash
}

func (prefix logPrefix) encode() []byte {
	return append(canon.AppendUvarint(nil, prefix.height), prefix.root[:]...)
}

// unknownPrefix is for a poll that asks only for the status. No server has pruned its height, or compares its root.
var unknownPrefix = logPrefix{height: math.MaxUint64}

// poll has the subscriber's checkpoint and, from transport.RevisionFormat4 on and if it takes heartbeats, a challenge.
type poll struct {
	prefix    logPrefix
	challenge challenge
}

func (poll poll) encode() []byte {
	if poll.challenge == nil {
		return poll.prefix.encode()
	}
	return canon.AppendBytes(poll.prefix.encode(), poll.challenge)
}

// decodePoll also decodes a bare logPrefix.
func decodePoll(payload []byte) (poll, error) {
	reader := canon.NewReader(payload)
	decoded := poll{prefix: logPrefix{proof.Height(reader.ReadUvarint()), proof.ReadHash(&reader)}}
	if reader.Remaining() > 0 {
		decoded.challenge = readChallenge(&reader)
	}
	return decoded, reader.Finish()
}

// rangeRequest asks for the batches in (afterHeight, lastHeight]. The reply ends early with the batch that reaches maxBytes.
type rangeRequest struct {
	afterHeight, lastHeight proof.Height
	maxBytes                uint64
}

func (request rangeRequest) encode() []byte {
	return canon.AppendUvarint(canon.AppendUvarint(canon.AppendUvarint(nil, request.afterHeight), request.lastHeight), request.maxBytes)
}

func decodeRangeRequest(payload []byte) (rangeRequest, error) {
	reader := canon.NewReader(payload)
	request := rangeRequest{proof.Height(reader.ReadUvarint()), proof.Height(reader.ReadUvarint()), reader.ReadUvarint()}
	if request.lastHeight <= request.afterHeight || request.lastHeight-request.afterHeight > fetcher.MaxRangeBatches {
		reader.Failf("a range of heights %d to %d, expected 1 to %d batches", request.afterHeight+1, request.lastHeight, fetcher.MaxRangeBatches)
	}
	return request, reader.Finish()
}

func appendProgress(buffer []byte, progress fetcher.Progress) []byte {
	buffer = canon.AppendUvarint(canon.AppendUvarint(buffer, progress.Height), progress.Claim)
	buffer = canon.AppendBool(canon.AppendUvarint(buffer, progress.ReceivedBytes), progress.IsOverloaded)
	return canon.AppendVarint(canon.AppendBool(buffer, progress.IsCutOff), progress.TimerLateness)
}

func readProgress(reader *canon.Reader) fetcher.Progress {
	progress := fetcher.Progress{Height: proof.Height(reader.ReadUvarint()), Claim: reader.ReadUvarint(), ReceivedBytes: reader.ReadUvarint(), IsOverloaded: reader.ReadBool()}
	progress.IsCutOff, progress.TimerLateness = reader.ReadBool(), time.Duration(reader.ReadVarint())
	// Arithmetic on these must not overflow.
	if progress.Height > math.MaxInt64 || progress.Claim > fetcher.MaxClaim || progress.TimerLateness < 0 || progress.TimerLateness > time.Hour {
		reader.Failf("progress with height=%d, claim=%d and timer lateness=%v", progress.Height, progress.Claim, progress.TimerLateness)
	}
	return progress
}

// status answers a poll.
type status struct {
	checkpoint *proof.Checkpoint
	// heartbeat is nil if the server has had no new one since the previous status.
	heartbeat *proof.LogHead
	// confirmationDelay is the time from the arrival of the poll to the heartbeat's confirmation. It
	// is negative if the confirmation came first.
	confirmationDelay time.Duration
	// details is nil unless the poll had a challenge.
	details *statusDetails
}

type statusDetails struct {
	progress fetcher.Progress
	// holdDuration is the time from the arrival of the poll to this reply.
	holdDuration time.Duration
	// attestation is nil unless the heartbeat is signed, with a challenge from the subscriber's party.
	attestation *attestation
	// deniedCheckpoint is nil unless the log withholds a checkpoint that the server has learned from another party.
	deniedCheckpoint *proof.Checkpoint
}

func (status status) encode() []byte {
	buffer := canon.AppendBool(ledger.AppendOptionalCheckpoint(make([]byte, 0, 512), status.checkpoint), status.heartbeat != nil)
	if status.heartbeat != nil {
		buffer = canon.AppendVarint(status.heartbeat.Append(buffer), status.confirmationDelay)
	}
	if details := status.details; details != nil {
		buffer = canon.AppendVarint(appendProgress(buffer, details.progress), details.holdDuration)
		if buffer = canon.AppendBool(buffer, details.attestation != nil); details.attestation != nil {
			buffer = details.attestation.append(buffer)
		}
		buffer = ledger.AppendOptionalCheckpoint(buffer, details.deniedCheckpoint)
	}
	return buffer
}

func decodeStatus(payload []byte) (status, error) {
	reader := canon.NewReader(payload)
	decoded := status{checkpoint: ledger.ReadOptionalCheckpoint(&reader)}
	if reader.ReadBool() {
		decoded.heartbeat, decoded.confirmationDelay = new(proof.ReadLogHead(&reader)), time.Duration(reader.ReadVarint())
	}
	if reader.Remaining() > 0 {
		decoded.details = &statusDetails{progress: readProgress(&reader), holdDuration: time.Duration(reader.ReadVarint())}
		if reader.ReadBool() {
			decoded.details.attestation = readAttestation(&reader)
		}
		decoded.details.deniedCheckpoint = ledger.ReadOptionalCheckpoint(&reader)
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
