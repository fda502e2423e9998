package importer

import (
	"bytes"
	"fmt"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/text/encoding/unicode"

	"github.com/vinterhall/vinterdb/internal/base/cli"
	"github.com/vinterhall/vinterdb/internal/base/delimited"
	"github.com/vinterhall/vinterdb/internal/sql/ddl"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/proof/table"
)

const (
	pricesColumns = "code VARCHAR(9) PRIMARY KEY, unit_price DECIMAL(12,2) NOT NULL, quantity INT, day DATE, note TEXT"
	pricesHeader  = "code,unit_price,quantity,day,note\n"
	pricesRows    = "björk,41.50,1200,2027-01-08,\"dry, planed\"\npine,-1234.75,,2027-02-23,\n"
	pricesFile    = pricesHeader + pricesRows
)

func TestSpellingsGiveTheSameRows(t *testing.T) {
	utf16, err := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(pricesFile)
	require.NoError(t, err)
	f := newFixture(t, pricesColumns)
	for name, test := range map[string]struct {
		content string
		options Options
	}{
		"clean":           {content: pricesFile},
		"byte order mark": {content: "\ufeff" + strings.ReplaceAll(pricesFile, "\n", "\r\n")},
		"UTF-16":          {content: utf16},
		"title":           {content: "Note\nPrices; January,,,,\n\n" + pricesFile},
		"blank rows":      {content: pricesHeader + "\n  \n" + pricesRows + ",,,,\n\n"},
		"Swedish":         {content: "sep=;\rCode;Unit Price;QUANTITY;Day ;Note;\rbjörk;41,5;1\u00a0200;2027-01-08;dry, planed;\rpine;−1\u00a0234,75;;2027-02-23;;"},
		"German":          {content: "code;unit_price;quantity;day;note\nbjörk;41,500;1.200;08.01.2027;dry, planed\npine;1.234,75-;;23.02.2027;\n"},
		"American":        {content: pricesHeader + "björk,4.15E+01,\"1,200\",1/8/2027 0:00,\"dry, planed\"\npine,\"(1,234.75)\",,2/23/2027,\n"},
		"tabs, reversed":  {content: "other\tnote\tday\tquantity\tunit_price\tcode\nx\tdry, planed\t8 Jan 2027\t1200.0\t41.5\tbjörk\ny\t\\N\t20270223\tNULL\t-1234.75\tpine\n"},
		"padded":          {content: "code, unit_price, quantity, day, note\nbjörk , 41.5, 1200, 2027/1/8, \"dry, planed\"\npine, -1234.75, , 2027/2/23, \n"},
		"all quoted":      {content: `"code","unit_price","quantity","day","note"` + "\n" + `"björk","41.5","1200","Jan 8, 2027","dry, planed"` + "\n" + `"pine","-1234.75","","2027-02-23",""`},
		"no header":       {pricesRows, Options{Columns: []string{"code", "unit_price", "quantity", "day", "note"}}},
		"mapping":         {"code,Pris (kr),quantity,day,note\n" + pricesRows, Options{Mapping: map[string]string{"pris (kr)": "unit_price"}}},
		"footer":          {pricesFile + "Total,5,,,\n\"unclosed", Options{LastLine: 3}},
	} {
		f.execute("DELETE FROM t")
		_, err := f.importFile(test.content, test.options)
		require.NoError(t, err, name)
		require.Equal(t, "björk 41.50 1200 2027-01-08 dry, planed,pine -1234.75 - 2027-02-23 -", f.queryText("SELECT * FROM t ORDER BY code"), name)
	}
}

