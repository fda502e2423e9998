package format

// HasBranchIDs reports whether the action change_branch replaces recover_fork, so that the signatures of a later
// epoch name their branch.
func (rules Rules) HasBranchIDs() bool { return rules.Version() >= 4 }
