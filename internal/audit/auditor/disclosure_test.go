package auditor_test

import (
	"encoding/json"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/audit"
	"github.com/vinterhall/vinterdb/internal/audit/auditor"
	"github.com/vinterhall/vinterdb/internal/audit/audittest"
	"github.com/vinterhall/vinterdb/internal/network/apiclient"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/claim"
	"github.com/vinterhall/vinterdb/proof/offline"
)

var disclosingGrant = httpapi.Grant{Scopes: []httpapi.Scope{httpapi.ScopeDisclose}}

type bidsFixture struct {
	*audittest.Verifier
	rewrapHeight proof.Height
	prover       *audit.Prover
	client       *auditor.Client
}

func newBidsFixture(t *testing.T, grant httpapi.Grant) (fixture bidsFixture) {
	fixture.Verifier = audittest.New(t, audittest.Options{})
	fixture.rewrapHeight = fixture.RecordBids()
	fixture.prover = audit.NewProver(fixture.Source)
	var err error
	fixture.client, err = auditor.NewClient(fixture.Trust, apiclient.Options{URL: audittest.StartServer(t, fixture.prover, grant), Token: "token"})
	require.NoError(t, err)
	return fixture
}

// listPrices shows a sealed value as "?".
func listPrices(rows ...offline.Values) (prices []string) {
	for _, row := range rows {
		if price := *row["price"]; strings.HasPrefix(price, "<confidential ") {
			prices = append(prices, "?")
		} else {
			prices = append(prices, price)
		}
	}
	return prices
}

func TestProofsNeedNoKeyAndDisclosureNeedsItsScope(t *testing.T) {
	fixture := newBidsFixture(t, httpapi.Grant{Scopes: []httpapi.Scope{httpapi.ScopeAudit}})
	query := audit.Query{Table: audittest.BidsTable, From: []string{"1"}}
	answer, err := fixture.client.FetchRows(t.Context(), query)
	require.NoError(t, err)
	require.Equal(t, []string{"id", "seller", "buyer", "price", "terms"}, answer.Report.Columns)
	require.Equal(t, []string{"?", "?", "?", "?"}, listPrices(answer.Report.Rows...))
	require.Equal(t, offline.PayloadCounts{Undisclosed: 4}, answer.Report.Payloads)
	require.NotContains(t, string(answer.Document), "disclosures")

	query.Disclose = true
	_, err = fixture.client.FetchRows(t.Context(), query)
	require.ErrorContains(t, err, "lacks the scope")
	_, err = fixture.client.FetchChanges(t.Context(), audit.Query{Table: audittest.BidsTable, FromHeight: 1, Disclose: true})
	require.ErrorContains(t, err, "lacks the scope")
	_, err = fixture.client.DownloadExport(t.Context(), audit.Query{Table: audittest.BidsTable, Disclose: true}, auditor.ExportOptions{OutputDirectory: t.TempDir()})
	require.ErrorContains(t, err, "lacks the scope")
}

func TestDisclosureOpensExactlyTheReportedVersionsThatThePartyCanRead(t *testing.T) {
	fixture := newBidsFixture(t, disclosingGrant)
	answer, err := fixture.client.FetchRows(t.Context(), audit.Query{Table: audittest.BidsTable, From: []string{"1"}, Disclose: true})
	require.NoError(t, err)
	require.Equal(t, []string{"43.75", "77.77", "?", "?"}, listPrices(answer.Report.Rows...))
	require.Equal(t, audittest.LongTerms, *answer.Report.Rows[1]["terms"])
	require.Equal(t, offline.PayloadCounts{Disclosed: 2, Undisclosed: 1, Invalid: 1}, answer.Report.Payloads)

	earlier := audit.Query{Table: audittest.BidsTable, Key: []string{"1"}, Height: fixture.rewrapHeight, Disclose: true, Grant: disclosingGrant}
	document, err := fixture.prover.ProveRows(t.Context(), earlier)
	require.NoError(t, err)
	require.Len(t, document.Disclosures, 1, "the successor in the proof must stay closed")

	answer, err = fixture.client.FetchChanges(t.Context(), audit.Query{Table: audittest.BidsTable, Key: []string{"1"}, FromHeight: 1, Disclose: true})
	require.NoError(t, err)
	var rows []offline.Values
	for _, change := range answer.Report.Changes {
		rows = append(rows, change.Values)
	}
	require.Equal(t, []string{"?", "40.25", "40.25", "43.75"}, listPrices(rows...))

	bundle, err := fixture.prover.BuildBundle(t.Context(), fixture.Trust, earlier, true)
	require.NoError(t, err)
	report, err := offline.VerifyDocument(fixture.Trust, bundle)
	require.NoError(t, err)
	require.Contains(t, report.Narrative.Earlier[2], `changed buyer from "party3" to "party2" in the row`)
	require.Contains(t, report.Narrative.Later[0], "changed price from 40.25 to 43.75")
	require.Equal(t, offline.PayloadCounts{Disclosed: 2, Undisclosed: 1}, report.Payloads)
	require.NotContains(t, strings.Split(string(bundle), "<script")[0], "_cell_")
}

