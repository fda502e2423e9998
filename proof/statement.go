package proof

import (
	"crypto/ed25519"
	"fmt"

	"github.com/vinterhall/vinterdb/proof/canon"
)

// Statement is what a verifier signs for one interval. Honest verifiers sign equal statements,
// which compare with ==. Its roots cover every height from 1 to LastHeight.
type Statement struct {
	// Epoch and MembershipHash are the Epoch and Hash of the membership at LastHeight.
	Epoch          Epoch  `json:"epoch"`
	FirstHeight    Height `json:"first_height"`
	LastHeight     Height `json:"last_height"`
	LogRoot        Hash   `json:"log_root"`
	ResultRoot     Hash   `json:"result_root"`
	KeyIndexRoot   Hash   `json:"key_index_root"`
	MembershipHash Hash   `json:"membership_hash"`
}

// Countersignature is one verifier's signature over a Statement.
type Countersignature struct {
	Statement
	NodeSignature
}

// QuorumStatement is a Statement that the verifiers of a quorum of parties signed.
type QuorumStatement struct {
	Statement
	// Signatures are in strictly ascending order of node, at most one per party.
	Signatures []NodeSignature `json:"signatures"`
}

// NewQuorumStatement returns statement with a sorted copy of signatures.
func NewQuorumStatement(statement Statement, signatures []NodeSignature) QuorumStatement {
	return QuorumStatement{statement, sortSignatures(signatures)}
}

func (statement Statement) appendSignedFields(buffer []byte) []byte {
	buffer = canon.AppendUvarint(buffer, statement.FirstHeight)
	buffer = canon.AppendUvarint(buffer, statement.LastHeight)
	buffer = append(buffer, statement.LogRoot[:]...)
	buffer = append(buffer, statement.ResultRoot[:]...)
	buffer = append(buffer, statement.KeyIndexRoot[:]...)
	return append(buffer, statement.MembershipHash[:]...)
}

// Append appends the canonical encoding.
func (statement Statement) Append(buffer []byte) []byte {
	return statement.appendSignedFields(canon.AppendUvarint(buffer, statement.Epoch))
}

// ReadStatement is the inverse of Statement.Append.
func ReadStatement(reader *canon.Reader) Statement {
	return Statement{
		Epoch(reader.ReadUvarint()), Height(reader.ReadUvarint()), Height(reader.ReadUvarint()),
		ReadHash(reader), ReadHash(reader), ReadHash(reader), ReadHash(reader),
	}
}

func (statement Statement) buildMessage(signingID Hash) []byte {
	return statement.appendSignedFields(beginMessage(contextStatement, signingID, statement.Epoch))
}

func (statement Statement) validate(membership *Membership) error {
	if statement.FirstHeight < 1 || statement.FirstHeight > statement.LastHeight {
		return NewInvalidError("first_height=%d is outside [1, %d]", statement.FirstHeight, statement.LastHeight)
	}
	return membership.checkEpoch(statement.Epoch)
}

// Sign returns the countersignature of the verifier node.
func (statement Statement) Sign(signingID Hash, node NodeID, privateKey ed25519.PrivateKey) Countersignature {
	return Countersignature{statement, NodeSignature{node, signMessage(privateKey, statement.buildMessage(signingID))}}
}

// Verify checks the signature against membership, the one at LastHeight, and returns the verifier.
func (countersignature Countersignature) Verify(membership *Membership) (signer Node, err error) {
	if err = countersignature.validate(membership); err == nil {
		message := countersignature.buildMessage(membership.GetSigningID())
		signer, err = membership.verifyNodeSignature(RoleVerifier, message, countersignature.NodeSignature)
	}
	if err != nil {
		return Node{}, fmt.Errorf("countersignature at height=%d: %w", countersignature.LastHeight, err)
	}
	return signer, nil
}

// Append appends the canonical encoding.
func (countersignature Countersignature) Append(buffer []byte) []byte {
	return countersignature.NodeSignature.Append(countersignature.Statement.Append(buffer))
}

// ReadCountersignature is the inverse of Countersignature.Append.
func ReadCountersignature(reader *canon.Reader) Countersignature {
	return Countersignature{ReadStatement(reader), ReadNodeSignature(reader)}
}

// Verify checks that every signature is valid and that they come from a quorum of the parties of
// membership, the one at LastHeight.
func (statement QuorumStatement) Verify(membership *Membership) error {
	if err := statement.verifySignatures(membership); err != nil {
		return fmt.Errorf("statement at height=%d: %w", statement.LastHeight, err)
	}
	return nil
}

func (statement QuorumStatement) verifySignatures(membership *Membership) error {
	if err := statement.validate(membership); err != nil {
		return err
	}
	if len(statement.Signatures) < membership.Quorum() {
		return NewInvalidError("expected at least %d signatures, actual %d", membership.Quorum(), len(statement.Signatures))
	}
	signers, err := membership.verifyNodeSignatures(RoleVerifier, statement.buildMessage(membership.GetSigningID()), statement.Signatures)
	if err != nil {
		return err
	}
	hasSigned := make(map[PartyID]bool, len(signers))
	for _, signer := range signers {
		if hasSigned[signer.Party] {
			return NewInvalidError("party=%d signed twice", signer.Party)
		}
		hasSigned[signer.Party] = true
	}
	return nil
}

// Append appends the canonical encoding.
func (statement QuorumStatement) Append(buffer []byte) []byte {
	return appendList(statement.Statement.Append(buffer), statement.Signatures, (*NodeSignature).Append)
}

// ReadQuorumStatement is the inverse of QuorumStatement.Append.
func ReadQuorumStatement(reader *canon.Reader) QuorumStatement {
	return QuorumStatement{ReadStatement(reader), readNodeSignatures(reader)}
}
