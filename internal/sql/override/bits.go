package override

import (
	"fmt"
	"math"
	"math/bits"
	"strconv"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/wire"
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

func injectBitOperation(node *ast.BinaryExpr) ast.Expr {
	return Inject(node, func(ctx *sql.Context, operands []sql.Expression) (sql.Expression, error) {
		convertAll(ctx, operands, convertToUnsigned)
		return &Function{Name: node.Operator, Arguments: operands, ResultType: types.Uint64, Compute: func(_ *sql.Context, values []table.Value) (table.Value, error) {
			return table.NewUint(bitOperators[node.Operator](values[0].Uint(), values[1].Uint())), nil
		}}, nil
	}, node.Left, node.Right)
}

// bindBaseConversion serves CONV, BIN, OCT and HEX.
func bindBaseConversion(ctx *sql.Context, name string, arguments []sql.Expression) (sql.Expression, error) {
	operandType := GetPlainType(ctx, arguments[0])
	if name == "hex" && !isNumeric(operandType) {
		return bindStringFunction(ctx, name, []sql.Expression{convertToString(ctx, arguments[0])})
	}
	if _, isLiteral := arguments[0].(*expression.Literal); isLiteral && types.IsBinaryType(operandType) {
		return nil, wire.NewNotSupportedError("%s of a hexadecimal or binary string literal", strings.ToUpper(name))
	}
	if base := map[string]int64{"bin": 2, "oct": 8, "hex": 16}[name]; base != 0 {
		arguments = append(arguments, newInteger(10), newInteger(base))
	}
	if name == "hex" || types.IsBit(operandType) {
		arguments[0], arguments[1] = convertToUnsigned(ctx, arguments[0]), newInteger(10)
	}
	arguments[0] = convertToString(ctx, arguments[0])
	return &Function{Name: name, Arguments: arguments, ResultType: newTextType(ctx.GetCollation()), Compute: convertBase}, nil
}

// convertBase reads the longest prefix of digits. A negative base stands for a signed number.
func convertBase(_ *sql.Context, values []table.Value) (table.Value, error) {
	source, target := int(values[1].Int()), int(values[2].Int())
	sourceBase, targetBase := max(source, -source), max(target, -target)
	if min(sourceBase, targetBase) < 2 || max(sourceBase, targetBase) > 36 || values[0].Text() == "" {
		return table.Value{}, nil
	}
	text, isNegative := strings.CutPrefix(strings.TrimPrefix(strings.ToLower(strings.TrimSpace(values[0].Text())), "+"), "-")
	suffix := strings.TrimLeft(text, "0123456789abcdefghijklmnopqrstuvwxyz"[:sourceBase])
	number, _ := strconv.ParseUint(text[:len(text)-len(suffix)], sourceBase, 64) // It is 0 without digits, and the maximum on overflow.
	if isNegative {
		number = -min(number, 1<<63)
	} else if source < 0 {
		number = min(number, math.MaxInt64)
	}
	if target < 0 {
		return table.NewString(strings.ToUpper(strconv.FormatInt(int64(number), targetBase))), nil
	}
	return table.NewString(strings.ToUpper(strconv.FormatUint(number, targetBase))), nil
}

// bindAddressFormat is INET_NTOA, which the library limits to 127.255.255.255.
func bindAddressFormat(ctx *sql.Context, name string, arguments []sql.Expression) (sql.Expression, error) {
	return newUnaryFunction(name, arguments[0], newTextType(ctx.GetCollation()), func(value table.Value) (table.Value, error) {
		if address := value.Uint(); address <= math.MaxUint32 {
			return table.NewString(fmt.Sprintf("%d.%d.%d.%d", address>>24, byte(address>>16), byte(address>>8), byte(address))), nil
		}
		return table.Value{}, nil
	}), nil
}

// bindBitCount includes the highest bit, which the library loses.
func bindBitCount(_ *sql.Context, name string, arguments []sql.Expression) (sql.Expression, error) {
	return newUnaryFunction(name, arguments[0], types.Int64, func(value table.Value) (table.Value, error) {
		return table.NewInt(int64(bits.OnesCount64(value.Uint()))), nil
	}), nil
}
