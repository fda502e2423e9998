package vectors_test

import (
	"bytes"
	"encoding/json"
	"math"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/audit"
	"github.com/vinterhall/vinterdb/internal/audit/audittest"
	"github.com/vinterhall/vinterdb/internal/base/cli"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/claim"
	"github.com/vinterhall/vinterdb/proof/confidential"
	"github.com/vinterhall/vinterdb/proof/table"
)

func writeJSONFile(t *testing.T, value any) string {
	encoded, err := json.Marshal(value)
	require.NoError(t, err)
	path := filepath.Join(t.TempDir(), "document.json")
	require.NoError(t, os.WriteFile(path, encoded, 0o600))
	return path
}

func TestVerifiersAgreeOnDisclosures(t *testing.T) {
	verifier := audittest.New(t, audittest.Options{})
	verifier.RecordBids()
	prover, genesisPath := audit.NewProver(verifier.Source), writeJSONFile(t, verifier.Genesis)
	defer prover.Close()
	prove := func(key string) *claim.RowsDocument {
		grant := httpapi.Grant{Scopes: []httpapi.Scope{httpapi.ScopeDisclose}}
		document, err := prover.ProveRows(t.Context(), audit.Query{Table: audittest.BidsTable, Key: []string{key}, Disclose: true, Grant: grant})
		require.NoError(t, err)
		return document
	}
	for key, expectedStatus := range map[string]string{"1": "disclosed", "2": "disclosed", "3": "undisclosed", "4": "invalid"} {
		path := writeJSONFile(t, prove(key))
		actual := parseReport(t, runJavaScriptVerifier(t, genesisPath, path))
		require.EqualValues(t, 1, actual["payloads"].(map[string]any)[expectedStatus])
		requireEqualReports(t, parseReport(t, clustertest.RunCommand(t, "vinterdb-audit", "--genesis", genesisPath, "verify", "--json", path)), actual)
	}
	for expected, edit := range map[string]func(*claim.RowsDocument){
		"wrong key":           func(document *claim.RowsDocument) { document.Disclosures[0].PayloadKey[0] ^= 1 },
		"hash of a disclosed": func(document *claim.RowsDocument) { document.Disclosures[0].Payload[60] ^= 1 },
		"repeated": func(document *claim.RowsDocument) {
			document.Disclosures = append(document.Disclosures, document.Disclosures...)
		},
		"belongs to no row": func(document *claim.RowsDocument) { document.Disclosures = prove("2").Disclosures },
	} {
		document := prove("1")
		edit(document)
		result := runJavaScriptVerifier(t, genesisPath, writeJSONFile(t, document))
		require.Equal(t, cli.ExitCheckFailed, result.ExitCode)
		require.Contains(t, result.Stderr, expected)
	}
}

func TestVerifiersAgreeOnErasuresAndDroppedColumns(t *testing.T) {
	verifier := audittest.New(t, audittest.Options{})
	pastHeight := verifier.RecordBids()
	verifier.EraseBid(1)
	verifier.DropBidTerms()
	prover, genesisPath := audit.NewProver(verifier.Source), writeJSONFile(t, verifier.Genesis)
	defer prover.Close()
	query := audit.Query{Table: audittest.BidsTable, Key: []string{"1"}, Disclose: true, Grant: httpapi.Grant{Scopes: []httpapi.Scope{httpapi.ScopeDisclose}}}
	prove := func(key string, height proof.Height) *claim.RowsDocument {
		query := query
		query.Key, query.Height = []string{key}, height
		document, err := prover.ProveRows(t.Context(), query)
		require.NoError(t, err)
		return document
	}
	runGoVerifier := func(path string, flags ...string) clustertest.CommandResult {
		return clustertest.RunCommand(t, "vinterdb-verify", append(flags, "--genesis", genesisPath, path)...)
	}
	for height, expected := range map[proof.Height]string{pastHeight: "party3 requested to erase the past values of price, terms in the row with (id) = (1)", 0: "values of dropped columns in 1 payload"} {
		path := writeJSONFile(t, prove("1", height))
		require.Contains(t, strings.Join(strings.Fields(runGoVerifier(path).Stdout), " "), expected)
		actual := parseReport(t, runJavaScriptVerifier(t, genesisPath, path))
		require.Equal(t, height == pastHeight, actual["erasure_requests"] != nil)
		requireEqualReports(t, parseReport(t, runGoVerifier(path, "--json")), actual)
	}
	query.FromHeight = 1
	changes, err := prover.ProveChanges(t.Context(), query)
	require.NoError(t, err)
	require.Len(t, changes.Disclosures, 1, "only the current value is left")
	require.Contains(t, runGoVerifier(writeJSONFile(t, changes)).Stdout, "ERASURE: ")
	query.FromHeight = 0

	for expected, edit := range map[string]func(*claim.RowsDocument){
		"table=34": func(document *claim.RowsDocument) {
			request := &document.Erasures.Requests[0]
			request.Encoded = slices.Clone(request.Encoded) // It aliases the store's memory.
			request.Encoded[1] ^= 1
		},
		"another batch": func(document *claim.RowsDocument) { document.Erasures.Requests[0].Batch = document.Batch },
		"no request":    func(document *claim.RowsDocument) { document.Erasures.Requests = []claim.ErasureRequestProof{} },
		"out of order": func(document *claim.RowsDocument) {
			document.Erasures.Requests = append(document.Erasures.Requests, document.Erasures.Requests...)
		},
		"belongs to no row": func(document *claim.RowsDocument) {
			erasures := document.Erasures
			*document = *prove("2", 0)
			document.Erasures = erasures
		},
	} {
		document := prove("1", pastHeight)
		edit(document)
		path := writeJSONFile(t, document)
		for _, result := range []clustertest.CommandResult{runJavaScriptVerifier(t, genesisPath, path), runGoVerifier(path)} {
			require.Equal(t, cli.ExitCheckFailed, result.ExitCode)
			require.Contains(t, result.Stderr, expected)
		}
	}
}

