package auditor_test

import (
	"bufio"
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/audit"
	"github.com/vinterhall/vinterdb/internal/audit/auditor"
	"github.com/vinterhall/vinterdb/internal/audit/audittest"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/replay/replaytest"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/claim"
	"github.com/vinterhall/vinterdb/proof/offline"
	"github.com/vinterhall/vinterdb/proof/prooftest"
	"github.com/vinterhall/vinterdb/proof/table"
)

// exportDatabase downloads an export, verifies it again offline, and returns its directory.
func (fixture *fixture) exportDatabase(query audit.Query) (string, *offline.Report) {
	t := fixture.t
	options := auditor.ExportOptions{OutputDirectory: filepath.Join(t.TempDir(), "export")}
	expected, err := fixture.client.DownloadDatabaseExport(t.Context(), query, options)
	require.NoError(t, err)
	actual, err := offline.VerifyPath(t.Context(), fixture.Trust, options.OutputDirectory, nil)
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	return options.OutputDirectory, actual
}

// readFiles returns the content of each file below directory whose name ends with suffix.
func readFiles(t testing.TB, directory, suffix string) map[string]string {
	contents, files := map[string]string{}, os.DirFS(directory)
	require.NoError(t, fs.WalkDir(files, ".", func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() || !strings.HasSuffix(path, suffix) {
			return err
		}
		content, err := fs.ReadFile(files, path)
		contents[path] = string(content)
		return err
	}))
	return contents
}

// newTwoTableDispute adds the table notes, with ID 65, to a dispute. Within the query's heights, each table has two changes and offers is altered.
func newTwoTableDispute(t testing.TB) (*fixture, audit.Query) {
	dispute := newDispute(t)
	notes := &table.Schema{Database: "trade", Name: "notes"}
	notes.PrimaryKey = []table.ColumnID{notes.AddColumn(table.Column{Name: "id", Type: table.Type{Kind: table.TypeInt}})}
	notes = dispute.CreateTable(1, notes)
	dispute.CommitWrites(1, notes, replaytest.NewInsert(notes, table.NewInt(1)), replaytest.NewInsert(notes, table.NewInt(2)))
	query, schema := audit.Query{Database: "trade", Height: dispute.Store.Height()}, dispute.GetOffersSchema()
	dispute.CommitWrites(1, notes, replaytest.NewDelete(notes, table.NewInt(1)), replaytest.NewInsert(notes, table.NewInt(3)))
	dispute.CommitWrites(1, schema, replaytest.NewUpdate(schema, audittest.NewOffer(1, 4711, 2222)...), replaytest.NewInsert(schema, audittest.NewOffer(5, 1, 3333)...))
	dispute.AlterOffers(func(schema *table.Schema) { schema.Columns[3].Name = "remark" })
	query.ChangesTo = dispute.Countersign().LastHeight
	return dispute, query
}

