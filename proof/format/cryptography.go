package format

// RefusesSmallOrderKeys reports whether a genesis file or a configuration change may not add a public key of small order.
func (rules Rules) RefusesSmallOrderKeys() bool { return rules.Version() >= 2 }

// SeparatesVoteHashes reports whether the hash of a schema vote starts with a domain separation prefix.
func (rules Rules) SeparatesVoteHashes() bool { return rules.Version() >= 2 }

// AllowsNodeKeyAsAdminKey reports whether a quorum can set an administration key that a node already has. Otherwise any
// party can void that proposal, because adding a node needs only its public key.
func (rules Rules) AllowsNodeKeyAsAdminKey() bool { return rules.Version() >= 3 }
