package auditor_test

import (
	"runtime"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/audit"
	"github.com/vinterhall/vinterdb/internal/audit/audittest"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/replay/replaytest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/claim"
	"github.com/vinterhall/vinterdb/proof/offline"
	"github.com/vinterhall/vinterdb/proof/table"
)

var disputedOffers = audit.Query{Table: offers, Index: "by_ask", Key: []string{"4711"}, Height: 5}

func (fixture *fixture) buildBundle(query audit.Query, includesChanges bool) (content string, report *offline.Report) {
	encoded, err := fixture.prover.BuildBundle(fixture.t.Context(), fixture.Trust, query, includesChanges)
	require.NoError(fixture.t, err)
	report, err = offline.VerifyDocument(fixture.Trust, encoded)
	require.NoError(fixture.t, err)
	return string(encoded), report
}

func TestBundleListsRowsAndTheirLaterChanges(t *testing.T) {
	dispute := newDispute(t)
	dispute.recordSchemaChanges()
	_, report := dispute.buildBundle(disputedOffers, false)
	require.Len(t, report.Rows, 3)
	require.Empty(t, report.Changes)

	content, report := dispute.buildBundle(disputedOffers, true)
	require.Equal(t, []string{
		"6 party2 update 2 30.00", "7 party3 delete 3", "10 party1 alter_table", "11 party1 alter_table",
		"13 party1 replace_table", "13  copy 2 0.01", "13  copy 1 0.01",
		"16 party1 drop_table", "17 party1 rename_table", "17  copy 2 99.00",
	}, listChanges(report))
	require.Contains(t, content, "<li>added column price decimal(12,2) NOT NULL (with 0.01 in earlier rows)</li>")
	require.Contains(t, content, "<tr class=\"changed\">\n<td>price</td>\n<td>18.50</td>\n<td>30.00</td>")
	require.Contains(t, content, "A countersignature confirms the ledger, not consent to a row")
}

func TestBundleShowsStoredText(t *testing.T) {
	dispute := newFixture(t)
	text := table.Type{Kind: table.TypeVarChar, Length: 100, Collation: table.Collation0900AICI}
	schema := dispute.createTable("notes", text, table.Type{Kind: table.TypeText, Length: table.MediumBlobLength, Collation: table.CollationBin})
	prefix := strings.Repeat("x", 3000)
	for key, expectedClaim := range map[string]string{`\N`: `"\\N"`, "Müller": `"Müller"`, "\u20c1": "\"\u20c1\"", "\u202e0091": `"\u202e0091"`} {
		dispute.CommitWrites(2, schema, replaytest.NewInsert(schema, table.NewString(key), table.NewString(prefix+"old")))
		query := audit.Query{Table: "trade.notes", Key: []string{key}, Height: dispute.Store.Height()}
		dispute.CommitWrites(2, schema, replaytest.NewUpdate(schema, table.NewString(key), table.NewString(prefix+"new")))
		dispute.CommitWrites(2, schema, replaytest.NewDelete(schema, table.NewString(key)))
		dispute.Countersign()
		content, report := dispute.buildBundle(query, true)
		require.Contains(t, report.Summary[0], "exactly 1 row with (c1) = ("+expectedClaim+").")
		require.Equal(t, offline.Values{"c1": &key}, report.Changes[1].Values)
		require.Contains(t, content, prefix+"old</td>\n<td>"+prefix+"new")
		require.Contains(t, report.Narrative.Later[0], "changed the text of c2 (both versions are shown below) in the row")
		require.NotContains(t, content[:strings.Index(content, "<script")], "\u202e")
	}
}

func TestBundleRejectsAuthenticChangesOfAnotherQuestion(t *testing.T) {
	dispute := newDispute(t)
	other := dispute.GetOffersSchema().Clone()
	other.ID, other.Name = 0, "other"
	dispute.CreateTable(1, other)
	dispute.Countersign()
	rows := dispute.proveRows(disputedOffers)
	var remaining []claim.ChangesDocument
	for _, key := range []string{"1", "3"} {
		remaining = append(remaining, *dispute.proveChanges(audit.Query{Table: offers, Key: []string{key}, FromHeight: 1}))
	}

	// Each forgery would hide who wrote offer 2, the first row, or that it changed at height 6.
	for name, query := range map[string]audit.Query{
		"later start":   {Table: offers, Key: []string{"2"}, FromHeight: 7},
		"no author":     {Table: offers, Key: []string{"2"}, FromHeight: 6},
		"earlier end":   {Table: offers, Key: []string{"2"}, FromHeight: 1, Height: 4},
		"another key":   {Table: offers, Key: []string{"100"}, FromHeight: 1},
		"another table": {Table: "trade.other", Key: []string{"2"}, FromHeight: 1},
	} {
		_, err := offline.RenderBundle(dispute.Trust, rows, append([]claim.ChangesDocument{*dispute.proveChanges(query)}, remaining...))
		requireRejected(t, err, "changes[0] does not cover", name)
	}
	_, err := offline.RenderBundle(dispute.Trust, rows, remaining)
	requireRejected(t, err, "expected the changes of 3 rows, actual 2")
}

