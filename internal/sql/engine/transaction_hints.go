package engine

import (
	"slices"
	"strings"

	"github.com/vinterhall/vinterdb/internal/sql/clienterror"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/sql/variable"
	"github.com/vinterhall/vinterdb/proof/table"
)

// applyTextHints reads and applies the hints of the first statement of text.
func (session *Session) applyTextHints(text string) (parse.TransactionHints, error) {
	hints, err := parse.ReadTransactionHints(text, session.ParserOptions)
	if err != nil || hints.CountComments() == 0 {
		return hints, err
	} else if hints.HasPlaceholder {
		return hints, sqlerror.NewError(sqlerror.CodeSyntax, "Syntax error: %s(?) needs a statement that the server has prepared", parse.HintIdempotencyKey)
	}
	return hints, session.applyHints(&hints, table.NewString(hints.Key))
}

// applyPreparedHints applies hints, and removes their parameter, if any, from the execution.
func (execution *execution) applyPreparedHints(hints *parse.TransactionHints) error {
	if hints.CountComments() == 0 {
		return nil
	}
	key := table.NewString(hints.Key)
	if parameters := execution.template.Parameters; hints.HasPlaceholder {
		if len(parameters) == 0 {
			return sqlerror.NewError(sqlerror.CodeWrongArguments, "The hint %s(?) has no parameter", parse.HintIdempotencyKey)
		}
		key = parameters[0].Value
		execution.template.Parameters = slices.Delete(parameters, 0, 1)
	}
	return execution.session.applyHints(hints, key)
}

// applyHints precedes the statement that has hints, and stays in force if that fails. key is unused without hints.HasKey.
func (session *Session) applyHints(hints *parse.TransactionHints, key table.Value) (err error) {
	defer func() { session.hasAppliedHints = err == nil }()
	if hints.StartsTransaction && !session.isInTransaction() {
		session.isExplicit, session.holdsWriteLocks = true, false
	}
	switch isOpen := session.isInTransaction(); {
	case !hints.HasKey:
		return nil
	case hints.NeedsOwnTransaction && isOpen && session.hasWriteStatement:
		return sqlerror.NewError(sqlerror.CodeTransactionInProgress, "A statement with the hint %s cannot commit the open transaction implicitly; run COMMIT first", parse.HintIdempotencyKey)
	case !hints.NeedsOwnTransaction && isOpen && key.Kind() == table.KindString && key.Text() == session.idempotency.key:
		return nil // Every statement of a transaction may repeat its key.
	}
	if key.Kind() == table.KindString {
		err = session.setIdempotencyKey(strings.Clone(key.Text()))
	} else {
		err = session.setVariable(variable.IdempotencyKey, key) // It refuses the value as SET does.
	}
	session.idempotency.endsWithTransaction = true
	return err
}

// recordUnappliedHints follows the failure of text with cause, before any hints in it were applied. The client may
// continue as if they were in force. So the transaction starts, and cannot commit writes without a key.
func (session *Session) recordUnappliedHints(text string, cause error) {
	hints, _ := parse.ReadTransactionHints(text, session.ParserOptions) // Invalid hints count too.
	if session.statement.isPrepare || hints.NeedsOwnTransaction {
		return
	}
	if hints.HasKey && !session.isInTransaction() {
		session.idempotency = idempotencyState{} // The hint would have replaced an earlier key.
	}
	session.isExplicit = session.isExplicit || hints.StartsTransaction
	if hints.HasKey && session.joinTransaction() {
		session.missingKeyCode = clienterror.Build(cause).Code
	}
}

// checkMissingKey refuses to commit a transaction without the key of a hint whose statement was refused.
func (session *Session) checkMissingKey() error {
	if session.missingKeyCode == 0 || session.idempotency.key != "" {
		return nil
	}
	return sqlerror.NewError(sqlerror.CodeTransactionInProgress, "The transaction has no idempotency key, because the statement with the hint %s failed with error %d before it was applied. "+
		"Nothing was written; run the transaction again", parse.HintIdempotencyKey, session.missingKeyCode)
}
