package lower

import (
	"errors"
	"flag"
	"math/rand/v2"
	"regexp"
	"strings"
	"testing"
	"time"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

// sampleColumns has a column of each type, with values that include its limits and different spellings of equal values.
var sampleColumns = []struct {
	name       string
	columnType table.Type
	texts      []string
}{
	{"tiny", table.Type{Kind: table.TypeTinyInt}, []string{"0", "1", "-128", "24"}},
	{"small", table.Type{Kind: table.TypeSmallInt, Unsigned: true}, []string{"0", "3", "65535"}},
	{"medium", table.Type{Kind: table.TypeMediumInt}, []string{"-7", "2024"}},
	{"whole", table.Type{Kind: table.TypeInt}, []string{"0", "7", "2147483647"}},
	{"big", table.Type{Kind: table.TypeBigInt}, []string{"3", "9007199254740992", "9007199254740993", "-9223372036854775808"}},
	{"counter", table.Type{Kind: table.TypeBigInt, Unsigned: true}, []string{"0", "9007199254740993", "18446744073709551615"}},
	{"price", table.Type{Kind: table.TypeDecimal, Precision: 10, Scale: 2}, []string{"12.50", "-0.40", "3"}},
	{"fee", table.Type{Kind: table.TypeDecimal, Precision: 5, Scale: 1, Unsigned: true}, []string{"0", "2.5"}},
	{"wide", table.Type{Kind: table.TypeDecimal, Precision: 40, Scale: 20}, []string{"2", "2.00000000000000000001", "-0.001"}},
	{"amount", table.Type{Kind: table.TypeDecimal, Precision: 24, Scale: 4}, []string{"2.5", "12345678901234567.8901"}},
	{"weight", table.Type{Kind: table.TypeFloat}, []string{"0", "0.1", "2.5", "16777216"}},
	{"ratio", table.Type{Kind: table.TypeDouble}, []string{"0", "0.1", "2.5", "1e300"}},
	{"flags", table.Type{Kind: table.TypeBit, Length: 64}, []string{"0", "3", "18446744073709551615"}},
	{"built", table.Type{Kind: table.TypeYear}, []string{"0000", "2003", "2024"}},
	{"unit", table.Type{Kind: table.TypeChar, Length: 6, Collation: table.CollationGeneralCI}, []string{"", "OPEN", "3"}},
	{"title", table.Type{Kind: table.TypeVarChar, Length: 12, Collation: table.Collation0900AICI}, []string{"Åsa ", "open", "2027-03-03", "ab          "}},
	{"tag", table.Type{Kind: table.TypeVarChar, Length: 4, Collation: table.CollationASCIIGeneralCI}, []string{"asa", "%", "10"}},
	{"note", table.Type{Kind: table.TypeText, Length: table.BlobLength, Collation: table.CollationBin}, []string{"Open", `{"a":1}`, "ß"}},
	{"digest", table.Type{Kind: table.TypeBinary, Length: 4}, []string{"open", "a"}},
	{"bytes", table.Type{Kind: table.TypeVarBinary, Length: 9}, []string{"å", "\xff", "a "}},
	{"payload", table.Type{Kind: table.TypeBlob, Length: table.BlobLength}, []string{"", "open"}},
	{"state", table.Type{Kind: table.TypeEnum, Members: []string{"open", "closed", "3"}, Collation: table.Collation0900AICI}, []string{"open", "closed", "3"}},
	{"labels", table.Type{Kind: table.TypeSet, Members: []string{"open", "a"}, Collation: table.Collation0900AICI}, []string{"", "open", "open,a", "a"}},
	{"due", table.Type{Kind: table.TypeDate}, []string{"2027-03-03", "2027-03-04"}},
	{"placed", table.Type{Kind: table.TypeDatetime, Scale: 3}, []string{"2027-03-03 00:00:00", "2027-03-03 23:59:59.700"}},
	{"shipped", table.Type{Kind: table.TypeDatetime}, []string{"2027-03-03 00:00:00", "1969-12-31 23:59:59"}},
	{"stamped", table.Type{Kind: table.TypeTimestamp}, []string{"2027-03-03 00:00:00", "2027-03-02 22:00:00"}},
	{"lap", table.Type{Kind: table.TypeTime, Scale: 1}, []string{"00:00:03", "-01:00:00.5", "838:59:59"}},
	{"shift", table.Type{Kind: table.TypeTime}, []string{"00:00:03", "-01:00:01"}},
	{"document", table.Type{Kind: table.TypeJSON}, []string{"9", "10", `{"a": 10.5}`, `{"a": 10.50}`, `"open"`, "null", "true"}},
}

var (
	literals = []string{
		"0", "3", "-7", "24", "2.5", "0.125", "2e0", "0.5e0", "'3'", "'open'", "'all'", "'a%'", "'2027-03-03'", "'00:00:03'", "x'61'", "NULL", "TRUE",
		"18446744073709551615", "9007199254740992e0", "12345678901234568e0",
	}
	templates = []string{
		"(# + #)", "(# - #)", "(# * #)", "(# / #)", "(# DIV #)", "(# % #)", "-(#)", "ABS(#)", "ROUND(#, 1)", "CAST(# AS DECIMAL(40,12))",
		"(# = #)", "(# < #)", "(# <=> #)", "(# IN (#, #))", "(# BETWEEN # AND #)", "((#, #) < (#, #))", "(# LIKE #)", "(# AND #)", "(# IS TRUE)",
		"COALESCE(#, #)", "IF(#, #, #)", "NULLIF(#, #)", "GREATEST(#, #)", "CASE # WHEN # THEN # END", "CONCAT(#, #)", "CHAR_LENGTH(#)",
		"(# <> #)", "(# OR #)", "(NOT #)", "(# IS NULL)", "LEAST(#, #)", "LENGTH(#)", "TRIM(#)", "JSON_VALID(#)", "ROUND(#)", "CAST(# AS SIGNED)",
		"CAST(# AS UNSIGNED)", "CAST(# AS DOUBLE)", "CAST(# AS DATETIME(6))", "CAST(# AS DATE)", "(# COLLATE utf8mb4_bin)",
	}
	operandMarker = regexp.MustCompile("#")
)

// expressionGenerator generates expressions and rows for a table that has each of sampleColumns twice.
type expressionGenerator struct {
	*rand.Rand
	t      *testing.T
	schema *table.Schema
	// ordinals are the columns of the current expression. They have two types, so that most operands are compatible.
	ordinals []int
}

func newExpressionGenerator(t *testing.T) *expressionGenerator {
	schema := &table.Schema{Database: "trade", Name: "samples"}
	kinds := map[table.TypeKind]bool{}
	for _, sample := range sampleColumns {
		schema.AddColumn(table.Column{Name: sample.name + "1", Type: sample.columnType, Nullable: true})
		schema.AddColumn(table.Column{Name: sample.name + "2", Type: sample.columnType, Nullable: true})
		kinds[sample.columnType.Kind] = true
	}
	require.Len(t, kinds, int(table.TypeJSON))
	schema.AddHiddenPrimaryKey()
	require.NoError(t, schema.Finalize())
	return &expressionGenerator{Rand: rand.New(rand.NewPCG(1, 1)), t: t, schema: schema}
}

func (generator *expressionGenerator) chooseColumn() *table.Column {
	return &generator.schema.Columns[generator.ordinals[generator.IntN(len(generator.ordinals))]]
}

func (generator *expressionGenerator) generateText(depth int) string {
	if depth > 0 && generator.IntN(6) > 0 {
		return operandMarker.ReplaceAllStringFunc(templates[generator.IntN(len(templates))], func(string) string { return generator.generateText(depth - 1) })
	} else if generator.IntN(3) == 0 {
		return literals[generator.IntN(len(literals))]
	}
	return generator.chooseColumn().Name
}

// generateExpression returns a valid expression that reads a column.
func (generator *expressionGenerator) generateExpression() (ast.Expr, *scalar.Expr) {
	binder := scalar.Binder{Resolver: scalar.ResolverFunc(func(source ast.Expr) (*scalar.Expr, error) { return resolveColumn(generator.schema, source) })}
	for {
		first, second := 2*generator.IntN(len(sampleColumns)), 2*generator.IntN(len(sampleColumns))
		generator.ordinals = []int{first, first + 1, second}
		text := generator.generateText(1 + generator.IntN(3))
		source, err := parse.ParseExpression(text)
		require.NoError(generator.t, err, text)
		if bound, err := binder.Bind(source); err == nil && !bound.IsRowIndependent() {
			return source, bound
		}
	}
}

// generateContext returns a row in a writing session outside UTC.
func (generator *expressionGenerator) generateContext() *scalar.Context {
	row := make([]table.Value, len(generator.schema.Columns))
	for _, ordinal := range generator.ordinals {
		if sample := &sampleColumns[ordinal/2]; generator.IntN(8) > 0 {
			value, err := sample.columnType.Parse(sample.texts[generator.IntN(len(sample.texts))])
			require.NoError(generator.t, err, sample.name)
			row[ordinal] = value
		}
	}
	return &scalar.Context{Statement: &scalar.Statement{IsStrict: true, Zone: time.FixedZone("+02:00", 2*60*60)}, Row: row}
}

// isExpectedOverflow reports whether err is an overflow that only replay can have: one of limitToFloatDigits, or one in
// an operand that the origin skips because another one is NULL.
func isExpectedOverflow(err error, value *scalar.Expr, ctx *scalar.Context) (isExpected bool) {
	if !errors.Is(err, expr.ErrOverflow) {
		return false
	}
	value.Walk(func(node *scalar.Expr) bool {
		if !isExpected {
			operandContext := &scalar.Context{Statement: ctx.Statement, Row: ctx.Row}
			node.Evaluate(operandContext)
			isExpected = isFloat(&node.Type.Type) || operandContext.Err() != nil || node.Op == scalar.OpLet // Its body needs the shared operands.
		}
		return !isExpected
	})
	return isExpected
}

const rowsPerExpression = 4

var expressionCount = flag.Int("expression-count", 20_000, "the number of generated expressions in each comparison of replay with the origin")

func TestReplayAssignsWhatTheOriginWould(t *testing.T) {
	generator, comparedCount := newExpressionGenerator(t), 0
	schema := generator.schema
	for range *expressionCount {
		source, value := generator.generateExpression()
		for _, column := range []*table.Column{generator.chooseColumn(), &schema.Columns[schema.FindOrdinal("amount1")]} {
			lowering := Lowering{ResolveColumn: func(ordinal int) (expr.Node, bool) { return expr.NewColumn(schema, ordinal), true }}
			node, loweringErr := lowering.LowerAssignment(column, value)
			inputs, inputErr := lowering.Inputs.AppendValues(generator.generateContext(), nil)
			if loweringErr != nil || inputErr != nil {
				continue
			}
			for range rowsPerExpression {
				ctx := generator.generateContext()
				expected, expectedErr := scalar.EvaluateAssignment(ctx, column, value)
				actual, actualErr := (&expr.Evaluator{Row: ctx.Row}).EvaluateEncoded(node.AppendEncoding(nil, inputs), schema)
				if actualErr == nil {
					actual, actualErr = column.Convert(actual)
				}
				if isExpectedOverflow(actualErr, value, ctx) || errors.Is(actualErr, table.ErrTooLong) && strings.HasSuffix(actual.Text(), " ") {
					continue // Package dml then runs the statement without deferral.
				} else if (expectedErr == nil) != (actualErr == nil) || expectedErr == nil && expected != actual {
					t.Errorf("%s = %s: expected %v %v, actual %v %v", column.Name, ast.String(source), expected, expectedErr, actual, actualErr)
				}
				comparedCount++
			}
		}
	}
	require.Greater(t, comparedCount, *expressionCount)
}

func TestCheckAgreesWithItsTextInAQuery(t *testing.T) {
	generator, comparedCount := newExpressionGenerator(t), 0
	for range *expressionCount {
		source, value := generator.generateExpression()
		text := ast.String(source)
		encoded, err := compileCheck(t, generator.schema, text)
		if err != nil {
			continue
		}
		for range rowsPerExpression {
			ctx := generator.generateContext()
			expected := scalar.NewNot(value).IsTrue(ctx)
			actual, err := (&expr.Evaluator{Row: ctx.Row}).EvaluateEncoded(encoded, generator.schema)
			if ctx.Err() != nil || isExpectedOverflow(err, value, ctx) {
				continue // The query has no result, or the write fails with error 1690.
			} else if err != nil || expected != expr.IsFalse(actual) {
				t.Errorf("CHECK (%s): expected violation=%t, actual result %v %v", text, expected, actual, err)
			}
			comparedCount++
		}
	}
	require.Greater(t, comparedCount, *expressionCount/2)
}
