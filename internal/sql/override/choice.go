package override

import (
	"cmp"
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/sqltype"
	"github.com/vinterhall/vinterdb/internal/sql/wire"
	"github.com/vinterhall/vinterdb/proof/table"
)

// unifyAlternatives converts the possible results of a choice in place, so that the library derives the right
// type from them. It returns their common type if that is a string type, whose collation the library would lose.
func unifyAlternatives(ctx *sql.Context, alternatives []sql.Expression) (textType sql.Type) {
	typed := slices.DeleteFunc(slices.Clone(alternatives), func(operand sql.Expression) bool { return operand.Type(ctx) == types.Null })
	switch {
	case hasOnlyType(ctx, typed, isTemporal):
		unifyTimes(ctx, alternatives)
	case hasOnlyType(ctx, typed, types.IsJSON) || hasOnlyType(ctx, typed, types.IsYear) || containsType(ctx, typed, types.IsDeferredType):
	case hasOnlyType(ctx, typed, isNumeric):
		convertAll(ctx, typed, convertToNumber)
		common := cmp.Or[sql.Type](findExactType(ctx, typed), types.Float64)
		isCoerced := containsType(ctx, typed, func(operandType sql.Type) bool { return types.IsDecimal(operandType) || operandType == types.Float64 })
		if isCoerced && types.IsDecimal(common) {
			convertAll(ctx, alternatives, convertToDecimal) // The library would round a quotient to the common scale.
			return common
		}
		convertAll(ctx, alternatives, func(ctx *sql.Context, operand sql.Expression) sql.Expression {
			if isCoerced {
				return newCoercion(ctx, operand, common)
			} else if isCode(operand.Type(ctx)) {
				return convertToNumber(ctx, operand)
			}
			return operand
		})
	default:
		convertAll(ctx, alternatives, convertToString)
		return newTextType(findCommonCollation(ctx, alternatives))
	}
	return nil
}

func isNumeric(operandType sql.Type) bool {
	return getFamily(operandType).isNumber() || types.IsYear(operandType) || types.IsBit(operandType)
}

func containsType(ctx *sql.Context, operands []sql.Expression, matches func(sql.Type) bool) bool {
	return slices.ContainsFunc(operands, func(operand sql.Expression) bool { return matches(GetPlainType(ctx, operand)) })
}

func hasOnlyType(ctx *sql.Context, operands []sql.Expression, matches func(sql.Type) bool) bool {
	return !containsType(ctx, operands, func(operandType sql.Type) bool { return !matches(operandType) })
}

func convertAll(ctx *sql.Context, operands []sql.Expression, convert conversion) {
	for index, operand := range operands {
		operands[index] = convert(ctx, operand)
	}
}

// bindCoalesce also serves IFNULL, which in the library turns NULL into the JSON null.
func bindCoalesce(ctx *sql.Context, _ string, arguments []sql.Expression) (sql.Expression, error) {
	textType := unifyAlternatives(ctx, arguments)
	call, err := bindBuiltIn(ctx, "coalesce", arguments)
	if err != nil || textType == nil {
		return call, err
	}
	return newCoercion(ctx, call, textType), nil
}

// bindIf serves IF and NULLIF.
func bindIf(ctx *sql.Context, name string, arguments []sql.Expression) (sql.Expression, error) {
	if name == "nullif" {
		branch := expression.CaseBranch{Cond: arguments[1], Value: expression.NewLiteral(nil, types.Null)}
		choice, err := newCase(ctx, arguments[0], []expression.CaseBranch{branch}, arguments[0])
		return choice, cmp.Or(err, checkRepeatable(ctx, arguments[0], 2))
	}
	return newCase(ctx, nil, []expression.CaseBranch{{Cond: arguments[0], Value: arguments[1]}}, arguments[2])
}

// bindField compares as = does. The library compares texts, and ignores their collation.
func bindField(ctx *sql.Context, _ string, arguments []sql.Expression) (sql.Expression, error) {
	var branches []expression.CaseBranch
	for index, candidate := range arguments[1:] {
		branches = append(branches, expression.CaseBranch{Cond: candidate, Value: newInteger(int64(index) + 1)})
	}
	return newCase(ctx, arguments[0], branches, newInteger(0))
}

func bindCase(ctx *sql.Context, operands []sql.Expression) (sql.Expression, error) {
	if choice, isCase := operands[0].(*expression.Case); isCase {
		return newCase(ctx, choice.Expr, choice.Branches, choice.Else)
	}
	return operands[0], nil
}

// newCase modifies branches. subject and fallback may be nil.
func newCase(ctx *sql.Context, subject sql.Expression, branches []expression.CaseBranch, fallback sql.Expression) (_ sql.Expression, err error) {
	if subject != nil {
		if err := checkRepeatable(ctx, subject, len(branches)); err != nil {
			return nil, err
		}
	}
	results := []sql.Expression{expression.NewLiteral(nil, types.Null)}
	if fallback != nil {
		results[0] = fallback
	}
	for _, branch := range branches {
		results = append(results, branch.Value)
	}
	textType := unifyAlternatives(ctx, results)
	for index, branch := range branches {
		if subject != nil {
			if branch.Cond, err = newComparison(ctx, ast.EqualStr, subject, branch.Cond); err != nil {
				return nil, err
			}
		}
		branches[index] = expression.CaseBranch{Cond: convertToCondition(ctx, branch.Cond), Value: results[index+1]}
	}
	choice := expression.NewCase(nil, branches, results[0])
	if textType == nil {
		return choice, nil
	}
	return newCoercion(ctx, choice, textType), nil
}

// bindExtremum is GREATEST or LEAST, which the library computes as DOUBLE.
func bindExtremum(ctx *sql.Context, name string, arguments []sql.Expression) (sql.Expression, error) {
	convertAll(ctx, arguments, func(ctx *sql.Context, operand sql.Expression) sql.Expression {
		if operandType := GetPlainType(ctx, operand); isNumeric(operandType) {
			return convertToNumber(ctx, operand)
		} else if !isTemporal(operandType) {
			return convertToString(ctx, operand)
		}
		return operand
	})
	resultType, collation := cmp.Or(findExactType(ctx, arguments), findCommonTimeType(ctx, arguments)), table.CollationBinary
	switch dateType := findCommonDateType(ctx, arguments); {
	case resultType != nil:
	case dateType != nil:
		resultType, arguments = dateType, coerceAll(ctx, arguments, dateType)
	case containsType(ctx, arguments, isTemporal):
		return nil, wire.NewNotSupportedError("%s of a date or time and another type; use CAST", strings.ToUpper(name))
	case hasOnlyType(ctx, arguments, types.IsText):
		collation, _ = sqltype.LookUpCollation(findCommonCollation(ctx, arguments).Name())
		resultType = newTextType(sqltype.ToLibraryCollation(collation))
	default:
		resultType, arguments = types.Float64, coerceAll(ctx, arguments, types.Float64)
	}
	choose := slices.MinFunc[[]table.Value]
	if name == "greatest" {
		choose = slices.MaxFunc[[]table.Value]
	}
	return &Function{Name: name, Arguments: arguments, ResultType: resultType, Compute: func(_ *sql.Context, values []table.Value) (table.Value, error) {
		chosen := choose(values, func(left, right table.Value) int { return table.Compare(left, right, collation) })
		if resultType != types.Int64 {
			chosen = chosen.ToDecimal()
		}
		return chosen, nil
	}}, nil
}
