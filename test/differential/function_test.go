package differential

import (
	"cmp"
	"database/sql"
	"fmt"
	"math"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
)

const (
	sampleRowCount     = 5
	referenceSeparator = " => "
)

// sampleColumns has typical and boundary values of each column type. The last row is NULL.
var sampleColumns = []struct {
	class            rune
	name, definition string
	values           [sampleRowCount]string
}{
	{'i', "c_tiny", "TINYINT", [...]string{"2", "-128", "0", "127", "NULL"}},
	{'i', "c_int", "INT", [...]string{"3", "-1", "1000", "65", "NULL"}},
	{'l', "c_long", "BIGINT", [...]string{"1", "-9223372036854775808", "4294967297", "9223372036854775807", "NULL"}},
	{'u', "c_unsigned", "BIGINT UNSIGNED", [...]string{"4", "9223372036854775808", "0", "18446744073709551615", "NULL"}},
	{'n', "c_decimal", "DECIMAL(24,3)", [...]string{"2.5", "-0.45", "0", "-123456789012345678.555", "NULL"}},
	{'f', "c_float", "FLOAT", [...]string{"1.75", "-0.3125", "0", "1024", "NULL"}},
	{'f', "c_double", "DOUBLE", [...]string{"2.7", "-1234.5678", "0.001", "123456789.0625", "NULL"}},
	{'s', "c_varchar", "VARCHAR(30)", [...]string{"'Hello, b'", "'Äb€😀 ßc'", "''", "' a''b\\\\c'", "NULL"}},
	{'s', "c_text", "TEXT", [...]string{"'a,B,é'", "'12abc'", "'-3'", "'x\\ny'", "NULL"}},
	{'b', "c_binary", "VARBINARY(20)", [...]string{"'aBc'", "'Äb€'", "''", "'7'", "NULL"}},
	{'d', "c_date", "DATE", [...]string{"'2024-02-29'", "'1000-06-01'", "'2023-01-01'", "'9999-12-31'", "NULL"}},
	{'d', "c_datetime", "DATETIME(6)", [...]string{"'2024-12-30 13:04:05.123456'", "'1969-12-31 23:59:59'", "'2021-01-03 00:00:00'", "'2100-03-31 12:00:00.25'", "NULL"}},
	{'d', "c_timestamp", "TIMESTAMP NULL", [...]string{"'2024-01-31 23:59:59'", "'1970-01-01 00:00:01'", "'2000-01-01 00:00:00'", "'2038-01-19 03:14:07'", "NULL"}},
	{'t', "c_time", "TIME(3)", [...]string{"'13:04:05.123'", "'-01:30:00'", "'00:00:00'", "'838:59:59'", "NULL"}},
	{'y', "c_year", "YEAR", [...]string{"2024", "1901", "2000", "2155", "NULL"}},
	{'e', "c_enum", "ENUM('z','b','Ä')", [...]string{"'z'", "'b'", "'Ä'", "'b'", "NULL"}},
	{'e', "c_set", "SET('x','b','y')", [...]string{"'x,y'", "'b'", "''", "'x,b,y'", "NULL"}},
	{'x', "c_bit", "BIT(8)", [...]string{"65", "1", "0", "98", "NULL"}},
	{'j', "c_json", "JSON", [...]string{`'{"a": 1, "b": [1, "é", null], "c": {"d": true}}'`, `'[1, 2.5, "x", [3]]'`, `'"b"'`, `'{"a": null, "b": 9007199254740993}'`, "NULL"}},
}

