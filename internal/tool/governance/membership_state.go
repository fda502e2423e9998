package governance

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/vinterhall/vinterdb/internal/network/apiclient"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/proof"
)

// MembershipState is a node's verified membership.
type MembershipState struct {
	httpapi.MembershipResponse
	// Membership results from Changes. FetchMembershipState sets it.
	Membership *proof.Membership `json:"-"`
	genesis    *proof.Genesis
}

// FetchMembershipState asks the running node that config describes.
func FetchMembershipState(ctx context.Context, config nodeconfig.Config) (*MembershipState, error) {
	genesis, err := proof.LoadGenesis(config.GenesisFile)
	if err != nil {
		return nil, err
	}
	state := &MembershipState{genesis: genesis}
	if err := apiclient.CallOwnNode(ctx, config, http.MethodGet, httpapi.MembershipPath, nil, state); err != nil {
		return nil, err
	}
	state.Membership, err = nodeconfig.ApplyChanges(genesis, state.Changes)
	return state, err
}

// hasEverListedNodeKey reports whether the genesis file or a change gave publicKey to a party's node.
func (state *MembershipState) hasEverListedNodeKey(publicKey proof.PublicKey) bool {
	var nodes []proof.Node
	for _, party := range state.genesis.Parties {
		nodes = append(nodes, party.Nodes...)
	}
	for _, change := range state.Changes {
		if admitted := change.Action.AdmitParty; admitted != nil {
			nodes = append(nodes, admitted.Nodes...)
		} else if changed := change.Action.SetPartyNodes; changed != nil {
			nodes = append(nodes, changed.Nodes...)
		}
	}
	return slices.ContainsFunc(nodes, func(node proof.Node) bool { return node.PublicKey == publicKey })
}

// proveNodeKey returns the changes that lead from the genesis file to the key of the node with the given ID.
func (state *MembershipState) proveNodeKey(id proof.NodeID) (proof.KeyChanges, error) {
	history, err := proof.NewMembershipHistory(state.genesis)
	// The proof depends only on the order of the changes, so any valid heights serve.
	height := proof.Height(0)
	for index := 0; index < len(state.Changes) && err == nil; index++ {
		if recovery := state.Changes[index].Action.GetBranchChange(); recovery != nil {
			height = recovery.SurvivingHeight
		}
		height++
		history, err = history.Apply(height, state.Changes[index])
	}
	if err != nil {
		return nil, err
	}
	return history.ProveNodeKey(height+1, id), nil
}

// History describes every change since genesis. Its JSON form is a membership file, and an input of InstallAnchor.
type History struct {
	nodeconfig.MembershipFile
	NetworkID proof.Hash `json:"network_id,omitzero"`
	// Head is the node's newest checkpoint, and CurrentAt the time at which the node had it and was ready, or 0.
	Head      proof.LogHead   `json:"head,omitzero"`
	CurrentAt proof.Timestamp `json:"current_at,omitzero"`

	descriptions []string
}

// FetchHistory asks the running node that config describes.
func FetchHistory(ctx context.Context, config nodeconfig.Config) (History, error) {
	now := proof.NewTimestamp(config.Machine.GetTime())
	var status httpapi.Status
	if err := apiclient.CallOwnNode(ctx, config, http.MethodGet, "/v1/status", nil, &status); err != nil {
		return History{}, err
	}
	state, err := FetchMembershipState(ctx, config)
	if err != nil {
		return History{}, err
	}
	history := History{MembershipFile: nodeconfig.NewMembershipFile(state.Changes), NetworkID: state.Membership.NetworkID, Head: state.Head}
	if status.Ready {
		history.CurrentAt = now
	}
	membership, err := proof.NewMembership(state.genesis)
	for index := 0; index < len(state.Changes) && err == nil; index++ {
		lines := describeAction(membership, &state.Changes[index].Action)
		history.descriptions = append(history.descriptions, fmt.Sprintf("%d. %s", index+1, strings.Join(lines, "\n   ")))
		membership, err = membership.Preview(state.Changes[index])
	}
	return history, err
}

func (history History) String() string {
	return cmp.Or(strings.Join(history.descriptions, "\n"), "No change since genesis.")
}