// validationScript prints, for each value and column, 1 if the value fits.
const validationScript = `
import { readFileSync } from 'node:fs';
import { decodeHex, Reader } from './encoding.mjs';
import { decodeSchema, readField } from './table.mjs';
import { fitsColumn } from './value-validation.mjs';
const [schema, ...values] = JSON.parse(readFileSync(0)).map(decodeHex);
for (const encoded of values) {
  const { id, wireType, payload } = readField(new Reader(encoded));
  console.log(decodeSchema(schema).columns.map((column) => Number(fitsColumn({ kind: Number(id % 16n), scale: Number(id / 16n), wireType, payload }, column))).join(''));
}`

func newSchemaOfAllTypes(t *testing.T) *table.Schema {
	schema := &table.Schema{Database: "trade", Name: "types", PrimaryKey: []table.ColumnID{1}}
	types := []table.Type{
		{Kind: table.TypeDecimal, Precision: 3, Scale: 2}, {Kind: table.TypeDecimal, Precision: 25, Scale: 2, Unsigned: true},
		{Kind: table.TypeChar, Length: 2, Collation: table.CollationASCIIBin}, {Kind: table.TypeVarChar, Length: 1, Collation: table.CollationUTF8MB3Bin},
		{Kind: table.TypeText, Length: 255, Collation: table.CollationBin}, {Kind: table.TypeBinary, Length: 2}, {Kind: table.TypeVarBinary, Length: 2},
		{Kind: table.TypeDate}, {Kind: table.TypeTime, Scale: 3}, {Kind: table.TypeDatetime, Scale: 6}, {Kind: table.TypeTimestamp}, {Kind: table.TypeYear},
		{Kind: table.TypeEnum, Members: []string{"a", "b"}}, {Kind: table.TypeSet, Members: []string{"a", "b"}}, {Kind: table.TypeBit, Length: 7}, {Kind: table.TypeJSON},
	}
	for _, kind := range []table.TypeKind{table.TypeTinyInt, table.TypeMediumInt, table.TypeBigInt, table.TypeFloat, table.TypeDouble} {
		types = append(types, table.Type{Kind: kind}, table.Type{Kind: kind, Unsigned: true})
	}
	for index, columnType := range types {
		schema.AddColumn(table.Column{Name: strings.Repeat("c", index+1), Type: columnType, Nullable: index%2 == 1})
	}
	absentParent := &table.ParentName{Database: "trade", Table: "absent", Columns: []string{"id"}}
	schema.ForeignKeys = []table.ForeignKey{{Name: "k", Columns: schema.PrimaryKey, ParentTable: table.AbsentTableID, IsUnvalidated: true, AbsentParent: absentParent}}
	schema.Checks, schema.Policy.Approvers = []table.Check{{Name: "c", Expression: []byte{1}, SQL: "1"}}, []table.PartyID{2}
	require.NoError(t, schema.Finalize())
	return schema
}

func listBoundaryValues() []table.Value {
	values := []table.Value{{}, table.NewFloat64(math.NaN()), table.NewFloat32(float32(math.Inf(1))), table.NewUint(math.MaxUint64)}
	for _, bound := range []int64{0, 3, 127, 255, 999, 1901, 2155, 1 << 23, 1e6, 86400e6, 3020399e6, 1e6 << 32, 62135596800e6, 253402300800e6, math.MaxInt64} {
		for _, number := range []int64{bound - 1, bound, bound + 1, -bound, -bound - 1, -bound - 2} {
			values = append(values, table.NewInt(number), table.NewUint(uint64(number)), table.NewDecimal(number, 2), table.NewDecimal(number, 0).Rescale(2),
				table.NewDecimal(number, 1), table.NewFloat32(float32(number)), table.NewFloat64(float64(number)), table.NewDatetime(number), table.NewTime(number))
		}
	}
	for _, text := range []string{"", "a", "a ", "abc", "é", "😀", "\xff", "\ufeff1", ` "\"[" `, `{"a":1,}`, strings.Repeat("é", 128),
		strings.Repeat("[", 100) + `"[\\"` + strings.Repeat("]", 100), strings.Repeat("[", 101) + strings.Repeat("]", 101)} {
		values = append(values, table.NewString(text))
	}
	return values
}

