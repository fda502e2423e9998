package replica

import (
	"context"
	"fmt"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/txn"
)

// Estimates of the time for which a transaction occupies replay. They only schedule it.
const (
	replayTimePerWrite      = 1500 * time.Nanosecond
	replayTimePerIndexEntry = 300 * time.Nanosecond
	replayTimePerRead       = 200 * time.Nanosecond
	replayTimePerRowByte    = 2 * time.Nanosecond
	replayTimePerBodyByte   = 4 * time.Nanosecond

	minPacedRowBytes      = 1 << 20
	minPacedBodyBytes     = 32 << 10
	maxReplayTimeInFlight = 60 * time.Millisecond
	diskPollInterval      = 5 * time.Millisecond
)

// replayPacer bounds the replay time of the large transactions that this node has in flight. Every node replays
// in one order, and the log admits by bytes, so several at once would hold up the commits of all parties.
type replayPacer struct {
	inFlight *semaphore.Weighted
	// pacedBytes is the size of the waiting and submitted bodies.
	pacedBytes *atomic.Int64
	// isDiskBehind describes this node, and so probably the others, which write the same data.
	isDiskBehind func() bool
}

func newReplayPacer(isDiskBehind func() bool) replayPacer {
	return replayPacer{semaphore.NewWeighted(int64(maxReplayTimeInFlight)), new(atomic.Int64), isDiskBehind}
}

// admitBody waits until body may be submitted, in order of arrival. The caller calls release once it has the outcome.
func (pacer replayPacer) admitBody(ctx context.Context, body []byte, rowBytes int, objects *catalog.Catalog) (release func(), _ error) {
	if len(body) < minPacedBodyBytes && rowBytes < minPacedRowBytes {
		return func() {}, nil
	}
	replayTime, err := estimateReplayTime(body, objects)
	if err != nil {
		return nil, err
	}
	replayTime += replayTimePerRowByte * time.Duration(rowBytes)
	weight, bodyBytes := int64(min(replayTime, maxReplayTimeInFlight)), int64(len(body))
	if earlierBytes := pacer.pacedBytes.Add(bodyBytes) - bodyBytes; earlierBytes >= maxPendingBytes {
		pacer.pacedBytes.Add(-bodyBytes)
		return nil, fmt.Errorf("%w: %d bytes of large transactions are pending", txn.ErrOverloaded, earlierBytes)
	}
	if err := pacer.acquireWeight(ctx, weight); err != nil {
		pacer.pacedBytes.Add(-bodyBytes)
		return nil, fmt.Errorf("%w: earlier large transactions are in flight: %w", txn.ErrOverloaded, err)
	}
	return func() {
		pacer.pacedBytes.Add(-bodyBytes)
		// The delay lets slower nodes finish, and the transactions that queued behind this one commit.
		time.AfterFunc(replayTime/2, func() { pacer.inFlight.Release(weight) })
	}, nil
}

func (pacer replayPacer) acquireWeight(ctx context.Context, weight int64) error {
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

func estimateReplayTime(encoded []byte, objects *catalog.Catalog) (time.Duration, error) {
	body, err := txbody.Decode(encoded)
	readCount, writeCount := body.CountOperations()
	total := replayTimePerBodyByte*time.Duration(len(encoded)) + replayTimePerRead*time.Duration(readCount) + replayTimePerWrite*time.Duration(writeCount)
	for _, access := range body.Tables {
		if schema := objects.GetSchema(access.ID); schema != nil {
			total += replayTimePerIndexEntry * time.Duration(len(access.Writes)*len(schema.Indexes))
		}
	}
	return total, err
}
