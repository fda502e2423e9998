package policycheck

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

// signature describes a function whose arguments are the operands of one operator.
type signature struct {
	operator   expr.Operator
	result     family
	parameters []family
}

var signatures = map[string]signature{
	"abs":         {expr.OpAbsolute, familyNumber, []family{familyNumber}},
	"mod":         {expr.OpModulo, familyNumber, []family{familyNumber, familyNumber}},
	"isnull":      {expr.OpIsNull, familyNumber, []family{familyAny}},
	"length":      {expr.OpByteLength, familyNumber, []family{familyText}},
	"char_length": {expr.OpCharacterLength, familyNumber, []family{familyText}},
	"json_valid":  {expr.OpIsValidJSON, familyNumber, []family{familyText}},
	"hex":         {expr.OpHex, familyText, []family{familyText}},
	"unhex":       {expr.OpUnhex, familyText, []family{familyText}},
	"sha2":        {expr.OpSHA2, familyText, []family{familyText, familyNumber}},
	"upper":       {expr.OpUpper, familyText, []family{familyText}},
	"lower":       {expr.OpLower, familyText, []family{familyText}},
	"left":        {expr.OpLeft, familyText, []family{familyText, familyNumber}},
	"right":       {expr.OpRight, familyText, []family{familyText, familyNumber}},
	"substring":   {expr.OpSubstring, familyText, []family{familyText, familyNumber, familyNumber}},
	"date":        {expr.OpDate, familyDatetime, []family{familyDatetime}},
	"datediff":    {expr.OpDateDifference, familyNumber, []family{familyDatetime, familyDatetime}},
	"ledger_time": {expr.OpLedgerTime, familyDatetime, nil},
}

var synonyms = map[string]string{
	"octet_length": "length", "character_length": "char_length", "ucase": "upper", "lcase": "lower", "substr": "substring", "mid": "substring",
	"dayofmonth": "day", "adddate": "date_add", "subdate": "date_sub",
}

const anyCount = expr.MaxEncodedLength

// listArguments returns at least minCount arguments, also after an error.
func (compiler *compiler) listArguments(call *ast.FuncExpr, minCount, maxCount int) (arguments []ast.Expr) {
	for _, selected := range call.Exprs {
		if aliased, isValue := selected.(*ast.AliasedExpr); isValue {
			arguments = append(arguments, aliased.Expr)
		}
	}
	switch {
	case len(arguments) != len(call.Exprs) || call.Distinct || call.Over != nil || !call.Qualifier.IsEmpty():
		compiler.refuseSyntax(call)
	case len(arguments) < minCount || len(arguments) > maxCount:
		compiler.fail(sqlerror.NewError(sqlerror.CodeWrongArguments, "Incorrect parameter count in the call to function '%s'", call.Name.String()))
	default:
		return arguments
	}
	return slices.Repeat([]ast.Expr{&ast.NullVal{}}, minCount)
}

// compileCallSyntax compiles calls, including those with keywords between their arguments.
func (compiler *compiler) compileCallSyntax(source ast.Expr) operand {
	switch source := source.(type) {
	case *ast.FuncExpr:
		return compiler.compileCall(source)
	case *ast.ConvertExpr:
		return compiler.compileCast(source)
	case *ast.CollateExpr:
		collated := compiler.convert(compiler.compile(source.Expr), familyText)
		collated.collation = compiler.findCollation(source.Collation)
		collated.isBinary = *collated.collation == table.CollationBinary
		return collated
	case *ast.SubstrExpr:
		arguments := []ast.Expr{source.StrVal, source.From, source.To}
		if source.Name != nil {
			arguments[0] = source.Name
		}
		return compiler.applySignature(signatures["substring"], arguments)
	case *ast.TrimExpr:
		if pattern, isLiteral := source.Pattern.(*ast.SQLVal); isLiteral && string(pattern.Val) == " " && source.Dir == ast.Both {
			return compiler.applySignature(signature{expr.OpTrim, familyText, []family{familyText}}, []ast.Expr{source.Str})
		}
	case *ast.TimestampFuncExpr:
		if source.Name == "timestampadd" {
			return compiler.addInterval(source.Expr2, &ast.IntervalExpr{Expr: source.Expr1, Unit: source.Unit}, false)
		}
		return compiler.buildWithUnit(expr.OpTimeDifference, familyNumber, source.Unit, compiler.compileDates(source.Expr1, source.Expr2)...)
	case *ast.ExtractFuncExpr:
		if !strings.EqualFold(source.Unit, "week") {
			return compiler.buildWithUnit(expr.OpExtract, familyNumber, source.Unit, compiler.compileDates(source.Expr)...)
		}
	}
	return compiler.refuseSyntax(source)
}

