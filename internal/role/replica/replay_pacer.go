package replica

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/replay"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof"
)

// Estimates of the time for which a transaction occupies replay. They only decide how many may be in flight.
const (
	replayTimePerWrite      = 1500 * time.Nanosecond
	replayTimePerIndexEntry = 300 * time.Nanosecond
	replayTimePerRead       = 200 * time.Nanosecond
	replayTimePerRowByte    = 1 * time.Nanosecond
	replayTimePerBodyByte   = 4 * time.Nanosecond
)

const (
	// A transaction below both sizes is not worth decoding for an estimate.
	minEstimatedBodyBytes = 4 << 10
	minEstimatedRowBytes  = 512 << 10
	// maxPendingBytes bounds the bodies of the other transactions until their outcomes. maxPendingTransactions bounds the small ones.
	maxPendingBytes = 64 << 20

	minPacedReplayTime    = time.Millisecond
	maxReplayTimeInFlight = 25 * time.Millisecond
	// The pause after a paced transaction is a multiple of its batch's replay time. The factor grows from 1 to
	// maxPauseFactor with the share of the pause in which replay is busy, also with other large transactions.
	maxPauseFactor = 20
	maxPause       = 2 * time.Second
	// There is no pause after minQuietTime without a small transaction of a user, because it would benefit none, unless
	// the batch took minLongBatchTime.
	minQuietTime, minLongBatchTime = time.Second, 100 * time.Millisecond
	// quietWindowFactor widens the window then, which must cover the whole latency of a commit to keep replay busy.
	quietWindowFactor = 4

	// overrunRefillTime covers the last operation of a transaction that exhausts its budget.
	overrunRefillTime = 300 * time.Millisecond
	diskPollInterval  = 5 * time.Millisecond
)

// replayPacer limits the share of replay time that this node's large transactions take: about half beside a few small transactions,
// and a tenth beside many. Every node replays in one order, and the log throttles only once replay is late, so without it they would hold
// up the commits of all parties. The node's own replay and disk stand in for those of the others, which do the same work.
type replayPacer struct {
	inFlight     *semaphore.Weighted
	isDiskBehind func() bool
	pendingBytes atomic.Int64

	mutex sync.Mutex
	// busyDuration is the total replay time within minQuietTime of a small transaction, the last of which was applied at lastSmallTime.
	busyDuration                   time.Duration
	lastAppliedTime, lastSmallTime time.Time
	// batchDurations is indexed by height, modulo its length.
	batchDurations [1024]time.Duration
}

func newReplayPacer(isDiskBehind func() bool) *replayPacer {
	return &replayPacer{inFlight: semaphore.NewWeighted(int64(maxReplayTimeInFlight)), isDiskBehind: isDiskBehind, lastAppliedTime: time.Now()}
}

// hasSmallTransaction ignores the nodes' own transactions, for which no user waits.
func hasSmallTransaction(batch *proof.Batch) bool {
	for index := range batch.Submissions {
		for ordinal := range batch.Submissions[index].Transactions {
			if transaction := &batch.Submissions[index].Transactions[ordinal]; len(transaction.Body) < minEstimatedBodyBytes && transaction.User != "" {
				return true
			}
		}
	}
	return false
}

// observeBatch is called right after replay has spent duration on the batch at height. hasSmall is its hasSmallTransaction.
func (pacer *replayPacer) observeBatch(height proof.Height, duration time.Duration, hasSmall bool) {
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	now := time.Now()
	if hasSmall {
		pacer.lastSmallTime = now
	}
	if now.Sub(pacer.lastSmallTime) <= minQuietTime {
		pacer.busyDuration += min(duration, now.Sub(pacer.lastAppliedTime))
	}
	pacer.lastAppliedTime, *pacer.findBatchDuration(height) = now, duration
}

func (pacer *replayPacer) findBatchDuration(height proof.Height) *time.Duration {
	return &pacer.batchDurations[height%proof.Height(len(pacer.batchDurations))]
}

func (pacer *replayPacer) getBusyDuration() time.Duration {
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	return pacer.busyDuration
}

func (pacer *replayPacer) isQuiet() bool {
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	return time.Since(pacer.lastSmallTime) > minQuietTime
}

