package engine

import (
	"slices"

	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
)

// maxFailedPrepareCount limits failedPrepares.patterns.
const maxFailedPrepareCount = 16

// failedPrepares describes the write statements that could not be prepared under an idempotency key.
//
// Some drivers hide that error and fall back to the text protocol, so the key must stay. Others report it, and the next
// write on a pooled connection is then another request. Only the fallback shows that the key's request continues.
type failedPrepares struct {
	patterns    []parse.TextPattern
	hasFallback bool
}

func (failed *failedPrepares) isEmpty() bool { return len(failed.patterns) == 0 }

func (session *Session) recordFailedPrepare(text string) {
	if session.idempotency.key != "" && parse.HasWriteStatement(text, session.parserOptions) {
		session.addFailedPrepare(text)
	}
}

func (session *Session) addFailedPrepare(text string) {
	failed := &session.idempotency.failedPrepares
	if len(failed.patterns) < maxFailedPrepareCount {
		failed.patterns = append(failed.patterns, parse.NewTextPattern(text, session.parserOptions))
	}
	session.hasFailedPrepare = session.isInTransaction()
}

// detectFallback takes the text of a COM_QUERY.
func (failed *failedPrepares) detectFallback(text string, options parse.Options) {
	failed.hasFallback = failed.hasFallback || slices.ContainsFunc(failed.patterns, func(pattern parse.TextPattern) bool {
		return pattern.MatchesText(text, options)
	})
}

// checkKeyOwnership refuses a commit that may or may not be the request of the session's idempotency key.
// With the key it could settle another request, and without the key it could apply on every retry.
func (session *Session) checkKeyOwnership() error {
	if failed := &session.idempotency.failedPrepares; failed.isEmpty() || failed.hasFallback || session.hasFailedPrepare {
		return nil
	}
	return sqlerror.NewError(sqlerror.CodeTransactionInProgress, "The idempotency key %.100q was set for another statement, which could not be received or prepared. "+
		"Nothing was written, and the key is cleared. Run the transaction again; if it needs a key, set that after preparing", session.idempotency.key)
}