func TestDatabaseExportFollowsSchemaChanges(t *testing.T) {
	fixture := newFixture(t)
	schema := audittest.CreateOffers(fixture.Ledger)
	first := audittest.NewOffer(1, 7, 100)
	first[3] = table.NewString("=1+1")
	fixture.CommitWrites(1, schema, replaytest.NewInsert(schema, first...), replaytest.NewInsert(schema, audittest.NewOffer(2, 7, 200)...))
	query := audit.Query{Database: "Trade", Height: fixture.Store.Height()}
	fixture.CommitWrites(2, schema, replaytest.NewUpdate(schema, audittest.NewOffer(2, 7, 250)...))
	schema = fixture.AlterOffers(func(schema *table.Schema) {
		schema.Columns = schema.Columns[:3]
		schema.AddColumn(table.Column{Name: "note", Type: table.Type{Kind: table.TypeInt}, Fill: table.NewInt(9)})
	})
	fixture.CommitWrites(2, schema, replaytest.NewDelete(schema, table.NewInt(2)), replaytest.NewInsert(schema, append(audittest.NewOffer(3, 7, 300)[:3], table.NewInt(4))...))
	fixture.RequireCommitted(fixture.RunCommands(1, txbody.TruncateTable{Table: schema.ID}))
	schema = fixture.GetOffersSchema()
	fixture.CommitWrites(2, schema, replaytest.NewInsert(schema, append(audittest.NewOffer(8, 7, 800)[:3], table.NewInt(5))...))
	fixture.RequireCommitted(fixture.RunCommands(1, txbody.RenameTable{Table: schema.ID, Database: "trade", Name: "../é"}))
	query.ChangesTo = fixture.Countersign().LastHeight

	directory, report := fixture.exportDatabase(query)
	const changesHeader = "ledger_height,ledger_position,ledger_operation,ledger_previous_version,ledger_version,ledger_imported,id,ask,price,note"
	require.Equal(t, map[string]string{
		"offers-64/rows-000.csv":    "ledger_version,ledger_imported,id,ask,price,note\n0,0,1,7,1.00,'=1+1\n1,0,2,7,2.00,\\N\n",
		"offers-64/changes-000.csv": changesHeader + ",note (dropped column 4)\n4,3,write,1,2,0,2,7,2.50,,\\N\n6,5,delete,2,3,,2,,,,\n6,5,write,,4,0,3,7,3.00,4,\n",
		"____-65/changes-000.csv":   changesHeader + "\n8,7,write,,0,0,8,7,8.00,5\n",
	}, readFiles(t, directory, ".csv"))
	var lines []string
	for _, exported := range report.ExportedTables {
		lines = append(lines, fmt.Sprint(exported.Table, " ", exported.FirstHeight, exported.EndHeight, exported.Replaces, exported.RowCount, exported.ChangeCount, len(exported.Definitions)))
	}
	require.Equal(t, []string{"trade.../é 7 0 64 0 1 2", "trade.offers 0 7 0 2 3 2"}, lines)
	require.Contains(t, report.Summary[0], "database trade had exactly 1 table with exactly 2 rows")
}

func TestRawDatabaseExportKeepsTextButNotReservedColumnNames(t *testing.T) {
	fixture := newFixture(t)
	schema := &table.Schema{Database: "trade", Name: "t"}
	textType := table.Type{Kind: table.TypeVarChar, Length: 9, Collation: table.Collation0900AICIV1}
	schema.PrimaryKey = []table.ColumnID{schema.AddColumn(table.Column{Name: "Ledger_Imported", Type: textType})}
	schema = fixture.CreateTable(1, schema)
	fixture.CommitWrites(1, schema, replaytest.NewInsert(schema, table.NewString("=A1")))
	fixture.CommitWrites(1, schema, replaytest.NewDelete(schema, table.NewString("=A1")))
	options := auditor.ExportOptions{OutputDirectory: t.TempDir(), IsRaw: true}
	_, err := fixture.client.DownloadDatabaseExport(t.Context(), audit.Query{Database: "trade", Height: 2, ChangesTo: fixture.Countersign().LastHeight}, options)
	require.NoError(t, err)
	_, err = offline.VerifyPath(t.Context(), fixture.Trust, options.OutputDirectory, nil)
	require.NoError(t, err)
	require.Contains(t, readFiles(t, options.OutputDirectory, ".csv")["t-64/changes-000.raw.csv"], ",ledger_imported,Ledger_Imported (column 1)\n3,2,write,,0,0,=A1\n4,3,delete,0,1,,\n")
}

// The heights select each way in which a prover finds the live versions: from the earlier ones, from the keys and from the later ones.
func TestExportOfAHotRowAtEachAge(t *testing.T) {
	fixture := newFixture(t)
	schema := audittest.CreateOffers(fixture.Ledger)
	fixture.CommitWrites(1, schema, replaytest.NewInsert(schema, audittest.NewOffer(1, 0, 0)...))
	for range 200 {
		fixture.CommitWrites(1, schema, replaytest.NewUpdate(schema, audittest.NewOffer(1, int64(fixture.Store.Height()+1), 0)...))
	}
	fixture.Countersign()
	for _, height := range []proof.Height{10, 100, 200} {
		directory, _ := fixture.exportDatabase(audit.Query{Database: "trade", Height: height})
		require.Contains(t, readFiles(t, directory, ".csv")["offers-64/rows-000.csv"], fmt.Sprintf("note\n%d,0,1,%d,0.00,", height-3, height))
	}
}

