package ordering

import (
	"context"
	"fmt"
	"sync"
	"time"

	"go.etcd.io/raft/v3/raftpb"
	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/network/committrace"
	"github.com/vinterhall/vinterdb/internal/network/logclient"
	"github.com/vinterhall/vinterdb/internal/network/node"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/internal/network/relay"
	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/internal/role/ordering/consensus"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	// peerService carries consensus messages from the dialer to the listener, which answers each
	// KindClock frame with an empty one. Both sides thus notice a dead link. The suffix is the version.
	peerService = "raft/1"
	// kindPath holds a path of package committrace, ahead of the message with its batch. It requires transport.RevisionFormat4.
	kindPath    byte = 0xff
	peerTimeout      = 3 * consensus.ClockInterval
	// peerQueueLength bounds the messages that wait for one socket. Raft's flow control bounds their bytes.
	peerQueueLength = 1024
	// minLargeAppendBytes is the size from which an append can take longer than the interval between heartbeats.
	minLargeAppendBytes = 256 << 10

	successorQueryInterval = 3 * time.Second
)

// peerLinks holds the outbound connections to the other log nodes.
type peerLinks struct {
	ctx      context.Context
	endpoint *transport.Endpoint
	trace    *committrace.Trace
	group    logclient.PeerGroup
	// peers is the last argument of SetPeers. logNode.mutex guards it.
	peers []proof.Node
	// connected maps the NodeID of each connected peer to its *peerLink.
	connected sync.Map
}

// findPredecessors derives consensus.Config.Predecessors from the changes that added the node.
func findPredecessors(runtime *node.Runtime) ([]proof.Node, error) {
	for index, change := range runtime.InitialChanges {
		if replacement := change.Action.ReplaceLogNode; replacement != nil && replacement.Added.ID == runtime.Self.ID {
			before, err := nodeconfig.ApplyChanges(runtime.Genesis, runtime.InitialChanges[:index])
			if err != nil {
				return nil, err
			}
			return before.LogNodes, nil
		}
	}
	return nil, nil
}

// runSuccessorQueries finds the current log nodes while this one has no leader. An old log may name only retired ones.
func (service *logNode) runSuccessorQueries(ctx context.Context) error {
	for {
		if err := notify.Sleep(ctx, successorQueryInterval); err != nil {
			return err
		}
		if service.status.Load().Leader != 0 {
			continue
		}
		if successor := relay.FindNewestSuccessor(ctx, service.runtime.Endpoint, service.runtime.Logger); successor != nil {
			service.update(func(core *consensus.Node) { core.SetSuccessor(successor) })
		}
	}
}

func (service *logNode) SetPeers(peers []proof.Node) {
	links := service.links
	links.peers = peers
	links.endpoint.SetExtraPeers(peers)
	links.group.Update(links.ctx, peers, func(ctx context.Context, peer proof.Node) {
		links.endpoint.Maintain(ctx, peer, peerService, links.runLink)
	})
}

// peerLink holds the queues of the two connections to one peer. Heartbeats and shared signatures have their own,
// because a heartbeat that waited behind a large batch would end the leader's term.
type peerLink struct {
	messages, heartbeats chan consensus.Message
	// lastAppend identifies the last large append, which may be in transit until lastAppendDeadline. Only Send uses them.
	lastAppend         appendID
	lastAppendDeadline time.Time
	lastClockCopyTime  time.Time
}

type appendID struct{ term, previousIndex uint64 }

// Send drops message if the peer is not connected or does not keep up.
func (service *logNode) Send(destination proof.NodeID, message consensus.Message) {
	if link, isConnected := service.links.connected.Load(destination); isConnected {
		link.(*peerLink).enqueueMessage(message, time.Now())
	}
}

func (link *peerLink) enqueueMessage(message consensus.Message, now time.Time) {
	switch envelope, isRaft := message.(*consensus.RaftMessage); {
	case !isRaft:
		if kind, _ := message.Encode(); kind == consensus.KindShare {
			offerMessage(link.heartbeats, message)
			return
		} else if kind == consensus.KindClock {
			offerMessage(link.heartbeats, message)
			// The other connection needs a copy only to stay alive.
			if now.Sub(link.lastClockCopyTime) < consensus.ClockInterval/2 {
				return
			}
			link.lastClockCopyTime = now
		}
		offerMessage(link.messages, message)
	case envelope.Type == raftpb.MsgHeartbeat:
		offerMessage(link.heartbeats, message)
	case envelope.CountBatchBytes() < minLargeAppendBytes:
		offerMessage(link.messages, message)
	default:
		// While Raft probes a follower, it repeats its append at each answer to a heartbeat.
		id := appendID{envelope.Term, envelope.Index}
		if isRepeated := id == link.lastAppend && now.Before(link.lastAppendDeadline); !isRepeated && offerMessage(link.messages, message) {
			link.lastAppend, link.lastAppendDeadline = id, now.Add(consensus.GetMaxTransferTime(envelope.CountBatchBytes()))
		}
	}
}

