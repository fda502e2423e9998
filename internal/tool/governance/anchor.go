package governance

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"slices"
	"strings"
	"syscall"

	"github.com/vinterhall/vinterdb/internal/network/anchor"
	"github.com/vinterhall/vinterdb/internal/network/apiclient"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/proof"
)

// ErrNotRestarted is wrapped by the error of InstallAnchor if the node neither answered nor refused the connection.
var ErrNotRestarted = errors.New("the anchor is installed, but the node must be restarted by hand")

// AnchorTarget is a ledger that an operator can choose.
type AnchorTarget struct {
	chain     anchor.Chain
	position  anchor.Position
	currentAt proof.Timestamp
}

// GetAnchorTarget returns the branch that an approved recovery starts.
func (proposal *Proposal) GetAnchorTarget() (AnchorTarget, error) {
	change := proposal.Change.Action.GetBranchChange()
	if change == nil {
		return AnchorTarget{}, errors.New("the proposal is not a recovery; record it with `vinterdb proposal submit`")
	}
	chain, err := proposal.applyChange()
	return AnchorTarget{chain: chain, position: anchor.Position{Height: change.SurvivingHeight, LogRoot: change.SurvivingRoot}}, err
}

// GetAnchorTarget returns the ledger of the node that printed the history.
func (history History) GetAnchorTarget(genesis *proof.Genesis) (AnchorTarget, error) {
	if history.Head.Height == 0 {
		return AnchorTarget{}, errors.New(`the history has no member "head"; print it with this release, at a node that has a checkpoint`)
	}
	chain, err := anchor.VerifyChain(genesis, history.Changes)
	return AnchorTarget{chain, anchor.Position{Height: history.Head.Height, LogRoot: history.Head.Root}, history.CurrentAt}, err
}

// LoadAnchorTarget reads the approved copies of a recovery, or one output of `proposal history --json`.
func LoadAnchorTarget(genesisPath string, paths ...string) (AnchorTarget, error) {
	content, readErr := os.ReadFile(paths[0])
	genesis, genesisErr := proof.LoadGenesis(genesisPath)
	if err := errors.Join(readErr, genesisErr); err != nil {
		return AnchorTarget{}, err
	}
	var history History
	if json.Unmarshal(content, &history) == nil && history.Type == nodeconfig.NewMembershipFile(nil).Type && len(paths) == 1 {
		if history.NetworkID != genesis.NetworkID() && history.Head.Height > 0 {
			return AnchorTarget{}, fmt.Errorf("%s: expected network_id=%s, actual %s", paths[0], genesis.NetworkID(), history.NetworkID)
		}
		return history.GetAnchorTarget(genesis)
	}
	proposal, err := LoadProposal(genesisPath, paths...)
	if err != nil {
		return AnchorTarget{}, err
	}
	return proposal.GetAnchorTarget()
}

// AnchorReport describes an installed anchor.
type AnchorReport struct {
	Party    string     `json:"party"`
	BranchID proof.Hash `json:"branch_id"`
	anchor.Position
	// IsRestarted is false if the node is not running.
	IsRestarted bool `json:"restarted"`
}

func (report AnchorReport) String() string {
	effect := "The node is not running. It follows when it starts"
	if report.IsRestarted {
		effect = "The node restarts to follow"
	}
	return fmt.Sprintf("Party %s has chosen the branch %s, with root %s at height %d.\n%s, and passes the anchor to the party's other nodes.",
		report.Party, report.BranchID, report.LogRoot, report.Height, effect)
}

// InstallAnchor signs the party's choice of target, stores it for the node that Config describes, and restarts that node if it runs.
// abandoned must list each branch or proposal with a quorum's support that the node knows and target lacks.
func (admin PartyAdmin) InstallAnchor(ctx context.Context, target AnchorTarget, abandoned []proof.Hash) (AnchorReport, error) {
	identity, err := nodeconfig.LoadIdentity(admin.Config)
	if err != nil {
		return AnchorReport{}, err
	}
	if err := admin.checkAnchorSigner(identity, target.chain.Membership); err != nil {
		return AnchorReport{}, err
	}
	decision := anchor.Decision{
		Party: identity.Self.Party, IssuedAt: proof.NewTimestamp(admin.Config.Machine.GetTime()), CurrentAt: target.currentAt, Position: target.position,
	}
	if previous := identity.Knowledge.Anchor; previous != nil {
		decision.IssuedAt, abandoned = max(decision.IssuedAt, previous.IssuedAt+1), slices.Concat(previous.Abandoned, abandoned)
	}
	if decision.Abandoned, err = listAbandoned(identity.Knowledge, target.chain.Membership, abandoned); err != nil {
		return AnchorReport{}, err
	}
	if err := admin.Config.InstallAnchor(anchor.Sign(decision, target.chain, admin.AdminKey)); err != nil {
		return AnchorReport{}, err
	}
	report := AnchorReport{Party: identity.PartyName, BranchID: target.chain.Membership.GetBranchID(), Position: target.position}
	report.IsRestarted, err = restartIfRunning(ctx, admin.Config)
	return report, err
}