func (compiler *compiler) compileCall(call *ast.FuncExpr) operand {
	name := cmp.Or(synonyms[call.Name.Lowered()], call.Name.Lowered())
	switch known, isKnown := signatures[name]; {
	case aggregateOperators[name] != 0:
		return compiler.compileAggregate(aggregateOperators[name], call)
	case name == "substring" && len(call.Exprs) == 2:
		return compiler.applySignature(known, append(compiler.listArguments(call, 2, 2), ast.NewIntVal([]byte(strconv.Itoa(table.LongBlobLength)))))
	case isKnown:
		return compiler.applySignature(known, compiler.listArguments(call, len(known.parameters), len(known.parameters)))
	}
	switch name {
	case "current_party":
		compiler.listArguments(call, 0, 0)
		return newLeaf(expr.NewColumn(compiler.inputs, compiler.inputs.GetOrdinal(1)), valueType{family: familyText})
	case "concat":
		operands := compiler.compileAll(compiler.listArguments(call, 1, anyCount)...)
		for index, value := range operands {
			operands[index] = compiler.convertToString(value, value.isBinary)
		}
		return compiler.build(expr.OpConcat, familyAny, operands...).withType(valueType{family: familyText, isBinary: mergeTypes(operands).isBinary})
	case "round":
		return compiler.compileRounding(compiler.convertAll(familyNumber, compiler.compileAll(compiler.listArguments(call, 1, 2)...)))
	case "date_add", "date_sub":
		arguments := compiler.listArguments(call, 2, 2)
		interval, isInterval := arguments[1].(*ast.IntervalExpr)
		if !isInterval {
			interval = &ast.IntervalExpr{Expr: arguments[1], Unit: "day"}
		}
		return compiler.addInterval(arguments[0], interval, name == "date_sub")
	case "year", "quarter", "month", "day", "hour", "minute", "second", "microsecond", "weekday":
		return compiler.buildWithUnit(expr.OpExtract, familyNumber, strings.Replace(name, "weekday", "week", 1), compiler.compileDates(compiler.listArguments(call, 1, 1)...)...)
	}
	return compiler.compileChoice(name, call)
}

// compileChoice compiles the functions that return one of their arguments.
func (compiler *compiler) compileChoice(name string, call *ast.FuncExpr) operand {
	switch name {
	case "if":
		operands := compiler.compileAll(compiler.listArguments(call, 3, 3)...)
		return compiler.buildCase(compiler.convertAll(familyNumber, operands[:1]), operands[1:])
	case "nullif":
		operands := compiler.compileAll(compiler.listArguments(call, 2, 2)...)
		return compiler.buildCase([]operand{compiler.compare(expr.OpEqual, operands[0], operands[1])}, []operand{newLiteral(table.Value{}), operands[0]})
	case "coalesce", "ifnull":
		minCount, maxCount := 1, anyCount
		if name == "ifnull" {
			minCount, maxCount = 2, 2
		}
		operands := compiler.compileAll(compiler.listArguments(call, minCount, maxCount)...)
		common := compiler.unify(operands)
		return compiler.build(expr.OpCoalesce, familyAny, operands...).withType(common)
	case "greatest", "least":
		operands := compiler.compileAll(compiler.listArguments(call, 2, anyCount)...)
		common := compiler.unify(operands)
		common.collation = nil
		return compiler.buildCollated(map[string]expr.Operator{"greatest": expr.OpGreatest, "least": expr.OpLeast}[name], familyAny, operands...).withType(common)
	}
	return compiler.refuseSyntax(call)
}

