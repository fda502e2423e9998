package proof

import (
	"cmp"
	"fmt"
	"slices"
)

// Evidence against a party's node carries a statement from MembershipHistory.ProveMembership.
// With a partial list of key changes, a forger could omit the revocation of a stolen key, or add a
// SetPartyNodes change that never entered the ledger and that gives its own key another node's name.

// WrongStatementEvidence shows a verifier's signature that contradicts a quorum about the same log.
type WrongStatementEvidence struct {
	Statement StatementProof   `json:"statement"`
	Dissent   Countersignature `json:"dissent"`
}

func (evidence *WrongStatementEvidence) verify(trust *Trust) (*Finding, error) {
	agreed, dissent := evidence.Statement.Statement, evidence.Dissent.Statement
	if dissent.LastHeight != agreed.LastHeight || dissent.LogRoot != agreed.LogRoot {
		return nil, NewInvalidError("the statements at the heights %d and %d are about different logs", agreed.LastHeight, dissent.LastHeight)
	}
	if dissent == agreed {
		return nil, NewInvalidError("the statements at height=%d are equal", agreed.LastHeight)
	}
	membership, err := trust.verifyMembership(&evidence.Statement)
	if err != nil {
		return nil, err
	}
	node, err := evidence.Dissent.Verify(membership)
	if err != nil {
		return nil, err
	}
	subject := "a wrong interval, key index or membership"
	if dissent.ResultRoot != agreed.ResultRoot {
		subject = "a wrong state"
	}
	return accuseNode(EvidenceWrongStatement, membership, node, subject, agreed.LastHeight), nil
}

// WrongOutcomeEvidence shows a receipt whose attestation contradicts the countersigned result of
// the same batch.
type WrongOutcomeEvidence struct {
	Receipt   Receipt        `json:"receipt"`
	Statement StatementProof `json:"statement"`
	// LogPath links the receipt's header to Statement.
	LogPath []Hash      `json:"log_path,omitempty"`
	Result  ResultProof `json:"result"`
}

func (evidence *WrongOutcomeEvidence) verify(trust *Trust) (*Finding, error) {
	// An omitted change would seem to be outside the ledger.
	if evidence.Statement.KeyChangesAfter != (Hash{}) {
		return nil, NewInvalidError(`the statement of this evidence must not have the member "key_changes_after"`)
	}
	receipt, err := evidence.Receipt.Verify(trust)
	if err != nil {
		return nil, fmt.Errorf("receipt: %w", err)
	}
	if receipt.Statement != nil || evidence.Result.Height != receipt.Height || evidence.Result.ResultLeaf == receipt.Result {
		return nil, NewInvalidError("the receipt has no attestation that contradicts the result at height=%d", evidence.Result.Height)
	}
	membership, err := trust.verifyMembership(&evidence.Statement)
	if err != nil {
		return nil, err
	}
	statement := &evidence.Statement.Statement
	header := HeaderProof{receipt.Header, evidence.LogPath}
	if err := cmp.Or(header.Verify(statement.LastHeight, statement.LogRoot), evidence.Result.Verify(statement)); err != nil {
		return nil, err
	}
	message := buildAttestationMessage(membership, &receipt.Header, receipt.Result)
	node, err := membership.verifyNodeSignature(RoleReplica, message, evidence.Receipt.Attestation.NodeSignature)
	switch {
	case err == nil:
		return accuseNode(EvidenceWrongOutcome, membership, node, wrongOutcomeSubject, receipt.Height), nil
	case !evidence.hasKeyChangeOutsideLedger(membership, receipt.Attester.Party):
		return nil, err
	}
	// The node's name and ID are the party's own choice, and can be those of another party's node.
	return &Finding{Kind: EvidenceWrongOutcome, Height: receipt.Height, AccusedParty: receipt.AttesterParty, Description: fmt.Sprintf(
		"Party %s approved a replica key that the ledger lacks at height %d, and that key signed %s at height %d: a quorum of %d parties countersigned otherwise for the same log.",
		receipt.AttesterParty, statement.LastHeight, wrongOutcomeSubject, receipt.Height, membership.Quorum())}, nil
}

const wrongOutcomeSubject = "a receipt with wrong outcomes or a wrong state digest"

// hasKeyChangeOutsideLedger reports whether the attestation's last change of the nodes of party is not among
// the ledger's, although the administration key in membership approved it.
func (evidence *WrongOutcomeEvidence) hasKeyChangeOutsideLedger(membership *Membership, party PartyID) bool {
	for _, change := range slices.Backward(evidence.Receipt.Attestation.KeyChanges) {
		if own := change.Action.SetPartyNodes; own != nil && own.Party == party {
			hash := change.ProposalHash()
			isInLedger := slices.ContainsFunc(evidence.Statement.KeyChanges, func(applied ConfigChange) bool { return applied.ProposalHash() == hash })
			return !isInLedger && membership.VerifyApprovals(&change) == nil
		}
	}
	return false
}

func accuseNode(kind EvidenceKind, membership *Membership, node Node, subject string, height Height) *Finding {
	party, _ := membership.FindParty(node.Party)
	return &Finding{Kind: kind, Height: height, Accused: []Node{node}, Description: fmt.Sprintf(
		"The %s %s of party %s signed %s at height %d: a quorum of %d parties countersigned otherwise for the same log.",
		node.Role, node.Name, party.Name, subject, height, membership.Quorum())}
}
