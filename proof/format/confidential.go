package format

// HasConfidentialColumns reports whether policies can have SELECT rules, and parties reader keys and reader sets.
func (rules Rules) HasConfidentialColumns() bool { return rules.Version() >= 4 }
