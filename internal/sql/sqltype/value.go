package sqltype

import (
	"encoding/binary"
	"fmt"
	"math"
	"time"

	"github.com/cockroachdb/apd/v3"
	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/vinterhall/vinterdb/internal/sql/wire"
	"github.com/vinterhall/vinterdb/proof/table"
)

// ToLibraryValue returns the library's form of a stored value.
func ToLibraryValue(columnType *table.Type, value table.Value) any {
	if value.IsNull() {
		return nil
	}
	switch columnType.Kind {
	case table.TypeTinyInt:
		return narrowInteger[int8, uint8](value)
	case table.TypeSmallInt:
		return narrowInteger[int16, uint16](value)
	case table.TypeMediumInt, table.TypeInt:
		return narrowInteger[int32, uint32](value)
	case table.TypeYear:
		return int16(value.Uint())
	case table.TypeEnum:
		return uint16(value.Uint())
	case table.TypeBinary, table.TypeVarBinary, table.TypeBlob:
		// The copy protects the store's cache from functions that modify their argument.
		return []byte(value.Text())
	case table.TypeJSON:
		return StoredJSON(value.Text())
	default:
		return BoxValue(value)
	}
}

func narrowInteger[Signed int8 | int16 | int32, Unsigned uint8 | uint16 | uint32](value table.Value) any {
	if value.Kind() == table.KindUint {
		return Unsigned(value.Uint())
	}
	return Signed(value.Int())
}

// BoxValue returns the library's form of a value in the widest type of its kind.
func BoxValue(value table.Value) any {
	switch value.Kind() {
	case table.KindInt:
		return value.Int()
	case table.KindUint:
		return value.Uint()
	case table.KindDecimal:
		if coefficient, fits := value.Coefficient(); fits {
			return apd.New(coefficient, -int32(value.Scale()))
		}
		return apd.NewWithBigInt(new(apd.BigInt).SetMathBigInt(value.BigCoefficient()), -int32(value.Scale()))
	case table.KindFloat32:
		return value.Float32()
	case table.KindFloat64:
		return value.Float64()
	case table.KindString:
		return value.Text()
	case table.KindDatetime:
		return value.Datetime()
	case table.KindTime:
		return types.Timespan(value.Int())
	default:
		return nil
	}
}

// FromLibraryValue converts the result of an expression of type libraryType.
// ENUM, SET and JSON values become their text.
func FromLibraryValue(ctx *sql.Context, libraryType sql.Type, value any) (table.Value, error) {
	switch value := value.(type) {
	case nil:
		return table.Value{}, nil
	case bool:
		return table.NewBool(value), nil
	case int:
		return table.NewInt(int64(value)), nil
	case int8:
		return table.NewInt(int64(value)), nil
	case int16:
		return table.NewInt(int64(value)), nil
	case int32:
		return table.NewInt(int64(value)), nil
	case int64:
		return table.NewInt(value), nil
	case uint:
		return table.NewUint(uint64(value)), nil
	case uint8:
		return table.NewUint(uint64(value)), nil
	case uint16:
		if enum, isEnum := libraryType.(sql.EnumType); isEnum {
			member, _ := enum.At(int(value))
			return table.NewString(member), nil
		}
		return table.NewUint(uint64(value)), nil
	case uint32:
		return table.NewUint(uint64(value)), nil
	case uint64:
		if set, isSet := libraryType.(sql.SetType); isSet {
			members, err := set.BitsToString(value)
			return table.NewString(members), err
		}
		return table.NewUint(value), nil
	case float32:
		return table.NewFloat32(value), nil
	case float64:
		return table.NewFloat64(value), nil
	case *apd.Decimal:
		return convertDecimal(value)
	case string:
		return table.NewString(value), nil
	case []byte:
		return table.NewBytes(value), nil
	case time.Time:
		_, zoneOffset := value.Zone()
		return table.NewDatetime(value.Add(time.Duration(zoneOffset) * time.Second).UnixMicro()), nil
	case types.Timespan:
		return table.NewTime(value.AsMicroseconds()), nil
	case StoredJSON:
		return table.NewString(string(value)), nil
	case sql.JSONWrapper:
		text, err := types.JsonToMySqlString(ctx, value)
		return table.NewString(text), err
	case []any:
		return table.Value{}, sql.ErrInvalidOperandColumns.New(1, len(value))
	default:
		formatted, err := libraryType.SQL(ctx, nil, value)
		return table.NewString(formatted.ToString()), err
	}
}

// maxDecimalExponent keeps a number such as 1e99999 from being expanded.
const maxDecimalExponent = 400

