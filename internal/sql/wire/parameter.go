package wire

import (
	"fmt"
	"math"
	"unique"

	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
)

// ParameterKind selects the field of a Parameter that holds its value.
type ParameterKind uint8

// The kinds from ParameterDecimal on hold their value as text in Bytes.
const (
	ParameterNull ParameterKind = iota
	ParameterInt
	// ParameterUint is an integer above math.MaxInt64; Int holds its bits.
	ParameterUint
	ParameterFloat
	ParameterDecimal
	ParameterString
	// ParameterBinary is a string without a character set. Many drivers send
	// binary values as ParameterString instead.
	ParameterBinary
	// ParameterTemporal is a date, a time or both, in the format of an SQL literal.
	ParameterTemporal
)

// Parameter is the value of one placeholder.
type Parameter struct {
	Kind  ParameterKind
	Int   int64
	Float float64
	Bytes []byte
}

func (statement *preparedStatement) getParameterTypes() string {
	if statement.parameterTypes == (unique.Handle[string]{}) {
		return ""
	}
	return statement.parameterTypes.Value()
}

// readParameterTypes consumes the part of an execution before the values. After an error, the next execution must have types.
func (statement *preparedStatement) readParameterTypes(reader *payloadReader) (nullBitmap []byte, _ error) {
	count := int(statement.parameterCount)
	if count == 0 {
		return nil, nil
	}
	nullBitmap = reader.readBytes(uint64(count+7) / 8)
	if hasTypes := reader.readFixed(1) != 0; hasTypes {
		if types := reader.readBytes(2 * uint64(count)); string(types) != statement.getParameterTypes() {
			statement.parameterTypes = unique.Make(string(types))
		}
	}
	if reader.isMalformed || len(statement.getParameterTypes()) != 2*count {
		statement.parameterTypes = unique.Handle[string]{}
		return nil, sqlerror.NewError(sqlerror.CodeMalformedPacket, "Malformed packet: expected the types of %d parameters", count)
	}
	return nullBitmap, nil
}

func (statement *preparedStatement) decodeParameters(reader *payloadReader, nullBitmap []byte, parameters []Parameter) ([]Parameter, error) {
	count, types := int(statement.parameterCount), statement.getParameterTypes()
	for index := range count {
		columnType, isUnsigned := ColumnType(types[2*index]), types[2*index+1]&0x80 != 0
		var parameter Parameter
		if data, isLong := statement.longData[index]; isLong {
			parameter = Parameter{Kind: getTextKind(columnType), Bytes: data}
		} else if nullBitmap[index/8]&(1<<(index%8)) == 0 {
			parameter = decodeParameter(reader, columnType, isUnsigned)
		}
		if reader.isMalformed {
			return nil, sqlerror.NewError(sqlerror.CodeMalformedPacket, "Malformed packet: parameter %d of %d is truncated", index+1, count)
		}
		if math.IsNaN(parameter.Float) || math.IsInf(parameter.Float, 0) {
			return nil, sqlerror.NewError(sqlerror.CodeWrongArguments, "Parameter %d is %v, which SQL cannot represent", index+1, parameter.Float)
		}
		parameters = append(parameters, parameter)
	}
	return parameters, nil
}

func decodeParameter(reader *payloadReader, columnType ColumnType, isUnsigned bool) Parameter {
	if size := columnType.getIntegerSize(); size > 0 {
		value := int64(reader.readFixed(size))
		if isUnsigned && value < 0 {
			return Parameter{Kind: ParameterUint, Int: value}
		}
		if unusedBits := 64 - 8*size; !isUnsigned {
			value = value << unusedBits >> unusedBits
		}
		return Parameter{Kind: ParameterInt, Int: value}
	}
	switch columnType {
	case TypeNull:
		return Parameter{}
	case TypeFloat:
		return Parameter{Kind: ParameterFloat, Float: float64(math.Float32frombits(uint32(reader.readFixed(4))))}
	case TypeDouble:
		return Parameter{Kind: ParameterFloat, Float: math.Float64frombits(reader.readFixed(8))}
	case TypeDate, TypeDateTime, TypeTimestamp, TypeTime:
		return Parameter{Kind: ParameterTemporal, Bytes: formatTemporal(reader.readLengthPrefixed(), columnType)}
	default:
		return Parameter{Kind: getTextKind(columnType), Bytes: reader.readLengthPrefixed()}
	}
}

func getTextKind(columnType ColumnType) ParameterKind {
	switch columnType {
	case typeOldDecimal, TypeDecimal:
		return ParameterDecimal
	case typeTinyBlob, typeMediumBlob, typeLongBlob, TypeBlob, TypeBit:
		return ParameterBinary
	default:
		return ParameterString
	}
}

// formatTemporal converts the binary form of a date or time to text. The form
// omits trailing fields that are zero, which is what reading past the end yields. A datetime can end with a time zone offset.
func formatTemporal(encoded []byte, columnType ColumnType) []byte {
	fields := payloadReader{remaining: encoded}
	text := make([]byte, 0, len("2006-01-02 15:04:05.000000+00:00"))
	var hours uint64
	if columnType == TypeTime {
		if isNegative := fields.readFixed(1) != 0; isNegative {
			text = append(text, '-')
		}
		hours = 24 * fields.readFixed(4)
	} else {
		text = fmt.Appendf(text, "%04d-%02d-%02d", fields.readFixed(2), fields.readFixed(1), fields.readFixed(1))
		if columnType == TypeDate {
			return text
		}
		text = append(text, ' ')
	}
	text = fmt.Appendf(text, "%02d:%02d:%02d", hours+fields.readFixed(1), fields.readFixed(1), fields.readFixed(1))
	if microseconds := fields.readFixed(4); microseconds != 0 {
		text = fmt.Appendf(text, ".%06d", microseconds)
	}
	if columnType != TypeTime && len(fields.remaining) >= 2 {
		sign, minutes := '+', int(int16(fields.readFixed(2)))
		if minutes < 0 {
			sign, minutes = '-', -minutes
		}
		text = fmt.Appendf(text, "%c%02d:%02d", sign, minutes/60, minutes%60)
	}
	return text
}
