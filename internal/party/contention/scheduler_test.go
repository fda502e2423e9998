package contention

import (
	"context"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/network/lease"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// All tests run on the virtual clock of synctest.
const commitLatency = 30 * time.Millisecond

var priceColumn, stockColumn = table.NewColumnSet(2), table.NewColumnSet(3)

// fakeLeader grants every lease at once.
type fakeLeader struct {
	requests [][]lease.ID
	slot     atomic.Pointer[lease.Slot]
}

func (leader *fakeLeader) Acquire(_ context.Context, ids []lease.ID) (*lease.Lease, error) {
	leader.requests = append(leader.requests, ids)
	return &lease.Lease{IDs: ids}, nil
}

func (leader *fakeLeader) TryAcquire(ctx context.Context, ids []lease.ID, count int, _ proof.Height) (*lease.Lease, error) {
	return leader.Acquire(ctx, ids[:min(count, len(ids))])
}

func (leader *fakeLeader) GetLastSlot() *lease.Slot { return leader.slot.Load() }

func (*fakeLeader) ReportExposure(time.Duration) {}

func (leader *fakeLeader) endSlot() { leader.startPeriod(50 * time.Millisecond) }

func (leader *fakeLeader) startPeriod(period time.Duration) {
	if previous := leader.slot.Swap(&lease.Slot{EndTime: time.Now(), Period: period, Superseded: make(chan struct{})}); previous != nil {
		close(previous.Superseded)
	}
}

type fixture struct {
	*Scheduler
	t      *testing.T
	leader fakeLeader
	schema table.Schema
}

func runWithFixture(t *testing.T, run func(*testing.T, *fixture)) {
	synctest.Test(t, func(t *testing.T) {
		f := &fixture{t: t, schema: table.Schema{ID: 64, Database: "trade", Name: "prices", PrimaryKey: []table.ColumnID{1}}}
		for _, name := range []string{"id", "price", "stock"} {
			f.schema.AddColumn(table.Column{Name: name, Type: table.Type{Kind: table.TypeBigInt}})
		}
		require.NoError(t, f.schema.Finalize())
		f.Scheduler = NewScheduler(Config{Leader: &f.leader, WaitForHeight: func(context.Context, proof.Height) error { return nil }})
		run(t, f)
	})
}

func (f *fixture) listRows(columns table.ColumnSet, ids ...int64) (rows []txn.RowAccess) {
	for _, id := range ids {
		rows = append(rows, txn.RowAccess{Schema: &f.schema, Key: f.schema.AppendPrimaryKey(nil, []table.Value{table.NewInt(id)}), Columns: columns})
	}
	return rows
}

func (f *fixture) markRows(lost conflict, rows []txn.RowAccess) {
	for _, row := range rows {
		lost.row, lost.readColumns = newRowID(f.schema.ID, row.Key), row.Columns
		f.hot.recordConflict(&lost, time.Now())
	}
}

// readRows runs a plain SELECT in a new transaction, and returns how long it waited.
func (f *fixture) readRows(rows []txn.RowAccess) (txn.TransactionLocks, time.Duration) {
	txnLocks, start := f.NewTransactionLocks(), time.Now()
	if txnLocks.PlanReads(txn.Progress{}, rows) {
		require.NoError(f.t, txnLocks.WaitForReads(f.t.Context()))
		require.False(f.t, txnLocks.PlanReads(txn.Progress{}, rows), "a restarted statement waited again")
	}
	return txnLocks, time.Since(start)
}

func (f *fixture) lockRows(request txn.LockRequest) (txn.TransactionLocks, []txn.RowAccess, error) {
	txnLocks := f.NewTransactionLocks()
	locked, err := txnLocks.LockRows(f.t.Context(), txn.Progress{StatementNumber: 1}, request)
	return txnLocks, locked, err
}

// startCommit returns Commit.UsesSlot. The transaction ends after commitLatency.
func (f *fixture) startCommit(txnLocks txn.TransactionLocks, writes []txn.RowAccess) bool {
	request := txn.CommitRequest{TransactionLocks: txnLocks}
	for _, write := range writes {
		request.Writes = append(request.Writes, txn.RowWrite{RowAccess: write})
	}
	commit := f.BeginCommit(&request, true)
	time.AfterFunc(commitLatency, func() {
		commit.Finish(&txn.CommitResult{Height: 1})
		txnLocks.Release()
	})
	return commit.UsesSlot
}

func TestReadWaitsOnlyForAPendingWriteOfItsColumns(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		require.False(t, f.startCommit(f.NewTransactionLocks(), f.listRows(stockColumn, 1)))
		_, waited := f.readRows(f.listRows(priceColumn, 1))
		require.Zero(t, waited)
		reader, waited := f.readRows(f.listRows(stockColumn, 1))
		require.Equal(t, commitLatency, waited)

		reader.Release()
		f.startCommit(f.NewTransactionLocks(), f.listRows(stockColumn, 1))
		_, waited = f.readRows(f.listRows(stockColumn, 1))
		require.Zero(t, waited, "the statement's last transaction wrote nothing")
		require.Empty(t, f.leader.requests)
	})
}

