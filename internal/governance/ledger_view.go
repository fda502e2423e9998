package governance

import (
	"cmp"
	"context"
	"fmt"
	"net/http"
	"strings"

	"github.com/vinterhall/vinterdb/internal/apiclient"
	"github.com/vinterhall/vinterdb/internal/ledger"
	"github.com/vinterhall/vinterdb/internal/node"
	"github.com/vinterhall/vinterdb/proof"
)

const membershipPath = "/v1/membership"

// LedgerView is the body of GET /v1/membership: a node's checkpoint and the changes under it.
type LedgerView struct {
	// Head is zero if the node has no checkpoint.
	Head    proof.LogHead         `json:"head"`
	Changes []*proof.ConfigChange `json:"changes"`
	// LastChangeHeight is the height of the last of Changes, or 0.
	LastChangeHeight proof.Height `json:"last_change_height"`
	// Membership results from Changes. FetchLedgerView sets it.
	Membership *proof.Membership `json:"-"`
	genesis    *proof.Genesis
}

// RegisterHTTP serves the LedgerView of store.
func RegisterHTTP(runtime *node.Runtime, store *ledger.Store) {
	runtime.HandleHTTP("GET "+membershipPath, node.ScopeStatus, http.HandlerFunc(func(response http.ResponseWriter, _ *http.Request) {
		view := LedgerView{Changes: []*proof.ConfigChange{}}
		if checkpoint := store.Checkpoint(); checkpoint != nil {
			view.Head = checkpoint.LogHead
		}
		for _, applied := range store.Membership().TruncateAfter(view.Head.Height).Changes() {
			view.Changes, view.LastChangeHeight = append(view.Changes, applied.Change), applied.Height
		}
		node.WriteJSON(response, http.StatusOK, view)
	}))
}

// FetchLedgerView asks the running node that config describes.
func FetchLedgerView(ctx context.Context, config node.Config) (*LedgerView, error) {
	genesis, err := proof.LoadGenesis(config.GenesisFile)
	if err != nil {
		return nil, err
	}
	view := &LedgerView{genesis: genesis}
	if err := apiclient.CallOwnNode(ctx, config, http.MethodGet, membershipPath, nil, view); err != nil {
		return nil, err
	}
	view.Membership, err = node.ApplyChanges(genesis, view.Changes)
	return view, err
}

// History describes every change since genesis. Its JSON form is a membership file.
type History struct {
	node.MembershipFile
	descriptions []string
}

// FetchHistory asks the running node that config describes.
func FetchHistory(ctx context.Context, config node.Config) (History, error) {
	view, err := FetchLedgerView(ctx, config)
	if err != nil {
		return History{}, err
	}
	history := History{MembershipFile: node.NewMembershipFile(view.Changes)}
	membership, err := proof.NewMembership(view.genesis)
	for index := 0; index < len(view.Changes) && err == nil; index++ {
		lines := describeAction(membership, &view.Changes[index].Action)
		history.descriptions = append(history.descriptions, fmt.Sprintf("%d. %s", index+1, strings.Join(lines, "\n   ")))
		membership, err = membership.Preview(view.Changes[index])
	}
	return history, err
}

func (history History) String() string {
	return cmp.Or(strings.Join(history.descriptions, "\n"), "No change since genesis.")
}
