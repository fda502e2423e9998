package proof

import (
	"cmp"
	"fmt"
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
	message := buildAttestationMessage(trust.NetworkID(), &receipt.Header, receipt.Result)
	node, err := membership.verifyNodeSignature(RoleReplica, message, evidence.Receipt.Attestation.NodeSignature)
	if err := cmp.Or(err, header.Verify(statement.LastHeight, statement.LogRoot), evidence.Result.Verify(statement)); err != nil {
		return nil, err
	}
	return accuseNode(EvidenceWrongOutcome, membership, node, "a receipt with wrong outcomes or a wrong state digest", receipt.Height), nil
}

func accuseNode(kind EvidenceKind, membership *Membership, node Node, subject string, height Height) *Finding {
	party, _ := membership.FindParty(node.Party)
	return &Finding{Kind: kind, Height: height, Accused: []Node{node}, Description: fmt.Sprintf(
		"The %s %s of party %s signed %s at height %d: a quorum of %d parties countersigned otherwise for the same log.",
		node.Role, node.Name, party.Name, subject, height, membership.Quorum())}
}
