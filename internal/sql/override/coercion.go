package override

import (
	"cmp"
	"encoding/binary"
	"math"
	"slices"
	"time"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"github.com/dolthub/vitess/go/sqltypes"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/sqltype"
	"github.com/vinterhall/vinterdb/internal/sql/wire"
	"github.com/vinterhall/vinterdb/proof/table"
)

// family is a group of types whose values the library compares correctly.
type family uint8

const (
	familyOther family = iota
	familySigned
	familyUnsigned
	familyDecimal
	familyFloat
	familyText
	familyMember
	familyDatetime
)

func getFamily(operandType sql.Type) family {
	switch {
	case types.IsSigned(operandType):
		return familySigned
	case types.IsUnsigned(operandType):
		return familyUnsigned
	case types.IsDecimal(operandType):
		return familyDecimal
	case types.IsFloat(operandType):
		return familyFloat
	case types.IsText(operandType):
		return familyText
	case types.IsEnum(operandType) || types.IsSet(operandType):
		return familyMember
	case types.IsTime(operandType):
		return familyDatetime
	default:
		return familyOther
	}
}

func (family family) isString() bool { return family == familyText || family == familyMember }

func (family family) isNumber() bool { return family >= familySigned && family <= familyFloat }

var preciseDatetime = table.Type{Kind: table.TypeDatetime, Scale: 6}

// fitConstant applies if column is a column and operand is constant, and otherwise
// returns nil. It returns a literal of the column's type such that no value of
// that type lies strictly between it and the constant, and the sign of their
// difference.
func fitConstant(ctx *sql.Context, operator string, column, operand sql.Expression) (nearest *expression.Literal, order int, err error) {
	if _, isColumn := column.(*expression.GetField); !isColumn || !isConstant(ctx, operand) {
		return nil, 0, nil
	}
	columnType, operandType := column.Type(ctx), GetPlainType(ctx, operand)
	constant, err := Evaluate(ctx, operand, nil)
	if err != nil || constant.IsNull() {
		return nil, 0, err
	}
	var boxed any
	switch columnFamily := getFamily(columnType); {
	case sqltype.IsTimeType(columnType):
		boxed, order = fitTime(ctx, countFractionDigits(ctx, column), operandType, constant)
	case types.IsYear(columnType):
		// 24 stands for 2024.
		if year, err := sqltype.ConvertToType(ctx, &table.Type{Kind: table.TypeYear}, operandType, sqltype.BoxValue(constant)); err == nil && countFractionDigits(ctx, operand) == 0 {
			boxed = int16(year.Uint())
		}
	case columnFamily == familyOther || getFamily(operandType) == familyOther:
	case columnFamily == familyDatetime:
		boxed, order = fitDatetime(ctx, columnType.(sql.DatetimeType), operandType, constant)
	case !columnFamily.isString():
		boxed, order = fitNumber(ctx, columnType, operandType, constant)
	case constant.Kind() != table.KindString || resolveCollation(ctx, column, operand) != columnType.(sql.TypeWithCollation).Collation():
	case columnFamily == familyText:
		boxed, order = fitString(columnType.(sql.StringType), constant.Text())
	case operator == ast.EqualStr && types.IsEnum(columnType):
		if index := slices.Index(columnType.(sql.EnumType).Values(), constant.Text()); index >= 0 {
			boxed = uint16(index + 1)
		}
	}
	if boxed == nil {
		return nil, 0, nil
	}
	return expression.NewLiteral(boxed, columnType), order, nil
}

func fitNumber(ctx *sql.Context, columnType, constantType sql.Type, constant table.Value) (nearest any, order int) {
	var rounded table.Value
	if types.IsFloat(columnType) {
		constant = toFloat(ctx, constantType, constant)
		rounded = constant
	} else if exact, err := toExactNumber(ctx, constantType, constant); err != nil {
		return nil, 0
	} else if decimalType, isDecimal := columnType.(sql.DecimalType); isDecimal {
		constant, rounded = exact, exact.Rescale(decimalType.Scale())
	} else {
		constant = exact
		if rounded, err = (&table.Type{Kind: table.TypeBigInt, Unsigned: types.IsUnsigned(columnType)}).Convert(exact); err != nil {
			return nil, 0
		}
	}
	nearest, inRange, err := columnType.Convert(ctx, sqltype.BoxValue(rounded))
	if err != nil || inRange != sql.InRange {
		return nil, 0
	}
	if single, isSingle := nearest.(float32); isSingle {
		rounded = table.NewFloat32(single)
	}
	return nearest, table.Compare(rounded, constant, table.CollationBinary)
}

func fitDatetime(ctx *sql.Context, columnType sql.DatetimeType, constantType sql.Type, constant table.Value) (nearest any, order int) {
	precise, err := sqltype.ConvertToType(ctx, &preciseDatetime, constantType, sqltype.BoxValue(constant))
	if err != nil {
		return nil, 0
	}
	resolution := time.Second / time.Duration(math.Pow10(columnType.Precision()))
	if types.IsDateType(columnType) {
		resolution = 24 * time.Hour
	}
	truncated := precise.Datetime().Truncate(resolution)
	if truncated.Before(columnType.MinimumTime()) || truncated.After(columnType.MaximumTime()) {
		return nil, 0
	}
	return truncated, truncated.Compare(precise.Datetime())
}