// checkAnchorSigner requires the party's administration key on either branch, and one of the node's keys on the chosen one.
func (admin PartyAdmin) checkAnchorSigner(identity nodeconfig.Identity, chosen *proof.Membership) error {
	if identity.Self.Role == proof.RoleLog {
		return errors.New("a log node has no anchor; `vinterdb log rebuild` gives a new one its branch")
	}
	known := identity.Knowledge.Chain.Membership
	party, _ := chosen.FindParty(identity.Self.Party)
	knownParty, _ := known.FindParty(identity.Self.Party)
	if party.Name != identity.PartyName && chosen.GetBranchID() != known.GetBranchID() {
		return fmt.Errorf("party %s is not a member of the branch %s; it must be admitted there, and start its nodes as added ones", identity.PartyName, chosen.GetBranchID())
	}
	if publicKey := proof.GetPublicKey(admin.AdminKey); publicKey != party.AdminKey && publicKey != knownParty.AdminKey {
		return fmt.Errorf("public key %s is not the administration key of party %s", publicKey, identity.PartyName)
	}
	keys, err := nodeconfig.LoadKeyHistory(admin.Config.KeyFile)
	if err != nil || chosen.GetBranchID() == known.GetBranchID() || slices.ContainsFunc(keys, func(key ed25519.PrivateKey) bool {
		_, found := chosen.FindNodeByKey(proof.GetPublicKey(key))
		return found
	}) {
		return err
	}
	return fmt.Errorf("the branch %s has no key of node %s; use the configuration of another node, and then add this one again", chosen.GetBranchID(), identity.Self.Name)
}

// listAbandoned returns Decision.Abandoned, or an error if chosen lacks a decision of a quorum that consented does not name.
func listAbandoned(knowledge anchor.Knowledge, chosen *proof.Membership, consented []proof.Hash) ([]proof.Hash, error) {
	known := knowledge.Chain.Membership
	var problems, flags []string
	requireConsent := func(hash proof.Hash, problem string) {
		if !chosen.HasQuorumHash(hash) && !slices.Contains(consented, hash) {
			problems, flags = append(problems, fmt.Sprintf(problem, hash)), append(flags, "--abandon "+hash.String())
		}
	}
	const countersigned = "a quorum has countersigned the branch %s"
	for _, conflict := range knowledge.Record.Conflicts {
		if conflict.HasAuthorityOver(known) {
			requireConsent(conflict.BranchID, countersigned)
		}
	}
	switch {
	case known.GetBranchID() == chosen.GetBranchID():
	case knowledge.Record.Statement != nil && !chosen.DescendsFrom(known.GetBranchID()):
		requireConsent(known.GetBranchID(), countersigned)
	case known.GetQuorumHash() != known.GetBranchID():
		requireConsent(known.GetQuorumHash(), "this node has recorded the proposal %s")
	}
	if len(problems) > 0 {
		return nil, fmt.Errorf("%s, which the chosen branch lacks. If the parties have agreed to abandon that and its transactions, repeat the command with %s",
			strings.Join(problems, " and "), strings.Join(flags, " "))
	}
	abandoned := slices.DeleteFunc(slices.Concat(consented, known.ListBranchIDs()), chosen.HasQuorumHash)
	slices.SortFunc(abandoned, func(left, right proof.Hash) int { return slices.Compare(left[:], right[:]) })
	return slices.Compact(abandoned), nil
}

// restartIfRunning tries again after a refused connection, because a restarting node reads its files just before it listens.
func restartIfRunning(ctx context.Context, config nodeconfig.Config) (isRunning bool, _ error) {
	const maxRefusalCount = 3
	refusalCount := 0
	err := retryUntilTimeout(ctx, func(err error) bool {
		if errors.Is(err, syscall.ECONNREFUSED) {
			refusalCount++
		}
		return refusalCount < maxRefusalCount
	}, func() error { return apiclient.CallOwnNode(ctx, config, http.MethodPost, "/v1/restart", nil, nil) })
	if err != nil && refusalCount < maxRefusalCount {
		return false, fmt.Errorf("%w: %w", ErrNotRestarted, err)
	}
	return err == nil, nil
}
