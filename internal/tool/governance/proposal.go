package governance

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/secretfile"
	"github.com/vinterhall/vinterdb/internal/network/anchor"
	"github.com/vinterhall/vinterdb/internal/network/logclient"
	"github.com/vinterhall/vinterdb/internal/network/node"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	proposalType  = "proposal"
	submitTimeout = 30 * time.Second
)

var errAnchorRequired = errors.New("a recovery takes effect at each party whose operator runs `vinterdb anchor PROPOSAL --config FILE --admin-key FILE`")

// Proposal is a configuration change on its way from party to party. It carries the earlier changes,
// so that it can be checked and approved offline with the genesis file alone.
type Proposal struct {
	DocumentHeader
	NetworkID proof.Hash            `json:"network_id"`
	Change    proof.ConfigChange    `json:"change"`
	History   []*proof.ConfigChange `json:"history,omitempty"`
	// Authorization is ignored. The previous release added it to a fork recovery.
	Authorization json.RawMessage `json:"authorization,omitempty"`

	genesis *proof.Genesis
	// membership results from History.
	membership *proof.Membership
}

// NewProposal returns an unapproved proposal, or an error if action is invalid in state.
func NewProposal(state *MembershipState, action proof.ConfigAction) (*Proposal, error) {
	change, err := state.Membership.Propose(action)
	if err != nil {
		return nil, err
	}
	return &Proposal{
		DocumentHeader: DocumentHeader{proposalType, change.Action.GetFormatVersion()}, NetworkID: state.Membership.NetworkID,
		Change: *change, History: state.Changes, genesis: state.genesis, membership: state.Membership,
	}, nil
}

// LoadProposal reads one or more copies of a proposal, verifies them, and merges their approvals.
func LoadProposal(genesisPath string, paths ...string) (merged *Proposal, _ error) {
	genesis, err := proof.LoadGenesis(genesisPath)
	if err != nil {
		return nil, err
	}
	for _, path := range paths {
		proposal := new(Proposal)
		if err := loadDocument(path, proposalType, proposal); err != nil {
			return nil, err
		}
		if err := proposal.verify(genesis); err != nil {
			return nil, fmt.Errorf("%s: %w", path, err)
		}
		if merged == nil {
			merged = proposal
		} else if proposal.Change.ProposalHash() != merged.Change.ProposalHash() {
			return nil, fmt.Errorf("%s and %s are different proposals", paths[0], path)
		}
		for _, approval := range proposal.Change.Approvals {
			merged.Change.AddApproval(approval)
		}
	}
	return merged, nil
}

func (proposal *Proposal) verify(genesis *proof.Genesis) (err error) {
	if expected := genesis.NetworkID(); proposal.NetworkID != expected {
		return proof.NewInvalidError("the proposal belongs to another network: expected network_id=%s, actual %s", expected, proposal.NetworkID)
	}
	proposal.genesis = genesis
	proposal.membership, err = nodeconfig.ApplyChanges(genesis, proposal.History)
	if err != nil {
		return err
	}
	if _, err := proposal.membership.Preview(&proposal.Change); err != nil {
		return err
	}
	return proposal.membership.VerifyApprovals(&proposal.Change)
}

// Approve adds the approval of the party whose administration key is adminKey.
func (proposal *Proposal) Approve(adminKey ed25519.PrivateKey) error {
	party, err := findAdministeredParty(proposal.membership, adminKey)
	if err != nil {
		return err
	}
	proposal.Change.Approve(proposal.membership.GetSigningID(), party.ID, adminKey)
	return proposal.membership.VerifyApprovals(&proposal.Change)
}

func findAdministeredParty(membership *proof.Membership, adminKey ed25519.PrivateKey) (proof.Party, error) {
	publicKey := proof.GetPublicKey(adminKey)
	index := slices.IndexFunc(membership.Parties, func(party proof.Party) bool { return party.AdminKey == publicKey })
	if index < 0 {
		return proof.Party{}, fmt.Errorf("public key %s is not the administration key of a party", publicKey)
	}
	return membership.Parties[index], nil
}