// Otherwise a writer could attach a payload that one verifier shows and the other calls invalid.
func TestVerifiersAgreeOnTheValuesOfAColumn(t *testing.T) {
	schema, random := newSchemaOfAllTypes(t), rand.New(rand.NewPCG(1, 2))
	inputs := []proof.Bytes{schema.AppendEncoding(nil)}
	var expected strings.Builder
	for _, value := range listBoundaryValues() {
		encoded := value.AppendEncoding(nil)
		otherKind := append([]byte{encoded[0]&0xc3 | byte(random.IntN(16))<<2}, encoded[1:]...)
		for _, input := range [][]byte{encoded, otherKind} {
			reader := canon.NewReader(input)
			decoded := table.ReadValue(&reader)
			for ordinal := range schema.Columns {
				expected.WriteString(map[bool]string{false: "0", true: "1"}[reader.Err() == nil && schema.Columns[ordinal].ValidateValue(decoded) == nil])
			}
			expected.WriteByte('\n')
			inputs = append(inputs, input)
		}
	}
	require.Equal(t, expected.String(), runJavaScript(t, validationScript, inputs))
}

// runJavaScript returns the output of script, which reads inputs from its standard input.
func runJavaScript(t *testing.T, script string, inputs []proof.Bytes) string {
	encoded, err := json.Marshal(inputs)
	require.NoError(t, err)
	command := exec.CommandContext(t.Context(), clustertest.RequireProgram(t, "node"), "--input-type=module", "--eval", script)
	command.Dir, command.Stdin = filepath.Join(clustertest.FindModuleRoot(t), "verifiers", "javascript"), bytes.NewReader(encoded)
	actual, err := command.CombinedOutput()
	require.NoError(t, err, "%s", actual)
	return string(actual)
}

// plaintextScript prints 1 for each plaintext that is valid for the columns with the IDs 2 to 4, and otherwise 0.
const plaintextScript = `
import { readFileSync } from 'node:fs';
import { decodePlaintext } from './confidential.mjs';
import { decodeHex } from './encoding.mjs';
import { decodeSchema } from './table.mjs';
const [schema, ...plaintexts] = JSON.parse(readFileSync(0)).map(decodeHex);
for (const plaintext of plaintexts) console.log(Number(decodePlaintext(plaintext, decodeSchema(schema).columns.slice(1), 5n) !== undefined));`

func TestVerifiersAgreeOnMalformedPlaintexts(t *testing.T) {
	schema, random := &table.Schema{Database: "trade", Name: "bids", PrimaryKey: []table.ColumnID{1}}, rand.New(rand.NewPCG(3, 4))
	for _, column := range []table.Column{{Name: "id"}, {Name: "required"}, {Name: "optional", Nullable: true}, {Name: "filled", Fill: table.NewInt(7)}} {
		column.Type.Kind = table.TypeInt
		schema.AddColumn(column)
	}
	require.NoError(t, schema.Finalize())
	rule, inputs := &table.ConfidentialRule{Columns: []table.ColumnID{2, 3, 4}}, []proof.Bytes{schema.AppendEncoding(nil)}
	for range 4000 {
		entries, entryCount := []byte{}, 0
		for id := 1; id <= 6; id++ {
			if random.IntN(id) < 2 && random.IntN(4) > 0 {
				value := []table.Value{{}, table.NewInt(4150), table.NewInt(-1), table.NewString("a")}[random.IntN(4)]
				entries, entryCount = value.AppendEncoding(append(entries, byte(id))), entryCount+1
			}
		}
		plaintext := slices.Concat([]byte{byte(entryCount)}, entries, make([]byte, random.IntN(3)))
		switch offset := random.IntN(len(plaintext)); random.IntN(6) {
		case 0:
			plaintext[offset] = byte(random.IntN(256))
		case 1:
			plaintext = plaintext[:offset]
		case 2: // The bytes continue a uvarint.
			plaintext = slices.Insert(plaintext, offset, bytes.Repeat([]byte{0x80 | byte(random.IntN(3))}, 1+random.IntN(10))...)
		}
		inputs = append(inputs, plaintext)
	}
	verdicts := strings.Fields(runJavaScript(t, plaintextScript, inputs))
	require.Len(t, verdicts, len(inputs)-1)
	require.Subset(t, verdicts, []string{"0", "1"})
	for index, plaintext := range inputs[1:] {
		err := confidential.DecodePlaintext(make([]table.Value, len(schema.Columns)), schema, rule, 5, plaintext)
		require.Equal(t, err == nil, verdicts[index] == "1", "plaintext %x: %v", []byte(plaintext), err)
	}
}
