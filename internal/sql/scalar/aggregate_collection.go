package scalar

import (
	"cmp"
	"slices"
	"strconv"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/table"
)

// DefaultGroupConcatMaxLength is the default of the variable group_concat_max_len.
const DefaultGroupConcatMaxLength = 1024

var groupConcat = &aggregateFunction{collectsRows: true, finish: finishGroupConcat}

func (binder *Binder) bindGroupConcat(source *ast.GroupConcatExpr) (*Aggregate, error) {
	aggregate := &Aggregate{Name: "group_concat", IsDistinct: source.Distinct == ast.DistinctStr, definition: groupConcat, separator: ","}
	if !source.Separator.DefaultSeparator {
		aggregate.separator = source.Separator.SeparatorString
	}
	arguments, isPlain := ListArguments(source.Exprs)
	if !isPlain {
		return nil, sqlerror.NewError(sqlerror.CodeSyntax, "Incorrect arguments in the call to GROUP_CONCAT")
	}
	values, err := binder.bindAll(arguments...)
	if err != nil {
		return nil, err
	}
	collation, err := binder.deriveCollation(values)
	if err != nil {
		return nil, err
	}
	aggregate.Args = slices.Clone(values)
	aggregate.setType(collation.newStringType(MaxResultSize).WithNullable(true))
	for _, order := range source.OrderBy {
		key, err := binder.bindGroupConcatKey(order.Expr, values)
		if err != nil {
			return nil, err
		}
		aggregate.Args, aggregate.isDescending = append(aggregate.Args, key), append(aggregate.isDescending, order.Direction == ast.DescScr)
	}
	if aggregate.IsDistinct && len(source.OrderBy) == 0 { // MySQL returns distinct values in ascending order.
		aggregate.Args, aggregate.isDescending = append(aggregate.Args, values...), make([]bool, len(values))
	}
	return aggregate, nil
}

// bindGroupConcatKey takes an integer as the position of an argument.
func (binder *Binder) bindGroupConcatKey(source ast.Expr, values []*Expr) (*Expr, error) {
	literal, isLiteral := source.(*ast.SQLVal)
	if !isLiteral || literal.Type != ast.IntVal {
		return binder.Bind(source)
	}
	position, err := strconv.Atoi(string(literal.Val))
	if err != nil || position < 1 || position > len(values) {
		return nil, sqlerror.NewError(sqlerror.CodeUnknownColumn, "Unknown column '%s' in 'order clause'", literal.Val)
	}
	return values[position-1], nil
}

// getRows returns the collected arguments of all rows, one after another.
func (state *Accumulator) getRows() []table.Value {
	if state.extended == nil {
		return nil
	}
	return state.extended.rows
}

func (aggregate *Aggregate) compareRows(left, right []table.Value) int {
	for keyIndex, isDescending := range aggregate.isDescending {
		index := aggregate.countValues() + keyIndex
		if order := aggregate.Args[index].Type.Compare(left[index], right[index]); order != 0 && isDescending {
			return -order
		} else if order != 0 {
			return order
		}
	}
	return 0
}

func finishGroupConcat(ctx *Context, aggregate *Aggregate, state *Accumulator) table.Value {
	if state.rowCount == 0 {
		return null
	}
	rows := slices.Collect(slices.Chunk(state.getRows(), len(aggregate.Args)))
	slices.SortStableFunc(rows, func(left, right []table.Value) int {
		if ctx.err != nil {
			return 0
		}
		if !ctx.countStep() {
			return 0
		}
		return aggregate.compareRows(left, right)
	})
	var text []byte
	maxLength := cmp.Or(ctx.GroupConcatMaxLength, DefaultGroupConcatMaxLength)
	for rowIndex, row := range rows {
		if rowIndex > 0 {
			text = append(text, aggregate.separator...)
		}
		for index, value := range row[:aggregate.countValues()] {
			text = aggregate.Args[index].Type.AppendText(ctx, text, value)
		}
		if !ctx.checkResultSize(aggregate.Name, min(len(text), maxLength)) {
			return null
		} else if len(text) > maxLength {
			ctx.Warn(codeGroupConcatTruncated, "Row %d was cut by GROUP_CONCAT()", rowIndex+1)
			if aggregate.Type.IsBinaryString() {
				return table.NewString(string(text[:maxLength]))
			}
			return table.NewString(strings.ToValidUTF8(string(text[:maxLength]), ""))
		}
	}
	return table.NewBytes(text)
}

func deriveJSONAggregateType(*Aggregate) Type { return JSONType.WithNullable(true) }

// checkArraySize fails as soon as the elements of JSON_ARRAYAGG exceed the limit of its result.
func checkArraySize(ctx *Context, aggregate *Aggregate, into *Accumulator, from Accumulator) {
	into.extended.resultSize += len(getDocument(from.value)) + len(", ")
	ctx.checkResultSize(aggregate.Name, into.extended.resultSize)
}

func finishJSONArray(ctx *Context, aggregate *Aggregate, state *Accumulator) table.Value {
	if state.rowCount == 0 {
		return null
	}
	return computeJSONArray(ctx, &Expr{Name: aggregate.Name}, state.getRows())
}

func finishJSONObject(ctx *Context, aggregate *Aggregate, state *Accumulator) table.Value {
	if state.rowCount == 0 {
		return null
	}
	return computeJSONObject(ctx, &Expr{Name: aggregate.Name}, state.getRows())
}
