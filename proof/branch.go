package proof

// branchLink is one epoch of a membership's ancestry.
type branchLink struct {
	id    Hash
	epoch Epoch
	// signingID is id, or the network ID if the action recover_fork started the epoch.
	signingID Hash
	previous  *branchLink
}

// GetBranchID returns the ProposalHash of the change that started the epoch, or the network ID in the first one.
// Competing branches share an epoch, but no ID.
func (membership *Membership) GetBranchID() Hash { return membership.branch.id }

// DescendsFrom reports whether branchID is that of this membership's branch or of an ancestor.
func (membership *Membership) DescendsFrom(branchID Hash) bool {
	for link := membership.branch; link != nil; link = link.previous {
		if link.id == branchID {
			return true
		}
	}
	return false
}

// ListBranchIDs returns the ID of this membership's branch and then those of its ancestors.
func (membership *Membership) ListBranchIDs() (ids []Hash) {
	for link := membership.branch; link != nil; link = link.previous {
		ids = append(ids, link.id)
	}
	return ids
}

// GetSigningID returns the hash that the signed messages of this epoch contain. It is the branch ID, except on
// a branch that started before format version 4, whose messages contain the network ID.
func (membership *Membership) GetSigningID() Hash { return membership.branch.signingID }

// findBranchAt returns the link of epoch, or the nearest one if the ancestry lacks it.
func (membership *Membership) findBranchAt(epoch Epoch) *branchLink {
	link := membership.branch
	for link.epoch > epoch && link.previous != nil {
		link = link.previous
	}
	return link
}

// NewBranchAction returns the action that starts branch under the membership's format version.
func (membership *Membership) NewBranchAction(branch ForkRecovery) ConfigAction {
	if membership.Rules().HasBranchIDs() {
		return ConfigAction{ChangeBranch: &branch}
	}
	return ConfigAction{RecoverFork: &branch}
}

// GetBranchChange returns ChangeBranch or RecoverFork, or nil for any other action.
func (action *ConfigAction) GetBranchChange() *ForkRecovery {
	if action.ChangeBranch != nil {
		return action.ChangeBranch
	}
	return action.RecoverFork
}

// startBranch modifies a private copy of a membership, whose quorum chain ends with the change that has action.
func (membership *Membership) startBranch(action *ConfigAction) error {
	hasBranchIDs := membership.Rules().HasBranchIDs()
	if action.RecoverFork != nil && hasBranchIDs {
		return NewInvalidError("format version=%d has the action change_branch instead of recover_fork", membership.FormatVersion)
	} else if action.ChangeBranch != nil && !hasBranchIDs {
		return NewInvalidError("format version=%d has the action recover_fork instead of change_branch", membership.FormatVersion)
	}
	membership.Epoch++
	membership.LogNodes = append([]Node(nil), action.GetBranchChange().LogNodes...)
	membership.branch = &branchLink{membership.GetQuorumHash(), membership.Epoch, membership.NetworkID, membership.branch}
	if hasBranchIDs {
		membership.branch.signingID = membership.branch.id
	}
	return nil
}
