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
			}
		}
		return true
	})
	return err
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
