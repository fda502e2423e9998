package offline_test

import (
	"bytes"
	"encoding/binary"
	"errors"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"unicode/utf16"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/offline"
)

// The files in testdata were built by the release with format version 1, and
// cannot be regenerated. Their ledger is that of audittest.RecordDispute, followed by:
//
//	height 10  price is dropped, and added again with the fill value 0.01
//	height 12  a rewrite ends
//	height 13  offers is truncated
//	height 16  offers is dropped, and another table takes its name
func readStoredDocument(t testing.TB, name string) (*proof.Trust, []byte) {
	_, trust, trustErr := offline.LoadTrust("../testdata/genesis.json", "")
	content, readErr := os.ReadFile(filepath.Join("testdata", name))
	require.NoError(t, errors.Join(trustErr, readErr))
	return trust, content
}

func describeDocument(t *testing.T, trust *proof.Trust, content []byte) string {
	report, err := offline.VerifyDocument(trust, content)
	require.NoError(t, err)
	var text strings.Builder
	require.NoError(t, report.WriteText(&text))
	return text.String()
}

func TestVersion1DocumentsAreDescribedByWhatTheyProve(t *testing.T) {
	for name, test := range map[string]struct{ expected, unproven []string }{
		"v1-bundle.html":                  {[]string{"received exactly 2 changes", "30.00", "matches its proofs", "not consent"}, []string{"INCOMPLETE"}},
		"v1-bundle-replaced-table.html":   {[]string{"at least 4 changes", "INCOMPLETE", "Disregard its later changes"}, []string{"0.01 ", "matches its proofs"}},
		"v1-changes-replaced-column.json": {[]string{"at least 2 changes", "Up to height 10 it shows neither", "#2"}, []string{"0.01 ", "exactly"}},
		"v1-changes-moved-name.json":      {[]string{"the table with ID 67, then named trade.offers", "which table had that name"}, []string{"no change"}},
	} {
		trust, content := readStoredDocument(t, name)
		text := describeDocument(t, trust, content)
		for _, expected := range test.expected {
			require.Contains(t, text, expected, name)
		}
		for _, unproven := range test.unproven {
			require.NotContains(t, text, unproven, name)
		}
	}
}

// The bundle has the rendering of version 2, which omits an update between two swaps of table names.
func TestVersion2BundleIsDescribedByWhatItProves(t *testing.T) {
	_, trust, err := offline.LoadTrust("testdata/v2-bundle-genesis.json", "")
	require.NoError(t, err)
	report, err := offline.VerifyPath(t.Context(), trust, "testdata/v2-bundle-two-swaps.html", nil)
	require.NoError(t, err)
	require.True(t, report.IsIncomplete)
	require.Contains(t, strings.Join(report.Narrative.Later, " "), "changed c2 from 100 to 1")
	require.NotContains(t, strings.Join(report.Summary, " "), "matches its proofs")
}

func TestVersion1BundleWarnsOfImposedKey(t *testing.T) {
	_, trust, err := offline.LoadTrust("testdata/v1-bundle-imposed-key-genesis.json", "")
	require.NoError(t, err)
	_, content := readStoredDocument(t, "v1-bundle-imposed-key.html")
	require.Contains(t, describeDocument(t, trust, content), "WARNING: a quorum replaced the administration key of party party3")
}

func TestDistinctValuesHaveDistinctCells(t *testing.T) {
	report := offline.Report{Columns: []string{"c"}, Rows: []offline.Values{{"c": nil}}}
	for _, text := range []string{"NULL", `"NULL"`, "\n", `\n`, "a", "a "} {
		report.Rows = append(report.Rows, offline.Values{"c": &text})
	}
	var output strings.Builder
	require.NoError(t, report.WriteText(&output))
	require.Equal(t, []string{"", "c", "NULL", `"NULL"`, `"\"NULL\""`, `"\n"`, `"\\n"`, "a", `"a "`, ""}, strings.Split(output.String(), "\n"))
}

