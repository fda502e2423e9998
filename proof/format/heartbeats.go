package format

// HasSignedHeartbeats reports whether a heartbeat counts only with the signatures of a majority of the log nodes. It
// changes no outcome.
func (rules Rules) HasSignedHeartbeats() bool { return rules.Version() >= 4 }
