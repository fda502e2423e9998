package auditor_test

import (
	"encoding/hex"
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/audit"
	"github.com/vinterhall/vinterdb/internal/audit/audittest"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/replay/replaytest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/claim"
	"github.com/vinterhall/vinterdb/proof/keyrun"
	"github.com/vinterhall/vinterdb/proof/prooftest"
	"github.com/vinterhall/vinterdb/proof/table"
)

// createTable creates a table of party 1 with the columns c1, c2 and so on. The first is the primary key.
func (fixture *fixture) createTable(name string, types ...table.Type) *table.Schema {
	schema := &table.Schema{Database: "trade", Name: name, PrimaryKey: []table.ColumnID{1}}
	for index, columnType := range types {
		schema.AddColumn(table.Column{Name: fmt.Sprint("c", index+1), Type: columnType})
	}
	return fixture.CreateTable(1, schema)
}

// recordSchemaChanges continues RecordDispute. Party 1 makes all changes but the insertion.
//
//	height 10  price is dropped, and added again with the fill value 0.01
//	height 11  only party1 may update
//	height 13  a rewrite, started at height 12, makes the primary key a VARCHAR
//	height 14  the table staging is created, and party3 inserts offer 2 (99.00) at height 15
//	height 16  offers is dropped
//	height 17  staging becomes offers
func (fixture *fixture) recordSchemaChanges() {
	staging := fixture.GetOffersSchema().Clone()
	fixture.AlterOffers(func(schema *table.Schema) {
		price := schema.Columns[2]
		schema.Indexes, schema.Columns, price.Fill = nil, slices.Delete(schema.Columns, 2, 3), table.NewDecimal(1, 2)
		schema.AddColumn(price)
	})
	fixture.AlterOffers(func(schema *table.Schema) {
		schema.Policy.Update = table.Permission{Restricted: true, Parties: []table.PartyID{1}}
	})
	rewritten := fixture.AlterOffers(func(schema *table.Schema) {
		schema.Columns[0].Type = table.Type{Kind: table.TypeVarChar, Length: 8, Collation: table.CollationBin}
	})
	staging.ID, staging.Name = 0, "staging"
	staging = fixture.CreateTable(1, staging)
	fixture.CommitWrites(3, staging, replaytest.NewInsert(staging, audittest.NewOffer(2, 1, 9900)...))
	fixture.RequireCommitted(fixture.RunCommands(1, txbody.DropTable{Table: rewritten.ID}))
	fixture.RequireCommitted(fixture.RunCommands(1, txbody.RenameTable{Table: staging.ID, Database: "trade", Name: "offers"}))
	fixture.Countersign()
}

func TestChangesShowWrittenValuesAndEverySchemaChange(t *testing.T) {
	dispute := newDispute(t)
	dispute.recordSchemaChanges()
	answer, err := dispute.client.FetchChanges(t.Context(), audit.Query{Table: offers, Key: []string{"2"}, FromHeight: 1})
	require.NoError(t, err)
	var text strings.Builder
	require.NoError(t, answer.Report.WriteText(&text))
	require.Equal(t, []string{
		"4 party2 insert 2 18.50", "6 party2 update 2 30.00", "10 party1 alter_table", "11 party1 alter_table", "13 party1 replace_table", "13  copy 2 0.01",
		"15 party3 insert 2 99.00", "16 party1 drop_table", "17 party1 rename_table", "17  copy 2 99.00",
	}, listChanges(answer.Report))
	for _, expected := range []string{
		"had received exactly 9 changes to its definition or to the row with primary key (2) from height 1 on.",
		"The primary key changed at height 13", "The list also has 1 change made to a table before it took that name.", "created by party1 at height 2",
		"insert         trade.staging", "party1  alter_table    dropped column price decimal(12,2) NOT NULL", "to (UPDATE BY ('party1')",
	} {
		require.Contains(t, text.String(), expected)
	}
}

func TestEarlierStartCannotHideTheTableThatHadTheName(t *testing.T) {
	dispute := newDispute(t)
	dispute.recordSchemaChanges()
	document := dispute.proveChanges(audit.Query{Table: offers, Key: []string{"1"}, FromHeight: 17})
	document.FromHeight = 16
	_, err := document.Verify(dispute.Trust)
	requireRejected(t, err, "is missing")

	document.Definitions = document.Definitions[1:]
	_, err = document.Verify(dispute.Trust)
	requireRejected(t, err, "encloses no period")

	document.Vacancies = nil
	report := dispute.verifyDocument(document)
	require.True(t, report.IsIncomplete)
	require.Contains(t, report.Summary[0], "at least 1 change")
	require.Contains(t, report.Summary[1], "whether another table had that name in the heights 16 to 17")
}

