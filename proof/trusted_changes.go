package proof

import "slices"

// The key changes of a document normally start at the genesis file. With KeyChangesAfter they start at the membership
// with that hash, and the verifier takes the earlier ones from its pinned statement.

// ExpandKeyChanges returns the changes from the genesis file on. after is a KeyChangesAfter, and may be zero.
func (trust *Trust) ExpandKeyChanges(after Hash, changes KeyChanges) (KeyChanges, error) {
	if after == (Hash{}) {
		return changes, nil
	}
	count := slices.Index(trust.pinnedHashes, after) + 1
	if count == 0 {
		return nil, NewInvalidError("the document omits the key changes up to membership_hash=%s; pin a trusted statement with that membership or a later one", after)
	}
	return slices.Concat(trust.pinnedChanges[:count], changes), nil
}

// NewExpandingTrust is NewTrust for a prover's check of its own documents, which may omit any of the history's key changes. It pins nothing.
func (history *MembershipHistory) NewExpandingTrust() *Trust {
	trust := history.NewTrust()
	for index, applied := range history.changes {
		trust.pinnedChanges, trust.pinnedHashes = append(trust.pinnedChanges, history.getTrimmedChange(index)), append(trust.pinnedHashes, applied.Membership.Hash)
	}
	return trust
}

func (trust *Trust) resolveKeysAfter(after Hash, changes KeyChanges) (*Membership, error) {
	expanded, err := trust.ExpandKeyChanges(after, changes)
	if err != nil {
		return nil, err
	}
	return trust.ResolveKeys(expanded)
}

// PinnedMembershipHash returns the MembershipHash of the pinned statement, or zero without one.
func (trust *Trust) PinnedMembershipHash() Hash { return trust.pinnedStatement.MembershipHash }

// OmitKeyChanges returns KeyChangesAfter and KeyChanges for a signature at height, whose changes start at the genesis file. It omits
// those up to the membership with the hash trusted, if the ledger had that at or before height and that saves anything.
func (history *MembershipHistory) OmitKeyChanges(trusted Hash, height Height, changes KeyChanges) (Hash, KeyChanges) {
	for _, applied := range history.changes[:history.countChangesBelow(height)] {
		if applied.Membership.Hash == trusted {
			return applied.Membership.omitAppliedChanges(changes)
		}
	}
	return Hash{}, changes
}

func (membership *Membership) omitAppliedChanges(changes KeyChanges) (Hash, KeyChanges) {
	remaining := slices.DeleteFunc(slices.Clone(changes), func(change ConfigChange) bool { return membership.HasApplied(&change) })
	if len(remaining) == len(changes) {
		return Hash{}, changes
	}
	return membership.Hash, remaining
}

// OmitTrustedChanges removes from the receipt the key changes that the pinned statement has, wherever it still verifies without them.
func (receipt *Receipt) OmitTrustedChanges(trust *Trust) error {
	if _, err := receipt.Verify(trust); err != nil || trust.pinned == nil {
		return err
	}
	omit := func(after *Hash, changes *KeyChanges) {
		originalAfter, original := *after, *changes
		if originalAfter != (Hash{}) {
			return
		}
		*after, *changes = trust.pinned.omitAppliedChanges(original)
		if _, err := receipt.Verify(trust); err != nil {
			*after, *changes = originalAfter, original
		}
	}
	omit(&receipt.Checkpoint.KeyChangesAfter, &receipt.Checkpoint.KeyChanges)
	if attestation := receipt.Attestation; attestation != nil {
		omit(&attestation.KeyChangesAfter, &attestation.KeyChanges)
	} else {
		omit(&receipt.Countersigned.Statement.KeyChangesAfter, &receipt.Countersigned.Statement.KeyChanges)
	}
	return nil
}
