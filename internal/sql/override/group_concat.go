package override

import (
	"slices"
	"strconv"
	"unicode/utf8"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/compile"
	"github.com/vinterhall/vinterdb/internal/sql/sqltype"
	"github.com/vinterhall/vinterdb/internal/sql/wire"
	"github.com/vinterhall/vinterdb/proof/table"
)

const groupConcatName = "group_concat"

// concatenation holds the clauses of GROUP_CONCAT. The library's version omits empty strings,
// uses only its first argument, ignores the collation in DISTINCT, and truncates without a warning.
type concatenation struct {
	separator string
	// directions has 1 or -1 for each sort key. The keys are the last arguments of the aggregate.
	directions []int
}

// rewriteGroupConcat returns an ordinary call, whose only argument is the complete aggregate.
func rewriteGroupConcat(node *ast.GroupConcatExpr) ast.Expr {
	operands, isPlain := compile.ListArguments(&ast.FuncExpr{Exprs: node.Exprs})
	if !isPlain {
		return newCall("concat") // * has no text, so this reports a missing argument.
	}
	clauses := &concatenation{separator: node.Separator.SeparatorString}
	if node.Separator.DefaultSeparator {
		clauses.separator = ","
	}
	for _, order := range node.OrderBy {
		key, direction := order.Expr, 1
		if position, err := strconv.Atoi(ast.String(key)); err == nil && position >= 1 && position <= len(node.Exprs) {
			key = operands[position-1]
		}
		if order.Direction == ast.DescScr {
			direction = -1
		}
		operands, clauses.directions = append(operands, key), append(clauses.directions, direction)
	}
	return newCall(groupConcatName, Inject(node, func(ctx *sql.Context, arguments []sql.Expression) (sql.Expression, error) {
		texts := arguments[:len(node.Exprs)]
		convertAll(ctx, texts, convertToString)
		return &aggregate{
			name: groupConcatName, arguments: arguments, isDistinct: node.Distinct != "", concatenation: clauses,
			resultType: newTextType(findCommonCollation(ctx, texts)),
		}, nil
	}, operands...))
}

func bindGroupConcat(_ *sql.Context, name string, arguments []sql.Expression) (sql.Expression, error) {
	if len(arguments) != 1 {
		return nil, sql.ErrInvalidArgumentNumber.New(name, 1, len(arguments))
	}
	return arguments[0], nil
}

type concatenationBuffer struct {
	aggregate *aggregate
	textCount int
	rows      [][]table.Value
	seen      keySet
}

func (buffer *concatenationBuffer) Update(ctx *sql.Context, row sql.Row) (err error) {
	arguments, size := buffer.aggregate.arguments, 0
	values := make([]table.Value, len(arguments))
	for index, argument := range arguments {
		if getFamily(argument.Type(ctx)) == familyMember {
			values[index], err = evaluateNumber(ctx, argument, row, false)
		} else {
			values[index], err = Evaluate(ctx, argument, row)
		}
		if size += entryOverhead + len(values[index].Text()); err != nil || index < buffer.textCount && values[index].IsNull() {
			return err
		}
	}
	if buffer.aggregate.isDistinct {
		if isNew, err := buffer.seen.addRow(ctx, arguments[:buffer.textCount], row); err != nil || !isNew {
			return err
		}
	}
	buffer.rows = append(buffer.rows, values)
	return buffer.seen.reserveMemory(ctx, size)
}

func (buffer *concatenationBuffer) Eval(ctx *sql.Context) (any, error) {
	setting, err := ctx.GetSessionVariable(ctx, "group_concat_max_len")
	if err != nil || len(buffer.rows) == 0 {
		return nil, err
	}
	for keyIndex, direction := range slices.Backward(buffer.aggregate.concatenation.directions) {
		index := buffer.textCount + keyIndex
		libraryCollation, _ := sql.GetCoercibility(ctx, buffer.aggregate.arguments[index])
		collation, _ := sqltype.LookUpCollation(libraryCollation.Name())
		slices.SortStableFunc(buffer.rows, func(left, right []table.Value) int {
			return direction * table.Compare(left[index], right[index], collation)
		})
	}
	text, isBinary := []byte{}, types.IsBinaryType(buffer.aggregate.resultType)
	for index, row := range buffer.rows {
		if index > 0 {
			text = append(text, buffer.aggregate.concatenation.separator...)
		}
		for _, value := range row[:buffer.textCount] {
			text = append(text, value.Text()...)
		}
		if maxSize := setting.(uint64); uint64(len(text)) > maxSize {
			ctx.Warn(int(wire.CodeTruncatedValue), "GROUP_CONCAT was truncated at row %d; group_concat_max_len is %d", index+1, maxSize)
			for !isBinary && maxSize > 0 && !utf8.RuneStart(text[maxSize]) {
				maxSize--
			}
			text = text[:maxSize]
			break
		} else if len(text) > MaxStringSize {
			return nil, newResultSizeError(len(text))
		}
	}
	return boxResult(buffer.aggregate.resultType, table.NewBytes(text)), nil
}

func (buffer *concatenationBuffer) Dispose(ctx *sql.Context) { buffer.seen.releaseMemory(ctx) }
