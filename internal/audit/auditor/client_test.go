package auditor_test

import (
	"net/http"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/audit"
	"github.com/vinterhall/vinterdb/internal/audit/auditor"
	"github.com/vinterhall/vinterdb/internal/audit/audittest"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/network/apiclient"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/replay/replaytest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
	"github.com/vinterhall/vinterdb/proof/table"
)

func TestRowsAnswerTheDispute(t *testing.T) {
	dispute := newDispute(t)
	for name, test := range map[string]struct {
		query    audit.Query
		expected []string
	}{
		"newest":            {newKeyQuery(2, 0), []string{"2 30.00"}},
		"before a change":   {audit.Query{Table: offers, Key: []string{"2"}, Time: new(dispute.GetTimestamp(6) - 1)}, []string{"2 18.50"}},
		"at a change":       {audit.Query{Table: offers, Key: []string{"2"}, Time: new(dispute.GetTimestamp(6))}, []string{"2 30.00"}},
		"deleted":           {newKeyQuery(3, 7), nil},
		"not yet inserted":  {newKeyQuery(3, 4), nil},
		"never inserted":    {newKeyQuery(50, 0), nil},
		"empty table":       {newKeyQuery(1, 2), nil},
		"primary range":     {audit.Query{Table: "TRADE.Offers", From: []string{"2"}, To: []string{"100"}}, []string{"2 30.00", "4 10.00", "100 5.00"}},
		"open range":        {audit.Query{Table: offers, From: []string{"199"}}, []string{"199 5.00"}},
		"all offers of ask": {audit.Query{Table: offers, Index: "by_ask", Key: []string{"4711"}, Height: 5}, []string{"2 18.50", "1 20.00", "3 25.00"}},
		"no cheaper offer":  {audit.Query{Table: offers, Index: "by_ask", From: []string{"4711"}, To: []string{"4711", "19.99"}, Height: 7}, nil},
	} {
		answer, err := dispute.client.FetchRows(t.Context(), test.query)
		require.NoError(t, err, name)
		require.Equal(t, test.expected, listOffers(answer.Report), name)
	}
}

func TestReportStatesClaimAndEscapesRowText(t *testing.T) {
	dispute := newDispute(t)
	row := audittest.NewOffer(5, 1, 100)
	row[3] = table.NewString("\x1b[2J\nforged")
	dispute.CommitWrites(1, dispute.GetOffersSchema(), replaytest.NewInsert(dispute.GetOffersSchema(), row...))
	dispute.Countersign()
	var text strings.Builder
	require.NoError(t, dispute.verifyDocument(dispute.proveRows(audit.Query{Table: offers, From: []string{"3"}, To: []string{"5"}})).WriteText(&text))
	require.Equal(t, `At height 10 (2027-01-01T00:00:00.009000Z), table trade.offers had exactly 2 rows with (id) >= (3) and (id) <= (5).
The table had ID 64, the owner party1 and the policy (INSERT BY ALL, UPDATE BY ALL, DELETE BY ALL).
A quorum countersigned the ledger up to height 10: party1, party2.
A countersignature confirms the ledger, not consent to a row or transaction.

id  ask   price  note
4   4711  10.00  NULL
5   1     1.00   "\x1b[2J\nforged"
`, text.String())
}

func TestChangesNameTheirOrigin(t *testing.T) {
	dispute := newDispute(t)
	for name, test := range map[string]struct {
		key      []string
		from, to proof.Height
		expected []string
	}{
		"table":         {nil, 5, 0, []string{"5 party3 insert 3 25.00", "6 party2 update 2 30.00", "7 party3 delete 3", "8 party1 insert 4 10.00"}},
		"before rows":   {nil, 1, 2, nil},
		"row":           {[]string{"2"}, 1, 0, []string{"4 party2 insert 2 18.50", "6 party2 update 2 30.00"}},
		"one height":    {[]string{"2"}, 6, 6, []string{"6 party2 update 2 30.00"}},
		"unchanged row": {[]string{"2"}, 7, 9, nil},
		"unknown row":   {[]string{"50"}, 1, 0, nil},
	} {
		answer, err := dispute.client.FetchChanges(t.Context(), audit.Query{Table: offers, Key: test.key, FromHeight: test.from, Height: test.to})
		require.NoError(t, err, name)
		require.Equal(t, test.expected, listChanges(answer.Report), name)
		for _, change := range answer.Report.Changes {
			batch, err := dispute.Source.Ledger.ReadBatch(change.Height)
			require.NoError(t, err)
			require.Equal(t, batch.TransactionHashes[0], change.TransactionHash)
			require.Equal(t, batch.Header.Timestamp.String(), change.Time)
			require.Equal(t, "test", change.User)
		}
	}
}

