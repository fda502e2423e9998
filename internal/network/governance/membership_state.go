package governance

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"strings"

	"github.com/vinterhall/vinterdb/internal/network/apiclient"
	"github.com/vinterhall/vinterdb/internal/network/node"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/proof"
)

const membershipPath = "/v1/membership"

// MembershipState is the body of GET /v1/membership: a node's checkpoint and the changes under it.
type MembershipState struct {
	// Head is zero if the node has no checkpoint.
	Head    proof.LogHead         `json:"head"`
	Changes []*proof.ConfigChange `json:"changes"`
	// LastChangeHeight is the height of the last of Changes, or 0.
	LastChangeHeight proof.Height `json:"last_change_height"`
	// Membership results from Changes. FetchMembershipState sets it.
	Membership *proof.Membership `json:"-"`
	genesis    *proof.Genesis
}

// RegisterHTTP serves the MembershipState of store.
func RegisterHTTP(runtime *node.Runtime, store *ledger.Store) {
	runtime.HandleHTTP("GET "+membershipPath, node.ScopeStatus, http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		state := MembershipState{Changes: []*proof.ConfigChange{}}
		if checkpoint := store.Checkpoint(); checkpoint != nil {
			state.Head = checkpoint.LogHead
		}
		for _, applied := range store.Membership().TruncateAfter(state.Head.Height).Changes() {
			state.Changes, state.LastChangeHeight = append(state.Changes, applied.Change), applied.Height
		}
		node.WriteJSON(response, http.StatusOK, state)
	}))
}

// FetchMembershipState asks the running node that config describes.
func FetchMembershipState(ctx context.Context, config node.Config) (*MembershipState, error) {
	genesis, err := proof.LoadGenesis(config.GenesisFile)
	if err != nil {
		return nil, err
	}
	state := &MembershipState{genesis: genesis}
	if err := apiclient.CallOwnNode(ctx, config, http.MethodGet, membershipPath, nil, state); err != nil {
		return nil, err
	}
	state.Membership, err = node.ApplyChanges(genesis, state.Changes)
	return state, err
}

// History describes every change since genesis. Its JSON form is a membership file.
type History struct {
	node.MembershipFile
	descriptions []string
}

// FetchHistory asks the running node that config describes.
func FetchHistory(ctx context.Context, config node.Config) (History, error) {
	state, err := FetchMembershipState(ctx, config)
	if err != nil {
		return History{}, err
	}
	history := History{MembershipFile: node.NewMembershipFile(state.Changes)}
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
