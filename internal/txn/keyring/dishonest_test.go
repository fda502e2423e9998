package keyring_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/policy"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/replay"
	"github.com/vinterhall/vinterdb/internal/replay/replaytest"
	"github.com/vinterhall/vinterdb/internal/txn/keyring"
	"github.com/vinterhall/vinterdb/internal/txn/keyring/keyringtest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/confidential"
	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

// chooseSet returns the set that party would use for offer.
func (m *market) chooseSet(party proof.PartyID, offer assignments) keyring.SetKey {
	values, _ := offer.buildRow(m.getSchema())
	change := policy.ReaderChange{Schema: m.getSchema(), Rule: &m.getSchema().Policy.ConfidentialRules[0], NewValues: values}
	set, err := m.begin(party).Keyring().ChooseSet(m.t.Context(), &change, 0)
	require.NoError(m.t, err)
	return set
}

func (m *market) buildInsert(offer assignments, cell table.Cell) txbody.Write {
	offer[cellColumn] = cell.AppendEncoding(nil)
	values, _ := offer.buildRow(m.getSchema())
	return replaytest.NewInsert(m.getSchema(), values...)
}

func (m *market) buildUpdate(id int, assigned assignments) txbody.Write {
	values, columns := assigned.buildRow(m.getSchema())
	return txbody.Write{Kind: txbody.Update, Key: m.encodeKey(id), Row: m.getSchema().AppendDelta(nil, values, columns)}
}

func (m *market) commitWrites(party proof.PartyID, attachments []proof.Attachment, writes ...txbody.Write) proof.Outcome {
	transaction := replaytest.NewTransaction(party, m.NewBody(m.getSchema(), writes...))
	transaction.Attachments = attachments
	return m.CommitTransaction(transaction).Outcome
}

