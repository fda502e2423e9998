package ordering

import (
	"context"
	"errors"
	"fmt"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"golang.org/x/time/rate"

	"github.com/vinterhall/vinterdb/internal/network/admission"
	"github.com/vinterhall/vinterdb/internal/network/logclient"
	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/internal/role/ordering/consensus"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

const (
	// replyQueueLength bounds the replies that a client has not read. Beyond it the connection is closed.
	replyQueueLength = 1024
	// minAnswerInterval limits the answers to pings that report progress, which only show that the connection works.
	minAnswerInterval = 250 * time.Millisecond
	// Validating a proposal costs up to a quorum of signature checks on the commit path.
	proposalsPerSecond = 20
	maxProposalBytes   = 256 << 10
)

// Sequencer orders the requests that a ClientServer receives. It must be safe for concurrent use.
type Sequencer interface {
	// WatchStatus returns the current status and a channel that is closed when it may have changed.
	WatchStatus() (logclient.Status, <-chan struct{})
	// GetLimits returns the limits of the next batch.
	GetLimits() *proof.Limits
	Submit(client consensus.Client, requestID uint64, submission proof.Submission)
	Propose(client consensus.Client, requestID uint64, change *proof.ConfigChange)
	// ObserveProgress reports that a node of party has replayed the ledger up to height.
	ObserveProgress(party proof.PartyID, height proof.Height)
	// ObserveReplay takes the report of a party node.
	ObserveReplay(reporter proof.NodeID, report admission.Report)
	// ObservePartyClock reports the wall clock of a node of party.
	ObservePartyClock(party proof.PartyID, wallClock proof.Timestamp)
}

// ClientServer is the log's side of logclient.Service. It decodes and hashes submissions on each
// connection's goroutine, so the Sequencer sees only what every node can decode.
type ClientServer struct {
	sequencer Sequencer
	// proposalLimiters maps a PartyID to a *rate.Limiter.
	proposalLimiters sync.Map
}

// NewClientServer returns a server for sequencer.
func NewClientServer(sequencer Sequencer) *ClientServer { return &ClientServer{sequencer: sequencer} }

// clientSession implements consensus.Client.
type clientSession struct {
	*transport.Conn
	replies chan logclient.Reply
	pings   chan struct{}
	// lastAnswerTime is when a ping last got an answer. Only the reading goroutine uses it.
	lastAnswerTime time.Time
}

func (session *clientSession) SendReply(reply logclient.Reply) {
	select {
	case session.replies <- reply:
	default:
		session.Close()
	}
}

// Serve is a transport.Handler.
func (server *ClientServer) Serve(ctx context.Context, conn *transport.Conn) error {
	session := &clientSession{Conn: conn, replies: make(chan logclient.Reply, replyQueueLength), pings: make(chan struct{}, 1)}
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error { return server.writeFrames(ctx, session) })
	group.Go(func() error {
		for {
			kind, payload, err := conn.Receive(logclient.IdleTimeout)
			if err == nil {
				err = server.handleFrame(session, kind, payload)
			}
			if err != nil {
				return err
			}
		}
	})
	return group.Wait()
}

func (server *ClientServer) writeFrames(ctx context.Context, session *clientSession) (err error) {
	status, statusChanged := server.sequencer.WatchStatus()
	for err == nil {
		select {
		case <-ctx.Done():
			return ctx.Err()
		case reply := <-session.replies:
			if err = session.Buffer(logclient.KindReply, reply.Encode()); err == nil && len(session.replies) == 0 {
				err = session.Flush()
			}
		case <-session.pings:
			err = session.Send(logclient.KindStatus, status.Encode(session.Revision()))
		case <-statusChanged:
			status, statusChanged = server.sequencer.WatchStatus()
			err = session.Send(logclient.KindStatus, status.Encode(session.Revision()))
		}
	}
	return err
}

