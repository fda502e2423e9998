package scalar

import (
	"github.com/vinterhall/vinterdb/internal/sql/wire"
	"github.com/vinterhall/vinterdb/proof/table"
)

// MySQL's numbers of the errors and warnings that only expressions cause.
const (
	codeGroupConcatTruncated  wire.Code = 1260
	codeCollationMismatch     wire.Code = 1267
	codeWrongCollation        wire.Code = 1253
	codeInvalidCharacters     wire.Code = 1300
	codePrecisionTooLarge     wire.Code = 1426
	codeDatetimeOverflow      wire.Code = 1441
	codeIncorrectConstant     wire.Code = 1525
	codeWrongArgumentCount    wire.Code = 1582
	codeInvalidLogarithm      wire.Code = 3020
	codeInvalidJSONPath       wire.Code = 3143
	codeBinaryJSONText        wire.Code = 3144
	codeWrongJSONArgumentType wire.Code = 3146
	codeJSONPathWildcard      wire.Code = 3149
	codeJSONPathIsRoot        wire.Code = 3153
	codeJSONOneOrAll          wire.Code = 3154
	codeJSONTooDeep           wire.Code = 3157
	codeJSONNullName          wire.Code = 3158
	codeJSONPathNotElement    wire.Code = 3165
	codeRegexpSyntax          wire.Code = 3685
	codeRegexpIndex           wire.Code = 3686
	codeRegexpTimeout         wire.Code = 3699
)

func newOperandCountError(expectedCount int) error {
	return wire.NewError(wire.CodeOperandColumns, "Operand should contain %d column(s)", expectedCount)
}

func (ctx *Context) warnTruncated(typeName, text string) {
	ctx.Warn(wire.CodeTruncatedValue, "Truncated incorrect %s value: '%.128s'", typeName, text)
}

func (ctx *Context) warnDivisionByZero() table.Value {
	return ctx.Warn(wire.CodeDivisionByZero, "Division by 0")
}

func (ctx *Context) failOverflow(node *Expr) table.Value {
	typeName := "BIGINT"
	switch {
	case node.Type.isIn(familyFloat):
		typeName = "DOUBLE"
	case node.Type.isIn(familyDecimal):
		typeName = "DECIMAL"
	case node.Type.Unsigned:
		typeName = "BIGINT UNSIGNED"
	}
	return ctx.Fail(wire.NewError(wire.CodeArithmeticOverflow, "%s value is out of range in '%s'", typeName, node.Name))
}

func (ctx *Context) failInvalidCharacters(text string) table.Value {
	return ctx.Fail(wire.NewError(codeInvalidCharacters, "Invalid utf8mb4 character string: '%.32X'", text))
}
