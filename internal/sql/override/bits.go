package override

import (
	"math"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

var bitOperators = map[string]func(left, right uint64) uint64{
	ast.BitAndStr:     func(left, right uint64) uint64 { return left & right },
	ast.BitOrStr:      func(left, right uint64) uint64 { return left | right },
	ast.BitXorStr:     func(left, right uint64) uint64 { return left ^ right },
	ast.ShiftLeftStr:  func(left, right uint64) uint64 { return left << right },
	ast.ShiftRightStr: func(left, right uint64) uint64 { return left >> right },
}

// convertToBits rounds an exact number to the nearest signed or unsigned 64-bit integer.
func convertToBits(number table.Value) uint64 {
	integer, err := (&table.Type{Kind: table.TypeBigInt, Unsigned: number.Sign() >= 0}).Convert(number)
	switch {
	case err == nil:
		return integer.Uint()
	case number.Sign() < 0:
		return 1 << 63
	}
	return math.MaxUint64
}

// correctBitOperation replaces a bound operation on exact numbers, which the library may convert to DOUBLE.
func correctBitOperation(ctx *sql.Context, symbol string, operation sql.Expression) sql.Expression {
	if findExactType(ctx, operation.Children()) == nil {
		return operation
	}
	operands := coerceAll(ctx, operation.Children(), types.InternalDecimalType)
	return &Function{Name: symbol, Arguments: operands, ResultType: types.Uint64, Compute: func(_ *sql.Context, values []table.Value) (table.Value, error) {
		return table.NewUint(bitOperators[symbol](convertToBits(values[0]), convertToBits(values[1]))), nil
	}}
}

// prepareIntegerCast wraps an unsigned integer instead of clamping it, and drops the fraction of a date or time.
func prepareIntegerCast(ctx *sql.Context, operand sql.Expression, isSigned bool) sql.Expression {
	if (!isSigned || !types.IsUnsigned(operand.Type(ctx))) && !isTemporal(operand.Type(ctx)) {
		return operand
	}
	operands := []sql.Expression{newCoercion(ctx, operand, types.InternalDecimalType)}
	return &Function{Name: "integer", Arguments: operands, ResultType: types.Int64, Compute: func(_ *sql.Context, values []table.Value) (table.Value, error) {
		fraction, err := expr.ApplyArithmetic(expr.OpModulo, values[0], table.NewInt(1))
		if err != nil {
			return table.Value{}, err
		}
		whole, err := expr.ApplyArithmetic(expr.OpSubtract, values[0], fraction)
		return table.NewInt(int64(convertToBits(whole))), err
	}}
}
