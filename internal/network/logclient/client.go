// Package logclient sends submissions and configuration changes to the leader of the log nodes, and
// defines the frames of that exchange.
package logclient

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vinterhall/vinterdb/internal/network/admission"
	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

const (
	leaderPingInterval = 600 * time.Millisecond
	leaderTimeout      = 1500 * time.Millisecond
	// Connections to followers exist so that a new leader can announce itself without a handshake.
	followerPingInterval = 4 * time.Second
	// IdleTimeout is how long either side keeps a connection on which it receives nothing.
	IdleTimeout            = 10 * time.Second
	membershipPollInterval = 250 * time.Millisecond
	// A ping waits behind the submissions before it, so they extend the timeout at this rate.
	minUploadBytesPerSecond = 1 << 20
	// maxQueuedBytes bounds the submissions that wait for the socket. The last one may exceed it.
	maxQueuedBytes = 32 << 20
)

// EventKind classifies an Event.
type EventKind uint8

const (
	// EventLeaderChanged reports that a new leader or a new connection is usable. Each earlier
	// submission may be lost, or may still be ordered.
	EventLeaderChanged EventKind = iota + 1
	// EventLeaderLost reports that Submit fails until the next EventLeaderChanged.
	EventLeaderLost
	// EventRejected reports that the submission with Event.ID will never be ordered.
	EventRejected
	// EventSpaceChanged reports that the same leader has changed the result of IsFull.
	EventSpaceChanged
)

// Event is a notification from a Client.
type Event struct {
	Kind EventKind
	// ID and Err are set for EventRejected. Err is ErrNoLeader or ErrOverloaded, or wraps ErrInvalid.
	ID  uint64
	Err error
}

// Config configures a Client. Every field except Now is required.
type Config struct {
	Endpoint *transport.Endpoint
	// Membership returns the newest known membership. The client follows changes of its log nodes.
	Membership func() *proof.Membership
	Logger     *slog.Logger
	// OnEvent receives events one at a time, in order. It may call Submit and must return promptly.
	OnEvent func(Event)
	// Now is the wall clock to report to the log nodes, which consult it when theirs disagree. If nil, none is reported.
	Now func() time.Time
}

// Client keeps a connection to every log node and sends submissions to the one that leads in the
// highest term. There is no positive acknowledgement: the caller finds its submission in the ledger.
// Between two changes of the leader, each submission is ordered in sequence or reported as
// EventRejected. A Client is safe for concurrent use.
type Client struct {
	config Config
	// eventMutex keeps events in the order of the changes that cause them. It is taken before mutex.
	eventMutex sync.Mutex
	// leaderStatus is nil without a leader.
	leaderStatus atomic.Pointer[Status]

	mutex      sync.Mutex
	leader     *session
	leaderTerm uint64
	// replayedHeight is 0 until ReportProgress. unreportedBytes were replayed since the leader was last pinged.
	replayedHeight  proof.Height
	unreportedBytes int
}

// session is one connection to a log node.
type session struct {
	conn   *transport.Conn
	wakeup chan struct{}
	// closeTimer closes conn if the log node stays silent.
	closeTimer *time.Timer
	// The remaining fields are guarded by Client.mutex.
	lastReceiveTime time.Time
	// uploadTime is the time allowed for the largest recent write. It applies until uploadEnd.
	uploadTime  time.Duration
	uploadEnd   time.Time
	queue       []request
	queuedBytes int
	// replayReport is the encoded report that has not been sent, or nil.
	replayReport []byte
}

type request struct {
	id      uint64
	content []byte
}

// New returns a Client, which connects during Run.
func New(config Config) *Client { return &Client{config: config} }

// Run maintains the connections until ctx ends, and returns ctx.Err().
func (client *Client) Run(ctx context.Context) error {
	var group PeerGroup
	defer group.Wait()
	ticker := time.NewTicker(membershipPollInterval)
	defer ticker.Stop()
	for {
		group.Update(ctx, client.config.Membership().LogNodes, func(ctx context.Context, peer proof.Node) {
			client.config.Endpoint.Maintain(ctx, peer, Service, client.runSession)
		})
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-ticker.C:
		}
	}
}

// HasLeader reports whether Submit has a destination.
func (client *Client) HasLeader() bool { return client.getLeaderSession() != nil }

