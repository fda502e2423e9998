package claim

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/keyrun"
	"github.com/vinterhall/vinterdb/proof/table"
)

// KeyRange selects the rows whose key in one index lies between two inclusive bounds. A bound holds
// the encoded values of any number of the index's leading columns, and is compared only with those.
// An empty bound is therefore unbounded, and equal bounds select one key or key prefix.
type KeyRange struct {
	Index table.IndexID `json:"index"`
	From  proof.Bytes   `json:"from"`
	To    proof.Bytes   `json:"to"`
}

// Resolve validates the range against schema and returns its entries at height in the key index.
// isSingleKey reports that the range is one whole primary key.
func (keyRange KeyRange) Resolve(schema *table.Schema, height proof.Height) (selection keyrun.Range, isSingleKey bool, err error) {
	index := schema.GetIndex(keyRange.Index)
	if index == nil {
		return selection, false, proof.NewInvalidError("table=%d has no index=%d at height=%d", schema.ID, keyRange.Index, height)
	}
	isSingleKey = index.ID == table.PrimaryIndex && bytes.Equal(keyRange.From, keyRange.To)
	for _, bound := range [][]byte{keyRange.From, keyRange.To} {
		values, suffix, err := schema.DecodeKey(index, bound)
		if err != nil || len(suffix) > 0 {
			return selection, false, proof.NewInvalidError("bound=%x is not a key prefix of index=%d", bound, index.ID)
		}
		if err := validateBound(schema, index, values); err != nil {
			return selection, false, proof.NewInvalidError("bound=%x: %v", bound, err)
		}
		isSingleKey = isSingleKey && len(values) == len(index.Columns)
	}
	return keyrun.Range{
		SectionID: keyrun.SectionID{Table: schema.ID, Index: index.ID},
		Lower:     keyRange.From, Upper: table.AppendPrefixEnd(slices.Clip(keyRange.To)), Height: height,
	}, isSingleKey, nil
}

// validateBound rejects a value that its column cannot hold, such as a DATE with a time of day, because its
// text form can equal that of a stored value. The same holds for a string that the index would truncate.
func validateBound(schema *table.Schema, index *table.Index, values []table.Value) error {
	for position, value := range values {
		column := schema.GetColumn(index.Columns[position])
		if !bytes.Equal(schema.AppendIndexKeyValue(nil, index, position, value), column.Type.AppendKeyValue(nil, value)) {
			return fmt.Errorf("its value exceeds the prefix length of column %q", column.Name)
		}
		if value.Kind() != table.KindString && column.Type.ValidateValue(value) != nil {
			return fmt.Errorf("column %q cannot hold its value", column.Name)
		}
	}
	return nil
}

// VerifyCandidateKeys checks rangeProof and returns, in ascending order, the primary key of every row that was in
// selection at any height up to selection.Height. If hasUndatedKeys is set, they can include rows from later heights.
func VerifyCandidateKeys(rangeProof *keyrun.RangeProof, statement *proof.Statement, schema *table.Schema, selection keyrun.Range) (keys [][]byte, hasUndatedKeys bool, _ error) {
	candidates, err := rangeProof.Verify(statement.KeyIndexRoot, selection)
	if err != nil {
		return nil, false, err
	}
	keys = append(candidates.Keys, candidates.UndatedKeys...)
	if selection.Index != table.PrimaryIndex {
		columnCount := len(schema.GetIndex(selection.Index).Columns)
		for index, entry := range keys {
			_, keys[index], err = table.SplitKey(entry, columnCount)
			if err != nil {
				return nil, false, err
			}
		}
	}
	slices.SortFunc(keys, bytes.Compare)
	return slices.CompactFunc(keys, bytes.Equal), len(candidates.UndatedKeys) > 0, nil
}

// RowsDocument proves all rows of a key range at one height: one row, its absence, or a complete range.
type RowsDocument struct {
	Subject
	Range KeyRange `json:"range"`
	// Table is at the statement's last height.
	Table TableProof `json:"table"`
	// KeyIndex proves the candidate keys. It is omitted if Range is one primary key that has a version.
	KeyIndex *keyrun.RangeProof `json:"key_index,omitempty"`
	// Rows has one element per candidate key, also for a row that is deleted or has left the range.
	Rows []RowProof `json:"rows,omitempty"`
	// LaterRows takes the place of Rows for each candidate key that had no version yet, with its first one.
	LaterRows   []VersionProof `json:"later_rows,omitempty"`
	Disclosures []Disclosure   `json:"disclosures,omitempty"`
	Erasures    *ErasureProof  `json:"erasures,omitempty"`
}

