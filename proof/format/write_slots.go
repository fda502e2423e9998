package format

// HasSlotSequence reports whether a node's submissions from proof.FirstSlotSequence on form a sequence of their own.
func (rules Rules) HasSlotSequence() bool { return rules.Version() >= 2 }
