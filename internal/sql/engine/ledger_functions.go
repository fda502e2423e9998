package engine

import (
	"encoding/json"
	"strings"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/sql/account"
	"github.com/vinterhall/vinterdb/internal/sql/ledgerdb"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/storage/readthrough"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

func (engine *Engine) readReceipt(position proof.Position) (table.Value, error) {
	if position == 0 {
		return table.Value{}, nil
	}
	receipt, err := engine.node.AppendReceipt(nil, position)
	return table.NewBytes(receipt), err
}

// computeReceipt returns NULL for a position that the node has not applied.
func computeReceipt(execution *execution, arguments []table.Value) (table.Value, error) {
	position, err := ledgerdb.ConvertNumber[proof.Position]("position", arguments[0])
	if err != nil {
		return table.Value{}, err
	}
	node := execution.session.engine.node
	header, err := node.Ledger().ReadHeader(node.Store().Height())
	if err != nil || position >= header.NextPosition() {
		return table.Value{}, err
	}
	if err := execution.session.checkReceiptAccess(position); err != nil {
		return table.Value{}, err
	}
	session := execution.session
	return readthrough.RunCancelable(execution.scalar.Cancel, func() (table.Value, error) { return session.engine.readReceipt(position) })
}

// checkReceiptAccess keeps the row key in an aborted transaction's receipt from a user who
// can read neither its table nor ledger.transactions.
func (client *clientContext) checkReceiptAccess(position proof.Position) error {
	if position == client.last.position || client.checkTablePrivilege(account.Select, catalog.SystemDatabase, "transactions") == nil {
		return nil
	}
	node := client.engine.node
	outcome, err := readthrough.RunCancelable(client.Context(), func() (proof.Outcome, error) {
		_, outcome, err := ledgerdb.ReadOutcome(node, position)
		return outcome, err
	})
	if err != nil || len(outcome.Key) == 0 {
		return err
	}
	if schema := node.Store().Snapshot().Catalog().GetSchema(outcome.Table); schema != nil && client.checkTablePrivilege(account.Select, schema.Database, schema.Name) == nil {
		return nil
	}
	return sqlerror.NewError(sqlerror.CodeTableAccessDenied,
		"The transaction at position %d was aborted; its receipt holds a row key, and needs SELECT on that table or on ledger.transactions", position)
}

// computeDigest returns NULL for a height that the node has not applied.
func computeDigest(execution *execution, arguments []table.Value) (table.Value, error) {
	store := execution.session.engine.node.Store()
	height, err := ledgerdb.ConvertNumber[proof.Height]("height", arguments[0])
	if err != nil || height > store.Height() {
		return table.Value{}, err
	}
	digest, err := readthrough.RunCancelable(execution.scalar.Cancel, func() (proof.Hash, error) { return store.ReadDigest(height) })
	return table.NewString(digest.String()), err
}

func computeOutcome(execution *execution, arguments []table.Value) (table.Value, error) {
	ctx, node, keyOrHash := execution.scalar.Cancel, execution.session.engine.node, strings.Clone(arguments[0].Text())
	isKey := keyOrHash == execution.session.requests.idempotency.key
	outcome, err := readthrough.RunCancelable(ctx, func() (string, error) { return node.LookUpOutcome(ctx, keyOrHash, isKey) })
	if err != nil {
		return table.Value{}, err
	}
	var receipt struct{ Position proof.Position }
	if json.Unmarshal([]byte(outcome), &receipt) == nil {
		err = execution.session.checkReceiptAccess(receipt.Position)
	}
	return table.NewString(outcome), err
}

func waitForHeight(execution *execution, arguments []table.Value) (table.Value, error) {
	height, err := ledgerdb.ConvertNumber[proof.Height]("height", arguments[0])
	if err != nil {
		return table.Value{}, err
	}
	ctx, cancel, err := execution.startTimeout(arguments[1])
	if err != nil {
		return table.Value{}, err
	}
	defer cancel()
	if err := execution.session.engine.node.WaitForHeight(ctx, height); err != nil && ctx.Err() == nil {
		return table.Value{}, err
	}
	return table.NewBool(execution.session.engine.node.Store().Height() >= height), execution.scalar.Cancel.Err()
}
