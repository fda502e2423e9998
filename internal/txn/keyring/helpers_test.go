package keyring_test

import (
	"errors"
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/replay"
	"github.com/vinterhall/vinterdb/internal/replay/replaytest"
	"github.com/vinterhall/vinterdb/internal/storage/payload/payloadtest"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/internal/txn/keyring"
	"github.com/vinterhall/vinterdb/internal/txn/keyring/keyringtest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
	"github.com/vinterhall/vinterdb/proof/table"
)

// The columns of newOffers. Each ordinal is the ID minus 1.
const (
	idColumn table.ColumnID = iota + 1
	sellerColumn
	buyerColumn
	priceColumn
	termsColumn
	noteColumn
	cellColumn
)

var textType = table.Type{Kind: table.TypeVarChar, Length: 10000, Collation: table.CollationBin}

// newOffers returns a table with SELECT (price, terms) BY (seller, buyer).
func newOffers() *table.Schema {
	schema := &table.Schema{Database: "trade", Name: "offers", Policy: table.Policy{BindsOwner: true}}
	schema.PrimaryKey = []table.ColumnID{schema.AddColumn(table.Column{Name: "id", Type: table.Type{Kind: table.TypeInt}})}
	for _, name := range []string{"seller", "buyer", "price", "terms", "note"} {
		schema.AddColumn(table.Column{Name: name, Type: textType, Nullable: true})
	}
	schema.Columns[priceColumn-1].Type = table.Type{Kind: table.TypeInt}
	schema.Policy.ConfidentialRules = []table.ConfidentialRule{{
		CellColumn: schema.AddCellColumn(), Columns: []table.ColumnID{priceColumn, termsColumn},
		Readers: table.PartyList{Columns: []table.ColumnID{sellerColumn, buyerColumn}},
	}}
	return schema
}

// market is a ledger with four parties, whose first one owns the table "offers".
type market struct {
	*replaytest.Ledger
	t        testing.TB
	payloads payloadtest.Memory
	keyrings map[proof.PartyID]*keyring.Keyring
}

func newMarket(t testing.TB, schema *table.Schema) *market {
	created := &market{t: t, keyrings: map[proof.PartyID]*keyring.Keyring{}}
	created.Ledger = replaytest.New(t, replaytest.Options{
		Genesis: prooftest.NewGenesis(4, 1, 3), OnBatch: func(batch *proof.Batch, _ *replay.Result) { created.payloads.AddBatch(batch) },
	})
	keyringtest.PublishKeys(t, created.Ledger)
	created.CreateTable(1, schema)
	return created
}

func (m *market) getSchema() *table.Schema {
	return m.Store.Snapshot().Catalog().FindSchema("trade", "offers")
}

func (m *market) begin(party proof.PartyID) *txn.Transaction {
	if m.keyrings[party] == nil {
		m.keyrings[party] = keyringtest.New(m.Ledger, &m.payloads, party, keyringtest.GetSecret(party))
	}
	transaction := txn.Begin(m.Store, txn.Options{})
	transaction.SetKeyring(m.keyrings[party])
	m.t.Cleanup(transaction.Close)
	return transaction
}

func (m *market) encodeTransaction(party proof.PartyID, transaction *txn.Transaction) proof.Transaction {
	request, err := transaction.NewCommitRequest()
	require.NoError(m.t, err)
	return proof.Transaction{Party: party, Body: request.Body, Attachments: request.Attachments}
}

func (m *market) commit(party proof.PartyID, transaction *txn.Transaction) proof.Outcome {
	return m.CommitTransaction(m.encodeTransaction(party, transaction)).Outcome
}

// assignments maps a column to an int, a string or nil.
type assignments map[table.ColumnID]any

func (assigned assignments) buildRow(schema *table.Schema) (values []table.Value, columns table.ColumnSet) {
	values = make([]table.Value, len(schema.Columns))
	for id, value := range assigned {
		columns = columns.With(id)
		switch value := value.(type) {
		case int:
			values[schema.GetOrdinal(id)] = table.NewInt(int64(value))
		case string:
			values[schema.GetOrdinal(id)] = table.NewString(value)
		case []byte:
			values[schema.GetOrdinal(id)] = table.NewBytes(value)
		}
	}
	return values, columns
}

func (m *market) encodeKey(id int) []byte {
	return replaytest.EncodeKey(m.getSchema(), table.PrimaryIndex, table.NewInt(int64(id)))
}

