package ledger

import (
	"cmp"
	"context"
	"fmt"
	"sync/atomic"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/storage/hashtree"
	"github.com/vinterhall/vinterdb/internal/storage/readthrough"
	"github.com/vinterhall/vinterdb/proof"
)

// head is the state at the end of the ledger.
type head struct {
	header     proof.Header
	history    *proof.MembershipHistory
	checkpoint *proof.Checkpoint
	// upcoming is a checkpoint that extends the ledger, during a catch-up. It is not stored.
	upcoming *proof.Checkpoint
	// committedHeight is the highest height known to be under some checkpoint.
	committedHeight proof.Height
}

// batchReader reads and proves the published batches. It has no access to the appender's state or mutexes, except through writeDeferred.
type batchReader struct {
	options   Options
	segments  *segmentReader
	index     *durable.Array
	tree      *hashtree.Tree
	cache     batchCache
	witnesses recentWitnesses

	base            atomic.Pointer[base]
	remoteRecords   readthrough.RecordCache
	fallbackRecords fallbackRecords

	// packed is nil before the first use. packedHeight is a multiple of groupLength.
	packed       atomic.Pointer[packedFiles]
	packedHeight atomic.Uint64
	// adoptedHeight is constant once the store is open.
	adoptedHeight proof.Height

	published atomic.Pointer[head]
	changes   notify.Signal

	// deferredStart is the location of the first published record that is not written, or 0. writeDeferred writes those records.
	deferredStart atomic.Uint64
	writeDeferred func() error

	damagedHeight atomic.Uint64 // the height that last failed VerifyBatch, until it is repaired or passes
	damageReports chan proof.Height

	// lifetime ends with the first I/O error, or with ErrClosed.
	lifetime    context.Context
	endLifetime context.CancelCauseFunc
}

// Err returns the error that failed the store, ErrClosed after Close, and otherwise nil.
func (ledger *batchReader) Err() error { return context.Cause(ledger.lifetime) }

// Failed returns a channel that is closed once Err is not nil.
func (ledger *batchReader) Failed() <-chan struct{} { return ledger.lifetime.Done() }

// recordFailure fails the store if err is not nil, and then returns Err.
func (ledger *batchReader) recordFailure(err error) error {
	if err == nil {
		return nil
	}
	ledger.endLifetime(fmt.Errorf("ledger %s failed: %w", ledger.options.Directory, err))
	return ledger.Err()
}

// Height returns the height of the last batch, or 0.
func (ledger *batchReader) Height() proof.Height { return ledger.published.Load().header.Height }

// LastHeader returns the header at Height, or the zero Header.
func (ledger *batchReader) LastHeader() proof.Header { return ledger.published.Load().header }

// Checkpoint returns the newest checkpoint, whose height is at most Height, or nil.
func (ledger *batchReader) Checkpoint() *proof.Checkpoint { return ledger.published.Load().checkpoint }

// NewestCheckpoint is Checkpoint, except during a catch-up, when it returns the one being approached.
func (ledger *batchReader) NewestCheckpoint() *proof.Checkpoint {
	head := ledger.published.Load()
	return cmp.Or(head.upcoming, head.checkpoint)
}

// CommittedHeight returns the highest height known to be under some checkpoint. Unlike CheckpointHeight, it survives Rewind.
func (ledger *batchReader) CommittedHeight() proof.Height {
	return ledger.published.Load().committedHeight
}

// CheckpointHeight returns the height of Checkpoint, or 0.
func (ledger *batchReader) CheckpointHeight() proof.Height {
	if checkpoint := ledger.Checkpoint(); checkpoint != nil {
		return checkpoint.Height
	}
	return 0
}

// Membership returns the history with the changes of all batches, checkpointed or not.
func (ledger *batchReader) Membership() *proof.MembershipHistory {
	return ledger.published.Load().history
}

// Changed returns a channel that is closed at the next change of Height or Checkpoint. Call it
// before reading them.
func (ledger *batchReader) Changed() <-chan struct{} { return ledger.changes.Changed() }

// WaitForHeight returns once Height is at least height, ctx ends or the store fails.
func (ledger *batchReader) WaitForHeight(ctx context.Context, height proof.Height) error {
	for ledger.Height() < height {
		changed := ledger.Changed()
		if ledger.Height() >= height {
			break
		}
		select {
		case <-changed:
		case <-ledger.Failed():
			return ledger.Err()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (ledger *batchReader) getPath(name string) string {
	return ledger.options.FS.PathJoin(ledger.options.Directory, name)
}
