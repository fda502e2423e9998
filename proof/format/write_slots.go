package format

// HasSlotSequence reports whether a node's submissions from proof.FirstSlotSequence on form a sequence of their own.
func (rules Rules) HasSlotSequence() bool { return rules.Version() >= 2 }

// GroupsSequences reports whether replay stores the sequences of several nodes in one row.
func (rules Rules) GroupsSequences() bool { return rules.Version() >= 2 }