func TestScopedTokenGetsNoDefinitionOfAnotherTable(t *testing.T) {
	dispute := newDispute(t)
	dispute.RequireCommitted(dispute.RunCommands(1, txbody.DropTable{Table: dispute.GetOffersSchema().ID}))
	dispute.createTable("confidential", table.Type{Kind: table.TypeInt})
	dispute.Countersign()
	query := audit.Query{Table: offers, FromHeight: 10}
	require.Equal(t, []string{"10 party1 drop_table"}, listChanges(dispute.verifyDocument(dispute.proveChanges(query))))

	client := newClient(t, dispute.Trust, audittest.StartServer(t, dispute.prover, httpapi.Grant{Tables: []string{offers}}))
	changes, changesErr := client.FetchChanges(t.Context(), query)
	tables, tablesErr := client.FetchTables(t.Context(), audit.Query{})
	require.NoError(t, errors.Join(changesErr, tablesErr))
	require.NotContains(t, string(changes.Document)+string(tables.Document), hex.EncodeToString([]byte("confidential")))
	require.Equal(t, []string{"10 party1 remove_table"}, listChanges(changes.Report))
	require.True(t, changes.Report.IsIncomplete)
	_, err := client.FetchTransactions(t.Context(), audit.Query{FromHeight: 1})
	requireStatus(t, err, http.StatusForbidden, "every table")
}

func TestRewriteOfLargeTableIsProvenWithoutItsCopies(t *testing.T) {
	dispute := newDispute(t)
	schema := dispute.GetOffersSchema()
	var writes []txbody.Write
	for id := range int64(dispute.Genesis.Limits.SchemaStepRows) {
		writes = append(writes, replaytest.NewInsert(schema, audittest.NewOffer(1000+id, 1, 100)...))
	}
	dispute.CommitWrites(1, schema, writes...)
	dispute.AlterOffers(func(schema *table.Schema) { schema.Columns[2].Type.Scale = 3 })
	query := audit.Query{Table: offers, FromHeight: dispute.Countersign().LastHeight}
	complete := dispute.proveChanges(query)
	require.Len(t, dispute.verifyDocument(complete).Changes, 1+103+len(writes))

	// The rows of the job's last step are required, and their number depends on its work limit. The limit here
	// leaves room for half of the hexadecimal digits of the earlier rows.
	const chargedBytesPerVersion = 32
	rewritten := complete.Tables[1]
	dispute.Source.MaxDocumentBytes = len(encodeJSON(t, complete)) + chargedBytesPerVersion*len(rewritten.Range.Versions) - len(rewritten.LiveVersions)
	report := dispute.verifyDocument(connectFixture(t, dispute.Verifier).proveChanges(query))
	require.Len(t, report.Changes, 1)
	require.True(t, report.IsIncomplete)
	require.Contains(t, report.Summary[1], "are not listed. Export that height.")
}

func TestChangesFromTime(t *testing.T) {
	dispute := newDispute(t)
	for timestamp, expectedHeight := range map[proof.Timestamp]proof.Height{1: 1, dispute.GetTimestamp(6): 6, dispute.GetTimestamp(6) + 1: 7} {
		query := audit.Query{Table: offers, Key: []string{"2"}, FromTime: &timestamp}
		answer, err := dispute.client.FetchChanges(t.Context(), query)
		require.NoError(t, err)
		require.Equal(t, expectedHeight, answer.Report.FromHeight)
	}
	document := dispute.proveChanges(audit.Query{Table: offers, FromTime: new(dispute.GetTimestamp(7))})
	document.FromTime.Timestamp = dispute.GetTimestamp(6)
	_, err := document.Verify(dispute.Trust)
	requireRejected(t, err, "is not the first height")
}

// forgeAbsence inserts stored into a new table, and proves that no row has the key bound.
func (fixture *fixture) forgeAbsence(columnType table.Type, stored, bound table.Value) *claim.RowsDocument {
	schema := fixture.createTable(fmt.Sprint("t", fixture.Store.Height()), columnType)
	fixture.CommitWrites(1, schema, replaytest.NewInsert(schema, stored))
	height, key := fixture.Countersign().LastHeight, columnType.AppendKeyValue(nil, bound)
	document := fixture.proveRows(audit.Query{Table: schema.QualifiedName(), Key: []string{columnType.FormatValue(bound)}})
	require.Len(fixture.t, document.Rows, 1, "the text of the bound must select the stored row")

	anchor, _ := fixture.Source.KeyIndex.AcquireAnchor()
	defer anchor.Release()
	absence, err := anchor.ProveRange(fixture.t.Context(), keyrun.Range{SectionID: keyrun.SectionID{Table: schema.ID}, Lower: key, Upper: table.AppendPrefixEnd(slices.Clone(key)), Height: height}, 1<<20)
	require.NoError(fixture.t, err)
	document.Range, document.KeyIndex, document.Rows = claim.KeyRange{From: key, To: key}, absence, nil
	return document
}