func (compiler *compiler) applySignature(known signature, arguments []ast.Expr) operand {
	operands, operator := compiler.compileAll(arguments...), known.operator
	for index, parameter := range known.parameters {
		if parameter == familyText && operator != expr.OpHex {
			operands[index] = compiler.convertToString(operands[index], operands[index].isBinary)
		}
		operands[index] = compiler.convert(operands[index], parameter)
	}
	isBinary := mergeTypes(operands).isBinary
	switch {
	case operator == expr.OpCharacterLength && isBinary:
		operator = expr.OpByteLength
	case operator >= expr.OpLeft && operator <= expr.OpSubstring:
		return compiler.buildCollated(operator, familyAny, operands...).withType(valueType{family: familyText, isBinary: isBinary})
	}
	result := compiler.build(operator, known.result, operands...)
	result.isBinary = operator == expr.OpUnhex || operator == expr.OpTrim && isBinary
	return result
}

func (compiler *compiler) compileRounding(operands []operand) operand {
	operands = append(operands, newLiteral(table.NewInt(0)))[:2]
	if digits := operands[1].Value; digits.Kind() != table.KindInt || digits.Uint() > table.MaxDecimalScale {
		return compiler.refuse("has ROUND without a constant number of digits from 0 to %d", table.MaxDecimalScale)
	}
	return compiler.build(expr.OpRound, familyNumber, operands...)
}

func (compiler *compiler) compileCast(source *ast.ConvertExpr) operand {
	parseLength := func(literal *ast.SQLVal, defaultLength int) int {
		if literal == nil {
			return defaultLength
		}
		length, _ := strconv.ParseUint(string(literal.Val), 10, 16) // The grammar allows only digits, and it saturates.
		return int(length)
	}
	value, target := compiler.compile(source.Expr), source.Type
	precision, scale := parseLength(target.Length, 10), parseLength(target.Scale, 0)
	switch name := strings.ToLower(target.Type); {
	case name == "signed", name == "unsigned" && value.columnType != nil && value.columnType.ValueKind() == table.KindUint:
		precision = table.MaxDecimalPrecision
		fallthrough
	case name == "decimal" && precision <= table.MaxDecimalPrecision && scale <= min(precision, table.MaxDecimalScale):
		return compiler.build(expr.OpCastDecimal, familyNumber,
			compiler.convert(value, familyNumber), newLiteral(table.NewInt(int64(precision))), newLiteral(table.NewInt(int64(scale))))
	case name == "char" && target.Length == nil && target.Charset == "" && value.family == familyAny:
		return compiler.build(expr.OpNumberText, familyText, value)
	case (name == "char" || name == "binary") && target.Length == nil && target.Charset == "":
		return compiler.convertToString(value, name == "binary")
	case name == "date":
		return compiler.build(expr.OpDate, familyDatetime, compiler.convert(value, familyDatetime))
	case name == "datetime" && value.family == familyDatetime && value.columnType != nil && int(value.columnType.Scale) <= parseLength(target.Length, 0):
		return value
	}
	return compiler.refuseSyntax(source)
}

// compileDates gives a constant the time zone of a TIMESTAMP among the other sources.
func (compiler *compiler) compileDates(sources ...ast.Expr) []operand {
	operands := compiler.compileAll(sources...)
	if mergeTypes(operands).isTimestamp {
		compiler.unify(operands)
	}
	return compiler.convertAll(familyDatetime, operands)
}

func (compiler *compiler) addInterval(date ast.Expr, interval *ast.IntervalExpr, isSubtraction bool) operand {
	amount := interval.Expr
	if isSubtraction {
		amount = &ast.UnaryExpr{Operator: ast.UMinusStr, Expr: amount}
	}
	start, count := compiler.compileDates(date)[0], compiler.convert(compiler.compile(amount), familyNumber)
	if count.Value.Scale() > 0 {
		return compiler.refuse("has an INTERVAL of %v units, expected an integer", count.Value)
	}
	sum := compiler.buildWithUnit(expr.OpAddInterval, familyDatetime, interval.Unit, start, count)
	sum.isTimestamp = start.isTimestamp
	return sum
}

func (compiler *compiler) buildWithUnit(operator expr.Operator, result family, unitName string, operands ...operand) operand {
	unit := slices.Index(expr.UnitNames[:], strings.ToUpper(unitName))
	if unit < 0 {
		return compiler.refuse("has the unit %s, expected one of %s", unitName, strings.Join(expr.UnitNames[:], ", "))
	}
	built := compiler.build(operator, result, operands...)
	built.Slot = unit
	return built
}
