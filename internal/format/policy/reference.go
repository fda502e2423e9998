package policy

import (
	"github.com/vinterhall/vinterdb/proof/format"
	"github.com/vinterhall/vinterdb/proof/table"
)

// AllowsReference reports whether a table of childOwner may get a foreign key to parent.
func AllowsReference(rules format.Rules, parent *table.Schema, childOwner table.PartyID) bool {
	if rules.RequiresParentConsent() {
		return parent.GetReferrers().Allows(childOwner)
	}
	return parent.Owner == childOwner || parent.Policy.Insert.Allows(childOwner)
}
