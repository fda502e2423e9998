package override

import (
	"bytes"
	"io"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	"github.com/dolthub/go-mysql-server/sql/transform"

	"github.com/vinterhall/vinterdb/internal/sql/wire"
)

// correctFrames replaces the default frame of an ordered window. The library finds a row's
// peers by the first ORDER BY expression only, and assumes that it ascends.
func correctFrames(ctx *sql.Context, node *plan.Window) (err error) {
	transform.InspectExpressions(ctx, node, func(_ *sql.Context, operand sql.Expression) bool {
		call, isCall := operand.(sql.WindowAdaptableExpression)
		if !isCall || call.Window() == nil || len(call.Window().OrderBy) == 0 {
			return true
		}
		switch window := call.Window(); frame := window.Frame.(type) {
		case nil, *plan.RangeUnboundedPrecedingToCurrentRowFrame:
			window.Frame = peerFrame{plan.NewRangeUnboundedPrecedingToCurrentRowFrame()}
		case peerFrame:
		default:
			if strings.HasPrefix(frame.String(), "RANGE") && (len(window.OrderBy) > 1 || window.OrderBy[0].Order == sql.Descending) {
				err = wire.NewNotSupportedError("%s with a descending or compound ORDER BY; use ROWS", frame)
			} else if _, isChecked := window.OrderBy[0].Expr.(*rangeKey); !isChecked && strings.HasPrefix(frame.String(), "RANGE") {
				window.OrderBy[0].Expr = &rangeKey{window.OrderBy[0].Expr}
			}
		}
		return true
	})
	return err
}

// rangeKey is the sort key of a RANGE frame. The library computes wrong frames if a key is NULL or a bound overflows.
type rangeKey struct{ sql.Expression }

func (key *rangeKey) Eval(ctx *sql.Context, row sql.Row) (any, error) {
	value, err := key.Expression.Eval(ctx, row)
	const maxMagnitude = 1 << 62
	if integer, _ := value.(int64); err == nil && (value == nil || integer > maxMagnitude || integer < -maxMagnitude) {
		err = wire.NewNotSupportedError("a RANGE frame whose sort key %s is NULL or beyond 2^62; use ROWS or filter those rows", key.Expression)
	}
	return value, err
}

// peerFrame extends from the start of the partition to the current row's last peer.
type peerFrame struct{ sql.WindowFrame }

func (peerFrame) NewFramer(window *sql.WindowDefinition) (sql.WindowFramer, error) {
	return &peerFramer{orderBy: window.OrderBy.ToExpressions()}, nil
}

type peerFramer struct {
	orderBy []sql.Expression
	// remaining holds the rows of the partition that have had no frame yet.
	remaining, frame sql.WindowInterval
}

func (framer *peerFramer) NewFramer(partition sql.WindowInterval) (sql.WindowFramer, error) {
	return &peerFramer{orderBy: framer.orderBy, remaining: partition, frame: sql.WindowInterval{Start: partition.Start, End: partition.Start}}, nil
}

func (framer *peerFramer) Next(ctx *sql.Context, rows sql.WindowBuffer) (sql.WindowInterval, error) {
	if framer.remaining.Start == framer.remaining.End {
		return sql.WindowInterval{}, io.EOF
	}
	if framer.remaining.Start++; framer.remaining.Start <= framer.frame.End {
		return framer.frame, nil
	}
	for peerKey := []byte(nil); framer.frame.End < framer.remaining.End; framer.frame.End++ {
		key, _, err := appendExpressionKey(ctx, nil, framer.orderBy, rows[framer.frame.End])
		if err != nil || peerKey != nil && !bytes.Equal(key, peerKey) {
			return framer.frame, err
		}
		peerKey = key
	}
	return framer.frame, nil
}

func (framer *peerFramer) FirstIdx() int { return framer.frame.Start }

func (framer *peerFramer) LastIdx() int { return framer.frame.End }

func (framer *peerFramer) Interval() (sql.WindowInterval, error) { return framer.frame, nil }

// tile is NTILE with the bucket count in its text. The library omits it, and so merges calls over the same window.
type tile struct {
	sql.WindowAdaptableExpression
	bucketCount string
}

func bindTile(ctx *sql.Context, name string, arguments []sql.Expression) (sql.Expression, error) {
	return tile{bucketCount: arguments[0].String()}.wrapCall(bindBuiltIn(ctx, name, arguments))
}

func (call tile) wrapCall(inner sql.Expression, err error) (sql.Expression, error) {
	call.WindowAdaptableExpression, _ = inner.(sql.WindowAdaptableExpression)
	return call, err
}

func (call tile) String() string {
	return call.bucketCount + " " + call.WindowAdaptableExpression.String()
}

func (call tile) WithChildren(ctx *sql.Context, children ...sql.Expression) (sql.Expression, error) {
	return call.wrapCall(call.WindowAdaptableExpression.WithChildren(ctx, children...))
}

func (call tile) WithId(id sql.ColumnId) sql.IdExpression {
	return tile{call.WindowAdaptableExpression.WithId(id).(sql.WindowAdaptableExpression), call.bucketCount}
}

func (call tile) WithWindow(ctx *sql.Context, window *sql.WindowDefinition) sql.WindowAdaptableExpression {
	return tile{call.WindowAdaptableExpression.WithWindow(ctx, window), call.bucketCount}
}

// bindRowOffset serves LAG and LEAD, whose type in the library ignores the default value.
func bindRowOffset(ctx *sql.Context, name string, arguments []sql.Expression) (sql.Expression, error) {
	if len(arguments) == 3 {
		alternatives := []sql.Expression{arguments[0], arguments[2]}
		unifyAlternatives(ctx, alternatives)
		arguments[0], arguments[2] = alternatives[0], alternatives[1]
	}
	return bindBuiltIn(ctx, name, arguments)
}