func TestBoundOutsideColumnTypeProvesNoAbsence(t *testing.T) {
	const noon = 12 * 3600 * 1_000_000
	dispute := newFixture(t)
	for _, document := range []*claim.RowsDocument{
		dispute.forgeAbsence(table.Type{Kind: table.TypeDate}, table.NewDatetime(0), table.NewDatetime(1)),
		dispute.forgeAbsence(table.Type{Kind: table.TypeDatetime, Scale: 3}, table.NewDatetime(noon), table.NewDatetime(noon+1)),
		dispute.forgeAbsence(table.Type{Kind: table.TypeTimestamp}, table.NewDatetime(noon), table.NewDatetime(noon+1)),
		dispute.forgeAbsence(table.Type{Kind: table.TypeTime}, table.NewTime(noon), table.NewTime(noon+1)),
		dispute.forgeAbsence(table.Type{Kind: table.TypeSet, Members: []string{"a"}, Collation: table.CollationBin}, table.NewUint(1), table.NewUint(3)),
		dispute.forgeAbsence(table.Type{Kind: table.TypeEnum, Members: []string{"2"}, Collation: table.CollationBin}, table.NewUint(1), table.NewUint(2)),
	} {
		_, err := document.Verify(dispute.Trust)
		requireRejected(t, err, `column "c1" cannot hold its value`)
	}
}

func TestBoundLongerThanIndexPrefixIsRejected(t *testing.T) {
	dispute := newFixture(t)
	schema := &table.Schema{Database: "trade", Name: "sellers", PrimaryKey: []table.ColumnID{1}}
	nameType := table.Type{Kind: table.TypeVarChar, Length: 40, Collation: table.Collation0900AICI}
	schema.AddColumn(table.Column{Name: "id", Type: table.Type{Kind: table.TypeInt}})
	schema.AddIndex(table.Index{Name: "by_name", Columns: []table.ColumnID{schema.AddColumn(table.Column{Name: "name", Type: nameType})}, PrefixLengths: []uint16{4}})
	schema = dispute.CreateTable(1, schema)
	dispute.CommitWrites(1, schema, replaytest.NewInsert(schema, table.NewInt(1), table.NewString("acme")), replaytest.NewInsert(schema, table.NewInt(2), table.NewString("Große")))
	dispute.Countersign()
	document := dispute.proveRows(audit.Query{Table: "trade.sellers", Index: "by_name", From: []string{"acme"}, To: []string{"Große"}})
	require.Len(t, dispute.verifyDocument(document).Rows, 2)

	document.Range.From, document.Rows = nameType.AppendKeyValue(nil, table.NewString("acmee")), document.Rows[1:]
	_, err := document.Verify(dispute.Trust)
	requireRejected(t, err, "exceeds the prefix length")
}

func TestKeyTextThatDenotesAnotherValueIsRefused(t *testing.T) {
	dispute := newFixture(t)
	setType := table.Type{Kind: table.TypeSet, Members: []string{"", "a"}, Collation: table.CollationBin}
	flags := dispute.createTable("flags", setType)
	dispute.createTable("weights", table.Type{Kind: table.TypeFloat})
	dispute.CommitWrites(1, flags, replaytest.NewInsert(flags, table.NewUint(1)))
	dispute.Countersign()

	absence := dispute.proveRows(audit.Query{Table: "trade.flags", Key: []string{"a"}})
	changes := dispute.proveChanges(audit.Query{Table: "trade.flags", Key: []string{"a"}, FromHeight: 1})
	require.False(t, dispute.verifyDocument(absence).IsIncomplete || dispute.verifyDocument(changes).IsIncomplete)
	emptySet := setType.AppendKeyValue(nil, table.NewUint(0))
	absence.Range, changes.Key = claim.KeyRange{From: emptySet, To: emptySet}, []string{""}
	require.True(t, dispute.verifyDocument(absence).IsIncomplete)
	require.True(t, dispute.verifyDocument(changes).IsIncomplete)

	dispute.proveRows(audit.Query{Table: "trade.weights", From: []string{"0.1"}, To: []string{"16777216"}})
	for name, key := range map[string]string{"trade.flags": "", "trade.weights": "16777217"} {
		_, err := dispute.prover.ProveRows(t.Context(), audit.Query{Table: name, Key: []string{key}})
		require.ErrorIs(t, err, audit.ErrInvalidQuery, name)
		_, err = dispute.prover.ProveChanges(t.Context(), audit.Query{Table: name, Key: []string{key}, FromHeight: 1})
		require.ErrorIs(t, err, audit.ErrInvalidQuery, name)
	}
}

