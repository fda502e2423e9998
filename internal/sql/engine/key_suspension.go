package engine

import (
	"slices"

	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
)

// maxFailedPrepareCount limits keySuspension.failedPrepares.
const maxFailedPrepareCount = 16

// keySuspension is the state of an idempotency key after a failure that may or may not have ended its request.
//
// The client may continue, so the key must stay. But the next write on a pooled connection may be another request.
// So the key commits only with the transaction of the failure, or after a driver has resent a failed prepare as text.
type keySuspension struct {
	isActive       bool
	failedPrepares []parse.TextPattern
	hasFallback    bool
}

// suspendKey follows the failure of text. If that assigns another key, the open transaction cannot own the current one.
func (requests *requestControl) suspendKey(text string, assignsKey bool) {
	requests.transactions.ownsSuspendedKey = !assignsKey && requests.checkKeyOwnership() == nil && requests.transactions.joinTransaction()
	suspension := &requests.idempotency.suspension
	suspension.isActive, suspension.hasFallback = true, false
	if requests.client.statement.isPrepare && len(suspension.failedPrepares) < maxFailedPrepareCount {
		suspension.failedPrepares = append(suspension.failedPrepares, parse.NewTextPattern(text, requests.client.ParserOptions))
	}
}

// detectFallback takes the text of a COM_QUERY.
func (suspension *keySuspension) detectFallback(text string, options parse.Options) {
	suspension.hasFallback = suspension.hasFallback || slices.ContainsFunc(suspension.failedPrepares, func(pattern parse.TextPattern) bool {
		return pattern.MatchesText(text, options)
	})
}

// checkKeyOwnership refuses a commit that may or may not be the request of the session's idempotency key.
// With the key it could settle another request, and without the key it could apply on every retry.
func (requests *requestControl) checkKeyOwnership() error {
	if suspension := &requests.idempotency.suspension; !suspension.isActive || suspension.hasFallback || requests.transactions.ownsSuspendedKey {
		return nil
	}
	return sqlerror.NewError(sqlerror.CodeTransactionInProgress, "The idempotency key %.100q was set for another statement, which failed or could not be prepared. "+
		"Nothing was written, and the key is cleared. Run the transaction again; if it needs a key, set that after preparing", requests.idempotency.key)
}
