// Package ledger stores the batches of a node, the log tree over their headers and the newest checkpoint.
//
// Segment files are the only write-ahead log: they are append-only, and Sync flushes nothing else.
// The index and the tree are derived from them and synced at sync points, from the last of which
// Open scans forward. docs/internals/ledger-storage.md specifies the files.
package ledger

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/internal/storage/hashtree"
	"github.com/vinterhall/vinterdb/internal/storage/readthrough"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	defaultSegmentBytes = 64 << 20
	maxSegmentBytes     = 1 << 30
	defaultCacheBytes   = 8 << 20
)

var (
	// ErrNotFound means that the ledger has not reached the requested height or position.
	ErrNotFound = errors.New("not in the ledger")
	// ErrClosed is returned by operations on a closed Store.
	ErrClosed = errors.New("ledger is closed")
)

// Options configures Open.
type Options struct {
	FS        vfs.FS
	Directory string
	// Archive holds the segments that SealBefore has sealed.
	Archive *archive.Archive
	// ArchiveDirectory, if set, holds the segments that an earlier release has moved there, uncompressed.
	ArchiveDirectory string
	Genesis          *proof.Genesis
	// SegmentBytes is the size at which a segment ends. It bounds the scan in Open. Default: 64 MiB.
	SegmentBytes int64
	// CacheBytes bounds the encoded size of the recent batches that stay decoded. Default: 8 MiB.
	CacheBytes int64
	// SyncsEachBatch says that Sync follows nearly every Append. Small batches then overwrite zeros that were
	// written ahead, because a sync takes longer if the file has grown.
	SyncsEachBatch bool
	// DefersSmallWrites keeps small records in memory until Sync, for at most maxWriteDelay, so that readers get
	// them without waiting for a system call. A process crash can then lose them, as a power loss always can.
	DefersSmallWrites bool
	// IsPrunable allows Prune. The index and the tree are then divided into several files.
	IsPrunable bool
	// History reaches Store.ServeHistory of a store that is not pruned.
	History readthrough.Source
}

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

// Store is a node's copy of the ledger. It is safe for concurrent use, except that a read above the
// checkpoint must not overlap TruncateAfter. Returned values are shared and must not be modified.
//
// The first failed write or sync fails the store for good, because the file's content is then unknown.
type Store struct {
	options   Options
	segments  *segmentReader
	index     *durable.Array
	tree      *hashtree.Tree
	syncMark  vfs.File
	cache     batchCache
	witnesses recentWitnesses

	base atomic.Pointer[base]
	// needsNewReader selects prunableSyncPointFormat.
	needsNewReader atomic.Bool
	remoteRecords  readthrough.RecordCache
	substitutes    substitutes

	// packed is nil before the first use. packedHeight is a multiple of groupLength.
	packed       atomic.Pointer[packedFiles]
	packedHeight atomic.Uint64
	// adoptedHeight is constant once the store is open.
	adoptedHeight proof.Height

	published     atomic.Pointer[head]
	syncedHeight  atomic.Uint64
	deferredStart atomic.Uint64 // the location of the first published record that is not written, or 0
	damagedHeight atomic.Uint64 // the height that last failed VerifyBatch, until it is repaired or passes
	damageReports chan proof.Height
	changes       notify.Signal

	// lifetime ends with the first I/O error, or with ErrClosed.
	lifetime          context.Context
	endLifetime       context.CancelCauseFunc
	syncPointRequests chan struct{}
	background        sync.WaitGroup

	// Lock order: packMutex, syncPointMutex, syncMutex, writeMutex.
	packMutex      sync.Mutex
	syncPointMutex sync.Mutex
	isClosed       bool

	syncMutex sync.Mutex
	syncedEnd location

	writeMutex       sync.Mutex
	staged           head
	buffer           []byte   // staged records, which follow end
	end              location // of the written records
	zeroFilledEnd    location // of the zeros that follow end, if it is greater
	isLastBatchSmall bool
	isFlushScheduled bool
	activeSegment    vfs.File
	unsyncedSegments []vfs.File // ended since the last Sync
	// syncableHeight is the height that the Sync in progress makes durable.
	syncableHeight proof.Height
}