func TestReplayRefusesBadCells(t *testing.T) {
	m := newMarket(t, newOffers())
	m.insertRow(2, newOffer(1, "party2", nil, 1))
	m.insertRow(3, newOffer(2, "party3", nil, 1))
	schema, rivalCell, ownCell := m.getSchema(), m.readCell(1), m.readCell(2)
	fresh, shared := table.Cell{ReaderSet: ownCell.ReaderSet}, table.Cell{ReaderSet: uint64(m.chooseSet(3, newOffer(0, "party2", "party3", 0)).ID)}
	stolen, resized := rivalCell, ownCell
	stolen.ReaderSet, resized.Length = fresh.ReaderSet, 1
	newInsert := func(cell table.Cell) txbody.Write { return m.buildInsert(newOffer(3, "party3", nil, 0), cell) }
	newAssignment := func(column table.ColumnID, expression expr.Node) txbody.Write {
		return txbody.Write{Kind: txbody.DeferredUpdate, Key: m.encodeKey(1), Assignments: []txbody.Assignment{{Column: column, Expression: expression.AppendEncoding(nil, nil)}}}
	}
	values, _ := newOffer(3, "party3", nil, 0).buildRow(schema)
	replacement := m.buildInsert(newOffer(1, "party3", nil, 0), fresh)
	replacement.Kind = txbody.Replace
	const malformed, denied = proof.OutcomeMalformed, proof.OutcomePermissionDenied
	for name, test := range map[string]struct {
		code   proof.OutcomeCode
		detail string
		writes []txbody.Write
	}{
		"no cell":             {malformed, "cell", []txbody.Write{replaytest.NewInsert(schema, values...)}},
		"cleared cell":        {malformed, "cell", []txbody.Write{m.buildUpdate(2, assignments{cellColumn: nil})}},
		"truncated cell":      {malformed, "cell", []txbody.Write{m.buildUpdate(2, assignments{cellColumn: []byte{0, 0, 1}})}},
		"witness":             {malformed, "cell", []txbody.Write{newInsert(table.Cell{PayloadReference: table.PayloadReference{PayloadID: table.PayloadID{Index: 1}}})}},
		"unlisted payload":    {malformed, "cell", []txbody.Write{newInsert(table.Cell{PayloadReference: table.PayloadReference{PayloadID: table.PayloadID{Index: 2}}})}},
		"payload used twice":  {malformed, "cell", []txbody.Write{newInsert(fresh), m.buildInsert(newOffer(4, "party3", nil, 0), fresh)}},
		"copied cell":         {malformed, "cell", []txbody.Write{newInsert(stolen)}},
		"swapped payload":     {malformed, "cell", []txbody.Write{m.buildUpdate(2, assignments{cellColumn: stolen.AppendEncoding(nil)})}},
		"edited reference":    {malformed, "cell", []txbody.Write{m.buildUpdate(2, assignments{cellColumn: resized.AppendEncoding(nil)})}},
		"plaintext field":     {malformed, "row", []txbody.Write{{Kind: txbody.Update, Key: m.encodeKey(2), Row: table.AppendField(nil, priceColumn, table.NewInt(1))}}},
		"deferred read":       {malformed, "row", []txbody.Write{newAssignment(noteColumn, expr.NewColumn(schema, int(termsColumn-1)))}},
		"deferred write":      {malformed, "row", []txbody.Write{newAssignment(priceColumn, expr.NewConstant(table.NewInt(1)))}},
		"deferred reader":     {denied, replay.DetailNotReader, []txbody.Write{newAssignment(buyerColumn, expr.NewConstant(table.NewString("party3")))}},
		"reader without cell": {denied, replay.DetailReaders, []txbody.Write{m.buildUpdate(2, assignments{buyerColumn: "party2"})}},
		"overwrite":           {denied, replay.DetailNotReader, []txbody.Write{m.buildUpdate(1, assignments{buyerColumn: "party3", cellColumn: shared.AppendEncoding(nil)})}},
		"delete and insert":   {denied, replay.DetailNotReader, []txbody.Write{replaytest.NewDelete(schema, table.NewInt(1)), m.buildInsert(newOffer(1, "party3", nil, 0), fresh)}},
		"replace":             {denied, replay.DetailNotReader, []txbody.Write{replacement}},
		"unknown reader":      {proof.OutcomeInvalidValue, "buyer", []txbody.Write{m.buildInsert(newOffer(3, "party3", "party9", 0), fresh)}},
		"public set":          {denied, replay.DetailReaderSet, []txbody.Write{newInsert(table.Cell{})}},
		"absent set":          {denied, replay.DetailReaderSet, []txbody.Write{newInsert(table.Cell{ReaderSet: 1000})}},
		"another's set":       {denied, replay.DetailReaderSet, []txbody.Write{m.buildInsert(newOffer(3, "party2", nil, 0), table.Cell{ReaderSet: rivalCell.ReaderSet})}},
		"extra reader":        {denied, replay.DetailReaders, []txbody.Write{newInsert(shared)}},
		"omitted reader":      {denied, replay.DetailReaders, []txbody.Write{m.buildInsert(newOffer(3, "party3", "party2", 0), fresh)}},
	} {
		attachments := []proof.Attachment{proof.NewAttachment(proof.AttachmentPayload, []byte{1}), proof.NewAttachment(proof.AttachmentWitness, []byte{2})}
		outcome := m.commitWrites(3, attachments, test.writes...)
		require.Equal(t, test.code, outcome.Code, name)
		require.Regexp(t, "^"+test.detail+"( or expression)?$", outcome.Detail, name)
	}
	large := proof.NewAttachment(proof.AttachmentPayload, make([]byte, m.Genesis.Limits.MaxRowBytes))
	requireAbort(t, proof.OutcomeLimitExceeded, "max_row_bytes", m.commitWrites(3, []proof.Attachment{large}, newInsert(fresh)))
}

