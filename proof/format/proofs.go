package format

// SharesKeyChanges reports whether a proof of changes holds equal lists of key changes once. The checkers of
// earlier releases cannot read such a proof.
func (rules Rules) SharesKeyChanges() bool { return rules.Version() >= 3 }
