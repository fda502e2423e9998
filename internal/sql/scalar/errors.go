package scalar

import (
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/table"
)

// MySQL's numbers of the errors and warnings that only expressions cause.
const (
	codeGroupConcatTruncated  sqlerror.Code = 1260
	codeCollationMismatch     sqlerror.Code = 1267
	codeWrongCollation        sqlerror.Code = 1253
	codeInvalidCharacters     sqlerror.Code = 1300
	codePrecisionTooLarge     sqlerror.Code = 1426
	codeDatetimeOverflow      sqlerror.Code = 1441
	codeIncorrectConstant     sqlerror.Code = 1525
	codeWrongArgumentCount    sqlerror.Code = 1582
	codeInvalidLogarithm      sqlerror.Code = 3020
	codeInvalidJSONPath       sqlerror.Code = 3143
	codeBinaryJSONText        sqlerror.Code = 3144
	codeWrongJSONArgumentType sqlerror.Code = 3146
	codeJSONPathWildcard      sqlerror.Code = 3149
	codeJSONPathIsRoot        sqlerror.Code = 3153
	codeJSONOneOrAll          sqlerror.Code = 3154
	codeJSONTooDeep           sqlerror.Code = 3157
	codeJSONNullName          sqlerror.Code = 3158
	codeJSONPathNotElement    sqlerror.Code = 3165
	codeRegexpSyntax          sqlerror.Code = 3685
	codeRegexpIndex           sqlerror.Code = 3686
	codeRegexpTimeout         sqlerror.Code = 3699
)

func newOperandCountError(expectedCount int) error {
	return sqlerror.NewError(sqlerror.CodeOperandColumns, "Operand should contain %d column(s)", expectedCount)
}

func (ctx *Context) warnTruncated(typeName, text string) {
	ctx.Warn(sqlerror.CodeTruncatedValue, "Truncated incorrect %s value: '%.128s'", typeName, text)
}

func (ctx *Context) warnDivisionByZero() table.Value {
	return ctx.Warn(sqlerror.CodeDivisionByZero, "Division by 0")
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
	return ctx.Fail(sqlerror.NewError(sqlerror.CodeArithmeticOverflow, "%s value is out of range in '%s'", typeName, node.Name))
}

func (ctx *Context) failInvalidCharacters(text string) table.Value {
	return ctx.Fail(sqlerror.NewError(codeInvalidCharacters, "Invalid utf8mb4 character string: '%.32X'", text))
}
