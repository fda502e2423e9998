package parse

import (
	"fmt"
	"strings"
	"testing"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
)

func TestParseFirstFindsTheEndOfAStatement(t *testing.T) {
	for text, expected := range map[string][2]string{
		"SELECT 1":                                  {"SELECT 1", ""},
		" SELECT ';', `;`, 'a\\';' ;; -- ;":         {"SELECT ';', `;`, 'a\\';'", ""},
		"SELECT /* ; */ 1 # ;\n; SELECT 2":          {"SELECT 1", " SELECT 2"},
		"/*!40101 SET @a = 1 */;/*M!1 x */SELECT 2": {"SET @a = 1", "/*M!1 x */SELECT 2"},
		"SELECT 1 /*!90000 + 2 */ /*! + 3 */ + 4":   {"SELECT 1 + 3 + 4", ""},
	} {
		statement, remainder, err := ParseFirst(t.Context(), text, Options{})
		require.NoError(t, err, text)
		require.Equal(t, expected, [2]string{statement.Text, remainder})
	}
}

func TestPlaceholdersInStringsAndCommentsAreText(t *testing.T) {
	statement, err := Parse("SELECT ?, '?', ':v2', `?` /* ? */ FROM t WHERE a = ?", Options{})
	require.NoError(t, err)
	require.Equal(t, 2, statement.ParameterCount)
}

func TestLimitsApplyExactly(t *testing.T) {
	for limit, build := range map[int]func(count int) string{
		MaxParenthesisDepth: func(count int) string {
			return "SELECT " + strings.Repeat("(", count) + "1" + strings.Repeat(")", count)
		},
		MaxSelectDepth:    func(count int) string { return strings.Repeat("SELECT (", count) + "1" + strings.Repeat(")", count) },
		MaxJoinTableCount: func(count int) string { return "SELECT 1 FROM t" + strings.Repeat(", t", count-1) },
		// The statement, the select list's element and the last literal add three levels.
		MaxExpressionDepth: func(count int) string { return "SELECT 1" + strings.Repeat(" OR 1", count-3) },
	} {
		_, err := Parse(build(limit), Options{})
		require.NoError(t, err)
		_, err = Parse(build(limit+1), Options{})
		require.ErrorContains(t, err, fmt.Sprint("more than ", limit))
	}
}

// The library's tokenizer reads each of these texts as tokens, although they are in a comment or in quotes.
func TestCommentsAndQuotesHideNoTokensFromTheLimits(t *testing.T) {
	nested := strings.Repeat("(", MaxParenthesisDepth+1) + "2" + strings.Repeat(")", MaxParenthesisDepth+1)
	for _, form := range []string{"SELECT 1 /*M! + # */ + 1", "SELECT 1 //*\n + # -- */ 1", "SELECT @@a' + # + @@b'", "SELECT @`a+#+@@b`"} {
		statement, err := Parse(strings.Replace(form, "#", nested, 1), Options{})
		if err == nil {
			assert.NotContains(t, ast.String(statement.Tree), nested, form)
		}
	}
	// After an invalid digit, the tokenizer would recurse once for each NOT.
	_, err := Parse("SELECT x'z NOT NOT NOT'", Options{})
	require.ErrorContains(t, err, "expected digits")
}

func TestSyntaxErrorOfAnAccountStatementOmitsThePassword(t *testing.T) {
	for _, text := range []string{"CREATE USER a IDENTIFIED BY hunter2", "CREATE USER a IDENTIFIED 'hunter2'", "SET PASSWORD = 'hunter2"} {
		_, err := Parse(text, Options{})
		require.True(t, sqlerror.HasCode(err, sqlerror.CodeSyntax))
		require.NotContains(t, err.Error(), "hunter2")
	}
}

// Both our lexer and the library's must read quoted text back unchanged.
func FuzzQuotedTextStaysText(f *testing.F) {
	f.Add("a'; DROP TABLE t; -- \\ `\"/*! */\x00\n%")
	f.Fuzz(func(t *testing.T, expected string) {
		statement, err := Parse("SET PASSWORD = "+QuoteString(expected), Options{})
		require.NoError(t, err)
		require.Equal(t, expected, statement.Command.(*DefineUsers).Users[0].Password)
		literal, err := ParseExpression(QuoteString(expected))
		require.NoError(t, err)
		require.Equal(t, expected, string(literal.(*ast.SQLVal).Val))
	})
}

func FuzzParseFirst(f *testing.F) {
	f.Add("CREATE TABLE t (a YEAR(4)) /*!99999 POLICY (INSERT BY ('p', q), APPEND ONLY, OWNER COLUMN a) */; SELECT 5--3 FOR SHARE")
	f.Add("GRANT CREATE VIEW, ALL ON `d`.* TO 'u'@'%' WITH GRANT OPTION")
	f.Add("SELECT {fn a({d '1'})}, @a := @`b`:=1 OR 2, _assign(@c) FROM {oj t JOIN u} WHERE TIMESTAMPADD(SQL_TSI_DAY, -.5, a) LIKE '' {escape '!'}")
	f.Add("SELECT''")
	f.Add("ALTER TABLE t CHANGE status format INT, SET POLICY ()")
	f.Fuzz(func(t *testing.T, text string) {
		require.LessOrEqual(t, len(MaskFirstStatement(text, Options{})), maxMaskedLength+len("..."))
		statement, remainder, err := ParseFirst(t.Context(), text, Options{})
		if err != nil {
			require.ErrorAs(t, err, new(*sqlerror.Error))
			return
		}
		require.NotEqual(t, statement.Tree == nil, statement.Command == nil)
		require.True(t, strings.HasSuffix(text, remainder) && len(remainder) < len(text))
	})
}
