package lower

import (
	"bytes"
	"context"
	"slices"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

// MatchesCheck reports whether stored has the same result as Check(source) for every row on which that has no overflow,
// and admits no other row that a query reports as violating. It fails if Check does.
func MatchesCheck(ctx context.Context, schema *table.Schema, source ast.Expr, stored []byte) (bool, error) {
	return matchesEncoding(ctx, schema, source, stored, Lowering{})
}

// MatchesPolicyCheck is MatchesCheck for EncodePolicyCheck.
func MatchesPolicyCheck(ctx context.Context, schema *table.Schema, source ast.Expr, stored []byte) (bool, error) {
	return matchesEncoding(ctx, schema.GetPolicyInputs(), source, stored, Lowering{isPolicy: true})
}

func matchesEncoding(ctx context.Context, schema *table.Schema, source ast.Expr, stored []byte, lowering Lowering) (bool, error) {
	compiled, err := encodeCheck(ctx, schema, source, lowering)
	if err != nil || bytes.Equal(compiled, stored) {
		return err == nil, err
	}
	// Earlier releases compiled no digit limit, and this one none for an operand that was widened later.
	lowering.omitsRedundantLimits = true
	minimal, err := encodeCheck(ctx, schema, source, lowering)
	if err != nil {
		return false, err
	}
	compiledRoot, storedRoot, minimalRoot := normalizeComparisons(schema, compiled), normalizeComparisons(schema, stored), normalizeComparisons(schema, minimal)
	return omitsOnlyLimits(storedRoot, compiledRoot) && omitsOnlyLimits(minimalRoot, storedRoot), nil
}

// omitsOnlyLimits reports whether reduced is complete without some of its casts to maxFloatDigits. It is false if either is nil.
func omitsOnlyLimits(reduced, complete *expr.Node) bool {
	switch {
	case reduced == nil || complete == nil:
		return false
	case isDigitLimit(complete) && !isDigitLimit(reduced):
		return omitsOnlyLimits(reduced, &complete.Operands[0])
	case len(reduced.Operands) == 0:
		return bytes.Equal(reduced.AppendEncoding(nil, nil), complete.AppendEncoding(nil, nil))
	}
	return reduced.Operator == complete.Operator && reduced.Collation == complete.Collation &&
		slices.EqualFunc(reduced.Operands, complete.Operands, func(left, right expr.Node) bool { return omitsOnlyLimits(&left, &right) })
}

func isDigitLimit(node *expr.Node) bool {
	return node.Operator == expr.OpCastDecimal && node.Operands[1].Value == table.NewInt(maxFloatDigits)
}

// normalizeComparisons applies mergeEqualities, and encodes each exact constant operand of a comparison as a decimal without
// trailing zeros. Neither changes the result. The compiled form depends on the release and on the width of the other operands.
// It returns nil for an invalid encoding.
func normalizeComparisons(schema *table.Schema, encoded []byte) *expr.Node {
	root, err := expr.Decode(encoded, schema)
	if err != nil {
		return nil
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
	return root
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
