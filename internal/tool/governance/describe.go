package governance

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/vinterhall/vinterdb/proof"
)

// ProposalSummary is what an approver should read.
type ProposalSummary struct {
	// ProposalHash is equal in all copies, whatever their approvals.
	ProposalHash  proof.Hash `json:"proposal_hash"`
	Description   []string   `json:"description"`
	ApprovedBy    []string   `json:"approved_by"`
	RequiredCount int        `json:"required_approvals"`
}

// Summarize derives the description from the signed action alone.
func (proposal *Proposal) Summarize() ProposalSummary {
	change, membership := &proposal.Change, proposal.membership
	summary := ProposalSummary{change.ProposalHash(), describeAction(membership, &change.Action), []string{}, membership.CountRequiredApprovals(change)}
	for _, approval := range change.Approvals {
		summary.ApprovedBy = append(summary.ApprovedBy, getPartyName(membership, approval.Party))
	}
	return summary
}

func (summary ProposalSummary) String() string {
	return fmt.Sprintf("Proposal %s\n%s\nApprovals: %d of %d required %v", summary.ProposalHash,
		strings.Join(summary.Description, "\n  "), len(summary.ApprovedBy), summary.RequiredCount, summary.ApprovedBy)
}

func getPartyName(membership *proof.Membership, id proof.PartyID) string {
	party, _ := membership.FindParty(id)
	return party.Name
}

// describeAction returns a heading and its details.
func describeAction(membership *proof.Membership, action *proof.ConfigAction) []string {
	switch {
	case action.AdmitParty != nil:
		return describeParty("Admit party", *action.AdmitParty)
	case action.RemoveParty != nil:
		return []string{"Remove party " + getPartyName(membership, *action.RemoveParty)}
	case action.SetAdminKey != nil:
		return []string{fmt.Sprintf("Set the administration key of party %s to %s", getPartyName(membership, action.SetAdminKey.Party), action.SetAdminKey.AdminKey)}
	case action.SetPartyNodes != nil:
		return describeNodes("Set the nodes of party "+getPartyName(membership, action.SetPartyNodes.Party), action.SetPartyNodes.Nodes...)
	case action.ReplaceLogNode != nil:
		removed, _ := membership.FindNode(action.ReplaceLogNode.Removed)
		return describeNodes("Replace log node "+removed.Name+" with", action.ReplaceLogNode.Added)
	case action.SetLimits != nil:
		return describeLimits("Change limits", membership.Limits, *action.SetLimits)
	case action.ActivateFormat != nil:
		return []string{
			fmt.Sprintf("Activate format version %d", *action.ActivateFormat),
			fmt.Sprintf("it cannot be undone, and every node whose release does not support it stops; this release supports up to version %d", proof.FormatVersion),
		}
	default:
		recovery := action.GetBranchChange()
		return describeNodes(fmt.Sprintf("Start a branch in epoch %d from the ledger with root %s at height %d, abandon all other batches, and use these log nodes",
			membership.Epoch+1, recovery.SurvivingRoot, recovery.SurvivingHeight), recovery.LogNodes...)
	}
}

func describeParty(prefix string, party proof.Party) []string {
	return describeNodes(fmt.Sprintf("%s %s, administration key %s", prefix, party.Name, party.AdminKey), party.Nodes...)
}

func describeNodes(heading string, nodes ...proof.Node) []string {
	lines := []string{heading}
	for _, described := range nodes {
		lines = append(lines, fmt.Sprintf("%s (%s) at %s, key %s", described.Name, described.Role, described.Address, described.PublicKey))
	}
	return lines
}

func describeLimits(heading string, before, after proof.Limits) []string {
	lines, oldValues, newValues := []string{heading}, convertLimitsToMap(before), convertLimitsToMap(after)
	for _, name := range slices.Sorted(maps.Keys(newValues)) {
		if oldValues[name] != newValues[name] {
			lines = append(lines, fmt.Sprintf("%s: %d -> %d", name, oldValues[name], newValues[name]))
		}
	}
	if before == after {
		lines = append(lines, "none")
	}
	return lines
}

// GenesisSummary is a genesis file with its fingerprint, which is the network ID.
type GenesisSummary struct {
	Fingerprint proof.Hash     `json:"fingerprint"`
	Genesis     *proof.Genesis `json:"genesis"`
}

// SummarizeGenesis returns the summary of a valid genesis file.
func SummarizeGenesis(genesis *proof.Genesis) GenesisSummary {
	return GenesisSummary{genesis.NetworkID(), genesis}
}

func (summary GenesisSummary) String() string {
	genesis := summary.Genesis
	sections := [][]string{{fmt.Sprintf("Network %s, databases %v", genesis.Name, genesis.Databases)}, describeNodes("Log nodes", genesis.LogNodes...)}
	for _, party := range genesis.Parties {
		sections = append(sections, describeParty("Party", party))
	}
	var text strings.Builder
	for _, lines := range append(sections, describeLimits("Limits that differ from the defaults", proof.DefaultLimits(), genesis.Limits)) {
		fmt.Fprintln(&text, strings.Join(lines, "\n  "))
	}
	return text.String() + "Fingerprint " + summary.Fingerprint.String()
}