// Submit has an approved proposal ordered, on behalf of the running node that config describes, and
// returns the height of its batch. It is idempotent.
func (proposal *Proposal) Submit(ctx context.Context, config nodeconfig.Config) (proof.Height, error) {
	if _, err := proposal.membership.Apply(&proposal.Change); err != nil {
		return 0, err
	}
	if proposal.Change.Action.GetBranchChange() != nil {
		return 0, errAnchorRequired
	}
	if proposal.Change.Action.ReplaceLogNode != nil {
		if err := checkLogNotForked(ctx, config); err != nil {
			return 0, err
		}
	}
	identity, err := nodeconfig.LoadIdentity(config)
	if err != nil {
		return 0, err
	}
	return proposal.sendToLog(ctx, config, identity.PrivateKey)
}

// sendToLog connects with each of nodeKeys and returns the first final answer. A key rotation needs
// the old key to deliver the change and the new one to confirm it if the answer is lost.
func (proposal *Proposal) sendToLog(ctx context.Context, config nodeconfig.Config, nodeKeys ...ed25519.PrivateKey) (proof.Height, error) {
	var endpoints []*transport.Endpoint
	for _, nodeKey := range nodeKeys {
		identity := nodeconfig.Identity{InitialMembership: proposal.membership, PrivateKey: nodeKey}
		endpoint, err := identity.NewEndpoint(config, nil)
		if err != nil {
			return 0, err
		}
		endpoints = append(endpoints, endpoint)
	}
	ctx, cancel := context.WithTimeout(ctx, submitTimeout)
	defer cancel()
	if version := proposal.Change.Action.ActivateFormat; version != nil {
		// The log leader checks this too, unless it runs an earlier release.
		if err := node.CheckFormatSupport(ctx, endpoints[0], *version); err != nil {
			return 0, err
		}
	}
	height, err := logclient.ProposeConfigChange(ctx, &proposal.Change, endpoints...)
	if err != nil && ctx.Err() != nil {
		err = fmt.Errorf("%w; the change may have been ordered, and repeating the command is safe", err)
	}
	return height, err
}

// applyChange returns the chain that ends with the proposal, or an error if that lacks approvals.
func (proposal *Proposal) applyChange() (anchor.Chain, error) {
	membership, err := proposal.membership.Apply(&proposal.Change)
	return anchor.Chain{Changes: append(slices.Clip(proposal.History), &proposal.Change), Membership: membership}, err
}

// Install writes the membership file with which a node that an approved proposal adds can start. It moves no
// member's node to another branch.
func (proposal *Proposal) Install(config nodeconfig.Config) error {
	chain, err := proposal.applyChange()
	if err != nil {
		return err
	}
	key, err := secretfile.LoadKey(config.KeyFile)
	if err != nil {
		return err
	}
	self, _ := chain.Membership.FindNodeByKey(proof.GetPublicKey(key))
	_, wasMember := proposal.membership.FindNode(self.ID)
	switch {
	case proposal.Change.Action.GetBranchChange() != nil && self.Role != proof.RoleLog:
		return errAnchorRequired
	case self.ID == 0:
		return fmt.Errorf("no node has the key of key_file=%s after this proposal", config.KeyFile)
	case !wasMember:
		// A party that is admitted again has files from a branch on which it had another ID.
		if identity, err := nodeconfig.LoadIdentity(config); err != nil || !identity.Knowledge.Chain.Membership.HasQuorumHash(chain.Membership.GetQuorumHash()) {
			if err := config.RemoveTrustFiles(); err != nil {
				return err
			}
		}
	default:
		if identity, err := nodeconfig.LoadIdentity(config); err == nil && self.Role != proof.RoleLog && !identity.Knowledge.Chain.Membership.DescendsFrom(chain.Membership.GetBranchID()) {
			return errAnchorRequired
		}
	}
	return ReplaceDocument(config.GetMembershipPath(), nodeconfig.NewMembershipFile(chain.Changes))
}
