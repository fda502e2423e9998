package ddl

import (
	"bytes"
	"slices"

	"github.com/vinterhall/vinterdb/internal/format/expr"
	"github.com/vinterhall/vinterdb/internal/sql/lower"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/proof/table"
)

// DiagnoseStoredCheck returns why a stored CHECK constraint can disagree with its SQL text in a query, or "".
// The release of format version 1 compiled some forms inexactly, and replay keeps evaluating what it stored.
func DiagnoseStoredCheck(schema *table.Schema, check *table.Check) string {
	problem := findInexactForm(schema, check.Expression)
	if problem == "" {
		return ""
	}
	if condition, err := parse.ParseExpression(check.SQL); err == nil {
		if encoded, err := lower.Check(schema, condition); err == nil && bytes.Equal(encoded, check.Expression) {
			return ""
		}
	}
	return problem
}

func findInexactForm(schema *table.Schema, encoded []byte) (problem string) {
	root, err := expr.Decode(encoded, schema)
	if err != nil {
		return err.Error()
	}
	root.Walk(func(node *expr.Node) {
		isArithmetic := node.Operator >= expr.OpAdd && node.Operator <= expr.OpAbsolute
		isComparison := node.Operator >= expr.OpEqual && node.Operator <= expr.OpIn
		switch {
		case node.Operator == expr.OpDivide:
			problem = "a quotient is rounded differently than in a query"
		case isArithmetic && slices.ContainsFunc(node.Operands, mixesNumberKinds):
			problem = "the branches of a conditional expression are not converted to a common type before arithmetic"
		case isComparison && slices.ContainsFunc(node.Operands, isYearColumn) && slices.ContainsFunc(node.Operands, isTwoDigitConstant):
			problem = "a two-digit number is not converted to a year"
		}
	})
	return problem
}

// mixesNumberKinds reports whether the kind of a node's result depends on the row.
func mixesNumberKinds(node expr.Node) bool {
	kinds := map[table.Kind]bool{}
	collectResultKinds(node, kinds)
	delete(kinds, table.KindNull)
	return len(kinds) > 1
}

func collectResultKinds(node expr.Node, kinds map[table.Kind]bool) {
	switch operator := node.Operator; {
	case operator == expr.OpConstant:
		kinds[node.Value.Kind()] = true
	case operator == expr.OpColumn:
		kinds[node.Column.Type.ValueKind()] = true
	case operator == expr.OpCase || operator == expr.OpCoalesce || operator == expr.OpGreatest || operator == expr.OpLeast:
		for index, operand := range node.Operands {
			if isCondition := operator == expr.OpCase && index%2 == 0 && index < len(node.Operands)-1; !isCondition {
				collectResultKinds(operand, kinds)
			}
		}
	case operator >= expr.OpAdd && operator <= expr.OpCastDecimal:
		operandKinds := map[table.Kind]bool{}
		for _, operand := range node.Operands {
			collectResultKinds(operand, operandKinds)
		}
		switch {
		case operandKinds[table.KindDecimal] || operator == expr.OpCastDecimal:
			kinds[table.KindDecimal] = true
		case operandKinds[table.KindUint] && operator != expr.OpNegate:
			kinds[table.KindUint] = true
		default:
			kinds[table.KindInt] = true
		}
	default:
		kinds[table.KindInt] = true
	}
}

func isYearColumn(node expr.Node) bool {
	return node.Operator == expr.OpColumn && node.Column.Type.Kind == table.TypeYear
}

func isTwoDigitConstant(node expr.Node) bool {
	if node.Operator != expr.OpConstant || !node.Value.IsExactNumber() {
		return false
	}
	number, fits := node.Value.ToDecimal().Rescale(0).Coefficient()
	return fits && number > 0 && number < 100
}
