package engine

import (
	"bytes"
	"cmp"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/replay"
	"github.com/vinterhall/vinterdb/internal/sql/clienterror"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/sql/wire"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof"
)

// requestControl keeps a session's idempotency key, records the statements under it, and finds the earlier commit that they repeat.
// It never runs a statement, and never ends a transaction.
type requestControl struct {
	client       *clientContext
	transactions *transactionControl
	idempotency  idempotencyState
	// repliedHeight is the node's height at the last reply that the client had to wait for.
	repliedHeight proof.Height
	// hasAppliedHints says that the running statement's transaction hints, if any, have taken effect.
	hasAppliedHints bool
}

// idempotencyState lasts from SET idempotency_key to the end of the next transaction that runs a write statement.
type idempotencyState struct {
	key string
	// height precedes the moment at which the client sent the write. A LEDGER_OUTCOME that answered
	// not_committed above it prevents the commit.
	height proof.Height
	// nextHeight replaces height once the client has to wait for a reply. Until then the write may have been
	// sent together with the SET, any time after the connection's previous reply.
	nextHeight proof.Height
	// uncommittedHeight, unless 0, is one at which key had not committed.
	uncommittedHeight proof.Height
	suspension        keySuspension
	// endsWithTransaction is set for the key of a hint, which no later transaction inherits.
	endsWithTransaction bool
	// omittedErrorCode, unless 0, is the error of a write statement that the request record omits, and that may succeed in another attempt.
	omittedErrorCode sqlerror.Code
}

// setIdempotencyKey sets the key of the next transaction that writes. An empty key removes it.
func (requests *requestControl) setIdempotencyKey(key string) error {
	requests.idempotency = idempotencyState{}
	requests.transactions.request.fenceTime = time.Time{}
	if len(key) > proof.MaxIdempotencyKeyBytes {
		return sqlerror.NewError(sqlerror.CodeWrongValueForVariable, "The idempotency key has %d bytes; the limit is %d", len(key), proof.MaxIdempotencyKeyBytes)
	}
	if key == "" {
		return nil
	} else if err := requests.transactions.request.checkKey(key); err != nil {
		return err
	}
	_, err := requests.client.beginRead()
	requests.idempotency = idempotencyState{key: key, height: requests.repliedHeight, nextHeight: requests.client.engine.node.Store().Height()}
	return err
}

// updateIdempotencyKey runs at the end of every statement. text is the statement, and err its result.
func (requests *requestControl) updateIdempotencyKey(text string, err error) {
	if err != nil && !requests.hasAppliedHints {
		requests.recordUnappliedHints(cmp.Or(requests.client.statement.namedText, text), err)
	}
	if err != nil && requests.idempotency.key != "" {
		requests.recordFailure(text, err)
	} else if err != nil && requests.transactions.isInTransaction() && parse.IsWriteStatement(text) {
		requests.transactions.hasWriteStatement = true // A key that is set later ends with this transaction.
	}
	if requests.idempotency.endsWithTransaction && !requests.transactions.isInTransaction() {
		requests.idempotency = idempotencyState{}
	}
	if (err != nil || requests.client.conn.Status&wire.StatusMoreResults == 0) && !requests.client.conn.HasBufferedInput() {
		requests.repliedHeight, requests.idempotency.height = requests.client.engine.node.Store().Height(), requests.idempotency.nextHeight
	}
}

// isAttemptError reports whether err describes only this attempt, and says nothing about the outcome of the request.
func isAttemptError(err error) bool {
	if err == nil {
		return false
	}
	switch clienterror.Build(err).Code {
	case sqlerror.CodeConflict, sqlerror.CodeWriteRefused, sqlerror.CodeOverloaded, sqlerror.CodeUnknownOutcome,
		sqlerror.CodeInterrupted, sqlerror.CodeAccessDenied:
		return true
	}
	return errors.Is(err, errInvalidTemplate)
}

