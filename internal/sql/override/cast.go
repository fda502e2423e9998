package override

import (
	"cmp"
	"fmt"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/expr"
	"github.com/vinterhall/vinterdb/internal/sql/wire"
	"github.com/vinterhall/vinterdb/proof/table"
)

func rewriteCast(cast *ast.ConvertExpr) ast.Expr {
	switch target, length := strings.ToLower(cast.Type.Type), cast.Type.Length; target {
	case "char", "nchar", "binary":
		// The library counts the length in bytes, and ignores it if the operand has the target type.
		unbounded := &ast.ConvertExpr{Name: cast.Name, Expr: injectEncoding(cast.Expr, cast.Type.Charset), Type: &ast.ConvertType{Type: target}}
		converted := injectConversion(unbounded, applyCollation)
		if length == nil {
			return converted
		} else if target == "binary" {
			return newCall("rpad", converted, length, ast.NewStrVal([]byte{0}))
		}
		return newCall("left", converted, length)
	case "time":
		return injectTimeCast(cast)
	case "date", "datetime":
		cast.Expr = injectConversion(cast.Expr, convertToDate)
	case "double", "float", "real":
		cast.Expr = injectConversion(convertHexNumber(cast.Expr), convertToDouble)
	case "signed", "unsigned", "decimal", "json", "year":
		return Inject(cast, func(ctx *sql.Context, operands []sql.Expression) (sql.Expression, error) {
			switch target {
			case "signed":
				return convertToSigned(ctx, operands[0]), nil
			case "unsigned":
				return convertToUnsigned(ctx, operands[0]), nil
			case "decimal":
				return newDecimalCast(ctx, operands[0], cast.Type)
			case "json":
				return newJSONCast(ctx, operands[0]), nil
			}
			return nil, wire.NewNotSupportedError("CAST to YEAR; use the function YEAR")
		}, convertHexNumber(cast.Expr))
	}
	return cast
}

// convertToSigned clamps a decimal or floating-point number, and wraps an unsigned integer.
func convertToSigned(ctx *sql.Context, operand sql.Expression) sql.Expression {
	if types.IsDecimal(operand.Type(ctx)) || types.IsFloat(operand.Type(ctx)) {
		return newIntegerConversion(ctx, "signed", operand, types.Int64, clampToSigned)
	}
	return newIntegerConversion(ctx, "signed", operand, types.Int64, func(number table.Value) table.Value { return table.NewInt(int64(convertToBits(number))) })
}

// newDecimalCast fails for a number that is out of range, as replay does. The library returns 0.
func newDecimalCast(ctx *sql.Context, operand sql.Expression, target *ast.ConvertType) (sql.Expression, error) {
	precision, _ := strconv.Atoi(string(cmp.Or(target.Length, ast.NewIntVal([]byte("10"))).Val)) // An overflow gives the largest int.
	scale, _ := strconv.Atoi(string(cmp.Or(target.Scale, ast.NewIntVal([]byte("0"))).Val))
	if precision < max(scale, 1) || precision > table.MaxDecimalPrecision || scale > table.MaxDecimalScale {
		return nil, wire.NewError(wire.CodeWrongArguments, "DECIMAL(%d,%d) is not a valid type", precision, scale)
	}
	resultType := types.MustCreateDecimalType(uint8(precision), uint8(scale))
	return newUnaryFunction(resultType.String(), convertToDecimal(ctx, operand), resultType, func(number table.Value) (table.Value, error) {
		if rounded := number.Rescale(uint8(scale)); rounded.FitsPrecision(precision) {
			return rounded, nil
		}
		return table.Value{}, fmt.Errorf("%w: %v does not fit DECIMAL(%d,%d)", expr.ErrOverflow, number, precision, scale)
	}), nil
}

// injectEncoding converts operand to a string. It refuses a character set that would need transcoding.
func injectEncoding(operand ast.Expr, characterSet string) ast.Expr {
	return injectConversion(operand, func(ctx *sql.Context, bound sql.Expression) sql.Expression {
		if name := strings.ToLower(characterSet); name != "" && name != "binary" && !strings.HasPrefix(name, "utf8") {
			return newRefusal(bound, "conversion to the character set %s", characterSet)
		}
		return convertToString(ctx, bound)
	})
}