func TestInvalidFilesNameTheCause(t *testing.T) {
	f := newFixture(t, pricesColumns)
	for content, expected := range map[string]string{
		"\n":                                                 "the file is empty",
		"PK\x03\x04\x00\x00\xff":                             "is not UTF-8 text",
		pricesRows:                                           "no header",
		"code,note\n":                                        `\["unit_price"\] are missing`,
		"code,unit_price,Unit Price\n":                       `columns 2 and 3 both name "unit_price"`,
		"code,unit_price,quantiy\n":                          `column 3: the table has no column "quantiy".*--map "quantiy=quantity"`,
		"code,unit_price,\na,1,2\n":                          "line 2, column 3.*without a name",
		"code;unit_price\na;1.200\n":                         `line 2, column 2 \("unit_price"\): "1.200".*--decimal-mark`,
		"code,unit_price\na,\"1,200\"\n":                     "--decimal-mark",
		pricesHeader + "a,1,,1/2/2027,\n":                    "line 2, column 4.*--date-order",
		pricesFile + "a,\"1,5\",,,\n":                        `line 4, column 2.*decimal mark "\."`,
		pricesFile + "a,1,5,1,,\n":                           "line 4: expected 5 fields, actual 6",
		pricesHeader + "a,1,1.000,,\nb,1,12.000,,\n":         `line 2, column 3.*--decimal-mark`,
		pricesHeader + "a,1,,1/31/2027,\nb,1,,03.04.2027,\n": "line 3, column 4.*--date-order",
		pricesHeader + "a,1,,03.04.2027,\nb,1,,1/31/2027,\n": "line 2, column 4.*--date-order",
		pricesHeader + "a,1,,,\"big\nb,1,,,\nc,1,,,4\"\n":    "joins lines 2 to 4.*--multiline",
		"code;quantity;unit_price\na;1.;1,250\n":             "line 2, column 3.*--decimal-mark",
		pricesFile + "a,1":                                   "line 4: expected 5 fields, actual 2",
		pricesFile + "a,,x,,\nb,1,,,\"\n":                    "(?s)line 4, column 2.*NOT NULL.*line 4, column 3.*not a number.*line 5, column 5: the closing quote",
		pricesFile + "bj\xf6rk,1,,,\n":                       "line 4, column 1.*not UTF-8",
		pricesFile + "PINE,1,,,\n":                           `line 4 has the same \["code"\] as line 3`,
		pricesFile + "Total,-1193.25,,,\n":                   "line 4 looks like a totals row.*--last-line 3",
		pricesFile + pricesFile:                              "line 4 repeats the column names",
		pricesHeader + "a,1,,13/2/2027,\nb,1,,2/13/2027,\n":  "line 3, column 4.*order dmy",
		pricesHeader + strings.Repeat("a,x,,,\n", 50):        "stopped checking after line 21",
	} {
		_, err := f.importFile(content, Options{})
		require.Regexp(t, expected, err)
		require.Equal(t, "0", f.queryText("SELECT COUNT(*) FROM t"), expected)
	}
}

func TestPlausibleReadingsAreImported(t *testing.T) {
	f := newFixture(t, "rate DECIMAL(6,3), note TEXT")
	for _, test := range []struct {
		rows, expected string
		options        Options
	}{
		{rows: "1.200,x", expected: "1.200 x"},
		{rows: "1,\"two\nlines\"", expected: "1.000 two\nlines"},
		{rows: "1,\"a\n2,b\"", expected: "1.000 a\n2,b", options: Options{AllowsMultiline: true}},
	} {
		f.execute("DELETE FROM t")
		_, err := f.importFile("rate,note\n"+test.rows, test.options)
		require.NoError(t, err, test.rows)
		require.Equal(t, test.expected, f.queryText("SELECT * FROM t"))
	}
}

func TestAmbiguousSeparatorIsRefused(t *testing.T) {
	f, columns := newFixture(t, "product TEXT, price DECIMAL(6,2)"), []string{"product", "price"}
	for _, content := range []string{"birch;41,50\n", "birch\t41,50\n"} {
		_, err := f.importFile(content, Options{Columns: columns})
		require.ErrorContains(t, err, "pass --separator")
	}
	f.requireImport("birch;41,50\n", Options{Columns: columns, Separator: ";"}, 1, 0)
	require.Equal(t, "birch 41.50", f.queryText("SELECT * FROM t"))
}

func TestEmptyEnumMemberIsStored(t *testing.T) {
	f := newFixture(t, "n INT, inspection ENUM('','passed'), status ENUM('','open') NOT NULL DEFAULT 'open'")
	f.requireImport("n,inspection,status\n1,\"\",\"\"\n2,,\n", Options{}, 2, 0)
	require.Equal(t, "[] [],- [open]", f.queryText("SELECT CONCAT('[', inspection, ']'), CONCAT('[', status, ']') FROM t ORDER BY n"))
}

