package client

import (
	"bytes"
	"cmp"
	"context"
	"database/sql"
	"encoding/json"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/proof"
)

// The numbers of server errors.
const keyReusedNumber, votePendingNumber = 1440, 1644

const repetitionNotePrefix = "The idempotency key already committed"

// Receipt proves that a transaction is saved in the ledger.
type Receipt struct {
	TransactionHash proof.Hash     `json:"transaction_hash"`
	Position        proof.Position `json:"position"`
	Height          proof.Height   `json:"height"`
	Outcome         proof.Status   `json:"outcome"`
	AffectedRows    uint64         `json:"affected_rows"`
	// JSON is the complete document. Store it, and check it with proof.Trust.VerifyReceipt.
	JSON []byte `json:"-"`
}

// parseReceipt decodes only the start of content, which has all fields of a Receipt. Scanning the proofs after them
// would take as long as the rest of a commit.
func parseReceipt(content []byte) (*Receipt, error) {
	receipt, summary := &Receipt{JSON: content}, content
	if _, count, hasCount := bytes.Cut(content, []byte(`,"affected_rows":`)); hasCount {
		summaryLength := len(content) - len(bytes.TrimLeft(count, "0123456789"))
		summary = append(content[:summaryLength:summaryLength], '}')
	}
	if err := json.Unmarshal(summary, receipt); err != nil {
		return nil, fmt.Errorf("parse receipt %.80q: %w", content, err)
	}
	return receipt, nil
}

// Result describes a committed write.
type Result struct {
	// Receipt is nil if there was nothing to write, so that nothing entered the ledger.
	Receipt *Receipt
	// LastInsertID is the AUTO_INCREMENT value of Client.Exec. Transaction.Exec reports it before the commit.
	LastInsertID uint64
	// WasCommittedEarlier says that another call committed the idempotency key, and this one wrote nothing.
	// If calls with one key overlap, it can be false in one that lost its connection: that call cannot tell whose attempt committed.
	WasCommittedEarlier bool
}

// ErrNotCommitted is the final answer of ResolveKey and ResolveOutcome for a transaction that is not in the ledger.
var ErrNotCommitted = errors.New("the transaction did not commit")

// ErrKeyExpired is the answer of ResolveKey for a generated key that is over a day old. The transaction may have committed,
// but it cannot commit any more.
var ErrKeyExpired = errors.New("the idempotency key has expired")

// UnknownOutcomeError reports a write that may have committed, and about which no node gave a final
// answer in time. Pass Key to ResolveKey later, or repeat the write with it.
type UnknownOutcomeError struct {
	Key string
	Err error
}

func (err *UnknownOutcomeError) Error() string {
	return fmt.Sprintf("the outcome of idempotency key %q is unknown: %v", err.Key, err.Err)
}

func (err *UnknownOutcomeError) Unwrap() error { return err.Err }

// Exec runs one write as a transaction of its own, with the guarantees of RunTransaction. Prefer it
// for contended rows: the server evaluates a relative update at its ledger position, without conflicts.
func (c *Client) Exec(ctx context.Context, query string, arguments ...any) (Result, error) {
	return c.ExecWithKey(ctx, "", query, arguments...)
}

// ExecWithKey is Exec with an idempotency key; see RunTransactionWithKey. If the key has committed
// with another statement or other arguments, it returns the server's error 1440.
func (c *Client) ExecWithKey(ctx context.Context, key, query string, arguments ...any) (Result, error) {
	if loadDataPattern.MatchString(query) {
		// In autocommit mode the server would commit before the driver reports a read error.
		hasUsedReader := false
		return c.commitOnce(ctx, key, repeatEarlierCall, newTransactionAttempt(ctx, func(transaction *Transaction) error {
			if hasUsedReader {
				return errors.New("LOAD DATA did not commit, and is not retried because its reader may be partly consumed")
			}
			hasUsedReader = strings.Contains(query, "Reader::") || len(arguments) > 0
			_, err := transaction.Exec(ctx, query, arguments...)
			return err
		}))
	}
	return c.commitOnce(ctx, key, repeatAlways, func(conn session, hintedKey string) (Result, error) {
		text, _, err := conn.applyHints(ctx, sqlclient.Hints{Key: hintedKey}, query)
		if err != nil {
			return Result{}, err
		}
		return conn.sendCommit(ctx, text, arguments...)
	})
}

// FindReceipt returns the receipt of the transaction that committed with key, or nil if a current node has
// none so far. Unlike ResolveOutcome it writes nothing, and an attempt in progress can still commit.
func (c *Client) FindReceipt(ctx context.Context, key string) (receipt *Receipt, err error) {
	err = c.runWithKey(ctx, key, func(conn session) (err error) {
		receipt, err = conn.findReceipt(ctx)
		return err
	})
	return receipt, err
}

// findReceipt commits an empty transaction, which is not submitted, but reports an earlier use of the key.
func (s session) findReceipt(ctx context.Context) (*Receipt, error) {
	result, err := s.sendCommit(ctx, "COMMIT")
	return result.Receipt, markUnknownRetryable(err)
}