// GetLeader returns the log node to which Submit sends, if there is one.
func (client *Client) GetLeader() (proof.Node, bool) {
	if leader := client.getLeaderSession(); leader != nil {
		return leader.conn.Peer(), true
	}
	return proof.Node{}, false
}

func (client *Client) getLeaderSession() *session {
	client.mutex.Lock()
	defer client.mutex.Unlock()
	return client.leader
}

// Submit queues an encoded submission for the leader without blocking, and keeps a reference to it.
// id identifies it in an EventRejected. After ErrNoLeader or ErrOverloaded nothing was sent.
func (client *Client) Submit(id uint64, encodedSubmission []byte) error {
	client.mutex.Lock()
	defer client.mutex.Unlock()
	leader := client.leader
	if leader == nil {
		return ErrNoLeader
	}
	if leader.queuedBytes >= maxQueuedBytes {
		return ErrOverloaded
	}
	leader.queue = append(leader.queue, request{id, encodedSubmission})
	leader.queuedBytes += len(encodedSubmission)
	leader.wakeWriter()
	return nil
}

// ReportProgress tells the leader that this node has replayed batch. The leader orders only a bounded
// amount ahead of the parties.
func (client *Client) ReportProgress(batch *proof.Batch) {
	client.mutex.Lock()
	defer client.mutex.Unlock()
	client.replayedHeight = batch.Header.Height
	hadMinimum := client.unreportedBytes >= admission.MinProgressReportBytes
	client.unreportedBytes += batch.CountBytes()
	isDue := client.unreportedBytes >= admission.ProgressReportBytes || !hadMinimum && client.unreportedBytes >= admission.MinProgressReportBytes
	if isDue && client.leader != nil {
		client.leader.wakeWriter()
	}
}

// ReportReplay sends report to the leader, if there is one. It does not block.
func (client *Client) ReportReplay(report admission.Report) {
	encoded := report.Encode()
	client.mutex.Lock()
	defer client.mutex.Unlock()
	if leader := client.leader; leader != nil && leader.conn.Revision() >= transport.RevisionFormat4 {
		leader.replayReport = encoded
		leader.wakeWriter()
	}
}

// ListThrottles returns the parties that the leader slows. It takes no lock, and the caller must not modify the list.
func (client *Client) ListThrottles() []admission.Throttle {
	if status := client.leaderStatus.Load(); status != nil {
		return status.Throttles
	}
	return nil
}

// IsFull reports whether the leader refuses transactions for lack of disk space. It takes no lock.
func (client *Client) IsFull() bool {
	status := client.leaderStatus.Load()
	return status != nil && status.IsFull
}

// FindThrottle returns the leader's limit on party, if there is one. It takes no lock.
func (client *Client) FindThrottle(party proof.PartyID) (admission.Throttle, bool) {
	for _, throttle := range client.ListThrottles() {
		if throttle.Party == party {
			return throttle, true
		}
	}
	return admission.Throttle{}, false
}

func (session *session) wakeWriter() {
	select {
	case session.wakeup <- struct{}{}:
	default:
	}
}

func (client *Client) runSession(ctx context.Context, conn *transport.Conn) error {
	current := &session{
		conn: conn, wakeup: make(chan struct{}, 1),
		closeTimer: time.AfterFunc(IdleTimeout, func() { conn.Close() }), lastReceiveTime: time.Now(),
	}
	defer current.closeTimer.Stop()
	ctx, cancel := context.WithCancel(ctx)
	var writer sync.WaitGroup
	writer.Go(func() { client.writeFrames(ctx, current) })
	err := client.readFrames(current)
	cancel()
	conn.Close()
	client.applyStatus(current, Status{})
	writer.Wait()
	return err
}