// settleKey precedes a final answer that committed nothing; cause is that answer's error, or nil. It returns the
// commit under key. If there is none, it ensures that no attempt in flight can commit.
func (requests *requestControl) settleKey(key string, cause error) (*earlierCommit, error) {
	// The Go client settles its generated keys itself, so its failed writes leave no trace in the ledger.
	earlier, err := requests.findEarlierCommit(key)
	if earlier != nil || err != nil || !requests.transactions.request.fenceTime.IsZero() || requests.client.isExport() || proof.IsGeneratedKey([]byte(key)) {
		return earlier, err
	}
	if err := requests.commitFence(key); err != nil {
		failure := clienterror.Build(err)
		if cause != nil && clienterror.Build(cause).Code == failure.Code {
			return nil, cause // The key has expired.
		}
		return nil, sqlerror.NewError(failure.Code, "This attempt wrote nothing (%v), but cannot exclude an earlier one under its idempotency key: %s",
			cmp.Or(clienterror.Translate(cause), errNothingToWrite), failure.Message)
	}
	return requests.findEarlierCommit(key)
}

var errNothingToWrite = errors.New("there was nothing to change")

// commitFence prevents the commit of all attempts under key, except for the session's own while it has the key.
func (requests *requestControl) commitFence(key string) error {
	node := requests.client.engine.node
	body := txbody.Body{SnapshotHeight: node.Store().Height(), Commands: []txbody.Command{txbody.FenceIdempotencyKey{Key: []byte(key)}}}
	result, err := node.Commit(requests.client.Context(), txn.CommitRequest{Body: body.AppendEncoding(nil)})
	if err == nil && !result.Outcome.IsCommitted() {
		err = clienterror.NewAbort(node.Store(), result.Outcome, result.Position, nil, nil)
	}
	if err != nil || requests.idempotency.key == "" {
		return clienterror.ConvertInternalFailure(requests.client.Context(), "the fence of the key", err)
	}
	if requests.transactions.isInTransaction() {
		requests.transactions.request.fenceTime = time.Now()
	}
	// An earlier fence against the session's attempt stays in force.
	previous, err := node.Store().SnapshotAt(result.Height - 1)
	if err != nil {
		return err
	}
	stored := catalog.NewIdempotencyKey(node.Party(), []byte(key), true)
	record, err := stored.ReadRecord(previous.GetData)
	if err != nil || record.FenceHeight > requests.idempotency.height {
		return err
	}
	// So does another fence in the same batch.
	fenceCount, err := requests.client.engine.countFences(result.Height, key)
	if err == nil && fenceCount == 1 {
		requests.idempotency.height, requests.idempotency.nextHeight = result.Height, result.Height
	}
	return err
}

// delayFencedAttempt takes the error of COMMIT. If the transaction has fenced its key and lost to another fence, its retry
// would fence the winner in turn. So it waits for as long as it ran, plus a random time in case both have lost.
func (requests *requestControl) delayFencedAttempt(err error) {
	const maxRunDuration = 5 * time.Second
	abort, isAbort := errors.AsType[*clienterror.Abort](err)
	if fenceTime := requests.transactions.request.fenceTime; isAbort && abort.Outcome.Detail == replay.DetailFenced && !fenceTime.IsZero() {
		runDuration := min(time.Since(fenceTime), maxRunDuration)
		_ = notify.Sleep(requests.client.Context(), runDuration+rand.N(2*runDuration+1)) // A canceled statement still reports err.
	}
}

// countFences returns the number of the party's fences of key in the batch at height.
func (engine *Engine) countFences(height proof.Height, key string) (fenceCount int, _ error) {
	node := engine.node
	batch, err := node.Ledger().ReadBatch(height)
	if err != nil {
		return 0, err
	}
	for _, submission := range batch.Submissions {
		submitter, _ := node.Ledger().Membership().At(height).FindNode(submission.Node)
		for _, transaction := range submission.Transactions {
			if submitter.Party != node.Party() || !bytes.Contains(transaction.Body, []byte(key)) {
				continue
			}
			if body, err := txbody.Decode(transaction.Body); err == nil && slices.ContainsFunc(body.Commands, func(command txbody.Command) bool {
				fence, isFence := command.(txbody.FenceIdempotencyKey)
				return isFence && string(fence.Key) == key
			}) {
				fenceCount++
			}
		}
	}
	return fenceCount, nil
}
