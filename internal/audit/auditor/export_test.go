package auditor_test

import (
	"bytes"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/audit"
	"github.com/vinterhall/vinterdb/internal/audit/auditor"
	"github.com/vinterhall/vinterdb/internal/audit/audittest"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/replay/replaytest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/claim"
	"github.com/vinterhall/vinterdb/proof/offline"
	"github.com/vinterhall/vinterdb/proof/prooftest"
	"github.com/vinterhall/vinterdb/proof/table"
)

// exportOffers downloads an export, verifies it again offline, and returns its directory.
func (fixture *fixture) exportOffers(height proof.Height, isRaw bool) string {
	t := fixture.t
	options := auditor.ExportOptions{OutputDirectory: filepath.Join(t.TempDir(), "export"), IsRaw: isRaw}
	expected, err := fixture.client.DownloadExport(t.Context(), audit.Query{Table: offers, Height: height}, options)
	require.NoError(t, err)
	actual, err := offline.VerifyPath(t.Context(), fixture.Trust, options.OutputDirectory, nil)
	require.NoError(t, err)
	require.Equal(t, expected.Summary, actual.Summary)
	return options.OutputDirectory
}

func (fixture *fixture) readExport(height proof.Height) (document, stream []byte) {
	var response bytes.Buffer
	require.NoError(fixture.t, fixture.prover.WriteExport(fixture.t.Context(), audit.Query{Table: offers, Height: height}, &response))
	document, stream, _ = bytes.Cut(response.Bytes(), []byte("\n"))
	return document, stream
}

func TestCSVKeepsTextAsText(t *testing.T) {
	fixture := newFixture(t)
	schema := audittest.CreateOffers(fixture.Ledger)
	for id, note := range []string{"", `\N`, "a,\"b\"\nÅ", "=1+1", "'quoted", " @x", "a;=1"} {
		row := audittest.NewOffer(int64(id), 1, -50)
		row[3] = table.NewString(note)
		fixture.CommitWrites(1, schema, replaytest.NewInsert(schema, row...))
	}
	fixture.AlterOffers(func(schema *table.Schema) {
		schema.AddColumn(table.Column{Name: "+tag", Type: table.Type{Kind: table.TypeVarBinary, Length: 4}, Fill: table.NewString("\xff")})
	})
	fixture.Countersign()
	const expected = `id,ask,price,note,^+tag
0,1,-0.50,"",0xff
1,1,-0.50,"\N",0xff
2,1,-0.50,"a,""b""
Å",0xff
3,1,-0.50,^=1+1,0xff
4,1,-0.50,^'quoted,0xff
5,1,-0.50,^ @x,0xff
6,1,-0.50,"a;=1",0xff
`
	for name, escape := range map[string]string{offline.CSVFileName: "'", offline.RawCSVFileName: ""} {
		actual, err := os.ReadFile(filepath.Join(fixture.exportOffers(0, escape == ""), name))
		require.NoError(t, err)
		require.Equal(t, strings.ReplaceAll(expected, "^", escape), string(actual))
	}
	actual, err := os.ReadFile(filepath.Join(fixture.exportOffers(2, false), offline.CSVFileName))
	require.NoError(t, err)
	require.Equal(t, "id,ask,price,note\n", string(actual))
}

func TestExportSizeFollowsKeysNotVersions(t *testing.T) {
	dispute := newDispute(t)
	schema := dispute.GetOffersSchema()
	for round := range int64(130) {
		var writes []txbody.Write
		for id := int64(100); id < 200; id++ {
			writes = append(writes, replaytest.NewUpdate(schema, audittest.NewOffer(id, id, round)...))
		}
		dispute.CommitWrites(1, schema, writes...)
	}
	dispute.Countersign()
	dispute.exportOffers(0, false)
	dispute.exportOffers(100, false)
	_, before := dispute.readExport(9)
	_, after := dispute.readExport(0)
	require.Less(t, len(after), 2*len(before))
}

func TestEditedExportDirectoryFails(t *testing.T) {
	dispute := newDispute(t)
	replace := func(old, edited string) func(string) string {
		return func(content string) string { return strings.Replace(content, old, edited, 1) }
	}
	for _, test := range []struct {
		fileName, expectedError string
		edit                    func(string) string
	}{
		{offline.CSVFileName, "record 2 of rows.csv", replace("20.00", "19.00")},
		{offline.CSVFileName, "record 1 of rows.csv", replace("ask,price", "price,ask")},
		{offline.CSVFileName, "record 104 of rows.csv", replace("4,4711,10.00,\\N\n", "")},
		{offline.CSVFileName, "continues after", func(content string) string { return content + "9,4711,1.00,\\N\n" }},
		{offline.VersionsFileName, "after its last record", func(content string) string { return content + "x" }},
		{offline.VersionsFileName, "truncated", func(content string) string { return content[:len(content)-1] }},
		{offline.ProofFileName, "height=8", replace(`"height":9`, `"height":8`)},
		{"offers.csv", "expected one CSV file", func(string) string { return "id\n" }},
	} {
		directory := dispute.exportOffers(0, false)
		content, _ := os.ReadFile(filepath.Join(directory, test.fileName))
		require.NoError(t, os.WriteFile(filepath.Join(directory, test.fileName), []byte(test.edit(string(content))), 0o600))
		_, err := offline.VerifyPath(t.Context(), dispute.Trust, directory, nil)
		requireRejected(t, err, test.expectedError)

		_, err = dispute.client.DownloadExport(t.Context(), audit.Query{Table: offers}, auditor.ExportOptions{OutputDirectory: directory})
		require.ErrorContains(t, err, "is not empty")
	}
}

