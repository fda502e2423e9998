package governance

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/http"
	"os"
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/network/apiclient"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/network/integrity"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/internal/network/relay"
	"github.com/vinterhall/vinterdb/proof"
)

// DefaultRecoveryLifetime is the default of RecoveryOptions.Lifetime.
const DefaultRecoveryLifetime = 72 * time.Hour

// RecoveryOptions holds the operator's input to a fork recovery.
type RecoveryOptions struct {
	// Lifetime is the time within which the proposal must be approved and submitted.
	Lifetime time.Duration
	// SupersededPaths names membership files or approved proposals of the branches to abandon.
	SupersededPaths []string
	// AllowDataLoss lets CreateRecovery continue a ledger that is not the longest.
	AllowDataLoss bool
}

// CreateRecovery proposes to continue the ledger of the running node of config. The proposal also supersedes
// a recovery that the node has accepted, but whose log has not reached it.
func CreateRecovery(ctx context.Context, config nodeconfig.Config, descriptorPaths []string, options RecoveryOptions) (*Proposal, error) {
	identity, err := nodeconfig.LoadIdentity(config)
	if err != nil {
		return nil, err
	}
	state, err := FetchMembershipState(ctx, config)
	var pending *integrity.Recovery
	if err == nil && identity.Self.Role != proof.RoleLog {
		err = apiclient.CallOwnNode(ctx, config, http.MethodGet, integrity.RecoveryPath, nil, &pending)
	}
	if err == nil && !options.AllowDataLoss {
		state, err = fetchLongestState(ctx, config, identity, state, pending)
	}
	if err != nil {
		return nil, err
	}
	action, err := BuildForkRecovery(state, descriptorPaths)
	if err != nil {
		return nil, err
	}
	proposal, err := NewProposal(state, action)
	if err != nil {
		return nil, err
	}
	var superseded []proof.KeyChanges
	if pending != nil {
		superseded = append(listSupersededChains(pending.Authorization), pending.Chain)
	}
	return proposal, proposal.setAuthorization(superseded, options)
}

// fetchLongestState fetches a newer state than initial. It returns an error if a reachable node has a longer ledger,
// or if the pending recovery, which may be nil, keeps one.
func fetchLongestState(ctx context.Context, config nodeconfig.Config, identity nodeconfig.Identity, initial *MembershipState, pending *integrity.Recovery) (*MembershipState, error) {
	identity.InitialMembership = initial.Membership
	endpoint, err := identity.NewEndpoint(config, nil)
	if err != nil {
		return nil, err
	}
	keyProof, err := initial.proveNodeKey(identity.Self.ID)
	if err != nil {
		return nil, err
	}
	signing, survivingHeight := initial.Membership, proof.Height(0)
	if pending != nil {
		// The recovery has already abandoned the old log's later batches, so only the new log's checkpoints count.
		if signing, survivingHeight, err = pending.ResolveMembership(initial.genesis); err != nil {
			return nil, err
		}
	}
	survey := integrity.SurveyBranches(ctx, endpoint, keyProof, signing)
	// While the log runs, a current node can trail the others for this long.
	waitContext, cancel := context.WithTimeout(ctx, relay.MaxStaleness)
	defer cancel()
	for {
		state, err := FetchMembershipState(ctx, config)
		if err != nil || state.Head.Height >= max(survey.Highest.Height, survivingHeight) {
			return state, err
		}
		if notify.Sleep(waitContext, retryInterval) != nil {
			if survivingHeight > survey.Highest.Height {
				return nil, fmt.Errorf("the pending recovery keeps the batches up to height=%d, but this node has them only up to height=%d. "+
					"Create the proposal on a node that has them, or pass --allow-data-loss to abandon them", survivingHeight, state.Head.Height)
			}
			return nil, fmt.Errorf("%s has saved batches up to height=%d, but this node only up to height=%d. Create the proposal on that node, "+
				"or pass --allow-data-loss to abandon them", survey.Holder.Name, survey.Highest.Height, state.Head.Height)
		}
	}
}

// RenewRecovery replaces the authorization of a fork recovery with an unsigned one, which supersedes at least the same branches.
func (proposal *Proposal) RenewRecovery(options RecoveryOptions) error {
	return proposal.setAuthorization(listSupersededChains(proposal.Authorization), options)
}