func fitTime(ctx *sql.Context, scale uint8, constantType sql.Type, constant table.Value) (nearest any, order int) {
	precise, err := sqltype.ConvertToType(ctx, &table.Type{Kind: table.TypeTime, Scale: sqltype.MaxFractionDigits}, constantType, sqltype.BoxValue(constant))
	if err != nil || constant.Kind() == table.KindDatetime {
		return nil, 0
	}
	excess := precise.Int() % int64(math.Pow10(sqltype.MaxFractionDigits-int(scale)))
	return types.Timespan(precise.Int() - excess), cmp.Compare(0, excess)
}

// fitString returns a string for a binary column too: the planner compares constants with ==, which panics for []byte.
func fitString(columnType sql.StringType, text string) (nearest any, order int) {
	maxLength := int(columnType.MaxCharacterLength())
	switch {
	case columnType.Type() == sqltypes.Binary && len(text) < maxLength:
		return text + string(make([]byte, maxLength-len(text))), 1
	case types.IsBinaryType(columnType):
		return text[:min(len(text), maxLength)], min(cmp.Compare(maxLength, len(text)), 0)
	case !utf8.ValidString(text):
		return nil, 0
	case len(text) > maxLength && utf8.RuneCountInString(text) > maxLength:
		if columnType.Type() == sqltypes.Text {
			return nil, 0 // The limit of TEXT counts bytes, so longer values exist.
		}
		return string([]rune(text)[:maxLength]), -1
	default:
		return text, 0
	}
}

// resolveCollation returns the collation under which two strings compare.
func resolveCollation(ctx *sql.Context, left, right sql.Expression) sql.CollationID {
	leftCollation, leftCoercibility := sql.GetCoercibility(ctx, left)
	rightCollation, rightCoercibility := sql.GetCoercibility(ctx, right)
	if leftCoercibility == rightCoercibility && leftCollation.CharacterSet() != rightCollation.CharacterSet() {
		// MySQL prefers binary, and then the character set that contains the other.
		if rightCollation == sql.Collation_binary ||
			leftCollation != sql.Collation_binary && rightCollation.CharacterSet().MaxLength() > leftCollation.CharacterSet().MaxLength() {
			return rightCollation
		}
		return leftCollation
	}
	collation, _ := sql.ResolveCoercibility(leftCollation, leftCoercibility, rightCollation, rightCoercibility)
	return collation
}

// coerceOperands converts the operands of a comparison to their common type,
// unless they belong to one family already.
func coerceOperands(ctx *sql.Context, left, right sql.Expression) (sql.Expression, sql.Expression) {
	leftType, rightType := GetPlainType(ctx, left), GetPlainType(ctx, right)
	leftFamily, rightFamily := getFamily(leftType), getFamily(rightType)
	hasFamily := func(family family) bool { return leftFamily == family || rightFamily == family }
	var common sql.Type
	switch {
	case (sqltype.IsTimeType(leftType) || sqltype.IsTimeType(rightType)) && !leftType.Equals(rightType):
		return convertToLibraryTime(ctx, left), convertToLibraryTime(ctx, right)
	case hasFamily(familyOther) || leftType.Equals(rightType) && !leftFamily.isString():
		return left, right
	case leftFamily.isString() && rightFamily.isString():
		collation := resolveCollation(ctx, left, right)
		if !hasFamily(familyMember) && leftType.(sql.StringType).Collation() == collation && rightType.(sql.StringType).Collation() == collation {
			return left, right
		}
		common = newTextType(collation)
	case hasFamily(familyDatetime):
		common = types.DatetimeMaxPrecision
	case hasFamily(familyFloat):
		common = types.Float64
	case hasFamily(familyMember) || leftFamily <= familyUnsigned && rightFamily <= familyUnsigned && (leftFamily == rightFamily || !isWide(leftType) || !isWide(rightType)):
		return left, right
	default:
		common = types.InternalDecimalType
	}
	return newCoercion(ctx, left, common), newCoercion(ctx, right, common)
}

// isWide reports whether an integer type has values that a DOUBLE cannot hold. The
// library compares a signed with an unsigned integer as DOUBLE.
func isWide(integerType sql.Type) bool {
	return integerType.Type() == sqltypes.Int64 || integerType.Type() == sqltypes.Uint64
}

func newCoercion(ctx *sql.Context, operand sql.Expression, target sql.Type) sql.Expression {
	sourceType, targetFamily := GetPlainType(ctx, operand), getFamily(target)
	if targetFamily.isNumber() {
		operand = refuseTemporalLiteral(operand)
	}
	convert := func(ctx *sql.Context, arguments []table.Value) (table.Value, error) {
		switch value := arguments[0]; targetFamily {
		case familyFloat:
			return toFloat(ctx, sourceType, value), nil
		case familyDecimal:
			number, err := toExactNumber(ctx, sourceType, value)
			return number.ToDecimal(), err
		case familyDatetime:
			datetime, err := sqltype.ConvertToType(ctx, &preciseDatetime, sourceType, sqltype.BoxValue(value))
			if err != nil {
				return table.Value{}, wire.NewError(wire.CodeTruncatedValue, "Incorrect DATETIME value: %v", value)
			}
			return datetime, nil
		default:
			if bitType, isBit := sourceType.(types.BitType); isBit && value.IsExactNumber() {
				return table.NewBytes(binary.BigEndian.AppendUint64(nil, value.Uint())[8-(bitType.NumberOfBits()+7)/8:]), nil
			}
			return table.NewString(sqltype.FormatValue(sourceType, value)), nil
		}
	}
	return &Function{Name: "coerce", Arguments: []sql.Expression{operand}, ResultType: target, Compute: convert}
}

func coerceAll(ctx *sql.Context, operands []sql.Expression, target sql.Type) (coerced []sql.Expression) {
	for _, operand := range operands {
		coerced = append(coerced, newCoercion(ctx, operand, target))
	}
	return coerced
}
