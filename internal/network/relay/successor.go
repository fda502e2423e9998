package relay

import (
	"cmp"
	"context"
	"fmt"
	"log/slog"
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/proof"
)

// A node that was down may know none of the current log nodes. Its peers prove the successors to it, so that it can dial them.
const (
	successorQueryTimeout = time.Second
	// logSuccessorQueryTimeout can be longer, because a log node's other work does not wait for its query.
	logSuccessorQueryTimeout = 5 * time.Second
)

// FindNewestSuccessor asks the log nodes and the verifiers for replacements of log nodes that the membership of endpoint lacks.
// It returns the membership after the newest proven one, or nil. The result omits the parties' changes of their own nodes.
func FindNewestSuccessor(ctx context.Context, endpoint *transport.Endpoint, logger *slog.Logger) *proof.Membership {
	ctx, cancel := context.WithTimeout(ctx, logSuccessorQueryTimeout)
	defer cancel()
	known := endpoint.Membership()
	successors := fetchSuccessors(ctx, endpoint, slices.Concat(known.LogNodes, known.ListNodes(proof.RoleVerifier)), known, logger)
	if len(successors) == 0 {
		return nil
	}
	return successors[0]
}

// fetchSuccessors returns one successor of known for each of peers that proves one, newest first.
func fetchSuccessors(ctx context.Context, endpoint *transport.Endpoint, peers []proof.Node, known *proof.Membership, logger *slog.Logger) []*proof.Membership {
	successors := transport.QueryPeers(peers, func(peer proof.Node) *proof.Membership {
		found, err := fetchSuccessor(ctx, endpoint, peer, known)
		if err != nil {
			logger.Debug("ask for successors of the log keys", "peer", peer.Name, "error", err)
		}
		return found
	})
	successors = slices.DeleteFunc(successors, func(candidate *proof.Membership) bool { return candidate == nil })
	slices.SortStableFunc(successors, func(left, right *proof.Membership) int {
		return cmp.Compare(right.Sequence, left.Sequence)
	})
	return successors
}

// checkLogKeys returns an error unless the log nodes of expected, or later ones, signed checkpoint. The checkpoint
// must be valid in history.
func checkLogKeys(checkpoint *proof.Checkpoint, history *proof.MembershipHistory, expected *proof.Membership) error {
	if history.At(checkpoint.Height).HasQuorumHash(expected.GetQuorumHash()) || checkpoint.Verify(expected) == nil {
		return nil
	}
	return fmt.Errorf("the checkpoint at height=%d has log keys from before the quorum's change with hash=%s", checkpoint.Height, expected.GetQuorumHash())
}