func TestBadPayloadsAndWrapsAreErrorsOfTheirRow(t *testing.T) {
	m := newMarket(t, newOffers())
	m.insertRow(2, newOffer(100, "party2", "party3", 4150))
	schema, keys, rivalCell := m.getSchema(), m.begin(3).Keyring(), m.readCell(100)
	set := m.chooseSet(3, newOffer(0, "party2", "party3", 0))
	_, copied, err := keys.Disclose(t.Context(), &rivalCell)
	require.NoError(t, err)
	rival, err := keys.Open(t.Context(), &rivalCell)
	require.NoError(t, err)
	type attached struct {
		attachment proof.Attachment
		key        confidential.PayloadKey
	}
	encrypt := func(plaintext []byte) (result attached) {
		result.attachment, result.key = keys.Encrypt(plaintext)
		return result
	}
	wrongType, _ := assignments{priceColumn: "text"}.buildRow(schema)
	wrongKey := encrypt(rival.Plaintext)
	wrongKey.key[0] ^= 1
	for id, bad := range []attached{
		{attachment: proof.NewAttachment(proof.AttachmentPayload, []byte{1})},
		{proof.NewAttachment(proof.AttachmentPayload, copied), rival.Key},
		wrongKey, encrypt(nil), encrypt([]byte{0xff}),
		encrypt(confidential.AppendPlaintext(nil, schema, &schema.Policy.ConfidentialRules[0], wrongType)),
	} {
		cell := table.Cell{ReaderSet: uint64(set.ID), WrappedKey: set.WrapKey(bad.key)}
		m.RequireCommitted(m.commitWrites(3, []proof.Attachment{bad.attachment}, m.buildInsert(newOffer(id, "party2", "party3", 0), cell)))
		m.requireReaders(id, keyring.Invalid.String(), 2, 3)
		m.updateRow(2, id, assignments{priceColumn: 1, termsColumn: nil})
		m.requireReaders(id, "[1 NULL]", 2, 3)
	}
}

func TestReplayRefusesBadSetsAndKeys(t *testing.T) {
	m := newMarket(t, newOffers())
	newSet := func(members ...confidential.SetMember) txbody.Command {
		return txbody.CreateReaderSet{Members: members}
	}
	own := confidential.SetMember{Party: 3, KeyNumber: 1}
	requireAbort(t, proof.OutcomeInvalidValue, replay.DetailReaderSet, m.RunCommands(3, newSet()))
	requireAbort(t, proof.OutcomeInvalidValue, replay.DetailReaderSet, m.RunCommands(2, newSet(own)))
	requireAbort(t, proof.OutcomeInvalidValue, replay.DetailReaderSet, m.RunCommands(3, newSet(own, confidential.SetMember{Party: 9, KeyNumber: 1})))
	for _, number := range []uint32{0, 2, 1<<32 - 1} {
		requireAbort(t, proof.OutcomeInvalidValue, replay.DetailReaderKey, m.RunCommands(3, newSet(confidential.SetMember{Party: 3, KeyNumber: number})))
	}
	requireAbort(t, proof.OutcomeMalformed, "other commands", m.RunCommands(3, newSet(own), newSet(own)))
	requireAbort(t, proof.OutcomeMalformed, "encoding", m.RunCommands(3, newSet(own, own)))
	requireAbort(t, proof.OutcomeMalformed, "encoding", m.RunCommands(3, txbody.PublishReaderKey{KeyNumber: 2}))

	unwrapped := m.RunCommands(3, newSet(confidential.SetMember{Party: 2, KeyNumber: 1, WrappedKey: make([]byte, confidential.WrappedSetKeyLength)}, own))
	attachments := []proof.Attachment{proof.NewAttachment(proof.AttachmentPayload, []byte{1})}
	m.RequireCommitted(m.commitWrites(3, attachments, m.buildInsert(newOffer(1, "party2", "party3", 0), table.Cell{ReaderSet: unwrapped.AffectedRows})))
	m.requireReaders(1, keyring.Invalid.String(), 2, 3)

	m.RequireCommitted(m.RunCommands(4, txbody.PublishReaderKey{KeyNumber: 2, PublicKey: slices.Repeat([]byte{0xff}, confidential.PublicKeyLength)}))
	m.insertRow(2, newOffer(2, "party2", "party4", 7))
	require.Equal(t, `[7 "secret terms"]`, m.readText(m.begin(2), 2), "an unusable key must not stop the other readers")
}

