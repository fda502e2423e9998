package sqlclient

import (
	"database/sql/driver"
	"fmt"
	"strings"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"
)

func TestSplitScript(t *testing.T) {
	for script, expected := range map[string][]string{
		"":                           nil,
		" ; ;-- only; a comment":     nil,
		"a;b":                        {"a", "b"},
		"a # it's; ignored\r\nb;":    {"a \nb"},
		"select 1--1; c":             {"select 1--1", "c"},
		`a ';''\';' ";" b; c`:        {`a ';''\';' ";" b`, "c"},
		"`x\\`; y":                   {"`x\\`", "y"},
		"/*!40101 a;\n'*/; 'b;\n#c'": {"/*!40101 a;\n'*/", "'b;\n#c'"},
	} {
		require.Equal(t, expected, SplitScript(script), "script=%q", script)
	}
}

func FuzzSplitScriptKeepsQuotedText(f *testing.F) {
	f.Add("a;'\\\n-- b /*")
	f.Fuzz(func(t *testing.T, text string) {
		quoted := "'" + strings.NewReplacer(`\`, `\\`, "'", "''").Replace(text) + "'"
		require.Equal(t, []string{quoted, "b"}, SplitScript(quoted+";b"))
	})
}

func TestRowConversions(t *testing.T) {
	row := Row{values: []driver.Value{uint64(7), []byte("-0.05"), []byte("1.5"), nil}}
	require.Equal(t, int64(7), row.Int(0))
	require.Equal(t, int64(-5), row.Cents(1))
	require.NoError(t, row.err)
	for name, convert := range map[string]func(){
		"wrong scale":    func() { row.Cents(2) },
		"NULL integer":   func() { row.Int(3) },
		"missing column": func() { row.Text(4) },
	} {
		row.err = nil
		convert()
		require.ErrorIs(t, row.err, ErrUnexpectedResult, name)
		require.Equal(t, Permanent, ClassifyError(row.err), name)
	}
}

func TestClassifyError(t *testing.T) {
	require.Equal(t, ConnectionLost, ClassifyError(mysql.ErrInvalidConn))
	for number, expected := range map[uint16]ErrorClass{
		1213: Conflict, 1290: Unavailable, 1637: Overloaded, 1180: UnknownOutcome, 1062: Permanent,
	} {
		require.Equal(t, expected, ClassifyError(fmt.Errorf("commit: %w", &mysql.MySQLError{Number: number})))
	}
}
