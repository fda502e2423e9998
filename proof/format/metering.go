package format

// ContainsDishonestParty reports whether the time and storage that one party can cost the others are bounded.
func (rules Rules) ContainsDishonestParty() bool { return rules.Version() >= 2 }

// BoundsKeyIndexWork reports whether the key index omits oversized entries, and limits in bytes the versions
// that one interval reads for new indexes.
func (rules Rules) BoundsKeyIndexWork() bool { return rules.Version() >= 2 }
