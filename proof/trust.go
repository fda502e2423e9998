package proof

import "fmt"

// Trust verifies documents against a genesis file. It caches recent signature checks in bounded
// memory, so share one instance. It is safe for concurrent use.
type Trust struct {
	genesis *Membership
	// pinned is the membership at pinnedStatement, or nil.
	pinned          *Membership
	pinnedStatement Statement
	// pinnedChanges lead to pinned, and pinnedHashes has the Membership.Hash after each of them.
	pinnedChanges KeyChanges
	pinnedHashes  []Hash

	memberships verificationCache[Membership]
	checkpoints verificationCache[Membership]
	batches     verificationCache[VerifiedBatch]
}

// NewTrust validates genesis and returns the Trust that it anchors.
func NewTrust(genesis *Genesis) (*Trust, error) {
	membership, err := NewMembership(genesis)
	if err != nil {
		return nil, err
	}
	return &Trust{genesis: membership}, nil
}

// NewTrust returns the Trust that the history's genesis file anchors.
func (history *MembershipHistory) NewTrust() *Trust { return &Trust{genesis: history.genesis} }

// NetworkID returns the hash of the genesis file.
func (trust *Trust) NetworkID() Hash { return trust.genesis.NetworkID }

// Pin verifies document and returns a Trust that accepts a receipt or proof only if its signatures
// also satisfy the membership of that statement, or a later one. Without a pin, the holders of enough
// retired keys could forge a document by omitting the changes that retired them.
func (trust *Trust) Pin(document *StatementDocument) (*Trust, error) {
	membership, err := document.Verify(trust)
	if err != nil {
		return nil, err
	}
	statement := &document.Statement
	pinning := &Trust{genesis: trust.genesis, pinned: membership, pinnedStatement: statement.Statement}
	pinning.pinnedChanges, err = trust.ExpandKeyChanges(statement.KeyChangesAfter, statement.KeyChanges)
	hash := trust.genesis.Hash
	for index := range pinning.pinnedChanges {
		hash = extendMembershipHash(hash, pinning.pinnedChanges[index].ProposalHash())
		pinning.pinnedHashes = append(pinning.pinnedHashes, hash)
	}
	return pinning, err
}

// VerifyEnvelope checks the type, version and network of a document.
func (trust *Trust) VerifyEnvelope(envelope Envelope, expectedType DocumentType) error {
	return trust.VerifyVersionedEnvelope(envelope, expectedType, 1)
}

// VerifyVersionedEnvelope is VerifyEnvelope for a document type that has the versions up to latestVersion.
func (trust *Trust) VerifyVersionedEnvelope(envelope Envelope, expectedType DocumentType, latestVersion uint32) error {
	if envelope.Type != expectedType {
		return NewInvalidError("expected type=%q, actual %q", expectedType, envelope.Type)
	}
	if envelope.NetworkID != trust.NetworkID() {
		return NewInvalidError("the document belongs to network %s, the genesis file defines network %s", envelope.NetworkID, trust.NetworkID())
	}
	return checkVersionUpTo("the document", envelope.Version, latestVersion)
}

// ResolveKeys verifies changes and returns the membership that they lead to. That membership lacks
// the effects of omitted changes, so use it only to check signatures and to name their signers.
func (trust *Trust) ResolveKeys(changes KeyChanges) (*Membership, error) {
	if len(changes) == 0 {
		return trust.genesis, nil
	}
	const membershipBytes = 16 << 10
	key := appendList(nil, changes, (*ConfigChange).Append)
	for index := range changes {
		// The encoding, and so the cache key, covers only the first action.
		if count := changes[index].Action.countFields(); count != 1 {
			return nil, NewInvalidError("key change: expected 1 action, actual %d", count)
		}
	}
	return trust.memberships.getOrVerify(key, membershipBytes, func() (membership *Membership, err error) {
		membership = trust.genesis
		for index := 0; index < len(changes) && err == nil; index++ {
			membership, err = membership.applyKeyChange(&changes[index])
		}
		return membership, err
	})
}

