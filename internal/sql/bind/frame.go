package bind

import (
	"math"
	"strconv"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/table"
)

// bindFrame binds the frame of a window with the given order. frame is nil for the default one.
func (block *Block) bindFrame(frame *ast.Frame, order []plan.SortKey) (start, end plan.FrameBound, err error) {
	if frame == nil {
		return plan.FrameBound{Kind: plan.BoundPartition}, plan.FrameBound{Kind: plan.BoundPeers}, nil
	}
	endSource := frame.Extent.End
	if endSource == nil {
		endSource = &ast.FrameBound{Type: ast.CurrentRow}
	}
	if start, err = block.bindFrameBound(frame.Unit, frame.Extent.Start, order, false); err == nil {
		end, err = block.bindFrameBound(frame.Unit, endSource, order, true)
	}
	return start, end, err
}

func (block *Block) bindFrameBound(unit ast.FrameUnit, source *ast.FrameBound, order []plan.SortKey, isEnd bool) (plan.FrameBound, error) {
	literal, isNumber := source.Expr.(*ast.SQLVal)
	switch {
	case source.Type == ast.UnboundedPreceding || source.Type == ast.UnboundedFollowing:
		return plan.FrameBound{Kind: plan.BoundPartition}, nil
	case unit == ast.RangeUnit && source.Type == ast.CurrentRow:
		return plan.FrameBound{Kind: plan.BoundPeers}, nil
	case unit == ast.RangeUnit:
		return block.bindRangeBound(source, order, isEnd)
	case source.Type == ast.CurrentRow:
		return plan.FrameBound{Kind: plan.BoundRows}, nil
	case parse.UnwrapFrameOffset(source.Expr) != source.Expr:
		return plan.FrameBound{}, sqlerror.NewError(sqlerror.CodeInvalidFrameOffset, "The offset of a ROWS frame is not an integer")
	case !isNumber:
		return plan.FrameBound{}, sqlerror.NewError(sqlerror.CodeRowsFrameInterval, "INTERVAL can only be used with RANGE frames")
	}
	// No partition has math.MaxInt32 rows, and Atoi returns its maximum for a larger number.
	offset, _ := strconv.Atoi(string(literal.Val))
	offset = min(offset, math.MaxInt32)
	if source.Type == ast.ExprPreceding {
		offset = -offset
	}
	return plan.FrameBound{Kind: plan.BoundRows, RowOffset: offset}, nil
}

func (block *Block) bindRangeBound(source *ast.FrameBound, order []plan.SortKey, isEnd bool) (bound plan.FrameBound, err error) {
	if len(order) != 1 {
		return bound, newRangeOrderError()
	}
	key := block.binder.allocateColumn(block, order[0].Value.Type)
	bound.Threshold, err = block.bindThreshold(key, parse.UnwrapFrameOffset(source.Expr), (source.Type == ast.ExprPreceding) != order[0].IsDescending)
	if err != nil {
		return bound, err
	}
	threshold, operator := block.binder.allocateColumn(block, bound.Threshold.Type), scalar.OpLess
	bound.Kind, bound.KeySlot, bound.ThresholdSlot, bound.IsFollowing = plan.BoundRange, key.Index, threshold.Index, source.Type == ast.ExprFollowing
	if isEnd {
		operator = scalar.OpLessOrEqual
	}
	if order[0].IsDescending {
		key, threshold = threshold, key
	}
	bound.IsBefore, err = scalar.NewComparison(operator, key, threshold)
	return bound, err
}

// bindThreshold returns key plus or minus offset.
func (block *Block) bindThreshold(key *scalar.Expr, offset ast.Expr, isSubtraction bool) (*scalar.Expr, error) {
	kind := key.Type.ValueKind()
	interval, isInterval := offset.(*ast.IntervalExpr)
	switch isTemporal := kind == table.KindDatetime || kind == table.KindTime; {
	case kind == table.KindString || key.Type.Members != nil:
		return nil, newRangeOrderError()
	case isInterval && !isUnsignedLiteral(interval.Expr):
		return nil, sqlerror.NewError(sqlerror.CodeInvalidFrameOffset, "The frame offset %s is negative or NULL", ast.String(interval))
	case isTemporal && isInterval:
		return block.binder.scalar.BindInterval(key, interval, isSubtraction)
	case isTemporal:
		return nil, sqlerror.NewError(sqlerror.CodeRangeFrameTemporal, "A RANGE frame whose ORDER BY expression is a date or time needs INTERVAL bounds")
	case isInterval:
		return nil, sqlerror.NewError(sqlerror.CodeRangeFrameNumeric, "A RANGE frame whose ORDER BY expression is a number cannot have INTERVAL bounds")
	}
	// A decimal offset keeps the threshold of an integer key from overflowing.
	distance, err := table.ParseDecimal(string(offset.(*ast.SQLVal).Val))
	if err != nil {
		return nil, err
	}
	operator := scalar.OpAdd
	if isSubtraction {
		operator = scalar.OpSubtract
	}
	return scalar.NewArithmetic(operator, key, scalar.NewLiteral(distance))
}

func isUnsignedLiteral(source ast.Expr) bool {
	literal, isLiteral := source.(*ast.SQLVal)
	return isLiteral && !strings.HasPrefix(strings.TrimSpace(string(literal.Val)), "-")
}

func newRangeOrderError() error {
	return sqlerror.NewError(sqlerror.CodeRangeFrameOrder, "A RANGE frame with an offset requires exactly one ORDER BY expression, of numeric or temporal type")
}