func TestEditedDisclosureIsRejected(t *testing.T) {
	fixture := newBidsFixture(t, disclosingGrant)
	prove := func(from, to string) *claim.RowsDocument {
		document, err := fixture.prover.ProveRows(t.Context(), audit.Query{Table: audittest.BidsTable, From: []string{from}, To: []string{to}, Disclose: true, Grant: disclosingGrant})
		require.NoError(t, err)
		return document
	}
	for expected, edit := range map[string]func(*claim.RowsDocument){
		"wrong key":       func(document *claim.RowsDocument) { document.Disclosures[0].PayloadKey[0] ^= 1 },
		"another length":  func(document *claim.RowsDocument) { document.Disclosures[0].PayloadKey = nil },
		"another payload": func(document *claim.RowsDocument) { document.Disclosures[0].Payload[60] ^= 1 },
		"ascending order": func(document *claim.RowsDocument) { slices.Reverse(document.Disclosures) },
		"belongs to no row": func(document *claim.RowsDocument) {
			document.Disclosures = append(document.Disclosures, prove("4", "4").Disclosures...)
		},
	} {
		document := prove("1", "2")
		edit(document)
		encoded, err := json.Marshal(document)
		require.NoError(t, err)
		_, err = offline.VerifyDocument(fixture.Trust, encoded)
		require.ErrorIs(t, err, proof.ErrInvalid)
		require.ErrorContains(t, err, expected)
	}
}

func TestExportDisclosesWithinItsStream(t *testing.T) {
	fixture, directory := newBidsFixture(t, disclosingGrant), t.TempDir()
	report, err := fixture.client.DownloadExport(t.Context(), audit.Query{Table: audittest.BidsTable, Disclose: true}, auditor.ExportOptions{OutputDirectory: directory})
	require.NoError(t, err)
	require.Equal(t, offline.PayloadCounts{Disclosed: 2, Undisclosed: 1, Invalid: 1}, report.Payloads)
	rows, err := os.ReadFile(filepath.Join(directory, offline.CSVFileName))
	require.NoError(t, err)
	require.Contains(t, string(rows), "1,party3,party2,43.75,\"<confidential 1.0>\"\n")
	require.Regexp(t, `3,party3,party3,<confidential \d+\.0>,<confidential \d+\.0>\n`, string(rows))

	path := filepath.Join(directory, offline.VersionsFileName)
	stream, err := os.ReadFile(path)
	require.NoError(t, err)
	_, err = offline.VerifyPath(t.Context(), fixture.Trust, directory, nil)
	require.NoError(t, err)
	for offset := 0; offset < len(stream); offset += 1 + min(offset, len(stream)-offset)/50 {
		damaged := slices.Clone(stream)
		damaged[offset] ^= 1
		require.NoError(t, os.WriteFile(path, damaged, 0o600))
		_, err = offline.VerifyPath(t.Context(), fixture.Trust, directory, nil)
		require.True(t, offline.IsVerificationFailure(err), "offset=%d: %v", offset, err)
	}
}
