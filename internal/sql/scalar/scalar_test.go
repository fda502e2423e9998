package scalar

import (
	"context"
	"errors"
	"fmt"
	"os"
	"strconv"
	"strings"
	"testing"
	"time"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/table"
)

func parseExpression(text string) (ast.Expr, error) {
	statement, err := parse.Parse("SELECT "+text, parse.Options{})
	if err != nil {
		return nil, err
	}
	if query, isSelect := statement.Tree.(*ast.Select); isSelect {
		if selected, isExpression := query.SelectExprs[0].(*ast.AliasedExpr); isExpression {
			return selected.Expr, nil
		}
	}
	return nil, sqlerror.NewError(sqlerror.CodeSyntax, "%q is not an expression", text)
}

func bindText(binder *Binder, text string) (*Expr, error) {
	source, err := parseExpression(text)
	if err != nil {
		return nil, err
	}
	return binder.Bind(source)
}

func newTestContext() *Context {
	return &Context{Statement: &Statement{Now: time.Date(2027, 1, 8, 12, 0, 0, 0, time.UTC)}}
}

// describeResult returns a value's text, NULL, or an error's number.
func describeResult(ctx *Context, node *Expr, err error) string {
	if err == nil {
		value := node.Evaluate(ctx)
		if err = ctx.Err(); err == nil && value.IsNull() {
			return "NULL"
		} else if err == nil && (value.Kind() != node.Type.ValueKind() || node.Type.isIn(familyDecimal) && value.Scale() != node.Type.Scale) {
			return fmt.Sprintf("%v is not of the type %s", value, node.Type.Type)
		} else if err == nil {
			return node.Type.FormatText(ctx, value)
		}
	}
	if clientError, hasCode := errors.AsType[*sqlerror.Error](err); hasCode {
		return "error " + strconv.Itoa(int(clientError.Code))
	}
	return err.Error()
}

func evaluateText(ctx *Context, text string) string {
	node, err := bindText(new(Binder), text)
	return describeResult(ctx, node, err)
}

func TestExpressionsReturnMySQLValues(t *testing.T) {
	content, err := os.ReadFile("testdata/expressions.txt")
	require.NoError(t, err)
	require.Contains(t, string(content), " => ")
	for line := range strings.Lines(string(content)) {
		if text, expected, isCase := strings.Cut(strings.TrimSuffix(line, "\n"), " => "); isCase && line[0] != '#' {
			if actual := evaluateText(newTestContext(), text); actual != expected {
				t.Errorf("%s: expected %s, actual %s", text, expected, actual)
			}
		}
	}
}

func TestLongEvaluationIsCancelable(t *testing.T) {
	for _, text := range []string{
		"REPEAT('a', 4000000) LIKE CONCAT('%', REPEAT('a', 1000000), 'b')",
		"REPEAT('a', 2500000) REGEXP CONCAT('(', REPEAT('a?', 20), 'a*)*b')",
		"REGEXP_INSTR(REPEAT('a', 2500000), CONCAT('(', REPEAT('a?', 20), 'a*)*b'))",
		"LOCATE(CONCAT(REPEAT('a', 1000000), 'b'), REPEAT('A', 4000000))",
		"JSON_CONTAINS(CONCAT('[', REPEAT('1,', 100000), '2]'), CONCAT('[', REPEAT('2,', 100000), '2]'))",
	} {
		ctx := newTestContext()
		deadline, cancel := context.WithTimeout(t.Context(), 200*time.Millisecond)
		ctx.Cancel = deadline
		require.Equal(t, context.DeadlineExceeded.Error(), evaluateText(ctx, text), text)
		cancel()
	}
}

