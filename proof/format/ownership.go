package format

// LetsQuorumDropAnyObject reports whether a DROP by another party than the owner is a vote instead of an error.
func (rules Rules) LetsQuorumDropAnyObject() bool { return rules.Version() >= 2 }

// RequiresParentConsent reports whether a new foreign key needs the REFERENCES permission of its parent
// table. Otherwise the INSERT permission suffices.
func (rules Rules) RequiresParentConsent() bool { return rules.Version() >= 2 }

// GuaranteesShares reports whether each party has a share of the catalog objects, and of each table's
// AUTO_INCREMENT values, that the others cannot take.
func (rules Rules) GuaranteesShares() bool { return rules.Version() >= 2 }

// CanBindOwners reports whether a table's policy can restrict the schema changes of its owner.
func (rules Rules) CanBindOwners() bool { return rules.Version() >= 2 }
