package parse

import (
	"cmp"
	"regexp"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
)

// The grammar lacks `@name := value` in an expression. It becomes `_assign(@name) OR value`, because OR binds as loosely as :=,
// and the tree then gets the call `_assign(@name, value)` in place of that disjunction.
const assignmentMarker = "_assign"

var markedAssignment = regexp.MustCompile(assignmentMarker + `\((@[^()]*)\) OR `)

// markAssignments leaves the assignments of a SET statement, which the grammar knows.
func (statement *Statement) markAssignments(options Options) (isEdited bool) {
	var edits []edit
	cursor := newCursor(statement.Text, options)
	isSet, depth := cursor.current.matches("set"), 0
	for previous := (token{}); !cursor.isAtEnd(); {
		current := cursor.advance()
		switch {
		case current.text == "(":
			depth++
		case current.text == ")":
			depth--
		case current.text == "@" && previous.text != "@" && (!isSet || depth > 0 || !previous.matchesAny("set", ",")):
			lookahead := *cursor
			name := lookahead.advance()
			for lookahead.current.offset == name.getEnd() && (lookahead.current.kind == tokenWord || lookahead.current.text == ".") {
				name = lookahead.advance()
			}
			if colon := lookahead.advance(); colon.text == ":" && lookahead.current.text == "=" && lookahead.current.offset == colon.getEnd() {
				edits = append(edits, edit{current.offset, current.offset, assignmentMarker + "("}, edit{name.getEnd(), lookahead.current.getEnd(), ") OR "})
			}
		}
		previous = current
	}
	return statement.editText(edits)
}

func asAssignmentCall(node ast.SQLNode) *ast.FuncExpr {
	if call, isCall := node.(*ast.FuncExpr); isCall && call.Name.EqualString(assignmentMarker) && len(call.Exprs) > 0 {
		return call
	}
	return nil
}

// attachOperand returns the expression for `left OR right`.
func attachOperand(left, right ast.Expr) ast.Expr {
	call := asAssignmentCall(left)
	if call == nil {
		return &ast.OrExpr{Left: left, Right: right}
	} else if value, hasValue := call.Exprs[len(call.Exprs)-1].(*ast.AliasedExpr); hasValue && len(call.Exprs) > 1 {
		value.Expr = attachOperand(value.Expr, right)
	} else {
		call.Exprs = append(call.Exprs, &ast.AliasedExpr{Expr: right})
	}
	return call
}

// buildAssignments completes the calls of markAssignments.
func (statement *Statement) buildAssignments() error {
	err := Walk(&statement.Tree, Visitor{Leave: func(node ast.SQLNode) ast.SQLNode {
		if disjunction, isOr := node.(*ast.OrExpr); isOr {
			return attachOperand(disjunction.Left, disjunction.Right)
		}
		return node
	}})
	return cmp.Or(err, Walk(&statement.Tree, Visitor{Enter: func(node ast.SQLNode) error {
		if call := asAssignmentCall(node); call != nil && len(call.Exprs) == 1 {
			return sqlerror.NewNotSupportedError(":= after an operator; put the assignment in parentheses")
		}
		return nil
	}}))
}

// SplitAssignment returns the name of the user variable and its new value if call stands for :=, and otherwise a nil value.
func SplitAssignment(call *ast.FuncExpr) (name string, value ast.Expr) {
	if asAssignmentCall(call) == nil || len(call.Exprs) != 2 {
		return "", nil
	}
	target, hasTarget := call.Exprs[0].(*ast.AliasedExpr)
	assigned, hasValue := call.Exprs[1].(*ast.AliasedExpr)
	if !hasTarget || !hasValue {
		return "", nil
	} else if column, isName := target.Expr.(*ast.ColName); isName {
		if name, isVariable := GetVariableName(column); isVariable && name != "" && name[0] != '@' {
			return name, assigned.Expr
		}
	}
	return "", nil
}