// admitBody waits until body may be submitted, in order of arrival. The caller then calls release with the
// result of the transaction, which is zero if it has none.
func (pacer *replayPacer) admitBody(ctx context.Context, body []byte, rowBytes int, objects *catalog.Catalog) (release func(txn.CommitResult), _ error) {
	if len(body) < minEstimatedBodyBytes && rowBytes < minEstimatedRowBytes {
		return func(txn.CommitResult) {}, nil
	}
	bodyBytes := int64(len(body))
	if earlierBytes := pacer.pendingBytes.Add(bodyBytes) - bodyBytes; earlierBytes >= maxPendingBytes {
		pacer.pendingBytes.Add(-bodyBytes)
		return nil, fmt.Errorf("%w: %d bytes of transactions are pending", txn.ErrOverloaded, earlierBytes)
	}
	releaseReplayTime, err := pacer.reserveReplayTime(ctx, body, rowBytes, objects)
	if err != nil {
		pacer.pendingBytes.Add(-bodyBytes)
		return nil, err
	}
	return func(result txn.CommitResult) {
		pacer.pendingBytes.Add(-bodyBytes)
		releaseReplayTime(result)
	}, nil
}

func (pacer *replayPacer) reserveReplayTime(ctx context.Context, body []byte, rowBytes int, objects *catalog.Catalog) (release func(txn.CommitResult), _ error) {
	replayTime, err := estimateReplayTime(body, rowBytes, objects)
	if err != nil || replayTime < minPacedReplayTime {
		return func(txn.CommitResult) {}, err
	}
	if replayTime < maxReplayTimeInFlight && pacer.isQuiet() {
		replayTime /= quietWindowFactor
	}
	weight := int64(min(replayTime, maxReplayTimeInFlight))
	if err := pacer.acquireWeight(ctx, weight); err != nil {
		return nil, fmt.Errorf("%w: earlier large transactions are in flight: %w", txn.ErrOverloaded, err)
	}
	return func(result txn.CommitResult) {
		go func() {
			defer pacer.inFlight.Release(weight)
			switch outcome := result.Outcome; {
			case outcome.Code == proof.OutcomeLimitExceeded && outcome.Detail == replay.DetailWorkBudget:
				// Each earlier retry would empty the budget again. With a full one, it commits or learns that it is too large.
				time.Sleep(replay.BudgetRefillTime + overrunRefillTime)
			case result.Height != 0:
				pacer.pauseAfterBatch(result.Height)
			}
		}()
	}, nil
}

func (pacer *replayPacer) acquireWeight(ctx context.Context, weight int64) error {
	ctx, cancel := context.WithTimeout(ctx, transactionLifetime)
	defer cancel()
	if err := pacer.inFlight.Acquire(ctx, weight); err != nil {
		return err
	}
	for pacer.isDiskBehind() {
		if err := notify.Sleep(ctx, diskPollInterval); err != nil {
			pacer.inFlight.Release(weight)
			return err
		}
	}
	return nil
}

// pauseAfterBatch lets the transactions that queued behind the batch at height commit, and slower nodes catch up.
func (pacer *replayPacer) pauseAfterBatch(height proof.Height) {
	pacer.mutex.Lock()
	duration := *pacer.findBatchDuration(height)
	pacer.mutex.Unlock()
	// Small transactions that arrived during this batch are not applied yet, so a long one always pauses.
	if pacer.isQuiet() && duration < minLongBatchTime {
		return
	}
	startTime, initialBusyDuration := time.Now(), pacer.getBusyDuration()
	for remaining := min(duration, maxPause); remaining >= minPacedReplayTime; {
		time.Sleep(remaining)
		elapsed := time.Since(startTime)
		busyShare := min(1, float64(pacer.getBusyDuration()-initialBusyDuration)/float64(elapsed))
		remaining = min(time.Duration(float64(duration)*(1+(maxPauseFactor-1)*busyShare)), maxPause) - elapsed
	}
}

func estimateReplayTime(encoded []byte, rowBytes int, objects *catalog.Catalog) (time.Duration, error) {
	body, err := txbody.Decode(encoded)
	readCount, writeCount := body.CountOperations()
	total := replayTimePerBodyByte*time.Duration(len(encoded)) + replayTimePerRowByte*time.Duration(rowBytes) +
		replayTimePerRead*time.Duration(readCount) + replayTimePerWrite*time.Duration(writeCount)
	for _, access := range body.Tables {
		if schema := objects.GetSchema(access.ID); schema != nil {
			total += replayTimePerIndexEntry * time.Duration(len(access.Writes)*len(schema.Indexes))
		}
	}
	return total, err
}
