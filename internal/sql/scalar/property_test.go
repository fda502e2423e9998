package scalar

import (
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"
	"github.com/stretchr/testify/require"
)

var (
	sampleLiterals = strings.Split(`NULL;0;1;-3;7;2.5;-0.125;1e300;0.5e0;9223372036854775807;-9223372036854775808;18446744073709551615;`+
		`99999999999999999999999999999999999.999999999999999999999999999999;0xff;'';'é';'12abc';'2.50';'2024-02-29';'9999-12-31 23:59:59.999999';`+
		`'0001-01-01';'-838:59:59';'10:20:30.5';'%Y %T';'$[0]';'{"a": [1]}';'[1, 2]';'+14:00';TIME('1:2:3.45');DATE(20240229);1/3`, ";")
	sampleOperators = strings.Split(`# + #;# - #;# * #;# / #;# DIV #;# % #;-(#);# << #;# = #;# < #;# IN (#, #);# BETWEEN # AND #;# LIKE #;# AND #;`+
		`CASE # WHEN # THEN # ELSE # END;# + INTERVAL # SECOND;# - INTERVAL # MONTH;EXTRACT(DAY_SECOND FROM #);CAST(# AS UNSIGNED);CAST(# AS FLOAT);`+
		`CAST(# AS DECIMAL(9,2));CAST(# AS TIME(1));CAST(# AS DATETIME);CAST(# AS YEAR);CAST(# AS JSON);CAST(# AS BINARY(2));COALESCE(#, #);LEAST(#, #)`, ";")
	operandMarker = regexp.MustCompile("#")
)

func generateExpression(random *rand.Rand, names []string, depth int) string {
	if depth == 0 || random.IntN(3) == 0 {
		return sampleLiterals[random.IntN(len(sampleLiterals))]
	}
	template := "(" + sampleOperators[random.IntN(len(sampleOperators))] + ")"
	if name := names[random.IntN(len(names))]; random.IntN(2) == 0 {
		template = name + "(" + strings.TrimSuffix(strings.Repeat("#, ", len(strings.Fields(functions[name].signature))), ", ") + ")"
	}
	return operandMarker.ReplaceAllStringFunc(template, func(string) string { return generateExpression(random, names, depth-1) })
}

// evaluateWithParameters replaces each literal with a parameter, as the plan cache does.
func evaluateWithParameters(source ast.Expr) string {
	binder := Binder{Signature: new(Signature)}
	binder.Resolver = ResolverFunc(func(source ast.Expr) (*Expr, error) {
		literal, isLiteral := source.(*ast.SQLVal)
		if !isLiteral {
			return nil, nil
		}
		parameter, err := ParseLiteral(literal)
		if err != nil {
			return nil, err
		}
		binder.Signature.parameters = append(binder.Signature.parameters, parameter)
		return binder.bindParameter(len(binder.Signature.parameters) - 1)
	})
	node, err := binder.Bind(source)
	ctx := newTestContext()
	ctx.Parameters = binder.Signature.parameters
	return describeResult(ctx, node, err)
}

func TestResultsFitTheirTypesAndDoNotDependOnParameterization(t *testing.T) {
	names := slices.DeleteFunc(slices.Sorted(maps.Keys(functions)), func(name string) bool {
		return functions[name].stability != Immutable || slices.Contains([]string{"repeat", "space", "lpad", "rpad"}, name) // Those are slow.
	})
	random, valueCount := rand.New(rand.NewPCG(1, 1)), 0
	for range 20_000 {
		text := generateExpression(random, names, 3)
		source, err := parseExpression(text)
		if err != nil {
			continue
		}
		node, err := new(Binder).Bind(source)
		if expected, actual := describeResult(newTestContext(), node, err), evaluateWithParameters(source); expected != actual {
			t.Errorf("%s: expected %q, actual %q with parameters", text, expected, actual)
		}
		if ctx := newTestContext(); err == nil && !node.Type.isIn(familyString) {
			if value := node.Evaluate(ctx); ctx.Err() == nil && !value.IsNull() {
				valueCount++
				if err := node.Type.ValidateValue(value); err != nil {
					t.Errorf("%s: %v", text, err)
				}
			}
		}
	}
	require.Greater(t, valueCount, 5_000)
}