func TestChangesSurviveRewriteTruncateAndMembershipChanges(t *testing.T) {
	dispute := newDispute(t)
	dispute.ApplyAction(proof.ConfigAction{AdmitParty: new(prooftest.NewParty(4, 20, 1))})
	dispute.ApplyAction(proof.ConfigAction{RemoveParty: new(proof.PartyID(2))})
	rewritten := dispute.AlterOffers(func(schema *table.Schema) { schema.Columns[2].Type.Scale = 3 })
	dispute.RequireCommitted(dispute.RunCommands(1, txbody.TruncateTable{Table: rewritten.ID}))
	row := audittest.NewOffer(2, 1, 0)
	row[2] = table.NewDecimal(7, 3)
	dispute.CommitWrites(4, dispute.GetOffersSchema(), replaytest.NewInsert(dispute.GetOffersSchema(), row...))
	dispute.Countersign()

	query := audit.Query{Table: offers, Key: []string{"2"}, FromHeight: 5}
	document := dispute.proveChanges(query)
	var actual []string
	for _, line := range listChanges(dispute.verifyDocument(document)) {
		_, withoutHeight, _ := strings.Cut(line, " ")
		actual = append(actual, withoutHeight)
	}
	require.Equal(t, []string{"party2 update 2 30.00", "party1 replace_table", " copy 2 30.000", "party1 replace_table", "party4 insert 2 0.007"}, actual)
	require.Len(t, dispute.verifyDocument(dispute.proveChanges(audit.Query{Table: offers, FromHeight: 8})).Changes, 1+1+103+1+1)
	require.Len(t, dispute.verifyDocument(dispute.proveChanges(audit.Query{Table: offers, FromHeight: dispute.Store.Height()})).Changes, 1)
}

func TestDroppedTableStaysProvableUnderReusedName(t *testing.T) {
	dispute := newDispute(t)
	schema := dispute.GetOffersSchema()
	dispute.CommitWrites(1, schema, replaytest.NewInsert(schema, audittest.NewOffer(5, 7, 100)...))
	dispute.RequireCommitted(dispute.RunCommands(1, txbody.DropTable{Table: schema.ID}))
	audittest.CreateOffers(dispute.Ledger)
	dispute.Countersign()

	query := audit.Query{Table: offers, Index: "by_ask", Key: []string{"7"}}
	require.Empty(t, dispute.verifyDocument(dispute.proveRows(query)).Rows)
	query.Height = 10
	require.Equal(t, []string{"5 1.00"}, listOffers(dispute.verifyDocument(dispute.proveRows(query))))
}

func requireStatus(t *testing.T, err error, expectedStatusCode int, expectedMessage string) {
	t.Helper()
	var refusal *apiclient.StatusError
	require.ErrorAs(t, err, &refusal, expectedMessage)
	require.Equal(t, expectedStatusCode, refusal.StatusCode, refusal.Message)
	require.Contains(t, refusal.Message, expectedMessage)
}

func TestBadQueriesGetSpecificErrors(t *testing.T) {
	dispute := newDispute(t)
	dispute.AppendBatch()
	for statusCode, queries := range map[int]map[string]audit.Query{
		http.StatusBadRequest: {
			"DATABASE.TABLE":            {Table: "offers"},
			`"seven" for column "id"`:   {Table: offers, Key: []string{"seven"}},
			"2 key values for the 1":    {Table: offers, Key: []string{"1", "2"}},
			"would be rounded to 20.00": {Table: offers, Index: "by_ask", To: []string{"4711", "19.995"}},
			"is above":                  {Table: offers, From: []string{"9"}, To: []string{"8"}},
			"key excludes from":         {Table: offers, Key: []string{"1"}, To: []string{"8"}},
			"height excludes time":      {Table: offers, Height: 3, Time: new(proof.Timestamp(1))},
			"request body too large":    {Table: offers, Key: []string{strings.Repeat("1", 70_000)}},
		},
		http.StatusUnprocessableEntity: {
			"does not exist at height=1": newKeyQuery(1, 1),
			`"ledger.party_records"`:     {Table: "ledger.party_records"},
			`["PRIMARY" "by_ask"]`:       {Table: offers, Index: "by_price"},
			"ledger starts after":        {Table: offers, Time: new(proof.Timestamp(1))},
		},
		http.StatusServiceUnavailable: {
			"quorum has reached height=9":    newKeyQuery(1, 10),
			"is not final":                   {Table: offers, Time: new(dispute.GetTimestamp(10))},
			"height=10 is not countersigned": {Table: offers, Time: new(dispute.GetTimestamp(9))},
		},
	} {
		for expectedMessage, query := range queries {
			_, err := dispute.client.FetchRows(t.Context(), query)
			requireStatus(t, err, statusCode, expectedMessage)
		}
	}
	_, err := dispute.client.FetchChanges(t.Context(), audit.Query{Table: offers, FromHeight: 6, Height: 5})
	requireStatus(t, err, http.StatusBadRequest, "from_height=6")
	dispute.prover.Close()
	_, err = dispute.client.FetchRows(t.Context(), newKeyQuery(1, 0))
	requireStatus(t, err, http.StatusServiceUnavailable, "is stopping")
}

