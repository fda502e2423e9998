package execute_test

import (
	"compress/gzip"
	"crypto/md5"
	"database/sql"
	"flag"
	"fmt"
	"io"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
)

var corpusDirectory = flag.String("sqllogictest", "", "directory with sqllogictest files (*.test.gz) that have no conditional records")

func TestSQLLogicCorpus(t *testing.T) {
	if *corpusDirectory == "" {
		t.Skip("-sqllogictest is not set")
	}
	require.NoError(t, filepath.WalkDir(*corpusDirectory, func(path string, _ fs.DirEntry, err error) error {
		if name, isTest := strings.CutSuffix(strings.TrimPrefix(path, *corpusDirectory+"/"), ".test.gz"); isTest {
			t.Run(name, func(t *testing.T) { runLogicFile(t, path) })
		}
		return err
	}))
}

func runLogicFile(t *testing.T, path string) {
	file, err := os.Open(path)
	require.NoError(t, err)
	defer file.Close()
	reader, err := gzip.NewReader(file)
	require.NoError(t, err)
	content, err := io.ReadAll(reader)
	require.NoError(t, err)
	db, queryCount := sqltest.NewNetwork(t, nil).StartNode(1, nil).OpenDB(""), 0
	for record := range strings.SplitSeq(string(content), "\n\n") {
		header, body, _ := strings.Cut(strings.TrimLeft(record, "\n"), "\n")
		if header == "statement ok" {
			sqltest.ExecuteAll(t, db, body)
		} else if fields := strings.Fields(header); len(fields) >= 3 && fields[0] == "query" {
			text, expected, _ := strings.Cut(body, "\n----")
			values := queryLogicValues(t, db, text, fields[1], fields[2])
			actual := strings.Join(values, "\n")
			if strings.Contains(expected, " values hashing to ") {
				actual = fmt.Sprintf("%d values hashing to %x", len(values), md5.Sum([]byte(actual+"\n")))
			}
			assert.Equal(t, strings.TrimSpace(expected), actual, text)
			queryCount++
		}
	}
	require.NotZero(t, queryCount)
	t.Log(queryCount, "queries")
}

// queryLogicValues returns the values of a result as sqllogictest formats and orders them. types has a letter for each column.
func queryLogicValues(t *testing.T, db *sql.DB, text, types, sortMode string) []string {
	rows := sqltest.QueryRows(t, db, text)
	formatted := make([][]string, len(rows))
	for rowIndex, row := range rows {
		for index, value := range row {
			formatted[rowIndex] = append(formatted[rowIndex], formatLogicValue(value, types[index]))
		}
	}
	if sortMode == "rowsort" {
		slices.SortFunc(formatted, slices.Compare)
	}
	values := slices.Concat(formatted...)
	if sortMode == "valuesort" {
		slices.Sort(values)
	}
	return values
}

func formatLogicValue(value sql.NullString, typeLetter byte) string {
	number, _ := strconv.ParseFloat(value.String, 64) // Text that is not a number counts as 0.
	switch {
	case !value.Valid:
		return "NULL"
	case typeLetter == 'I':
		return strconv.FormatInt(int64(number), 10)
	case typeLetter == 'R':
		return fmt.Sprintf("%.3f", number)
	case value.String == "":
		return "(empty)"
	default:
		return value.String
	}
}
