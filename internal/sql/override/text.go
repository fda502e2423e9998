package override

import (
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	"golang.org/x/text/encoding/charmap"

	"github.com/vinterhall/vinterdb/internal/sql/wire"
	"github.com/vinterhall/vinterdb/proof/table"
)

// applyCollation gives a string result the collation of the arguments, so that it keeps that collation
// as a column of a derived table or under an alias. The library gives every such result a binary collation.
func applyCollation(ctx *sql.Context, call sql.Expression) sql.Expression {
	if collation, _ := sql.GetCoercibility(ctx, call); types.IsTextOnly(call.Type(ctx)) && collation != sql.Collation_binary {
		return newCoercion(ctx, call, newTextType(collation))
	}
	return call
}

func bindStringFunction(ctx *sql.Context, name string, arguments []sql.Expression) (sql.Expression, error) {
	call, err := bindBuiltIn(ctx, name, arguments)
	if err != nil {
		return nil, err
	}
	return applyCollation(ctx, call), nil
}

// findCommonCollation returns the collation of the strings among operands, or that of the connection.
func findCommonCollation(ctx *sql.Context, operands []sql.Expression) sql.CollationID {
	var dominant sql.Expression
	common := ctx.GetCollation()
	for _, operand := range operands {
		if !types.IsText(operand.Type(ctx)) {
			continue
		}
		if collation, _ := sql.GetCoercibility(ctx, operand); dominant == nil || resolveCollation(ctx, dominant, operand) != common {
			dominant, common = operand, collation
		}
	}
	return common
}

// bindOnText serves textFunctions. It passes each byte of a binary string as one character.
func bindOnText(ctx *sql.Context, name string, arguments []sql.Expression) (sql.Expression, error) {
	collation, compute := findCommonCollation(ctx, arguments), textFunctions[name]
	resultType := newTextType(collation)
	if compute == nil {
		compute, resultType = textProperties[name], types.Int64
	}
	return &Function{Name: name, Arguments: arguments, ResultType: resultType, Compute: func(_ *sql.Context, values []table.Value) (table.Value, error) {
		if size := estimateResultSize(name, values); size > MaxStringSize {
			return table.Value{}, newResultSizeError(size)
		} else if collation != sql.Collation_binary {
			return compute(values, collation), nil
		}
		for index, value := range values {
			values[index] = transcodeValue(value, charmap.ISO8859_1.NewDecoder().String)
		}
		return transcodeValue(compute(values, collation), charmap.ISO8859_1.NewEncoder().String), nil
	}}, nil
}

// convertBytesToCharacters makes each byte one character. The library's LIKE matches no invalid UTF-8.
func convertBytesToCharacters(operand sql.Expression) sql.Expression {
	return newUnaryFunction("bytes", operand, types.LongText, func(value table.Value) (table.Value, error) {
		return transcodeValue(value, charmap.ISO8859_1.NewDecoder().String), nil
	})
}

func transcodeValue(value table.Value, transcode func(string) (string, error)) table.Value {
	if value.Kind() != table.KindString {
		return value
	}
	text, _ := transcode(value.Text()) // ISO 8859-1 maps every byte, and the functions add no other characters.
	return table.NewString(text)
}

// estimateResultSize covers the functions that would allocate whatever size their arguments specify.
func estimateResultSize(name string, arguments []table.Value) int {
	switch text := arguments[0].Text(); name {
	case "repeat":
		return int(arguments[1].Int()) * len(text)
	case "replace":
		return len(text) + strings.Count(text, arguments[1].Text())*(len(arguments[2].Text())-len(arguments[1].Text()))
	case "space":
		return int(arguments[0].Int())
	case "lpad", "rpad":
		return int(arguments[1].Int())
	}
	return 0
}

// bindQuote returns the word NULL for NULL.
func bindQuote(ctx *sql.Context, name string, arguments []sql.Expression) (sql.Expression, error) {
	call, err := bindStringFunction(ctx, name, arguments)
	if err != nil {
		return nil, err
	}
	return bindCoalesce(ctx, name, []sql.Expression{call, expression.NewLiteral("NULL", newTextType(ctx.GetCollation()))})
}

// bindCollationName serves CHARSET and COLLATION, which in the library depend on the value.
func bindCollationName(ctx *sql.Context, name string, arguments []sql.Expression) (sql.Expression, error) {
	collation, _ := sql.GetCoercibility(ctx, arguments[0])
	return newUnaryFunction(name, expression.NewIsNull(arguments[0]), newTextType(ctx.GetCollation()), func(table.Value) (table.Value, error) {
		if name == "charset" {
			return table.NewString(collation.CharacterSet().Name()), nil
		}
		return table.NewString(collation.Name()), nil
	}), nil
}

// bindMinimumOrMaximum compares an ENUM or a SET by its text, unlike ORDER BY.
func bindMinimumOrMaximum(ctx *sql.Context, name string, arguments []sql.Expression) (sql.Expression, error) {
	if getFamily(arguments[0].Type(ctx)) == familyMember {
		arguments[0] = convertToText(ctx, arguments[0])
	}
	return bindBuiltIn(ctx, name, arguments)
}

// bindRegexpReplace refuses references to groups, which the library copies as text.
func bindRegexpReplace(ctx *sql.Context, name string, arguments []sql.Expression) (sql.Expression, error) {
	arguments[2] = newUnaryFunction("replacement", arguments[2], arguments[2].Type(ctx), func(replacement table.Value) (table.Value, error) {
		if strings.ContainsAny(replacement.Text(), `$\`) {
			return table.Value{}, wire.NewNotSupportedError(`$ and \ in the replacement %v of REGEXP_REPLACE`, replacement)
		}
		return replacement, nil
	})
	return bindStringFunction(ctx, name, arguments)
}
