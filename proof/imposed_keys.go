package proof

import "slices"

// ImposedKey is an administration key that a quorum gave to a party's name without the approval of the
// previous key. Its holder can add nodes and so write under that name.
type ImposedKey struct {
	Party    string
	AdminKey PublicKey
	// Height is that of the change, or 0 if it is not known.
	Height Height
}

// imposedKeyFinder follows the names of the current and former parties through verified changes.
type imposedKeyFinder struct {
	names     map[PartyID]string
	usedNames map[string]bool
}

func newImposedKeyFinder(genesis *Membership) imposedKeyFinder {
	finder := imposedKeyFinder{map[PartyID]string{}, map[string]bool{}}
	for _, party := range genesis.Parties {
		finder.names[party.ID], finder.usedNames[party.Name] = party.Name, true
	}
	return finder
}

// applyChange also reports the admission of a party under the name of a removed one, which has the same effect.
func (finder imposedKeyFinder) applyChange(change *ConfigChange, height Height) (key ImposedKey, isImposed bool) {
	if replacement := change.Action.SetAdminKey; replacement != nil {
		return ImposedKey{finder.names[replacement.Party], replacement.AdminKey, height}, change.findOwnApproval() < 0
	}
	if admitted := change.Action.AdmitParty; admitted != nil {
		key, isImposed = ImposedKey{admitted.Name, admitted.AdminKey, height}, finder.usedNames[admitted.Name]
		finder.names[admitted.ID], finder.usedNames[admitted.Name] = admitted.Name, true
	}
	return key, isImposed
}

// findOwnApproval returns the index of the approval by the party whose administration key the change replaces, or -1.
func (change *ConfigChange) findOwnApproval() int {
	replacement := change.Action.SetAdminKey
	return slices.IndexFunc(change.Approvals, func(approval Approval) bool { return replacement != nil && approval.Party == replacement.Party })
}

// ListImposedKeys returns the imposed keys of all parties in ledger order.
func (history *MembershipHistory) ListImposedKeys() (keys []ImposedKey) {
	finder := newImposedKeyFinder(history.genesis)
	for _, applied := range history.changes {
		if key, isImposed := finder.applyChange(applied.Change, applied.Height); isImposed {
			keys = append(keys, key)
		}
	}
	return keys
}

// ListPartiesWithImposedKeys returns the party of each ImposedKey in verified changes. The changes that lead
// to a node which such a key added cannot omit it.
func (trust *Trust) ListPartiesWithImposedKeys(changes KeyChanges) (names []string) {
	if len(changes) == 0 {
		return nil
	}
	finder := newImposedKeyFinder(trust.genesis)
	for index := range changes {
		if key, isImposed := finder.applyChange(&changes[index], 0); isImposed {
			names = append(names, key.Party)
		}
	}
	return names
}
