package engine

import (
	"cmp"
	"context"
	"time"

	"github.com/vinterhall/vinterdb/internal/sql/ledgerdb"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/sql/scalar/temporal"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/storage/readthrough"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// maxClientClockSkew is how far an AS OF time may be ahead of the node's clock.
const maxClientClockSkew = time.Minute

// resolveHeight converts a height or a time in the session's zone. A time selects the
// newest batch at or before it, among those that the statement can see.
func (execution *execution) resolveHeight(value table.Value) (proof.Height, error) {
	newest := cmp.Or(execution.session.replies.batchHeight, execution.Snapshot().Height())
	if number, err := ledgerdb.ConvertNumber[proof.Height]("height", value); err == nil {
		if number > newest {
			return 0, sqlerror.NewError(sqlerror.CodeWrongArguments, "AS OF %d is above the height %d that this statement reads; see WAIT_FOR_HEIGHT", number, newest)
		}
		return number, nil
	}
	column := &table.Column{Type: table.Type{Kind: table.TypeDatetime, Scale: temporal.MaxFractionDigits}}
	local, err := scalar.Assign(&scalar.Context{Statement: &execution.scalar}, column, value, new(scalar.Parameter{Value: value}.GetType()))
	if err != nil {
		return 0, sqlerror.NewError(sqlerror.CodeWrongArguments, "AS OF needs a height or a time, not %v", value)
	}
	microseconds := temporal.ToUTC(local.Int(), execution.scalar.Zone)
	ledger := execution.Node().Ledger()
	height, err := readthrough.RunCancelable(execution.scalar.Cancel, func() (proof.Height, error) { return ledger.FindHeightByTime(proof.Timestamp(microseconds)) })
	if height >= newest && time.Until(time.UnixMicro(microseconds)) > maxClientClockSkew {
		return 0, sqlerror.NewError(sqlerror.CodeWrongArguments, "AS OF %v is in the future", value)
	}
	return min(height, newest), err
}

// findSnapshot returns the state that a value of AS OF selects.
func (execution *execution) findSnapshot(value table.Value) (*state.Snapshot, error) {
	if execution.session.isExport() {
		return nil, ErrNoLedger
	} else if value.IsNull() && execution.isDescribing {
		return execution.Snapshot(), nil
	}
	height, err := execution.resolveHeight(value)
	if err != nil {
		return nil, err
	}
	execution.Transaction().MarkHistoryRead()
	return loadSnapshot(execution.scalar.Cancel, execution.Node().Store(), height)
}

// loadSnapshot returns the state at height. It and the reads of its result stop waiting for pruned history when ctx ends.
func loadSnapshot(ctx context.Context, store *state.Store, height proof.Height) (*state.Snapshot, error) {
	snapshot, err := readthrough.RunCancelable(ctx, func() (*state.Snapshot, error) { return store.SnapshotAt(height) })
	if err != nil {
		return nil, err
	}
	return snapshot.WithContext(ctx), nil
}

// evaluateAsOf returns the statement's own snapshot if asOf is nil.
func (execution *execution) evaluateAsOf(asOf *scalar.Expr) (*state.Snapshot, error) {
	if asOf == nil {
		return execution.Snapshot(), nil
	}
	value, err := execution.evaluateConstant(asOf)
	if err != nil {
		return nil, err
	}
	return execution.findSnapshot(value)
}

// isHeight reports whether a value of AS OF is a height, and not a time.
func isHeight(value table.Value) bool {
	_, err := ledgerdb.ConvertNumber[proof.Height]("height", value)
	return err == nil
}
