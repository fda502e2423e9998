package override

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"
)

// stringFunctions take strings. The library formats a temporal argument without its type, so
// that a DATE gets a time of day, and gives every string result a binary collation.
var stringFunctions = strings.Fields(`
	concat concat_ws lower upper lcase ucase left right substring substr mid substring_index ltrim rtrim reverse
	length char_length character_length instr strcmp quote md5 sha sha1 sha2 crc32 to_base64 json_object json_array`)

// convertToText converts a date, time, ENUM or SET, and returns any other operand unchanged.
func convertToText(ctx *sql.Context, operand sql.Expression) sql.Expression {
	if operandType := operand.Type(ctx); types.IsTime(operandType) || types.IsTimespan(operandType) || getFamily(operandType) == familyMember {
		return newCoercion(ctx, operand, getTextType(ctx, operand))
	}
	return operand
}

// injectText wraps the operand of syntax that takes a string, such as CAST(... AS CHAR).
func injectText(operand ast.Expr) ast.Expr {
	return Inject(operand, func(ctx *sql.Context, operands []sql.Expression) (sql.Expression, error) {
		return convertToText(ctx, operands[0]), nil
	}, operand)
}

// bindStringFunction also gives the result the collation of the arguments, so that it keeps
// that collation as a column of a derived table or under an alias.
func bindStringFunction(ctx *sql.Context, name string, arguments []sql.Expression) (sql.Expression, error) {
	for index, argument := range arguments {
		arguments[index] = convertToText(ctx, argument)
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

// bindChoice serves the functions that return one of their arguments, as a string if any is one.
func bindChoice(ctx *sql.Context, name string, arguments []sql.Expression) (sql.Expression, error) {
	if slices.ContainsFunc(arguments, func(argument sql.Expression) bool { return types.IsTextOnly(argument.Type(ctx)) }) {
		return bindStringFunction(ctx, name, arguments)
	}
	return findBuiltIn(name).NewInstance(ctx, arguments)
}

// bindCase is bindChoice for a bound CASE.
func bindCase(ctx *sql.Context, operands []sql.Expression) (sql.Expression, error) {
	if choice, isCase := operands[0].(*expression.Case); isCase && types.IsTextOnly(choice.Type(ctx)) {
		for index, branch := range choice.Branches {
			choice.Branches[index].Value = convertToText(ctx, branch.Value)
		}
		if choice.Else != nil {
			choice.Else = convertToText(ctx, choice.Else)
		}
	}
	return operands[0], nil
}
