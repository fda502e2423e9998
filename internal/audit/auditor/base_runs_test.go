package auditor_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/audit"
	"github.com/vinterhall/vinterdb/internal/audit/auditor"
	"github.com/vinterhall/vinterdb/internal/audit/audittest"
	"github.com/vinterhall/vinterdb/internal/replay/replaytest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/claim"
	"github.com/vinterhall/vinterdb/proof/keyrun"
	"github.com/vinterhall/vinterdb/proof/offline"
	"github.com/vinterhall/vinterdb/proof/prooftest"
	"github.com/vinterhall/vinterdb/proof/table"
)

// recordBases continues the dispute. Base 0 ends after it, base 1 adds offer 50 and deletes offer 101, and offer 51 is newer.
func (fixture *fixture) recordBases() {
	limits, schema := proof.DefaultLimits(), fixture.GetOffersSchema()
	limits.BaseMiB = 1
	fixture.ApplyAction(proof.ConfigAction{SetLimits: &limits})
	fixture.Countersign()
	endBase := func() {
		fixture.CommitTransaction(proof.Transaction{Party: 1, Body: make([]byte, 1<<20)})
		fixture.ReportBaseRuns()
		fixture.Countersign()
	}
	endBase()
	fixture.CommitWrites(1, schema, replaytest.NewInsert(schema, audittest.NewOffer(50, 4711, 100)...), replaytest.NewDelete(schema, table.NewInt(101)))
	endBase()
	fixture.CommitWrites(1, schema, replaytest.NewInsert(schema, audittest.NewOffer(51, 4711, 100)...))
	fixture.Countersign()
}

const heightInBase1 = 13

var baseQueries = map[string]audit.Query{
	"range-base-absent": newKeyQuery(52, 0),
	"range-base-rows":   {Table: offers, From: []string{"3"}, To: []string{"101"}},
	"range-base-later":  {Table: offers, From: []string{"4"}, To: []string{"60"}, Height: heightInBase1},
	"range-index-base":  {Table: offers, Index: "by_ask", Key: []string{"4711"}},
	"changes-later-row": {Table: offers, Key: []string{"50"}, FromHeight: 5, Height: heightInBase1},
}

func (fixture *fixture) listBaseForgeries() map[string]forgery {
	forgeries := map[string]forgery{}
	forgeRows := func(name, queryName, expectedError string, edit func(*claim.RowsDocument)) {
		document := fixture.proveRows(baseQueries[queryName])
		edit(document)
		forgeries[name] = forgery{document, expectedError}
	}
	forgeRows("range-base-omitted-runs", "range-base-rows", "expected key index root", func(document *claim.RowsDocument) {
		document.KeyIndex.BaseRuns, document.KeyIndex.BaseRunProofs, document.Rows = nil, nil, document.Rows[3:4]
	})
	forgeRows("range-base-omitted-proof", "range-base-rows", "expected 2 proofs of base runs", func(document *claim.RowsDocument) {
		document.KeyIndex.BaseRunProofs = document.KeyIndex.BaseRunProofs[:1]
	})
	forgeRows("range-base-omitted-removals", "range-base-rows", "has no range", func(document *claim.RowsDocument) {
		document.KeyIndex.BaseRunProofs[0].Ranges, document.Rows = document.KeyIndex.BaseRunProofs[0].Ranges[:1], document.Rows[1:]
	})
	forgeRows("range-base-other-leaf", "range-base-absent", "do not enclose", func(document *claim.RowsDocument) {
		document.Range = fixture.proveRows(newKeyQuery(180, 0)).Range
	})
	forgeRows("range-base-other-section", "range-base-absent", "do not match the index", func(document *claim.RowsDocument) {
		run, err := fixture.Store.BaseRuns().Open(fixture.t.Context(), document.KeyIndex.BaseRuns[0])
		require.NoError(fixture.t, err)
		document.KeyIndex.BaseRunProofs[0], err = run.ProveRange(keyrun.SectionID{Table: 5}, nil, nil, new(1<<20))
		require.NoError(fixture.t, err)
	})
	forgeRows("range-base-earlier-row-as-later", "range-base-later", "not after height", func(document *claim.RowsDocument) {
		document.LaterRows, document.Rows = append(document.LaterRows, document.Rows[0].VersionProof), nil
	})
	forgeRows("range-base-repeated-later-row", "range-base-later", "repeated key", func(document *claim.RowsDocument) {
		document.LaterRows, document.Rows = slices.Repeat(document.LaterRows, 2), nil
	})
	changes := fixture.proveChanges(baseQueries["changes-later-row"])
	changes.Key = []string{"2"}
	forgeries["changes-later-other-key"] = forgery{changes, "expected key"}
	return forgeries
}

func (writer *vectorWriter) addBaseRuns() {
	writer.fixture = newDispute(writer.t)
	writer.recordBases()
	for name, query := range baseQueries {
		writer.addValid(name, writer.encodeProof(query))
	}
	for name, forged := range writer.listBaseForgeries() {
		writer.addInvalid(name, encodeJSON(writer.t, forged.document))
	}
}

func TestProofsFromBaseRuns(t *testing.T) {
	t.Parallel()
	dispute := newDispute(t)
	dispute.recordBases()
	rows := dispute.proveRows(baseQueries["range-base-rows"])
	require.Len(t, rows.KeyIndex.BaseRuns, 2)
	require.Greater(t, rows.KeyIndex.Runs[0].FirstHeight, rows.KeyIndex.BaseRuns[0].LastHeight, "the base runs have replaced the older runs")
	var actual []string
	for _, values := range dispute.verifyDocument(rows).Rows {
		actual = append(actual, *values["id"])
	}
	require.Equal(t, []string{"4", "50", "51", "100"}, actual)
	require.Len(t, dispute.proveRows(baseQueries["range-base-later"]).LaterRows, 1)
	require.NotNil(t, dispute.proveChanges(baseQueries["changes-later-row"]).Tables[0].Later)

	for name, forged := range dispute.listBaseForgeries() {
		_, err := offline.VerifyDocument(dispute.Trust, encodeJSON(t, forged.document))
		requireRejected(t, err, forged.expectedError, name)
	}
	respondWith := startLyingProver(t, dispute.Trust)
	for _, name := range []string{"range-base-absent", "range-base-later", "changes-later-row"} {
		query, fetch := baseQueries[name], (*auditor.Client).FetchRows
		if query.FromHeight > 0 {
			fetch = (*auditor.Client).FetchChanges
		}
		honest, err := fetch(respondWith(dispute.encodeProof(query)), t.Context(), query)
		require.NoError(t, err)
		edits, err := prooftest.ListEdits(honest.Document)
		require.NoError(t, err)
		for description, edited := range edits {
			_, err := fetch(respondWith(edited), t.Context(), query)
			requireRejected(t, err, "", name, description)
		}
	}
}