var sampleLiterals = map[rune][]string{
	'i': {"0", "1", "-2", "5", "200", "TRUE", "NULL"},
	'l': {"9223372036854775807", "-9223372036854775807"},
	'u': {"18446744073709551615"},
	'n': {"0.4", "1.5", "-2.5", "12345.678"},
	'f': {"0.3e0", "-1.6e0"},
	's': {"'abc'", "'ÄÖ€😀b'", "''", "'2'"},
	'b': {"BINARY 'Äb'"},
	'd': {"DATE '2020-12-31'", "TIMESTAMP '2024-03-10 01:02:03'"},
	'D': {"'2024-02-29'", "'2023-12-31 23:59:58'", "'2024-01-07 08:09:10.25'", "'2024-3-5'", "'20240305'"},
	'N': {"20240229", "20240229130405"},
	'I': {"'2023-02-30'", "'no date'"},
	'U': {"'24-03-05'", "'2024/03/05'", "'2024-03-05T10:20:30'", "'2024-03-05 10:20'", "'2024.03.05'", "'2024-03-05T10:20:30Z'", "240305"},
	't': {"TIME '10:20:30'"},
	'T': {"'10:20:30'", "'-100:00:01.25'"},
	'j': {`'{"a": {"b": 2}, "b": [10, 20]}'`, "'[]'", "'null'", "'3'"},
}

// testdata/functions.txt describes placeholders and operand classes.
var placeholder = regexp.MustCompile(`<(-?)([a-zA-Z]*)>`)

func readTemplates(t *testing.T) (templates []string) {
	content, err := os.ReadFile("testdata/functions.txt")
	require.NoError(t, err)
	for line := range strings.Lines(string(content)) {
		line = strings.TrimSpace(line)
		if line != "" && line[0] != '#' {
			templates = append(templates, strings.Split(line, " ; ")...)
		}
	}
	return templates
}

// expandTemplate returns the expressions that read columns, and those that do not.
func expandTemplate(template string) (onColumns, onLiterals []string) {
	match := placeholder.FindStringSubmatch(template)
	if match == nil {
		return []string{template}, nil
	}
	isSelected := func(class rune) bool { return strings.ContainsRune(match[2], class) == (match[1] == "") }
	for _, column := range sampleColumns {
		if isSelected(column.class) {
			onColumns = append(onColumns, strings.ReplaceAll(template, match[0], column.name))
		}
	}
	for class, literals := range sampleLiterals {
		for _, literal := range literals {
			if isSelected(class) {
				onLiterals = append(onLiterals, strings.ReplaceAll(template, match[0], literal))
			}
		}
	}
	slices.Sort(onLiterals)
	return onColumns, onLiterals
}

// newSampleComparison creates the table samples.
func newSampleComparison(t *testing.T, socket string) *comparison {
	servers := newComparison(t, socket, variant{name: "VinterDB"})
	definitions, rows := []string{"id INT PRIMARY KEY"}, make([]string, sampleRowCount)
	for _, column := range sampleColumns {
		definitions = append(definitions, column.name+" "+column.definition)
		for index, value := range column.values {
			rows[index] = cmp.Or(rows[index], strconv.Itoa(index)) + ", " + value
		}
	}
	servers.executeOnAll("CREATE TABLE samples ("+strings.Join(definitions, ", ")+")", "INSERT INTO samples VALUES ("+strings.Join(rows, "), (")+")")
	return servers
}

// compareFunctions accepts an error for an unusual argument, but no different value and no panic.
func compareFunctions(t *testing.T, socket string) {
	servers := newSampleComparison(t, socket)
	for _, template := range readTemplates(t) {
		sweep := functionSweep{comparison: servers}
		onColumns, onLiterals := expandTemplate(template)
		sweep.compareExpressions(onColumns, 0, sampleRowCount-1)
		sweep.compareExpressions(onLiterals, 0, 1) // MySQL ignores the frame of a window over a single row.
		if len(sweep.differences) > 0 {
			t.Errorf("%s:\n%s", template, strings.Join(sweep.differences, "\n"))
		} else if sweep.equalCount <= sweep.errorCount {
			t.Errorf("%s: %d equal values and %d errors, such as %v", template, sweep.equalCount, sweep.errorCount, sweep.lastErr)
		}
	}
}

func TestEveryFunctionIsCompared(t *testing.T) {
	isCompared := map[string]bool{"CURRENT_PARTY": true} // MySQL lacks it.
	call := regexp.MustCompile(`(\w+)\(`)
	for _, template := range readTemplates(t) {
		tested, _, _ := strings.Cut(template, referenceSeparator)
		for _, match := range call.FindAllStringSubmatch(tested, -1) {
			isCompared[match[1]] = true
		}
	}
	for _, name := range scalar.ListFunctions() {
		assert.True(t, isCompared[strings.ToUpper(name)], "%s is not in testdata/functions.txt", name)
	}
}

