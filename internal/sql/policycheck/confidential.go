package policycheck

import (
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/format/policy"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

// compilePayloadComparison compiles left <=> right if those are the old and the new value of one confidential column.
func (compiler *compiler) compilePayloadComparison(left, right ast.Expr) (_ operand, isComparison bool) {
	var inputs []operand
	for _, source := range []ast.Expr{left, right} {
		reference, isColumn := parse.StripParentheses(source).(*ast.ColName)
		if !isColumn || compiler.kind != policy.UpdateCheck || !reference.Qualifier.DbQualifier.IsEmpty() {
			return operand{}, false
		}
		column := findVisibleColumn(compiler.Schema, reference.Name.String())
		ordinal := compiler.inputs.FindOrdinal(strings.ToUpper(reference.Qualifier.Name.String()) + "." + reference.Name.String())
		if column == nil || ordinal < 0 || compiler.Schema.GetConfidentialRule(column.ID) == nil {
			return operand{}, false
		}
		inputs = append(inputs, newLeaf(expr.NewColumn(compiler.inputs, ordinal), describeType(&compiler.inputs.Columns[ordinal].Type)))
	}
	if inputs[0].Column.ID^inputs[1].Column.ID != 1 {
		return operand{}, false
	}
	return compiler.compare(expr.OpNullSafeEqual, inputs...), true
}

func (compiler *compiler) refuseConfidentialColumn(column *table.Column) operand {
	return compiler.refuse("reads the confidential column '%s'; every party must evaluate it, so only NEW.c <=> OLD.c in an UPDATE CHECK can name one", column.Name)
}