func TestDatabaseExportHasAMovedTableOnlyWhileItIsInTheDatabase(t *testing.T) {
	dispute := newDispute(t)
	schema, startHeight := dispute.GetOffersSchema(), dispute.Store.Height()
	dispute.RequireCommitted(dispute.RunCommands(1, txbody.CreateDatabase{Name: "other", Collation: table.CollationBin}))
	dispute.RequireCommitted(dispute.RunCommands(1, txbody.RenameTable{Table: schema.ID, Database: "other", Name: "offers"}))
	moveHeight := dispute.Store.Height()
	schema = dispute.Store.Snapshot().Catalog().GetSchema(schema.ID)
	dispute.CommitWrites(1, schema, replaytest.NewInsert(schema, audittest.NewOffer(5, 1, 100)...))
	lastHeight := dispute.Countersign().LastHeight

	_, report := dispute.exportDatabase(audit.Query{Database: "trade", Height: startHeight, ChangesTo: lastHeight})
	require.Equal(t, moveHeight, report.ExportedTables[0].EndHeight)
	require.Zero(t, *report.ChangeCount)
	directory, report := dispute.exportDatabase(audit.Query{Database: "other", Height: startHeight, ChangesTo: lastHeight})
	require.Equal(t, []uint64{0, 1, 103}, []uint64{*report.RowCount, *report.ChangeCount, report.ExportedTables[0].RowCount})
	require.FileExists(t, filepath.Join(directory, "offers-64", "copies-000.csv"))
	_, report = dispute.exportDatabase(audit.Query{Database: "trade"})
	require.Empty(t, report.ExportedTables)
}

// writeStream returns a stream of versions in any order, whose covers are those of the ascending order.
func (fixture *fixture) writeStream(segment claim.Segment, indexes []proof.VersionIndex) []byte {
	var stream bytes.Buffer
	writer := claim.StreamWriter{Output: &stream, VersionTree: fixture.Store.VersionTree(segment.Table.ID)}
	for position, index := range slices.Sorted(slices.Values(indexes)) {
		version, err := fixture.Store.ReadVersion(segment.Table.ID, indexes[position])
		require.NoError(fixture.t, err)
		require.NoError(fixture.t, writer.WriteVersion(index, version.Encoded))
	}
	require.NoError(fixture.t, writer.Finish(segment.GetSummary().VersionCount))
	return stream.Bytes()
}

