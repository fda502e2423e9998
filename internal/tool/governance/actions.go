package governance

import (
	"errors"
	"fmt"
	"strconv"

	"github.com/vinterhall/vinterdb/proof"
)

// An ActionBuilder turns the arguments of a `proposal create` subcommand into the action to propose.
type ActionBuilder func(state *MembershipState, arguments []string) (proof.ConfigAction, error)

// BuildAdmission takes the path of a party's descriptor.
func BuildAdmission(state *MembershipState, arguments []string) (proof.ConfigAction, error) {
	descriptors, err := LoadDescriptors(arguments[0])
	if err != nil {
		return proof.ConfigAction{}, err
	}
	party := descriptors[0].buildParty(state.Membership.NextPartyID(), listProposalNodeIDs(state.Membership, len(descriptors[0].Nodes)))
	return proof.ConfigAction{AdmitParty: &party}, nil
}

// BuildRemoval takes the name of a party.
func BuildRemoval(state *MembershipState, arguments []string) (proof.ConfigAction, error) {
	id, err := findPartyID(state.Membership, arguments[0])
	return proof.ConfigAction{RemoveParty: &id}, err
}

// BuildAdminKeyReplacement takes the name of a party and its new public key.
func BuildAdminKeyReplacement(state *MembershipState, arguments []string) (proof.ConfigAction, error) {
	id, err := findPartyID(state.Membership, arguments[0])
	replacement := &proof.PartyAdminKey{Party: id}
	return proof.ConfigAction{SetAdminKey: replacement}, errors.Join(err, replacement.AdminKey.UnmarshalText([]byte(arguments[1])))
}

// BuildLogNodeReplacement takes the name of a log node and the path of its successor's descriptor.
func BuildLogNodeReplacement(state *MembershipState, arguments []string) (proof.ConfigAction, error) {
	removed, _ := state.Membership.FindNodeByName(arguments[0])
	if removed.Role != proof.RoleLog {
		return proof.ConfigAction{}, fmt.Errorf("no log node is named %q", arguments[0])
	}
	added, err := loadLogNodes(state.Membership, arguments[1:])
	if err != nil {
		return proof.ConfigAction{}, err
	}
	return proof.ConfigAction{ReplaceLogNode: &proof.LogNodeReplacement{Removed: removed.ID, Added: added[0]}}, nil
}

// BuildLimitChange takes settings of the form NAME=VALUE.
func BuildLimitChange(state *MembershipState, arguments []string) (proof.ConfigAction, error) {
	limits, err := editLimits(state.Membership.Limits, state.Membership.FormatVersion, arguments)
	return proof.ConfigAction{SetLimits: &limits}, err
}

// BuildFormatActivation takes a format version.
func BuildFormatActivation(_ *MembershipState, arguments []string) (proof.ConfigAction, error) {
	version, err := strconv.ParseUint(arguments[0], 10, 32)
	if err != nil {
		return proof.ConfigAction{}, fmt.Errorf("format version=%q, expected a positive integer", arguments[0])
	}
	return proof.ConfigAction{ActivateFormat: new(uint32(version))}, nil
}

// BuildForkRecovery takes the paths of the new log nodes' descriptors. The branch of state survives.
func BuildForkRecovery(state *MembershipState, arguments []string) (proof.ConfigAction, error) {
	if state.Head.Height == 0 {
		return proof.ConfigAction{}, errors.New("the node has no checkpoint; use one that holds the branch that should survive")
	}
	logNodes, err := loadLogNodes(state.Membership, arguments)
	branch := proof.ForkRecovery{SurvivingHeight: state.Head.Height, SurvivingRoot: state.Head.Root, LogNodes: logNodes}
	return state.Membership.NewBranchAction(branch), errors.Join(err, checkLogNodeCount(len(arguments)))
}

// listProposalNodeIDs returns count unused IDs for the nodes of a proposal. They leave room for the IDs that parties
// take with `key add`, before format version 4, while the proposal awaits its approvals.
func listProposalNodeIDs(membership *proof.Membership, count int) []proof.NodeID {
	const skippedIDCount = 1000
	return membership.ListUnusedNodeIDs(skippedIDCount + count)[skippedIDCount:]
}

func findPartyID(membership *proof.Membership, name string) (proof.PartyID, error) {
	party, found := membership.FindPartyByName(name)
	if !found {
		return 0, fmt.Errorf("no party is named %q", name)
	}
	return party.ID, nil
}

// loadLogNodes reads descriptors of log nodes with new keys, and gives them unused IDs.
func loadLogNodes(membership *proof.Membership, paths []string) (logNodes []proof.Node, _ error) {
	descriptors, err := LoadDescriptors(paths...)
	if err != nil {
		return nil, err
	}
	for index, id := range listProposalNodeIDs(membership, len(descriptors)) {
		if !descriptors[index].isLogNode() {
			return nil, fmt.Errorf("%s describes a party, expected a log node", paths[index])
		}
		added := descriptors[index].Nodes[0].buildNode(id, 0)
		if owner, isUsed := membership.FindNodeByKey(added.PublicKey); isUsed {
			return nil, fmt.Errorf("%s has the key of node %s; a new log node needs a new key", paths[index], owner.Name)
		}
		logNodes = append(logNodes, added)
	}
	return logNodes, nil
}
