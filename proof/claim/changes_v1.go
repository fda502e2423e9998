package claim

import (
	"cmp"
	"slices"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/history"
)

// ChangesDocumentV1 is version 1 of ChangesDocument, which provers no longer build. It proves the row versions
// of one table and its predecessors, but only the last definition of each. So it shows neither the schemas
// of older versions, nor schema changes, nor which table had the name earlier.
type ChangesDocumentV1 struct {
	Subject
	FromHeight proof.Height `json:"from_height"`
	// Key is the primary key of the row, or empty for the whole table.
	Key proof.Bytes `json:"key,omitempty"`
	StateRange
	Changes LogProof `json:"changes"`
	// Replaced follows the chain of predecessor tables, newest first, until it ends or reaches one
	// that was replaced before FromHeight.
	Replaced []ReplacedTable `json:"replaced,omitempty"`
	// Batches holds exactly the transactions of the versions and replacements, in ascending order of position.
	Batches []BatchProof `json:"batches,omitempty"`
}

// ReplacedTable is a table that TRUNCATE or a rewriting ALTER replaced with one that has a new ID.
type ReplacedTable struct {
	// Schema is the last version of its catalog row, and Tombstone the deletion of that row.
	Schema    VersionProof `json:"schema"`
	Tombstone VersionProof `json:"tombstone"`
	// Changes is omitted if the table was replaced before FromHeight.
	Changes *LogProof `json:"changes,omitempty"`
}

// VerifiedChangesV1 is what an authentic ChangesDocumentV1 establishes.
type VerifiedChangesV1 struct {
	*VerifiedSubject
	FromHeight proof.Height
	Key        []byte
	// Tables are in order of replacement, and end with the subject's.
	Tables []TableVersions
	// Transactions has the origin of each version and replacement, with the time of its transaction.
	Transactions map[proof.Position]VerifiedTransaction
}

// TableVersions is an element of VerifiedChangesV1.Tables.
type TableVersions struct {
	// Definition is the table's last one up to the document's height.
	Definition *history.Definition
	Versions   []proof.Version
	// ByIndex holds Versions, and any earlier version that the document proves.
	ByIndex map[proof.VersionIndex]proof.Version
}

// Verify checks every member of the document.
func (document *ChangesDocumentV1) Verify(trust *proof.Trust) (*VerifiedChangesV1, error) {
	subject, err := document.verifySubject(trust, TypeChanges)
	if err != nil {
		return nil, err
	}
	scope := logScope{&document.Anchor, document.StateRange, document.FromHeight, document.Height, document.Key, Part{}}
	if err := cmp.Or(RangeStart{FromHeight: document.FromHeight}.verifyStart(subject.VerifiedAnchor), scope.verifyStates()); err != nil {
		return nil, err
	}
	newest, err := scope.verifyLog(document.Changes, subject.Schema)
	if err != nil {
		return nil, err
	}
	tables, err := document.verifyReplacedTables(scope, subject)
	if err != nil {
		return nil, err
	}
	tables = append(tables, TableVersions{subject.definition, newest.versions, newest.byIndex})
	var moments []history.Moment
	for _, current := range tables {
		moments = appendMoments(moments, current.Versions)
		if current.Definition.End != history.Never {
			moments = append(moments, current.Definition.End)
		}
	}
	batches, err := verifyBatches(trust, &subject.Statement, subject.membership, document.Batches)
	if err == nil {
		err = batches.checkTransactions(moments)
	}
	if err != nil {
		return nil, err
	}
	return &VerifiedChangesV1{subject, document.FromHeight, document.Key, tables, batches.transactions}, nil
}

func (document *ChangesDocumentV1) verifyReplacedTables(scope logScope, subject *VerifiedSubject) (tables []TableVersions, err error) {
	expectedID := subject.definition.Predecessor
	for _, replaced := range document.Replaced {
		definition, err := replaced.verifyDefinition(subject.catalog)
		if err != nil {
			return nil, err
		}
		if definition.Schema.ID != expectedID || (definition.End.Height >= document.FromHeight) != (replaced.Changes != nil) {
			return nil, proof.NewInvalidError("table=%d, replaced at height=%d, does not continue the chain at table=%d",
				definition.Schema.ID, definition.End.Height, expectedID)
		}
		expectedID = 0
		if replaced.Changes == nil {
			continue
		}
		if len(document.Key) > 0 && !history.HaveEqualKeyEncoding(definition.Schema, subject.Schema) {
			return nil, proof.NewInvalidError("the primary key changed at height=%d", definition.End.Height)
		}
		proven, err := scope.verifyLog(*replaced.Changes, definition.Schema)
		if err != nil {
			return nil, err
		}
		tables, expectedID = append(tables, TableVersions{definition, proven.versions, proven.byIndex}), definition.Predecessor
	}
	if expectedID != 0 {
		return nil, proof.NewInvalidError("the replaced table=%d is missing", expectedID)
	}
	slices.Reverse(tables)
	return tables, nil
}

func (replaced *ReplacedTable) verifyDefinition(catalog proof.TableSummary) (*history.Definition, error) {
	row := RowProof{VersionProof: replaced.Schema, Successor: &replaced.Tombstone}
	version, tombstone, err := row.verifyLifetime(catalog, history.Never.Height)
	if err != nil {
		return nil, err
	}
	if !tombstone.IsTombstone {
		return nil, proof.NewInvalidError("catalog version index=%d does not delete index=%d", replaced.Tombstone.Index, replaced.Schema.Index)
	}
	definition, err := history.DecodeDefinition(row.Index, &version)
	if err != nil {
		return nil, err
	}
	return definition, definition.SetSuccessor(tombstone)
}
