package catalog

import (
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// ErasureRequestsID is the ID of ErasureRequests.
const ErasureRequestsID table.ID = 34

// ErasureRequests has each party's newest ErasureRequest for a rule and key. No row is deleted, so its version log lists all requests.
var ErasureRequests = defineTable(ErasureRequestsID, "erasure_requests", 4,
	defineNumber("id_position"), defineNumber("id_index"), defineBytes("row_key"), defineNumber("party"), defineNumber("position"))

// ErasureRequest covers the versions of Key under Rule that had ended before Position.
type ErasureRequest struct {
	Rule     table.RuleID
	Key      []byte
	Party    proof.PartyID
	Position proof.Position
}

// EncodeRow returns the request's row of ErasureRequests.
func (request ErasureRequest) EncodeRow() Row {
	return encodeRow(ErasureRequests, newNumber(request.Rule.Position), newNumber(request.Rule.Index), table.NewBytes(request.Key),
		newNumber(request.Party), newNumber(request.Position))
}

// EncodeKeyPrefix returns the start of the keys of all parties' requests for the rule and key.
func (request ErasureRequest) EncodeKeyPrefix() (prefix []byte) {
	for ordinal, value := range []table.Value{newNumber(request.Rule.Position), newNumber(request.Rule.Index), table.NewBytes(request.Key)} {
		prefix = ErasureRequests.Columns[ordinal].Type.AppendKeyValue(prefix, value)
	}
	return prefix
}

// DecodeErasureRequest is the inverse of ErasureRequest.EncodeRow. The result aliases data.
func DecodeErasureRequest(data []byte) (ErasureRequest, error) {
	values, err := decodeRow(ErasureRequests, data)
	return ErasureRequest{
		table.RuleID{Position: values[0].Uint(), Index: uint32(values[1].Uint())}, values[2].Bytes(), proof.PartyID(values[3].Uint()), proof.Position(values[4].Uint()),
	}, err
}