func TestNotationAppliesAcrossBatches(t *testing.T) {
	f := newFixture(t, "day DATE, amount DECIMAL(4,3)")
	ambiguousRows := strings.Repeat("1/2/2027;1,500\n", batchBytes/20)
	_, err := f.importFile("day;amount\n13/2/2027;0,5\n"+ambiguousRows+"2/13/2027;1", Options{})
	require.ErrorContains(t, err, `"2/13/2027" is not a valid date in the order dmy`)
	_, err = f.importFile("day;amount\n"+ambiguousRows+"2/13/2027;0.5", Options{})
	require.ErrorContains(t, err, `line 2, column 2 ("amount"): "1,500" is out of range`)
	_, err = f.importFile("day;amount\n"+strings.Repeat("x;1\n", batchCount*batchBytes), Options{})
	require.ErrorContains(t, err, "stopped checking after line 21")
}

func TestFileChangedAfterValidationIsRefused(t *testing.T) {
	schema, err := ddl.ParseColumnsAndKeys("CREATE TABLE t (n INT) COLLATE utf8mb4_0900_ai_ci")
	require.NoError(t, err)
	content, path := "n\n"+strings.Repeat("4150\n", 60_000), filepath.Join(t.TempDir(), "rows.csv")
	for _, changed := range []string{content[:len(content)-3], content[:len(content)-2] + "1\n"} {
		require.NoError(t, os.WriteFile(path, []byte(content), 0o600))
		file, err := os.Open(path)
		require.NoError(t, err)
		t.Cleanup(func() { file.Close() })
		rows, err := openSource(io.NewSectionReader(file, 0, int64(len(content))), &target{schema: schema}, Options{Progress: cli.NewProgress(io.Discard)}, &Report{})
		require.NoError(t, err)
		require.NoError(t, rows.validateRows(t.Context()))
		require.NoError(t, os.WriteFile(path, []byte(changed), 0o600))
		require.ErrorContains(t, rows.scanRecords(t.Context(), func(_ int, fields []delimited.Field) error {
			require.Equal(t, "4150", fields[0].Text)
			return nil
		}), "the file changed during the import")
	}
}

func parseColumn(t testing.TB, definition string) *table.Column {
	schema, err := ddl.ParseColumnsAndKeys("CREATE TABLE t (c " + definition + ") COLLATE utf8mb4_0900_ai_ci")
	require.NoError(t, err)
	return &schema.Columns[0]
}

func convertToLiteral(column *table.Column, text string) (string, error) {
	value, err := (&source{target: &target{timeZone: time.FixedZone("", 3600)}}).convertField(column, delimited.Field{Text: text})
	if err != nil {
		return "", err
	}
	return string(appendLiteral(nil, column, value)), nil
}