// VerifyCheckpoint checks a checkpoint against the genesis file, regardless of a pin, and returns
// the result of ResolveKeys.
func (trust *Trust) VerifyCheckpoint(checkpoint *CheckpointProof) (*Membership, error) {
	membership, err := trust.resolveKeysAfter(checkpoint.KeyChangesAfter, checkpoint.KeyChanges)
	if err != nil {
		return nil, err
	}
	key := append(checkpoint.Append(make([]byte, 0, 512)), membership.Hash[:]...)
	return trust.checkpoints.getOrVerify(key, 1<<10, func() (*Membership, error) {
		return membership, checkpoint.Verify(membership)
	})
}

func (trust *Trust) verifyPinnedCheckpoint(checkpoint *CheckpointProof) (*Membership, error) {
	membership, err := trust.VerifyCheckpoint(checkpoint)
	if err != nil {
		return nil, err
	}
	return membership, trust.verifyAgainstPin(checkpoint.KeyChanges, checkpoint.Verify)
}

// VerifyStatement checks a statement against the genesis file and the pin, and returns the result
// of ResolveKeys.
func (trust *Trust) VerifyStatement(statement *StatementProof) (*Membership, error) {
	membership, err := trust.resolveKeysAfter(statement.KeyChangesAfter, statement.KeyChanges)
	if err != nil {
		return nil, err
	}
	if err := statement.Verify(membership); err != nil {
		return nil, err
	}
	if pinned := trust.pinnedStatement; pinned.Epoch == statement.Epoch && pinned.LastHeight == statement.LastHeight && pinned != statement.Statement {
		return nil, NewInvalidError("the statement at height=%d differs from the trusted statement", statement.LastHeight)
	}
	return membership, trust.verifyAgainstPin(statement.KeyChanges, statement.Verify)
}

// verifyMembership is VerifyStatement for a proof that must contain every change.
func (trust *Trust) verifyMembership(statement *StatementProof) (*Membership, error) {
	membership, err := trust.VerifyStatement(statement)
	if err != nil {
		return nil, err
	}
	if membership.Hash != statement.MembershipHash {
		return nil, NewInvalidError("key changes are incomplete: expected membership hash %s, actual %s", statement.MembershipHash, membership.Hash)
	}
	return membership, nil
}

// verifyAgainstPin calls verify with the pinned membership, advanced by those changes that are newer.
func (trust *Trust) verifyAgainstPin(changes KeyChanges, verify func(*Membership) error) error {
	if trust.pinned == nil {
		return nil
	}
	membership, err := trust.pinned.Extend(changes)
	if err == nil {
		err = verify(membership)
	}
	if err != nil {
		return fmt.Errorf("the signatures do not satisfy the membership of the trusted statement at height=%d; request a new proof: %w",
			trust.pinnedStatement.LastHeight, err)
	}
	return nil
}

// VerifySubmission checks the signature of a submission in a batch of epoch, and returns the signing
// node and its party. covering is the membership of the checkpoint or statement that proves the batch.
func (trust *Trust) VerifySubmission(submission *SubmissionSummary, epoch Epoch, changes KeyChanges, covering *Membership) (Node, Party, error) {
	membership, err := trust.ResolveKeys(changes)
	if err != nil {
		return Node{}, Party{}, err
	}
	// A node keeps its key across epochs, so changes need not include the changes of branch.
	inEpoch := *membership
	inEpoch.Epoch, inEpoch.branch = epoch, covering.findBranchAt(epoch)
	node, err := submission.Verify(&inEpoch)
	party, _ := membership.FindParty(node.Party)
	return node, party, err
}

// PinnedHeight returns the LastHeight of the pinned statement, or 0 without one.
func (trust *Trust) PinnedHeight() Height { return trust.pinnedStatement.LastHeight }