func TestMutatedDatabaseExportFails(t *testing.T) {
	t.Parallel()
	dispute, query := newTwoTableDispute(t)
	original, _ := dispute.exportDatabase(query)
	requireFailure := func(expectedError string, mutate func(directory string) error) {
		t.Helper()
		directory := t.TempDir()
		require.NoError(t, os.CopyFS(directory, os.DirFS(original)))
		require.NoError(t, mutate(directory))
		_, err := offline.VerifyPath(t.Context(), dispute.Trust, directory, nil)
		requireRejected(t, err, expectedError)
	}

	// Whole tables and files.
	for expectedError, mutate := range map[string]func(join func(string) string) error{
		"is missing":              func(join func(string) string) error { return os.RemoveAll(join("notes-65")) },
		"notes-66\" is not part":  func(join func(string) string) error { return os.CopyFS(join("notes-66"), os.DirFS(join("notes-65"))) },
		"extra.CSV\" is not part": func(join func(string) string) error { return os.WriteFile(join("extra.CSV"), nil, 0o600) },
		"changes-001.csv\" is not ": func(join func(string) string) error {
			return os.WriteFile(join("notes-65/changes-001.csv"), nil, 0o600)
		},
		"verification failed": func(join func(string) string) error {
			return errors.Join(os.Rename(join("notes-65"), join("swap")), os.Rename(join("offers-64"), join("notes-65")), os.Rename(join("swap"), join("offers-64")))
		},
	} {
		requireFailure(expectedError, func(directory string) error {
			return mutate(func(name string) string { return filepath.Join(directory, name) })
		})
	}
	for name, content := range readFiles(t, original, "") {
		writeContent := func(content string) func(string) error {
			return func(directory string) error {
				return os.WriteFile(filepath.Join(directory, name), []byte(content), 0o600)
			}
		}
		if name == offline.ProofFileName {
			continue
		}
		requireFailure("is missing", func(directory string) error { return os.Remove(filepath.Join(directory, name)) })
		requireFailure("", writeContent(content[:len(content)-1]))
		requireFailure("", writeContent(content+"1"))
		if lines := strings.SplitAfter(content, "\n"); strings.HasSuffix(name, ".csv") {
			for _, edited := range [][]string{
				slices.Concat(lines[:1], lines[2:]), slices.Concat(lines[:2], lines[1:]), slices.Concat(lines[:1], lines[2:3], lines[1:2], lines[3:]),
				slices.Concat(lines[:1], []string{strings.Replace(lines[1], "1", "2", 1)}, lines[2:]),
			} {
				requireFailure("differs from", writeContent(strings.Join(edited, "")))
			}
		}
	}

	// Streams of authentic versions, each with a matching CSV file if it verifies by itself.
	export, err := offline.OpenDatabaseExport(dispute.Trust, original)
	require.NoError(t, err)
	notesRows, notesChanges, offersRows := export.Segments[1], export.Segments[3], export.Segments[0]
	var liveOffers []proof.VersionIndex
	for index := range proof.VersionIndex(106) {
		if index != 101 && index != 102 {
			liveOffers = append(liveOffers, index)
		}
	}
	require.Equal(t, readFiles(t, original, "")["offers-64/rows-000.bin"], string(dispute.writeStream(offersRows, liveOffers)))
	for _, test := range []struct {
		segment       claim.Segment
		indexes       []proof.VersionIndex
		expectedError string
	}{
		{notesRows, []proof.VersionIndex{1}, "a row is missing"},
		{notesRows, []proof.VersionIndex{1, 0}, "a row is altered"},
		{offersRows, slices.Sorted(slices.Values(append(liveOffers, 101))), "a row is missing or superseded"},
		{notesChanges, []proof.VersionIndex{3}, "a change is missing"},
		{notesChanges, []proof.VersionIndex{2}, "a change is missing"},
		{notesChanges, []proof.VersionIndex{3, 2}, "a row is altered"},
		{notesChanges, []proof.VersionIndex{1, 2, 3}, "is outside"},
	} {
		requireFailure(test.expectedError, func(directory string) error {
			var rendering bytes.Buffer
			stream := dispute.writeStream(test.segment, test.indexes)
			_, _ = export.RenderSegment(t.Context(), test.segment, bytes.NewReader(stream), &rendering)
			export.Directory = directory
			return errors.Join(os.WriteFile(export.GetStreamPath(test.segment), stream, 0o600), os.WriteFile(export.GetCSVPath(test.segment), rendering.Bytes(), 0o600))
		})
	}

	// Each member of the document, which includes each table's entry and the catalog's streams.
	edits, err := prooftest.ListEdits([]byte(readFiles(t, original, ".json")[offline.ProofFileName]))
	require.NoError(t, err)
	for description, edited := range edits {
		_, err := offline.VerifyDatabaseExportDocument(dispute.Trust, edited)
		requireRejected(t, err, "", description)
	}
}

