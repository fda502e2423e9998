package keyring_test

import (
	"bytes"
	"fmt"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/replay"
	"github.com/vinterhall/vinterdb/internal/sql/requestrecord"
	"github.com/vinterhall/vinterdb/internal/storage/payload/payloadtest"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/internal/txn/keyring"
	"github.com/vinterhall/vinterdb/internal/txn/keyring/keyringtest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
	"github.com/vinterhall/vinterdb/proof/table"
)

func TestUpdatesKeepRewrapOrReplaceThePayload(t *testing.T) {
	for _, addedColumnCount := range []int{0, 130} { // With the latter, columns share the bits of a ColumnSet.
		schema := newOffers()
		for index := range addedColumnCount {
			schema.AddColumn(table.Column{Name: fmt.Sprint("c", index), Type: textType, Nullable: true})
		}
		m := newMarket(t, schema)
		m.insertRow(2, newOffer(1, "party2", nil, 4150))
		m.requireReaders(1, `[4150 "secret terms"]`, 2)
		first := m.readCell(1)

		m.updateRow(3, 1, assignments{noteColumn: "a public column"})
		m.updateRow(2, 1, assignments{priceColumn: 4150, sellerColumn: "party2"})
		require.Equal(t, first, m.readCell(1))

		m.updateRow(2, 1, assignments{buyerColumn: "party3"})
		m.requireReaders(1, `[4150 "secret terms"]`, 2, 3)
		require.Equal(t, first.PayloadReference, m.readCell(1).PayloadReference)

		m.updateRow(2, 1, assignments{sellerColumn: "party3", buyerColumn: "party2"})
		m.updateRow(3, 1, assignments{priceColumn: 4000, buyerColumn: "party4"})
		m.updateRow(4, 1, assignments{idColumn: 2})
		m.requireReaders(2, `[4000 "secret terms"]`, 3, 4)
		for _, batch := range m.Batches {
			for _, submission := range batch.Submissions {
				require.NotContains(t, string(submission.Transactions[0].Body), "secret terms")
			}
			for _, attachment := range batch.AllAttachments() {
				require.NotContains(t, string(attachment.Content), "secret terms")
			}
		}
	}
}

func TestTransactionReadsItsOwnWritesAndAttachesOnlyBufferedOnes(t *testing.T) {
	m := newMarket(t, newOffers())
	transaction := m.begin(2)
	require.NoError(t, m.bufferInsert(transaction, newOffer(1, "party2", nil, 1)))
	savepoint := transaction.Savepoint()
	require.NoError(t, m.bufferUpdate(transaction, 1, assignments{priceColumn: 2}))
	require.Equal(t, `[2 "secret terms"]`, m.readText(transaction, 1))
	transaction.RollbackTo(savepoint)
	require.Error(t, m.bufferInsert(transaction, newOffer(1, "party2", nil, 3)))
	require.NoError(t, m.bufferUpdate(transaction, 1, assignments{buyerColumn: "party1"}))
	require.NoError(t, m.bufferInsert(transaction, newOffer(2, "party2", nil, 4)))
	require.NoError(t, m.bufferUpdate(transaction, 2, assignments{termsColumn: nil}))
	require.Equal(t, `[1 "secret terms"]`, m.readText(transaction, 1))
	require.Len(t, transaction.ListAttachments(), 3)
	require.Equal(t, []byte{0}, transaction.ListAttachments()[1].Content, "the payload that the last update has replaced")
	m.RequireCommitted(m.commit(2, transaction))
	m.requireReaders(1, `[1 "secret terms"]`, 1, 2)
	m.requireReaders(2, `[4 NULL]`, 2)
}

