package proof

import (
	"encoding/json"
	"fmt"

	"github.com/vinterhall/vinterdb/proof/canon"
)

// DocumentType is the "type" member of a JSON document.
type DocumentType string

// The document types that this package verifies. Package claim defines those about rows.
const (
	TypeReceipt    DocumentType = "receipt"
	TypeCheckpoint DocumentType = "checkpoint"
	TypeStatement  DocumentType = "statement"
	TypeEvidence   DocumentType = "evidence"
)

// Envelope holds the members with which every JSON document starts.
type Envelope struct {
	Type      DocumentType `json:"type"`
	Version   uint32       `json:"version"`
	NetworkID Hash         `json:"network_id"`
}

// NewEnvelope returns the envelope of a new document of version 1. A builder raises Version if it uses
// members or rules of a later one, so that older verifiers keep reading all other documents.
func NewEnvelope(documentType DocumentType, networkID Hash) Envelope {
	return Envelope{documentType, 1, networkID}
}

// ParseDocumentType returns the type of a JSON document, and rejects an unsupported version.
func ParseDocumentType(content []byte) (DocumentType, error) {
	var envelope struct {
		Type    DocumentType
		Version uint32
	}
	if err := json.Unmarshal(content, &envelope); err != nil {
		return "", fmt.Errorf("%w: %w", canon.ErrMalformed, err)
	}
	if envelope.Type == "" || envelope.Version == 0 {
		return "", fmt.Errorf(`%w: expected a JSON object with the members "type" and "version"`, canon.ErrMalformed)
	}
	return envelope.Type, CheckVersion("the document", envelope.Version)
}

// ParseDocument decodes a JSON document with UnmarshalStrict. It does not verify it.
func ParseDocument[T any](content []byte) (*T, error) {
	document := new(T)
	if err := UnmarshalStrict(content, document); err != nil {
		// A newer version explains unknown members better than err does.
		if _, typeErr := ParseDocumentType(content); typeErr != nil {
			return nil, typeErr
		}
		return nil, err
	}
	return document, nil
}

// StatementDocument proves a countersigned statement and the exact membership at its height.
// An auditor pins one with Trust.Pin.
type StatementDocument struct {
	Envelope
	Statement StatementProof `json:"statement"`
}

// NewStatementDocument builds the document for a verified statement.
func NewStatementDocument(history *MembershipHistory, statement QuorumStatement) *StatementDocument {
	return &StatementDocument{NewEnvelope(TypeStatement, history.genesis.NetworkID), history.ProveMembership(statement)}
}

// Verify checks the document and returns the membership at the statement's height.
func (document *StatementDocument) Verify(trust *Trust) (*Membership, error) {
	if err := trust.VerifyEnvelope(document.Envelope, TypeStatement); err != nil {
		return nil, err
	}
	return trust.verifyMembership(&document.Statement)
}

// CheckpointDocument proves that the log saved the batches up to a height. It accompanies an alarm
// about withheld batches, and does not show why they are unavailable.
type CheckpointDocument struct {
	Envelope
	Checkpoint CheckpointProof `json:"checkpoint"`
}

// Verify checks every member of the document.
func (document *CheckpointDocument) Verify(trust *Trust) error {
	if err := trust.VerifyEnvelope(document.Envelope, TypeCheckpoint); err != nil {
		return err
	}
	_, err := trust.verifyPinnedCheckpoint(&document.Checkpoint)
	return err
}
