package override

import (
	"fmt"
	"hash/crc32"
	"strings"
	"unicode"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/vinterhall/vinterdb/internal/sql/sqltype"
	"github.com/vinterhall/vinterdb/internal/sql/wire"
	"github.com/vinterhall/vinterdb/proof/table"
)

// MaxStringSize limits the result of the functions that can multiply a string's size.
const MaxStringSize = 16 << 20

// Function is a scalar function over stored values.
type Function struct {
	Name       string
	Arguments  []sql.Expression
	ResultType sql.Type
	// Compute is called unless an argument is NULL, which makes the result NULL.
	Compute func(ctx *sql.Context, arguments []table.Value) (table.Value, error)
}

// Resolved implements sql.Expression.
func (function *Function) Resolved() bool {
	return expression.ExpressionsResolved(function.Arguments...)
}

// FunctionName implements sql.FunctionExpression.
func (function *Function) FunctionName() string { return function.Name }

// Description implements sql.FunctionExpression.
func (function *Function) Description() string { return "" }

// Type implements sql.Expression.
func (function *Function) Type(*sql.Context) sql.Type { return function.ResultType }

// IsNullable implements sql.Expression.
func (function *Function) IsNullable(*sql.Context) bool { return true }

// Children implements sql.Expression.
func (function *Function) Children() []sql.Expression { return function.Arguments }

func (function *Function) String() string { return formatCall(function.Name, function.Arguments) }

func formatCall(name string, arguments []sql.Expression) string {
	texts := make([]string, len(arguments))
	for index, argument := range arguments {
		texts[index] = argument.String() + formatLetterCase(argument)
	}
	return name + "(" + strings.Join(texts, ", ") + ")"
}

// formatLetterCase returns a checksum of each string literal in operand that has upper-case letters. The library
// identifies an expression by its text in lower case, and would confuse DATE_FORMAT(d, '%M') with DATE_FORMAT(d, '%m').
func formatLetterCase(operand sql.Expression) string {
	var checksums strings.Builder
	switch operand := operand.(type) {
	case *Function, nil: // The text of a Function has the checksums already.
	case *expression.Literal:
		if text, _ := operand.Value().(string); strings.ContainsFunc(text, unicode.IsUpper) {
			return fmt.Sprintf("#%x", crc32.ChecksumIEEE([]byte(text)))
		}
	default:
		for _, child := range operand.Children() {
			checksums.WriteString(formatLetterCase(child))
		}
	}
	return checksums.String()
}

// WithChildren implements sql.Expression.
func (function *Function) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	changed := *function
	changed.Arguments = children
	return &changed, nil
}

// CollationCoercibility implements sql.CollationCoercible.
func (function *Function) CollationCoercibility(ctx *sql.Context) (sql.CollationID, byte) {
	collation, coercibility := function.ResultType.CollationCoercibility(ctx)
	if types.IsText(function.ResultType) {
		for _, argument := range function.Arguments {
			if inherited, level := sql.GetCoercibility(ctx, argument); inherited == collation {
				coercibility = min(coercibility, level)
			}
		}
	}
	return collation, coercibility
}

// Eval implements sql.Expression.
func (function *Function) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	arguments := make([]table.Value, len(function.Arguments))
	for index, argument := range function.Arguments {
		var err error
		if arguments[index], err = Evaluate(ctx, argument, row); err != nil || arguments[index].IsNull() {
			return nil, err
		}
	}
	result, err := function.Compute(ctx, arguments)
	if len(result.Text()) > MaxStringSize {
		return nil, newResultSizeError(len(result.Text()))
	}
	return boxResult(function.ResultType, result), err
}

func boxResult(resultType sql.Type, result table.Value) any {
	switch {
	case result.Kind() != table.KindString:
	case types.IsJSON(resultType):
		return sqltype.StoredJSON(result.Text())
	case types.IsBinaryType(resultType):
		return []byte(result.Text())
	}
	return sqltype.BoxValue(result)
}

// Evaluate returns the result of operand as a stored value.
func Evaluate(ctx *sql.Context, operand sql.Expression, row sql.Row) (table.Value, error) {
	boxed, err := operand.Eval(ctx, row)
	if err != nil {
		return table.Value{}, err
	}
	return sqltype.FromLibraryValue(ctx, operand.Type(ctx), boxed)
}

func newResultSizeError(size int) error {
	return wire.NewError(wire.CodeResultTooLarge, "The result of a string function would have at least %d bytes; the limit is %d", size, MaxStringSize)
}

// getTextType returns the unbounded string type that can hold the text of operand.
func getTextType(ctx *sql.Context, operand sql.Expression) sql.Type {
	collated, isCollated := operand.Type(ctx).(sql.TypeWithCollation)
	if types.IsBit(operand.Type(ctx)) {
		return types.LongBlob
	} else if types.IsJSON(operand.Type(ctx)) {
		return jsonTextType
	} else if !isCollated {
		return newTextType(ctx.GetCollation())
	}
	return newTextType(collated.Collation())
}

func newTextType(collation sql.CollationID) sql.Type {
	if collation == sql.Collation_binary {
		return types.LongBlob
	}
	return types.CreateLongText(collation)
}