func TestOriginRefusesWhatReplayWould(t *testing.T) {
	m := newMarket(t, newOffers())
	m.insertRow(2, newOffer(1, "party2", nil, 1))
	rival := m.begin(3)
	require.ErrorIs(t, m.bufferInsert(rival, newOffer(2, "party2", nil, 1)), keyring.ErrWriterNotReader)
	require.ErrorIs(t, m.bufferUpdate(rival, 1, assignments{buyerColumn: "party3"}), keyring.ErrWriterNotReader)
	require.ErrorIs(t, m.bufferUpdate(rival, 1, newOffer(1, "party3", nil, 1)), keyring.ErrWriterNotReader)
	require.ErrorContains(t, m.bufferInsert(rival, newOffer(2, "party3", "PARTY2", 1)), `"buyer" has "PARTY2"`)
	require.NoError(t, rival.Delete(m.getSchema(), m.encodeKey(1)))
	require.ErrorIs(t, m.bufferInsert(rival, newOffer(1, "party3", nil, 1)), keyring.ErrWriterNotReader)

	large := newOffer(2, "party3", nil, 1)
	large[termsColumn] = strings.Repeat("x", m.Genesis.Limits.MaxRowBytes)
	require.ErrorIs(t, m.bufferInsert(rival, large), txn.ErrRowTooLarge)
	require.Empty(t, rival.ListAttachments())
}

func TestConcurrentWritesOfOnePayloadConflict(t *testing.T) {
	m := newMarket(t, newOffers())
	m.insertRow(2, newOffer(1, "party2", "party3", 1))
	partial, reader, unrelated := m.begin(2), m.begin(2), m.begin(4)
	require.NoError(t, m.bufferUpdate(partial, 1, assignments{termsColumn: "other"}))
	m.readText(reader, 1)
	reader.RequireValidation()
	require.NoError(t, m.bufferUpdate(unrelated, 1, assignments{noteColumn: "note"}))
	m.updateRow(3, 1, assignments{priceColumn: 2})
	require.Equal(t, proof.OutcomeConflict, m.commit(2, partial).Code)
	require.Equal(t, proof.OutcomeConflict, m.commit(2, reader).Code)
	m.RequireCommitted(m.commit(4, unrelated))
	m.requireReaders(1, `[2 "secret terms"]`, 2, 3)
}

func TestPartyCreatesEachSetOnce(t *testing.T) {
	m := newMarket(t, newOffers())
	var writers sync.WaitGroup
	for id := range 8 {
		transaction := m.begin(2)
		writers.Go(func() { assert.NoError(t, m.bufferInsert(transaction, newOffer(id, "party2", "party3", 1))) })
	}
	writers.Wait()
	clear(m.keyrings)
	m.insertRow(2, newOffer(1, "party3", "party2", 1))
	require.EqualValues(t, 1, m.Store.Snapshot().RowCount(catalog.ReaderSetsID))
	m.insertRow(3, newOffer(2, "party3", "party2", 1))
	require.EqualValues(t, 2, m.Store.Snapshot().RowCount(catalog.ReaderSetsID))
}

