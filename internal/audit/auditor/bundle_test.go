package auditor

import (
	"bytes"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/audit"
	"github.com/vinterhall/vinterdb/internal/audit/audittest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/claim"
)

var disputedOffers = audit.Query{Table: audittest.OffersTable, Index: "by_ask", Key: []string{"4711"}, Height: 5}

func startDisputeProver(t testing.TB) (*audittest.Verifier, *audit.Prover) {
	verifier := audittest.New(t, audittest.Options{})
	verifier.RecordDispute()
	prover := audit.NewProver(verifier.Source)
	t.Cleanup(prover.Close)
	return verifier, prover
}

// readStoredBundle returns a bundle of format version 1. It must stay valid; never regenerate it.
func readStoredBundle(t testing.TB) (*proof.Trust, []byte) {
	_, trust, err := LoadTrust("testdata/genesis.json", "")
	require.NoError(t, err)
	content, err := os.ReadFile("testdata/bundle.html")
	require.NoError(t, err)
	return trust, content
}

func TestBundleListsRowsAndTheirLaterChanges(t *testing.T) {
	verifier, prover := startDisputeProver(t)
	for includesChanges, expected := range map[bool][]string{false: nil, true: {"party2 update", "party3 delete"}} {
		content, err := BuildBundle(t.Context(), prover, verifier.Trust, disputedOffers, includesChanges)
		require.NoError(t, err)
		report, err := VerifyDocument(verifier.Trust, content)
		require.NoError(t, err)
		require.Len(t, report.Rows, 3)
		var actual []string
		for _, change := range report.Changes {
			actual = append(actual, change.Party+" "+string(change.Operation))
		}
		require.Equal(t, expected, actual)
	}
}

func TestStoredBundleVerifiesUnlessEdited(t *testing.T) {
	trust, content := readStoredBundle(t)
	_, err := VerifyDocument(trust, content)
	require.NoError(t, err)
	offset := 0
	for line := range bytes.Lines(content) {
		before, after, flipped := content[:offset], content[offset+len(line):], bytes.Clone(line)
		flipped[len(line)/2] ^= 1
		for _, replacement := range [][]byte{nil, flipped, slices.Concat(line, line)} {
			_, err := VerifyDocument(trust, slices.Concat(before, replacement, after))
			require.True(t, IsVerificationFailure(err), "edit at offset=%d: %v", offset, err)
		}
		offset += len(line)
	}
}

func TestBundleRejectsAuthenticChangesOfAnotherQuestion(t *testing.T) {
	verifier, prover := startDisputeProver(t)
	other := verifier.GetOffersSchema().Clone()
	other.ID, other.Name = 0, "other"
	verifier.CreateTable(1, other)
	verifier.Countersign()
	rows, err := prover.ProveRows(t.Context(), disputedOffers)
	require.NoError(t, err)
	document := bundleDocument{Envelope: proof.NewEnvelope(TypeBundle, verifier.Trust.NetworkID()), Rows: *rows}
	require.NoError(t, document.addChanges(t.Context(), prover, verifier.Trust, audittest.OffersTable))

	// Each forgery would hide that offer 2, the first row, changed at height 6.
	remaining := document.Changes[1:]
	for name, query := range map[string]audit.Query{
		"later start":   {Table: audittest.OffersTable, Key: []string{"2"}, FromHeight: 7},
		"another key":   {Table: audittest.OffersTable, Key: []string{"100"}, FromHeight: 6},
		"another table": {Table: "trade.other", Key: []string{"2"}, FromHeight: 6},
	} {
		substitute, err := prover.ProveChanges(t.Context(), query)
		require.NoError(t, err, name)
		document.Changes = append([]claim.ChangesDocument{*substitute}, remaining...)
		_, err = describeBundle(verifier.Trust, &document)
		require.ErrorContains(t, err, "changes[0] does not cover", name)
	}
	document.Changes = remaining
	_, err = describeBundle(verifier.Trust, &document)
	require.ErrorContains(t, err, "expected the changes of 3 rows, actual 2")
}

func FuzzVerifyBundle(f *testing.F) {
	trust, expected := readStoredBundle(f)
	f.Add(expected)
	f.Fuzz(func(t *testing.T, content []byte) {
		if _, err := verifyBundle(trust, content); err == nil {
			require.Equal(t, expected, content)
		}
	})
}
