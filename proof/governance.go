package proof

import (
	"cmp"
	"fmt"
	"maps"
	"slices"

	"github.com/vinterhall/vinterdb/proof/merkle"
)

// Propose returns the unapproved change that applies action to this membership, or an error if
// the action is invalid.
func (membership *Membership) Propose(action ConfigAction) (*ConfigChange, error) {
	change := &ConfigChange{Epoch: membership.Epoch, Action: action}
	change.Sequence, change.PreviousHash = membership.getNextLink(&action)
	next, err := membership.Preview(change)
	if err != nil {
		return nil, err
	}
	// A proposal survives a node that takes its administration key later, but must not start with a node's key.
	sharedKeys := slices.DeleteFunc(membership.listShareableKeys(), func(key PublicKey) bool {
		return !slices.ContainsFunc(membership.Parties, func(party Party) bool { return party.AdminKey == key })
	})
	if err := next.checkUniqueness(sharedKeys); err != nil {
		return nil, err
	}
	return change, nil
}

// getNextLink returns the Sequence and PreviousHash that the next change with action must have.
func (membership *Membership) getNextLink(action *ConfigAction) (uint64, Hash) {
	if action.SetPartyNodes != nil {
		return membership.partySequences[action.SetPartyNodes.Party] + 1, membership.NetworkID
	}
	return membership.quorumSequence + 1, membership.GetQuorumHash()
}

// quorumLink is an element of the quorum's chain, which starts with the network ID.
type quorumLink struct {
	hash     Hash
	previous *quorumLink
}

// GetQuorumHash returns the ProposalHash of the newest change that a quorum approved, or the network ID.
func (membership *Membership) GetQuorumHash() Hash { return membership.quorumChain.hash }

// HasQuorumHash reports whether hash is the result of GetQuorumHash for this membership or a predecessor.
func (membership *Membership) HasQuorumHash(hash Hash) bool {
	for link := membership.quorumChain; link != nil; link = link.previous {
		if link.hash == hash {
			return true
		}
	}
	return false
}

// Apply validates change and its approvals, and returns the resulting membership.
func (membership *Membership) Apply(change *ConfigChange) (*Membership, error) {
	next, err := membership.Preview(change)
	if err != nil {
		return nil, err
	}
	if err := membership.verifyAuthorization(change); err != nil {
		return nil, fmt.Errorf("configuration change sequence=%d: %w", change.Sequence, err)
	}
	return next, nil
}

// Preview is Apply without checking approvals. Use it to validate a proposal, never to trust one.
func (membership *Membership) Preview(change *ConfigChange) (*Membership, error) {
	next, err := membership.deriveNext(change, false)
	if err == nil {
		err = cmp.Or(next.checkUniqueness(membership.listShareableKeys()), next.checkAddedKeys(membership.listSmallOrderKeys()),
			membership.checkNodeIdentities(&change.Action, next))
	}
	if err != nil {
		return nil, fmt.Errorf("configuration change sequence=%d: %w", change.Sequence, err)
	}
	return next, nil
}

// listShareableKeys returns the node keys that may also be administration keys after the next change.
func (membership *Membership) listShareableKeys() (keys []PublicKey) {
	if membership.Rules().AllowsNodeKeyAsAdminKey() {
		for node := range membership.Nodes() {
			keys = append(keys, node.PublicKey)
		}
	}
	return keys
}

// HasApplied reports whether this membership is at or past the sequence number of change.
func (membership *Membership) HasApplied(change *ConfigChange) bool {
	nextSequence, _ := membership.getNextLink(&change.Action)
	return change.Sequence < nextSequence
}

// CountRequiredApprovals returns 1 for a party's change of its own nodes and Quorum otherwise.
func (membership *Membership) CountRequiredApprovals(change *ConfigChange) int {
	if change.Action.SetPartyNodes != nil {
		return 1
	}
	return membership.Quorum()
}

// VerifyApprovals checks every approval that change has, but not whether there are enough.
func (membership *Membership) VerifyApprovals(change *ConfigChange) error {
	message := change.buildMessage(membership.GetSigningID())
	for index, approval := range change.Approvals {
		party, found := membership.FindParty(approval.Party)
		switch own := change.Action.SetPartyNodes; {
		case !found:
			return NewInvalidError("approval by unknown party=%d", approval.Party)
		case index > 0 && approval.Party <= change.Approvals[index-1].Party:
			return NewInvalidError("approval by party=%d is repeated or out of order", approval.Party)
		case own != nil && own.Party != approval.Party:
			return NewInvalidError("party=%d cannot approve the nodes of party=%d", approval.Party, own.Party)
		}
		if err := membership.verifyMessage(party.Name, party.AdminKey, message, approval.Signature); err != nil {
			return err
		}
	}
	return nil
}

func (membership *Membership) verifyAuthorization(change *ConfigChange) error {
	if required := membership.CountRequiredApprovals(change); len(change.Approvals) < required {
		return NewInvalidError("expected at least %d approvals, actual %d", required, len(change.Approvals))
	}
	return membership.VerifyApprovals(change)
}