// Open opens or creates a store. It discards a torn tail, and reports damage to synced data as
// durable.ErrCorrupt. Everything that it recovers is durable on return.
func Open(options Options) (*Store, error) {
	options.SegmentBytes = min(cmp.Or(options.SegmentBytes, defaultSegmentBytes), maxSegmentBytes)
	store := &Store{
		options:           options,
		segments:          newSegmentReader(options),
		cache:             batchCache{maxBytes: cmp.Or(options.CacheBytes, defaultCacheBytes)},
		damageReports:     make(chan proof.Height, 1),
		syncPointRequests: make(chan struct{}, 1),
	}
	store.lifetime, store.endLifetime = context.WithCancelCause(context.Background())
	if err := store.recoverFiles(); err != nil {
		return nil, errors.Join(fmt.Errorf("open ledger %s: %w", options.Directory, err), store.closeFiles())
	}
	store.background.Go(store.serveSyncPointRequests)
	return store, nil
}

// Close writes a sync point, unless the store has failed, and releases the files.
func (store *Store) Close() error {
	var err error
	if store.Err() == nil {
		err = store.writeSyncPoint()
	}
	store.endLifetime(ErrClosed)
	store.background.Wait()
	return errors.Join(err, store.closeFiles())
}

func (store *Store) closeFiles() error {
	for _, mutex := range []*sync.Mutex{&store.syncPointMutex, &store.syncMutex, &store.writeMutex} {
		mutex.Lock()
		defer mutex.Unlock()
	}
	if store.isClosed {
		return nil
	}
	store.isClosed = true
	err := store.segments.close()
	for _, file := range append(store.unsyncedSegments, store.activeSegment, store.syncMark) {
		if file != nil {
			err = errors.Join(err, file.Close())
		}
	}
	if store.index != nil {
		err = errors.Join(err, store.index.Close())
	}
	if files := store.packed.Load(); files != nil {
		err = errors.Join(err, files.index.close(), files.tree.Close())
	}
	if store.tree != nil {
		err = errors.Join(err, store.tree.Close())
	}
	return err
}

// Err returns the error that failed the store, ErrClosed after Close, and otherwise nil.
func (store *Store) Err() error { return context.Cause(store.lifetime) }

// Failed returns a channel that is closed once Err is not nil.
func (store *Store) Failed() <-chan struct{} { return store.lifetime.Done() }

// recordFailure fails the store if err is not nil, and then returns Err.
func (store *Store) recordFailure(err error) error {
	if err == nil {
		return nil
	}
	store.endLifetime(fmt.Errorf("ledger %s failed: %w", store.options.Directory, err))
	return store.Err()
}

// Height returns the height of the last batch, or 0.
func (store *Store) Height() proof.Height { return store.published.Load().header.Height }

// SyncedHeight returns the height up to which the batches are durable.
func (store *Store) SyncedHeight() proof.Height { return proof.Height(store.syncedHeight.Load()) }

// LastHeader returns the header at Height, or the zero Header.
func (store *Store) LastHeader() proof.Header { return store.published.Load().header }

// Checkpoint returns the newest checkpoint, whose height is at most Height, or nil.
func (store *Store) Checkpoint() *proof.Checkpoint { return store.published.Load().checkpoint }

// NewestCheckpoint is Checkpoint, except during a catch-up, when it returns the one being approached.
func (store *Store) NewestCheckpoint() *proof.Checkpoint {
	head := store.published.Load()
	return cmp.Or(head.upcoming, head.checkpoint)
}

// CommittedHeight returns the highest height known to be under some checkpoint. Unlike CheckpointHeight, it survives Rewind.
func (store *Store) CommittedHeight() proof.Height { return store.published.Load().committedHeight }

// CheckpointHeight returns the height of Checkpoint, or 0.
func (store *Store) CheckpointHeight() proof.Height {
	if checkpoint := store.Checkpoint(); checkpoint != nil {
		return checkpoint.Height
	}
	return 0
}

// Membership returns the history with the changes of all batches, checkpointed or not.
func (store *Store) Membership() *proof.MembershipHistory { return store.published.Load().history }

// Changed returns a channel that is closed at the next change of Height or Checkpoint. Call it
// before reading them.
func (store *Store) Changed() <-chan struct{} { return store.changes.Changed() }

// WaitForHeight returns once Height is at least height, ctx ends or the store fails.
func (store *Store) WaitForHeight(ctx context.Context, height proof.Height) error {
	for store.Height() < height {
		changed := store.Changed()
		if store.Height() >= height {
			break
		}
		select {
		case <-changed:
		case <-store.Failed():
			return store.Err()
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}

func (store *Store) getPath(name string) string {
	return store.options.FS.PathJoin(store.options.Directory, name)
}
