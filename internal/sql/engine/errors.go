package engine

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/expr"
	"github.com/vinterhall/vinterdb/internal/replay"
	"github.com/vinterhall/vinterdb/internal/sql/dml"
	"github.com/vinterhall/vinterdb/internal/sql/ledgerdb"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/storage/readthrough"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/internal/txn/keytext"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/format"
	"github.com/vinterhall/vinterdb/proof/table"
)

// abortError reports a transaction that was aborted. Its position is 0 if that was known before it was ordered.
type abortError struct {
	outcome  proof.Outcome
	position proof.Position
	key      keytext.Key
	// hasWithheldThreshold is that of the transaction.
	hasWithheldThreshold bool
	// lostStatement is the text of the statement of lostRead.
	lostRead      txn.LostRead
	lostStatement string
}

// newAbortError takes the schema of the table that outcome names and the transaction's body. Both may be nil.
func (engine *Engine) newAbortError(outcome proof.Outcome, position proof.Position, schema *table.Schema, body []byte) *abortError {
	store := engine.node.Store()
	finder := keytext.Finder{Store: store, Snapshot: store.Snapshot()}
	key := finder.FindAbortKey(schema, &outcome, body)
	if outcome.Code == proof.OutcomeDuplicateKey && body != nil {
		if row, isFound := finder.FindDuplicateRow(key, position); isFound {
			outcome.WinningPosition = row.Position
		}
	}
	return &abortError{outcome: outcome, position: position, key: key}
}

func (abort *abortError) Error() string {
	text := "The transaction"
	if abort.position != 0 {
		text += fmt.Sprintf(" at position %d", abort.position)
	}
	text += " was aborted: " + ledgerdb.DescribeAbort(abort.outcome, abort.key)
	if number := abort.lostRead.StatementNumber; number != 0 {
		text += fmt.Sprintf("; statement %d (%.*s) read the row", number, maxQuotedLength, strings.Join(strings.Fields(abort.lostStatement), " "))
	}
	if abort.lostRead.IsFullScan {
		text += " in a scan of the whole table, which an index on its condition would avoid"
	}
	return text
}

var outcomeCodes = map[proof.OutcomeCode]sqlerror.Code{
	proof.OutcomeConflict:                sqlerror.CodeConflict,
	proof.OutcomeSnapshotTooOld:          sqlerror.CodeConflict,
	proof.OutcomeSchemaChanged:           sqlerror.CodeConflict,
	proof.OutcomeAssertionFailed:         sqlerror.CodeConflict,
	proof.OutcomeExpired:                 sqlerror.CodeConflict,
	proof.OutcomePermissionDenied:        sqlerror.CodeTableAccessDenied,
	proof.OutcomeDuplicateKey:            sqlerror.CodeDuplicateEntry,
	proof.OutcomeCheckViolation:          sqlerror.CodeCheckViolated,
	proof.OutcomeForeignKeyParentMissing: sqlerror.CodeNoReferencedRow,
	proof.OutcomeForeignKeyChildExists:   sqlerror.CodeRowIsReferenced,
	proof.OutcomeNullViolation:           sqlerror.CodeNullInNotNullColumn,
	proof.OutcomeInvalidValue:            sqlerror.CodeIncorrectValue,
	proof.OutcomeOutOfRange:              sqlerror.CodeOutOfRange,
	proof.OutcomeDataTooLong:             sqlerror.CodeDataTooLong,
	proof.OutcomeDivisionByZero:          sqlerror.CodeDivisionByZero,
	proof.OutcomeLimitExceeded:           sqlerror.CodeTransactionTooLarge,
	proof.OutcomeObjectExists:            sqlerror.CodeTableExists,
	proof.OutcomeObjectNotFound:          sqlerror.CodeUnknownTable,
}

func (abort *abortError) translate() *sqlerror.Error {
	outcome := abort.outcome
	switch code := cmp.Or(outcomeCodes[outcome.Code], sqlerror.CodeUnknown); {
	case outcome.Code == proof.OutcomeExpired && outcome.Detail == replay.DetailExpiredKey:
		return sqlerror.NewError(sqlerror.CodeWrongValueForVariable, "%v; an earlier attempt with the key may have committed", abort)
	case outcome.Code == proof.OutcomeConflict && abort.hasWithheldThreshold:
		return sqlerror.NewError(code, "%v; a write read its row to keep a literal limit out of the ledger: put the limit in a column or a CHECK constraint, "+
			"or SET ledger_publish_conditions = 1; try restarting transaction", abort)
	case code == sqlerror.CodeConflict:
		return sqlerror.NewError(code, "%v; try restarting transaction", abort)
	case code == sqlerror.CodeTransactionTooLarge && (outcome.Detail == replay.DetailWorkBudget || outcome.Detail == replay.DetailStorageQuota):
		return sqlerror.NewError(sqlerror.CodeOverloaded, "%v; back off and retry", abort)
	case code == sqlerror.CodeDuplicateEntry && abort.key.Index != nil:
		return abort.describeDuplicateEntry()
	default:
		return sqlerror.NewError(code, "%v", abort)
	}
}

