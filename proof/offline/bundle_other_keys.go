package offline

import (
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/claim"
	"github.com/vinterhall/vinterdb/proof/history"
	"github.com/vinterhall/vinterdb/proof/table"
)

// OtherKeyProof proves the other half of what may be an update of a primary key, which the ledger records as a deletion and an insertion.
type OtherKeyProof struct {
	// RowIndex selects one of a bundle's histories, and Position its insertion or deletion.
	RowIndex int            `json:"row_index"`
	Position proof.Position `json:"position"`
	// Changes are those of the other key at that height.
	Changes claim.ChangesDocument `json:"changes"`
}

// rowChangeID identifies a change of a row.
type rowChangeID struct {
	position  proof.Position
	table     table.ID
	key       string
	operation history.Operation
}

func getRowChangeID(change *claim.Change) rowChangeID {
	if !change.IsRowChange() {
		return rowChangeID{}
	}
	return rowChangeID{change.Position, change.Schema.ID, string(change.Key), change.Operation}
}

var oppositeOperations = map[history.Operation]history.Operation{history.OperationInsert: history.OperationDelete, history.OperationDelete: history.OperationInsert}

// verifyOtherKeys returns the primary key that each of proofs links to a change. changeLists has the changes of each row.
func verifyOtherKeys(trust *proof.Trust, proofs []OtherKeyProof, changeLists [][]claim.Change) (map[rowChangeID]Values, error) {
	otherKeys := map[rowChangeID]Values{}
	for index := range proofs {
		linked := &proofs[index]
		if linked.RowIndex < 0 || linked.RowIndex >= len(changeLists) || linked.Changes.FromHeight != linked.Changes.Height ||
			len(linked.Changes.Key) == 0 || len(linked.Changes.Disclosures) > 0 {
			return nil, proof.NewInvalidError("other_keys[%d] has row_index=%d, several heights or keys, or a disclosure", index, linked.RowIndex)
		}
		verified, err := linked.Changes.Verify(trust)
		if err != nil {
			return nil, err
		}
		id, other := findOppositeChanges(changeLists[linked.RowIndex], verified.Changes, linked.Position)
		if other == nil || otherKeys[id] != nil {
			return nil, proof.NewInvalidError("other_keys[%d] is repeated, or is not the opposite of that row's change at position=%d", index, linked.Position)
		}
		row := other.Row
		if row == nil {
			row = other.OldRow
		}
		values, err := formatRow(other.Schema, row, nil)
		if err != nil {
			return nil, err
		}
		otherKeys[id] = selectKeyValues(other.Schema, values)
	}
	return otherKeys, nil
}

// findOppositeChanges returns an insertion or deletion at position among own, and the opposite change of another key among others, or nil.
func findOppositeChanges(own, others []claim.Change, position proof.Position) (rowChangeID, *claim.Change) {
	for ownIndex := range own {
		id := getRowChangeID(&own[ownIndex])
		opposite, hasOpposite := oppositeOperations[id.operation]
		for index := 0; index < len(others) && hasOpposite && id.position == position; index++ {
			if other := getRowChangeID(&others[index]); other.position == position && other.table == id.table && other.operation == opposite && other.key != id.key {
				return id, &others[index]
			}
		}
	}
	return rowChangeID{}, nil
}