// deriveNext applies change without checking approvals. With allowsGaps, a party's earlier
// SetPartyNodes changes may be missing.
func (membership *Membership) deriveNext(change *ConfigChange, allowsGaps bool) (*Membership, error) {
	if count := change.Action.countFields(); count != 1 {
		return nil, NewInvalidError("expected 1 action, actual %d", count)
	}
	if err := membership.checkEpoch(change.Epoch); err != nil {
		return nil, err
	}
	own := change.Action.SetPartyNodes
	sequence, previousHash := membership.getNextLink(&change.Action)
	if allowsGaps && own != nil {
		sequence = max(sequence, change.Sequence)
	} else if limit := membership.Limits.MaxPartyNodeChanges; own != nil && sequence > uint64(limit) {
		return nil, NewInvalidError("party=%d has reached max_party_node_changes=%d", own.Party, limit)
	}
	if change.Sequence < sequence {
		return nil, NewInvalidError("expected sequence=%d, actual %d: another change was recorded first, so create this proposal again and collect new approvals",
			sequence, change.Sequence)
	}
	if change.Sequence != sequence || change.PreviousHash != previousHash {
		return nil, NewInvalidError("expected sequence=%d and previous_hash=%s, actual %d and %s",
			sequence, previousHash, change.Sequence, change.PreviousHash)
	}

	next := *membership
	next.Parties = slices.Clone(membership.Parties)
	proposalHash := change.ProposalHash()
	next.Sequence++
	next.Hash = extendMembershipHash(membership.Hash, proposalHash)
	if own != nil {
		next.partySequences = maps.Clone(membership.partySequences)
		next.partySequences[own.Party] = sequence
	} else {
		next.quorumSequence, next.quorumChain = sequence, &quorumLink{proposalHash, membership.quorumChain}
	}
	if err := next.applyAction(&change.Action); err != nil {
		return nil, err
	}
	if err := next.buildIndex(); err != nil {
		return nil, err
	}
	return &next, next.retireNodes(membership)
}

func extendMembershipHash(hash, proposalHash Hash) Hash {
	return merkle.HashWithPrefix(prefixMembership, slices.Concat(hash[:], proposalHash[:]))
}

// retireNodes records the IDs that previous has and this membership lacks.
func (membership *Membership) retireNodes(previous *Membership) error {
	var removedIDs []NodeID
	for old := range previous.Nodes() {
		if node, found := membership.FindNode(old.ID); !found {
			removedIDs = append(removedIDs, old.ID)
		} else if node.Role != old.Role {
			return NewInvalidError("node id=%d cannot change its role from %s to %s", old.ID, old.Role, node.Role)
		}
	}
	if len(removedIDs) > 0 {
		membership.retiredNodeIDs = slices.Concat(previous.retiredNodeIDs, removedIDs)
		slices.Sort(membership.retiredNodeIDs)
	}
	return nil
}

// applyAction modifies a private copy of a membership, whose Parties slice is already cloned.
func (membership *Membership) applyAction(action *ConfigAction) error {
	switch {
	case action.AdmitParty != nil:
		return membership.addParty(*action.AdmitParty)
	case action.RemoveParty != nil:
		return membership.editParty(*action.RemoveParty, func(index int) {
			membership.Parties = slices.Delete(membership.Parties, index, index+1)
		})
	case action.SetAdminKey != nil:
		return membership.editParty(action.SetAdminKey.Party, func(index int) {
			membership.Parties[index].AdminKey = action.SetAdminKey.AdminKey
		})
	case action.SetPartyNodes != nil:
		return membership.editParty(action.SetPartyNodes.Party, func(index int) {
			membership.Parties[index].Nodes = slices.Clone(action.SetPartyNodes.Nodes)
		})
	case action.ReplaceLogNode != nil:
		return membership.replaceLogNode(action.ReplaceLogNode)
	case action.SetLimits != nil:
		membership.Limits = *action.SetLimits
	case action.ActivateFormat != nil:
		if *action.ActivateFormat <= membership.FormatVersion {
			return NewInvalidError("format version=%d must exceed the current %d", *action.ActivateFormat, membership.FormatVersion)
		}
		membership.FormatVersion = *action.ActivateFormat
		membership.Limits = membership.Limits.ConvertToVersion(membership.FormatVersion)
	case action.GetBranchChange() != nil:
		return membership.startBranch(action)
	}
	return nil
}

func (membership *Membership) editParty(id PartyID, edit func(index int)) error {
	index, found := membership.findPartyIndex(id)
	if !found {
		return NewInvalidError("party=%d is not a member", id)
	}
	edit(index)
	return nil
}

func (membership *Membership) replaceLogNode(replacement *LogNodeReplacement) error {
	index := slices.IndexFunc(membership.LogNodes, func(node Node) bool { return node.ID == replacement.Removed })
	if index < 0 {
		return NewInvalidError("removed node=%d is not a log node", replacement.Removed)
	}
	if len(membership.LogNodes) == 1 && membership.Rules().ProtectsSingleLogNode() {
		return NewInvalidError("node=%d is the only log node, which only a recovery can replace: propose recover-fork", replacement.Removed)
	}
	if replacement.Added.ID == replacement.Removed {
		return NewInvalidError("added log node must not reuse id=%d", replacement.Removed)
	}
	membership.LogNodes = slices.Clone(membership.LogNodes)
	membership.LogNodes[index] = replacement.Added
	return nil
}
