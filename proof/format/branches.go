package format

// HasBranchIDs reports whether the action change_branch replaces recover_fork, so that the signatures of a later
// epoch name their branch.
func (rules Rules) HasBranchIDs() bool { return rules.Version() >= 4 }

// HasPartyNodeIdentities reports whether a party's nodes take their IDs from its own range, prove the possession of
// their keys, and need names that are unique only within it. No party can then void a pending proposal.
func (rules Rules) HasPartyNodeIdentities() bool { return rules.Version() >= 4 }