func newOffer(id int, seller, buyer any, price int) assignments {
	return assignments{idColumn: id, sellerColumn: seller, buyerColumn: buyer, priceColumn: price, termsColumn: "secret terms"}
}

func (m *market) bufferInsert(transaction *txn.Transaction, assigned assignments) error {
	values, _ := assigned.buildRow(m.getSchema())
	return transaction.Insert(m.getSchema(), values)
}

// bufferUpdate passes the old values of the other columns, as SQL does.
func (m *market) bufferUpdate(transaction *txn.Transaction, id int, assigned assignments) error {
	schema := m.getSchema()
	changed, columns := assigned.buildRow(schema)
	row, err := transaction.PeekRow(schema, m.encodeKey(id))
	require.NoError(m.t, err)
	values := make([]table.Value, len(changed))
	require.NoError(m.t, schema.DecodeRow(values, row))
	for id := range assigned {
		values[schema.GetOrdinal(id)] = changed[schema.GetOrdinal(id)]
	}
	return transaction.Update(schema, m.encodeKey(id), values, columns)
}

func (m *market) insertRow(party proof.PartyID, assigned assignments) {
	m.t.Helper()
	transaction := m.begin(party)
	require.NoError(m.t, m.bufferInsert(transaction, assigned))
	m.RequireCommitted(m.commit(party, transaction))
}

func (m *market) updateRow(party proof.PartyID, id int, assigned assignments) {
	m.t.Helper()
	transaction := m.begin(party)
	require.NoError(m.t, m.bufferUpdate(transaction, id, assigned))
	m.RequireCommitted(m.commit(party, transaction))
}

// readText returns the confidential values of a row, or the reason why they are unreadable.
func (m *market) readText(transaction *txn.Transaction, id int) string {
	schema := m.getSchema()
	row, err := transaction.Get(schema, m.encodeKey(id), schema.GetConfidentialColumns())
	require.NoError(m.t, err)
	require.NotNil(m.t, row)
	values := make([]table.Value, len(schema.Columns))
	require.NoError(m.t, schema.DecodeRow(values, row))
	err = transaction.OpenRow(schema, values, table.AllColumns)
	if unreadable, isUnreadable := errors.AsType[*keyring.UnreadableError](err); isUnreadable {
		return unreadable.Reason.String()
	}
	require.NoError(m.t, err)
	var confidentialValues []table.Value
	for _, id := range schema.Policy.ConfidentialRules[0].Columns {
		confidentialValues = append(confidentialValues, values[schema.GetOrdinal(id)])
	}
	return fmt.Sprint(confidentialValues)
}

// requireReaders checks that exactly readers see expected in a row.
func (m *market) requireReaders(id int, expected string, readers ...proof.PartyID) {
	m.t.Helper()
	for _, party := range m.History.Latest().Parties {
		expectedText := keyring.NotReader.String()
		if table.RestrictTo(readers...).Allows(party.ID) {
			expectedText = expected
		}
		require.Equal(m.t, expectedText, m.readText(m.begin(party.ID), id), party.Name)
	}
}

func (m *market) readCell(id int) table.Cell {
	schema := m.getSchema()
	row, err := m.Store.Snapshot().GetData(schema.ID, m.encodeKey(id))
	require.NoError(m.t, err)
	value, err := schema.DecodeCellValue(row, &schema.Policy.ConfidentialRules[0])
	require.NoError(m.t, err)
	cell, err := table.DecodeCell(value)
	require.NoError(m.t, err)
	return cell
}

// voteForCommands runs commands as each party in turn until they take effect or abort, and then finishes their job.
func (m *market) voteForCommands(commands ...txbody.Command) (outcome proof.Outcome) {
	for _, party := range m.History.Latest().Parties {
		if outcome = m.RunCommands(party.ID, commands...); outcome.AffectedRows == 0 {
			break
		}
	}
	m.FinishJobs()
	return outcome
}

func (m *market) alterTable(edit func(*table.Schema)) proof.Outcome {
	target := m.getSchema().Clone()
	edit(target)
	require.NoError(m.t, target.Finalize())
	return m.voteForCommands(txbody.AlterTable{Schema: target})
}

func requireAbort(t testing.TB, expectedCode proof.OutcomeCode, expectedDetail string, actual proof.Outcome) {
	t.Helper()
	require.Equal(t, expectedCode, actual.Code, actual.Detail)
	require.Contains(t, actual.Detail, expectedDetail)
}