func TestReadersCommitBetweenWriteSlots(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		price := f.listRows(priceColumn, 1)
		f.markRows(conflict{}, price)
		require.True(t, f.startCommit(f.NewTransactionLocks(), price))
		require.False(t, f.startCommit(f.NewTransactionLocks(), f.listRows(stockColumn, 1)))
		f.window.recordExposure(commitLatency)
		f.leader.endSlot()
		time.AfterFunc(50*time.Millisecond, f.leader.endSlot)
		for _, step := range []struct{ delay, expectedWait time.Duration }{{19, 0}, {2, 29}, {30, 120}, {0, 0}} {
			time.Sleep(step.delay * time.Millisecond)
			reader, waited := f.readRows(price)
			require.Equal(t, step.expectedWait*time.Millisecond, waited)
			f.startCommit(reader, nil)
		}
		require.Empty(t, f.leader.requests)

		time.Sleep(hotRowLifetime)
		f.hot.removeExpired(time.Now())
		require.False(t, f.startCommit(f.NewTransactionLocks(), price))
	})
}

func TestDistantReaderWaitsForALongPeriod(t *testing.T) {
	const ordinaryPeriod, longPeriod = 50 * time.Millisecond, 230 * time.Millisecond
	for name, test := range map[string]struct{ exposure, longPeriodStart, expectedWait time.Duration }{
		"granted":                     {205 * time.Millisecond, 4 * ordinaryPeriod, 4 * ordinaryPeriod},
		"leader without long periods": {205 * time.Millisecond, time.Hour, lease.MaxLongSlotInterval + ordinaryPeriod},
		"too distant":                 {lease.MaxExposure + 1, time.Hour, ordinaryPeriod},
	} {
		runWithFixture(t, func(t *testing.T, f *fixture) {
			price := f.listRows(priceColumn, 1)
			f.markRows(conflict{}, price)
			f.window.recordExposure(test.exposure)
			f.leader.endSlot()
			for start := ordinaryPeriod; start <= test.expectedWait; start += ordinaryPeriod {
				period := ordinaryPeriod
				if start == test.longPeriodStart {
					period = longPeriod
				}
				time.AfterFunc(start, func() { f.leader.startPeriod(period) })
			}
			_, waited := f.readRows(price)
			require.Equal(t, test.expectedWait, waited, name)
		})
	}
}

func TestHistoryDecidesWhetherAPlainReadTakesLeases(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		stock := f.listRows(stockColumn, 1, 2)
		f.markRows(conflict{modifiedColumns: stockColumn}, stock)
		for _, step := range []struct {
			writes               []txn.RowAccess
			expectedRequestCount int
		}{{stock, 1}, {nil, 2}, {nil, 2}} {
			txnLocks, _ := f.readRows(stock)
			require.False(t, f.startCommit(txnLocks, step.writes))
			require.Len(t, f.leader.requests, step.expectedRequestCount)
			time.Sleep(2 * commitLatency)
		}
		require.Len(t, f.leader.requests[0], 2)
	})
}

func TestLocalQueueNeedsNoLeaderAndRefusesTheExcess(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		stock := f.listRows(stockColumn, 1)
		f.markRows(conflict{modifiedColumns: stockColumn, isLocal: true}, stock)
		var commitCount, refusalCount, slowCount atomic.Int64
		const arrivalCount, arrivalInterval = 1000, commitLatency / 3
		for range arrivalCount {
			go func() {
				start, limit := time.Now(), MaxExpectedWait+3*commitLatency
				if txnLocks, _, err := f.lockRows(txn.LockRequest{Rows: stock}); err == nil {
					commitCount.Add(1)
					f.startCommit(txnLocks, stock)
				} else {
					refusalCount.Add(1)
					limit = 0
				}
				if time.Since(start) > limit {
					slowCount.Add(1)
				}
			}()
			time.Sleep(arrivalInterval)
		}
		require.InDelta(t, arrivalCount/3, commitCount.Load(), 2)
		time.Sleep(WaitTimeout)
		require.EqualValues(t, arrivalCount, commitCount.Load()+refusalCount.Load())
		require.Zero(t, slowCount.Load())
		require.Empty(t, f.leader.requests)
		f.locks.mutex.Lock()
		defer f.locks.mutex.Unlock()
		require.Empty(t, f.locks.queues)
	})
}

