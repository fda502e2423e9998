package sibling

import (
	"context"
	"fmt"
	"log/slog"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vinterhall/vinterdb/internal/notify"
	"github.com/vinterhall/vinterdb/internal/transport"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

const (
	serviceName  = "sibling/1"
	pollInterval = 25 * time.Millisecond
	// A marked node attaches itself at most once per attachInterval. If it cannot reach a sibling, the
	// next commit there will be slow and mark it again, so it waits for disconnectedAttachInterval.
	attachInterval             = 2 * time.Second
	disconnectedAttachInterval = 30 * time.Second
	// maxEarlyAcknowledgedBytes bounds the batch, and so the replay, for which a read may have to wait.
	maxEarlyAcknowledgedBytes = 2 << 10
)

// Config connects a Group to its replica node.
type Config struct {
	Self     proof.Node
	Endpoint *transport.Endpoint
	// WriteMark commits a mark through the ledger. The Group retries after an error.
	WriteMark func(ctx context.Context, node proof.NodeID, mark Mark) error
	// IsCaughtUp reports whether this node could serve reads without waiting if it were attached.
	IsCaughtUp func() bool
	Logger     *slog.Logger
}

// Group is one replica node's link to its siblings. It is safe for concurrent use.
type Group struct {
	config Config
	// changed wakes the goroutines of Run when they may have work.
	changed      notify.Signal
	batchApplied notify.Signal
	isStarved    atomic.Bool
	// acknowledgedHeight is appliedHeight or the height after it. It is written under mutex.
	acknowledgedHeight atomic.Uint64

	mutex         sync.Mutex
	gate          gate
	ownMark       Mark
	appliedHeight proof.Height
	links         map[proof.NodeID]*link
}

// link sends acknowledgements to one sibling.
type link struct {
	peer proof.Node
	// acknowledgementDue has a capacity of 1.
	acknowledgementDue chan struct{}
	isConnected        bool
	stop               context.CancelFunc // nil until Run starts the link
}

// NewGroup returns a Group without siblings. Call SetMembers before the first Hold.
func NewGroup(config Config) *Group {
	group := &Group{config: config, gate: gate{siblings: map[proof.NodeID]*progress{}}, links: map[proof.NodeID]*link{}}
	config.Endpoint.Handle(serviceName, group.receiveAcknowledgements)
	return group
}

// SetMembers reports the party's replica nodes and their marks at the newest applied height. The
// caller reports every change, before it calls Hold for that height.
func (group *Group) SetMembers(replicas []proof.Node, marks map[proof.NodeID]Mark) {
	group.mutex.Lock()
	defer group.mutex.Unlock()
	defer group.changed.Broadcast()
	now := time.Now()
	group.ownMark = marks[group.config.Self.ID]
	for id, existing := range group.links {
		if !slices.Contains(replicas, existing.peer) {
			// A removed node gets no more heartbeats, so it serves no unlabeled read after Window.
			group.gate.setMark(id, Detached, now)
			delete(group.links, id)
			if existing.stop != nil {
				existing.stop()
			}
		}
	}
	for _, replica := range replicas {
		if replica.ID == group.config.Self.ID {
			continue
		}
		group.gate.setMark(replica.ID, marks[replica.ID], now)
		if group.links[replica.ID] == nil {
			group.links[replica.ID] = &link{peer: replica, acknowledgementDue: make(chan struct{}, 1)}
		}
	}
}

// ObserveApplied acknowledges batch, which reads now see, to the siblings that have transactions in it.
func (group *Group) ObserveApplied(batch *proof.Batch) {
	group.mutex.Lock()
	defer group.mutex.Unlock()
	group.batchApplied.Broadcast()
	if group.appliedHeight = batch.Header.Height; group.appliedHeight > group.GetAcknowledgedHeight() {
		group.acknowledgeBatch(batch)
	}
}

// ObserveRelayed acknowledges a checkpointed batch before its replay, if it is small and the next to be applied.
// The acknowledgement then travels while the origin replays.
func (group *Group) ObserveRelayed(batch *proof.Batch) {
	if len(batch.Encoded) > maxEarlyAcknowledgedBytes {
		return
	}
	group.mutex.Lock()
	defer group.mutex.Unlock()
	isAwaited := false
	for index := range batch.Submissions {
		submission := &batch.Submissions[index]
		// A transaction without a user may be the step of a schema job, which is small but takes long.
		if slices.ContainsFunc(submission.Transactions, func(transaction proof.Transaction) bool { return transaction.User == "" }) {
			return
		}
		isAwaited = isAwaited || group.links[submission.Node] != nil
	}
	if isAwaited && batch.Header.Height == group.appliedHeight+1 {
		group.acknowledgeBatch(batch)
	}
}

// GetAcknowledgedHeight returns the height that an unlabeled read which begins now must see. It takes no lock.
func (group *Group) GetAcknowledgedHeight() proof.Height {
	return proof.Height(group.acknowledgedHeight.Load())
}

func (group *Group) acknowledgeBatch(batch *proof.Batch) {
	group.acknowledgedHeight.Store(uint64(batch.Header.Height))
	for index := range batch.Submissions {
		submission := &batch.Submissions[index]
		if origin := group.links[submission.Node]; origin != nil && len(submission.Transactions) > 0 {
			select {
			case origin.acknowledgementDue <- struct{}{}:
			default:
			}
		}
	}
}

// Hold calls release, which must not block, once the commits at the just applied height may be answered.
func (group *Group) Hold(height proof.Height, release func()) {
	group.mutex.Lock()
	defer group.mutex.Unlock()
	now := time.Now()
	group.gate.held = append(group.gate.held, heldBatch{height, now, release})
	if group.gate.releaseDue(now); len(group.gate.held) > 0 {
		group.changed.Broadcast()
	}
}

// WaitForRelease is Hold for any applied height. Siblings acknowledge only to a batch's origins, so
// it can take Window, but only once for all heights that are applied when it starts.
func (group *Group) WaitForRelease(ctx context.Context, height proof.Height) error {
	group.mutex.Lock()
	appliedHeight, start := group.appliedHeight, time.Now()
	group.mutex.Unlock()
	for {
		group.mutex.Lock()
		now := time.Now()
		if now.Sub(start) > Window {
			group.gate.expiredHeight = max(group.gate.expiredHeight, appliedHeight)
		}
		isDue := group.gate.isDue(heldBatch{height: height, appliedTime: start}, now)
		group.mutex.Unlock()
		if isDue {
			return nil
		}
		select {
		case <-ctx.Done():
			return ctx.Err()
		case <-time.After(pollInterval):
		}
	}
}

// Run maintains the connections, timeouts and marks until ctx ends.
func (group *Group) Run(ctx context.Context) error {
	var workers sync.WaitGroup
	defer workers.Wait()
	workers.Go(func() { group.detectStarvation(ctx) })
	lastWriteTimes := map[proof.NodeID]time.Time{}
	writeMark := func(node proof.NodeID, mark Mark, minimumInterval time.Duration) {
		if time.Since(lastWriteTimes[node]) >= minimumInterval {
			lastWriteTimes[node] = time.Now()
			// After a failure the need for the mark remains, and a later iteration writes it again.
			workers.Go(func() { _ = group.config.WriteMark(ctx, node, mark) })
		}
	}
	for {
		changed := group.changed.Changed()
		isCaughtUp := group.config.IsCaughtUp()
		group.mutex.Lock()
		group.startLinks(ctx, &workers)
		for _, node := range group.gate.listLateSiblings(time.Now()) {
			writeMark(node, Detached, Window)
		}
		group.gate.releaseDue(time.Now())
		needsDetachment := group.IsStarved() && len(group.links) > 0
		if group.ownMark == Attached && needsDetachment {
			writeMark(group.config.Self.ID, Detached, attachInterval)
		} else if group.ownMark != Attached && isCaughtUp && !needsDetachment {
			writeMark(group.config.Self.ID, Attached, group.getAttachInterval())
		}
		var tick <-chan time.Time
		if len(group.gate.held) > 0 || group.ownMark != Attached || needsDetachment {
			tick, changed = time.After(pollInterval), nil
		}
		group.mutex.Unlock()
		select {
		case <-ctx.Done():
			return nil
		case <-changed:
		case <-tick:
		}
	}
}

func (group *Group) getAttachInterval() time.Duration {
	for id, sibling := range group.links {
		if !sibling.isConnected && group.gate.siblings[id].mark == Attached {
			return disconnectedAttachInterval
		}
	}
	return attachInterval
}

func (group *Group) startLinks(ctx context.Context, workers *sync.WaitGroup) {
	for _, sibling := range group.links {
		if sibling.stop != nil {
			continue
		}
		linkContext, stop := context.WithCancel(ctx)
		sibling.stop = stop
		workers.Go(func() {
			group.config.Endpoint.Maintain(linkContext, sibling.peer, serviceName, func(ctx context.Context, conn *transport.Conn) error {
				return group.sendAcknowledgements(ctx, conn, sibling)
			})
		})
	}
}

func (group *Group) sendAcknowledgements(ctx context.Context, conn *transport.Conn, sibling *link) error {
	setConnected := func(isConnected bool) proof.Height {
		group.mutex.Lock()
		defer group.mutex.Unlock()
		sibling.isConnected = isConnected
		group.gate.siblings[sibling.peer.ID].hasLostConnection = !isConnected
		return group.GetAcknowledgedHeight()
	}
	defer setConnected(false)
	// The sibling sends nothing, so Receive returns when it closes the connection, for example to restart.
	closed := make(chan error, 1)
	go func() {
		_, _, err := conn.Receive(0)
		closed <- err
	}()
	for {
		if err := conn.Send(0, canon.AppendUvarint(nil, setConnected(true))); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return nil
		case err := <-closed:
			return err
		case <-sibling.acknowledgementDue:
		}
	}
}

func (group *Group) receiveAcknowledgements(_ context.Context, conn *transport.Conn) error {
	if conn.Peer().Party != group.config.Self.Party {
		return fmt.Errorf("node %s belongs to another party", conn.Peer().Name)
	}
	for {
		_, payload, err := conn.Receive(0)
		if err != nil {
			return err
		}
		reader := canon.NewReader(payload)
		height := proof.Height(reader.ReadUvarint())
		if err := reader.Finish(); err != nil {
			return err
		}
		group.mutex.Lock()
		group.gate.acknowledge(conn.Peer().ID, height)
		group.gate.releaseDue(time.Now())
		group.mutex.Unlock()
	}
}