func TestDocumentCannotHideOrReorderATable(t *testing.T) {
	dispute, query := newTwoTableDispute(t)
	catalog := claim.Segment{Table: &claim.ExportedTable{ID: 1, Start: proof.TableSummary{VersionCount: 2}}}
	for expectedError, edit := range map[string]func(*claim.DatabaseExportDocument){
		"a table is missing or added": func(document *claim.DatabaseExportDocument) { document.Tables = document.Tables[:1] },
		"has 2 tables, the document 3": func(document *claim.DatabaseExportDocument) {
			document.Tables = append(document.Tables, document.Tables[0])
		},
		"tables[0]":                   func(document *claim.DatabaseExportDocument) { slices.Reverse(document.Tables) },
		"catalog_changes has 0 bytes": func(document *claim.DatabaseExportDocument) { document.CatalogChanges = nil },
		"missing or superseded": func(document *claim.DatabaseExportDocument) {
			document.Tables, document.CatalogRows = document.Tables[:1], dispute.writeStream(catalog, []proof.VersionIndex{0})
		},
	} {
		document, err := dispute.prover.ProveDatabaseExport(t.Context(), query)
		require.NoError(t, err)
		edit(document)
		_, err = document.Verify(dispute.Trust)
		requireRejected(t, err, expectedError)
	}
}

// startInterceptingProver returns a client of the fixture's prover. intercept returns true if it has answered a request for a segment.
func (fixture *fixture) startInterceptingProver(intercept func(segment int, response http.ResponseWriter) bool) *auditor.Client {
	target, err := url.Parse(audittest.StartServer(fixture.t, audit.NewProver(fixture.Source), httpapi.Grant{}))
	require.NoError(fixture.t, err)
	var mutex sync.Mutex
	server := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
		var query audit.Query
		body, _ := io.ReadAll(request.Body)
		mutex.Lock()
		isAnswered := request.URL.Path == audit.PathSegment && json.Unmarshal(body, &query) == nil && intercept(query.Segment, response)
		mutex.Unlock()
		if request.Body = io.NopCloser(bytes.NewReader(body)); !isAnswered {
			httputil.NewSingleHostReverseProxy(target).ServeHTTP(response, request)
		}
	}))
	fixture.t.Cleanup(server.Close)
	return newClient(fixture.t, fixture.Trust, server.URL)
}

func TestDatabaseExportResumesAndRepairsItsSegments(t *testing.T) {
	dispute, query := newTwoTableDispute(t)
	expected, _ := dispute.exportDatabase(query)
	options := auditor.ExportOptions{OutputDirectory: t.TempDir()}
	_, err := dispute.startInterceptingProver(func(segment int, _ http.ResponseWriter) bool { return segment >= 2 }).DownloadDatabaseExport(t.Context(), query, options)
	require.ErrorContains(t, err, "truncated; repeat the command")
	_, err = offline.VerifyPath(t.Context(), dispute.Trust, options.OutputDirectory, nil)
	require.ErrorContains(t, err, "is unfinished")
	for _, other := range []audit.Query{{Database: "trade", Height: query.Height}, {Database: "trade", Height: query.Height - 1, ChangesTo: query.ChangesTo}, {Database: "x"}} {
		_, err = dispute.client.DownloadDatabaseExport(t.Context(), other, options)
		require.ErrorContains(t, err, "unfinished export with other arguments")
		require.False(t, auditor.IsVerificationFailure(err))
	}
	_, err = dispute.client.DownloadDatabaseExport(t.Context(), query, auditor.ExportOptions{OutputDirectory: options.OutputDirectory, IsRaw: true})
	require.ErrorContains(t, err, "unfinished export with other arguments")

	require.NoError(t, os.WriteFile(filepath.Join(options.OutputDirectory, "notes-65", "rows-000.csv"), []byte("torn"), 0o600))
	var requested []int
	_, err = dispute.startInterceptingProver(func(segment int, response http.ResponseWriter) bool {
		isFirst := !slices.Contains(requested, segment)
		if requested = append(requested, segment); isFirst {
			httpapi.WriteError(response, http.StatusServiceUnavailable, audit.ErrUnavailable)
		}
		return isFirst
	}).DownloadDatabaseExport(t.Context(), query, options)
	require.NoError(t, err)
	require.ElementsMatch(t, []int{1, 1, 2, 2, 3, 3}, requested)
	require.Equal(t, readFiles(t, expected, ""), readFiles(t, options.OutputDirectory, ""))
}