func TestDeadlockEndsAfterTheHoldTimeout(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		results, start := make(chan error), time.Now()
		for _, id := range []int64{1, 2} {
			txnLocks, _, err := f.lockRows(txn.LockRequest{Rows: f.listRows(stockColumn, id)})
			require.NoError(t, err)
			time.AfterFunc(time.Millisecond, func() {
				_, err := txnLocks.LockRows(t.Context(), txn.Progress{StatementNumber: 2}, txn.LockRequest{Rows: f.listRows(stockColumn, 3-id)})
				results <- err
			})
		}
		require.NoError(t, <-results)
		require.NoError(t, <-results)
		require.Equal(t, lease.HoldTimeout, time.Since(start))
	})
}

func TestSecondRequestOfAStatementReplacesItsLocks(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		rows := f.listRows(stockColumn, 1, 2)
		txnLocks, _, err := f.lockRows(txn.LockRequest{Rows: rows[:1]})
		require.NoError(t, err)
		_, err = txnLocks.LockRows(t.Context(), txn.Progress{StatementNumber: 1}, txn.LockRequest{Rows: rows[1:]})
		require.NoError(t, err)
		_, actual, err := f.lockRows(txn.LockRequest{Rows: rows, Mode: txn.LockOrSkip, Count: 2})
		require.NoError(t, err)
		require.Equal(t, rows[:1], actual)
	})
}

func TestStatementWhoseLocksKeepFailingLeasesNewRows(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for id := range int64(100) {
			rows := f.listRows(stockColumn, id)
			txnLocks, _, err := f.lockRows(txn.LockRequest{Rows: rows})
			require.NoError(t, err)
			if id < 3 {
				require.Empty(t, f.leader.requests)
				txnLocks.(*TransactionLocks).observeOutcome(&proof.Outcome{Code: proof.OutcomeConflict, Table: f.schema.ID, Key: rows[0].Key})
			}
			txnLocks.Release()
		}
		require.Len(t, f.leader.requests, leaseCreditPerEvent-2, "leases end when no grant has to wait")
	})
}

func TestClaimsSkipOrRefuseLockedRows(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		rows := f.listRows(stockColumn, 1, 2, 3)
		for _, expected := range [][]txn.RowAccess{rows[:2], rows[2:], nil} {
			_, actual, err := f.lockRows(txn.LockRequest{Rows: rows, Mode: txn.LockOrSkip, Count: 2})
			require.NoError(t, err)
			require.Equal(t, expected, actual)
		}
		_, _, err := f.lockRows(txn.LockRequest{Rows: f.listRows(stockColumn, 4, 3), Mode: txn.LockOrFail})
		require.ErrorIs(t, err, txn.ErrLocked)
		_, _, err = f.lockRows(txn.LockRequest{Rows: f.listRows(stockColumn, 4), Mode: txn.LockOrFail})
		require.NoError(t, err)
	})
}

func TestLockThatMakesNoTransactionWaitStillRefusesClaims(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.history.getEntry(f.schema.ID, stockColumn, 1, true).recordTransaction(true, false)
		rows, start := f.listRows(stockColumn, 1), time.Now()
		for range 2 {
			_, _, err := f.lockRows(txn.LockRequest{Rows: rows})
			require.NoError(t, err)
		}
		require.Zero(t, time.Since(start))
		_, _, err := f.lockRows(txn.LockRequest{Rows: rows, Mode: txn.LockOrFail})
		require.ErrorIs(t, err, txn.ErrLocked)
	})
}

func TestOnePartyCannotFillTheTableOfHotRows(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		for id := range int64(2 * maxHotRowsPerParty) {
			f.markRows(conflict{party: 1}, f.listRows(priceColumn, id))
		}
		f.markRows(conflict{party: 2}, f.listRows(priceColumn, -1))
		require.Len(t, f.hot.rows, maxHotRowsPerParty+1)
	})
}