func TestBundleNamesTheOtherKeyOfAnUpdatedOne(t *testing.T) {
	dispute, number := newFixture(t), table.Type{Kind: table.TypeBigInt}
	schema := dispute.createTable("lots", number, number)
	newInsert := func(id, size int64) txbody.Write {
		return replaytest.NewInsert(schema, table.NewInt(id), table.NewInt(size))
	}
	newDelete := func(id int64) txbody.Write { return replaytest.NewDelete(schema, table.NewInt(id)) }
	dispute.CommitWrites(1, schema, newInsert(1, 10), newInsert(2, 20))
	dispute.CommitWrites(1, schema, newDelete(1), newDelete(2), newInsert(11, 10), newInsert(12, 20))
	query, position := audit.Query{Table: "trade.lots", Key: []string{"12"}, Height: dispute.Store.Height()}, dispute.LastPosition()
	dispute.CommitWrites(1, schema, newDelete(12), newInsert(22, 21))
	dispute.CommitWrites(1, schema, replaytest.NewUpdate(schema, table.NewInt(11), table.NewInt(0)))
	dispute.Countersign()
	_, report := dispute.buildBundle(query, true)
	require.Contains(t, report.Narrative.Earlier[0], "created the row with c1 12: c2 20. The same transaction deleted the row with c1 2,")
	require.Contains(t, report.Narrative.Later[0], "deleted the row with c1 12. The same transaction created the row with c1 22,")

	proveKey := func(key string, fromHeight, height proof.Height) claim.ChangesDocument {
		return *dispute.proveChanges(audit.Query{Table: query.Table, Key: []string{key}, FromHeight: fromHeight, Height: height})
	}
	height := query.Height
	rows, changes := dispute.proveRows(query), []claim.ChangesDocument{proveKey("12", height, height+1)}
	valid := offline.OtherKeyProof{Position: position, Changes: proveKey("2", height, height)}
	_, err := offline.RenderBundle(dispute.Trust, rows, changes, valid)
	require.NoError(t, err)
	for name, forged := range map[string][]offline.OtherKeyProof{
		"repeated":            {valid, valid},
		"another row":         {{RowIndex: 1, Position: position, Changes: valid.Changes}},
		"another transaction": {{Position: position + 1, Changes: valid.Changes}},
		"equal operation":     {{Position: position, Changes: proveKey("11", height, height)}},
		"unchanged key":       {{Position: position, Changes: proveKey("22", height, height)}},
		"several heights":     {{Position: position, Changes: proveKey("2", height-1, height)}},
	} {
		_, err := offline.RenderBundle(dispute.Trust, rows, changes, forged...)
		requireRejected(t, err, "other_keys[", name)
	}
	_, err = offline.RenderBundle(dispute.Trust, rows, nil, valid)
	requireRejected(t, err, "other_keys")

	renamed := schema.Clone()
	renamed.Name = "parcels"
	dispute.RequireCommitted(dispute.RunCommands(1, txbody.AlterTable{Schema: renamed}))
	dispute.Countersign()
	_, report = dispute.buildBundle(audit.Query{Table: "trade.parcels", Key: []string{"22"}}, false)
	require.Len(t, report.Rows, 1, "a key that changed under the former name must not fail the bundle")
}

func TestBundleOpensWithAuthorsAndValues(t *testing.T) {
	dispute := newDispute(t)
	content, _ := dispute.buildBundle(disputedOffers, true)
	opening, _, _ := strings.Cut(content[strings.Index(content, "<h1>"):], "Each change in full")
	require.Regexp(t, `(?s)On 1 January 2027 at 00:00:00\.003 UTC, party\d [^\n]* created the row with id 2: [^\n]*price 18.50.*had exactly 3 rows where \w+ is 4711\.`+
		`.*party2 [^\n]* changed price from 18.50 to 30.00 in the row with id 2.*party3 [^\n]* deleted the row with id 3`, opening)
	require.NotRegexp(t, "height|quorum|countersign|ledger", opening)

	_, report := dispute.buildBundle(audit.Query{Table: offers, Key: []string{"2"}, Height: 6}, false)
	require.Len(t, report.Narrative.Earlier, 2)
	require.Equal(t, []string{"This bundle makes no claim about later changes."}, report.Narrative.Coverage)
}

