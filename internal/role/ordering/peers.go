package ordering

import (
	"context"
	"encoding/json"
	"fmt"
	"os"
	"sync"

	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/network/logclient"
	"github.com/vinterhall/vinterdb/internal/network/node"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/internal/role/ordering/consensus"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	// peerService carries consensus messages from the dialer to the listener, which answers each
	// KindClock frame with an empty one. Both sides thus notice a dead link. The suffix is the version.
	peerService = "raft/1"
	peerTimeout = 3 * consensus.ClockInterval
	// peerQueueLength bounds the messages that wait for one socket. Raft's flow control bounds their bytes.
	peerQueueLength = 1024
)

// peerLinks holds the outbound connections to the other log nodes.
type peerLinks struct {
	ctx      context.Context
	endpoint *transport.Endpoint
	group    logclient.PeerGroup
	// queues maps the NodeID of each connected peer to a chan consensus.Message.
	queues sync.Map
}

func newPeerLinks(ctx context.Context, endpoint *transport.Endpoint) *peerLinks {
	return &peerLinks{ctx: ctx, endpoint: endpoint}
}

// findPredecessors reads consensus.Config.Predecessors from the node's membership file.
func findPredecessors(runtime *node.Runtime) ([]proof.Node, error) {
	if runtime.InitialMembership.Sequence == 0 {
		return nil, nil
	}
	var file nodeconfig.MembershipFile
	content, err := os.ReadFile(runtime.Config.GetMembershipPath())
	if err != nil {
		return nil, err
	}
	if err := json.Unmarshal(content, &file); err != nil {
		return nil, err
	}
	for index, change := range file.Changes {
		if replacement := change.Action.ReplaceLogNode; replacement != nil && replacement.Added.ID == runtime.Self.ID {
			before, err := nodeconfig.ApplyChanges(runtime.Genesis, file.Changes[:index])
			if err != nil {
				return nil, err
			}
			return before.LogNodes, nil
		}
	}
	return nil, nil
}

func (service *logNode) SetPeers(peers []proof.Node) {
	links := service.links
	links.endpoint.SetExtraPeers(peers)
	links.group.Update(links.ctx, peers, func(ctx context.Context, peer proof.Node) {
		links.endpoint.Maintain(ctx, peer, peerService, links.sendMessages)
	})
}

// Send drops message if the peer is not connected or does not keep up.
func (service *logNode) Send(destination proof.NodeID, message consensus.Message) {
	if queue, isConnected := service.links.queues.Load(destination); isConnected {
		select {
		case queue.(chan consensus.Message) <- message:
		default:
		}
	}
}

func (links *peerLinks) sendMessages(ctx context.Context, conn *transport.Conn) error {
	queue := make(chan consensus.Message, peerQueueLength)
	links.queues.Store(conn.Peer().ID, queue)
	defer links.queues.CompareAndDelete(conn.Peer().ID, queue)
	group, ctx := errgroup.WithContext(ctx)
	group.Go(func() error {
		for {
			if _, _, err := conn.Receive(peerTimeout); err != nil {
				return err
			}
		}
	})
	// A failed write closes conn, which ends the goroutine above and with it ctx.
	for {
		select {
		case <-ctx.Done():
			return group.Wait()
		case message := <-queue:
			kind, parts := message.Encode()
			if conn.Buffer(kind, parts...) == nil && len(queue) == 0 {
				_ = conn.Flush()
			}
		}
	}
}

func (service *logNode) servePeer(_ context.Context, conn *transport.Conn) error {
	peer := conn.Peer()
	if peer.Role != proof.RoleLog {
		return fmt.Errorf("node %s has role %s, expected %s", peer.Name, peer.Role, proof.RoleLog)
	}
	defer service.update(func(core *consensus.Node) { core.HandleDisconnect(peer.ID) })
	for {
		kind, payload, err := conn.Receive(peerTimeout)
		if err != nil {
			return err
		}
		message, err := consensus.DecodeMessage(kind, payload)
		if err != nil {
			service.runtime.Logger.Warn("closing a connection from a log node", "peer", peer.Name, "error", err)
			service.update(func(core *consensus.Node) { core.HandleDecodeError(err) })
			return err
		}
		service.update(func(core *consensus.Node) { core.HandleMessage(peer.ID, message) })
		if kind == consensus.KindClock {
			if err := conn.Send(kind); err != nil {
				return err
			}
		}
	}
}
