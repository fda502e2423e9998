// Package clienterror translates aborts and the errors of lower layers into MySQL errors.
package clienterror

import (
	"context"
	"errors"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/sql/dml"
	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/internal/storage/readthrough"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/internal/txn/keyring"
	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/format"
	"github.com/vinterhall/vinterdb/proof/table"
)

var sentinelCodes = []struct {
	sentinel error
	code     sqlerror.Code
}{
	{txn.ErrStale, sqlerror.CodeWriteRefused},
	{readthrough.ErrUnavailable, sqlerror.CodeWriteRefused}, // The client should likewise wait or use another node.
	{archive.ErrUnavailable, sqlerror.CodeWriteRefused},
	{catalog.ErrAmbiguousConversion, sqlerror.CodeNotSupported},
	{format.ErrInactive, sqlerror.CodeNotSupported},
	{txn.ErrOverloaded, sqlerror.CodeOverloaded},
	{txn.ErrLocked, sqlerror.CodeLockNoWait},
	{txn.ErrReadOnly, sqlerror.CodeReadOnlyTransaction},
	{txn.ErrSchemaChanged, sqlerror.CodeConflict},
	{txn.ErrTransactionTooLarge, sqlerror.CodeTransactionTooLarge},
	{txn.ErrRowTooLarge, sqlerror.CodeRowTooLarge},
	{txn.ErrKeyTooLong, sqlerror.CodeKeyTooLong},
	{keyring.ErrWriterNotReader, sqlerror.CodeTableAccessDenied},
	{expr.ErrOverflow, sqlerror.CodeArithmeticOverflow},
	{table.ErrOutOfRange, sqlerror.CodeArithmeticOverflow},
}

// Translate returns nil or a *sqlerror.Error.
func Translate(err error) error {
	if err == nil {
		return nil
	}
	return Build(err)
}

// Build is Translate for an err that is not nil.
func Build(err error) *sqlerror.Error {
	if clientError, isTranslated := errors.AsType[*sqlerror.Error](err); isTranslated {
		return clientError
	}
	if abort, isAbort := errors.AsType[*Abort](err); isAbort {
		return abort.translate()
	}
	if _, isUnknown := errors.AsType[*txn.UnknownOutcomeError](err); isUnknown {
		return sqlerror.NewError(sqlerror.CodeUnknownOutcome, "%v", err)
	}
	if columnError, isColumnError := errors.AsType[*table.ColumnError](err); isColumnError {
		return translateColumnError(columnError)
	}
	if unreadable, isUnreadable := errors.AsType[*keyring.UnreadableError](err); isUnreadable {
		return plan.NewUnreadableError("A confidential value that the statement needs", unreadable)
	}
	if reader, isReaderError := errors.AsType[*keyring.ReaderError](err); isReaderError && reader.LacksKey {
		return sqlerror.NewError(sqlerror.CodeWriteRefused, "%v", reader)
	} else if isReaderError {
		return sqlerror.NewError(sqlerror.CodeIncorrectValue, "Incorrect reader: %v", reader)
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