func TestBundleAttributesNoChangeOfAnotherTable(t *testing.T) {
	dispute := newDispute(t)
	dispute.recordSchemaChanges()
	_, report := dispute.buildBundle(audit.Query{Table: offers, Key: []string{"2"}, Height: 11}, false)
	require.Contains(t, report.Narrative.Earlier[2], "added column price decimal(12,2) NOT NULL (with 0.01 in earlier rows)")
	_, report = dispute.buildBundle(audit.Query{Table: offers, Key: []string{"2"}, Height: 13}, false)
	require.Contains(t, report.Narrative.Coverage[0], "has older changes")
	_, report = dispute.buildBundle(audit.Query{Table: offers, Key: []string{"2"}, Height: 17}, false)
	require.Regexp(t, "created the row with id 2: .*price 99.00", report.Narrative.Earlier[0])
	require.NotContains(t, strings.Join(report.Narrative.Earlier, " "), "dropped the table")
}

func TestBundleBoundsEarlierChangesAndKeepsTextSequences(t *testing.T) {
	const emoji = "\U0001f469\u200d\u2696\ufe0f"
	dispute := newFixture(t)
	text := table.Type{Kind: table.TypeVarChar, Length: 100, Collation: table.CollationBin}
	schema, key := dispute.createTable("notes", text, text), table.NewString("key")
	dispute.CommitWrites(2, schema, replaytest.NewInsert(schema, key, key))
	for count := range 25 {
		dispute.CommitWrites(2, schema, replaytest.NewUpdate(schema, key, table.NewString("a\r\nb\rc\u200d"+emoji+strings.Repeat("x", count))))
	}
	dispute.Countersign()
	content, report := dispute.buildBundle(audit.Query{Table: "trade.notes"}, false)
	require.Len(t, report.EarlierChanges, 21)
	require.Contains(t, report.Narrative.Coverage[0], "has older changes")
	require.Contains(t, content, "a\nb<i>[U+000D]</i>c<i>[U+200D]</i>"+emoji)
}

func TestBundleFollowsItsRowsThroughRenames(t *testing.T) {
	dispute := newFixture(t)
	query := dispute.recordTwoSwaps()
	content, report := dispute.buildBundle(query, true)
	require.Contains(t, listChanges(report), "7 party2 update")
	require.Contains(t, content, "changed c2 from 100 to 1")
	require.False(t, report.IsIncomplete)

	dispute.RequireCommitted(dispute.RunCommands(1, newRename(report.Question.Schema, "hidden")))
	dispute.Countersign()
	content, report = dispute.buildBundle(query, true)
	require.True(t, report.IsIncomplete)
	require.NotContains(t, content, "received exactly")
}

func TestBundleWithRepeatedFillValueIsRefusedBeforeRendering(t *testing.T) {
	dispute := newDispute(t)
	schema := dispute.GetOffersSchema()
	var writes []txbody.Write
	for id := range int64(2000) {
		writes = append(writes, replaytest.NewInsert(schema, audittest.NewOffer(1000+id, 1, 100)...))
	}
	dispute.CommitWrites(1, schema, writes...)
	const fillBytes = 60_000
	dispute.AlterOffers(func(schema *table.Schema) {
		textType := table.Type{Kind: table.TypeText, Length: table.MediumBlobLength, Collation: table.CollationBin}
		schema.AddColumn(table.Column{Name: "terms", Type: textType, Fill: table.NewString(strings.Repeat("x", fillBytes))})
	})
	dispute.Countersign()
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	_, err := dispute.prover.BuildBundle(t.Context(), dispute.Trust, audit.Query{Table: offers}, false)
	runtime.ReadMemStats(&after)
	require.ErrorIs(t, err, audit.ErrInvalidQuery)
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(fillBytes*len(writes)))
}

func TestBundleShowsReusedKeyAndValueThatRewriteChanged(t *testing.T) {
	dispute := newDispute(t)
	schema := dispute.GetOffersSchema()
	dispute.CommitWrites(3, schema, replaytest.NewInsert(schema, audittest.NewOffer(3, 4711, 1577)...))
	height := dispute.Store.Height()
	dispute.AlterOffers(func(schema *table.Schema) { schema.Columns[2].Type.Scale = 0 })
	dispute.Countersign()
	content, _ := dispute.buildBundle(newKeyQuery(3, height), true)
	for _, expected := range []string{"The rewrite changed price from 15.77 to 16.", "<td>15.77</td>\n<td>16</td>", "has the key of an earlier row", "cast the last vote"} {
		require.Contains(t, content, expected)
	}
	content, _ = dispute.buildBundle(newKeyQuery(2, height), false)
	require.NotContains(t, content, "has the key of an earlier row")
}
