package scalar

import (
	"encoding/base64"
	"encoding/binary"
	"math"
	"strconv"
	"unicode/utf8"

	"github.com/vinterhall/vinterdb/internal/sql/scalar/jsondoc"
	"github.com/vinterhall/vinterdb/internal/sql/scalar/temporal"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Convert returns operand as a value of target, which should be wide enough: unlike Assign, it checks no
// range or length. It returns operand itself if its values need no change.
func Convert(operand *Expr, target Type) *Expr {
	if operand.guardScale == 0 && haveSameRepresentation(&operand.Type, &target) {
		return operand
	}
	return newConversion(operand, target)
}

func haveSameRepresentation(source, target *Type) bool {
	switch {
	case target.Kind == 0:
		return true
	case source.getFamily() != target.getFamily() || source.ValueKind() != target.ValueKind() || source.Scale != target.Scale:
		return false
	case source.hasMembers():
		return source.Equal(&target.Type)
	case source.isIn(familyString):
		return source.Collation == target.Collation
	}
	return source.Kind == target.Kind || source.IsInteger() && target.IsInteger()
}

func newConversion(operand *Expr, target Type) *Expr {
	source := &operand.Type
	target.Nullable = target.isIn(familyTemporal) && !source.isIn(familyTemporal)
	node := Expr{Op: OpConvert, Name: "cast", Type: target, Args: []*Expr{operand}, compute: evaluateConversion}
	if source.Kind == table.TypeTime && target.isIn(familyDatetime) {
		node.ownStability = PerStatement // The date is the current one.
	}
	return newStrictNode(node)
}

func evaluateConversion(ctx *Context, node *Expr) table.Value {
	target := &node.Type
	value, source := ctx.evaluateForConversion(node.Args[0], target.Kind)
	if value.IsNull() {
		return null
	}
	switch target.getFamily() {
	case familyInteger:
		if value.Kind() == table.KindDecimal && target.Unsigned {
			if integer, fits := narrowDecimal(value.Rescale(0)); fits {
				value = integer
			}
		}
		return newInteger(ctx.convertToInteger(value, source).Uint(), target.isUnsignedInteger())
	case familyDecimal:
		return ctx.convertToExact(value, source).Rescale(target.Scale)
	case familyFloat:
		number := ctx.convertToFloat(value, source)
		if target.Kind == table.TypeDouble {
			return table.NewFloat64(number)
		} else if math.Abs(number) > math.MaxFloat32 {
			return ctx.failOverflow(node)
		}
		return table.NewFloat32(float32(number))
	case familyDatetime, familyTime:
		return ctx.convertToTemporal(value, source, &target.Type)
	case familyJSON:
		return ctx.convertToJSON(value, source)
	}
	if target.hasMembers() {
		member, err := target.Parse(source.FormatText(ctx, value))
		ctx.Fail(err)
		return member
	}
	return table.NewString(source.FormatText(ctx, value))
}

func newInteger(bits uint64, isUnsigned bool) table.Value {
	if isUnsigned {
		return table.NewUint(bits)
	}
	return table.NewInt(int64(bits))
}

// toNumber converts an operand of arithmetic.
func toNumber(operand *Expr) *Expr {
	if operand.Type.Kind == table.TypeDecimal {
		return operand
	}
	return Convert(operand, operand.Type.getNumericType())
}

func toDouble(operand *Expr) *Expr { return Convert(operand, DoubleType) }

// toInteger converts to BIGINT or BIGINT UNSIGNED.
func toInteger(operand *Expr) *Expr {
	if operand.Type.isIn(familyInteger) {
		return operand
	} else if operand.Type.isHexadecimal {
		return newConversion(operand, UnsignedType)
	}
	return newConversion(operand, IntegerType)
}

func toString(operand *Expr) *Expr {
	if operand.Type.IsCharacterString() || operand.Type.IsBinaryString() {
		return operand
	}
	return newConversion(operand, operand.Type.getCollation().newStringType(operand.Type.CountCharacters()))
}

// ConvertMembersToText returns an ENUM or SET as its text, and any other operand unchanged. In MySQL, the result of a
// subquery, an aggregate or a window function has no member number.
func ConvertMembersToText(operand *Expr) *Expr {
	if operand.Type.hasMembers() {
		return toString(operand)
	}
	return operand
}

// AppendText appends a value that is not NULL in the form of the text protocol.
func (valueType *Type) AppendText(ctx *Context, buffer []byte, value table.Value) []byte {
	switch valueType.Kind {
	case table.TypeDecimal:
		value = value.Rescale(valueType.Scale)
	case table.TypeFloat:
		const significantDigits = 6
		rounded, _ := strconv.ParseFloat(strconv.FormatFloat(value.Float64(), 'e', significantDigits-1, 64), 64) // The text is a number.
		value = table.NewFloat64(rounded)
	case table.TypeTimestamp:
		value = table.NewDatetime(temporal.ToLocal(value.Int(), ctx.Zone))
	case table.TypeJSON:
		return append(buffer, jsondoc.Normalize(value.Text())...)
	case table.TypeBit:
		var encoded [8]byte
		binary.BigEndian.PutUint64(encoded[:], value.Uint())
		return append(buffer, encoded[(64-valueType.Length)/8:]...)
	}
	return valueType.Type.AppendText(buffer, value)
}

// FormatText returns what AppendText appends.
func (valueType *Type) FormatText(ctx *Context, value table.Value) string {
	switch {
	case valueType.hasMembers():
		return valueType.FormatValue(value)
	case valueType.isIn(familyString):
		return value.Text()
	}
	var buffer [32]byte
	return string(valueType.AppendText(ctx, buffer[:0], value))
}

func newJSON(document jsondoc.Document) table.Value { return table.NewString(string(document)) }

// opaqueTypeCodes are the numbers by which MySQL's JSON text names the type of a binary value.
var opaqueTypeCodes = map[table.TypeKind]int{table.TypeVarBinary: 15, table.TypeBit: 16, table.TypeBlob: 252, table.TypeBinary: 254}

// convertToJSON returns the JSON value that stands for an SQL value. Text becomes a JSON string.
func (ctx *Context) convertToJSON(value table.Value, source *Type) table.Value {
	switch {
	case source.Kind == table.TypeJSON:
		return newJSON(jsondoc.Normalize(value.Text()))
	case source.isBoolean:
		return table.NewString(strconv.FormatBool(value.Int() != 0))
	case source.getCollation().collation == table.CollationBinary:
		content := base64.StdEncoding.EncodeToString(source.AppendText(ctx, nil, value))
		return newJSON(jsondoc.NewString("base64:type" + strconv.Itoa(opaqueTypeCodes[source.Kind]) + ":" + content))
	case source.isIn(familyExact):
		return table.NewString(value.String())
	case source.isIn(familyFloat):
		return newJSON(jsondoc.NewDouble(value.Float64()))
	case source.isIn(familyTemporal):
		precise := newTemporalType(source.Kind, temporal.MaxFractionDigits)
		return newJSON(jsondoc.NewString(precise.FormatText(ctx, value)))
	}
	text := source.FormatText(ctx, value)
	if !utf8.ValidString(text) {
		return ctx.failInvalidCharacters(text)
	}
	return newJSON(jsondoc.NewString(text))
}
