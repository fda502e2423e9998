package compile

import (
	"strconv"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

// ListArguments returns the arguments of a plain call: one without a qualifier, DISTINCT, OVER or *.
func ListArguments(call *ast.FuncExpr) (arguments []ast.Expr, isPlain bool) {
	for _, argument := range call.Exprs {
		aliased, isExpression := argument.(*ast.AliasedExpr)
		if !isExpression || !aliased.As.IsEmpty() {
			return nil, false
		}
		arguments = append(arguments, aliased.Expr)
	}
	return arguments, call.Qualifier.IsEmpty() && !call.Distinct && call.Over == nil
}

func (compiler *Compiler) compileFunction(call *ast.FuncExpr) (operand, error) {
	arguments, isPlain := ListArguments(call)
	switch name, count := call.Name.Lowered(), len(arguments); {
	case !isPlain:
	case name == "abs" && count == 1:
		return compiler.compileArithmetic(expr.OpAbsolute, arguments...)
	case name == "mod" && count == 2:
		return compiler.compileBinary(&ast.BinaryExpr{Operator: ast.ModStr, Left: arguments[0], Right: arguments[1]})
	case name == "round" && (count == 1 || count == 2):
		arguments = append(arguments, ast.NewIntVal([]byte("0")))[:2]
		if _, isValid := parseSmallInteger(arguments[1], table.MaxDecimalScale); isValid {
			return compiler.compileArithmetic(expr.OpRound, arguments...)
		}
	case name == "greatest" && count >= 2:
		return compiler.compileChoice(expr.OpGreatest, arguments...)
	case name == "least" && count >= 2:
		return compiler.compileChoice(expr.OpLeast, arguments...)
	case name == "coalesce" && count >= 1, name == "ifnull" && count == 2:
		return compiler.compileChoice(expr.OpCoalesce, arguments...)
	case name == "if" && count == 3:
		return compiler.compileCase(&ast.CaseExpr{Whens: []*ast.When{{Cond: arguments[0], Val: arguments[1]}}, Else: arguments[2]})
	case name == "isnull" && count == 1:
		return compiler.compileIs(&ast.IsExpr{Operator: ast.IsNullStr, Expr: arguments[0]})
	case name == "concat" && count >= 1:
		return compiler.compileStringOperation(expr.OpConcat, arguments...)
	case (name == "length" || name == "octet_length") && count == 1:
		return compiler.compileStringProperty(expr.OpByteLength, arguments[0])
	case (name == "char_length" || name == "character_length") && count == 1:
		return compiler.compileStringProperty(expr.OpCharacterLength, arguments[0])
	case name == "json_valid" && count == 1:
		return compiler.compileStringProperty(expr.OpIsValidJSON, arguments[0])
	case name == "current_party" && count == 0:
		return operand{node: expr.Node{Operator: expr.OpParameter, Slot: partySlot}}, nil
	case (name == "now" || name == "current_timestamp" || name == "localtime" || name == "localtimestamp") && count <= 1:
		const maxScale = 6
		if scale, isValid := parseSmallInteger(append(arguments, ast.NewIntVal([]byte("0")))[0], maxScale); isValid {
			valueType := &table.Type{Kind: table.TypeDatetime, Scale: scale}
			return operand{node: compiler.addBinding(Binding{Coercion: Coercion{Target: valueType}, Source: SourceTime}), valueType: valueType}, nil
		}
	}
	return operand{}, newUnsupportedError(call, reasonNoImplementation)
}

func (compiler *Compiler) compileStringProperty(operator expr.Operator, argument ast.Expr) (operand, error) {
	compiled, err := compiler.compileStringOperation(operator, argument)
	if err == nil && operator == expr.OpCharacterLength && compiled.valueType.IsBinaryString() {
		compiled.node.Operator = expr.OpByteLength
	}
	compiled.valueType = integerType
	return compiled, err
}

// parseSmallInteger accepts an integer literal from 0 to maxValue.
func parseSmallInteger(source ast.Expr, maxValue uint8) (number uint8, isValid bool) {
	literal, isLiteral := source.(*ast.SQLVal)
	if !isLiteral || literal.Type != ast.IntVal {
		return 0, false
	}
	parsed, err := strconv.ParseUint(string(literal.Val), 10, 8)
	return uint8(parsed), err == nil && uint8(parsed) <= maxValue
}

func (compiler *Compiler) compileCast(cast *ast.ConvertExpr) (operand, error) {
	const defaultPrecision = 10
	target := &table.Type{Kind: table.TypeDecimal, Precision: defaultPrecision}
	isPrecisionValid, isScaleValid := true, true
	if cast.Type.Length != nil {
		target.Precision, isPrecisionValid = parseSmallInteger(cast.Type.Length, table.MaxDecimalPrecision)
	}
	if cast.Type.Scale != nil {
		target.Scale, isScaleValid = parseSmallInteger(cast.Type.Scale, table.MaxDecimalScale)
	}
	if !strings.EqualFold(cast.Type.Type, "decimal") || !isPrecisionValid || !isScaleValid || target.Validate() != nil {
		return operand{}, newUnsupportedError(cast, reasonNoImplementation)
	}
	compiled, err := compiler.compileOperand(cast.Expr)
	if err != nil {
		return operand{}, err
	}
	node, err := compiler.coerceOperand(compiled, Coercion{Target: target, IsAssignment: true})
	if compiled.valueType != nil {
		precision, scale := table.NewInt(int64(target.Precision)), table.NewInt(int64(target.Scale))
		node = expr.NewOperation(expr.OpCastDecimal, node, expr.NewConstant(precision), expr.NewConstant(scale))
	}
	return operand{node: node, valueType: target}, err
}
