package scalar

import (
	"cmp"
	"math"
	"strconv"
	"strings"
	"unicode/utf8"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/scalar/temporal"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/table"
)

// bindCallSyntax binds calls, including those with keywords between their arguments.
func (binder *Binder) bindCallSyntax(source ast.Expr) (*Expr, error) {
	switch source := source.(type) {
	case *ast.FuncExpr:
		return binder.bindFunction(source)
	case *ast.ConvertExpr:
		return binder.bindCast(source.Expr, source.Type)
	case *ast.ConvertUsingExpr:
		return binder.bindCast(source.Expr, &ast.ConvertType{Type: "char", Charset: source.Type})
	case *ast.CollateExpr:
		return binder.bindCollate(source)
	case *ast.CharExpr:
		call := &ast.FuncExpr{Name: ast.NewColIdent("char"), Exprs: source.Exprs}
		if source.Type == "" {
			return binder.bindFunction(call)
		}
		return binder.bindCast(call, &ast.ConvertType{Type: "char", Charset: source.Type})
	case *ast.SubstrExpr:
		if source.Name != nil {
			return binder.bindNamedCall("substring", source.Name, source.From, source.To)
		}
		return binder.bindNamedCall("substring", source.StrVal, source.From, source.To)
	case *ast.TrimExpr:
		return binder.bindCall(trimNames[source.Dir], trim, source.Str, source.Pattern)
	case *ast.TimestampFuncExpr:
		if source.Name == "timestampadd" {
			return binder.bindDateArithmetic(source.Expr2, &ast.IntervalExpr{Expr: source.Expr1, Unit: source.Unit}, false)
		}
		return binder.bindTimestampDifference(source)
	case *ast.ExtractFuncExpr:
		return binder.bindExtract(source)
	case *ast.GroupConcatExpr:
		return nil, newAggregateUseError()
	}
	return nil, newUnsupportedError(source)
}

func (binder *Binder) bindNamedCall(name string, arguments ...ast.Expr) (*Expr, error) {
	return binder.bindCall(name, functions[name], arguments...)
}

// noLength is the length of a type that was written without one.
const noLength = -1

func parseTypeLength(literal *ast.SQLVal) int {
	if literal == nil {
		return noLength
	}
	length, _ := strconv.ParseUint(string(literal.Val), 10, 32) // The grammar allows only digits, and it saturates.
	return int(length)
}

var temporalKinds = map[string]table.TypeKind{"date": table.TypeDate, "datetime": table.TypeDatetime, "time": table.TypeTime}

func (binder *Binder) bindCast(source ast.Expr, target *ast.ConvertType) (*Expr, error) {
	operand, err := binder.Bind(source)
	if err != nil {
		return nil, err
	}
	switch name, length := strings.ToLower(target.Type), parseTypeLength(target.Length); name {
	case "signed":
		return newConversion(operand, IntegerType), nil
	case "unsigned":
		return newConversion(operand, UnsignedType), nil
	case "double", "real":
		return toDouble(operand), nil
	case "float":
		return Convert(operand, Type{Type: table.Type{Kind: table.TypeFloat}}), nil
	case "decimal":
		const defaultPrecision = 10
		return newDecimalCast(operand, cmp.Or(max(length, 0), defaultPrecision), max(parseTypeLength(target.Scale), 0))
	case "date", "datetime", "time":
		if length > temporal.MaxFractionDigits {
			return nil, newPrecisionError(length, temporal.MaxFractionDigits)
		}
		return Convert(operand, newTemporalType(temporalKinds[name], uint8(max(length, 0)))), nil
	case "year":
		return newUnaryCall("cast", Type{Type: table.Type{Kind: table.TypeYear}, Nullable: true}, operand, castToYear), nil
	case "json":
		if operand.Type.isIn(familyString) {
			return toDocument(operand), nil
		}
		return Convert(operand, JSONType), nil
	case "binary":
		return newStringCast(operand, table.CollationBinary, length), nil
	case "nchar":
		return newStringCast(operand, table.CollationUTF8MB3GeneralCI, length), nil
	default:
		collation := binder.GetLiteralCollation()
		if target.Charset != "" {
			collation, err = LookUpCharacterSet(target.Charset)
		}
		return newStringCast(operand, collation, length), err
	}
}

func newPrecisionError(precision, limit int) error {
	return sqlerror.NewError(codePrecisionTooLarge, "Too-big precision %d specified. Maximum is %d", precision, limit)
}

// NameDecimalCast is the name of the OpCall of CAST(... AS DECIMAL).
const NameDecimalCast = "cast_decimal"

func newDecimalCast(operand *Expr, precision, scale int) (*Expr, error) {
	if precision > table.MaxDecimalPrecision {
		return nil, newPrecisionError(precision, table.MaxDecimalPrecision)
	} else if limit := min(precision, table.MaxDecimalScale); scale > limit {
		return nil, newPrecisionError(scale, limit)
	}
	return newUnaryCall(NameDecimalCast, newDecimalType(precision-scale, scale), operand, func(ctx *Context, node *Expr, value table.Value) table.Value {
		decimal := ctx.convertToExact(value, &node.Args[0].Type).Rescale(node.Type.Scale)
		if decimal.FitsPrecision(precision) {
			return decimal
		}
		ctx.Warn(sqlerror.CodeOutOfRange, "Out of range value %v for %s", decimal, node.Type.Type)
		return getLargestDecimal(node.Type.Precision, node.Type.Scale, decimal.Sign() < 0)
	}), nil
}

