// Package contention is the origin's side of scheduling transactions around contended rows. It learns from the
// aborts in the ledger which columns are contended, and makes their readers wait for a pending commit, a lock,
// a lease or the end of a write slot. docs/guide/contention.md describes the behavior.
package contention

import (
	"context"
	"sync"
	"sync/atomic"
	"time"

	"github.com/vinterhall/vinterdb/internal/network/lease"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Leader is the part of lease.Client that a Scheduler uses.
type Leader interface {
	Acquire(ctx context.Context, ids []lease.ID) (*lease.Lease, error)
	TryAcquire(ctx context.Context, ids []lease.ID, count int, height proof.Height) (*lease.Lease, error)
	GetLastSlot() *lease.Slot
	ReportExposure(exposure time.Duration)
}

// Config configures a Scheduler.
type Config struct {
	Self   proof.NodeID
	Leader Leader
	// WaitForHeight returns once the node has applied height, or ctx has ended.
	WaitForHeight func(ctx context.Context, height proof.Height) error
}

// Scheduler implements txn.Scheduler for one node. It is safe for concurrent use.
type Scheduler struct {
	// Counters are for the node's metrics.
	Counters struct{ SlotCommits, LeaseRequests, LockRefusals, EarlyAborts, Retries atomic.Uint64 }

	config  Config
	hot     hotRows
	history statementHistory
	pending pendingWrites
	locks   lockTable
	window  readWindow
	slots   slotUsage

	submissionMutex sync.Mutex
	submissions     []recentSubmission // ascending
	// expiryTime belongs to ObserveBatch.
	expiryTime time.Time
}

// NewScheduler returns a Scheduler that knows no contended row.
func NewScheduler(config Config) *Scheduler {
	return &Scheduler{
		config: config, window: readWindow{leader: config.Leader}, locks: lockTable{queues: map[rowID]*lockQueue{}, tableLockCounts: map[table.ID]int{}},
		hot: hotRows{rows: map[rowID]*hotRow{}, countsByParty: map[proof.PartyID]int{}},
	}
}

// NewTransactionLocks implements txn.Scheduler.
func (scheduler *Scheduler) NewTransactionLocks() txn.TransactionLocks {
	return &TransactionLocks{scheduler: scheduler}
}