func TestExportRetriesAnOutageThatStartsDuringAStream(t *testing.T) {
	dispute, query := newTwoTableDispute(t)
	prover, failureCount := audit.NewProver(dispute.Source), 0
	client := dispute.startInterceptingProver(func(_ int, response http.ResponseWriter) bool {
		if failureCount++; failureCount > 1 {
			return false
		}
		prover.ServeDocument(response, httptest.NewRequest(http.MethodPost, "/", nil), "", func(_ context.Context, output io.Writer) error {
			_, err := output.Write([]byte{0})
			return errors.Join(err, output.(*bufio.Writer).Flush(), archive.ErrUnavailable)
		})
		return true
	})
	_, err := client.DownloadDatabaseExport(t.Context(), query, auditor.ExportOptions{OutputDirectory: t.TempDir()})
	require.NoError(t, err)
}

func TestExportWithANamedPipeIsRejected(t *testing.T) {
	dispute, query := newTwoTableDispute(t)
	databaseDirectory, _ := dispute.exportDatabase(query)
	for original, names := range map[string][]string{
		databaseDirectory:                         {offline.ProofFileName, "notes-65/rows-000.bin", "notes-65/changes-000.csv"},
		dispute.exportOffers(query.Height, false): {offline.VersionsFileName, offline.CSVFileName},
	} {
		for _, name := range names {
			directory := t.TempDir()
			require.NoError(t, os.CopyFS(directory, os.DirFS(original)))
			require.NoError(t, errors.Join(os.Remove(filepath.Join(directory, name)), syscall.Mkfifo(filepath.Join(directory, name), 0o600)))
			_, err := offline.VerifyPath(t.Context(), dispute.Trust, directory, nil)
			requireRejected(t, err, "is not a regular file")
		}
	}
}

func TestLostConnectionIsNoFailedCheck(t *testing.T) {
	dispute, query := newTwoTableDispute(t)
	_, err := dispute.startInterceptingProver(func(_ int, response http.ResponseWriter) bool {
		response.Header().Set("Content-Length", "1000")
		_, _ = response.Write([]byte{0, 0, 1})
		return true
	}).DownloadDatabaseExport(t.Context(), query, auditor.ExportOptions{OutputDirectory: t.TempDir()})
	require.ErrorContains(t, err, "repeat the command")
	require.False(t, auditor.IsVerificationFailure(err), "%v", err)
}

func TestAnotherVerifierCompletesAnExportFromWhichOneOmittedARow(t *testing.T) {
	dispute, query := newTwoTableDispute(t)
	stream := dispute.writeStream(claim.Segment{Table: &claim.ExportedTable{ID: 65, Start: proof.TableSummary{VersionCount: 2}}}, []proof.VersionIndex{0})
	options := auditor.ExportOptions{OutputDirectory: t.TempDir()}
	_, err := dispute.startInterceptingProver(func(segment int, response http.ResponseWriter) bool {
		if segment == 1 {
			_, _ = response.Write(stream)
		}
		return segment == 1
	}).DownloadDatabaseExport(t.Context(), query, options)
	requireRejected(t, err, "a row is missing")
	require.NoDirExists(t, filepath.Join(options.OutputDirectory, "notes-65"))
	_, err = dispute.client.DownloadDatabaseExport(t.Context(), query, options)
	require.NoError(t, err)
}

