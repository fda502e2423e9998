package logclient

import (
	"errors"
	"fmt"

	"github.com/vinterhall/vinterdb/internal/network/admission"
	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

// Service is the transport service on which log nodes take submissions and configuration changes.
// The suffix is the version of the frames below.
const Service = "order/1"

// Frame kinds of Service.
const (
	// KindPing asks for a KindStatus frame. Its optional payload is the sender's replayed height, a uvarint.
	KindPing byte = iota + 1
	// KindSubmission holds a uvarint request ID and an encoded submission. Only a refusal gets a reply.
	KindSubmission
	// KindProposal holds a uvarint request ID and an encoded configuration change. It always gets a reply.
	KindProposal
	// KindStatus holds a Status. A log node also sends it whenever its status changes.
	KindStatus
	// KindReply holds a Reply.
	KindReply
	// KindClock holds the sender's wall clock, a varint.
	KindClock
	// KindReplayReport holds an admission.Report. It requires transport.RevisionFormat4.
	KindReplayReport
)

// The reasons for which a request is refused.
var (
	// ErrNoLeader is retryable: no leader is known, or the addressed node is not the leader.
	ErrNoLeader = errors.New("no log leader is available")
	// ErrOverloaded is retryable after a delay.
	ErrOverloaded = errors.New("the log is overloaded")
	// ErrFull is retryable once the log's operator has freed space.
	ErrFull = errors.New("the disks of too many log nodes are almost full")
	// ErrNoMajority is retryable: replacing a log node now would stop the log until its successor has caught up.
	ErrNoMajority = errors.New("too few of the remaining log nodes are running to form a majority")
	// ErrInvalid is permanent.
	ErrInvalid = errors.New("the log refused the request")
)

// Status tells a client whether a log node takes requests.
type Status struct {
	Term     uint64
	IsLeader bool
	// IsFull says that the leader refuses transactions for lack of disk space. It and Throttles, which is immutable,
	// require transport.RevisionFormat4.
	IsFull    bool
	Throttles []admission.Throttle
}

// Encode returns the payload of a KindStatus frame for a peer of the given revision.
func (status Status) Encode(revision transport.Revision) []byte {
	payload := canon.AppendBool(canon.AppendUvarint(nil, status.Term), status.IsLeader)
	if revision < transport.RevisionFormat4 {
		return payload
	}
	return admission.AppendThrottles(canon.AppendBool(payload, status.IsFull), status.Throttles)
}

func decodeStatus(payload []byte, revision transport.Revision) (Status, error) {
	reader := canon.NewReader(payload)
	status := Status{Term: reader.ReadUvarint(), IsLeader: reader.ReadBool()}
	if revision >= transport.RevisionFormat4 {
		status.IsFull, status.Throttles = reader.ReadBool(), admission.ReadThrottles(&reader)
	}
	return status, reader.Finish()
}

// Code classifies a Reply.
type Code uint8

// Reply codes. The values are part of the protocol.
const (
	CodeOrdered Code = iota
	CodeNotLeader
	CodeOverloaded
	CodeNoMajority
	CodeInvalid
)

// Reply answers one request.
type Reply struct {
	RequestID uint64
	Code      Code
	// Height is the checkpointed batch that carries the configuration change, if Code is CodeOrdered.
	Height proof.Height
	// Detail is the reason for CodeInvalid.
	Detail string
}

// Encode returns the payload of a KindReply frame.
func (reply Reply) Encode() []byte {
	payload := canon.AppendUvarint(nil, reply.RequestID)
	payload = append(payload, byte(reply.Code))
	payload = canon.AppendUvarint(payload, reply.Height)
	return canon.AppendString(payload, reply.Detail)
}

func decodeReply(payload []byte) (Reply, error) {
	reader := canon.NewReader(payload)
	reply := Reply{
		RequestID: reader.ReadUvarint(),
		Code:      Code(reader.ReadUint8()),
		Height:    proof.Height(reader.ReadUvarint()),
		Detail:    reader.ReadString(),
	}
	if reply.Code > CodeInvalid {
		reader.Failf("unknown reply code=%d", reply.Code)
	}
	return reply, reader.Finish()
}

// Err returns the error that Code stands for, or nil for CodeOrdered.
func (reply Reply) Err() error {
	switch reply.Code {
	case CodeOrdered:
		return nil
	case CodeNotLeader:
		return ErrNoLeader
	case CodeOverloaded:
		return ErrOverloaded
	case CodeNoMajority:
		return ErrNoMajority
	default:
		return fmt.Errorf("%w: %.512q", ErrInvalid, reply.Detail)
	}
}

// SplitRequest splits the payload of a KindSubmission or KindProposal frame. content aliases payload.
func SplitRequest(payload []byte) (requestID uint64, content []byte, err error) {
	reader := canon.NewReader(payload)
	requestID = reader.ReadUvarint()
	content = reader.ReadRaw(reader.Remaining())
	return requestID, content, reader.Err()
}
