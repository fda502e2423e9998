package engine

import (
	"errors"
	"fmt"

	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/replay"
	"github.com/vinterhall/vinterdb/internal/sql/clienterror"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof"
)

const batchRemedy = "use smaller transactions: BATCH LIMIT 5000 before UPDATE, DELETE or INSERT ... SELECT does that for one statement, with a lower number for large rows"

// explainLimit returns what to append to the message of err if that reports a limit, and otherwise "".
func (engine *Engine) explainLimit(err error) string {
	if errors.Is(err, txn.ErrTransactionTooLarge) {
		return "; " + batchRemedy
	}
	abort, isAbort := errors.AsType[*clienterror.Abort](err)
	if !isAbort || abort.Outcome.Code != proof.OutcomeLimitExceeded {
		return ""
	}
	switch limits := &engine.getMembership().Limits; abort.Outcome.Detail {
	case "max_tables":
		return fmt.Sprintf("; this party owns %d databases, tables and views, and may use neither more than half of max_tables=%d nor the shares of the other parties: drop some, or propose set-limits",
			engine.node.Store().Snapshot().Catalog().CountObjectsByOwner()[engine.node.Party()], limits.MaxTables)
	case "view length":
		return fmt.Sprintf("; a view has at most %d bytes", txbody.MaxDefinitionBytes)
	case "max_row_bytes":
		return fmt.Sprintf("; a row has at most %d bytes", limits.MaxRowBytes)
	case replay.DetailAccessedRows:
		return fmt.Sprintf("; the limit is %d bytes: change fewer rows per transaction, such as with BATCH LIMIT 10", limits.GetMaxAccessedRowBytes())
	case "max_transaction_work_bytes":
		return fmt.Sprintf("; the limit is %d: %s", limits.MaxTransactionWorkBytes, batchRemedy)
	}
	return ""
}

// explainRepeatedConflict adds the remedies to the conflict that ended the last of several attempts at a statement.
func explainRepeatedConflict(err error, attemptCount int) error {
	if err == nil || attemptCount < 2 || clienterror.Build(err).Code != sqlerror.CodeConflict {
		return err
	}
	return sqlerror.NewError(sqlerror.CodeConflict, "%d attempts lost a conflict. If the statement reads many changing rows, use BATCH LIMIT, read them AS OF a height, "+
		"or close the key range. %s", attemptCount, clienterror.Build(err).Message)
}
