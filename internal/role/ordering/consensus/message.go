package consensus

import (
	"errors"
	"fmt"
	"time"

	"go.etcd.io/raft/v3/raftpb"

	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

// Message is an immutable message between two log nodes.
type Message interface {
	// Encode returns the frame kind and the payload in parts, which alias any batches in the message.
	Encode() (kind byte, parts [][]byte)
	deliver(node *Node, sender proof.NodeID)
}

// Frame kinds. The values are part of the protocol.
const (
	KindRaft byte = iota + 1
	// KindClock is sent to every peer at least once per ClockInterval.
	KindClock
	KindQuery
	KindReport
	KindFetchRequest
	KindFetchResponse
	// KindShare requires transport.RevisionFormat4.
	KindShare
)

// DecodeMessage is the inverse of Message.Encode. It recomputes the Merkle roots of each batch, which
// is most of a follower's work, so it does not need the Node. The result aliases payload.
func DecodeMessage(kind byte, payload []byte) (message Message, err error) {
	reader := canon.NewReader(payload)
	switch kind {
	case KindRaft:
		message, err = readRaftMessage(&reader)
	case KindClock:
		message = readClockSample(&reader)
	case KindQuery:
		message = readQuery(&reader)
	case KindReport:
		message = readReport(&reader)
	case KindFetchRequest:
		message = fetchRequest{verifiedHeight: proof.Height(reader.ReadUvarint()), last: ReadEntryID(&reader)}
	case KindFetchResponse:
		response := &fetchResponse{checkpoint: new(proof.ReadCheckpoint(&reader))}
		message, err = response, response.read(&reader)
	case KindShare:
		message = readShare(&reader)
	default:
		reader.Failf("unknown kind")
	}
	if err == nil {
		err = reader.Finish()
	}
	if err != nil {
		return nil, fmt.Errorf("decode log node message kind=%d: %w", kind, err)
	}
	return message, nil
}

// Append appends the encoding of id.
func (id EntryID) Append(buffer []byte) []byte {
	return canon.AppendUvarint(canon.AppendUvarint(buffer, id.Term), id.Height)
}

// ReadEntryID is the inverse of EntryID.Append.
func ReadEntryID(reader *canon.Reader) EntryID {
	return EntryID{reader.ReadUvarint(), proof.Height(reader.ReadUvarint())}
}

// batchList ends a message: a count, the size of each batch, and the batches with the contents of their attachments.
type batchList struct {
	encodedBatches [][]byte
	// batches is set only in a decoded message.
	batches []*proof.Batch
}

// CountBatches returns the number of batches.
func (list *batchList) CountBatches() int { return len(list.encodedBatches) }

// CountBatchBytes returns the total size of the encoded batches.
func (list *batchList) CountBatchBytes() (byteCount int) {
	for _, encoded := range list.encodedBatches {
		byteCount += len(encoded)
	}
	return byteCount
}

func (list *batchList) encodeAfter(prefix []byte) [][]byte {
	prefix = canon.AppendCount(prefix, len(list.encodedBatches))
	for _, encoded := range list.encodedBatches {
		prefix = canon.AppendCount(prefix, len(encoded))
	}
	return append([][]byte{prefix}, list.encodedBatches...)
}

func (list *batchList) read(reader *canon.Reader) error {
	sizes := make([]int, reader.ReadCount(len(proof.Hash{})))
	for index := range sizes {
		sizes[index] = reader.ReadCount(1)
	}
	for _, size := range sizes {
		batch, err := proof.DecodeBatchWithContents(reader.ReadRaw(size))
		if errors.Is(err, proof.ErrUnsupportedVersion) && len(list.batches) > 0 {
			// A prefix is a valid message, and takes an outdated node to the height at which it must stop.
			reader.ReadRaw(reader.Remaining())
			return nil
		} else if err != nil {
			return err
		}
		list.encodedBatches = append(list.encodedBatches, batch.EncodeWithContents())
		list.batches = append(list.batches, batch)
	}
	return nil
}

// RaftMessage is a message of the Raft library in its envelope.
type RaftMessage struct {
	// The exported fields mean the same as in raftpb.Message.
	Type                                     raftpb.MessageType
	Term, LogTerm, Index, Commit, RejectHint uint64
	Reject                                   bool
	Context                                  []byte

	epoch proof.Epoch
	// unconfirmedTime accompanies a request for a vote. See Node.getUnconfirmedTime.
	unconfirmedTime proof.Timestamp
	// signatures accompany an acknowledgement.
	signatures []headSignature
	// checkpoint is the leader's newest, or nil.
	checkpoint *proof.Checkpoint
	batchList
}

// headSignature is the sender's signature over the log head at height, in the term of its message.
type headSignature struct {
	height    proof.Height
	signature proof.Signature
}

func appendSignatures(buffer []byte, signatures []headSignature) []byte {
	buffer = canon.AppendCount(buffer, len(signatures))
	for _, signed := range signatures {
		buffer = append(canon.AppendUvarint(buffer, signed.height), signed.signature[:]...)
	}
	return buffer
}

func readSignatures(reader *canon.Reader) []headSignature {
	signatures := make([]headSignature, reader.ReadCount(len(proof.Signature{})))
	for index := range signatures {
		signatures[index].height = proof.Height(reader.ReadUvarint())
		reader.ReadInto(signatures[index].signature[:])
	}
	return signatures
}

func (message *RaftMessage) listNumbers() [5]*uint64 {
	return [...]*uint64{&message.Term, &message.LogTerm, &message.Index, &message.Commit, &message.RejectHint}
}

// Encode implements Message.
func (message *RaftMessage) Encode() (byte, [][]byte) {
	buffer := append(make([]byte, 0, 320), byte(message.Type))
	for _, number := range message.listNumbers() {
		buffer = canon.AppendUvarint(buffer, *number)
	}
	buffer = canon.AppendBool(buffer, message.Reject)
	buffer = canon.AppendBytes(buffer, message.Context)
	buffer = canon.AppendUvarint(buffer, message.epoch)
	buffer = canon.AppendVarint(buffer, message.unconfirmedTime)
	buffer = appendSignatures(buffer, message.signatures)
	return KindRaft, message.encodeAfter(ledger.AppendOptionalCheckpoint(buffer, message.checkpoint))
}

func readRaftMessage(reader *canon.Reader) (*RaftMessage, error) {
	message := &RaftMessage{Type: raftpb.MessageType(reader.ReadUint8())}
	for _, number := range message.listNumbers() {
		*number = reader.ReadUvarint()
	}
	message.Reject, message.Context = reader.ReadBool(), reader.ReadBytes()
	message.epoch = proof.Epoch(reader.ReadUvarint())
	message.unconfirmedTime = proof.Timestamp(reader.ReadVarint())
	message.signatures = readSignatures(reader)
	message.checkpoint = ledger.ReadOptionalCheckpoint(reader)
	if err := message.read(reader); err != nil {
		return nil, err
	}
	if !message.isWellFormed() {
		reader.Failf("invalid Raft message: type=%s term=%d batch_count=%d context_size=%d",
			message.Type, message.Term, len(message.batches), len(message.Context))
	}
	return message, nil
}

// isWellFormed excludes what the Raft library takes for a local command or cannot parse.
func (message *RaftMessage) isWellFormed() bool {
	if message.Term == 0 || len(message.batches) > 0 && message.Type != raftpb.MsgApp {
		return false
	}
	switch message.Type {
	case raftpb.MsgHeartbeat, raftpb.MsgHeartbeatResp:
		return len(message.Context) == 0 || len(message.Context) == 8
	case raftpb.MsgApp, raftpb.MsgAppResp, raftpb.MsgVote, raftpb.MsgVoteResp,
		raftpb.MsgPreVote, raftpb.MsgPreVoteResp, raftpb.MsgTimeoutNow, raftpb.MsgForgetLeader:
		return true
	}
	return false
}

// clockSample is the sender's wall clock, and its part of the round-trip measurement.
type clockSample struct {
	wallClock proof.Timestamp
	// sentAt is the sender's monotonic clock. echo is the receiver's last sentAt plus the time since it arrived, or 0.
	sentAt, echo time.Duration
	// offeredRoundTrip is the sender's Node.getOfferedRoundTrip.
	offeredRoundTrip time.Duration
}

func (sample clockSample) Encode() (byte, [][]byte) {
	buffer := canon.AppendVarint(canon.AppendVarint(nil, sample.wallClock), sample.sentAt)
	return KindClock, [][]byte{canon.AppendVarint(canon.AppendVarint(buffer, sample.echo), sample.offeredRoundTrip)}
}

func readClockSample(reader *canon.Reader) clockSample {
	readDuration := func() time.Duration { return time.Duration(reader.ReadVarint()) }
	return clockSample{proof.Timestamp(reader.ReadVarint()), readDuration(), readDuration(), readDuration()}
}

// query asks for a report.
type query struct {
	incarnation, round uint64
	isRecovering       bool
}

func (request query) append(buffer []byte) []byte {
	buffer = canon.AppendUvarint(canon.AppendUint64(buffer, request.incarnation), request.round)
	return canon.AppendBool(buffer, request.isRecovering)
}

func (request query) Encode() (byte, [][]byte) { return KindQuery, [][]byte{request.append(nil)} }

func readQuery(reader *canon.Reader) query {
	return query{reader.ReadUint64(), reader.ReadUvarint(), reader.ReadBool()}
}

// report is the sender's state at some time after it received query.
type report struct {
	query       query
	incarnation uint64
	epoch       proof.Epoch
	// term is HardState.getLastVotingTerm.
	term             uint64
	last             EntryID
	checkpointHeight proof.Height
	// fence is set by a leader for a recovering node: a batch that did not exist when that node started.
	fence  EntryID
	voters []proof.Node
}

func (answer *report) Encode() (byte, [][]byte) {
	buffer := canon.AppendUint64(answer.query.append(nil), answer.incarnation)
	buffer = canon.AppendUvarint(canon.AppendUvarint(buffer, answer.epoch), answer.term)
	buffer = canon.AppendUvarint(answer.last.Append(buffer), answer.checkpointHeight)
	return KindReport, [][]byte{proof.AppendNodes(answer.fence.Append(buffer), answer.voters)}
}

func readReport(reader *canon.Reader) *report {
	return &report{
		query: readQuery(reader), incarnation: reader.ReadUint64(),
		epoch: proof.Epoch(reader.ReadUvarint()), term: reader.ReadUvarint(),
		last: ReadEntryID(reader), checkpointHeight: proof.Height(reader.ReadUvarint()),
		fence: ReadEntryID(reader), voters: proof.ReadNodes(reader),
	}
}

// fetchRequest asks for the checkpointed batches after last, or after verifiedHeight if the
// receiver's log does not contain last.
type fetchRequest struct {
	verifiedHeight proof.Height
	last           EntryID
}

func (request fetchRequest) Encode() (byte, [][]byte) {
	return KindFetchRequest, [][]byte{request.last.Append(canon.AppendUvarint(nil, request.verifiedHeight))}
}

// fetchResponse holds consecutive batches at or below checkpoint.
type fetchResponse struct {
	checkpoint *proof.Checkpoint
	batchList
}

func (response *fetchResponse) Encode() (byte, [][]byte) {
	return KindFetchResponse, response.encodeAfter(response.checkpoint.Append(nil))
}
