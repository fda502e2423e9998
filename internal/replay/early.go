package replay

import (
	"sync"
	"sync/atomic"

	"github.com/vinterhall/vinterdb/proof"
)

// maxEarlyBatchCount is how far above the store's height a batch is prepared early. A node that is further
// behind gains nothing from it.
const maxEarlyBatchCount = 8

// earlyPreparations holds batches that are prepared before they are known to be in the ledger.
type earlyPreparations struct {
	// slots is indexed by height, modulo its length.
	slots        [maxEarlyBatchCount]atomic.Pointer[earlyPreparation]
	runningCount atomic.Int32
}

type earlyPreparation struct {
	batch      *proof.Batch
	membership *proof.Membership
	prepare    func() *Prepared
}

// PrepareEarly starts Prepare in the background for a batch that will probably be replayed soon. Run uses
// the result only if its source returns the same batch and membership. It is safe for concurrent use.
func (replayer *Replayer) PrepareEarly(batch *proof.Batch, membership *proof.Membership) {
	early := &replayer.early
	if batch.Header.Height > replayer.store.Height()+maxEarlyBatchCount || early.runningCount.Load() >= maxEarlyBatchCount {
		return
	}
	prepare := sync.OnceValue(func() *Prepared { return replayer.Prepare(batch, membership) })
	early.slots[batch.Header.Height%maxEarlyBatchCount].Store(&earlyPreparation{batch, membership, prepare})
	early.runningCount.Add(1)
	go func() {
		defer early.runningCount.Add(-1)
		prepare()
	}()
}

// takePrepared waits for the early preparation of batch, or returns nil if there is none.
func (early *earlyPreparations) takePrepared(batch *proof.Batch, membership *proof.Membership) *Prepared {
	slot := &early.slots[batch.Header.Height%maxEarlyBatchCount]
	started := slot.Load()
	if started == nil || started.batch != batch || started.membership != membership {
		return nil
	}
	slot.CompareAndSwap(started, nil)
	prepared := started.prepare()
	prepared.isEarly = true
	return prepared
}