func (abort *abortError) describeDuplicateEntry() *sqlerror.Error {
	err := dml.NewDuplicateEntryError(abort.key)
	if winner := abort.outcome.WinningPosition; winner != 0 {
		err.Message += fmt.Sprintf("; the transaction at position %d was aborted; the winning transaction is at position %d", abort.position, winner)
	}
	return err
}

// isRetryable reports whether err comes from a race with another transaction. A key
// violation that the origin did not see is one: running the statement again gives
// the result that it has after the winner, which for an upsert is no error.
func isRetryable(err error) bool {
	abort, isAbort := errors.AsType[*abortError](err)
	if !isAbort {
		return errors.Is(err, txn.ErrSchemaChanged)
	}
	switch abort.outcome.Code {
	case proof.OutcomeConflict, proof.OutcomeSnapshotTooOld, proof.OutcomeSchemaChanged, proof.OutcomeAssertionFailed, proof.OutcomeDuplicateKey,
		proof.OutcomeForeignKeyParentMissing, proof.OutcomeForeignKeyChildExists, proof.OutcomeObjectExists, proof.OutcomeObjectNotFound:
		return true
	}
	return false
}

var sentinelCodes = []struct {
	sentinel error
	code     sqlerror.Code
}{
	{txn.ErrStale, sqlerror.CodeWriteRefused},
	{readthrough.ErrUnavailable, sqlerror.CodeWriteRefused}, // The client should likewise wait or use another node.
	{catalog.ErrAmbiguousConversion, sqlerror.CodeNotSupported},
	{format.ErrInactive, sqlerror.CodeNotSupported},
	{txn.ErrOverloaded, sqlerror.CodeOverloaded},
	{txn.ErrLocked, sqlerror.CodeLockNoWait},
	{txn.ErrReadOnly, sqlerror.CodeReadOnlyTransaction},
	{txn.ErrSchemaChanged, sqlerror.CodeConflict},
	{txn.ErrTransactionTooLarge, sqlerror.CodeTransactionTooLarge},
	{txn.ErrRowTooLarge, sqlerror.CodeRowTooLarge},
	{txn.ErrKeyTooLong, sqlerror.CodeKeyTooLong},
	{expr.ErrOverflow, sqlerror.CodeArithmeticOverflow},
	{table.ErrOutOfRange, sqlerror.CodeArithmeticOverflow},
}

// translateError returns nil or a *sqlerror.Error.
func translateError(err error) error {
	if err == nil {
		return nil
	}
	return buildClientError(err)
}

// buildClientError is translateError for an err that is not nil.
func buildClientError(err error) *sqlerror.Error {
	if clientError, isTranslated := errors.AsType[*sqlerror.Error](err); isTranslated {
		return clientError
	}
	if abort, isAbort := errors.AsType[*abortError](err); isAbort {
		return abort.translate()
	}
	if _, isUnknown := errors.AsType[*txn.UnknownOutcomeError](err); isUnknown {
		return sqlerror.NewError(sqlerror.CodeUnknownOutcome, "%v", err)
	}
	if columnError, isColumnError := errors.AsType[*table.ColumnError](err); isColumnError {
		return translateColumnError(columnError)
	}
	if violation := dml.DescribeViolation(err); violation != nil {
		return violation
	}
	for _, entry := range sentinelCodes {
		if errors.Is(err, entry.sentinel) {
			return sqlerror.NewError(entry.code, "%v", err)
		}
	}
	if errors.Is(err, context.Canceled) {
		return sqlerror.NewError(sqlerror.CodeInterrupted, "Query execution was interrupted")
	}
	if errors.Is(err, context.DeadlineExceeded) {
		return sqlerror.NewError(sqlerror.CodeStatementTimeout, "Query execution was interrupted: it exceeded max_execution_time")
	}
	return sqlerror.NewError(sqlerror.CodeUnknown, "%v", err)
}

func translateColumnError(err *table.ColumnError) *sqlerror.Error {
	name, columnType := err.Column.Name, &err.Column.Type
	switch {
	case errors.Is(err, table.ErrNull):
		return sqlerror.NewError(sqlerror.CodeNullInNotNullColumn, "Column '%s' cannot be null", name)
	case errors.Is(err, table.ErrTooLong):
		return sqlerror.NewError(sqlerror.CodeDataTooLong, "Data too long for column '%s' of type %v", name, columnType)
	case columnType.ValueKind() == table.KindDatetime || columnType.Kind == table.TypeTime:
		return sqlerror.NewError(sqlerror.CodeTruncatedValue, "Incorrect value for column '%s': %v", name, err.Err)
	case columnType.Members != nil:
		return sqlerror.NewError(sqlerror.CodeDataTruncated, "Data truncated for column '%s': %v", name, err.Err)
	case errors.Is(err, table.ErrOutOfRange):
		return sqlerror.NewError(sqlerror.CodeOutOfRange, "Out of range value for column '%s': %v", name, err.Err)
	case columnType.Kind == table.TypeJSON:
		return sqlerror.NewError(sqlerror.CodeInvalidJSON, "Invalid JSON text for column '%s': %v", name, err.Err)
	default:
		return sqlerror.NewError(sqlerror.CodeIncorrectValue, "Incorrect value for column '%s': %v", name, err.Err)
	}
}
