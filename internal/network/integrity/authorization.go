package integrity

import (
	"crypto/ed25519"
	"fmt"
	"slices"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

const (
	authorizationContext = "vinterdb/1/recovery-authorization"
	maxSupersededChains  = 16
)

// Recovery is a fork recovery as nodes store and exchange it.
type Recovery struct {
	// Chain is the quorum's whole chain of changes up to the recovery, because a node on the abandoned
	// branch may lack some of them.
	Chain proof.KeyChanges `json:"chain"`
	// Authorization is nil if the parties approved only the change.
	Authorization *Authorization `json:"authorization,omitempty"`
	// Statement is a quorum statement of the recovered ledger, or nil. It shows a late node that the recovery took effect.
	Statement *DatedStatement `json:"statement,omitempty"`
}

// DatedStatement is a quorum statement with its last batch's header, whose timestamp precedes the signatures.
type DatedStatement struct {
	proof.StatementProof
	LastHeader proof.HeaderProof `json:"last_header"`
}

// Authorization holds the conditions of a recovery that its ConfigChange cannot express. It is not in the ledger.
type Authorization struct {
	IssuedAt  proof.Timestamp `json:"issued_at"`
	ExpiresAt proof.Timestamp `json:"expires_at"`
	// Superseded holds the quorum's chains of other branches, whose changes the recovery may abandon.
	Superseded []proof.KeyChanges `json:"superseded,omitempty"`
	// Signatures is keyed by administration key, because a party ID can differ between branches.
	Signatures map[proof.PublicKey]proof.Signature `json:"signatures,omitempty"`
}

// SelectQuorumChanges returns changes without the parties' changes of their own nodes.
func SelectQuorumChanges(changes []*proof.ConfigChange) (chain proof.KeyChanges) {
	for _, change := range changes {
		if change.Action.SetPartyNodes == nil {
			chain = append(chain, *change)
		}
	}
	return chain
}

// ListSigningMemberships returns the memberships whose quorums must sign: surviving, and then the one at
// the end of each superseded chain.
func (authorization *Authorization) ListSigningMemberships(trust *proof.Trust, surviving *proof.Membership) ([]*proof.Membership, error) {
	if count := len(authorization.Superseded); count > maxSupersededChains {
		return nil, proof.NewInvalidError("the authorization supersedes %d branches, expected at most %d", count, maxSupersededChains)
	}
	memberships := []*proof.Membership{surviving}
	for index, chain := range authorization.Superseded {
		membership, err := resolveQuorumChain(trust, chain)
		if err != nil {
			return nil, fmt.Errorf("superseded branch %d: %w", index, err)
		}
		memberships = append(memberships, membership)
	}
	return memberships, nil
}

func resolveQuorumChain(trust *proof.Trust, chain proof.KeyChanges) (*proof.Membership, error) {
	if len(chain) == 0 || slices.ContainsFunc(chain, func(change proof.ConfigChange) bool { return change.Action.SetPartyNodes != nil }) {
		return nil, proof.NewInvalidError("expected one or more changes, none with the action set_party_nodes")
	}
	return trust.ResolveKeys(chain)
}

// buildMessage requires that ListSigningMemberships succeeds. The hash of a chain's last change commits to
// the whole chain, and so to the network.
func (authorization *Authorization) buildMessage(recovery *proof.ConfigChange) []byte {
	hashes := []proof.Hash{recovery.ProposalHash()}
	for _, chain := range authorization.Superseded {
		hashes = append(hashes, chain[len(chain)-1].ProposalHash())
	}
	message := proof.AppendHashes(canon.AppendString(nil, authorizationContext), hashes)
	return canon.AppendUvarint(canon.AppendUvarint(message, uint64(authorization.IssuedAt)), uint64(authorization.ExpiresAt))
}

// AddSignature signs the authorization of recovery with adminKey.
func (authorization *Authorization) AddSignature(recovery *proof.ConfigChange, adminKey ed25519.PrivateKey) {
	if authorization.Signatures == nil {
		authorization.Signatures = map[proof.PublicKey]proof.Signature{}
	}
	authorization.Signatures[proof.GetPublicKey(adminKey)] = proof.Signature(ed25519.Sign(adminKey, authorization.buildMessage(recovery)))
}

// VerifySignatures checks that an administration key of memberships made each signature, but not whether there are enough.
func (authorization *Authorization) VerifySignatures(recovery *proof.ConfigChange, memberships []*proof.Membership) error {
	adminKeys := map[proof.PublicKey]bool{}
	for _, membership := range memberships {
		for _, party := range membership.Parties {
			adminKeys[party.AdminKey] = true
		}
	}
	message := authorization.buildMessage(recovery)
	for key, signature := range authorization.Signatures {
		if !adminKeys[key] {
			return proof.NewInvalidError("public key %s is not the administration key of a party", key)
		}
		if !ed25519.Verify(key[:], message, signature[:]) {
			return proof.NewInvalidError("the authorization's signature does not match key=%s", key)
		}
	}
	return nil
}

// ListSigners returns the names of the parties of membership that have signed.
func (authorization *Authorization) ListSigners(membership *proof.Membership) []string {
	names := []string{}
	for _, party := range membership.Parties {
		if _, hasSigned := authorization.Signatures[party.AdminKey]; hasSigned {
			names = append(names, party.Name)
		}
	}
	return names
}

// checkQuorums returns an error unless a quorum of each of memberships has signed.
func (authorization *Authorization) checkQuorums(memberships ...*proof.Membership) error {
	for _, membership := range memberships {
		if signers := authorization.ListSigners(membership); len(signers) < membership.Quorum() {
			return proof.NewInvalidError("the recovery's authorization needs the approvals of %d of the %d parties of each branch, and has those of %v",
				membership.Quorum(), len(membership.Parties), signers)
		}
	}
	return nil
}

// verifiedRecovery is a Recovery that is authentic under the genesis file. That alone gives it no authority
// over a node, because the keys of an earlier membership suffice for it.
type verifiedRecovery struct {
	Recovery
	change *proof.ConfigChange
	// membership results from Chain alone, so its newest quorum change is the recovery.
	membership *proof.Membership
	// superseded holds the membership at the end of each superseded chain.
	superseded []*proof.Membership
}

func verifyRecovery(trust *proof.Trust, recovery Recovery) (*verifiedRecovery, error) {
	membership, err := resolveQuorumChain(trust, recovery.Chain)
	if err != nil {
		return nil, err
	}
	verified := &verifiedRecovery{Recovery: recovery, change: &recovery.Chain[len(recovery.Chain)-1], membership: membership}
	if verified.change.Action.GetBranchChange() == nil {
		return nil, proof.NewInvalidError("expected a change with the action recover_fork")
	}
	if authorization := recovery.Authorization; authorization != nil {
		memberships, err := authorization.ListSigningMemberships(trust, membership)
		if err == nil {
			err = authorization.checkQuorums(memberships...)
		}
		if err == nil {
			err = authorization.VerifySignatures(verified.change, memberships)
		}
		if err != nil {
			return nil, err
		}
		verified.superseded = memberships[1:]
	}
	if statement := recovery.Statement; statement != nil {
		signing, err := trust.VerifyStatement(&statement.StatementProof)
		if err == nil {
			err = statement.LastHeader.Verify(statement.LastHeight, statement.LogRoot)
		}
		if err != nil {
			return nil, err
		}
		if signing.Hash != statement.MembershipHash || !verified.isAppliedIn(signing) {
			return nil, proof.NewInvalidError("the statement at height=%d is not from the recovered ledger", statement.LastHeight)
		}
	}
	return verified, nil
}

// ResolveMembership verifies the recovery, and returns the membership that Chain results in and the surviving height.
func (recovery *Recovery) ResolveMembership(genesis *proof.Genesis) (*proof.Membership, proof.Height, error) {
	trust, err := proof.NewTrust(genesis)
	if err != nil {
		return nil, 0, err
	}
	verified, err := verifyRecovery(trust, *recovery)
	if err != nil {
		return nil, 0, err
	}
	return verified.membership, verified.change.Action.GetBranchChange().SurvivingHeight, nil
}

// getStatementTime returns 0 if the recovery has no statement.
func (recovery *Recovery) getStatementTime() proof.Timestamp {
	if recovery.Statement == nil {
		return 0
	}
	return recovery.Statement.LastHeader.Header.Timestamp
}

// isConfirmed reports whether a quorum has countersigned the recovered ledger since the authorization, if any, was issued.
func (recovery *Recovery) isConfirmed() bool {
	return recovery.Statement != nil && (recovery.Authorization == nil || recovery.getStatementTime() >= recovery.Authorization.IssuedAt)
}

// mergeStatement takes a verified statement, which may be nil, if it is the first or the first to confirm the recovery.
func (recovery *Recovery) mergeStatement(statement *DatedStatement) (isChanged bool) {
	candidate := Recovery{Authorization: recovery.Authorization, Statement: statement}
	if isChanged = statement != nil && recovery.Statement == nil || candidate.isConfirmed() && !recovery.isConfirmed(); isChanged {
		recovery.Statement = statement
	}
	return isChanged
}

func (recovery *verifiedRecovery) getHash() proof.Hash { return recovery.membership.GetQuorumHash() }

func (recovery *verifiedRecovery) isAppliedIn(membership *proof.Membership) bool {
	return membership.HasQuorumHash(recovery.getHash())
}

// continuesMembership reports whether the recovery keeps every quorum change of membership.
func (recovery *verifiedRecovery) continuesMembership(membership *proof.Membership) bool {
	return recovery.membership.HasQuorumHash(membership.GetQuorumHash())
}

// supersedesMembership reports whether the recovery abandons quorum changes of membership, with the
// approval of a quorum of membership or of a successor.
func (recovery *verifiedRecovery) supersedesMembership(membership *proof.Membership) bool {
	return !recovery.continuesMembership(membership) && slices.ContainsFunc(recovery.superseded, func(superseded *proof.Membership) bool {
		return superseded.HasQuorumHash(membership.GetQuorumHash())
	})
}
