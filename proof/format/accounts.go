package format

// RequireAccountExtensions fails unless every replica node that can follow the ledger reads roles and TLS requirements in its
// party's accounts. It changes no outcome.
func (rules Rules) RequireAccountExtensions() error {
	return rules.RequireVersion(4, "a role or a REQUIRE clause")
}
