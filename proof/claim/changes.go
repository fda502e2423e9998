package claim

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/keyrun"
	"github.com/vinterhall/vinterdb/proof/merkle"
	"github.com/vinterhall/vinterdb/proof/table"
)

// ChangesDocument proves every change to a table, or to one of its rows, in the heights from
// FromHeight to Subject.Height, and the signed transaction behind each.
type ChangesDocument struct {
	Subject
	FromHeight proof.Height `json:"from_height"`
	// Key is the primary key of the row, or empty for the whole table.
	Key proof.Bytes `json:"key,omitempty"`
	// For the whole table, EndState is at Height, and StartState is at FromHeight-1 unless that is 0.
	StartState *StateProof `json:"start_state,omitempty"`
	EndState   *StateProof `json:"end_state,omitempty"`
	Changes    LogProof    `json:"changes"`
	// Replaced follows the chain of predecessor tables, newest first, until it ends or reaches one
	// that was replaced before FromHeight.
	Replaced []ReplacedTable `json:"replaced,omitempty"`
	// Batches holds exactly the transactions of the changes, in ascending order of position.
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

// LogProof proves the requested versions of one version log. Exactly one field is set.
type LogProof struct {
	Range   *VersionRange `json:"range,omitempty"`
	History *RowHistory   `json:"history,omitempty"`
	// Absence proves that the key has no version up to Height.
	Absence *keyrun.RangeProof `json:"absence,omitempty"`
}

// VersionRange holds all versions between the version counts at StartState and EndState.
type VersionRange struct {
	Start    *TableProof   `json:"start,omitempty"`
	End      TableProof    `json:"end"`
	Versions []proof.Bytes `json:"versions,omitempty"`
	Path     []proof.Hash  `json:"path,omitempty"`
}

// RowHistory is a chain of versions of one key.
type RowHistory struct {
	// Table is at the statement's last height.
	Table  TableProof `json:"table"`
	Newest RowProof   `json:"newest"`
	// Earlier follows the previous indexes from Newest to the key's first version, or to its last one
	// before FromHeight.
	Earlier []VersionProof `json:"earlier,omitempty"`
}

// Change is a verified change.
type Change struct {
	// Row is the new version. If IsReplacement, only its Height and Position are set.
	Row
	// IsReplacement marks a TRUNCATE or rewriting ALTER, which discards all rows of Schema's table.
	IsReplacement bool
	// Schema is the newest schema, up to the document's height, of the table that has the version.
	Schema *table.Schema
	Origin *Origin
}

// VerifiedChanges is what an authentic ChangesDocument establishes.
type VerifiedChanges struct {
	*VerifiedSubject
	FromHeight proof.Height
	Key        []byte
	// Changes are in the order of the version logs, those of replaced tables first.
	Changes []Change
}

// Verify checks every member of the document.
func (document *ChangesDocument) Verify(trust *proof.Trust) (*VerifiedChanges, error) {
	subject, err := document.verifySubject(trust, TypeChanges)
	if err != nil {
		return nil, err
	}
	if err := document.verifyStates(&subject.Statement); err != nil {
		return nil, err
	}
	changes, err := document.verifyLog(&document.Changes, subject.Schema)
	if err != nil {
		return nil, err
	}
	earlierChanges, err := document.verifyReplacedTables(subject)
	if err != nil {
		return nil, err
	}
	changes = append(earlierChanges, changes...)
	if err := assignOrigins(trust, &subject.Statement, document.Batches, changes); err != nil {
		return nil, err
	}
	return &VerifiedChanges{subject, document.FromHeight, document.Key, changes}, nil
}

func (document *ChangesDocument) verifyStates(statement *proof.Statement) error {
	isWholeTable := len(document.Key) == 0
	switch {
	case document.FromHeight < 1 || document.FromHeight > document.Height:
		return proof.NewInvalidError("from_height=%d is outside [1, %d]", document.FromHeight, document.Height)
	case isWholeTable != (document.EndState != nil) || (isWholeTable && document.FromHeight > 1) != (document.StartState != nil):
		return proof.NewInvalidError(`the members "start_state" and "end_state" do not match "key" and "from_height"`)
	case !isWholeTable:
		return nil
	case document.StartState != nil:
		if err := document.StartState.verify(statement, document.FromHeight-1); err != nil {
			return err
		}
	}
	return document.EndState.verify(statement, document.Height)
}

// HaveEqualKeyEncoding reports whether an encoded primary key has the same meaning in a replaced
// table as in its successor.
func HaveEqualKeyEncoding(replaced, successor *table.Schema) bool {
	return slices.EqualFunc(replaced.PrimaryKey, successor.PrimaryKey, func(oldID, newID table.ColumnID) bool {
		return oldID == newID && replaced.GetColumn(oldID).Type.CanWidenTo(&successor.GetColumn(newID).Type)
	})
}

func (document *ChangesDocument) verifyReplacedTables(subject *VerifiedSubject) (changes []Change, err error) {
	expectedID := subject.predecessor
	for _, replaced := range document.Replaced {
		decoded, tombstone, err := replaced.verifyDefinition(subject.catalog)
		if err != nil {
			return nil, err
		}
		if decoded.schema.ID != expectedID || (tombstone.Height >= document.FromHeight) != (replaced.Changes != nil) {
			return nil, proof.NewInvalidError("table=%d, replaced at height=%d, does not continue the chain at table=%d",
				decoded.schema.ID, tombstone.Height, expectedID)
		}
		if expectedID = 0; replaced.Changes == nil {
			continue
		}
		if len(document.Key) > 0 && !HaveEqualKeyEncoding(decoded.schema, subject.Schema) {
			return nil, proof.NewInvalidError("the primary key changed at height=%d", tombstone.Height)
		}
		earlier, err := document.verifyLog(replaced.Changes, decoded.schema)
		if err != nil {
			return nil, err
		}
		replacement := Change{IsReplacement: true, Schema: decoded.schema}
		replacement.Height, replacement.Position = tombstone.Height, tombstone.Position
		changes, expectedID = slices.Concat(earlier, []Change{replacement}, changes), decoded.predecessor
	}
	if expectedID != 0 {
		return nil, proof.NewInvalidError("the replaced table=%d is missing", expectedID)
	}
	return changes, nil
}

func (replaced *ReplacedTable) verifyDefinition(catalog proof.TableSummary) (decoded definition, tombstone proof.Version, err error) {
	if tombstone, err = replaced.Tombstone.verify(catalog); err != nil {
		return decoded, tombstone, err
	}
	if !tombstone.IsTombstone || !tombstone.HasPrevious || tombstone.Previous != replaced.Schema.Index {
		return decoded, tombstone, proof.NewInvalidError("catalog version index=%d does not delete index=%d", replaced.Tombstone.Index, replaced.Schema.Index)
	}
	version, err := replaced.Schema.verify(catalog)
	if err == nil {
		decoded, err = decodeDefinition(version)
	}
	return decoded, tombstone, err
}

func (document *ChangesDocument) verifyLog(log *LogProof, schema *table.Schema) ([]Change, error) {
	var versions []proof.Version
	var err error
	switch hasKey := len(document.Key) > 0; {
	case !hasKey && log.Range != nil && *log == LogProof{Range: log.Range}:
		versions, err = document.verifyRange(log.Range, schema.ID)
	case hasKey && log.History != nil && *log == LogProof{History: log.History}:
		versions, err = document.verifyHistory(log.History, schema.ID)
	case hasKey && log.Absence != nil && *log == LogProof{Absence: log.Absence}:
		err = document.verifyAbsence(log.Absence, schema)
	default:
		err = proof.NewInvalidError(`expected the member "range" for a table, and "history" or "absence" for a key`)
	}
	changes := make([]Change, len(versions))
	for index := 0; index < len(versions) && err == nil; index++ {
		changes[index].Schema = schema
		changes[index].Row, err = decodeRow(schema, versions[index])
	}
	if err != nil {
		return nil, fmt.Errorf("changes of table=%d: %w", schema.ID, err)
	}
	return changes, nil
}

func (document *ChangesDocument) verifyRange(versionRange *VersionRange, id table.ID) ([]proof.Version, error) {
	if (versionRange.Start == nil) != (document.StartState == nil) {
		return nil, proof.NewInvalidError(`the member "start" does not match "start_state"`)
	}
	var start proof.TableSummary
	end, err := document.EndState.verifyTable(&versionRange.End, id)
	if err == nil && versionRange.Start != nil {
		start, err = document.StartState.verifyTable(versionRange.Start, id)
	}
	if err != nil {
		return nil, err
	}
	if expected := end.VersionCount - start.VersionCount; uint64(len(versionRange.Versions)) != expected {
		return nil, proof.NewInvalidError("expected %d versions, actual %d", expected, len(versionRange.Versions))
	}
	versions, hashes := make([]proof.Version, len(versionRange.Versions)), make([]proof.Hash, len(versionRange.Versions))
	for index, encoded := range versionRange.Versions {
		hashes[index] = proof.HashVersion(encoded)
		if versions[index], err = proof.DecodeVersion(encoded); err != nil {
			return nil, err
		}
	}
	return versions, merkle.VerifyRange(hashes, start.VersionCount, end.VersionCount, versionRange.Path, end.VersionRoot)
}

func (document *ChangesDocument) verifyHistory(history *RowHistory, id table.ID) (versions []proof.Version, err error) {
	summary, err := document.State.verifyTable(&history.Table, id)
	if err != nil {
		return nil, err
	}
	version, err := history.Newest.verifyAt(summary, document.Height)
	if err != nil {
		return nil, err
	}
	if !bytes.Equal(version.Key, document.Key) {
		return nil, proof.NewInvalidError("expected key %x, actual %x", []byte(document.Key), version.Key)
	}
	earlier := history.Earlier
	for version.Height >= document.FromHeight {
		if versions = append(versions, version); !version.HasPrevious {
			break
		}
		if len(earlier) == 0 || earlier[0].Index != version.Previous {
			return nil, proof.NewInvalidError("version index=%d is missing from the history", version.Previous)
		}
		if version, err = earlier[0].verify(summary); err != nil {
			return nil, err
		}
		earlier = earlier[1:]
	}
	if len(earlier) > 0 {
		return nil, proof.NewInvalidError("the history has %d surplus versions", len(earlier))
	}
	slices.Reverse(versions)
	return versions, nil
}

func (document *ChangesDocument) verifyAbsence(absence *keyrun.RangeProof, schema *table.Schema) error {
	selection, isSingleKey, err := KeyRange{From: document.Key, To: document.Key}.Resolve(schema, document.Height)
	if err != nil {
		return err
	}
	keys, err := absence.Verify(document.Statement.KeyIndexRoot, selection)
	if err == nil && (!isSingleKey || len(keys) > 0) {
		return proof.NewInvalidError("key=%x is incomplete or has versions", []byte(document.Key))
	}
	return err
}