func TestValues(t *testing.T) {
	// An expectation that starts with "!" is part of an error.
	for definition, cases := range map[string]map[string]string{
		"BIGINT": {
			"1'234'567": "1234567", "1.234.567": "1234567", "+7": "7", "1e3": "1000", "1.23456789012E+11": "123456789012",
			"7.31235E+12": "!lost digits", "1.5": "!more decimals", "12,34,56": "!not a number", "9223372036854775808": "!out of range",
			"5 kg": "!not a number", "#N/A": "!not a number", "-": "!not a number", "()": "!not a number",
			"120,-": "!ends with a dash", "1.200,-": "!ends with a dash", "1'200.−": "!ends with a dash", "120-": "-120", "2.": "2",
		},
		"DECIMAL(7,3)":           {"0,125": "0.125", "1234,567": "1234.567", ".5": "0.500", "1.5" + strings.Repeat("0", 90): "1.500", "0.0005": "!more decimals", "5%": "!not a number"},
		"DOUBLE":                 {"1,5E-300": "1.5e-300", "NaN": "!not a number"},
		"BOOLEAN":                {"TRUE": "1", " no ": "0", "1": "1", "maybe": "!not a number"},
		"ENUM('a','b''s')":       {" B'S ": "'b''s'", "c": "!enum('a'"},
		"ENUM('','a') NOT NULL":  {"": "''"},
		"VARBINARY(2)":           {"0x00Ff": "X'00ff'", "00ff": "!0x", "0x000000": "!too long"},
		"JSON":                   {`{"a": "\\"}`: `'{"a": "\\\\"}'`, "{": "!JSON"},
		"VARCHAR(9) NOT NULL":    {"": "''", " 007": "' 007'", "NULL": "'NULL'", "');--": "''');--'"},
		"INT NOT NULL DEFAULT 5": {"": "DEFAULT"},
		"TIME":                   {"12:05 am": "'00:05:00'", "-100:00:01": "'-100:00:01'", "13:00 PM": "!no valid time"},
		"DATE": {
			"3/3/2027": "'2027-03-03'", "1-Sept-2027": "'2027-09-01'", "2027-01-08T00:00:00+05:00": "'2027-01-08'",
			"2027-02-30": "!not a valid date", "31/01/27": "!four-digit year", "46395": "!serial number", "2027-01-08 12:00:00": "!more precise",
		},
		"DATETIME(3)": {
			"1/31/2027 5:30 PM": "'2027-01-31 17:30:00.000'", "2027-01-08T23:30:00.120000000Z": "'2027-01-09 00:30:00.120'",
			"2027-01-08 12:00:00-05": "'2027-01-08 18:00:00.000'", "2027-01-08 12:00:00.0001": "!more precise", "2027-01-08 24:00": "!no valid time",
			"2027-01-31 17:30 -05:00": "'2027-01-31 23:30:00.000'",
			"31.01.2027 14:00-18:00":  "!range of times", "2027-01-31 8:00-10:00": "!range of times", "2027-01-31 14:00:00-18:00": "!range of times",
			"2027-01-31T08:00-10:00": "'2027-01-31 19:00:00.000'", "2027-01-31 14:00+14:00": "'2027-01-31 01:00:00.000'",
		},
	} {
		for text, expected := range cases {
			actual, err := convertToLiteral(parseColumn(t, definition), text)
			if problem, isInvalid := strings.CutPrefix(expected, "!"); isInvalid {
				require.ErrorContains(t, err, problem, text)
			} else {
				require.NoError(t, err, text)
				require.Equal(t, expected, actual)
			}
		}
	}
}

func FuzzFieldBecomesValidLiteral(f *testing.F) {
	var columns []*table.Column
	for _, definition := range []string{"BIGINT", "DECIMAL(30,10)", "FLOAT", "DATE", "TIMESTAMP(6)", "TIME", "YEAR", "BIT(1)", "TEXT", "BLOB", "SET('a')"} {
		columns = append(columns, parseColumn(f, definition))
	}
	for _, text := range []string{"(1,234.5e2)", "31 Jan 2027 5:30:01.5 PM +01", `'\`, "0x00"} {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		for _, column := range columns {
			if literal, err := convertToLiteral(column, text); err == nil {
				_, err := parse.Parse("INSERT INTO t VALUES ("+literal+")", parse.Options{})
				require.NoError(t, err)
			}
		}
	})
}

func BenchmarkValidateRows(b *testing.B) {
	const rowCount = 500_000
	schema, err := ddl.ParseColumnsAndKeys("CREATE TABLE t (" + pricesColumns + ") COLLATE utf8mb4_0900_ai_ci")
	require.NoError(b, err)
	content := []byte(pricesHeader)
	for n := range rowCount {
		content = fmt.Appendf(content, "p%d,%d.50,%d,2027-01-08,\"dry, planed and sorted by length\"\n", n, n%999, n)
	}
	file := io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content)))
	for b.Loop() {
		rows, err := openSource(file, &target{schema: schema}, Options{Progress: cli.NewProgress(io.Discard)}, &Report{})
		require.NoError(b, err)
		require.NoError(b, rows.validateRows(b.Context()))
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*rowCount), "ns/row")
}

func TestErrorNamesNonASCIIDigits(t *testing.T) {
	f := newFixture(t, "price DECIMAL(9,2), day DATE, note VARCHAR(2)")
	for _, row := range []string{"１２．５０,2027-01-31,a", "12.50,２０２７-01-31,a"} {
		_, err := f.importFile("price,day,note\n"+row, Options{})
		require.ErrorContains(t, err, "has full-width or other non-ASCII digits")
	}
	_, err := f.importFile("note\n１２３", Options{})
	require.ErrorContains(t, err, "is too long")
	f.requireImport("note\n１２", Options{}, 1, 0)
	require.Equal(t, "１２", f.queryText("SELECT note FROM t"))
}
