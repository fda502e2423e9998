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
	"github.com/vinterhall/vinterdb/internal/sql/wire"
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
	return nil, wire.NewError(wire.CodeSyntax, "%q is not an expression", text)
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
	if clientError, hasCode := errors.AsType[*wire.Error](err); hasCode {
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
