package integrity

import (
	"context"
	"sync"
	"sync/atomic"

	"github.com/vinterhall/vinterdb/internal/network/relay"
	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

// SurveyBranches is relay.SurveyCheckpoints that also finds the highest checkpoint of nodes that lack the endpoint's
// key, which keyProof proves. A checkpoint counts if the log nodes of signing, or successors that its quorum approved, signed it.
func SurveyBranches(ctx context.Context, endpoint *transport.Endpoint, keyProof proof.KeyChanges, signing *proof.Membership) relay.Survey {
	comparisonContext, cancel := context.WithTimeout(ctx, 2*roundTimeout)
	defer cancel()
	var mutex sync.Mutex
	var polls sync.WaitGroup
	heads := map[proof.Node]proof.LogHead{}
	for peer := range endpoint.Membership().Nodes() {
		polls.Go(func() {
			checkpoint, _, err := fetchCheckpointProof(comparisonContext, endpoint, peer, keyProof)
			if err != nil || checkpoint == nil {
				return
			}
			if extended, err := signing.Extend(checkpoint.KeyChanges); checkpoint.Verify(signing) == nil || err == nil && checkpoint.Verify(extended) == nil {
				mutex.Lock()
				defer mutex.Unlock()
				heads[peer] = checkpoint.LogHead
			}
		})
	}
	// Nodes of a release without comparisons answer only this survey.
	survey := relay.SurveyCheckpoints(ctx, endpoint, signing)
	polls.Wait()
	for peer, head := range heads {
		if head.Height > survey.Highest.Height {
			survey.Highest, survey.Holder = head, peer
		}
	}
	return survey
}

// IsRecoveryFollowed reports whether a reachable party node accepts the endpoint's key, and has a checkpoint of the epoch
// that a recovery started. The endpoint's membership must be the result of that recovery.
func IsRecoveryFollowed(ctx context.Context, endpoint *transport.Endpoint, trust *proof.Trust) bool {
	comparisonContext, cancel := context.WithTimeout(ctx, 2*roundTimeout)
	defer cancel()
	recovered := endpoint.Membership()
	var isFollowed atomic.Bool
	var polls sync.WaitGroup
	for peer := range recovered.Nodes() {
		polls.Go(func() {
			// A rebuilt log node has checkpoints even if the recovery was never submitted.
			checkpoint, isPartyNode, err := fetchCheckpointProof(comparisonContext, endpoint, peer, nil)
			if err != nil || checkpoint == nil || !isPartyNode || checkpoint.Epoch != recovered.Epoch {
				return
			}
			signing, err := trust.ResolveKeys(checkpoint.KeyChanges)
			if err != nil || !signing.HasQuorumHash(recovered.GetQuorumHash()) || checkpoint.Verify(signing) != nil {
				return
			}
			// Unlike a comparison, the relay service refuses a key that was retired after the recovery.
			if endpoint.CallAnyKey(comparisonContext, peer, relay.ServiceName, func(context.Context, *transport.Conn) error { return nil }) == nil {
				isFollowed.Store(true)
			}
		})
	}
	// Nodes of a release without comparisons answer only this survey.
	survey := relay.SurveyCheckpoints(ctx, endpoint, recovered)
	polls.Wait()
	return isFollowed.Load() || survey.PartyCount > 0
}

// isPartyNodeKey reports whether publicKey is a party node's in membership, extended by the encoded keyProof.
func isPartyNodeKey(membership *proof.Membership, keyProof []byte, publicKey proof.PublicKey) bool {
	reader := canon.NewReader(keyProof)
	changes := readKeyChanges(&reader)
	if reader.Finish() != nil {
		return false
	}
	extended, err := membership.Extend(changes)
	if err != nil {
		return false
	}
	member, found := extended.FindNodeByKey(publicKey)
	return found && member.Role != proof.RoleLog
}

// fetchCheckpointProof runs the first two rounds of a comparison as a node without a ledger. The checkpoint is unverified.
// isPartyNode is set if the peer proved that its key is a party node's.
func fetchCheckpointProof(ctx context.Context, endpoint *transport.Endpoint, peer proof.Node, keyProof proof.KeyChanges) (_ *proof.CheckpointProof, isPartyNode bool, _ error) {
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
		isPartyNode = isPartyNodeKey(endpoint.Membership(), replies[0], conn.Peer().PublicKey)
		return session.acceptHead(new(canon.NewReader(replies[1])))
	})
	return session.peerCheckpoint, isPartyNode, err
}
