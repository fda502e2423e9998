package override

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
)

// stringFunctions take strings. The library formats a temporal argument without its type, so
// that a DATE gets a time of day, and gives every string result a binary collation.
var stringFunctions = strings.Fields(`
	concat concat_ws lower upper lcase ucase left right substring substr mid substring_index ltrim rtrim reverse
	length char_length character_length find_in_set strcmp quote md5 sha sha1 sha2 crc32 to_base64 json_object json_array`)

// convertToText converts a date, time, year, ENUM or SET, and returns any other operand unchanged.
func convertToText(ctx *sql.Context, operand sql.Expression) sql.Expression {
	if operandType := operand.Type(ctx); isTemporal(operandType) || types.IsYear(operandType) || getFamily(operandType) == familyMember {
		return newCoercion(ctx, operand, getTextType(ctx, operand))
	}
	return operand
}

// bindStringFunction also gives the result the collation of the arguments, so that it keeps
// that collation as a column of a derived table or under an alias.
func bindStringFunction(ctx *sql.Context, name string, arguments []sql.Expression) (sql.Expression, error) {
	for index, argument := range arguments {
		if !types.IsYear(argument.Type(ctx)) || !strings.HasPrefix(name, "json_") {
			arguments[index] = convertToText(ctx, argument)
		}
	}
	call, err := findBuiltIn(name).NewInstance(ctx, arguments)
	if err != nil || !types.IsTextOnly(call.Type(ctx)) {
		return call, err
	}
	if collation, _ := sql.GetCoercibility(ctx, call); collation != sql.Collation_binary {
		return newCoercion(ctx, call, newTextType(collation)), nil
	}
	return call, nil
}

// bindInstr applies the collation, which the library ignores.
func bindInstr(ctx *sql.Context, name string, arguments []sql.Expression) (sql.Expression, error) {
	if len(arguments) != 2 || types.IsBinaryType(arguments[0].Type(ctx)) || types.IsBinaryType(arguments[1].Type(ctx)) {
		return findBuiltIn(name).NewInstance(ctx, arguments)
	}
	return bindOnText(ctx, "locate", []sql.Expression{arguments[1], arguments[0]})
}

// bindMinimumOrMaximum compares an ENUM or a SET by its text, unlike ORDER BY.
func bindMinimumOrMaximum(ctx *sql.Context, name string, arguments []sql.Expression) (sql.Expression, error) {
	if len(arguments) == 1 && getFamily(arguments[0].Type(ctx)) == familyMember {
		arguments[0] = convertToText(ctx, arguments[0])
	}
	return findBuiltIn(name).NewInstance(ctx, arguments)
}

// bindChoice serves the functions that return one of their arguments, as a string if any is one.
func bindChoice(ctx *sql.Context, name string, arguments []sql.Expression) (sql.Expression, error) {
	if containsText(ctx, arguments) {
		return bindStringFunction(ctx, name, arguments)
	}
	if name == "if" && len(arguments) > 0 {
		unifyTimes(ctx, arguments[1:])
	} else {
		unifyTimes(ctx, arguments)
	}
	return findBuiltIn(name).NewInstance(ctx, arguments)
}

// bindCase is bindChoice for a bound CASE.
func bindCase(ctx *sql.Context, operands []sql.Expression) (sql.Expression, error) {
	choice, isCase := operands[0].(*expression.Case)
	if !isCase {
		return operands[0], nil
	}
	var results []sql.Expression
	for _, branch := range choice.Branches {
		results = append(results, branch.Value)
	}
	if choice.Else != nil {
		results = append(results, choice.Else)
	}
	storeResults := func() {
		for index := range choice.Branches {
			choice.Branches[index].Value = results[index]
		}
		if choice.Else != nil {
			choice.Else = results[len(results)-1]
		}
	}
	if !containsText(ctx, results) {
		unifyTimes(ctx, results)
		storeResults()
	}
	if types.IsTextOnly(choice.Type(ctx)) {
		for index, result := range results {
			results[index] = convertToText(ctx, result)
		}
		storeResults()
	}
	return choice, nil
}

func containsText(ctx *sql.Context, operands []sql.Expression) bool {
	return slices.ContainsFunc(operands, func(operand sql.Expression) bool { return types.IsTextOnly(operand.Type(ctx)) })
}
