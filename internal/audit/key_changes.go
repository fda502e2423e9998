package audit

import (
	"bytes"
	"cmp"
	"slices"

	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/internal/txn/keytext"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/history"
	"github.com/vinterhall/vinterdb/proof/table"
)

// maxKeyChangeVersionCount bounds the versions that one request reads to find changes of a primary key.
const maxKeyChangeVersionCount = 50_000

// RowKey is an encoded primary key and its text.
type RowKey struct {
	Key     proof.Bytes `json:"key"`
	KeyText string      `json:"key_text"`
	row     []byte
}

// KeyChangeFinder pairs deletions with insertions. The ledger records an update of a primary key as just those two.
type KeyChangeFinder struct {
	store                 *state.Store
	remainingVersionCount int
}

// NewKeyChangeFinder returns a finder for one request.
func NewKeyChangeFinder(store *state.Store) *KeyChangeFinder {
	return &KeyChangeFinder{store, maxKeyChangeVersionCount}
}

// FindOtherKey returns the key of the row that the transaction of a deletion inserted, or that of an insertion deleted. If there
// are several, it is the only one with equal values outside the key. Otherwise the result is nil.
func (finder *KeyChangeFinder) FindOtherKey(change *history.Change) (*RowKey, error) {
	isDeletion, row := change.Operation == history.OperationDelete, change.Row
	if isDeletion {
		row = change.OldRow
	} else if change.Operation != history.OperationInsert {
		return nil, nil
	}
	var candidates, equalCandidates []*RowKey
	for other, err := range finder.store.ReadChanges([]table.ID{change.Schema.ID}, change.Height, change.Height) {
		if finder.remainingVersionCount--; err != nil || finder.remainingVersionCount < 0 {
			return nil, err
		} else if other.Position > change.Position {
			break
		}
		otherRow, absentRow := other.OldRow, other.Row
		if isDeletion {
			otherRow, absentRow = absentRow, otherRow
		}
		if other.Position < change.Position || otherRow == nil || absentRow != nil {
			continue
		}
		candidate := &RowKey{bytes.Clone(other.Key), keytext.NewPrimaryKey(change.Schema, other.Key).WithRow(otherRow).String(), bytes.Clone(otherRow)}
		candidates = append(candidates, candidate)
		if isEqual, err := haveEqualValuesOutsideKey(change.Schema, row, otherRow); err != nil {
			return nil, err
		} else if isEqual {
			equalCandidates = append(equalCandidates, candidate)
		}
	}
	switch {
	case len(equalCandidates) == 1:
		return equalCandidates[0], nil
	case len(candidates) == 1:
		return candidates[0], nil
	}
	return nil, nil
}

// HasInsertionAndDeletion reports whether the transaction at moment did both in the table with id.
func (finder *KeyChangeFinder) HasInsertionAndDeletion(id table.ID, moment history.Moment) (bool, error) {
	var hasInsertion, hasDeletion bool
	for change, err := range finder.store.ReadChanges([]table.ID{id}, moment.Height, moment.Height) {
		if finder.remainingVersionCount--; err != nil || finder.remainingVersionCount < 0 || change.Position > moment.Position {
			return false, err
		} else if change.Position == moment.Position {
			hasInsertion, hasDeletion = hasInsertion || change.OldRow == nil && change.Row != nil, hasDeletion || change.OldRow != nil && change.Row == nil
		}
		if hasInsertion && hasDeletion {
			return true, nil
		}
	}
	return false, nil
}

func haveEqualValuesOutsideKey(schema *table.Schema, leftRow, rightRow []byte) (bool, error) {
	left, right := make([]table.Value, len(schema.Columns)), make([]table.Value, len(schema.Columns))
	if err := cmp.Or(schema.DecodeRow(left, leftRow), schema.DecodeRow(right, rightRow)); err != nil {
		return false, err
	}
	for ordinal, column := range schema.Columns {
		if schema.IsPublicColumn(column.ID) && !column.Hidden && !slices.Contains(schema.PrimaryKey, column.ID) && table.Compare(left[ordinal], right[ordinal], table.CollationBinary) != 0 {
			return false, nil
		}
	}
	return true, nil
}
