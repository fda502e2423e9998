package proof

import (
	"fmt"
	"maps"
	"slices"
)

// PartyNames holds the names of present and past parties. An ID is never reused, and a name never changes.
type PartyNames map[PartyID]string

// GetName returns the party's name or, for an unknown party, a text that is no valid name.
func (names PartyNames) GetName(id PartyID) string {
	if name, isKnown := names[id]; isKnown {
		return name
	}
	return fmt.Sprintf("party ID %d", id)
}

// HasName reports whether a party has or had name.
func (names PartyNames) HasName(name string) bool {
	return slices.Contains(slices.Collect(maps.Values(names)), name)
}

func listPartyNames(genesis *Membership) PartyNames {
	names := PartyNames{}
	for _, party := range genesis.Parties {
		names[party.ID] = party.Name
	}
	return names
}

func (names PartyNames) addAdmittedParty(change *ConfigChange) {
	if party := change.Action.AdmitParty; party != nil {
		names[party.ID] = party.Name
	}
}

// ListPartyNames returns the names of all parties that the ledger has had.
func (history *MembershipHistory) ListPartyNames() PartyNames {
	names := listPartyNames(history.genesis)
	for _, applied := range history.changes {
		names.addAdmittedParty(applied.Change)
	}
	return names
}

// ListPartyNames returns the names of the founders and of the parties that changes admit. ResolveKeys must
// have accepted changes.
func (trust *Trust) ListPartyNames(changes KeyChanges) PartyNames {
	names := listPartyNames(trust.genesis)
	for index := range changes {
		names.addAdmittedParty(&changes[index])
	}
	return names
}