func listSupersededChains(authorization *integrity.Authorization) []proof.KeyChanges {
	if authorization == nil {
		return nil
	}
	return slices.Clone(authorization.Superseded)
}

func getChainHash(chain proof.KeyChanges) proof.Hash { return chain[len(chain)-1].ProposalHash() }

func (proposal *Proposal) setAuthorization(superseded []proof.KeyChanges, options RecoveryOptions) error {
	if options.Lifetime <= 0 {
		return fmt.Errorf("--valid-for=%s, expected a positive duration", options.Lifetime)
	}
	isKept := func(chain proof.KeyChanges) bool {
		return len(chain) == 0 || proposal.membership.HasQuorumHash(getChainHash(chain)) || getChainHash(chain) == proposal.Change.ProposalHash()
	}
	for _, path := range options.SupersededPaths {
		chain, err := loadQuorumChain(path)
		if err != nil {
			return err
		}
		if isKept(chain) {
			return fmt.Errorf("%s has no proposal that this recovery would abandon", path)
		}
		superseded = append(superseded, chain)
	}
	now := proof.NewTimestamp(time.Now())
	proposal.Authorization = &integrity.Authorization{IssuedAt: now, ExpiresAt: now.Add(options.Lifetime), Superseded: slices.DeleteFunc(superseded, isKept)}
	return proposal.verifyAuthorization()
}

// loadQuorumChain returns the unverified quorum changes of a membership file or a proposal.
func loadQuorumChain(path string) (proof.KeyChanges, error) {
	content, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var document struct {
		Proposal
		Changes []*proof.ConfigChange `json:"changes"`
	}
	if err := json.Unmarshal(content, &document); err != nil {
		return nil, fmt.Errorf("%s is neither a membership file nor a proposal: %w", path, err)
	}
	if document.Type == proposalType {
		document.Changes = append(document.History, &document.Change)
	}
	if slices.Contains(document.Changes, nil) {
		return nil, fmt.Errorf("%s has a change that is null", path)
	}
	return integrity.SelectQuorumChanges(document.Changes), nil
}

// verifyAuthorization checks every signature that the authorization has, but not whether there are enough.
func (proposal *Proposal) verifyAuthorization() (err error) {
	if proposal.Authorization == nil {
		return nil
	}
	if proposal.Change.Action.GetBranchChange() == nil {
		return proof.NewInvalidError("the proposal is not a fork recovery, so it takes no authorization")
	}
	if proposal.trust, err = proof.NewTrust(proposal.genesis); err != nil {
		return err
	}
	if proposal.signingMemberships, err = proposal.Authorization.ListSigningMemberships(proposal.trust, proposal.membership); err != nil {
		return err
	}
	return proposal.Authorization.VerifySignatures(&proposal.Change, proposal.signingMemberships)
}

// mergeAuthorization adds the signatures of the verified authorization of another copy.
func (proposal *Proposal) mergeAuthorization(other *integrity.Authorization) error {
	own := proposal.Authorization
	if own == other {
		return nil
	}
	if own == nil || other == nil || own.IssuedAt != other.IssuedAt || own.ExpiresAt != other.ExpiresAt ||
		!slices.EqualFunc(own.Superseded, other.Superseded, func(left, right proof.KeyChanges) bool { return getChainHash(left) == getChainHash(right) }) {
		return errors.New("the authorizations differ; use copies of the file that one `proposal create` or `proposal renew` wrote")
	}
	if own.Signatures == nil {
		own.Signatures = map[proof.PublicKey]proof.Signature{}
	}
	maps.Copy(own.Signatures, other.Signatures)
	return nil
}

func (proposal *Proposal) submitRecovery(ctx context.Context, config nodeconfig.Config) error {
	if authorization := proposal.Authorization; authorization != nil && time.Now().After(authorization.ExpiresAt.Time()) {
		return fmt.Errorf("the recovery expired at %s; approve the result of `vinterdb proposal renew`", authorization.ExpiresAt)
	}
	request := integrity.RecoveryRequest{
		ConfigChange: proposal.Change, EarlierChanges: integrity.SelectQuorumChanges(proposal.History), Authorization: proposal.Authorization,
	}
	return apiclient.CallOwnNode(ctx, config, http.MethodPost, integrity.RecoveryPath, request, nil)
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