func TestNestingTakesLinearSpace(t *testing.T) {
	for _, template := range []string{"((%s, 1) < (1, 2))", "((%s, 1) IN ((1, 2), (0, 1)))", "NULLIF(%s, 7)", "CASE %s WHEN 2 THEN 0 WHEN 1 THEN 1 END", "(%s IN (2, '1'))"} {
		const depth = 40
		text := "1"
		for range depth {
			text = fmt.Sprintf(template, text)
		}
		node, err := bindText(new(Binder), text)
		require.NoError(t, err)
		require.Less(t, node.nodeCount, 30*depth, template)
		require.Equal(t, "1", describeResult(newTestContext(), node, nil), template)
	}
}

func TestLargeResultsAreRefused(t *testing.T) {
	const large = "REPEAT('a', 16000000)"
	for _, text := range []string{
		"REPEAT('ab', 1e18)", "LPAD('a', 1e18, 'b')", "CAST('a' AS BINARY(4000000000))", "HEX(" + large + ")", "REPLACE(" + large + ", 'a', " + large + ")",
		"ELT(1" + strings.Repeat(", "+large, 100) + ")", strings.Repeat(large+" = CONCAT(", 40) + "1" + strings.Repeat(")", 40),
		"REGEXP_REPLACE(REPEAT('a', 1000), 'a', " + large + ")", "JSON_ARRAY(" + large + ", " + large + ")",
	} {
		require.Equal(t, "error 1301", evaluateText(newTestContext(), text), "%.100s", text)
	}
}

func TestSignatureAcceptsOnlyParametersThatBindAlike(t *testing.T) {
	newParameters := func(number, digits table.Value) []Parameter { return []Parameter{{Value: number}, {Value: digits}} }
	signature := NewSignature(newParameters(table.NewDecimal(1255, 3), table.NewInt(2)))
	node, err := bindText(&Binder{Signature: signature}, "ROUND(?, ?)")
	require.NoError(t, err)
	signature.Seal()

	ctx := newTestContext()
	ctx.Parameters = newParameters(table.NewDecimal(98765, 3), table.NewInt(2))
	require.True(t, signature.Accepts(ctx.Parameters))
	require.Equal(t, "98.77", describeResult(ctx, node, nil))
	require.False(t, signature.Accepts(newParameters(table.NewDecimal(1255, 3), table.NewInt(1))))
	require.False(t, signature.Accepts(newParameters(table.NewDecimal(1255, 1), table.NewInt(2))))
	require.False(t, signature.Accepts(newParameters(table.NewString("1.255"), table.NewInt(2))))
}

func TestNamedTimeZones(t *testing.T) {
	zone, err := LoadTimeZone("Europe/Stockholm")
	require.NoError(t, err)
	for text, expected := range map[string]string{
		"NOW()": "2027-01-08 13:00:00", "CONCAT(created)": "2024-07-01 14:00:00", "created = '2024-07-01 14:00'": "1", "HOUR(created)": "14",
		"created = '2024-07-01 08:00:00-04:00'": "1", "UNIX_TIMESTAMP(created)": "1719835200", "FROM_UNIXTIME(1719835200)": "2024-07-01 14:00:00",
		"CONVERT_TZ('2024-03-31 02:30:00', 'Europe/Stockholm', 'UTC')": "2024-03-31 01:00:00",
		"CONVERT_TZ('2024-10-27 02:30:00', 'Europe/Stockholm', 'UTC')": "2024-10-27 00:30:00",
		"CONVERT_TZ('2024-10-27 03:00:00', 'Europe/Stockholm', 'UTC')": "2024-10-27 02:00:00",
		"CONVERT_TZ('2024-10-27', 'Local', 'UTC')":                     "NULL",
	} {
		ctx := newTestContext()
		ctx.Zone, ctx.Row = zone, []table.Value{table.NewDatetime(1719835200e6)}
		node, err := bindText(newColumnBinder(newTemporalType(table.TypeTimestamp, 0)), text)
		require.Equal(t, expected, describeResult(ctx, node, err), text)
	}
}

