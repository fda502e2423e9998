package scalar

import (
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/scalar/temporal"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/table"
)

func lookUpUnit(name string) (temporal.Unit, error) {
	unit, isKnown := temporal.LookUpUnit(name)
	if !isKnown {
		return unit, sqlerror.NewError(sqlerror.CodeSyntax, "Unknown unit of time %s", name)
	}
	return unit, nil
}

func (binder *Binder) bindDateArithmetic(source ast.Expr, interval *ast.IntervalExpr, isSubtraction bool) (*Expr, error) {
	date, err := binder.Bind(source)
	if err != nil {
		return nil, err
	}
	return binder.BindInterval(date, interval, isSubtraction)
}

// BindInterval adds an INTERVAL to a date or time, or subtracts it.
func (binder *Binder) BindInterval(date *Expr, interval *ast.IntervalExpr, isSubtraction bool) (*Expr, error) {
	unit, err := lookUpUnit(interval.Unit)
	if err != nil {
		return nil, err
	}
	amount, err := binder.Bind(interval.Expr)
	if err != nil {
		return nil, err
	}
	scale := date.Type.Scale
	if unit.HasMicroseconds() {
		scale = temporal.MaxFractionDigits
	}
	switch {
	case unit.IsCompound():
		amount = toString(amount)
	case unit.IsSecond():
		amount = Convert(amount, amount.Type) // without guard digits
		scale, amount = max(scale, countSecondDigits(amount)), toUnscaledNumber(amount)
	default:
		amount = toInteger(amount)
	}
	node := Expr{Op: OpCall, Name: "date_add", Type: newTemporalType(table.TypeDatetime, scale), Data: unit, compute: evaluateDateArithmetic}
	if isSubtraction {
		node.Name = "date_sub"
	}
	switch kind := date.Type.Kind; {
	case kind == table.TypeDate && !unit.HasTime(), kind == table.TypeTime && !unit.HasDate():
		node.Type.Kind = kind
	case date.Type.isIn(familyTemporal):
		date = toDatetime(date)
	default: // The result is text, with a time only if an operand has one.
		node.Type = binder.getCollation().newStringType(preciseDatetimeType.CountCharacters())
	}
	node.Args, node.Type.Nullable = []*Expr{date, amount}, true
	return newNode(node), nil
}

func makeInterval(unit temporal.Unit, amount table.Value) (interval temporal.Interval, isValid bool) {
	switch {
	case unit.IsCompound():
		return unit.ParseInterval(amount.Text())
	case unit.IsSecond():
		return temporal.Interval{Microseconds: countMicroseconds(amount, temporal.MaxFractionDigits)}, true
	}
	return unit.MakeInterval(getSaturatedInt(amount))
}

func evaluateDateArithmetic(ctx *Context, node *Expr) table.Value {
	unit, source, date := node.Data.(temporal.Unit), &node.Args[0].Type, node.Args[0].EvaluateOperand(ctx)
	if date.IsNull() {
		return null
	}
	start, isValid := ctx.readTemporal(date, source, false)
	if !isValid || start.IsTruncated {
		ctx.warnTruncated("datetime", source.FormatText(ctx, date))
	}
	amount := node.Args[1].EvaluateOperand(ctx)
	if !isValid || amount.IsNull() {
		return null
	}
	interval, isValid := makeInterval(unit, amount)
	if node.Name == "date_sub" {
		interval = interval.Negate()
	}
	switch sum, isInRange := interval.AddTo(start.Microseconds); {
	case !isValid || !isInRange || node.Type.Kind == table.TypeTime && max(sum, -sum) > temporal.MaxTime:
		return ctx.warnDatetimeOverflow()
	case node.Type.Kind == table.TypeTime:
		return table.NewTime(sum)
	case node.Type.isIn(familyDatetime):
		return table.NewDatetime(sum)
	case start.HasTime || unit.HasTime():
		return formatTemporal(table.TypeDatetime, table.NewDatetime(sum))
	default:
		return formatTemporal(table.TypeDate, table.NewDatetime(sum))
	}
}

func (ctx *Context) warnDatetimeOverflow() table.Value {
	return ctx.Warn(codeDatetimeOverflow, "Datetime function: datetime field overflow")
}

// formatTemporal omits a fraction that is zero.
func formatTemporal(kind table.TypeKind, value table.Value) table.Value {
	format := table.Type{Kind: kind}
	if value.Int()%temporal.Second != 0 {
		format.Scale = temporal.MaxFractionDigits
	}
	return table.NewString(format.FormatValue(value))
}

// dateArithmeticNames says which of the functions that take an INTERVAL subtract it.
var dateArithmeticNames = map[string]bool{"date_add": false, "adddate": false, "date_sub": true, "subdate": true}

// bindDateArithmeticCall takes a second argument without INTERVAL as a number of days.
func (binder *Binder) bindDateArithmeticCall(name string, arguments []ast.Expr) (*Expr, error) {
	if len(arguments) != 2 {
		return nil, newArgumentCountError(name)
	}
	interval, isInterval := arguments[1].(*ast.IntervalExpr)
	if !isInterval {
		interval = &ast.IntervalExpr{Expr: arguments[1], Unit: "day"}
	}
	return binder.bindDateArithmetic(arguments[0], interval, dateArithmeticNames[name])
}

func (binder *Binder) bindTimestampDifference(source *ast.TimestampFuncExpr) (*Expr, error) {
	unit, err := lookUpUnit(source.Unit)
	if err != nil || unit.IsCompound() {
		return nil, sqlerror.NewError(sqlerror.CodeSyntax, "TIMESTAMPDIFF has no unit %s", source.Unit)
	}
	operands, err := binder.bindAll(source.Expr1, source.Expr2)
	if err != nil {
		return nil, err
	}
	return newNode(Expr{
		Op: OpCall, Name: source.Name, Type: IntegerType.WithNullable(true), Args: mapOperands(operands, toDatetime), Data: unit,
		compute: func(ctx *Context, node *Expr) table.Value {
			start, end := node.Args[0].EvaluateOperand(ctx), node.Args[1].EvaluateOperand(ctx)
			if start.IsNull() || end.IsNull() {
				return null
			}
			return table.NewInt(unit.CountBetween(start.Int(), end.Int()))
		},
	}), nil
}
