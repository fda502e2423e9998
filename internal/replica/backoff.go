package replica

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/vinterhall/vinterdb/internal/lease"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof/table"
)

const (
	minimumBackoff = 10 * time.Millisecond
	maximumBackoff = 2 * time.Second
)

// backoffLocker is the alternative to leases that journal/hot-rows.md compares: before reading a row
// that has aborted this node's transactions, wait a random part of a window that doubles with each
// abort and shrinks by a tenth with each commit.
type backoffLocker struct {
	mutex   sync.Mutex
	windows map[lease.RowID]time.Duration
}

type backoffLock lease.RowID

func (backoffLock) Release() {}

func (locker *backoffLocker) LockRow(ctx context.Context, tableID table.ID, key []byte) (txn.RowLock, error) {
	row := lease.NewRowID(tableID, key)
	locker.mutex.Lock()
	window := locker.windows[row]
	locker.mutex.Unlock()
	time.Sleep(rand.N(window + 1))
	return backoffLock(row), ctx.Err()
}

func (locker *backoffLocker) observeOutcome(locks []txn.RowLock, isCommitted bool) {
	locker.mutex.Lock()
	defer locker.mutex.Unlock()
	for _, lock := range locks {
		row := lease.RowID(lock.(backoffLock))
		if !isCommitted {
			locker.windows[row] = min(max(2*locker.windows[row], minimumBackoff), maximumBackoff)
		} else if locker.windows[row] -= locker.windows[row] / 10; locker.windows[row] < time.Millisecond {
			delete(locker.windows, row)
		}
	}
}
