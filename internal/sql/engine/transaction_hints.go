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
	execution.commitsTransaction = hints.CommitsTransaction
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
	defer func() { session.requests.hasAppliedHints = err == nil }()
	if hints.StartsTransaction && !session.isInTransaction() {
		session.isExplicit, session.holdsWriteLocks = true, false
	}
	switch isOpen := session.isInTransaction(); {
	case !hints.HasKey:
		return nil
	case hints.NeedsOwnTransaction && isOpen && session.hasWriteStatement:
		return sqlerror.NewError(sqlerror.CodeTransactionInProgress, "A statement with the hint %s cannot commit the open transaction implicitly; run COMMIT first", parse.HintIdempotencyKey)
	case !hints.NeedsOwnTransaction && isOpen && key.Kind() == table.KindString && key.Text() == session.requests.idempotency.key:
		return nil // Every statement of a transaction may repeat its key.
	}
	if key.Kind() == table.KindString {
		err = session.requests.setIdempotencyKey(strings.Clone(key.Text()))
	} else {
		err = session.setVariable(variable.IdempotencyKey, key) // It refuses the value as SET does.
	}
	session.requests.idempotency.endsWithTransaction = true
	return err
}

// commitAfterWrite is COMMIT as the last part of a write that has succeeded. The client gets the warnings of both.
func (session *Session) commitAfterWrite() error {
	if !session.isInTransaction() {
		return nil
	}
	writeWarnings := session.warnings
	session.warnings = nil // A retry of the transaction clears them.
	commit := session.Commit
	if session.hasWriteStatement && session.statement.hasSnapshot {
		commit = session.commitAfterRead // As in autocommit mode, the write's own wait for the party's commits suffices.
	}
	err := commit()
	if writeWarnings != nil {
		session.warnings = append(writeWarnings, session.warnings...)
	}
	return err
}

// recordUnappliedHints follows the failure of text with cause, before any hints in it were applied. The client may
// continue as if they were in force. So the transaction starts, and cannot commit writes without a key.
func (requests *requestControl) recordUnappliedHints(text string, cause error) {
	hints, _ := parse.ReadTransactionHints(text, requests.client.ParserOptions) // Invalid hints count too.
	if requests.client.statement.isPrepare || hints.NeedsOwnTransaction {
		return
	}
	if hints.HasKey && !requests.transactions.isInTransaction() {
		requests.idempotency = idempotencyState{} // The hint would have replaced an earlier key.
	}
	requests.transactions.isExplicit = requests.transactions.isExplicit || hints.StartsTransaction
	if hints.HasKey && requests.transactions.joinTransaction() {
		requests.transactions.missingKeyCode = clienterror.Build(cause).Code
	}
}

// checkMissingKey refuses to commit a transaction without the key of a hint whose statement was refused.
func (requests *requestControl) checkMissingKey() error {
	if requests.transactions.missingKeyCode == 0 || requests.idempotency.key != "" {
		return nil
	}
	return sqlerror.NewError(sqlerror.CodeTransactionInProgress, "The transaction has no idempotency key, because the statement with the hint %s failed with error %d before it was applied. "+
		"Nothing was written; run the transaction again", parse.HintIdempotencyKey, requests.transactions.missingKeyCode)
}