func TestVersion1BundleVerifiesWithTheQuotingOfAnyToolchain(t *testing.T) {
	trust, content := readStoredDocument(t, "v1-bundle-unicode-key.html")
	require.Contains(t, string(content), `\u20c1\u00ad`)
	withUnicode17 := bytes.Replace(content, []byte(`\u20c1`), []byte("\u20c1"), 1)
	require.Equal(t, describeDocument(t, trust, content), describeDocument(t, trust, withUnicode17))
	for escape, replacement := range map[string]string{`\u00ad`: "\u00ad", `\u20c1`: "\u20c2"} {
		_, err := offline.VerifyDocument(trust, bytes.Replace(content, []byte(escape), []byte(replacement), 1))
		require.ErrorContains(t, err, "the report was edited")
	}
}

func TestEveryEditedLineOfBundleFails(t *testing.T) {
	trust, content := readStoredDocument(t, "v1-bundle.html")
	offset := 0
	for line := range bytes.Lines(content) {
		before, after, flipped := content[:offset], content[offset+len(line):], bytes.Clone(line)
		flipped[len(line)/2] ^= 1
		for _, replacement := range [][]byte{nil, flipped, slices.Concat(line, line)} {
			_, err := offline.VerifyDocument(trust, slices.Concat(before, replacement, after))
			require.True(t, offline.IsVerificationFailure(err), "edit at offset=%d: %v", offset, err)
		}
		offset += len(line)
	}
}

func FuzzVerifyBundle(f *testing.F) {
	trust, expected := readStoredDocument(f, "v1-bundle.html")
	expectedReport, _, _ := strings.Cut(string(expected), "<script")
	f.Add(expected)
	f.Fuzz(func(t *testing.T, content []byte) {
		if report, err := offline.VerifyDocument(trust, content); err == nil && report.Type == offline.TypeBundle {
			actualReport, _, _ := strings.Cut(strings.ReplaceAll(string(content), "\r\n", "\n"), "<script")
			require.Equal(t, expectedReport, actualReport)
		}
	})
}

func TestReencodedDocumentIsNoForgery(t *testing.T) {
	encodeUnits := func(order binary.ByteOrder, units any) []byte {
		encoded, err := binary.Append(nil, order, units)
		require.NoError(t, err)
		return encoded
	}
	for _, name := range []string{"v1-bundle-unicode-key.html", "v1-changes-moved-name.json"} {
		trust, content := readStoredDocument(t, name)
		verifyFile := func(encoded []byte) error {
			path := filepath.Join(t.TempDir(), name)
			require.NoError(t, os.WriteFile(path, encoded, 0o600))
			_, err := offline.VerifyPath(t.Context(), trust, path, nil)
			return err
		}
		characters := []rune("\ufeff" + strings.ReplaceAll(string(content), "\n", "\r\n"))
		require.NoError(t, verifyFile([]byte(string(characters))))
		for _, order := range []binary.ByteOrder{binary.LittleEndian, binary.BigEndian} {
			require.NoError(t, verifyFile(encodeUnits(order, utf16.Encode(characters))))
			for _, unsupported := range []any{utf16.Encode(characters[1:]), characters, characters[1:]} {
				err := verifyFile(encodeUnits(order, unsupported))
				require.ErrorContains(t, err, "save it as UTF-8")
				require.False(t, offline.IsVerificationFailure(err))
			}
		}
	}
}

func TestPackageImportsOnlyProofPackagesAndTheStandardLibrary(t *testing.T) {
	output, err := exec.CommandContext(t.Context(), "go", "list", "-deps", "-f", "{{if not .Standard}}{{.ImportPath}}{{end}}").Output()
	require.NoError(t, err)
	require.Contains(t, string(output), "proof/claim")
	for path := range strings.FieldsSeq(string(output)) {
		require.True(t, strings.HasPrefix(path, "github.com/vinterhall/vinterdb/proof"), path)
	}
}
