package relay

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"time"

	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/proof"
)

const surveyTimeout = maxPollDuration + 3*time.Second

// Survey is what the reachable nodes have of the log.
type Survey struct {
	// Highest is the highest authentic checkpoint, or the zero value, and Holder a node that has it.
	Highest proof.LogHead
	Holder  proof.Node
	// PartyCount is the number of parties of which a node answered with its known key and an authentic checkpoint.
	PartyCount int
}

// SurveyCheckpoints asks every node of the endpoint's membership for its checkpoint. A checkpoint is authentic if the
// log keys of one of memberships signed it, so no party can overstate its height.
func SurveyCheckpoints(ctx context.Context, endpoint *transport.Endpoint, memberships ...*proof.Membership) (survey Survey) {
	ctx, cancel := context.WithTimeout(ctx, surveyTimeout)
	defer cancel()
	var mutex sync.Mutex
	var polls sync.WaitGroup
	parties := map[proof.PartyID]bool{}
	for peer := range endpoint.Membership().Nodes() {
		polls.Go(func() {
			checkpoint, hasExpectedKey, err := fetchCheckpoint(ctx, endpoint, peer)
			if err != nil || checkpoint == nil || !slices.ContainsFunc(memberships, func(membership *proof.Membership) bool { return checkpoint.Verify(membership) == nil }) {
				return
			}
			mutex.Lock()
			defer mutex.Unlock()
			if peer.Role != proof.RoleLog && hasExpectedKey {
				parties[peer.Party] = true
			}
			if checkpoint.Height > survey.Highest.Height {
				survey.Highest, survey.Holder = checkpoint.LogHead, peer
			}
		})
	}
	polls.Wait()
	survey.PartyCount = len(parties)
	return survey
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
		kind, payload, err := conn.Receive(surveyTimeout)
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