func TestReadersDoNotWaitForSlotsThatMostWritersBypass(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		prices := f.listRows(priceColumn, 1, 2)
		f.markRows(conflict{}, prices)
		readAndWrite := func() time.Duration {
			f.leader.endSlot()
			time.Sleep(45 * time.Millisecond)
			txnLocks, waited := f.readRows(prices[:1])
			require.False(t, f.startCommit(txnLocks, prices[1:]))
			return waited
		}
		require.Positive(t, readAndWrite())
		for range maxScore {
			require.Zero(t, readAndWrite())
		}
		for index := range maxScore {
			require.Equal(t, index == maxScore-1, f.startCommit(f.NewTransactionLocks(), prices[1:]))
		}
		require.Positive(t, readAndWrite())
	})
}

func TestQueueHeadNeedsOneLeaseWhicheverRowItIs(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		f.history.getEntry(f.schema.ID, stockColumn, 1, true).addLeaseCredit(maxLeaseCredit)
		start := time.Now()
		for _, id := range []int64{1, 3} {
			request := txn.LockRequest{Rows: f.listRows(stockColumn, id), Selection: []byte("queue")}
			txnLocks, _, err := f.lockRows(request)
			require.NoError(t, err)
			request.Rows = f.listRows(stockColumn, id+1)
			_, err = txnLocks.LockRows(t.Context(), txn.Progress{StatementNumber: 1}, request)
			require.NoError(t, err)
			f.startCommit(txnLocks, request.Rows)
		}
		require.Equal(t, commitLatency, time.Since(start))
		require.Len(t, f.leader.requests, 2)
		require.Equal(t, f.leader.requests[0], f.leader.requests[1])
		time.Sleep(2 * commitLatency)
		require.EqualValues(t, 2, f.history.getEntry(f.schema.ID, stockColumn, 1, true).modificationScore.Load())
	})
}

func TestNextWaiterRequestsTheLeaseWhileTheHolderCommits(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		request := txn.LockRequest{Rows: f.listRows(stockColumn, 1)}
		f.markRows(conflict{modifiedColumns: stockColumn}, request.Rows)
		holder, _, err := f.lockRows(request)
		require.NoError(t, err)
		results := make(chan error, 1)
		go func() {
			_, _, err := f.lockRows(request)
			results <- err
		}()
		synctest.Wait()
		require.Len(t, f.leader.requests, 1)

		commit := f.BeginCommit(&txn.CommitRequest{TransactionLocks: holder, Writes: []txn.RowWrite{{RowAccess: request.Rows[0]}}}, true)
		commit.AnnounceHash(proof.Hash{})
		synctest.Wait()
		require.Len(t, f.leader.requests, 2)
		require.Empty(t, results, "the waiter proceeded before the holder's outcome")
		commit.Finish(&txn.CommitResult{Height: 1})
		synctest.Wait()
		require.Len(t, results, 1)
		require.NoError(t, <-results)
	})
}

func TestHolderOfAnAwaitedLockDoesNotWaitForASlot(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		price, request := f.listRows(priceColumn, 1), txn.LockRequest{Rows: f.listRows(stockColumn, 2)}
		f.markRows(conflict{}, price)
		require.True(t, f.startCommit(f.NewTransactionLocks(), price))
		holder, _, err := f.lockRows(request)
		require.NoError(t, err)
		holderUsesSlot := make(chan bool, 1)
		time.AfterFunc(time.Millisecond, func() { holderUsesSlot <- f.startCommit(holder, price) })
		waiter, _, err := f.lockRows(request)
		require.NoError(t, err)
		require.False(t, <-holderUsesSlot)
		require.True(t, f.startCommit(waiter, price))
	})
}

func TestHolderOfARowDoesNotWaitForItsSelection(t *testing.T) {
	runWithFixture(t, func(t *testing.T, f *fixture) {
		request, start := txn.LockRequest{Rows: f.listRows(stockColumn, 1)}, time.Now()
		holder, _, err := f.lockRows(request)
		require.NoError(t, err)
		request.Selection = []byte("queue")
		results := make(chan error, 1)
		time.AfterFunc(time.Millisecond, func() {
			_, err := holder.LockRows(t.Context(), txn.Progress{StatementNumber: 2}, request)
			results <- err
			holder.Release()
		})
		_, _, err = f.lockRows(request)
		require.NoError(t, err)
		require.NoError(t, <-results)
		require.Equal(t, time.Millisecond, time.Since(start))
	})
}
