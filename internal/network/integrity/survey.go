package integrity

import (
	"context"
	"errors"
	"maps"
	"slices"
	"sync"

	"github.com/vinterhall/vinterdb/internal/network/relay"
	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

// SurveyBranches is relay.SurveyCheckpoints that also covers nodes that lack the endpoint's key, which keyProof proves, and
// nodes whose key changes the endpoint lacks. A checkpoint counts if the log nodes of one of memberships, or successors
// that its quorum approved, signed it.
func SurveyBranches(ctx context.Context, endpoint *transport.Endpoint, keyProof proof.KeyChanges, memberships ...*proof.Membership) relay.Survey {
	comparisonContext, cancel := context.WithTimeout(ctx, 2*roundTimeout)
	defer cancel()
	var mutex sync.Mutex
	var polls sync.WaitGroup
	heads, parties := map[proof.Node]proof.LogHead{}, map[proof.PartyID]bool{}
	for peer := range endpoint.Membership().Nodes() {
		polls.Go(func() {
			reply, err := fetchSurveyReply(comparisonContext, endpoint, peer, keyProof)
			if err != nil || reply.checkpoint == nil || !slices.ContainsFunc(memberships, reply.isSignedUnder) {
				return
			}
			sender, isAuthorized := findApprovedNode(endpoint.Membership(), reply.keyProof, reply.publicKey)
			mutex.Lock()
			defer mutex.Unlock()
			heads[peer] = reply.checkpoint.LogHead
			if isAuthorized && sender.Role != proof.RoleLog {
				parties[sender.Party] = true
			}
		})
	}
	// Nodes of a release without comparisons answer only this survey.
	survey := relay.SurveyCheckpoints(ctx, endpoint, memberships...)
	polls.Wait()
	maps.Copy(survey.Parties, parties)
	for peer, head := range heads {
		if head.Height > survey.Highest.Height {
			survey.Highest, survey.Holder = head, peer
		}
	}
	return survey
}

// surveyReply is a peer's answer. The connection authenticates only publicKey.
type surveyReply struct {
	publicKey proof.PublicKey
	keyProof  proof.KeyChanges
	// checkpoint is nil if the peer has none.
	checkpoint *proof.CheckpointProof
}

func (reply surveyReply) isSignedUnder(membership *proof.Membership) bool {
	extended, err := membership.Extend(reply.checkpoint.KeyChanges)
	return reply.checkpoint.Verify(membership) == nil || err == nil && reply.checkpoint.Verify(extended) == nil
}

// fetchSurveyReply runs the first two rounds of a comparison as a node without a ledger.
func fetchSurveyReply(ctx context.Context, endpoint *transport.Endpoint, peer proof.Node, keyProof proof.KeyChanges) (reply surveyReply, err error) {
	session := &comparison{Comparer: &Comparer{}}
	err = endpoint.CallOpen(ctx, peer, comparisonService, func(_ context.Context, conn *transport.Conn) error {
		session.conn = conn
		var readers []*canon.Reader
		for _, request := range [][]byte{appendKeyChanges(nil, keyProof), session.encodeHead()} {
			if err := conn.Send(comparisonFrame, request); err != nil {
				return err
			}
			_, payload, err := conn.Receive(roundTimeout)
			if err != nil {
				return err
			}
			readers = append(readers, new(canon.NewReader(slices.Clone(payload))))
		}
		reply.publicKey, reply.keyProof = conn.Peer().PublicKey, readKeyChanges(readers[0])
		return errors.Join(readers[0].Finish(), session.acceptHead(readers[1]))
	})
	reply.checkpoint = session.peerCheckpoint
	return reply, err
}
