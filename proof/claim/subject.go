package claim

import (
	"fmt"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/history"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Subject starts a document about one table. It proves the table's name and schema at the anchor's height.
type Subject struct {
	Anchor
	// Schema is the table's catalog row at Height.
	Schema RowProof `json:"schema"`
}

// VerifiedSubject is what an authentic Subject establishes.
type VerifiedSubject struct {
	*VerifiedAnchor
	Schema *table.Schema

	definition *history.Definition
}

func (subject *Subject) verifySubject(trust *proof.Trust, expectedType proof.DocumentType) (*VerifiedSubject, error) {
	anchor, err := subject.verifyAnchor(trust, expectedType, 1)
	if err != nil {
		return nil, err
	}
	var definition *history.Definition
	version, err := subject.Schema.verifyAt(anchor.catalog, subject.Height)
	if err == nil {
		definition, err = history.DecodeDefinition(subject.Schema.Index, &version)
	}
	if err != nil {
		return nil, fmt.Errorf("schema: %w", err)
	}
	return &VerifiedSubject{anchor, definition.Schema, definition}, nil
}

// verifyDefinitions checks catalog rows, each with its successor or live bit, in ascending order of index.
func (anchor *VerifiedAnchor) verifyDefinitions(rows []RowProof) ([]*history.Definition, error) {
	definitions := make([]*history.Definition, len(rows))
	for index, row := range rows {
		version, successor, err := row.verifyLifetime(anchor.catalog, anchor.Header.Height)
		if err == nil && index > 0 && row.Index <= rows[index-1].Index {
			err = proof.NewInvalidError("index=%d is repeated or out of order", row.Index)
		}
		if err == nil {
			definitions[index], err = history.DecodeDefinition(row.Index, &version)
		}
		if err == nil && successor != nil {
			err = definitions[index].SetSuccessor(successor)
		}
		if err != nil {
			return nil, fmt.Errorf("definitions[%d]: %w", index, err)
		}
	}
	return definitions, nil
}
