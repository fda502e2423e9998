package engine

import (
	"cmp"
	"context"
	"math"
	"time"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/replay"
	"github.com/vinterhall/vinterdb/internal/sql/clienterror"
	"github.com/vinterhall/vinterdb/internal/sql/namedlock"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// lockState holds the named locks of a session.
type lockState struct {
	// holder is nil until the session uses a lock function.
	holder *namedlock.Holder
	// height is at least that of the last acquisition.
	height proof.Height
}

func (engine *Engine) newLockStore(partySecret []byte) *namedlock.Store {
	return &namedlock.Store{
		Party: engine.node.Party(), Secret: partySecret, LeaseDuration: namedlock.DefaultLeaseDuration, Now: time.Now,
		RunTransaction: func(ctx context.Context, user string, run func(*txn.Transaction) error) error {
			for {
				// A conflict means that another connection has made progress.
				if err := engine.runLockTransaction(ctx, user, run); !clienterror.IsRetryable(err) || ctx.Err() != nil {
					return clienterror.ConvertInternalFailure(ctx, "the change of a named lock", err)
				}
			}
		},
	}
}

// runLockTransaction commits apart from the transaction of any session.
func (engine *Engine) runLockTransaction(ctx context.Context, user string, run func(*txn.Transaction) error) error {
	if isStale := engine.node.BeginRead(ctx); isStale {
		return txn.ErrStale
	}
	transaction := txn.Begin(engine.node.Store(), txn.Options{Rules: engine.getMembership().Rules()})
	defer transaction.Close()
	if err := run(transaction); err != nil || !transaction.HasWrites() {
		return err
	}
	body, err := transaction.EncodeBody()
	if err != nil {
		return err
	}
	result, err := engine.node.Commit(ctx, txn.CommitRequest{Body: body, User: user})
	if err != nil || result.Outcome.Code == proof.OutcomeCommitted {
		return err
	}
	return clienterror.NewAbort(engine.node.Store(), result.Outcome, result.Position, catalog.PartyRecords, body)
}

// buildCommitRequest returns a request that commits only while the session holds its named locks.
func (session *Session) buildCommitRequest(transaction *txn.Transaction) (txn.CommitRequest, error) {
	holder, isBeforeLock := session.locks.holder, transaction.Height() < session.locks.height
	if holder != nil && !isBeforeLock {
		if err := holder.Verify(transaction); err != nil {
			return txn.CommitRequest{}, err
		}
	}
	request, err := transaction.NewCommitRequest()
	if err == nil && isBeforeLock {
		request.Body, err = session.addLockReads(request.Body)
	}
	return request, err
}

// addLockReads moves a body to a snapshot that has the session's locks, and adds their reads.
func (session *Session) addLockReads(encoded []byte) ([]byte, error) {
	store := session.engine.node.Store()
	lockReader := txn.Begin(store, txn.Options{Rules: session.transaction.Rules()})
	defer lockReader.Close()
	if err := session.locks.holder.Verify(lockReader); err != nil {
		return nil, err
	}
	encodedReads, encodeErr := lockReader.EncodeBody()
	lockReads, readsErr := txbody.Decode(encodedReads)
	body, bodyErr := txbody.Decode(encoded)
	if err := cmp.Or(encodeErr, readsErr, bodyErr); err != nil {
		return nil, err
	}
	if canAdvance, err := replay.CanAdvanceSnapshot(session.Context(), store, &body, lockReader.Snapshot()); err != nil {
		return nil, err
	} else if !canAdvance {
		return nil, sqlerror.NewError(sqlerror.CodeConflict, "Rows that the transaction read before GET_LOCK have changed; try restarting transaction")
	}
	body.SnapshotHeight, body.Tables = lockReads.SnapshotHeight, append(body.Tables, lockReads.Tables...)
	return body.AppendEncoding(nil), nil
}

func (session *Session) releaseNamedLocks() {
	if session.locks.holder != nil {
		session.locks.holder.Close()
	}
	session.locks = lockState{}
}

func newLockFunction(compute func(ctx context.Context, session *Session, arguments []table.Value) (table.Value, error)) sessionFunction {
	return sessionFunction{
		resultType: scalar.IntegerType, stability: scalar.Volatile, needsLedger: true,
		compute: func(execution *execution, arguments []table.Value) (table.Value, error) {
			session := execution.session
			if execution.scalar.IsStrict {
				return table.Value{}, sqlerror.NewNotSupportedError("named locks in a statement that writes, which the server may repeat")
			} else if session.locks.holder == nil {
				session.locks.holder = session.engine.locks.NewHolder(session.id, session.userName)
			}
			execution.recordSideEffect()
			return compute(execution.scalar.Cancel, session, arguments)
		},
	}
}

func acquireLock(ctx context.Context, session *Session, arguments []table.Value) (table.Value, error) {
	timeout, err := scalar.DoubleType.Parse(arguments[1].Text())
	if err != nil {
		return table.Value{}, sqlerror.NewError(sqlerror.CodeWrongArguments, "The timeout must be a number of seconds, not %v", arguments[1])
	}
	seconds := timeout.Float64()
	if seconds < 0 || seconds > math.MaxUint32 {
		seconds = math.MaxUint32
	}
	isAcquired, err := session.locks.holder.Acquire(ctx, arguments[0].Text(), time.Duration(seconds*float64(time.Second)))
	if isAcquired {
		session.locks.height = session.engine.node.Store().Height()
	}
	return table.NewBool(isAcquired), err
}

// releaseLock returns NULL if nobody holds the lock.
func releaseLock(ctx context.Context, session *Session, arguments []table.Value) (table.Value, error) {
	if isReleased, err := session.locks.holder.Release(ctx, arguments[0].Text()); isReleased || err != nil {
		return table.NewBool(true), err
	}
	if connectionID, err := findLockHolder(ctx, session, arguments); connectionID.IsNull() {
		return connectionID, err
	}
	return table.NewBool(false), nil
}

func releaseAllLocks(ctx context.Context, session *Session, _ []table.Value) (table.Value, error) {
	count, err := session.locks.holder.ReleaseAll(ctx)
	return table.NewInt(int64(count)), err
}

func findLockHolder(ctx context.Context, session *Session, arguments []table.Value) (table.Value, error) {
	connectionID, isHeld, err := session.engine.locks.FindConnection(ctx, arguments[0].Text())
	if !isHeld || err != nil {
		return table.Value{}, err
	}
	return table.NewInt(int64(connectionID)), nil
}

func isLockFree(ctx context.Context, session *Session, arguments []table.Value) (table.Value, error) {
	connectionID, err := findLockHolder(ctx, session, arguments)
	return table.NewBool(connectionID.IsNull()), err
}