func TestCommonOperatorsDoNotAllocate(t *testing.T) {
	node, err := bindText(newColumnBinder(newDecimalType(8, 2)),
		"CASE WHEN d BETWEEN 1 AND 9 AND d IN (1, 2.5) AND 'ab' LIKE 'a%' THEN ROUND(d * (1 - d) / 3, 2) + LENGTH(LEFT('ab', d)) END")
	require.NoError(t, err)
	ctx := newTestContext()
	ctx.Row = []table.Value{table.NewDecimal(250, 2)}
	require.Equal(t, "0.75", describeResult(ctx, node, nil))
	require.Zero(t, testing.AllocsPerRun(10, func() { node.Evaluate(ctx) }))
}

// FuzzTextArguments passes arbitrary text to the parsers of numbers, dates, formats, paths and documents.
func FuzzTextArguments(f *testing.F) {
	f.Add("2024-03-05 10:20:30.5+01:00", "%Y-%m-%d %r %x %v %W")
	f.Add(`{"a": [1e5, "\u00e9", {"b": -0.50}]}`, `$**."a"[last-1 to 9].*`)
	f.Add("-1 10:20", "1.5e-70")
	var nodes []*Expr
	for text := range strings.SplitSeq(`CAST(# AS DATETIME(6)); CAST(# AS TIME); CAST(# AS DECIMAL(65,30)); # DIV ~; STR_TO_DATE(#, ~);
		DATE_FORMAT(#, ~); TIME_FORMAT(#, ~); # + INTERVAL ~ DAY_MICROSECOND; ADDTIME(#, ~); JSON_EXTRACT(#, ~); JSON_SET(#, ~, 1);
		JSON_REMOVE(#, ~); JSON_ARRAY_INSERT(#, ~, 1); JSON_MERGE_PATCH(#, ~); JSON_CONTAINS(#, ~); JSON_SEARCH(#, 'all', '%', NULL, ~);
		CAST(# AS JSON) < CAST(~ AS JSON); JSON_DEPTH(#); JSON_UNQUOTE(#); REGEXP_REPLACE(#, ~, #); CONV(#, ~, 2); LOCATE(~, #)`, ";") {
		binder := Binder{Signature: NewSignature([]Parameter{{Value: table.NewString("")}, {Value: table.NewString("")}})}
		node, err := bindText(&binder, strings.NewReplacer("#", ":v1", "~", ":v2").Replace(text))
		require.NoError(f, err, text)
		nodes = append(nodes, node)
	}
	f.Fuzz(func(t *testing.T, first, second string) {
		for _, node := range nodes {
			ctx := newTestContext()
			ctx.Parameters = []Parameter{{Value: table.NewString(first)}, {Value: table.NewString(second)}}
			if value := node.Evaluate(ctx); ctx.Err() == nil && !node.Type.isIn(familyString) {
				require.NoError(t, node.Type.ValidateValue(value), node.Name)
			}
		}
	})
}

func TestCostlyOperationsThatCannotBeCanceledAreRefused(t *testing.T) {
	for text, expected := range map[string]string{
		"JSON_DEPTH(CONCAT(REPEAT('[', 99), JSON_QUOTE(SPACE(2000000)), REPEAT(']', 99)))": "error 3157",
		"JSON_EXTRACT('[]', '$**.a**.a**.a**.a')":                                          "error 3143",
		"SPACE(1000000) REGEXP ' {999}x'":                                                  "error 3699",
	} {
		require.Equal(t, expected, evaluateText(newTestContext(), text), text)
	}
}

func TestLongRegexpSearchFindsItsMatch(t *testing.T) {
	const text = "CONCAT(REPEAT('ä', 500000), 'xyz')"
	require.Equal(t, "500002", evaluateText(newTestContext(), "REGEXP_INSTR("+text+", 'y[a-z]$')"))
	require.Equal(t, "1", evaluateText(newTestContext(), text+" REGEXP 'y[a-z]$'"))
}
