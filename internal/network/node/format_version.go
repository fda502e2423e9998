package node

import (
	"context"
	"fmt"
	"slices"
	"strings"

	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/proof"
)

func getFormatWarning(membership *proof.Membership) string {
	var weakness string
	switch rules := membership.Rules(); {
	case !rules.ContainsDishonestParty():
		weakness = "does not contain a dishonest party, which can stall every node or fill its disk"
	case !rules.ProtectsReferentialActions():
		weakness = "lets a dishonest owner add a cascading foreign key to a table whose policy binds it"
	default:
		return ""
	}
	return fmt.Sprintf("format version %d %s; upgrade all nodes, then propose activate-format %d", membership.FormatVersion, weakness, proof.FormatVersion)
}

// CheckFormatSupport asks every node for its supported format version. It returns an error unless the network would
// keep ordering and countersigning under version: this release, a majority of the log nodes and a quorum of the
// parties support it. A party does if, of its replica nodes and of its verifiers, more than half do.
func CheckFormatSupport(ctx context.Context, endpoint *transport.Endpoint, version uint32) error {
	return checkFormatSupport(endpoint.Membership(), version, func(peer proof.Node) (PeerStatus, error) {
		return fetchPeerStatus(ctx, endpoint, peer)
	})
}

// CheckFormatSupport is the function of that name, without a connection to this node itself.
func (runtime *Runtime) CheckFormatSupport(ctx context.Context, version uint32) error {
	return checkFormatSupport(runtime.Endpoint.Membership(), version, func(peer proof.Node) (PeerStatus, error) {
		return runtime.FetchPeerStatus(ctx, peer)
	})
}

// describeBlockingJob returns "" if the party node is known to have no schema job that an activation would damage.
func describeBlockingJob(nodeName string, status PeerStatus) string {
	switch {
	case status.BlockingJob != 0:
		return fmt.Sprintf("%s must first finish the schema change at position %d, whose conversion depends on the format version", nodeName, status.BlockingJob)
	case !status.Ready:
		return nodeName + " is not ready"
	}
	return ""
}

func checkFormatSupport(membership *proof.Membership, version uint32, fetchStatus func(proof.Node) (PeerStatus, error)) error {
	if err := proof.CheckVersion("the proposed format", version); err != nil {
		return err
	}
	nodes := slices.Collect(membership.Nodes())
	problems := transport.QueryPeers(nodes, func(peer proof.Node) string {
		if status, err := fetchStatus(peer); err != nil {
			return peer.Name + " is unreachable"
		} else if status.SupportedFormatVersion < version {
			return peer.Name + " needs an upgrade"
		} else if !membership.Rules().ConvertsNumbersByValue() && peer.Role != proof.RoleLog {
			return describeBlockingJob(peer.Name, status)
		}
		return ""
	})

	type nodeGroup struct {
		party proof.PartyID
		role  proof.Role
	}
	// surpluses holds the supporting minus the other nodes of each group.
	surpluses := map[nodeGroup]int{}
	for index, peer := range nodes {
		if group := (nodeGroup{peer.Party, peer.Role}); problems[index] == "" {
			surpluses[group]++
		} else {
			surpluses[group]--
		}
	}
	partyCount := 0
	for _, party := range membership.Parties {
		replicaSurplus, hasReplicas := surpluses[nodeGroup{party.ID, proof.RoleReplica}]
		if surpluses[nodeGroup{party.ID, proof.RoleVerifier}] > 0 && (replicaSurplus > 0 || !hasReplicas) {
			partyCount++
		}
	}
	if surpluses[nodeGroup{role: proof.RoleLog}] > 0 && partyCount >= membership.Quorum() {
		return nil
	}
	return fmt.Errorf("format version %d needs the support of a majority of the log nodes and of %d parties, and has that of %d parties: %.2000s",
		version, membership.Quorum(), partyCount, strings.Join(slices.DeleteFunc(problems, func(problem string) bool { return problem == "" }), ", "))
}
