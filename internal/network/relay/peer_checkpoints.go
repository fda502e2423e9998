package relay

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/proof"
)

const checkpointQueryTimeout = maxPollDuration + 3*time.Second

// PeerCheckpoints is what the reachable nodes have of the log.
type PeerCheckpoints struct {
	// Highest is the highest authentic checkpoint, or the zero value, and Holder a node that has it.
	Highest proof.LogHead
	Holder  proof.Node
	// PartyCount is the number of parties of which a node answered with its known key and an authentic checkpoint.
	PartyCount int
}

// AddHead takes the head of an authentic checkpoint of holder, or nil.
func (checkpoints *PeerCheckpoints) AddHead(holder proof.Node, head *proof.LogHead) {
	if head != nil && head.Height > checkpoints.Highest.Height {
		checkpoints.Highest, checkpoints.Holder = *head, holder
	}
}

// QueryCheckpoints asks every node of the endpoint's membership for its checkpoint. A checkpoint is authentic if the
// log keys of one of memberships signed it, so no party can overstate its height.
func QueryCheckpoints(ctx context.Context, endpoint *transport.Endpoint, memberships ...*proof.Membership) (checkpoints PeerCheckpoints) {
	ctx, cancel := context.WithTimeout(ctx, checkpointQueryTimeout)
	defer cancel()
	type reply struct {
		head           *proof.LogHead
		hasExpectedKey bool
	}
	peers, parties := slices.Collect(endpoint.Membership().Nodes()), map[proof.PartyID]bool{}
	replies := transport.QueryPeers(peers, func(peer proof.Node) reply {
		checkpoint, hasExpectedKey, err := fetchCheckpoint(ctx, endpoint, peer)
		if err != nil || checkpoint == nil || !slices.ContainsFunc(memberships, func(membership *proof.Membership) bool { return checkpoint.Verify(membership) == nil }) {
			return reply{}
		}
		return reply{&checkpoint.LogHead, hasExpectedKey}
	})
	for index, peer := range peers {
		if replies[index].hasExpectedKey && peer.Role != proof.RoleLog {
			parties[peer.Party] = true
		}
		checkpoints.AddHead(peer, replies[index].head)
	}
	checkpoints.PartyCount = len(parties)
	return checkpoints
}

func fetchCheckpoint(ctx context.Context, endpoint *transport.Endpoint, peer proof.Node) (_ *proof.Checkpoint, hasExpectedKey bool, _ error) {
	// A party can have rotated its keys in the batches that the caller lacks. A log node keeps its key, and may need a tunnel.
	call := endpoint.CallAnyKey
	if peer.Role == proof.RoleLog {
		call = endpoint.Call
	}
	var reply status
	err := call(ctx, peer, ServiceName, func(_ context.Context, conn *transport.Conn) error {
		hasExpectedKey = conn.Peer().PublicKey == peer.PublicKey
		if err := conn.Send(framePoll, poll{prefix: unknownPrefix}.encode()); err != nil {
			return err
		}
		kind, payload, err := conn.Receive(checkpointQueryTimeout)
		if err != nil {
			return err
		}
		if kind != frameStatus {
			return fmt.Errorf("relay frame kind=%d, expected %d", kind, frameStatus)
		}
		reply, err = decodeStatus(payload)
		return err
	})
	return reply.checkpoint, hasExpectedKey, err
}
