package clienterror

import (
	"context"
	"errors"

	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof"
)

// ConvertInternalFailure takes the result of a transaction that the node submitted for a statement, such as a
// reservation, and returns the statement's error. That error has neither the hash nor the position of the internal
// transaction, because the client would take its outcome for the statement's. operation names the transaction.
func ConvertInternalFailure(ctx context.Context, operation string, err error) error {
	_, isUnknown := errors.AsType[*txn.UnknownOutcomeError](err)
	abort, isAbort := errors.AsType[*Abort](err)
	switch {
	case isUnknown && ctx.Err() != nil:
		return ctx.Err()
	case isUnknown, isAbort && abort.Outcome.Code == proof.OutcomeExpired && abort.Outcome.Detail == "":
		return sqlerror.NewError(sqlerror.CodeWriteRefused, "The log did not confirm %s in time; the statement wrote no rows", operation)
	case isAbort:
		return &Abort{Outcome: abort.Outcome, key: abort.key}
	}
	return err
}
