package compile

import (
	"math"
	"strconv"
	"unicode/utf8"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/expr"
	"github.com/vinterhall/vinterdb/internal/sql/sqltype"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Types of computed values. They are immutable.
var (
	integerType = &table.Type{Kind: table.TypeBigInt}
	doubleType  = &table.Type{Kind: table.TypeDouble}
	textType    = newStringType(sqltype.DefaultCollation)
)

func newStringType(collation table.Collation) *table.Type {
	if collation == table.CollationBinary {
		return &table.Type{Kind: table.TypeBlob, Length: table.LongBlobLength}
	}
	return &table.Type{Kind: table.TypeText, Length: table.LongBlobLength, Collation: collation}
}

// family is a group of types whose values combine without a conversion.
type family uint8

const (
	familyExact family = iota
	familyFloat
	familyString
	familyDatetime
	familyTime
	// familyOpaque holds ENUM, SET, YEAR, BIT and JSON, whose values combine only with the same type.
	familyOpaque
)

func getFamily(valueType *table.Type) family {
	switch kind := valueType.ValueKind(); {
	case valueType.IsInteger() || kind == table.KindDecimal:
		return familyExact
	case kind == table.KindFloat32 || kind == table.KindFloat64:
		return familyFloat
	case valueType.IsCharacterString() || valueType.IsBinaryString():
		return familyString
	case kind == table.KindDatetime:
		return familyDatetime
	case kind == table.KindTime:
		return familyTime
	}
	return familyOpaque
}

// Source is where the value of a parameter comes from.
type Source uint8

// Sources of parameters.
const (
	SourceArgument Source = iota // a placeholder of the statement
	SourceTime                   // NOW(), truncated to the scale of the coercion's target
	SourceParty                  // CURRENT_PARTY()
)

// Binding describes how to compute one parameter for each execution.
type Binding struct {
	Coercion
	Source Source
	// Argument is the index of the placeholder, for SourceArgument.
	Argument int
}

// Coercion converts a literal or an argument for its context.
type Coercion struct {
	// Target is the type of the assigned column, or of the operand with which the value is combined.
	Target *table.Type
	// IsAssignment requires a valid value of Target. Otherwise only the family must match.
	IsAssignment bool
	// RejectsText is set where nothing shows that a string stands for a number.
	RejectsText bool
	isNegated   bool
}

// Apply converts value. isValid is false if the conversion is an error, needs a warning, or is one of
// MySQL's rarer ones.
func (coercion *Coercion) Apply(value table.Value) (converted table.Value, isValid bool) {
	if coercion.isNegated {
		if value, isValid = negateLiteral(value); !isValid {
			return value, false
		}
	}
	if value.IsNull() {
		return value, true
	}
	if value, isValid = coercion.convertKind(value); !isValid || !coercion.IsAssignment {
		return value, isValid
	}
	value, err := coercion.Target.Convert(value)
	return value, err == nil
}

func (coercion *Coercion) convertKind(value table.Value) (converted table.Value, isValid bool) {
	target, isText := coercion.Target, value.Kind() == table.KindString
	switch getFamily(target) {
	case familyExact:
		if isText && !coercion.RejectsText {
			value, isValid = ParseNumber(value.Text())
			if value.Kind() == table.KindUint {
				value = value.ToDecimal()
			}
			return value, isValid && !value.IsFloat()
		} else if value.IsFloat() {
			return convertFloatToExact(value.Float64(), target.Scale)
		}
		return value, value.IsExactNumber()
	case familyFloat:
		if !value.IsFloat() {
			var err error
			if value, err = doubleType.Parse(textType.FormatValue(value)); err != nil {
				return value, false
			}
		}
		if coercion.IsAssignment && target.Kind == table.TypeFloat {
			value = table.NewFloat32(float32(value.Float64()))
		}
		return value, true
	case familyString:
		if coercion.IsAssignment && value.IsExactNumber() {
			return table.NewString(value.String()), true
		}
		return value, isText && (coercion.IsAssignment || target.IsBinaryString() || utf8.ValidString(value.Text()))
	case familyDatetime:
		if isText {
			return table.ParseDatetime(value.Text())
		}
		return value, value.Kind() == table.KindDatetime
	case familyTime:
		if isText {
			return table.ParseTime(value.Text())
		}
		return value, false
	}
	return convertToOpaque(target, value)
}

// convertFloatToExact accepts a DOUBLE that is a short decimal with at most maxScale fraction digits.
// JavaScript drivers bind every number as a DOUBLE.
func convertFloatToExact(number float64, maxScale uint8) (converted table.Value, isValid bool) {
	const maxExactMagnitude = 1e15
	if math.Abs(number) >= maxExactMagnitude {
		return table.Value{}, false
	}
	converted, err := table.ParseDecimal(strconv.FormatFloat(number, 'f', -1, 64))
	return converted, err == nil && converted.Scale() <= maxScale
}

func convertToOpaque(target *table.Type, value table.Value) (converted table.Value, isValid bool) {
	if target.Kind == table.TypeYear || target.Kind == table.TypeBit {
		return table.NewUint(value.Uint()), value.Kind() == table.KindInt && value.Int() >= 0
	}
	if value.Kind() != table.KindString {
		return value, false
	}
	converted, err := target.Parse(value.Text())
	return converted, err == nil
}

// coerceOperand returns the node of an operand for use in the context that coercion describes.
func (compiler *Compiler) coerceOperand(compiled operand, coercion Coercion) (expr.Node, error) {
	targetFamily := getFamily(coercion.Target)
	coercion.isNegated = compiled.isNegated
	switch {
	case compiled.valueType != nil:
		requiresSameType := targetFamily == familyOpaque || targetFamily == familyFloat && coercion.IsAssignment
		if getFamily(compiled.valueType) == targetFamily && (!requiresSameType || compiled.valueType.Equal(coercion.Target)) {
			return compiled.node, nil
		}
	case compiled.isBinary && targetFamily != familyString:
	case compiled.node.Operator == expr.OpParameter:
		if compiled.node.Slot == partySlot {
			return compiler.addBinding(Binding{Coercion: coercion, Source: SourceParty}), nil
		}
		return compiler.addBinding(Binding{Coercion: coercion, Argument: compiled.node.Slot}), nil
	default:
		if value, isValid := coercion.Apply(compiled.node.Value); isValid {
			return expr.NewConstant(value), nil
		}
	}
	return expr.Node{}, newUnsupportedError(compiled.source, "needs a conversion to "+coercion.Target.String())
}

// partySlot marks CURRENT_PARTY(), which like a placeholder takes the collation of its context.
const partySlot = -1

func (compiler *Compiler) addBinding(binding Binding) expr.Node {
	compiler.Bindings = append(compiler.Bindings, binding)
	return expr.Node{Operator: expr.OpParameter, Slot: len(compiler.Bindings) - 1}
}

// compileUnified compiles expressions that are compared or combined, and returns their common type.
func (compiler *Compiler) compileUnified(sources ...ast.Expr) ([]expr.Node, *table.Type, error) {
	operands := make([]operand, len(sources))
	var common *table.Type
	for index, source := range sources {
		compiled, err := compiler.compileOperand(source)
		if err != nil {
			return nil, nil, err
		}
		if compiled.valueType != nil {
			if compiled, err = compiler.convertOpaque(compiled); err != nil {
				return nil, nil, err
			}
			if common != nil && common.Collation != compiled.valueType.Collation {
				return nil, nil, newUnsupportedError(source, "differs in type or collation from the other operands")
			}
			if common == nil || compiled.valueType.Scale > common.Scale {
				common = compiled.valueType
			}
		}
		operands[index] = compiled
	}
	coercion := Coercion{Target: common}
	if common == nil {
		coercion = chooseDefaultCoercion(operands)
	}
	nodes := make([]expr.Node, len(operands))
	for index, compiled := range operands {
		var err error
		if nodes[index], err = compiler.coerceOperand(compiled, coercion); err != nil {
			return nil, nil, err
		}
	}
	return nodes, coercion.Target, nil
}

// chooseDefaultCoercion handles operands of which none has a type: they are all text or all numbers.
func chooseDefaultCoercion(operands []operand) Coercion {
	coercion := Coercion{Target: integerType, RejectsText: true}
	for _, compiled := range operands {
		if compiled.isBinary {
			return Coercion{Target: newStringType(table.CollationBinary)}
		} else if compiled.node.Value.Kind() == table.KindString {
			coercion.Target = textType
		}
	}
	return coercion
}

// convertOpaque gives an ENUM or SET its text, and in a CHECK constraint a YEAR or BIT its number.
func (compiler *Compiler) convertOpaque(compiled operand) (operand, error) {
	switch valueType := compiled.valueType; {
	case getFamily(valueType) != familyOpaque:
	case len(valueType.Members) > 0:
		compiled.node, compiled.valueType = expr.NewOperation(expr.OpMemberName, compiled.node), newStringType(valueType.Collation)
	case valueType.Kind != table.TypeJSON && compiler.isCheck:
		compiled.valueType = integerType
	default:
		return operand{}, newUnsupportedError(compiled.source, "has the type "+valueType.String())
	}
	return compiled, nil
}
