package policycheck

import (
	"cmp"
	"errors"
	"slices"
	"strconv"
	"strings"
	"time"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

// family is a set of kinds whose values replay can compare.
type family uint8

const (
	// familyAny is that of NULL and of the columns of an absent table.
	familyAny family = iota
	familyText
	familyNumber
	familyFloat
	familyDatetime
	familyTime
)

func (family family) String() string {
	return [...]string{"any value", "text", "an exact number", "a floating-point number", "a date", "a TIME"}[family]
}

func getFamily(kind table.Kind) family {
	return map[table.Kind]family{
		table.KindInt: familyNumber, table.KindUint: familyNumber, table.KindDecimal: familyNumber, table.KindFloat32: familyFloat,
		table.KindFloat64: familyFloat, table.KindString: familyText, table.KindDatetime: familyDatetime, table.KindTime: familyTime,
	}[kind]
}

type valueType struct {
	family family
	// isBinary makes text count bytes instead of characters.
	isBinary, isTimestamp bool
	// collation is from a COLLATE clause, or nil.
	collation *table.Collation
}

// operand is a compiled expression.
type operand struct {
	expr.Node
	valueType
	// columnType is set for a column, and constant for an expression that is evaluated here.
	columnType *table.Type
	constant   *scalar.Expr
	// nodeCount and height bound the tree, in which an operand can occur twice.
	nodeCount, height int
}

func (value operand) withType(common valueType) operand {
	value.valueType = common
	return value
}

func (value operand) isJSON() bool {
	return value.columnType != nil && value.columnType.Kind == table.TypeJSON
}

func (value operand) isKnownNonJSON() bool { return value.family != familyAny && !value.isJSON() }

func newLeaf(node expr.Node, leafType valueType) operand {
	return operand{Node: node, valueType: leafType, nodeCount: 1, height: 1}
}

func newLiteral(value table.Value) operand {
	return newLeaf(expr.NewConstant(value), valueType{family: getFamily(value.Kind())})
}

func describeType(columnType *table.Type) valueType {
	if len(columnType.Members) > 0 {
		return valueType{family: familyText}
	}
	return valueType{family: getFamily(columnType.ValueKind()), isBinary: columnType.IsBinaryString(), isTimestamp: columnType.Kind == table.TypeTimestamp}
}

func (compiler *compiler) build(operator expr.Operator, result family, operands ...operand) operand {
	built := newLeaf(expr.Node{Operator: operator}, valueType{family: result})
	for _, child := range operands {
		built.Operands, built.nodeCount, built.height = append(built.Operands, child.Node), built.nodeCount+child.nodeCount, max(built.height, child.height+1)
	}
	switch {
	case built.nodeCount > expr.MaxEncodedLength:
		return compiler.refuse("has more than %d operators", expr.MaxEncodedLength)
	case built.height > expr.MaxDepth:
		return compiler.refuse("has more than %d levels of nesting", expr.MaxDepth)
	}
	return built
}

// buildCollated is build for an operator with a collation. Text compares byte for byte unless an operand has COLLATE.
func (compiler *compiler) buildCollated(operator expr.Operator, result family, operands ...operand) operand {
	built, common := compiler.build(operator, result, operands...), mergeTypes(operands)
	switch {
	case compiler.err != nil:
	case common.collation != nil && !common.collation.IsByteOrder() && operator <= expr.OpLike:
		built.Collation = *common.collation
	case operator >= expr.OpLike && !common.isBinary:
		built.Collation = table.CollationBin
	}
	return built
}

// mergeTypes returns the family that the constants among operands take, and the attributes that any operand has.
func mergeTypes(operands []operand) (common valueType) {
	var constantFamily family
	for _, value := range operands {
		if value.constant != nil {
			constantFamily = max(constantFamily, value.family)
		} else {
			common.family = max(common.family, value.family)
		}
		common.isBinary, common.isTimestamp = common.isBinary || value.isBinary, common.isTimestamp || value.isTimestamp
		common.collation = cmp.Or(common.collation, value.collation)
	}
	if common.family == familyAny || constantFamily == familyNumber && slices.ContainsFunc(operands, operand.isMemberName) {
		common.family = constantFamily
	}
	return common
}

func (value operand) isMemberName() bool { return value.Operator == expr.OpMemberName }

// unify converts operands, in place, to one family.
func (compiler *compiler) unify(operands []operand) valueType {
	common := mergeTypes(operands)
	for index, value := range operands {
		if value.constant != nil && common.isTimestamp && value.family != familyAny {
			operands[index] = compiler.evaluateConstant(scalar.Convert(value.constant, newTemporalType(table.TypeTimestamp)), compiler.TimeZone)
		} else {
			operands[index] = compiler.convert(value, common.family)
		}
	}
	return common
}

func (compiler *compiler) convertAll(target family, operands []operand) []operand {
	for index := range operands {
		operands[index] = compiler.convert(operands[index], target)
	}
	return operands
}

// convert converts a constant, an exact number to its text, or an ENUM or SET to its number.
func (compiler *compiler) convert(value operand, target family) operand {
	switch {
	case value.family == target || value.family == familyAny || target == familyAny:
		return value
	case value.isMemberName() && target == familyNumber:
		return newLeaf(value.Operands[0], valueType{family: familyNumber})
	case value.constant == nil || target == familyText:
		return compiler.refuse("uses %v as %v; replay converts only constants, and computes only with exact numbers", value.family, target)
	case target == familyDatetime:
		return compiler.evaluateConstant(scalar.Convert(value.constant, newTemporalType(table.TypeDatetime)), time.UTC)
	case target == familyTime:
		return compiler.evaluateConstant(scalar.Convert(value.constant, newTemporalType(table.TypeTime)), time.UTC)
	case target == familyFloat:
		return compiler.evaluateConstant(scalar.Convert(value.constant, scalar.DoubleType), time.UTC)
	}
	text := strings.TrimSpace(value.Value.Text())
	if value.family == familyFloat {
		text = strconv.FormatFloat(value.Value.Float64(), 'f', -1, 64)
	}
	if integer, err := strconv.ParseInt(text, 10, 64); err == nil {
		return newLiteral(table.NewInt(integer))
	} else if decimal, err := table.ParseDecimal(text); err == nil && expr.IsWithinDecimalLimits(decimal) {
		return newLiteral(decimal)
	}
	return compiler.refuse("uses %v as %v", value.Value, target)
}

// convertToString is convert to familyText, and also takes an exact number.
func (compiler *compiler) convertToString(value operand, isBinary bool) operand {
	switch {
	case value.family == familyNumber && value.constant != nil:
		value = newLiteral(table.NewString(value.Value.String()))
	case value.family == familyNumber:
		value = compiler.build(expr.OpNumberText, familyText, value)
	}
	value = compiler.convert(value, familyText)
	value.isBinary, value.columnType = isBinary, nil
	return value
}

func newTemporalType(kind table.TypeKind) scalar.Type {
	return scalar.Type{Type: table.Type{Kind: kind, Scale: 6}}
}

var errNotConstant = errors.New("the expression depends on the row or the ledger")

func isConstant(source ast.Expr) bool {
	return parse.Walk(&source, parse.Visitor{Enter: func(node ast.SQLNode) error {
		switch node := node.(type) {
		case *ast.ColName, *ast.Subquery:
			return errNotConstant
		case *ast.FuncExpr:
			if name := node.Name.Lowered(); name == "current_party" || name == "ledger_time" || aggregateOperators[name] != 0 {
				return errNotConstant
			}
		}
		return nil
	}}) == nil
}

func (compiler *compiler) compileConstant(source ast.Expr) operand {
	binder := scalar.Binder{Collation: new(table.CollationBin)}
	constant, err := binder.Bind(source)
	switch {
	case err != nil:
		return compiler.refuse("has the invalid constant %.100s: %v", parse.FormatNode(source), err)
	case !constant.IsImmutable():
		return compiler.refuse("has %.100s, whose value differs between nodes; the time of a commit is LEDGER_TIME()", parse.FormatNode(source))
	}
	compiled := compiler.evaluateConstant(constant, time.UTC)
	if collated, hasCollation := source.(*ast.CollateExpr); hasCollation {
		compiled.collation = compiler.findCollation(collated.Collation)
	} else if call, isCall := source.(*ast.FuncExpr); isCall && call.Name.Lowered() == "timestamp" && len(call.Exprs) == 1 {
		// This is how a datetime prints. Through a local time, its offset could be lost in a repeated hour.
		if arguments := compiler.listArguments(call, 1, 1); compiler.err == nil {
			compiled.constant = cmp.Or(compiler.compileConstant(arguments[0]).constant, constant)
		}
	}
	return compiled
}

func (compiler *compiler) evaluateConstant(constant *scalar.Expr, zone *time.Location) operand {
	ctx := &scalar.Context{Statement: &scalar.Statement{Cancel: compiler.Cancel, Zone: zone, IsStrict: true}}
	value := constant.Evaluate(ctx)
	if value.Kind() == table.KindFloat32 {
		value = table.NewFloat64(value.Float64())
	}
	compiler.constantBytes += len(value.Text())
	switch err := cmp.Or(ctx.Err(), compiler.Cancel.Err()); {
	case err != nil:
		return compiler.fail(err)
	case compiler.constantBytes > maxConstantBytes:
		return compiler.refuse("has constants of more than %d bytes", expr.MaxEncodedLength)
	case value.Kind() == table.KindDecimal && !expr.IsWithinDecimalLimits(value):
		return compiler.refuse("has the constant %v, which exceeds DECIMAL(%d,%d)", value, table.MaxDecimalPrecision, table.MaxDecimalScale)
	}
	literal := newLiteral(value.Clone())
	literal.constant, literal.isBinary = constant, constant.Type.IsBinaryString() && !value.IsNull()
	return literal
}

// maxConstantBytes leaves room for the constants that are evaluated twice.
const maxConstantBytes = 4 * expr.MaxEncodedLength

func (compiler *compiler) findCollation(name string) *table.Collation {
	collation, err := scalar.LookUpCollation(name)
	if err != nil {
		compiler.fail(err)
	}
	return &collation
}
