package format

// RefusesSmallOrderKeys reports whether a genesis file or a configuration change may not add a public key of small order.
func (rules Rules) RefusesSmallOrderKeys() bool { return rules.Version() >= 2 }

// SeparatesVoteHashes reports whether the hash of a schema vote starts with a domain separation prefix.
func (rules Rules) SeparatesVoteHashes() bool { return rules.Version() >= 2 }