// Row is a verified version of a row.
type Row struct {
	proof.Version
	// Values has one element per column of the schema. A confidential value is sealed unless the document discloses it.
	Values []table.Value
}

// VerifiedRows is what an authentic RowsDocument establishes.
type VerifiedRows struct {
	*VerifiedSubject
	Range KeyRange
	// Rows are exactly the rows in Range, in the order of its index.
	Rows     []Row
	Payloads *Payloads
}

// Verify checks every member of the document.
func (document *RowsDocument) Verify(trust *proof.Trust) (*VerifiedRows, error) {
	subject, err := document.verifySubject(trust, TypeRows)
	if err != nil {
		return nil, err
	}
	selection, isSingleKey, err := document.Range.Resolve(subject.Schema, document.Height)
	if err != nil {
		return nil, err
	}
	keys := [][]byte{document.Range.From}
	if document.KeyIndex != nil {
		if keys, _, err = VerifyCandidateKeys(document.KeyIndex, &subject.Statement, subject.Schema, selection); err != nil {
			return nil, err
		}
	} else if !isSingleKey {
		return nil, proof.NewInvalidError(`a key range requires the member "key_index"`)
	}
	versions, err := document.verifyVersions(subject.Schema.ID, keys)
	if err != nil {
		return nil, err
	}
	rows, err := selectRows(subject.Schema, selection, versions)
	if err != nil {
		return nil, err
	}
	verified := &VerifiedRows{VerifiedSubject: subject, Range: document.Range, Rows: rows}
	if verified.Payloads, err = verifyDisclosures(trust.NetworkID(), document.Disclosures, verified.VisitRows); err != nil {
		return nil, err
	}
	if verified.Payloads.ErasureRequests, err = document.Erasures.verify(subject.VerifiedAnchor, &document.State, verified.VisitRows); err != nil {
		return nil, err
	}
	return verified, nil
}

func (document *RowsDocument) verifyVersions(id table.ID, keys [][]byte) ([]proof.Version, error) {
	summary, err := document.State.verifyTable(&document.Table, id)
	if err != nil {
		return nil, err
	}
	if len(document.Rows)+len(document.LaterRows) != len(keys) {
		return nil, proof.NewInvalidError("expected %d row proofs, actual %d", len(keys), len(document.Rows)+len(document.LaterRows))
	}
	isLater := map[string]bool{}
	for _, first := range document.LaterRows {
		key, err := first.verifyFirstAfter(summary, document.Height)
		if err != nil {
			return nil, err
		}
		isLater[string(key)] = true
	}
	if keys = slices.DeleteFunc(keys, func(key []byte) bool { return isLater[string(key)] }); len(keys) != len(document.Rows) {
		return nil, proof.NewInvalidError(`the member "later_rows" has a repeated key, or one that is no candidate`)
	}
	versions := make([]proof.Version, len(keys))
	for index, key := range keys {
		versions[index], err = document.Rows[index].verifyAt(summary, document.Height)
		if err != nil {
			return nil, err
		}
		if !bytes.Equal(versions[index].Key, key) {
			return nil, proof.NewInvalidError("row proof %d: expected key %x, actual %x", index, key, versions[index].Key)
		}
	}
	return versions, nil
}

// selectRows returns the versions whose index entry is in selection, in the order of those entries.
func selectRows(schema *table.Schema, selection keyrun.Range, versions []proof.Version) ([]Row, error) {
	var rows []Row
	entriesByKey := map[string][]byte{}
	for _, version := range versions {
		if version.IsTombstone {
			continue
		}
		row := Row{version, make([]table.Value, len(schema.Columns))}
		if err := schema.DecodeRow(row.Values, version.Row); err != nil {
			return nil, err
		}
		if entry := schema.AppendIndexKey(nil, schema.GetIndex(selection.Index), row.Values); selection.ContainsKey(entry) {
			rows, entriesByKey[string(row.Key)] = append(rows, row), entry
		}
	}
	slices.SortStableFunc(rows, func(left, right Row) int {
		return bytes.Compare(entriesByKey[string(left.Key)], entriesByKey[string(right.Key)])
	})
	return rows, nil
}
