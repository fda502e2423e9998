package override

import (
	"slices"
	"strings"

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
		texts[index] = argument.String()
	}
	return name + "(" + strings.Join(texts, ", ") + ")"
}

// WithChildren implements sql.Expression.
func (function *Function) WithChildren(_ *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	changed := *function
	changed.Arguments = children
	return &changed, nil
}

// CollationCoercibility implements sql.CollationCoercible.
func (function *Function) CollationCoercibility(ctx *sql.Context) (sql.CollationID, byte) {
	return function.ResultType.CollationCoercibility(ctx)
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
		return nil, newResultSizeError(float64(len(result.Text())))
	}
	if result.Kind() == table.KindString && types.IsBinaryType(function.ResultType) {
		return []byte(result.Text()), err
	}
	return sqltype.BoxValue(result), err
}

// Evaluate returns the result of operand as a stored value.
func Evaluate(ctx *sql.Context, operand sql.Expression, row sql.Row) (table.Value, error) {
	boxed, err := operand.Eval(ctx, row)
	if err != nil {
		return table.Value{}, err
	}
	return sqltype.FromLibraryValue(ctx, operand.Type(ctx), boxed)
}

var replacedFunctions = map[string]func(ctx *sql.Context, name string, arguments []sql.Expression) (sql.Expression, error){
	countName: newAggregate, sumName: newAggregate, averageName: newAggregate,
	"mod": bindModulo, "round": bindRound, "greatest": bindExtremum, "least": bindExtremum, "unix_timestamp": bindUnixTimestamp,
	"abs": bindWithCopiedDecimal, "ceil": bindWithCopiedDecimal, "ceiling": bindWithCopiedDecimal,
	"floor": bindWithCopiedDecimal, "truncate": bindWithCopiedDecimal,
	"repeat": bindOnText, "space": bindOnText, "lpad": bindOnText, "rpad": bindOnText, "replace": bindOnText,
	"locate": bindOnText, "insert": bindOnText, "str_to_date": bindOnText,
	"coalesce": bindChoice, "ifnull": bindChoice, "if": bindChoice,
	"time": bindTimeConversion, "time_to_sec": bindTimeConversion, "timediff": bindTimeDifference, "time_format": bindTimeFormat,
	"hour": bindTimeConversion, "minute": bindTimeConversion, "second": bindTimeConversion, "microsecond": bindTimeConversion,
	"from_unixtime": bindDatetimeConversion, "timestamp": bindDatetimeConversion, "week": bindWeek,
	"sign": bindSign, "format": bindFormat, "instr": bindInstr, "min": bindMinimumOrMaximum, "max": bindMinimumOrMaximum,
	"date_add": bindIntervalArithmetic, "date_sub": bindIntervalArithmetic, "adddate": bindIntervalArithmetic, "subdate": bindIntervalArithmetic,
}

// LookUpFunction returns the replacement of the library's function name, which is
// in lower case.
func LookUpFunction(name string) (sql.Function, bool) {
	bind, isReplaced := replacedFunctions[name]
	if slices.Contains(stringFunctions, name) {
		bind = bindStringFunction
	} else if !isReplaced {
		return nil, false
	}
	return sql.FunctionN{Name: name, Fn: func(ctx *sql.Context, arguments ...sql.Expression) (sql.Expression, error) {
		return bind(ctx, name, arguments)
	}}, true
}

// bindOnText calls a function with the text of its arguments, none of them NULL, after checking
// the size of the result. The library would allocate whatever size the arguments ask for.
func bindOnText(ctx *sql.Context, name string, arguments []sql.Expression) (sql.Expression, error) {
	fields := make([]sql.Expression, len(arguments))
	for index, argument := range arguments {
		fields[index] = expression.NewGetField(index, getTextType(ctx, argument), "", false)
	}
	call, err := findBuiltIn(name).NewInstance(ctx, fields)
	if err != nil {
		return nil, err
	}
	resultType, collation := call.Type(ctx), fields[0].Type(ctx).(sql.StringType).Collation()
	if types.IsText(resultType) {
		resultType = fields[0].Type(ctx)
	} else if len(arguments) > 1 {
		collation = resolveCollation(ctx, arguments[0], arguments[1])
	}
	compute := func(ctx *sql.Context, values []table.Value) (table.Value, error) {
		texts, row := make([]string, len(values)), make(sql.Row, len(values))
		for index, value := range values {
			texts[index] = sqltype.FormatValue(arguments[index].Type(ctx), value)
			row[index] = texts[index]
		}
		if size := estimateResultSize(name, texts); size > MaxStringSize {
			return table.Value{}, newResultSizeError(size)
		}
		if replacement := characterFunctions[name]; replacement != nil && collation != sql.Collation_binary {
			return replacement(texts, collation), nil
		}
		return Evaluate(ctx, call, row)
	}
	return &Function{Name: name, Arguments: arguments, ResultType: resultType, Compute: compute}, nil
}

func newResultSizeError(size float64) error {
	return wire.NewError(wire.CodeResultTooLarge, "The result of a string function would have %.0f bytes; the limit is %d", size, MaxStringSize)
}

func estimateResultSize(name string, arguments []string) float64 {
	count, _ := sqltype.ToFloat(types.LongText, table.NewString(arguments[min(1, len(arguments)-1)]))
	switch name {
	case "repeat":
		return count * float64(len(arguments[0]))
	case "replace":
		return float64(len(arguments[0]) + strings.Count(arguments[0], arguments[1])*(len(arguments[2])-len(arguments[1])))
	case "space", "lpad", "rpad":
		return count
	default:
		return 0
	}
}

// getTextType returns the unbounded string type that can hold the text of operand.
func getTextType(ctx *sql.Context, operand sql.Expression) sql.Type {
	collated, isCollated := operand.Type(ctx).(sql.TypeWithCollation)
	if !isCollated {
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
