package format

// SharesKeyChanges reports whether a proof of changes holds equal lists of key changes once. The checkers of
// earlier releases cannot read such a proof.
func (rules Rules) SharesKeyChanges() bool { return rules.Version() >= 3 }

// LinksKeysInBundles reports whether a bundle whose histories end at a batch of this version can name the other key of an update of
// a primary key, and words a change of a long text once. Checkers of earlier releases would reject both, as they do such a batch.
func (rules Rules) LinksKeysInBundles() bool { return rules.Version() >= 4 }
