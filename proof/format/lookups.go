package format

// HasDeferredLookups reports whether a deferred write may use other rows, and find its own by any unique key.
func (rules Rules) HasDeferredLookups() bool { return rules.Version() >= 2 }