func newRename(schema *table.Schema, name string) txbody.RenameTable {
	return txbody.RenameTable{Table: schema.ID, Database: "trade", Name: name}
}

// recordTwoSwaps gives a new fixture this history, and returns a query for the row of prices at height 5.
//
//	height 4  prices gets the row ("ab", 100), and at height 5 staging gets ("ab", 200)
//	height 6  the tables swap their names
//	height 7  party2 changes 100 to 1
//	height 8  the tables swap their names again
//	height 9  party3 changes the key to "AB"
func (fixture *fixture) recordTwoSwaps() audit.Query {
	types := []table.Type{{Kind: table.TypeVarChar, Length: 8, Collation: table.Collation0900AICI}, {Kind: table.TypeInt}}
	prices, staging, key := fixture.createTable("prices", types...), fixture.createTable("staging", types...), table.NewString("ab")
	fixture.CommitWrites(1, prices, replaytest.NewInsert(prices, key, table.NewInt(100)))
	fixture.CommitWrites(1, staging, replaytest.NewInsert(staging, key, table.NewInt(200)))
	fixture.RequireCommitted(fixture.RunCommands(1, newRename(prices, "swapped"), newRename(staging, "prices"), newRename(prices, "staging")))
	prices = fixture.Store.Snapshot().Catalog().GetSchema(prices.ID)
	fixture.CommitWrites(2, prices, replaytest.NewUpdate(prices, key, table.NewInt(1)))
	fixture.RequireCommitted(fixture.RunCommands(1, newRename(staging, "swapped"), newRename(prices, "prices"), newRename(staging, "staging")))
	prices = fixture.Store.Snapshot().Catalog().GetSchema(prices.ID)
	fixture.CommitWrites(3, prices, replaytest.NewDelete(prices, key), replaytest.NewInsert(prices, table.NewString("AB"), table.NewInt(1)))
	fixture.Countersign()
	return audit.Query{Table: "trade.prices", Key: []string{"ab"}, Height: 5}
}

func TestReleaseOfNamePrecedesItsReuse(t *testing.T) {
	dispute := newFixture(t)
	report := dispute.verifyDocument(dispute.proveChanges(audit.Query{Table: dispute.recordTwoSwaps().Table, FromHeight: 6, Height: 8}))
	require.Equal(t, []string{
		"6 party1 rename_table", "6 party1 rename_table", "6  copy", "7 party2 update", "8 party1 rename_table", "8 party1 rename_table", "8  copy",
	}, listChanges(report))
}

func TestNewSpellingOfKeyIsDeleteAndInsert(t *testing.T) {
	dispute := newFixture(t)
	report := dispute.verifyDocument(dispute.proveChanges(audit.Query{Table: dispute.recordTwoSwaps().Table, FromHeight: 9}))
	require.Equal(t, []string{"9 party3 delete", "9 party3 insert"}, listChanges(report))
	require.Equal(t, []string{"ab", "AB"}, []string{*report.Changes[0].Values["c1"], *report.Changes[1].Values["c1"]})
}

func TestListOfKeyIsIncompleteAcrossChangeOfKeyColumns(t *testing.T) {
	dispute := newDispute(t)
	schema := dispute.AlterOffers(func(schema *table.Schema) { schema.PrimaryKey = []table.ColumnID{1, 2} })
	dispute.CommitWrites(3, schema, replaytest.NewUpdate(schema, audittest.NewOffer(2, 4711, 1)...))
	dispute.AlterOffers(func(schema *table.Schema) { schema.PrimaryKey = []table.ColumnID{1} })
	dispute.Countersign()
	report := dispute.verifyDocument(dispute.proveChanges(audit.Query{Table: offers, Key: []string{"2"}, FromHeight: 1}))
	require.True(t, report.IsIncomplete)
	require.Contains(t, report.Summary[0], "at least")
	_, report = dispute.buildBundle(newKeyQuery(2, 5), true)
	require.True(t, report.IsIncomplete)
	require.False(t, dispute.verifyDocument(dispute.proveChanges(audit.Query{Table: offers, FromHeight: 1})).IsIncomplete)
}

