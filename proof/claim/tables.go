package claim

import (
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/history"
)

// TablesDocument proves definitions that tables had up to a height. It does not prove that there are no others.
type TablesDocument struct {
	Anchor
	Definitions []RowProof `json:"definitions,omitempty"`
}

// VerifiedTables is what an authentic TablesDocument establishes.
type VerifiedTables struct {
	*VerifiedAnchor
	Definitions []*history.Definition
}

// Verify checks every member of the document.
func (document *TablesDocument) Verify(trust *proof.Trust) (*VerifiedTables, error) {
	anchor, err := document.verifyAnchor(trust, TypeTables, 2)
	if err != nil {
		return nil, err
	}
	definitions, err := anchor.verifyDefinitions(document.Definitions)
	if err != nil {
		return nil, err
	}
	return &VerifiedTables{anchor, definitions}, nil
}