func TestByteOrderMarksInExportAreNoForgery(t *testing.T) {
	dispute := newDispute(t)
	directory := dispute.exportOffers(0, false)
	verifyWithPrefix := func(fileName, prefix string) error {
		content, err := os.ReadFile(filepath.Join(directory, fileName))
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(filepath.Join(directory, fileName), append([]byte(prefix), content...), 0o600))
		_, err = offline.VerifyPath(t.Context(), dispute.Trust, directory, nil)
		return err
	}
	require.NoError(t, verifyWithPrefix(offline.ProofFileName, "\ufeff"))
	require.NoError(t, verifyWithPrefix(offline.CSVFileName, "\ufeff"))
	err := verifyWithPrefix(offline.CSVFileName, "\xff\xfe")
	require.ErrorContains(t, err, "UTF-16")
	require.False(t, offline.IsVerificationFailure(err))
}

func TestLyingExportFailsAndLeavesNoFile(t *testing.T) {
	t.Parallel()
	dispute := newDispute(t)
	id, respondWith := dispute.GetOffersSchema().ID, startLyingProver(t, dispute.Trust)
	document, honestStream := dispute.readExport(7)
	// At height 7, the versions 101 and 102 are superseded by 103 and the tombstone 104.
	writeStream := func(lastIndexes ...proof.VersionIndex) []byte {
		var stream bytes.Buffer
		writer := claim.StreamWriter{Output: &stream, VersionTree: dispute.Store.VersionTree(id)}
		for version, err := range dispute.Store.ReadVersions(id, 0, 105) {
			require.NoError(t, err)
			if version.Index <= 100 || slices.Contains(lastIndexes, version.Index) {
				require.NoError(t, writer.WriteVersion(version.Index, version.Encoded))
			}
		}
		require.NoError(t, writer.Finish(105))
		return stream.Bytes()
	}
	require.Equal(t, honestStream, writeStream(103, 104))

	directory := t.TempDir()
	requireFailure := func(document, stream []byte, expectedError string, context ...any) {
		client := respondWith(slices.Concat(document, []byte("\n"), stream))
		_, err := client.DownloadExport(t.Context(), audit.Query{Table: offers, Height: 7}, auditor.ExportOptions{OutputDirectory: directory})
		requireRejected(t, err, expectedError, context...)
		entries, err := os.ReadDir(directory)
		require.NoError(t, err)
		require.Empty(t, entries)
	}
	for _, lastIndexes := range [][]proof.VersionIndex{{104}, {103}, {101, 104}, {102, 103}, {101, 103, 104}} {
		requireFailure(document, writeStream(lastIndexes...), "missing or superseded")
	}
	olderDocument, olderStream := dispute.readExport(5)
	requireFailure(olderDocument, olderStream, "another question")
	for offset := len(honestStream) - 160; offset < len(honestStream); offset++ {
		stream := bytes.Clone(honestStream)
		stream[offset] ^= 1
		requireFailure(document, stream, "", offset)
	}
	edits, err := prooftest.ListEdits(document)
	require.NoError(t, err)
	for description, edited := range edits {
		requireFailure(edited, honestStream, "", description)
	}
}

func FuzzOnlyOneVersionStreamVerifies(f *testing.F) {
	dispute := newDispute(f)
	export, err := offline.OpenExport(dispute.Trust, dispute.exportOffers(0, false))
	require.NoError(f, err)
	_, expected := dispute.readExport(0)
	f.Add(expected)
	f.Fuzz(func(t *testing.T, stream []byte) {
		err := export.VerifyStream(bytes.NewReader(stream), func([]table.Value) error { return nil })
		require.Equal(t, bytes.Equal(expected, stream), err == nil)
	})
}

func TestKeylessExportAndChangesRebuildTheLaterTable(t *testing.T) {
	fixture := newFixture(t)
	schema := &table.Schema{Database: "trade", Name: "offers"}
	schema.AddColumn(table.Column{Name: "price", Type: table.Type{Kind: table.TypeInt}})
	schema.AddHiddenPrimaryKey()
	schema = fixture.CreateTable(1, schema)
	newKey := func(letter string) table.Value { return table.NewString(strings.Repeat(letter, table.HiddenKeyLength)) }
	readPrices := func() []string {
		content, err := os.ReadFile(filepath.Join(fixture.exportOffers(fixture.Countersign().LastHeight, true), offline.RawCSVFileName))
		require.NoError(t, err)
		return strings.Fields(string(content))
	}
	for _, letter := range []string{"a", "b", "c"} {
		fixture.CommitWrites(1, schema, replaytest.NewInsert(schema, table.NewInt(10), newKey(letter)))
	}
	prices := readPrices()
	query := audit.Query{Table: offers, FromHeight: fixture.Store.Height() + 1}
	fixture.CommitWrites(1, schema, replaytest.NewUpdate(schema, table.NewInt(11), newKey("a")), replaytest.NewDelete(schema, newKey("b")))
	expected := readPrices()
	for _, change := range fixture.verifyDocument(fixture.proveChanges(query)).Changes {
		index := slices.Index(prices, *change.OldValues["price"])
		prices = slices.Delete(prices, index, index+1)
		if price := change.Values["price"]; price != nil {
			prices = append(prices, *price)
		}
	}
	require.ElementsMatch(t, expected, prices)
}
