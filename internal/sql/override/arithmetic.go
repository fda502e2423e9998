package override

import (
	"fmt"
	"math"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/expr"
	"github.com/vinterhall/vinterdb/internal/sql/compile"
	"github.com/vinterhall/vinterdb/internal/sql/sqltype"
	"github.com/vinterhall/vinterdb/internal/sql/wire"
	"github.com/vinterhall/vinterdb/proof/table"
)

const (
	// decimalWordSize is the unit in which MySQL computes the digits of a quotient.
	decimalWordSize = 9
)

// arithmetic is a binary operator with the checked, exact arithmetic that replay
// uses for deferred operations. Unlike in MySQL, a string next to an exact number
// is read as an exact number, because drivers bind decimals as strings.
type arithmetic struct {
	expression.BinaryExpressionStub
	symbol     string
	operator   expr.Operator
	resultType sql.Type
}

func injectArithmetic(original ast.Expr, symbol string, left, right ast.Expr) ast.Expr {
	return Inject(original, func(ctx *sql.Context, operands []sql.Expression) (sql.Expression, error) {
		return newArithmetic(ctx, symbol, operands[0], operands[1]), nil
	}, left, right)
}

func bindModulo(ctx *sql.Context, _ string, arguments []sql.Expression) (sql.Expression, error) {
	return newArithmetic(ctx, ast.ModStr, arguments[0], arguments[1]), nil
}

func bindNegation(ctx *sql.Context, operands []sql.Expression) (sql.Expression, error) {
	zero := expression.NewLiteral(int64(0), types.Int64)
	if types.IsUnsigned(operands[0].Type(ctx)) {
		zero = expression.NewLiteral(sqltype.BoxValue(table.NewDecimal(0, 0)), newDecimalType(0))
	}
	return newArithmetic(ctx, ast.MinusStr, zero, operands[0]), nil
}

// numberClass is how an operand takes part in arithmetic.
type numberClass struct {
	// kind is KindInt, KindUint, KindDecimal, KindFloat64 or KindString.
	kind table.Kind
	// scale is table.MaxDecimalScale if it is not known before evaluation.
	scale uint8
}

func (class numberClass) isInteger() bool {
	return class.kind == table.KindInt || class.kind == table.KindUint
}

func classifyNumber(ctx *sql.Context, operand sql.Expression) numberClass {
	switch operandType := GetPlainType(ctx, operand); {
	case types.IsFloat(operandType) || types.IsJSON(operandType):
		return numberClass{kind: table.KindFloat64}
	case types.IsDecimal(operandType):
		return numberClass{kind: table.KindDecimal, scale: min(operandType.(sql.DecimalType).Scale(), table.MaxDecimalScale)}
	case types.IsUnsigned(operandType) || types.IsBit(operandType):
		return numberClass{kind: table.KindUint}
	case !types.IsText(operandType):
		if digitCount, _ := sqltype.GetFractionDigits(operandType); digitCount > 0 {
			return numberClass{kind: table.KindDecimal, scale: digitCount}
		}
		return numberClass{kind: table.KindInt}
	}
	if literal, isLiteral := operand.(*expression.Literal); isLiteral {
		if text, isText := literal.Value().(string); isText {
			if number, _, err := sqltype.ToExactNumber(types.LongText, table.NewString(text)); err == nil {
				return numberClass{kind: table.KindString, scale: number.Scale()}
			}
		}
	}
	return numberClass{kind: table.KindString, scale: table.MaxDecimalScale}
}

// GetPlainType returns the type of operand without the wrapper of a system variable.
func GetPlainType(ctx *sql.Context, operand sql.Expression) sql.Type {
	operandType := operand.Type(ctx)
	if variableType, isVariable := operandType.(sql.SystemVariableType); isVariable {
		return variableType.UnderlyingType()
	}
	return operandType
}

func newDecimalType(scale uint8) sql.Type {
	return types.MustCreateDecimalType(table.MaxDecimalPrecision, min(scale, table.MaxDecimalScale))
}

func newArithmetic(ctx *sql.Context, symbol string, left, right sql.Expression) sql.Expression {
	operator := compile.ArithmeticOperators[symbol]
	left, right = refuseTemporalLiteral(left), refuseTemporalLiteral(right)
	return &arithmetic{
		BinaryExpressionStub: expression.BinaryExpressionStub{LeftChild: left, RightChild: right},
		symbol:               symbol,
		operator:             operator,
		resultType:           deriveResultType(operator, classifyNumber(ctx, left), classifyNumber(ctx, right)),
	}
}