func TestOversizedProofIsRefused(t *testing.T) {
	source := newDispute(t).Source
	source.MaxDocumentBytes = 5000
	prover := audit.NewProver(source)
	defer prover.Close()
	_, err := prover.ProveRows(t.Context(), newKeyQuery(1, 0))
	require.NoError(t, err)
	for _, index := range []string{"", "by_ask"} {
		_, err = prover.ProveRows(t.Context(), audit.Query{Table: offers, Index: index})
		require.ErrorIs(t, err, audit.ErrInvalidQuery)
	}
	_, err = prover.ProveChanges(t.Context(), audit.Query{Table: offers, FromHeight: 1})
	require.ErrorContains(t, err, "would exceed 5000 bytes")
}

func TestProverRequestsBatchesForTimeAndBackfill(t *testing.T) {
	t.Parallel()
	dispute := newDispute(t)
	schema := dispute.GetOffersSchema()
	var writes []txbody.Write
	for id := range int64(70_000) {
		writes = append(writes, replaytest.NewInsert(schema, audittest.NewOffer(1000+id, 1, 10_000+id)...))
	}
	for chunk := range slices.Chunk(writes, dispute.Genesis.Limits.MaxTransactionWrites) {
		dispute.CommitWrites(1, schema, chunk...)
	}
	dispute.Countersign()
	dispute.AlterOffers(func(schema *table.Schema) {
		schema.AddIndex(table.Index{Name: "by_price", Columns: []table.ColumnID{3}})
	})
	dispute.Countersign()
	query := audit.Query{Table: offers, Index: "by_price", Key: []string{"799.99"}}
	_, err := dispute.prover.ProveRows(t.Context(), query)
	require.ErrorIs(t, err, audit.ErrUnavailable)

	source := dispute.Source
	source.WaitTimeout, source.RequestBatch = time.Minute, func() {
		dispute.AppendBatch()
		dispute.Countersign()
	}
	dispute.prover = audit.NewProver(source)
	defer dispute.prover.Close()
	require.Equal(t, []string{"70999 799.99"}, listOffers(dispute.verifyDocument(dispute.proveRows(query))))
	query.Time = new(dispute.Now)
	require.Equal(t, []string{"70999 799.99"}, listOffers(dispute.verifyDocument(dispute.proveRows(query))))
}

func TestScopedTokenSeesOnlyItsTables(t *testing.T) {
	dispute := newDispute(t)
	connect := func(pattern string) *auditor.Client {
		return newClient(t, dispute.Trust, audittest.StartServer(t, dispute.prover, httpapi.Grant{Tables: []string{pattern}}))
	}
	_, err := connect("trade.*").FetchRows(t.Context(), newKeyQuery(1, 0))
	require.NoError(t, err)

	client := connect("trade.prices")
	_, err = client.FetchRows(t.Context(), newKeyQuery(1, 0))
	requireStatus(t, err, http.StatusForbidden, offers)
	_, err = client.FetchChanges(t.Context(), audit.Query{Table: offers, FromHeight: 1})
	requireStatus(t, err, http.StatusForbidden, offers)
	_, err = client.DownloadExport(t.Context(), audit.Query{Table: offers}, auditor.ExportOptions{OutputDirectory: t.TempDir()})
	requireStatus(t, err, http.StatusForbidden, offers)
	url := audittest.StartServer(t, dispute.prover, httpapi.Grant{Tables: []string{"trade.*"}})
	for _, path := range []string{audit.PathReplayPlan, audit.PathReplaySnapshot, audit.PathReplayBatches} {
		response, err := http.Post(url+path, "application/json", strings.NewReader(`{"from_height":5,"height":9,"statement_height":9}`))
		require.NoError(t, err)
		require.NoError(t, response.Body.Close())
		require.Equal(t, http.StatusForbidden, response.StatusCode, path)
	}
}

// NewClient only parses the URL; this test opens no connection.
func TestClientRequiresTLSOffLoopback(t *testing.T) {
	_, err := auditor.NewClient(nil, apiclient.Options{URL: "http://verifier.invalid:7401"})
	require.ErrorContains(t, err, "must use https")
}

func TestVerifierWithDamagedStateServesNoProof(t *testing.T) {
	dispute, damaged := newDispute(t), newDispute(t)
	for price, current := range []*fixture{dispute, damaged} {
		schema := current.GetOffersSchema()
		current.CommitWrites(1, schema, replaytest.NewUpdate(schema, audittest.NewOffer(2, 4711, int64(price))...))
		current.Countersign()
	}
	dispute.Source.State = damaged.Store
	client := connectFixture(t, dispute.Verifier).client
	_, rowsErr := client.FetchRows(t.Context(), newKeyQuery(2, 0))
	_, changesErr := client.FetchChanges(t.Context(), audit.Query{Table: offers, FromHeight: 1})
	_, tablesErr := client.FetchTables(t.Context(), audit.Query{})
	_, transactionsErr := client.FetchTransactions(t.Context(), audit.Query{FromHeight: 1})
	_, exportErr := client.DownloadExport(t.Context(), audit.Query{Table: offers}, auditor.ExportOptions{OutputDirectory: t.TempDir()})
	for _, err := range []error{rowsErr, changesErr, tablesErr, transactionsErr, exportErr} {
		requireStatus(t, err, http.StatusInternalServerError, "does not match the countersigned roots")
	}
}