// hasRepetitionNote reports whether the server answered the connection's last commit with that of another attempt.
// It returns false if the connection fails, because the commit's receipt stays valid.
func (s session) hasRepetitionNote(ctx context.Context) bool {
	rows, err := s.QueryContext(ctx, "SHOW WARNINGS") //nolint:rowserrcheck // An error has the same result as no note.
	if err != nil {
		return false
	}
	defer rows.Close()
	for rows.Next() {
		var level, message string
		if rows.Scan(&level, new(int), &message) == nil && level == "Note" && strings.HasPrefix(message, repetitionNotePrefix) {
			return true
		}
	}
	return false
}

// markUnknownRetryable takes the error of a statement that cannot have written anything.
func markUnknownRetryable(err error) error {
	if unknown, isUnknown := errors.AsType[*UnknownOutcomeError](err); isUnknown {
		return retryableError{unknown.Err}
	}
	return err
}

// ResolveOutcome waits for the final outcome of the transaction with an idempotency key or a
// hexadecimal hash. After ErrNotCommitted, no earlier attempt can commit. For a hash, the receipt
// may be that of an aborted transaction. An uncommitted key that equals a transaction's hash counts as that hash.
func (c *Client) ResolveOutcome(ctx context.Context, keyOrHash string) (*Receipt, error) {
	return c.lookUpOutcome(ctx, keyOrHash, "")
}

// ResolveKey is ResolveOutcome for an idempotency key, even one that equals a transaction's hash.
func (c *Client) ResolveKey(ctx context.Context, key string) (*Receipt, error) {
	var hash proof.Hash
	if hash.UnmarshalText([]byte(strings.ToLower(key))) != nil {
		return c.ResolveOutcome(ctx, key)
	}
	return c.lookUpOutcome(ctx, key, key)
}

// lookUpOutcome sets sessionKey, because LEDGER_OUTCOME does not take the session's idempotency key for a hash.
func (c *Client) lookUpOutcome(ctx context.Context, keyOrHash, sessionKey string) (receipt *Receipt, err error) {
	err = c.runWithKey(ctx, sessionKey, func(conn session) error {
		var answer []byte
		err := conn.QueryRowContext(ctx, "SELECT LEDGER_OUTCOME(?)", keyOrHash).Scan(&answer)
		switch {
		case err != nil:
			return conn.markRetryable(err)
		case string(answer) == "pending":
			return retryableError{fmt.Errorf("%s reports the transaction as pending", conn.node.Config.Addr)}
		case string(answer) == "not_committed":
			return ErrNotCommitted
		case string(answer) == "expired":
			return ErrKeyExpired
		}
		receipt, err = parseReceipt(answer)
		return err
	})
	return receipt, err
}

// runWithKey is runWithRetries on connections whose next commit uses key. It closes them.
func (c *Client) runWithKey(ctx context.Context, key string, attempt func(session) error) error {
	return c.runWithRetries(ctx, c.writePool, func(conn session) error {
		defer conn.Close()
		if err := conn.setKey(ctx, key); err != nil {
			return err
		}
		return attempt(conn)
	})
}

func (s session) setKey(ctx context.Context, key string) error {
	_, err := s.ExecContext(ctx, "SET idempotency_key = ?", key)
	return s.markRetryable(err)
}

// sendCommit runs COMMIT or an autocommit write. The receipt is part of that statement's reply, so
// it cannot be that of another user of the connection. An *UnknownOutcomeError has no key yet.
func (s session) sendCommit(ctx context.Context, query string, arguments ...any) (Result, error) {
	if err := ctx.Err(); err != nil {
		return Result{}, err
	}
	rows, err := s.QueryContext(ctx, query, arguments...)
	if err != nil {
		if class := s.classifyError(err); class == sqlclient.UnknownOutcome || class == sqlclient.ConnectionLost {
			return Result{}, &UnknownOutcomeError{Err: err}
		}
		return Result{}, s.markRetryable(err)
	}
	defer rows.Close()
	names, err := rows.Columns()
	if err != nil {
		return Result{}, &UnknownOutcomeError{Err: err}
	}
	label, columns, _ := splitLabel(query, names) // A reply without a label has no columns.
	if !slices.Equal(columns, []string{"affected_rows", "last_insert_id", "receipt"}) {
		rows.Close()
		s.discardConnection() // The statement may have begun a transaction, or changed the session.
		return Result{}, fmt.Errorf("expected a write, actual the statement %.80q", query)
	}
	var result Result
	var content []byte
	if !rows.Next() {
		err = cmp.Or(rows.Err(), sql.ErrNoRows)
	} else if err = rows.Scan(new(uint64), &result.LastInsertID, &content); err == nil && content != nil {
		result.Receipt, err = parseReceipt(content)
	}
	if err != nil {
		return Result{}, &UnknownOutcomeError{Err: err}
	} else if result.Receipt == nil {
		return result, s.rejectStaleReply(label)
	}
	return result, nil
}
