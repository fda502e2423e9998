package format

// HasBases reports whether replay marks boundaries and counts the parties' reports of base runs.
func (rules Rules) HasBases() bool { return rules.Version() >= 4 }