// functionSweep collects the results of one template.
type functionSweep struct {
	*comparison
	differences []string
	// The counts cover the cases in which MySQL returns a value other than NULL.
	equalCount, errorCount int
	lastErr                error
}

// compareExpressions splits a query that fails by expression and then by row, so that an error hides no other value.
func (sweep *functionSweep) compareExpressions(expressions []string, firstID, lastID int) {
	if len(expressions) == 0 {
		return
	}
	var testedList, referenceList []string
	for _, expression := range expressions {
		tested, reference, _ := strings.Cut(expression, referenceSeparator)
		testedList, referenceList = append(testedList, tested), append(referenceList, cmp.Or(reference, tested))
	}
	const query = "SELECT %s FROM samples WHERE id BETWEEN %d AND %d ORDER BY id"
	expected, expectedErr := readCells(sweep.reference, fmt.Sprintf(query, strings.Join(referenceList, ", "), firstID, lastID))
	actual, actualErr := readCells(sweep.variants[0].db, fmt.Sprintf(query, strings.Join(testedList, ", "), firstID, lastID))
	switch {
	case expectedErr == nil && actualErr == nil:
		require.Len(sweep.t, actual, len(expected), "%q", expressions)
		for index := range expected {
			if expression := expressions[index%len(expressions)]; !isEquivalent(expected[index], actual[index]) {
				sweep.differences = append(sweep.differences,
					fmt.Sprintf("%s in row %d: expected %v, actual %v", expression, firstID+index/len(expressions), expected[index], actual[index]))
			} else if expected[index].text.Valid {
				sweep.equalCount++
			}
		}
	case len(expressions) > 1:
		for _, expression := range expressions {
			sweep.compareExpressions([]string{expression}, firstID, lastID)
		}
	case firstID < lastID:
		for id := firstID; id <= lastID; id++ {
			sweep.compareExpressions(expressions, id, id)
		}
	case sqlclient.GetErrorNumber(actualErr) == uint16(sqlerror.CodeInternal) || actualErr == nil:
		sweep.differences = append(sweep.differences,
			fmt.Sprintf("%s in row %d: expected %v %v, actual %v %v", expressions[0], firstID, expected, expectedErr, actual, actualErr))
	case expectedErr == nil && expected[0].text.Valid:
		sweep.errorCount++
		sweep.lastErr = fmt.Errorf("%s: %w", expressions[0], actualErr)
	}
}

type cell struct {
	text     sql.NullString
	typeName string
}

func (value cell) String() string {
	if !value.text.Valid {
		return "NULL"
	}
	return fmt.Sprintf("%.200q", value.text.String)
}

// readCells returns the cells of all rows in row-major order.
func readCells(db *sql.DB, query string) (cells []cell, _ error) {
	rows, err := db.Query(query)
	if err != nil {
		return nil, err
	}
	defer rows.Close()
	columns, err := rows.ColumnTypes()
	for err == nil && rows.Next() {
		row, targets := make([]cell, len(columns)), make([]any, len(columns))
		for index, column := range columns {
			row[index].typeName, targets[index] = column.DatabaseTypeName(), &row[index].text
		}
		err = rows.Scan(targets...)
		cells = append(cells, row...)
	}
	return cells, cmp.Or(err, rows.Err())
}

// isEquivalent ignores the last digits of a DOUBLE.
func isEquivalent(expected, actual cell) bool {
	if expected.text == actual.text || expected.typeName != "DOUBLE" && expected.typeName != "FLOAT" {
		return expected.text == actual.text
	}
	expectedNumber, expectedErr := strconv.ParseFloat(expected.text.String, 64)
	actualNumber, actualErr := strconv.ParseFloat(actual.text.String, 64)
	return expectedErr == nil && actualErr == nil && math.Abs(expectedNumber-actualNumber) <= 1e-13*math.Abs(expectedNumber)
}
