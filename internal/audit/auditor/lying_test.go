package auditor_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/audit"
	"github.com/vinterhall/vinterdb/internal/audit/auditor"
	"github.com/vinterhall/vinterdb/internal/audit/audittest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/claim"
	"github.com/vinterhall/vinterdb/proof/merkle"
	"github.com/vinterhall/vinterdb/proof/offline"
	"github.com/vinterhall/vinterdb/proof/prooftest"
	"github.com/vinterhall/vinterdb/proof/table"
)

func (fixture *fixture) listQueries() map[string]audit.Query {
	return map[string]audit.Query{
		"row-live":       newKeyQuery(2, 9),
		"row-superseded": newKeyQuery(2, 5),
		"row-deleted":    newKeyQuery(3, 8),
		"row-at-time":    {Table: offers, Key: []string{"2"}, Time: new(fixture.GetTimestamp(5) + 500)},
		"range-absent":   newKeyQuery(50, 9),
		"range-index":    {Table: offers, Index: "by_ask", Key: []string{"4711"}, Height: 7},
		"changes-table":  {Table: offers, FromHeight: 6, Height: 7},
		"changes-row":    {Table: offers, Key: []string{"2"}, FromHeight: 5, Height: 9},
	}
}

func (fixture *fixture) encodeProof(query audit.Query) []byte {
	if query.FromHeight > 0 {
		return encodeJSON(fixture.t, fixture.proveChanges(query))
	}
	return encodeJSON(fixture.t, fixture.proveRows(query))
}

func TestEveryEditOfProofFails(t *testing.T) {
	t.Parallel()
	dispute := newDispute(t)
	respondWith := startLyingProver(t, dispute.Trust)
	for name, query := range dispute.listQueries() {
		fetch := (*auditor.Client).FetchRows
		if query.FromHeight > 0 {
			fetch = (*auditor.Client).FetchChanges
		}
		honest, err := fetch(respondWith(dispute.encodeProof(query)), t.Context(), query)
		require.NoError(t, err)
		edits, err := prooftest.ListEdits(honest.Document)
		require.NoError(t, err)
		t.Logf("%s: %d edits", name, len(edits))
		for description, edited := range edits {
			_, err := fetch(respondWith(edited), t.Context(), query)
			requireRejected(t, err, "", name, description)
		}
	}
}

// forgery is a false document made only of authentic parts.
type forgery struct {
	document      any
	expectedError string
}

func (fixture *fixture) listForgeries() map[string]forgery {
	queries, forgeries := fixture.listQueries(), map[string]forgery{}
	forgeRows := func(name string, query audit.Query, expectedError string, edit func(*claim.RowsDocument)) {
		document := fixture.proveRows(query)
		edit(document)
		forgeries[name] = forgery{document, expectedError}
	}
	old, current := fixture.proveRows(queries["row-superseded"]), fixture.proveRows(queries["row-live"])
	deletion := fixture.proveRows(queries["row-deleted"]).Rows[0]
	forgeRows("row-old-version", queries["row-live"], "was superseded at height=6", func(document *claim.RowsDocument) { document.Rows = old.Rows })
	forgeRows("row-future-version", queries["row-superseded"], "written at height=6", func(document *claim.RowsDocument) { document.Rows = current.Rows })
	forgeRows("row-cleared-live-bit", queries["row-live"], "is superseded", func(document *claim.RowsDocument) {
		document.Rows[0].VersionProof = old.Rows[0].VersionProof
	})
	forgeRows("row-unrelated-successor", newKeyQuery(2, 6), "is not the successor", func(document *claim.RowsDocument) {
		document.Rows[0] = claim.RowProof{VersionProof: old.Rows[0].VersionProof, Successor: &deletion.VersionProof}
	})
	forgeRows("row-other-key", queries["row-live"], "expected key", func(document *claim.RowsDocument) { document.Rows[0] = deletion })
	forgeRows("row-time-skips-batch", queries["row-at-time"], "not adjacent", func(document *claim.RowsDocument) {
		document.Time = &claim.TimeProof{Timestamp: fixture.GetTimestamp(8), NextBatch: current.Batch}
	})
	forgeRows("row-time-of-next-batch", queries["row-at-time"], "not adjacent", func(document *claim.RowsDocument) {
		document.Time.Timestamp = fixture.GetTimestamp(6)
	})
	forgeRows("row-old-state", queries["row-live"], "expected the state at height=9", func(document *claim.RowsDocument) {
		document.State = *fixture.proveChanges(queries["changes-table"]).Tables[0].StartState
	})
	forgeRows("range-omitted-row", queries["range-index"], "expected 3 row proofs", func(document *claim.RowsDocument) { document.Rows = document.Rows[1:] })
	forgeRows("range-without-key-index", queries["range-index"], "requires the member", func(document *claim.RowsDocument) {
		document.KeyIndex, document.Rows = nil, document.Rows[:1]
	})
	forgeRows("range-other-block", queries["range-absent"], "do not enclose", func(document *claim.RowsDocument) {
		document.Range = fixture.proveRows(newKeyQuery(180, 9)).Range
	})
	forgeRows("range-omitted-run", newKeyQuery(4, 7), "do not cover", func(document *claim.RowsDocument) { document.Subject = current.Subject })
	forgeRows("range-other-index", queries["range-index"], "neither contain nor enclose", func(document *claim.RowsDocument) {
		document.KeyIndex, document.Rows = fixture.proveRows(newKeyQuery(4711, 7)).KeyIndex, nil
	})

	forgeChanges := func(name string, query audit.Query, expectedError string, edit func(*claim.ChangesDocument)) {
		document := fixture.proveChanges(query)
		edit(document)
		forgeries[name] = forgery{document, expectedError}
	}
	forgeChanges("changes-omitted-version", queries["changes-table"], "expected 2 versions", func(document *claim.ChangesDocument) {
		path, err := merkle.ProveRange(fixture.Store.VersionTree(fixture.GetOffersSchema().ID), 103, 104, 105)
		require.NoError(fixture.t, err)
		document.Tables[0].Range.Versions, document.Tables[0].Range.Path, document.Batches = document.Tables[0].Range.Versions[:1], path, document.Batches[:1]
	})
	forgeChanges("changes-omitted-first-version", queries["changes-row"], "missing from the history", func(document *claim.ChangesDocument) {
		document.FromHeight, document.Tables[0].History.Earlier = 3, nil
	})
	forgeChanges("changes-false-absence", queries["changes-row"], "has versions", func(document *claim.ChangesDocument) {
		document.Tables[0].LogProof, document.Batches = claim.LogProof{Absence: fixture.proveRows(queries["range-absent"]).KeyIndex}, nil
	})
	forgeChanges("changes-other-transaction", queries["changes-row"], "outside the batch", func(document *claim.ChangesDocument) {
		position := document.Batches[0].Submissions[0].Transactions[0].Position
		document.Batches = fixture.proveChanges(queries["changes-table"]).Batches[1:]
		document.Batches[0].Submissions[0].Transactions[0].Position = position
	})
	return forgeries
}

