package scalar

import (
	"math"
	"slices"
	"unicode/utf8"

	"github.com/vinterhall/vinterdb/internal/sql/scalar/temporal"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Parameter is the argument of a placeholder, or a literal that was taken out of a statement's text.
type Parameter struct {
	Value table.Value
	Form  ParameterForm
}

// ParameterForm distinguishes the types that share a kind of value.
type ParameterForm uint8

// The forms of parameters.
const (
	FormPlain       ParameterForm = iota
	FormBinary                    // a string without a character set
	FormHexadecimal               // a hexadecimal or bit literal
	FormDate                      // a datetime without a time
	FormWholeDouble               // an integer that the client sent as a DOUBLE
	// FormLongFraction is the text of a DOUBLE that has no exponent and more fraction digits than a DECIMAL. It keeps
	// them in an assignment or comparison, and is a DECIMAL in arithmetic.
	FormLongFraction
)

// NewDoubleParameter returns a parameter that is a DOUBLE in expressions. JavaScript drivers send every number as a
// DOUBLE, so one without a fraction is also valid where an integer is required.
func NewDoubleParameter(number float64) Parameter {
	if integer := int64(number); math.Abs(number) < 1<<53 && float64(integer) == number {
		return Parameter{table.NewInt(integer), FormWholeDouble}
	}
	return Parameter{Value: table.NewFloat64(number)}
}

// ParseDecimalParameter parses the text of a DECIMAL parameter. Unlike a literal, it stays exact with an exponent.
func ParseDecimalParameter(text string) (parameter Parameter, isValid bool) {
	prefix := findNumericPrefix(text)
	decimal, isInRange := prefix.toDecimal()
	return Parameter{Value: decimal}, isInRange && prefix.isComplete && prefix.text != ""
}

// nameWholeDouble is the name of the OpConvert that makes a parameter of FormWholeDouble a DOUBLE.
const nameWholeDouble = "double"

// UnwrapWholeDouble returns a parameter of FormWholeDouble as an integer, and any other node unchanged.
func (node *Expr) UnwrapWholeDouble() *Expr {
	if node.Op == OpConvert && node.Name == nameWholeDouble {
		return node.Args[0]
	}
	return node
}

// parameterClass determines the type of a parameter.
type parameterClass struct {
	kind  table.Kind
	form  ParameterForm
	scale uint8
}

func (parameter *Parameter) getClass() parameterClass {
	class := parameterClass{parameter.Value.Kind(), parameter.Form, parameter.Value.Scale()}
	if class.kind >= table.KindDatetime && parameter.Value.Int()%temporal.Second != 0 {
		class.scale = temporal.MaxFractionDigits
	}
	return class
}

// GetType returns a type that does not depend on the size of the value. Text has the default collation.
func (parameter Parameter) GetType() Type { return parameter.getCollatedType(DefaultCollation) }

func (parameter Parameter) getCollatedType(textCollation table.Collation) Type {
	switch class := parameter.getClass(); class.kind {
	case table.KindNull:
		return NullType
	case table.KindInt:
		return IntegerType
	case table.KindUint:
		return UnsignedType
	case table.KindDecimal:
		return newDecimalType(table.MaxDecimalPrecision, int(class.scale))
	case table.KindFloat32:
		return Type{Type: table.Type{Kind: table.TypeFloat}}
	case table.KindFloat64:
		return Type{Type: DoubleType.Type, isLongFraction: class.form == FormLongFraction}
	case table.KindTime:
		return newTemporalType(table.TypeTime, class.scale)
	case table.KindDatetime:
		if class.form == FormDate {
			return dateType
		}
		return newTemporalType(table.TypeDatetime, class.scale)
	}
	collation := derivedCollation{textCollation, CoercibilityLiteral}
	if parameter.Form != FormPlain {
		collation.collation = table.CollationBinary
	}
	stringType := collation.newStringType(table.BlobLength / utf8.UTFMax)
	stringType.isHexadecimal = parameter.Form == FormHexadecimal
	return stringType
}

// Signature records what binding assumed about the parameters of a statement. A plan is valid for the
// parameters that its signature accepts. After Seal it is safe for concurrent use.
type Signature struct {
	parameters     []Parameter
	parameterCount int
	classes        []assumedClass
	properties     []assumedProperty
}

type assumedClass struct {
	index int
	class parameterClass
}

// assumedProperty is a property of a value that a type depends on, such as the digits of ROUND.
type assumedProperty struct {
	operand  *Expr
	measure  func(table.Value) int
	expected int
}

// NewSignature starts the signature of a statement that is bound with parameters.
func NewSignature(parameters []Parameter) *Signature {
	return &Signature{parameters: parameters, parameterCount: len(parameters)}
}

// Seal ends binding and releases the parameters.
func (signature *Signature) Seal() { signature.parameters = nil }

// Accepts reports whether binding with parameters would give the same trees.
func (signature *Signature) Accepts(parameters []Parameter) bool {
	if len(parameters) != signature.parameterCount {
		return false
	}
	for _, assumed := range signature.classes {
		if parameters[assumed.index].getClass() != assumed.class {
			return false
		}
	}
	return !slices.ContainsFunc(signature.properties, func(assumed assumedProperty) bool {
		return assumed.measure(evaluateDuringBinding(assumed.operand, parameters)) != assumed.expected
	})
}

// evaluateDuringBinding returns NULL after an error, which the execution reports.
func evaluateDuringBinding(operand *Expr, parameters []Parameter) table.Value {
	if operand.Op == OpParameter {
		return parameters[operand.Index].Value
	}
	ctx := Context{Statement: new(Statement), Parameters: parameters}
	if value := operand.Evaluate(&ctx); ctx.err == nil {
		return value
	}
	return null
}

// measureConstant returns a property of an operand that consists of literals and parameters, and records it
// in the signature. It returns fallback for any other operand.
func (binder *Binder) measureConstant(operand *Expr, fallback int, measure func(table.Value) int) int {
	isConstant := operand.nodeCount <= maxCopiedNodeCount
	operand.Walk(func(node *Expr) bool {
		_, isFunction := node.Data.(*function) // It could run for a long time.
		isConstant = isConstant && !isFunction && node.Op != OpLike && (node.ownStability == Immutable || node.Op == OpParameter)
		return isConstant
	})
	if !isConstant {
		return fallback
	} else if operand.IsImmutable() {
		return measure(evaluateDuringBinding(operand, nil))
	}
	signature := binder.Signature
	property := measure(evaluateDuringBinding(operand, signature.parameters))
	signature.properties = append(signature.properties, assumedProperty{operand, measure, property})
	return property
}