func TestDatabaseExportRefusesBadQueries(t *testing.T) {
	dispute := newDispute(t)
	download := func(client *auditor.Client, query audit.Query) error {
		_, err := client.DownloadDatabaseExport(t.Context(), query, auditor.ExportOptions{OutputDirectory: t.TempDir()})
		return err
	}
	for expectedError, query := range map[string]audit.Query{
		"does not exist at height=9":     {Database: "absent"},
		"expected only a database":       {},
		"needs the height or time":       {Database: "trade", ChangesTo: 5},
		"changes_to=5 is below":          {Database: "trade", Height: 6, ChangesTo: 5},
		"height=99 is not countersigned": {Database: "trade", Height: 6, ChangesTo: 99},
		"lacks the scope":                {Database: "trade", Disclose: true},
	} {
		require.ErrorContains(t, download(dispute.client, query), expectedError)
	}
	for _, segment := range []int{-1, 1} {
		require.ErrorIs(t, dispute.prover.WriteSegment(t.Context(), audit.Query{Database: "trade", Height: 6, Segment: segment}, io.Discard), audit.ErrInvalidQuery)
	}
	restrictedURL := audittest.StartServer(t, dispute.prover, httpapi.Grant{Tables: []string{"trade.*"}})
	for _, path := range []string{audit.PathDatabase, audit.PathSegment} {
		request, err := http.NewRequestWithContext(t.Context(), http.MethodPost, restrictedURL+path, strings.NewReader(`{"database":"trade","height":6}`))
		require.NoError(t, err)
		response, err := http.DefaultClient.Do(request)
		require.NoError(t, errors.Join(err, response.Body.Close()))
		require.Equal(t, http.StatusForbidden, response.StatusCode)
	}
	document, err := dispute.prover.ProveDatabaseExport(t.Context(), audit.Query{Database: "trade", Height: 5, ChangesTo: 7})
	require.NoError(t, err)
	client := startLyingProver(t, dispute.Trust)(encodeJSON(t, document))
	for _, query := range []audit.Query{{Database: "trade", Height: 5, ChangesTo: 8}, {Database: "trade", Height: 5}, {Database: "trade", Height: 4, ChangesTo: 7}, {Database: "x", Height: 5, ChangesTo: 7}} {
		requireRejected(t, download(client, query), "another question")
	}
}

func TestLargeTableSpansSegments(t *testing.T) {
	t.Parallel()
	const rowCount, batchRowCount = 135_000, 5000
	fixture := newFixture(t)
	schema := &table.Schema{Database: "trade", Name: "large"}
	schema.PrimaryKey = []table.ColumnID{schema.AddColumn(table.Column{Name: "id", Type: table.Type{Kind: table.TypeInt}})}
	schema = fixture.CreateTable(1, schema)
	commitRows := func(newWrite func(*table.Schema, ...table.Value) txbody.Write, step int64) proof.Height {
		for first := int64(0); first < rowCount; first += batchRowCount {
			var writes []txbody.Write
			for id := first; id < first+batchRowCount; id += step {
				writes = append(writes, newWrite(schema, table.NewInt(id)))
			}
			fixture.CommitWrites(1, schema, writes...)
		}
		return fixture.Store.Height()
	}
	emptyHeight, fullHeight, lastHeight := fixture.Store.Height(), commitRows(replaytest.NewInsert, 1), commitRows(replaytest.NewDelete, 10)
	fixture.Countersign()
	for _, test := range []struct {
		query                                  audit.Query
		rowCount, changeCount, streamFileCount int
	}{
		{audit.Query{Height: emptyHeight, ChangesTo: lastHeight}, 0, rowCount * 11 / 10, 3},
		{audit.Query{Height: fullHeight, ChangesTo: lastHeight}, rowCount, rowCount / 10, 3},
		{audit.Query{Height: lastHeight}, rowCount * 9 / 10, 0, 2},
	} {
		test.query.Database = "trade"
		directory, report := fixture.exportDatabase(test.query)
		require.EqualValues(t, test.rowCount, *report.RowCount)
		require.EqualValues(t, test.changeCount, report.ExportedTables[0].ChangeCount)
		require.Len(t, readFiles(t, directory, ".bin"), test.streamFileCount)
	}
}

func TestDatabaseExportKeepsCellsSealedUnlessItDiscloses(t *testing.T) {
	bids := newBidsFixture(t, disclosingGrant)
	fixture := &fixture{Verifier: bids.Verifier, t: t, client: bids.client}
	query := audit.Query{Database: "trade", Height: bids.rewrapHeight, ChangesTo: bids.Store.Height()}
	directory, report := fixture.exportDatabase(query)
	require.Equal(t, offline.PayloadCounts{Undisclosed: 5}, report.Payloads)
	require.NotContains(t, fmt.Sprint(readFiles(t, directory, ".csv")), "43.75")

	query.Disclose = true
	directory, report = fixture.exportDatabase(query)
	require.Equal(t, offline.PayloadCounts{Disclosed: 3, Undisclosed: 1, Invalid: 1}, report.Payloads)
	require.Regexp(t, `(?s)changes-000.csv:.*party2,43.75,"<confidential 1.0>".*rows-000.csv:.*40.25,second`, fmt.Sprint(readFiles(t, directory, ".csv")))
}

