package format

// HasAttachments reports whether a transaction can declare attachments, whose content stays out of the ledger.
func (rules Rules) HasAttachments() bool { return rules.Version() >= 4 }