func offerMessage(queue chan<- consensus.Message, message consensus.Message) (isQueued bool) {
	select {
	case queue <- message:
		return true
	default:
		return false
	}
}

// runLink adds the connection for heartbeats to conn. A failure of either one closes both.
func (links *peerLinks) runLink(ctx context.Context, conn *transport.Conn) error {
	return links.endpoint.Call(ctx, conn.Peer(), peerService, func(ctx context.Context, heartbeatConn *transport.Conn) error {
		link := &peerLink{messages: make(chan consensus.Message, peerQueueLength), heartbeats: make(chan consensus.Message, peerQueueLength)}
		links.connected.Store(conn.Peer().ID, link)
		defer links.connected.CompareAndDelete(conn.Peer().ID, link)
		group, ctx := errgroup.WithContext(ctx)
		links.startSender(ctx, group, heartbeatConn, link.heartbeats, peerTimeout)
		// Its answers wait for the batches before them.
		links.startSender(ctx, group, conn, link.messages, peerTimeout+consensus.GetMaxTransferTime(links.endpoint.Membership().Limits.MaxBatchBytes))
		return group.Wait()
	})
}

// startSender sends the messages of queue until ctx ends or the peer gives no answer for timeout.
func (links *peerLinks) startSender(ctx context.Context, group *errgroup.Group, conn *transport.Conn, queue <-chan consensus.Message, timeout time.Duration) {
	context.AfterFunc(ctx, func() { conn.Close() })
	group.Go(func() error {
		for {
			if _, _, err := conn.Receive(timeout); err != nil {
				return err
			}
		}
	})
	// A failed write closes conn, which ends the goroutine above and with it ctx.
	group.Go(func() error {
		for {
			select {
			case <-ctx.Done():
				return ctx.Err()
			case message := <-queue:
				if links.bufferMessage(conn, message) == nil && len(queue) == 0 {
					_ = conn.Flush()
				}
			}
		}
	})
}

// bufferMessage omits what the peer's release cannot read. It precedes batches with their paths.
func (links *peerLinks) bufferMessage(conn *transport.Conn, message consensus.Message) error {
	kind, parts := message.Encode()
	isCurrentRelease := conn.Revision() >= transport.RevisionFormat4
	if kind == consensus.KindShare && !isCurrentRelease {
		return nil
	}
	if envelope, isRaft := message.(*consensus.RaftMessage); isRaft && isCurrentRelease {
		for offset := range uint64(envelope.CountBatches()) {
			if path := links.trace.EncodePath(proof.Height(envelope.Index+1+offset), committrace.Distribute); path != nil {
				_ = conn.Buffer(kindPath, path) // The next call returns the error.
			}
		}
	}
	return conn.Buffer(kind, parts...)
}

func (service *logNode) servePeer(_ context.Context, conn *transport.Conn) error {
	peer := conn.Peer()
	if peer.Role != proof.RoleLog {
		return fmt.Errorf("node %s has role %s, expected %s", peer.Name, peer.Role, proof.RoleLog)
	}
	defer service.update(func(core *consensus.Node) { core.HandleDisconnect(peer.ID) })
	var delays committrace.Link
	for {
		kind, payload, err := conn.Receive(peerTimeout)
		if err != nil {
			return err
		}
		if kind == kindPath {
			if err := service.runtime.CommitTrace.ReceivePath(&delays, payload, committrace.Distribute); err != nil {
				return err
			}
			continue
		}
		message, err := consensus.DecodeMessage(kind, payload)
		if err != nil {
			service.runtime.Logger.Warn("closing a connection from a log node", "peer", peer.Name, "error", err)
			service.update(func(core *consensus.Node) { core.HandleDecodeError(err) })
			return err
		}
		if service.agreement.isFinal() {
			service.update(func(core *consensus.Node) { core.HandleMessage(peer.ID, message) })
		}
		if kind == consensus.KindClock {
			if err := conn.Send(kind); err != nil {
				return err
			}
		}
	}
}