func TestRotationKeepsOldValuesAndHidesNewOnesFromTheOldSecret(t *testing.T) {
	m := newMarket(t, newOffers())
	m.insertRow(2, newOffer(1, "party2", "party3", 1))
	early, late := m.begin(2), m.begin(2)
	require.NoError(t, m.bufferInsert(early, newOffer(2, "party2", "party3", 2)))
	require.NoError(t, m.bufferInsert(late, newOffer(3, "party2", "party3", 3)))
	lateTransaction := m.encodeTransaction(2, late)

	secret := bytes.Repeat([]byte{0xee}, 32)
	m.keyrings[3] = keyringtest.New(m.Ledger, &m.payloads, 3, secret)
	require.Equal(t, keyring.OtherSecret.String(), m.readText(m.begin(3), 1))
	requireNewSecret := func(expected bool, newestNumber uint32) {
		actual, err := m.keyrings[3].HasNewSecret(t.Context(), newestNumber)
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	}
	requireNewSecret(false, 1)
	name, record, err := requestrecord.NewCipher(3, keyringtest.GetSecret(3)).BuildKeyring(m.Store.Snapshot().GetData, requestrecord.NewCipher(3, secret))
	require.NoError(t, err)
	m.RequireCommitted(m.Commit(3, txbody.NewPartyRecordBody(3, name, record)))
	_, hasOwnSecret, err := m.keyrings[3].GetNewestKey(t.Context())
	require.NoError(t, err)
	require.False(t, hasOwnSecret)
	requireNewSecret(true, 1)

	require.ErrorContains(t, m.keyrings[3].PublishKey(t.Context(), 3), replay.DetailReaderKey, "a skipped number")
	require.NoError(t, m.keyrings[3].PublishKey(t.Context(), 2))
	require.ErrorContains(t, m.keyrings[3].PublishKey(t.Context(), 3), replay.DetailReaderKey, "within the overlap")
	requireNewSecret(false, 2)
	m.RequireCommitted(m.commit(2, early))
	m.Now = m.Now.Add(catalog.ReaderKeyOverlap)
	requireAbort(t, proof.OutcomeConflict, replay.DetailReaderKey, m.CommitTransaction(lateTransaction).Outcome)
	m.insertRow(2, newOffer(3, "party2", "party3", 3))
	for id := 1; id <= 3; id++ {
		m.requireReaders(id, fmt.Sprintf(`[%d "secret terms"]`, id), 2, 3)
	}
	delete(m.keyrings, 3)
	require.Equal(t, keyring.OtherSecret.String(), m.readText(m.begin(3), 3))
}

func TestSuccessorOfARemovedPartyReadsNothingUntilItIsNamedAgain(t *testing.T) {
	m := newMarket(t, newOffers())
	m.insertRow(2, newOffer(1, "party2", "party4", 1))
	m.ApplyAction(proof.ConfigAction{RemoveParty: new(proof.PartyID(4))})
	m.updateRow(2, 1, assignments{priceColumn: 2})
	successor := prooftest.NewParty(5, 100, 1)
	successor.Name = "party4"
	m.ApplyAction(proof.ConfigAction{AdmitParty: &successor})
	require.ErrorContains(t, m.bufferInsert(m.begin(2), newOffer(2, "party2", "party4", 1)), "has not published a reader key")
	keyringtest.PublishKeys(t, m.Ledger)
	m.updateRow(2, 1, assignments{priceColumn: 3})
	m.requireReaders(1, `[3 "secret terms"]`, 2)
	m.updateRow(2, 1, assignments{buyerColumn: nil})
	m.updateRow(2, 1, assignments{buyerColumn: "party4"})
	m.requireReaders(1, `[3 "secret terms"]`, 2, 5)
}

func TestLostPayloadCanOnlyBeReplacedWhole(t *testing.T) {
	m := newMarket(t, newOffers())
	m.insertRow(2, newOffer(1, "party2", "party3", 1))
	m.keyrings[2] = keyringtest.New(m.Ledger, new(payloadtest.Memory), 2, keyringtest.GetSecret(2))
	require.ErrorContains(t, m.bufferUpdate(m.begin(2), 1, assignments{priceColumn: 2}), keyring.Lost.String())
	m.updateRow(2, 1, assignments{priceColumn: 2, termsColumn: "new"})
	require.Equal(t, `[2 "new"]`, m.readText(m.begin(3), 1))
}

func TestEveryPartyReadsAPublicRule(t *testing.T) {
	schema := newOffers()
	schema.Policy.ConfidentialRules[0].IsPublic, schema.Policy.ConfidentialRules[0].Readers = true, table.PartyList{}
	m := newMarket(t, schema)
	m.insertRow(2, newOffer(1, nil, "anyone", 1))
	m.updateRow(3, 1, assignments{priceColumn: 2})
	m.requireReaders(1, `[2 "secret terms"]`, 1, 2, 3, 4)
}