func TestVerifierServesShortDocuments(t *testing.T) {
	dispute := newDispute(t)
	dispute.ApplyAction(proof.ConfigAction{AdmitParty: new(prooftest.NewParty(4, 40, 1))})
	dispute.ApplyAction(proof.ConfigAction{RemoveParty: new(proof.PartyID(2))})
	dispute.AppendBatch()
	pinned, err := dispute.Trust.Pin(proof.NewStatementDocument(dispute.History, dispute.Countersign()))
	require.NoError(t, err)
	client := newClient(t, pinned, audittest.StartServer(t, dispute.prover, httpapi.Grant{}))
	client.OmitsTrustedChanges = true

	answer, err := client.FetchRows(t.Context(), newKeyQuery(2, 5))
	require.NoError(t, err)
	require.Contains(t, string(answer.Document), "key_changes_after")
	databaseOptions, tableOptions := auditor.ExportOptions{OutputDirectory: t.TempDir()}, auditor.ExportOptions{OutputDirectory: t.TempDir()}
	_, databaseErr := client.DownloadDatabaseExport(t.Context(), audit.Query{Database: "trade", Height: 5, ChangesTo: 9}, databaseOptions)
	_, tableErr := client.DownloadExport(t.Context(), audit.Query{Table: offers, Height: 5}, tableOptions)
	require.NoError(t, errors.Join(databaseErr, tableErr))
	for _, directory := range []string{databaseOptions.OutputDirectory, tableOptions.OutputDirectory} {
		_, err = offline.VerifyPath(t.Context(), pinned, directory, nil)
		require.NoError(t, err)
		_, err = offline.VerifyPath(t.Context(), dispute.Trust, directory, nil)
		requireRejected(t, err, "omits the key changes")
	}
}

func FuzzOnlyOneSegmentOfChangesVerifies(f *testing.F) {
	bids := audittest.New(f, audittest.Options{})
	query := audit.Query{Database: "trade", Height: bids.RecordBids() - 1, Segment: 1}
	query.ChangesTo = query.Height + 2
	prover := audit.NewProver(bids.Source)
	f.Cleanup(prover.Close)
	document, err := prover.ProveDatabaseExport(f.Context(), query)
	require.NoError(f, err)
	export, err := offline.VerifyDatabaseExportDocument(bids.Trust, encodeJSON(f, document))
	require.NoError(f, err)
	var expected bytes.Buffer
	require.NoError(f, prover.WriteSegment(f.Context(), query, &expected))
	f.Add(expected.Bytes())
	f.Fuzz(func(t *testing.T, stream []byte) {
		_, err := export.RenderSegment(t.Context(), export.Segments[1], bytes.NewReader(stream), io.Discard)
		require.Equal(t, bytes.Equal(expected.Bytes(), stream), err == nil)
		require.True(t, err == nil || offline.IsVerificationFailure(err), "%v", err)
	})
}

func FuzzOnlyOneCatalogVerifies(f *testing.F) {
	dispute, query := newTwoTableDispute(f)
	document, err := dispute.prover.ProveDatabaseExport(f.Context(), query)
	require.NoError(f, err)
	f.Add([]byte(document.CatalogRows), []byte(document.CatalogChanges))
	f.Fuzz(func(t *testing.T, rows, changes []byte) {
		edited := *document
		edited.CatalogRows, edited.CatalogChanges = rows, changes
		_, err := edited.Verify(dispute.Trust)
		require.Equal(t, bytes.Equal(rows, document.CatalogRows) && bytes.Equal(changes, document.CatalogChanges), err == nil)
		require.True(t, err == nil || offline.IsVerificationFailure(err), "%v", err)
	})
}
