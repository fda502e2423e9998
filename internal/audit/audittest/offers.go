package audittest

import (
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/replay/replaytest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// OffersTable is the name of the table that CreateOffers creates.
const OffersTable = "trade.offers"

// CreateOffers creates, as party 1:
//
//	CREATE TABLE offers (id BIGINT PRIMARY KEY, ask BIGINT NOT NULL, price DECIMAL(12,2) NOT NULL,
//	                     note VARCHAR(100), KEY by_ask (ask, price))
func CreateOffers(ledger *replaytest.Ledger) *table.Schema {
	schema := &table.Schema{Database: "trade", Name: "offers"}
	id := schema.AddColumn(table.Column{Name: "id", Type: table.Type{Kind: table.TypeBigInt}})
	ask := schema.AddColumn(table.Column{Name: "ask", Type: table.Type{Kind: table.TypeBigInt}})
	price := schema.AddColumn(table.Column{Name: "price", Type: table.Type{Kind: table.TypeDecimal, Precision: 12, Scale: 2}})
	schema.AddColumn(table.Column{Name: "note", Nullable: true, Type: table.Type{Kind: table.TypeVarChar, Length: 100, Collation: table.Collation0900AICIV1}})
	schema.PrimaryKey = []table.ColumnID{id}
	schema.AddIndex(table.Index{Name: "by_ask", Columns: []table.ColumnID{ask, price}})
	return ledger.CreateTable(1, schema)
}

// NewOffer returns a row of the offers table whose note is NULL.
func NewOffer(id, ask, priceInCents int64) []table.Value {
	return []table.Value{table.NewInt(id), table.NewInt(ask), table.NewDecimal(priceInCents, 2), {}}
}

// GetOffersSchema returns the newest schema of the offers table, or nil.
func (verifier *Verifier) GetOffersSchema() *table.Schema {
	return verifier.Store.Snapshot().Catalog().FindSchema("trade", "offers")
}

// AlterOffers applies edit to the offers table and waits for the change to finish.
func (verifier *Verifier) AlterOffers(edit func(*table.Schema)) *table.Schema {
	schema := verifier.GetOffersSchema().Clone()
	edit(schema)
	require.NoError(verifier.t, schema.Finalize())
	verifier.RequireCommitted(verifier.RunCommands(1, txbody.AlterTable{Schema: schema}))
	verifier.FinishJobs()
	return verifier.GetOffersSchema()
}

// RecordDispute gives a new verifier this history, with intervals that end at the heights 4, 7 and 9:
//
//	height 2  party1 creates the offers table
//	height 3  party1 inserts offer 1 (ask 4711, 20.00) and the offers 100 to 199 (ask = id, 5.00)
//	height 4  party2 inserts offer 2 (ask 4711, 18.50)
//	height 5  party3 inserts offer 3 (ask 4711, 25.00)
//	height 6  party2 raises offer 2 to 30.00
//	height 7  party3 deletes offer 3
//	height 8  party1 inserts offer 4 (ask 4711, 10.00)
//	height 9  an empty batch
func (verifier *Verifier) RecordDispute() {
	schema := CreateOffers(verifier.Ledger)
	writes := []txbody.Write{replaytest.NewInsert(schema, NewOffer(1, 4711, 2000)...)}
	for id := int64(100); id < 200; id++ {
		writes = append(writes, replaytest.NewInsert(schema, NewOffer(id, id, 500)...))
	}
	verifier.CommitWrites(1, schema, writes...)
	verifier.CommitWrites(2, schema, replaytest.NewInsert(schema, NewOffer(2, 4711, 1850)...))
	verifier.Countersign()
	verifier.CommitWrites(3, schema, replaytest.NewInsert(schema, NewOffer(3, 4711, 2500)...))
	verifier.CommitWrites(2, schema, replaytest.NewUpdate(schema, NewOffer(2, 4711, 3000)...))
	verifier.CommitWrites(3, schema, replaytest.NewDelete(schema, table.NewInt(3)))
	verifier.Countersign()
	verifier.CommitWrites(1, schema, replaytest.NewInsert(schema, NewOffer(4, 4711, 1000)...))
	verifier.AppendBatch()
	verifier.Countersign()
}

// GetTimestamp returns the timestamp of the batch at height.
func (verifier *Verifier) GetTimestamp(height proof.Height) proof.Timestamp {
	header, err := verifier.Source.Ledger.ReadHeader(height)
	require.NoError(verifier.t, err)
	return header.Timestamp
}
