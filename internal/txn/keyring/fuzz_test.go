package keyring_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/internal/txn/keyring"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/confidential"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Whatever party3 submits, replay continues, every row stays decodable, and party2's payload gains no reader and no second row.
func FuzzDishonestBody(f *testing.F) {
	prepareMarket := func(t testing.TB) *market {
		m := newMarket(t, newOffers())
		m.insertRow(2, newOffer(1, "party2", nil, 4150))
		m.insertRow(3, newOffer(2, "party3", "party4", 1))
		m.insertRow(3, newOffer(3, "party3", nil, 1))
		return m
	}
	seeds := prepareMarket(f)
	transaction := seeds.begin(3)
	require.NoError(f, seeds.bufferInsert(transaction, newOffer(4, "party3", nil, 2)))
	require.NoError(f, seeds.bufferUpdate(transaction, 4, assignments{buyerColumn: "party4"}))
	require.NoError(f, seeds.bufferUpdate(transaction, 2, assignments{buyerColumn: nil}))
	require.NoError(f, seeds.bufferUpdate(transaction, 1, assignments{noteColumn: "note"}))
	honest := seeds.encodeTransaction(3, transaction)
	f.Add(honest.Body)
	created := newOffers()
	created.Name, getRule(created).Erasers = "other", &table.PartyList{Parties: []table.PartyID{1}}
	require.NoError(f, created.Finalize())
	for _, command := range []txbody.Command{
		txbody.CreateTable{Schema: created}, txbody.AlterTable{Schema: seeds.getSchema()},
		txbody.CreateReaderSet{Members: []confidential.SetMember{{Party: 3, KeyNumber: 1}}},
		txbody.PublishReaderKey{KeyNumber: 2, PublicKey: make([]byte, confidential.PublicKeyLength)},
	} {
		f.Add((&txbody.Body{Commands: []txbody.Command{command}}).AppendEncoding(nil))
	}
	f.Fuzz(func(t *testing.T, body []byte) {
		m := prepareMarket(t)
		rivalCell := m.readCell(1)
		m.CommitTransaction(proof.Transaction{Party: 3, Body: body, Attachments: slices.Clone(honest.Attachments)})
		schema := m.getSchema()
		rows, values := m.Store.Snapshot().Scan(schema.ID, state.Range{}), make([]table.Value, len(schema.Columns))
		defer rows.Close()
		for rows.Next() {
			require.NoError(t, schema.DecodeRow(values, rows.Row().Data))
			id := int(values[0].Int())
			require.NotZero(t, m.readCell(id).Position)
			if text := m.readText(m.begin(3), id); m.readCell(id).PayloadID == rivalCell.PayloadID {
				require.Equal(t, []any{1, rivalCell, keyring.NotReader.String()}, []any{id, m.readCell(id), text})
			}
		}
		require.NoError(t, rows.Err())
	})
}