// writeFrames ignores errors until the flush: an error closes the connection, which ends readFrames.
func (client *Client) writeFrames(ctx context.Context, current *session) {
	var lastPing, lastClockReport time.Time
	var encodedID []byte
	timer := time.NewTimer(0)
	defer timer.Stop()
	for {
		select {
		case <-ctx.Done():
			return
		case <-timer.C:
		case <-current.wakeup:
		}
		client.mutex.Lock()
		queue, replayReport, pingInterval := current.queue, current.replayReport, followerPingInterval
		if uploadTime := time.Duration(current.queuedBytes) * time.Second / minUploadBytesPerSecond; uploadTime > current.uploadTime {
			current.uploadTime, current.uploadEnd = uploadTime, time.Now().Add(uploadTime)
			client.resetCloseTimer(current)
		}
		current.queue, current.queuedBytes, current.replayReport = nil, 0, nil
		var progress []byte
		if client.leader == current {
			if pingInterval = leaderPingInterval; client.unreportedBytes >= admission.MinProgressReportBytes {
				pingInterval = admission.ProgressReportInterval
			}
			// A report beside a submission costs the leader no packet, so it is sent early.
			isProgressDue := client.unreportedBytes >= admission.ProgressReportBytes || len(queue) > 0 && client.unreportedBytes >= admission.ProgressReportBytes/2
			if client.replayedHeight > 0 && (isProgressDue || time.Since(lastPing) >= pingInterval) {
				progress, client.unreportedBytes = canon.AppendUvarint(nil, client.replayedHeight), 0
				pingInterval = leaderPingInterval
			}
		}
		client.mutex.Unlock()

		if client.config.Now != nil && time.Since(lastClockReport) >= followerPingInterval {
			lastClockReport = time.Now()
			_ = current.conn.Buffer(KindClock, canon.AppendVarint(nil, proof.NewTimestamp(client.config.Now())))
		}
		if progress != nil || time.Since(lastPing) >= pingInterval {
			lastPing = time.Now()
			_ = current.conn.Buffer(KindPing, progress)
		}
		if replayReport != nil {
			_ = current.conn.Buffer(KindReplayReport, replayReport)
		}
		timer.Reset(pingInterval - time.Since(lastPing))
		for _, queued := range queue {
			encodedID = canon.AppendUvarint(encodedID[:0], queued.id)
			_ = current.conn.Buffer(KindSubmission, encodedID, queued.content)
		}
		if current.conn.Flush() != nil {
			return
		}
	}
}

// resetCloseTimer needs client.mutex.
func (client *Client) resetCloseTimer(current *session) {
	timeout := IdleTimeout
	if client.leader == current {
		timeout = leaderTimeout
	}
	current.closeTimer.Reset(timeout + current.uploadTime - time.Since(current.lastReceiveTime))
}

func (client *Client) readFrames(current *session) error {
	for {
		client.mutex.Lock()
		current.lastReceiveTime = time.Now()
		if current.lastReceiveTime.After(current.uploadEnd) {
			current.uploadTime = 0
		}
		client.resetCloseTimer(current)
		client.mutex.Unlock()
		kind, payload, err := current.conn.Receive(0)
		if err != nil {
			return err
		}
		switch kind {
		case KindStatus:
			status, err := decodeStatus(payload, current.conn.Revision())
			if err != nil {
				return err
			}
			client.applyStatus(current, status)
		case KindReply:
			reply, err := decodeReply(payload)
			if err != nil {
				return err
			}
			if reply.Code == CodeOrdered {
				return fmt.Errorf("unexpected positive reply to submission %d", reply.RequestID)
			}
			client.eventMutex.Lock()
			client.config.OnEvent(Event{Kind: EventRejected, ID: reply.RequestID, Err: reply.Err()})
			client.eventMutex.Unlock()
		default:
			return fmt.Errorf("unexpected frame kind=%d", kind)
		}
	}
}

func (client *Client) applyStatus(source *session, status Status) {
	client.eventMutex.Lock()
	defer client.eventMutex.Unlock()
	var kind EventKind
	client.mutex.Lock()
	switch {
	case status.IsLeader && (client.leader == nil || status.Term > client.leaderTerm):
		client.leader, client.leaderTerm, kind = source, status.Term, EventLeaderChanged
		// Until a leader has a report, nothing limits how far it orders ahead of replay.
		client.unreportedBytes = admission.ProgressReportBytes
		source.wakeWriter()
	case !status.IsLeader && client.leader == source:
		client.leader, kind = nil, EventLeaderLost
		client.leaderStatus.Store(nil)
	case client.leader == source && status.IsFull != client.IsFull():
		kind = EventSpaceChanged
	}
	if client.leader == source {
		client.leaderStatus.Store(&status)
	}
	client.mutex.Unlock()
	if kind != 0 {
		client.config.Logger.Info("log leadership changed",
			"log_node", source.conn.Peer().Name, "is_leader", status.IsLeader, "is_full", status.IsFull, "term", status.Term)
		client.config.OnEvent(Event{Kind: kind})
	}
}
