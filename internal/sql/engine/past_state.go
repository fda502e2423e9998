package engine

import (
	"fmt"
	"strings"

	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/sql/variable"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof/table"
)

// While ledger_as_of is set, every transaction of the session is a read-only one on settings.Settings.PastSnapshot.
// Accounts and their privileges are always the current ones.

// getSnapshot returns the state that a new transaction of the session would read.
func (client *clientContext) getSnapshot() *state.Snapshot {
	if client.PastSnapshot != nil {
		return client.PastSnapshot
	}
	return client.engine.node.Store().Snapshot()
}

// getPastHeight returns the value of ledger_as_of.
func (client *clientContext) getPastHeight() table.Value {
	if client.PastSnapshot == nil {
		return table.Value{}
	}
	return table.NewUint(uint64(client.PastSnapshot.Height()))
}

// selectPastState assigns ledger_as_of a height, a time or NULL. It resolves a time once, so that all later statements read one state.
func (session *Session) selectPastState(value table.Value) error {
	if session.isInTransaction() {
		return sqlerror.NewError(sqlerror.CodeTransactionInProgress, "%s cannot change while a transaction is in progress; run COMMIT or ROLLBACK first", variable.AsOf)
	} else if value.IsNull() {
		session.PastSnapshot = nil
		return nil
	}
	node, execution := session.engine.node, session.acquireExecution()
	defer execution.release()
	isStale, newest := node.BeginRead(session.Context()), node.Store().Snapshot()
	execution.beginAttempt(session.Context(), txn.BeginReadOnly(newest), false)
	snapshot, err := execution.findSnapshot(value)
	if err != nil {
		return err
	} else if isStale && snapshot.Height() == newest.Height() && !isHeight(value) {
		return sqlerror.NewError(sqlerror.CodeWriteRefused, "This node is stale, and may lack batches before the time %v; use a height or another node", value)
	}
	session.PastSnapshot = snapshot
	return nil
}

// ErrReadOnlyNode refuses a write while Config.IsReadOnly is set.
var ErrReadOnlyNode = sqlerror.NewError(sqlerror.CodeWriteRefused, "This node runs with sql.read_only. Nothing was written; use another node of the party")

// newReadOnlyError refuses a write in a read-only transaction.
func (client *clientContext) newReadOnlyError() error {
	if client.engine.isReadOnly {
		return ErrReadOnlyNode
	} else if client.PastSnapshot == nil {
		return txn.ErrReadOnly
	}
	return sqlerror.NewError(sqlerror.CodeReadOnlyTransaction, "Cannot write while %s is %d; set it to NULL first", variable.AsOf, client.PastSnapshot.Height())
}

// asOfSuffix separates a user name from the initial value of ledger_as_of, for tools that cannot run a statement of their own.
const asOfSuffix = "+as_of="

// applyLoginSuffix follows the creation of the session's settings.
func (session *Session) applyLoginSuffix() error {
	text, hasSuffix := strings.CutPrefix(session.login.User[min(len(session.userName), len(session.login.User)):], asOfSuffix)
	if !hasSuffix {
		return nil
	}
	return session.selectPastState(table.NewString(text))
}

// formatDumpHeight returns the comment with which a table's definition records the height of a dump, or "" for another client.
// mysqldump and mariadb-dump set sql_quote_show_create, and print the definition as they receive it. Only a transaction's first
// has the comment, because frameworks keep dumps of their schemas under version control.
func (session *Session) formatDumpHeight() string {
	if !session.WasSet(variable.QuoteShowCreate) || session.hasShownHeight || !session.isInTransaction() && session.PastSnapshot == nil {
		return ""
	}
	session.hasShownHeight = session.isInTransaction()
	return fmt.Sprintf(" /* ledger height %d */", session.replies.getHeight())
}
