package format

// SiblingsRequestReports reports whether every replica node that can follow the ledger asks its siblings for
// their height before a read. It changes no outcome.
func (rules Rules) SiblingsRequestReports() bool { return rules.Version() >= 2 }

// SiblingsOmitReadOnlyNodes reports whether every replica node that can follow the ledger leaves a read-only sibling out
// of those reports. It changes no outcome.
func (rules Rules) SiblingsOmitReadOnlyNodes() bool { return rules.Version() >= 4 }
