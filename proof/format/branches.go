package format

// HasBranchIDs reports whether the action change_branch replaces recover_fork, so that the signatures of a later
// epoch name their branch.
func (rules Rules) HasBranchIDs() bool { return rules.Version() >= 4 }

// HasPartyNodeIdentities reports whether a party's nodes take their IDs from its own range, prove the possession of
// their keys, and need names that are unique only within it. No party can then void a pending proposal.
func (rules Rules) HasPartyNodeIdentities() bool { return rules.Version() >= 4 }

// ProtectsSingleLogNode reports whether only a branch change can replace a network's only log node. Otherwise the
// approved key alone signs the checkpoints after a replacement, whether or not the log has recorded it.
func (rules Rules) ProtectsSingleLogNode() bool { return rules.Version() >= 4 }
