package namedlock

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"maps"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/txn"
)

const (
	// MaxLockCount limits the distinct locks of one connection.
	MaxLockCount = 256
	// pollInterval is how often a waiter reads the lock from its node's state.
	pollInterval = 10 * time.Millisecond
)

// Holder holds the locks of one connection. Only that connection's statements may call it.
type Holder struct {
	store *Store
	user  string
	// token is the connection ID and random bytes.
	token []byte
	// mutex protects the keys of locks from the goroutine that renews them.
	mutex sync.Mutex
	locks map[lockID]*heldLock
	// unconfirmed has the locks whose acquisition failed and may still have committed. They are released, but not renewed.
	unconfirmed []lockID
	// stopRenewal ends that goroutine and waits for it.
	stopRenewal func()
}

type heldLock struct {
	name string
	// count is the number of acquisitions without a release.
	count int
}

// NewHolder returns a holder without locks. Call Close when its connection ends.
func (store *Store) NewHolder(connectionID uint32, user string) *Holder {
	token := append(binary.BigEndian.AppendUint32(nil, connectionID), rand.Text()...)
	holder := &Holder{store: store, user: user, token: token, locks: map[lockID]*heldLock{}}
	ctx, cancel := context.WithCancel(context.Background())
	var renewal sync.WaitGroup
	renewal.Go(func() { holder.renewLeases(ctx) })
	holder.stopRenewal = func() {
		cancel()
		renewal.Wait()
	}
	return holder
}

func (holder *Holder) renewLeases(ctx context.Context) {
	const renewalsPerLease = 5
	for sleep(ctx, holder.store.LeaseDuration/renewalsPerLease) == nil {
		if ids := holder.listIDs(); len(ids) > 0 {
			// After a failure the next renewal can still be in time. If it is not, Verify reports a lost lock.
			_, _ = holder.changeHeldLocks(ctx, ids, holder.store.extendLease)
		}
	}
}

func sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-ctx.Done():
		return context.Cause(ctx)
	case <-time.After(duration):
		return nil
	}
}

func (holder *Holder) listIDs() []lockID {
	holder.mutex.Lock()
	defer holder.mutex.Unlock()
	return slices.Collect(maps.Keys(holder.locks))
}

func (holder *Holder) holds(transaction *txn.Transaction, id lockID) (bool, error) {
	token, err := holder.store.readRecord(transaction, id.getHolderRecordName())
	return bytes.Equal(token, holder.token), err
}

