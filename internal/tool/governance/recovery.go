package governance

import (
	"context"
	"errors"
	"fmt"
	"net/http"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/network/apiclient"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/network/integrity"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/internal/network/relay"
	"github.com/vinterhall/vinterdb/proof"
)

// CreateRecovery proposes to continue the ledger of the running node of config on a new branch. Unless allowsDataLoss
// is set, that ledger must be the longest.
func CreateRecovery(ctx context.Context, config nodeconfig.Config, descriptorPaths []string, allowsDataLoss bool) (*Proposal, error) {
	state, err := FetchMembershipState(ctx, config)
	if err == nil && !allowsDataLoss {
		state, err = fetchLongestState(ctx, config, state)
	}
	if err != nil {
		return nil, err
	}
	action, err := BuildForkRecovery(state, descriptorPaths)
	if err != nil {
		return nil, err
	}
	return NewProposal(state, action)
}

// fetchLongestState fetches a newer state than initial. It returns an error if a reachable node has a longer ledger,
// or if the node's anchor keeps one.
func fetchLongestState(ctx context.Context, config nodeconfig.Config, initial *MembershipState) (*MembershipState, error) {
	identity, err := nodeconfig.LoadIdentity(config)
	if err != nil {
		return nil, err
	}
	signing, survivingHeight := initial.Membership, proof.Height(0)
	if installed := identity.Knowledge.Anchor; installed != nil && installed.GetChain().Membership.GetBranchID() != signing.GetBranchID() {
		// The anchor has already abandoned the old log's later batches, so only the new log's checkpoints count.
		signing, survivingHeight = installed.GetChain().Membership, installed.Height
	}
	identity.Knowledge.Chain.Membership = signing
	endpoint, err := identity.NewEndpoint(config, nil)
	if err != nil {
		return nil, err
	}
	keyProof, err := initial.proveNodeKey(identity.Self.ID)
	if err != nil {
		return nil, err
	}
	checkpoints := integrity.QueryBranches(ctx, endpoint, keyProof, signing)
	// While the log runs, a current node can trail the others for this long.
	waitContext, cancel := context.WithTimeout(ctx, relay.MaxStaleness)
	defer cancel()
	for {
		state, err := FetchMembershipState(ctx, config)
		if err != nil || state.Head.Height >= max(checkpoints.Highest.Height, survivingHeight) {
			return state, err
		}
		if notify.Sleep(waitContext, retryInterval) != nil {
			if survivingHeight > checkpoints.Highest.Height {
				return nil, fmt.Errorf("the node's anchor keeps the batches up to height=%d, but this node has them only up to height=%d. "+
					"Create the proposal on a node that has them, or pass --allow-data-loss to abandon them", survivingHeight, state.Head.Height)
			}
			return nil, fmt.Errorf("%s has saved batches up to height=%d, but this node only up to height=%d. Create the proposal on that node, "+
				"or pass --allow-data-loss to abandon them", checkpoints.Holder.Name, checkpoints.Highest.Height, state.Head.Height)
		}
	}
}

// checkLogNotForked guards the replacement of a log node. A node that got the evidence only after the replacement
// would take it for the work of retired keys, and accept writes.
func checkLogNotForked(ctx context.Context, config nodeconfig.Config) error {
	var status httpapi.Status
	if err := apiclient.CallOwnNode(ctx, config, http.MethodGet, "/v1/status", nil, &status); err != nil || status.Detail != httpapi.DetailForked {
		return err
	}
	return errors.New("the log is forked, so replacing one node does not repair it; use `vinterdb proposal create recover-fork`")
}
