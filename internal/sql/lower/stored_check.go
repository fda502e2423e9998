package lower

import (
	"bytes"
	"context"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/format/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

// MatchesCheck reports whether stored has the same result as Check(source) for every row on which that has no overflow.
// It fails if Check does.
func MatchesCheck(ctx context.Context, schema *table.Schema, source ast.Expr, stored []byte) (bool, error) {
	return matchesEncoding(ctx, schema, source, stored, Lowering{})
}

// MatchesPolicyCheck is MatchesCheck for EncodePolicyCheck.
func MatchesPolicyCheck(ctx context.Context, schema *table.Schema, source ast.Expr, stored []byte) (bool, error) {
	return matchesEncoding(ctx, schema.GetPolicyInputs(), source, stored, Lowering{isPolicy: true})
}

func matchesEncoding(ctx context.Context, schema *table.Schema, source ast.Expr, stored []byte, lowering Lowering) (bool, error) {
	stored = normalizeComparisons(schema, stored)
	for _, lowering.omitsDigitLimits = range []bool{false, true} {
		encoded, err := encodeCheck(ctx, schema, source, lowering)
		if err != nil || bytes.Equal(normalizeComparisons(schema, encoded), stored) {
			return err == nil, err
		}
	}
	return false, nil
}

// normalizeComparisons applies mergeEqualities, and encodes each exact constant operand of a comparison as a decimal without
// trailing zeros. Neither changes the result. The compiled form depends on the release and on the width of the other operands.
func normalizeComparisons(schema *table.Schema, encoded []byte) []byte {
	root, err := expr.Decode(encoded, schema)
	if err != nil {
		return encoded
	}
	root.Walk(func(node *expr.Node) {
		mergeEqualities(node)
		if node.Operator < expr.OpEqual || node.Operator > expr.OpIn {
			return
		}
		for index := range node.Operands {
			if value := &node.Operands[index].Value; value.IsExactNumber() {
				*value = trimTrailingZeros(value.ToDecimal())
			}
		}
	})
	return root.AppendEncoding(nil, nil)
}

// mergeEqualities replaces an OR of equalities that have the same left operand and collation with IN.
func mergeEqualities(node *expr.Node) {
	if node.Operator != expr.OpOr || node.Operands[0].Operator != expr.OpEqual {
		return
	}
	value := node.Operands[0].Operands[0]
	encodedValue := value.AppendEncoding(nil, nil)
	merged := expr.Node{Operator: expr.OpIn, Collation: node.Operands[0].Collation, Operands: []expr.Node{value}}
	for _, equality := range node.Operands {
		if equality.Operator != expr.OpEqual || equality.Collation != merged.Collation || !bytes.Equal(equality.Operands[0].AppendEncoding(nil, nil), encodedValue) {
			return
		}
		merged.Operands = append(merged.Operands, equality.Operands[1])
	}
	*node = merged
}

func trimTrailingZeros(decimal table.Value) table.Value {
	for scale := range decimal.Scale() {
		if trimmed := decimal.Rescale(scale); trimmed.Rescale(decimal.Scale()) == decimal {
			return trimmed
		}
	}
	return decimal
}