func deriveResultType(operator expr.Operator, left, right numberClass) sql.Type {
	switch {
	case operator == expr.OpIntegerDivide || operator != expr.OpDivide && left.isInteger() && right.isInteger():
		if left.kind == table.KindUint || right.kind == table.KindUint && operator != expr.OpModulo {
			return types.Uint64
		}
		return types.Int64
	case left.kind == table.KindFloat64 || right.kind == table.KindFloat64:
		return types.Float64
	case operator == expr.OpDivide:
		return newDecimalType(left.scale + expr.DivisionScaleIncrement)
	case operator == expr.OpMultiply:
		return newDecimalType(left.scale + right.scale)
	default:
		return newDecimalType(max(left.scale, right.scale))
	}
}

func (operation *arithmetic) Type(*sql.Context) sql.Type { return operation.resultType }

func (operation *arithmetic) IsNullable(*sql.Context) bool { return true }

func (operation *arithmetic) CollationCoercibility(ctx *sql.Context) (sql.CollationID, byte) {
	return operation.resultType.CollationCoercibility(ctx)
}

func (operation *arithmetic) String() string {
	return "(" + operation.LeftChild.String() + " " + operation.symbol + " " + operation.RightChild.String() + ")"
}

func (operation *arithmetic) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	changed := *operation
	changed.LeftChild, changed.RightChild = children[0], children[1]
	return &changed, nil
}

func (operation *arithmetic) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	isFloat := operation.resultType == types.Float64
	left, err := evaluateNumber(ctx, operation.LeftChild, row, isFloat)
	if err != nil || left.IsNull() {
		return nil, err
	}
	right, err := evaluateNumber(ctx, operation.RightChild, row, isFloat)
	if err != nil || right.IsNull() {
		return nil, err
	}
	result, err := applyOperator(operation.operator, left, right)
	if err != nil {
		return nil, err
	}
	if result.IsNull() {
		ctx.Warn(int(wire.CodeDivisionByZero), "Division by 0")
	} else if types.IsDecimal(operation.resultType) {
		result = result.ToDecimal() // As in MySQL, a quotient keeps its guard digits until it is formatted or stored.
	}
	return sqltype.BoxValue(result), nil
}

// evaluateNumber returns the result of operand as NULL, a DOUBLE if isFloat, or an exact number.
func evaluateNumber(ctx *sql.Context, operand sql.Expression, row sql.Row, isFloat bool) (table.Value, error) {
	boxed, err := operand.Eval(ctx, row)
	if err != nil {
		return table.Value{}, err
	}
	// With a numeric type, an ENUM or SET stays a number.
	value, err := sqltype.FromLibraryValue(ctx, types.Uint64, boxed)
	switch {
	case err != nil || value.IsNull() || !isFloat && value.IsExactNumber():
		return value, err
	case isFloat:
		return toFloat(ctx, operand.Type(ctx), value), nil
	default:
		return toExactNumber(ctx, operand.Type(ctx), value)
	}
}

func toExactNumber(ctx *sql.Context, sourceType sql.Type, value table.Value) (table.Value, error) {
	number, isComplete, err := sqltype.ToExactNumber(sourceType, value)
	if err == nil && !isComplete {
		ctx.Warn(int(wire.CodeTruncatedValue), "Truncated incorrect DECIMAL value: %v", value)
	}
	return number, err
}

func toFloat(ctx *sql.Context, sourceType sql.Type, value table.Value) table.Value {
	number, isComplete := sqltype.ToFloat(sourceType, value)
	if !isComplete {
		ctx.Warn(int(wire.CodeTruncatedValue), "Truncated incorrect DOUBLE value: %v", value)
	}
	return table.NewFloat64(number)
}

// applyOperator takes two exact numbers or two DOUBLEs, and returns NULL for a zero divisor.
func applyOperator(operator expr.Operator, left, right table.Value) (table.Value, error) {
	if left.IsFloat() {
		return applyFloatOperator(operator, left.Float64(), right.Float64())
	}
	if operator == expr.OpDivide {
		wordCount := (left.Scale() + right.Scale() + expr.DivisionScaleIncrement + decimalWordSize - 1) / decimalWordSize
		left = left.Rescale(max(left.Scale(), min(wordCount*decimalWordSize, table.MaxDecimalScale)-expr.DivisionScaleIncrement))
	}
	return expr.ApplyArithmetic(operator, left, right)
}

func applyFloatOperator(operator expr.Operator, left, right float64) (table.Value, error) {
	var result float64
	switch {
	case operator == expr.OpAdd:
		result = left + right
	case operator == expr.OpSubtract:
		result = left - right
	case operator == expr.OpMultiply:
		result = left * right
	case right == 0:
		return table.Value{}, nil
	case operator == expr.OpDivide:
		result = left / right
	default:
		result = math.Mod(left, right)
	}
	if math.IsInf(result, 0) || math.IsNaN(result) {
		return table.Value{}, fmt.Errorf("%w: the DOUBLE result of %g and %g is not finite", expr.ErrOverflow, left, right)
	}
	return table.NewFloat64(result), nil
}
