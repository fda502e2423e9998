package audittest

import (
	"slices"
	"strings"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/replay/replaytest"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/internal/txn/keyring/keyringtest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// BidsTable is the name of the table that RecordBids creates.
const BidsTable = "trade.bids"

// LongTerms spans two chunks of a payload.
var LongTerms = strings.Repeat("long ", 4000)

// RecordBids gives a new verifier the keyring of party2, and this countersigned history:
//
//	CREATE TABLE bids (id BIGINT PRIMARY KEY, seller VARCHAR(64), buyer VARCHAR(64), price DECIMAL(12,2), terms TEXT,
//	                   KEY (seller), FOREIGN KEY (id) REFERENCES bids (id)) POLICY (SELECT (price, terms) BY (seller, buyer))
//	party3 inserts bid 1 at 41.50, lowers it to 40.25, and then names party2 as its buyer
//	party2 raises bid 1 to 43.75
//	party2 inserts bid 2 at 77.77, with LongTerms
//	party3 inserts bid 3 at 66.66, for itself alone
//	party3 inserts bid 4 for party2, with a price of the wrong type
//
// It returns the height before the price of 43.75.
func (verifier *Verifier) RecordBids() (rewrapHeight proof.Height) {
	keyringtest.PublishKeys(verifier.t, verifier.Ledger)
	verifier.Source.Keyring = keyringtest.New(verifier.Ledger, &verifier.payloads, 2, keyringtest.GetSecret(2))
	schema := verifier.CreateTable(1, newBidsSchema())
	writeBid := func(party proof.PartyID, id int64, seller, buyer string, price table.Value, terms string) {
		values := []table.Value{table.NewInt(id), table.NewString(seller), table.NewString(buyer), price, table.NewString(terms), {}}
		transaction, key := txn.Begin(verifier.Store, txn.Options{}), replaytest.EncodeKey(schema, table.PrimaryIndex, values[0])
		defer transaction.Close()
		transaction.SetKeyring(keyringtest.New(verifier.Ledger, &verifier.payloads, party, keyringtest.GetSecret(party)))
		if err := transaction.Insert(schema, values); err != nil {
			require.NoError(verifier.t, transaction.Update(schema, key, values, table.AllColumns))
		}
		request, err := transaction.NewCommitRequest()
		require.NoError(verifier.t, err)
		verifier.RequireCommitted(verifier.CommitTransaction(proof.Transaction{Party: party, Body: request.Body, Attachments: request.Attachments}).Outcome)
	}
	writeBid(3, 1, "party3", "party3", table.NewDecimal(4150, 2), "first")
	writeBid(3, 1, "party3", "party3", table.NewDecimal(4025, 2), "second")
	writeBid(3, 1, "party3", "party2", table.NewDecimal(4025, 2), "second")
	rewrapHeight = verifier.Store.Height()
	writeBid(2, 1, "party3", "party2", table.NewDecimal(4375, 2), "<confidential 1.0>")
	writeBid(2, 2, "party2", "party2", table.NewDecimal(7777, 2), LongTerms)
	writeBid(3, 3, "party3", "party3", table.NewDecimal(6666, 2), "rival")
	writeBid(3, 4, "party3", "party2", table.NewInt(1), "invalid")
	verifier.Countersign()
	return rewrapHeight
}

// EraseBid has party3, the eraser, request the erasure of the past values of a bid, and countersigns that.
func (verifier *Verifier) EraseBid(id int64) {
	schema := verifier.Store.Snapshot().Catalog().FindSchema("trade", "bids")
	request := txbody.RequestErasure{Rule: schema.Policy.ConfidentialRules[0].ID, Key: replaytest.EncodeKey(schema, table.PrimaryIndex, table.NewInt(id))}
	verifier.RequireCommitted(verifier.Commit(3, &txbody.Body{Commands: []txbody.Command{request}}))
	verifier.Countersign()
}

// DropBidTerms drops the column terms, and countersigns that.
func (verifier *Verifier) DropBidTerms() {
	schema := verifier.Store.Snapshot().Catalog().FindSchema("trade", "bids").Clone()
	rule := &schema.Policy.ConfidentialRules[0]
	schema.Columns = slices.DeleteFunc(schema.Columns, func(column table.Column) bool { return column.ID == rule.GetLastColumn() })
	rule.Columns = rule.Columns[:1]
	require.NoError(verifier.t, schema.Finalize())
	for party := proof.PartyID(1); party <= 2; party++ {
		body := &txbody.Body{SnapshotHeight: verifier.Store.Height(), Commands: []txbody.Command{txbody.AlterTable{Schema: schema}}}
		verifier.RequireCommitted(verifier.Commit(party, body))
	}
	verifier.Countersign()
}

func newBidsSchema() *table.Schema {
	schema := &table.Schema{Database: "trade", Name: "bids", Policy: table.Policy{BindsOwner: true, References: &table.Permission{}}}
	nameType := table.Type{Kind: table.TypeVarChar, Length: 64, Collation: table.CollationBin}
	schema.PrimaryKey = []table.ColumnID{schema.AddColumn(table.Column{Name: "id", Type: table.Type{Kind: table.TypeBigInt}})}
	readers := []table.ColumnID{schema.AddColumn(table.Column{Name: "seller", Type: nameType}), schema.AddColumn(table.Column{Name: "buyer", Type: nameType})}
	columns := []table.ColumnID{
		schema.AddColumn(table.Column{Name: "price", Type: table.Type{Kind: table.TypeDecimal, Precision: 12, Scale: 2}}),
		schema.AddColumn(table.Column{Name: "terms", Type: table.Type{Kind: table.TypeText, Length: table.BlobLength, Collation: table.CollationBin}}),
	}
	schema.AddIndex(table.Index{Name: "by_seller", Columns: readers[:1]})
	schema.ForeignKeys = []table.ForeignKey{{Name: "self", Columns: schema.PrimaryKey, ParentColumns: schema.PrimaryKey}}
	schema.Policy.ConfidentialRules = []table.ConfidentialRule{{
		CellColumn: schema.AddCellColumn(), Columns: columns, Readers: table.PartyList{Columns: readers}, Erasers: &table.PartyList{Columns: readers[:1]},
	}}
	return schema
}
