package engine

import (
	"context"
	"encoding/json"
	"math"
	"time"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"

	"github.com/vinterhall/vinterdb/internal/sql/account"
	"github.com/vinterhall/vinterdb/internal/sql/ledgerdb"
	"github.com/vinterhall/vinterdb/internal/sql/override"
	"github.com/vinterhall/vinterdb/internal/sql/sqltype"
	"github.com/vinterhall/vinterdb/internal/sql/wire"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// ledgerFunction is a scalar function that VinterDB adds. A NULL argument gives NULL.
type ledgerFunction struct {
	resultType    sql.Type
	argumentCount int
	compute       func(library *librarySession, arguments []table.Value) (table.Value, error)
}

var ledgerFunctions = map[string]ledgerFunction{
	"version": {ledgerdb.NameType, 0, func(*librarySession, []table.Value) (table.Value, error) {
		return table.NewString(ServerVersion), nil
	}},
	"current_party": {ledgerdb.NameType, 0, func(library *librarySession, _ []table.Value) (table.Value, error) {
		return table.NewString(library.partyName), nil
	}},
	"current_party_id": {types.Int64, 0, func(library *librarySession, _ []table.Value) (table.Value, error) {
		return table.NewInt(int64(library.engine.node.Party())), nil
	}},
	"ledger_height": {types.Int64, 0, func(library *librarySession, _ []table.Value) (table.Value, error) {
		return table.NewInt(int64(library.getHeight())), nil
	}},
	"ledger_is_stale": {types.Int64, 0, func(library *librarySession, _ []table.Value) (table.Value, error) {
		return table.NewBool(library.statement.isStale), nil
	}},
	"last_receipt": {ledgerdb.TextType, 0, func(library *librarySession, _ []table.Value) (table.Value, error) {
		return library.readReceipt(library.lastPosition)
	}},
	"ledger_receipt":  {ledgerdb.TextType, 1, computeReceipt},
	"ledger_digest":   {ledgerdb.NameType, 1, computeDigest},
	"ledger_outcome":  {ledgerdb.TextType, 1, computeOutcome},
	"wait_for_height": {types.Int64, 2, waitForHeight},
}

func (definition ledgerFunction) describe(name string) sql.Function {
	return sql.FunctionN{Name: name, Fn: func(_ *sql.Context, arguments ...sql.Expression) (sql.Expression, error) {
		if len(arguments) != definition.argumentCount {
			return nil, sql.ErrInvalidArgumentNumber.New(name, definition.argumentCount, len(arguments))
		}
		if len(arguments) == 0 {
			// Under ONLY_FULL_GROUP_BY the library takes an expression without operands for a column.
			arguments = []sql.Expression{expression.NewTrue()}
		}
		compute := func(ctx *sql.Context, values []table.Value) (table.Value, error) {
			if getSession(ctx).isExport() && !isDefinedOnExport(name) {
				return table.Value{}, ErrNoLedger
			}
			return definition.compute(getSession(ctx), values)
		}
		return &override.Function{Name: name, Arguments: arguments, ResultType: definition.resultType, Compute: compute}, nil
	}}
}

func (session *Session) readReceipt(position proof.Position) (table.Value, error) {
	if position == 0 {
		return table.Value{}, nil
	}
	receipt, err := session.engine.node.AppendReceipt(nil, position)
	return table.NewBytes(receipt), err
}

// computeReceipt returns NULL for a position that the node has not applied.
func computeReceipt(library *librarySession, arguments []table.Value) (table.Value, error) {
	position, err := ledgerdb.ConvertNumber[proof.Position]("position", arguments[0])
	if err != nil {
		return table.Value{}, err
	}
	node := library.engine.node
	header, err := node.Ledger().ReadHeader(node.Store().Height())
	if err != nil || position >= header.NextPosition() {
		return table.Value{}, err
	}
	if err := library.checkReceiptAccess(position); err != nil {
		return table.Value{}, err
	}
	return library.readReceipt(position)
}

// checkReceiptAccess keeps the row key in an aborted transaction's receipt from a user who
// can read neither its table nor ledger.transactions.
func (session *Session) checkReceiptAccess(position proof.Position) error {
	if position == session.lastPosition || session.CheckTablePrivilege(account.Select, ledgerdb.Database{}.Name(), "transactions") == nil {
		return nil
	}
	node := session.engine.node
	_, outcome, err := ledgerdb.ReadOutcome(node, position)
	if err != nil || len(outcome.Key) == 0 {
		return err
	}
	if schema := node.Store().Snapshot().Catalog().GetSchema(outcome.Table); schema != nil && session.CheckTablePrivilege(account.Select, schema.Database, schema.Name) == nil {
		return nil
	}
	return wire.NewError(wire.CodeTableAccessDenied,
		"The transaction at position %d was aborted; its receipt holds a row key, and needs SELECT on that table or on ledger.transactions", position)
}

// computeDigest returns NULL for a height that the node has not applied.
func computeDigest(library *librarySession, arguments []table.Value) (table.Value, error) {
	store := library.engine.node.Store()
	height, err := ledgerdb.ConvertNumber[proof.Height]("height", arguments[0])
	if err != nil || height > store.Height() {
		return table.Value{}, err
	}
	digest, err := store.ReadDigest(height)
	return table.NewString(digest.String()), err
}

func computeOutcome(library *librarySession, arguments []table.Value) (table.Value, error) {
	outcome, err := library.engine.node.LookUpOutcome(library.ctx, sqltype.FormatValue(types.LongText, arguments[0]))
	var receipt struct{ Position proof.Position }
	if err == nil && json.Unmarshal([]byte(outcome), &receipt) == nil {
		err = library.checkReceiptAccess(receipt.Position)
	}
	return table.NewString(outcome), err
}

func waitForHeight(library *librarySession, arguments []table.Value) (table.Value, error) {
	height, err := ledgerdb.ConvertNumber[proof.Height]("height", arguments[0])
	seconds, isNumber := sqltype.ToFloat(types.LongText, arguments[1])
	if err == nil && (!isNumber || seconds < 0) {
		err = wire.NewError(wire.CodeWrongArguments, "The timeout must be a number of seconds, not %v", arguments[1])
	}
	if err != nil {
		return table.Value{}, err
	}
	ctx, cancel := context.WithTimeout(library.ctx, time.Duration(min(seconds, math.MaxUint32)*float64(time.Second)))
	defer cancel()
	if err := library.engine.node.WaitForHeight(ctx, height); err != nil && ctx.Err() == nil {
		return table.Value{}, err
	}
	return table.NewBool(library.engine.node.Store().Height() >= height), library.ctx.Err()
}
