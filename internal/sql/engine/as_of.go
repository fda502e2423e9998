package engine

import (
	"strconv"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/override"
	"github.com/vinterhall/vinterdb/internal/sql/sqltype"
	"github.com/vinterhall/vinterdb/internal/sql/wire"
	"github.com/vinterhall/vinterdb/internal/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// maxClientClockSkew is how far an AS OF time may be ahead of the node's clock.
const maxClientClockSkew = time.Minute

// rewriteAsOf makes every AS OF clause evaluate to a height in decimal digits.
func rewriteAsOf(node ast.SQLNode) error {
	if reference, isTable := node.(*ast.AliasedTableExpr); isTable && reference.AsOf != nil {
		reference.AsOf.Time = override.Inject(reference.AsOf.Time, bindAsOf, reference.AsOf.Time)
	}
	if show, isShow := node.(*ast.Show); isShow && show.ShowTablesOpt != nil && show.ShowTablesOpt.AsOf != nil {
		show.ShowTablesOpt.AsOf = override.Inject(show.ShowTablesOpt.AsOf, bindAsOf, show.ShowTablesOpt.AsOf)
	}
	return nil
}

func bindAsOf(ctx *sql.Context, operands []sql.Expression) (sql.Expression, error) {
	session := getSession(ctx)
	if session.isExport() {
		return nil, ErrNoLedger
	}
	height := session.getHeight()
	// A statement that is being prepared has no parameter values, and describes the current table.
	if session.current.ParameterCount == 0 || session.bindings != nil {
		value, err := override.Evaluate(ctx, operands[0], nil)
		if err != nil {
			return nil, err
		}
		if height, err = session.resolveHeight(value); err != nil {
			return nil, err
		}
	}
	return expression.NewLiteral(strconv.FormatUint(uint64(height), 10), types.LongText), nil
}

// resolveHeight converts a height or a time in the session's zone. A time selects the
// newest batch at or before it, among those that the statement can see.
func (library *librarySession) resolveHeight(value table.Value) (proof.Height, error) {
	newest := library.getHeight()
	if number, err := strconv.ParseUint(sqltype.FormatValue(types.LongText, value), 10, 64); err == nil {
		if proof.Height(number) > newest {
			return 0, wire.NewError(wire.CodeWrongArguments, "AS OF %d is above the height %d that this statement reads; see WAIT_FOR_HEIGHT", number, newest)
		}
		return proof.Height(number), nil
	}
	local, err := sqltype.ConvertToType(library.ctx, &table.Type{Kind: table.TypeDatetime, Scale: 6}, types.LongText, sqltype.BoxValue(value))
	if err != nil || local.IsNull() {
		return 0, wire.NewError(wire.CodeWrongArguments, "AS OF needs a height or a time, not %v", value)
	}
	microseconds := local.Int() - library.timeZoneOffset.Microseconds()
	height, err := library.engine.node.Ledger().FindHeightByTime(proof.Timestamp(microseconds))
	if height >= newest && time.Until(time.UnixMicro(microseconds)) > maxClientClockSkew {
		return 0, wire.NewError(wire.CodeWrongArguments, "AS OF %v is in the future", value)
	}
	return min(height, newest), err
}

// FindSnapshotAsOf returns the state that AS OF selects for a number or a string.
func (session *Session) FindSnapshotAsOf(value table.Value) (*state.Snapshot, error) {
	height, err := session.getLibrary().resolveHeight(value)
	if err != nil {
		return nil, err
	}
	return session.engine.node.Store().SnapshotAt(height)
}

// findPastSnapshot returns nil unless asOf is a result of bindAsOf.
func (library *librarySession) findPastSnapshot(asOf any) (*state.Snapshot, error) {
	digits, _ := asOf.(string)
	if height, err := strconv.ParseUint(digits, 10, 64); err == nil {
		return library.engine.node.Store().SnapshotAt(proof.Height(height))
	}
	return nil, nil
}