func (server *ClientServer) handleFrame(session *clientSession, kind byte, payload []byte) error {
	var handleRequest func(*clientSession, uint64, []byte) error
	switch kind {
	case logclient.KindPing:
		if reader := canon.NewReader(payload); len(payload) > 0 {
			server.sequencer.ObserveProgress(session.Peer().Party, proof.Height(reader.ReadUvarint()))
			if time.Since(session.lastAnswerTime) < minAnswerInterval {
				return nil
			}
		}
		session.lastAnswerTime = time.Now()
		select {
		case session.pings <- struct{}{}:
		default:
		}
		return nil
	case logclient.KindClock:
		reader := canon.NewReader(payload)
		wallClock := proof.Timestamp(reader.ReadVarint())
		if err := reader.Finish(); err != nil {
			return err
		}
		server.sequencer.ObservePartyClock(session.Peer().Party, wallClock)
		return nil
	case logclient.KindReplayReport:
		report, err := admission.DecodeReport(payload)
		if err == nil {
			server.sequencer.ObserveReplay(session.Peer().ID, report)
		}
		return err
	case logclient.KindSubmission:
		handleRequest = server.handleSubmission
	case logclient.KindProposal:
		handleRequest = server.handleProposal
	default:
		return fmt.Errorf("unexpected frame kind=%d", kind)
	}
	requestID, content, err := logclient.SplitRequest(payload)
	if err != nil {
		return err
	}
	if err := handleRequest(session, requestID, content); err != nil {
		session.SendReply(logclient.Reply{RequestID: requestID, Code: logclient.CodeInvalid, Detail: err.Error()})
	}
	return nil
}

func (server *ClientServer) handleSubmission(session *clientSession, requestID uint64, content []byte) error {
	// The presence flag of a content does not count toward the limit, but its declaration of over 32 bytes does.
	const maxFlagShare = 32
	if limit := server.sequencer.GetLimits().MaxSubmissionBytes; len(content) > limit+limit/maxFlagShare {
		return fmt.Errorf("the submission has %d bytes, max_submission_bytes=%d", len(content), limit)
	}
	submission, err := proof.DecodeSubmissionWithContents(content)
	if err == nil {
		server.sequencer.Submit(session, requestID, submission)
	}
	return err
}

func (server *ClientServer) handleProposal(session *clientSession, requestID uint64, content []byte) error {
	if len(content) > maxProposalBytes {
		return fmt.Errorf("the configuration change has %d bytes, the maximum is %d", len(content), maxProposalBytes)
	}
	limiter, _ := server.proposalLimiters.LoadOrStore(session.Peer().Party, rate.NewLimiter(proposalsPerSecond, proposalsPerSecond))
	if !limiter.(*rate.Limiter).Allow() {
		session.SendReply(logclient.Reply{RequestID: requestID, Code: logclient.CodeOverloaded})
		return nil
	}
	change, err := proof.DecodeConfigChange(content)
	if err == nil {
		server.sequencer.Propose(session, requestID, change)
	}
	return err
}

func (service *logNode) WatchStatus() (logclient.Status, <-chan struct{}) {
	changed := service.statusChanges.Changed()
	status := service.status.Load()
	return logclient.Status{Term: status.Term, IsLeader: status.AcceptsRequests, IsFull: status.IsFull, Throttles: service.listThrottles()}, changed
}

func (service *logNode) listThrottles() []admission.Throttle { return *service.throttles.Load() }

func (service *logNode) GetLimits() *proof.Limits { return &service.store.Membership().Latest().Limits }

func (service *logNode) Submit(client consensus.Client, requestID uint64, submission proof.Submission) {
	arrivalTime := time.Now()
	service.update(func(core *consensus.Node) {
		service.stages.observeSubmission(client.Peer().ID, &submission, arrivalTime)
		core.Submit(client, requestID, submission)
	})
}

func (service *logNode) ObserveProgress(party proof.PartyID, height proof.Height) {
	service.update(func(core *consensus.Node) { core.ObserveProgress(party, height) })
}

func (service *logNode) ObserveReplay(reporter proof.NodeID, report admission.Report) {
	service.update(func(core *consensus.Node) { core.ObserveReplay(reporter, report) })
}

func (service *logNode) ObservePartyClock(party proof.PartyID, wallClock proof.Timestamp) {
	service.update(func(core *consensus.Node) { core.ObservePartyClock(party, wallClock) })
}

func (service *logNode) Propose(client consensus.Client, requestID uint64, change *proof.ConfigChange) {
	if err := errors.Join(service.checkActivation(change), service.checkReplacement(change)); err != nil {
		client.SendReply(logclient.Reply{RequestID: requestID, Code: logclient.CodeInvalid, Detail: err.Error()})
		return
	}
	service.update(func(core *consensus.Node) { core.Propose(client, requestID, change) })
}
