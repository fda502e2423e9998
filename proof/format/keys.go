package format

// RefusesSmallOrderKeys reports whether a genesis file or a configuration change may not add a public key of small order.
func (rules Rules) RefusesSmallOrderKeys() bool { return rules.Version() >= 2 }