func convertDecimal(decimal *apd.Decimal) (table.Value, error) {
	if decimal.Form != apd.Finite || decimal.NumDigits()+int64(decimal.Exponent) > maxDecimalExponent {
		return table.Value{}, fmt.Errorf("%w: %s for a decimal", table.ErrOutOfRange, decimal.Text('g'))
	}
	if scale := min(max(-decimal.Exponent, 0), table.MaxDecimalScale); scale != -decimal.Exponent {
		rounded := new(apd.Decimal)
		if _, err := apd.BaseContext.WithPrecision(2*maxDecimalExponent).Quantize(rounded, decimal, -scale); err != nil {
			return table.Value{}, fmt.Errorf("%w: %w", table.ErrOutOfRange, err)
		}
		decimal = rounded
	}
	if decimal.Coeff.IsInt64() {
		return table.NewDecimal(int64(decimal.Sign())*decimal.Coeff.Int64(), uint8(-decimal.Exponent)), nil
	}
	coefficient := decimal.Coeff.MathBigInt()
	if decimal.Negative {
		coefficient.Neg(coefficient)
	}
	return table.NewBigDecimal(coefficient, uint8(-decimal.Exponent)), nil
}

// AppendValue appends a value to the current result row. scratch is a reusable
// buffer, which AppendValue returns.
func AppendValue(conn *wire.Conn, scratch []byte, columnType *table.Type, value table.Value) []byte {
	switch kind := value.Kind(); {
	case kind == table.KindNull:
		conn.AppendNull()
	case kind == table.KindString:
		conn.AppendText(value.Bytes())
	case columnType.Kind == table.TypeBit:
		scratch = binary.BigEndian.AppendUint64(scratch[:0], value.Uint())
		conn.AppendText(scratch[8-(columnType.Length+7)/8:])
	case kind == table.KindInt:
		conn.AppendInt(value.Int())
	case kind == table.KindUint && columnType.IsInteger():
		conn.AppendUint(value.Uint())
	default:
		scratch = columnType.AppendText(scratch[:0], value)
		conn.AppendText(scratch)
	}
	return scratch
}

// AppendLibraryValue is AppendValue for the result of an expression of type libraryType.
func AppendLibraryValue(ctx *sql.Context, conn *wire.Conn, scratch []byte, libraryType sql.Type, boxed any) ([]byte, error) {
	value, err := FromLibraryValue(ctx, libraryType, boxed)
	if err != nil {
		return scratch, err
	}
	format, value := ChooseFormat(libraryType, value)
	return AppendValue(conn, scratch, &format, value), nil
}

// ChooseFormat returns the type and the value whose text form is that of the
// result of an expression of type libraryType.
func ChooseFormat(libraryType sql.Type, value table.Value) (table.Type, table.Value) {
	format := table.Type{Kind: table.TypeBigInt}
	if (value.Kind() == table.KindTime || value.Kind() == table.KindDatetime) && value.Int()%1e6 != 0 {
		format.Scale = MaxFractionDigits
	}
	switch typed := libraryType.(type) {
	case types.NumberTypeImpl_, types.StringType:
	case types.BitType:
		format = table.Type{Kind: table.TypeBit, Length: uint32(typed.NumberOfBits())}
	case sql.DatetimeType:
		if format.Scale = uint8(typed.Precision()); types.IsDateType(typed) {
			format.Kind = table.TypeDate
		}
	case TimeType:
		// A UNION inside a query has the type of its first operand, which may have too few digits.
		if value.Int()%int64(math.Pow10(MaxFractionDigits-int(typed.Scale))) == 0 {
			format.Scale = typed.Scale
		}
	case types.YearType_:
		if value.Kind() == table.KindInt {
			format, value = table.Type{Kind: table.TypeYear}, table.NewUint(value.Uint())
		}
	case sql.DecimalType:
		// The library declares the maximum scale where it does not know the scale.
		if value.IsExactNumber() && value.Scale() != typed.Scale() && typed.Scale() < table.MaxDecimalScale {
			value = value.Rescale(typed.Scale())
		}
	}
	return format, value
}

// ShiftTimestamp adds offset to a TIMESTAMP, which is stored in UTC and shown in
// the session's time zone. It returns values of other types unchanged.
func ShiftTimestamp(columnType *table.Type, value table.Value, offset time.Duration) table.Value {
	if offset == 0 || columnType.Kind != table.TypeTimestamp || value.IsNull() {
		return value
	}
	return table.NewDatetime(value.Int() + offset.Microseconds())
}