// changeHeldLocks applies change in one transaction to those of ids that the ledger still assigns to the holder, and returns them.
func (holder *Holder) changeHeldLocks(ctx context.Context, ids []lockID, change func(*txn.Transaction, lockID) error) (held []lockID, _ error) {
	err := holder.store.RunTransaction(ctx, holder.user, func(transaction *txn.Transaction) error {
		held = nil
		for _, id := range ids {
			isHeld, err := holder.holds(transaction, id)
			if isHeld {
				held, err = append(held, id), change(transaction, id)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
	return held, err
}

// Acquire implements GET_LOCK.
func (holder *Holder) Acquire(ctx context.Context, name string, timeout time.Duration) (isAcquired bool, _ error) {
	id, err := holder.store.deriveID(name)
	if err != nil {
		return false, err
	}
	if lock := holder.locks[id]; lock != nil {
		err := holder.store.RunTransaction(ctx, holder.user, holder.Verify)
		if err == nil {
			lock.count++
		}
		return err == nil, err
	} else if len(holder.locks) == MaxLockCount {
		return false, sqlerror.NewError(sqlerror.CodeWrongArguments, "A connection can hold at most %d named locks", MaxLockCount)
	}
	for start := time.Now(); err == nil; err = sleep(ctx, pollInterval) {
		isAcquired, err := holder.tryAcquire(ctx, id)
		if isAcquired {
			holder.mutex.Lock()
			holder.locks[id] = &heldLock{name: strings.Clone(name), count: 1}
			holder.mutex.Unlock()
		}
		if isAcquired || err != nil || time.Since(start) >= timeout {
			return isAcquired, err
		}
	}
	return false, err
}

func (holder *Holder) tryAcquire(ctx context.Context, id lockID) (isAcquired bool, _ error) {
	store := holder.store
	err := store.RunTransaction(ctx, holder.user, func(transaction *txn.Transaction) error {
		token, err := store.findLiveHolder(transaction, id)
		// The token is the holder's own if the outcome of an earlier attempt was unknown.
		isAcquired = token == nil || bytes.Equal(token, holder.token)
		if err != nil || !isAcquired {
			return err
		} else if err := store.activateSecret(transaction); err != nil {
			return err
		} else if err := store.writeRecord(transaction, id.getHolderRecordName(), holder.token); err != nil {
			return err
		}
		return store.extendLease(transaction, id)
	})
	if isAcquired {
		holder.unconfirmed = slices.DeleteFunc(holder.unconfirmed, func(other lockID) bool { return other == id })
		if err != nil {
			// Beyond MaxLockCount, the oldest entry is left to expire.
			holder.unconfirmed = append(holder.unconfirmed[max(0, len(holder.unconfirmed)+1-MaxLockCount):], id)
		}
	}
	return isAcquired && err == nil, err
}

// Release undoes one acquisition. isReleased is false if the connection does not hold the lock, or has lost it.
func (holder *Holder) Release(ctx context.Context, name string) (isReleased bool, _ error) {
	id, err := holder.store.deriveID(name)
	if lock := holder.locks[id]; err != nil || lock == nil && !slices.Contains(holder.unconfirmed, id) {
		return false, err
	} else if lock != nil && lock.count > 1 {
		held, err := holder.changeHeldLocks(ctx, []lockID{id}, func(*txn.Transaction, lockID) error { return nil })
		if len(held) > 0 || err != nil {
			lock.count-- // Even after an error, so that the caller's last release ends the lock.
			return err == nil, err
		}
	}
	count, err := holder.releaseLocks(ctx, []lockID{id})
	return count > 0, err
}

// ReleaseAll returns the number of acquisitions that it undoes.
func (holder *Holder) ReleaseAll(ctx context.Context) (count int, _ error) {
	return holder.releaseLocks(ctx, append(holder.listIDs(), holder.unconfirmed...))
}

// releaseLocks stops renewing the locks even if it fails, so that they expire.
func (holder *Holder) releaseLocks(ctx context.Context, ids []lockID) (count int, _ error) {
	if len(ids) == 0 {
		return 0, nil
	}
	held, err := holder.changeHeldLocks(ctx, ids, holder.store.deleteLock)
	for _, id := range held {
		if lock := holder.locks[id]; lock != nil {
			count += lock.count
		}
	}
	holder.unconfirmed = slices.DeleteFunc(holder.unconfirmed, func(id lockID) bool { return err == nil && slices.Contains(held, id) })
	holder.mutex.Lock()
	defer holder.mutex.Unlock()
	for _, id := range ids {
		delete(holder.locks, id)
	}
	return count, err
}

// Verify fails unless the connection holds all its locks in the transaction's snapshot. Its reads make the
// transaction abort if it loses one before it commits.
func (holder *Holder) Verify(transaction *txn.Transaction) error {
	for id, lock := range holder.locks {
		if isHeld, err := holder.holds(transaction, id); err != nil {
			return err
		} else if !isHeld {
			return sqlerror.NewError(codeLockLost, "The lock '%s' expired and another connection took it; call RELEASE_LOCK, and acquire it again", lock.name)
		}
	}
	return nil
}

// Close releases the locks. Those that it cannot release in time expire.
func (holder *Holder) Close() {
	holder.stopRenewal()
	const timeout = 2 * time.Second
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	_, _ = holder.ReleaseAll(ctx)
}