func TestReaderOfAnEarlierVersionRepairsABadWrap(t *testing.T) {
	m := newMarket(t, newOffers())
	m.insertRow(2, newOffer(1, "party2", nil, 4150))
	m.updateRow(2, 1, assignments{buyerColumn: "party3"})
	honest := m.readCell(1)
	spoil := func(buyer string) {
		set := m.chooseSet(2, newOffer(0, "party2", buyer, 0))
		spoiled := table.Cell{PayloadReference: honest.PayloadReference, ReaderSet: uint64(set.ID), WrappedKey: set.WrapKey(confidential.PayloadKey{1})}
		m.RequireCommitted(m.commitWrites(2, nil, m.buildUpdate(1, assignments{buyerColumn: buyer, cellColumn: spoiled.AppendEncoding(nil)})))
	}
	canRepair := func(party proof.PartyID) bool {
		return m.begin(party).CanRepairCell(m.getSchema(), m.encodeKey(1), buyerColumn)
	}
	require.False(t, canRepair(3))
	spoil("party4")
	require.False(t, canRepair(4), "it never had the key")
	require.False(t, canRepair(3), "it is no longer a reader")
	spoil("party3")
	m.updateRow(4, 1, assignments{noteColumn: "another version"})
	m.requireReaders(1, keyring.Invalid.String(), 2, 3)
	require.True(t, canRepair(3))
	m.updateRow(3, 1, assignments{buyerColumn: "party3"})
	m.requireReaders(1, `[4150 "secret terms"]`, 2, 3)
	require.Equal(t, honest.PayloadReference, m.readCell(1).PayloadReference)
}

// A quorum can add nodes in a party's name, which lack its secret.
func TestPartyNeverWritesUnderKeysThatOthersMadeInItsName(t *testing.T) {
	m := newMarket(t, newOffers())
	members := []confidential.SetMember{{Party: 2, KeyNumber: 1}}
	published, err := catalog.ReadReaderKey(m.Store.Snapshot().GetData, 2, 1)
	require.NoError(t, err)
	members[0].WrappedKey = confidential.NewSetContext(m.History.Latest().NetworkID, 2, members).WrapSetKey([confidential.SetKeyLength]byte{1}, published.PublicKey)
	planted := m.RunCommands(2, txbody.CreateReaderSet{Members: members})
	m.RequireCommitted(planted)
	m.insertRow(2, newOffer(1, "party2", nil, 1))
	require.Greater(t, m.readCell(1).ReaderSet, planted.AffectedRows)

	m.RequireCommitted(m.RunCommands(2, txbody.PublishReaderKey{KeyNumber: 2, PublicKey: confidential.GeneratePrivateKey().DerivePublicKey()}))
	require.ErrorContains(t, m.bufferInsert(m.begin(2), newOffer(2, "party2", nil, 1)), keyring.OtherSecret.String())
	m.requireReaders(1, `[1 "secret terms"]`, 2)
}

// A log can show a party a branch on which its adversary holds the party ID and key number that another party has after the recovery.
func TestSetKeyOfAnAbandonedBranchOpensNothingOnAnother(t *testing.T) {
	abandoned := newMarket(t, newOffers())
	creatorKey, err := catalog.ReadReaderKey(abandoned.Store.Snapshot().GetData, 1, 1)
	require.NoError(t, err)
	recovered := replaytest.New(t, replaytest.Options{Genesis: abandoned.Genesis})
	recovered.RequireCommitted(recovered.RunCommands(1, txbody.PublishReaderKey{
		KeyNumber: 1, PublicKey: creatorKey.PublicKey, EncryptedPrivateKey: creatorKey.EncryptedPrivateKey,
	}))
	keyringtest.PublishKeys(t, recovered)

	schema := abandoned.getSchema()
	chooseSet := func(ledger *replaytest.Ledger, buyer any) *confidential.SetKey {
		values, _ := newOffer(1, "party1", buyer, 4150).buildRow(schema)
		change := policy.ReaderChange{Schema: schema, Rule: &schema.Policy.ConfidentialRules[0], NewValues: values}
		set, err := keyringtest.New(ledger, nil, 1, keyringtest.GetSecret(1)).ChooseSet(t.Context(), &change, 0)
		require.NoError(t, err)
		return set.SetKey
	}
	require.True(t, chooseSet(abandoned.Ledger, nil).Equal(chooseSet(recovered, nil)), "both branches must have the creator's private key")
	require.False(t, chooseSet(abandoned.Ledger, "party2").Equal(chooseSet(recovered, "party2")))
}