func castToYear(ctx *Context, node *Expr, value table.Value) table.Value {
	source := &node.Args[0].Type
	rounded := value // Unlike an assignment, a cast removes the fraction before it checks the sign.
	if value.Kind() == table.KindFloat64 {
		rounded = table.NewFloat64(math.RoundToEven(value.Float64()))
	} else if value.Kind() == table.KindFloat32 {
		rounded = table.NewFloat64(math.Trunc(value.Float64()))
	} else if value.Kind() == table.KindDecimal {
		rounded = value.Rescale(0)
	}
	year, err := ctx.convertToCode(&node.Type.Type, rounded, source)
	if err != nil || node.Type.ValidateValue(year) != nil || strings.HasPrefix(value.Text(), "-") && source.isIn(familyString) {
		ctx.warnTruncated("YEAR", source.FormatText(ctx, value))
		return null
	}
	return year
}

func newStringCast(operand *Expr, collation table.Collation, length int) *Expr {
	resultType := NewStringType(length, collation)
	if length == noLength {
		resultType = NewStringType(operand.Type.CountCharacters(), collation)
		if collation == table.CollationBinary {
			resultType = NewStringType(countBytes(operand), collation)
		}
	}
	node := newUnaryCall("cast", resultType.WithNullable(true), toString(operand), castToString)
	node.Index = length
	return node
}

// countBytes returns the greatest size of an operand's text.
func countBytes(operand *Expr) int {
	if operand.Type.Collation == table.CollationBinary {
		return operand.Type.CountCharacters()
	}
	return utf8.UTFMax * operand.Type.CountCharacters()
}

// castToString converts to the node's character set and to the length node.Index.
func castToString(ctx *Context, node *Expr, value table.Value) table.Value {
	text, length, isBinary := value.Text(), node.Index, node.Type.IsBinaryString()
	characterSet := GetCharacterSet(node.Type.Collation)
	if !isBinary && !utf8.ValidString(text) {
		return ctx.Warn(codeInvalidCharacters, "Invalid %s character string: '%.32X'", characterSet, text)
	}
	if maxRune, isLimited := maxRunes[characterSet]; isLimited {
		text = strings.Map(func(character rune) rune {
			if character > maxRune {
				return '?'
			}
			return character
		}, text)
	}
	if length == noLength {
		return table.NewString(text)
	}
	prefix := text[:findOffset(text, int64(length), isBinary)]
	if len(prefix) < len(text) {
		ctx.warnTruncated(node.Type.String(), text)
	} else if isBinary && ctx.checkResultSize(node.Name, length) {
		prefix += strings.Repeat("\x00", length-len(text))
	}
	return table.NewString(prefix)
}

var maxRunes = map[string]rune{"ascii": 0x7f, "utf8mb3": 0xffff}

// NameCollate is the name of the OpCall that changes only the collation of its operand.
const NameCollate = "collate"

// withCollation keeps the bytes of a string. A literal stays a literal, so that an index can use it.
func withCollation(operand *Expr, collation derivedCollation) *Expr {
	resultType := collation.newStringType(operand.Type.CountCharacters()).WithNullable(operand.Type.Nullable)
	if operand.Op == OpConstant || operand.Op == OpParameter {
		changed := *operand
		changed.Type = resultType
		return &changed
	}
	return newUnaryCall(NameCollate, resultType, operand, func(_ *Context, _ *Expr, value table.Value) table.Value { return value })
}

func (binder *Binder) bindCollate(source *ast.CollateExpr) (*Expr, error) {
	operand, err := binder.Bind(source.Expr)
	if err != nil {
		return nil, err
	}
	collation, err := LookUpCollation(source.Collation)
	if err != nil {
		return nil, err
	}
	current := operand.Type.getCollation()
	if characterSet := GetCharacterSet(current.collation); current.coercibility < coercibilityNumber && characterSet != GetCharacterSet(collation) {
		return nil, sqlerror.NewError(codeWrongCollation, "COLLATION '%s' is not valid for CHARACTER SET '%s'", collation, characterSet)
	}
	return withCollation(toString(operand), derivedCollation{collation, CoercibilityExplicit}), nil
}

func (binder *Binder) bindIntroducer(characterSet string, source *ast.UnaryExpr) (*Expr, error) {
	if collated, hasCollation := source.Expr.(*ast.CollateExpr); hasCollation {
		// The parser gives COLLATE the higher precedence.
		return binder.bindCollate(&ast.CollateExpr{Expr: &ast.UnaryExpr{Operator: source.Operator, Expr: collated.Expr}, Collation: collated.Collation})
	}
	collation, err := LookUpCharacterSet(characterSet)
	if err != nil {
		return nil, err
	}
	operand, err := binder.Bind(source.Expr)
	if err != nil {
		return nil, err
	}
	return withCollation(toString(operand), derivedCollation{collation, CoercibilityLiteral}), nil
}
