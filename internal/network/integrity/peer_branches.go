package integrity

import (
	"context"
	"slices"
	"sync"

	"github.com/vinterhall/vinterdb/internal/network/relay"
	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

// QueryBranches is relay.QueryCheckpoints that also finds the highest checkpoint of nodes that lack the endpoint's
// key, which keyProof proves. A checkpoint counts if the log nodes of signing, or successors that its quorum approved, signed it.
func QueryBranches(ctx context.Context, endpoint *transport.Endpoint, keyProof proof.KeyChanges, signing *proof.Membership) relay.PeerCheckpoints {
	comparisonContext, cancel := context.WithTimeout(ctx, 2*roundTimeout)
	defer cancel()
	var checkpoints relay.PeerCheckpoints
	var plainQuery sync.WaitGroup
	// A log node that needs a tunnel answers only this query.
	plainQuery.Go(func() { checkpoints = relay.QueryCheckpoints(ctx, endpoint, signing) })
	peers := slices.Collect(endpoint.Membership().Nodes())
	heads := transport.QueryPeers(peers, func(peer proof.Node) *proof.LogHead {
		checkpoint, err := fetchCheckpointProof(comparisonContext, endpoint, peer, keyProof)
		if err != nil || checkpoint == nil {
			return nil
		}
		if extended, err := signing.Extend(checkpoint.KeyChanges); checkpoint.Verify(signing) == nil || err == nil && checkpoint.Verify(extended) == nil {
			return &checkpoint.LogHead
		}
		return nil
	})
	plainQuery.Wait()
	for index, peer := range peers {
		checkpoints.AddHead(peer, heads[index])
	}
	return checkpoints
}

// fetchCheckpointProof runs the first two rounds of a comparison as a node without a ledger. The checkpoint is unverified.
func fetchCheckpointProof(ctx context.Context, endpoint *transport.Endpoint, peer proof.Node, keyProof proof.KeyChanges) (*proof.CheckpointProof, error) {
	session := &comparison{Comparer: &Comparer{}}
	err := endpoint.CallOpen(ctx, peer, comparisonService, func(_ context.Context, conn *transport.Conn) (err error) {
		session.conn = conn
		var replies [2][]byte
		for index, request := range [][]byte{appendKeyChanges(nil, keyProof), session.encodeHead()} {
			if err = conn.Send(comparisonFrame, request); err != nil {
				return err
			}
			if _, replies[index], err = conn.Receive(roundTimeout); err != nil {
				return err
			}
		}
		return session.acceptHead(new(canon.NewReader(replies[1])))
	})
	return session.peerCheckpoint, err
}
