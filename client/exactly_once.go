package client

import (
	"context"
	"errors"
	"fmt"
	"strings"

	"github.com/go-sql-driver/mysql"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
)

// keyedWrite is one call that commits at most once under key.
type keyedWrite struct {
	*Client
	key string
	// isCallerKey says that earlier calls may have used key.
	isCallerKey bool
	attempt     writeAttempt
	// isFenced says that a lookup has answered that key did not commit.
	isFenced bool

	result Result
	// isReceiptOnly says that result comes from a lookup, and not from the reply to the write.
	isReceiptOnly bool
}

// writeAttempt runs a write once. hintedKey is its idempotency key, or empty if the session already has that.
type writeAttempt func(conn session, hintedKey string) (Result, error)

// repetitionRule says when a committed request is sent again, so that the server compares it and reports its result.
type repetitionRule int

const (
	// repeatNever is for an attempt that runs code of the application.
	repeatNever repetitionRule = iota
	// repeatEarlierCall is for an attempt whose input may be readable only once.
	repeatEarlierCall
	// repeatAlways also covers this call's own commit, if its reply is missing.
	repeatAlways
)

// commitOnce calls attempt until it has a final outcome.
func (c *Client) commitOnce(ctx context.Context, key string, rule repetitionRule, attempt writeAttempt) (_ Result, err error) {
	write := keyedWrite{Client: c, key: key, isCallerKey: key != "", attempt: attempt}
	if !write.isCallerKey {
		if write.key, err = c.generateKey(ctx); err != nil {
			return Result{}, err
		}
	}
	err = c.runWithRetries(ctx, c.writePool, func(conn session) error {
		defer conn.Close()
		return write.runAttempt(ctx, conn)
	})
	if write.isCallerKey && write.result.Receipt == nil {
		err = write.settleEarlierCalls(ctx, err)
	}
	if err == nil && write.isReceiptOnly && (rule == repeatAlways || rule == repeatEarlierCall && write.result.WasCommittedEarlier) {
		err = write.repeatStatement(ctx)
	}
	if err != nil {
		return Result{}, err
	}
	return write.result, nil
}

// runAttempt resolves an unknown outcome before it asks for a retry. The key alone would prevent a second
// commit, but the application's code could see the first one's writes and report a failure.
func (write *keyedWrite) runAttempt(ctx context.Context, conn session) (err error) {
	// The server cannot tell whether a hint was sent before a fence that is newer than the connection's last reply.
	hintedKey := write.key
	if write.isCallerKey || write.isFenced {
		if err := conn.setKey(ctx, write.key); err != nil {
			return err
		}
		hintedKey = ""
	}
	if write.isCallerKey {
		if receipt, err := conn.findReceipt(ctx); err != nil {
			return err
		} else if receipt != nil {
			write.result, write.isReceiptOnly = Result{Receipt: receipt, WasCommittedEarlier: true}, true
			return nil
		}
	}
	write.result, err = write.attempt(conn, hintedKey)
	if write.isCallerKey && write.result.Receipt != nil {
		write.result.WasCommittedEarlier = conn.hasRepetitionNote(ctx)
	}
	unknown, isUnknown := errors.AsType[*UnknownOutcomeError](err)
	if !isUnknown || unknown.Key != "" { // An error with a key comes from another call, made by the application.
		return err
	}
	conn.Close() // ResolveKey may need the pool's last connection.
	receipt, err := write.ResolveKey(ctx, write.key)
	if errors.Is(err, ErrNotCommitted) {
		write.isFenced = true
		return retryableError{fmt.Errorf("%w after: %s", err, unknown.Err.Error())}
	} else if err != nil {
		return &UnknownOutcomeError{Key: write.key, Err: errors.Join(unknown.Err, err)}
	}
	write.result, write.isReceiptOnly = Result{Receipt: receipt}, true
	return nil
}

// settleEarlierCalls follows attempts that committed nothing, and ended with cause or nil. It returns cause
// only if no earlier call with the key can commit.
func (write *keyedWrite) settleEarlierCalls(ctx context.Context, cause error) error {
	switch unknown, isUnknown := errors.AsType[*UnknownOutcomeError](cause); {
	case isUnknown && unknown.Key == write.key:
		return cause
	case errors.As(cause, new(exhaustedError)) || cause != nil && ctx.Err() != nil:
		return &UnknownOutcomeError{Key: write.key, Err: cause}
	}
	receipt, err := write.ResolveKey(ctx, write.key)
	if errors.Is(err, ErrNotCommitted) {
		return cause
	} else if err != nil {
		return &UnknownOutcomeError{Key: write.key, Err: errors.Join(cause, err)}
	}
	write.result, write.isReceiptOnly = Result{Receipt: receipt, WasCommittedEarlier: true}, true
	return nil
}

// repeatStatement has the server compare the statement with the committed one, and report its result.
func (write *keyedWrite) repeatStatement(ctx context.Context) error {
	err := write.runWithKey(ctx, write.key, func(conn session) error {
		repeated, err := write.attempt(conn, "")
		write.result.LastInsertID = repeated.LastInsertID
		// An earlier call's commit may have no request record. This call's has one, which every node can decrypt once a rotation of the party secret ends.
		refusal, isRefusal := errors.AsType[*mysql.MySQLError](err)
		if isRefusal && write.result.WasCommittedEarlier && strings.HasPrefix(refusal.Message, repetitionNotePrefix) {
			return refusal
		}
		return markUnknownRetryable(err)
	})
	if number := sqlclient.GetErrorNumber(err); err == nil || number == keyReusedNumber && write.result.WasCommittedEarlier || number == votePendingNumber {
		return err
	}
	return &UnknownOutcomeError{Key: write.key, Err: err}
}