func TestListOfKeyIsIncompleteIfConversionChangesItsText(t *testing.T) {
	dispute := newFixture(t)
	schema := dispute.createTable("offers", table.Type{Kind: table.TypeVarChar, Length: 8, Collation: table.CollationBin})
	dispute.CommitWrites(2, schema, replaytest.NewInsert(schema, table.NewString("007")), replaytest.NewInsert(schema, table.NewString("8")))
	dispute.AlterOffers(func(schema *table.Schema) { schema.Columns[0].Type = table.Type{Kind: table.TypeInt} })
	dispute.Countersign()
	for key, isIncomplete := range map[string]bool{"7": true, "007": false, "8": false, "9": false} {
		report := dispute.verifyDocument(dispute.proveChanges(audit.Query{Table: offers, Key: []string{key}, FromHeight: 1}))
		require.Equal(t, isIncomplete, report.IsIncomplete, key)
	}
}

func TestTimeRangeWithoutBatchIsExplained(t *testing.T) {
	dispute := newDispute(t)
	_, err := dispute.prover.ProveChanges(t.Context(), audit.Query{Table: offers, FromTime: new(dispute.GetTimestamp(6) + 1), Time: new(dispute.GetTimestamp(6) + 2)})
	require.ErrorIs(t, err, audit.ErrInvalidQuery)
	require.ErrorContains(t, err, "the range has no batch")
}

// readmitParty3 removes party 3, and admits party 4 under its name.
func (fixture *fixture) readmitParty3() {
	party := prooftest.NewParty(4, 20, 1)
	party.Name = "party3"
	fixture.ApplyAction(proof.ConfigAction{RemoveParty: new(proof.PartyID(3))})
	fixture.ApplyAction(proof.ConfigAction{AdmitParty: &party})
}

func TestCreationUnderImposedKeyHasWarning(t *testing.T) {
	dispute := newFixture(t)
	dispute.readmitParty3()
	schema := &table.Schema{Database: "acme.example", Name: "prices", PrimaryKey: []table.ColumnID{1}}
	schema.AddColumn(table.Column{Name: "id", Type: table.Type{Kind: table.TypeInt}})
	dispute.RequireCommitted(dispute.RunCommands(4, txbody.CreateDatabase{Name: schema.Database}))
	dispute.CreateTable(4, schema)
	dispute.Countersign()
	answer, err := dispute.client.FetchChanges(t.Context(), audit.Query{Table: "`acme.example`.prices", FromHeight: 1})
	require.NoError(t, err)
	require.Equal(t, "`acme.example`.prices", answer.Report.Table)
	require.Regexp(t, "created by party3.*WARNING: a quorum replaced the administration key of party party3", strings.Join(answer.Report.Summary, " "))
}

func TestListHoldsEqualKeyChangesOnce(t *testing.T) {
	dispute := newDispute(t)
	dispute.readmitParty3()
	schema := dispute.GetOffersSchema()
	for price := range int64(10) {
		dispute.CommitWrites(4, schema, replaytest.NewUpdate(schema, audittest.NewOffer(2, 4711, price)...))
	}
	document := dispute.proveChanges(audit.Query{Table: offers, FromHeight: dispute.Countersign().FirstHeight})
	require.Equal(t, 1, strings.Count(string(encodeJSON(t, document.Batches)), "admit_party"))
	changes := dispute.verifyDocument(document).Changes
	require.Len(t, changes, 10)
	require.True(t, changes[9].HasImposedKey)

	document.Batches[9].Submissions[0].KeyChangesOf++
	_, err := document.Verify(dispute.Trust)
	requireRejected(t, err, "key_changes_of")
}

func TestListOfVersion2HeightsRepeatsKeyChangesAfterTheActivation(t *testing.T) {
	genesis := prooftest.NewGenesis(3, 1, 3)
	prooftest.SetFormatVersion(genesis, 2)
	dispute := connectFixture(t, audittest.New(t, audittest.Options{Genesis: genesis}))
	dispute.RecordDispute()
	dispute.readmitParty3()
	schema := dispute.GetOffersSchema()
	for price := range int64(2) {
		dispute.CommitWrites(4, schema, replaytest.NewUpdate(schema, audittest.NewOffer(2, 4711, price)...))
	}
	height := dispute.Countersign().LastHeight
	dispute.ApplyAction(proof.ConfigAction{ActivateFormat: new(uint32(3))})
	dispute.Countersign()
	document := dispute.proveChanges(audit.Query{Table: offers, FromHeight: 1, Height: height})
	require.NotContains(t, string(encodeJSON(t, document)), "key_changes_of", "release 0.2.0's checker rejects that member")
}
