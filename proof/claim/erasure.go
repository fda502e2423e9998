package claim

import (
	"cmp"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// ErasureRequestsTableID is the system table whose versions are the requests of ERASE HISTORY.
const ErasureRequestsTableID table.ID = 34

var erasureRequestSchema = func() *table.Schema {
	schema := &table.Schema{Database: "ledger", Name: "erasure_requests", PrimaryKey: []table.ColumnID{1, 2, 3, 4}}
	for _, name := range []string{"id_position", "id_index", "row_key", "party", "position"} {
		column := table.Column{Name: name, Type: table.Type{Kind: table.TypeBigInt, Unsigned: true}}
		if name == "row_key" {
			column.Type = table.Type{Kind: table.TypeBlob, Length: table.MediumBlobLength}
		}
		schema.AddColumn(column)
	}
	if err := schema.Finalize(); err != nil {
		panic(err)
	}
	return schema
}()

// ErasureProof proves requests to erase past values of a document's rows. It proves neither that they sufficed, nor that there is no other.
type ErasureProof struct {
	// Table is that of ErasureRequestsTableID at the statement's last height.
	Table TableProof `json:"table"`
	// Requests are in strictly ascending order of index.
	Requests []ErasureRequestProof `json:"requests,omitempty"`
}

// ErasureRequestProof proves a request and the header of its batch.
type ErasureRequestProof struct {
	VersionProof
	Batch proof.HeaderProof `json:"batch"`
}

// ErasureRequest is a verified request. Schema has its rule, and Row is a decoded row with its key.
type ErasureRequest struct {
	Index     proof.VersionIndex
	Party     string
	Position  proof.Position
	Height    proof.Height
	Timestamp proof.Timestamp
	Rule      table.RuleID
	Schema    *table.Schema
	Row       []table.Value
}

// ErasureSubject is a rule and an encoded primary key.
type ErasureSubject struct {
	Rule table.RuleID
	Key  string
}

type rowVisitFunc = func(visit func(*table.Schema, []table.Value) error) error

// verify returns the requests. erasures may be nil.
func (erasures *ErasureProof) verify(anchor *VerifiedAnchor, state *StateProof, visitRows rowVisitFunc) (requests []ErasureRequest, _ error) {
	if erasures == nil {
		return nil, nil
	} else if len(erasures.Requests) == 0 {
		return nil, proof.NewInvalidError(`the member "erasures" has no request`)
	}
	subjects := map[ErasureSubject]ErasureRequest{}
	summary, tableErr := state.verifyTable(&erasures.Table, ErasureRequestsTableID)
	err := cmp.Or(tableErr, visitRows(func(schema *table.Schema, values []table.Value) error {
		for _, rule := range schema.Policy.ConfidentialRules {
			subjects[ErasureSubject{rule.ID, string(schema.AppendPrimaryKey(nil, values))}] = ErasureRequest{Rule: rule.ID, Schema: schema, Row: values}
		}
		return nil
	}))
	for index := 0; index < len(erasures.Requests) && err == nil; index++ {
		proven, values := &erasures.Requests[index], make([]table.Value, len(erasureRequestSchema.Columns))
		version, versionErr := proven.verify(summary)
		if err = cmp.Or(versionErr, proven.Batch.Verify(anchor.Statement.LastHeight, anchor.Statement.LogRoot), erasureRequestSchema.DecodeRow(values, version.Row)); err != nil {
			break
		}
		request, isOfRow := subjects[ErasureSubject{table.RuleID{Position: values[0].Uint(), Index: uint32(values[1].Uint())}, values[2].Text()}]
		if !isOfRow || proven.Batch.Header.Height != version.Height || index > 0 && proven.Index <= erasures.Requests[index-1].Index {
			return nil, proof.NewInvalidError("the erasure request index=%d is out of order, has another batch, or belongs to no row of the document", proven.Index)
		}
		request.Index, request.Party, request.Position = proven.Index, anchor.PartyNames.GetName(proof.PartyID(values[3].Uint())), version.Position
		request.Height, request.Timestamp = version.Height, proven.Batch.Header.Timestamp
		requests = append(requests, request)
	}
	return requests, err
}