func TestForgeriesFromAuthenticPartsFail(t *testing.T) {
	dispute := newDispute(t)
	for name, forged := range dispute.listForgeries() {
		_, err := offline.VerifyDocument(dispute.Trust, encodeJSON(t, forged.document))
		requireRejected(t, err, forged.expectedError, name)
	}
}

func TestAuthenticProofOfAnotherQuestionFails(t *testing.T) {
	dispute := newDispute(t)
	oldProof := dispute.proveRows(newKeyQuery(2, 0))
	dispute.AlterOffers(func(schema *table.Schema) { schema.Name = "archive" })
	audittest.CreateOffers(dispute.Ledger)
	statement := dispute.Countersign()
	pinned, err := dispute.Trust.Pin(proof.NewStatementDocument(dispute.History, statement))
	require.NoError(t, err)

	otherGenesis := prooftest.NewGenesis(3, 1, 3)
	otherGenesis.Name = "other"
	other := connectFixture(t, audittest.New(t, audittest.Options{Genesis: otherGenesis}))
	other.RecordDispute()

	archived := dispute.proveRows(audit.Query{Table: "trade.archive", Key: []string{"2"}})
	otherSchema, oldSchema := *archived, *archived
	otherSchema.Subject = dispute.proveRows(newKeyQuery(2, 0)).Subject
	oldSchema.Schema = dispute.proveRows(newKeyQuery(2, 9)).Schema

	respondWith := startLyingProver(t, pinned)
	for expectedError, document := range map[string]*claim.RowsDocument{
		"expected a height of at least": oldProof,
		"belongs to network":            other.proveRows(newKeyQuery(2, 0)),
		"expected table trade.offers":   archived,
		"of table=65":                   &otherSchema,
		"schema: verification failed":   &oldSchema,
		"expected key range":            dispute.proveRows(newKeyQuery(1, 0)),
	} {
		_, err := respondWith(encodeJSON(t, document)).FetchRows(t.Context(), newKeyQuery(2, 0))
		requireRejected(t, err, expectedError)
	}
	for expectedError, query := range map[string]audit.Query{
		"expected height": newKeyQuery(2, statement.LastHeight),
		"expected time":   {Table: offers, Key: []string{"2"}, Time: new(dispute.Now)},
	} {
		_, err := respondWith(encodeJSON(t, oldProof)).FetchRows(t.Context(), query)
		requireRejected(t, err, expectedError)
	}
}

func FuzzVerifiedProofsContainOnlyTrueRows(f *testing.F) {
	dispute := newDispute(f)
	for _, query := range dispute.listQueries() {
		f.Add(dispute.encodeProof(query))
	}
	f.Fuzz(func(t *testing.T, content []byte) {
		if report, err := offline.VerifyDocument(dispute.Trust, content); err == nil {
			require.Subset(t, []string{"1 20.00", "2 18.50", "2 30.00", "6 party2 update 2 30.00", "7 party3 delete 3"},
				slices.Concat(listOffers(report), listChanges(report)))
		}
	})
}
