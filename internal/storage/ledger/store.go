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

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vinterhall/vinterdb/internal/storage/archive"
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

// Store is a node's copy of the ledger. It is safe for concurrent use, except that a read above the
// checkpoint must not overlap TruncateAfter. Returned values are shared and must not be modified.
//
// The first failed write or sync fails the store for good, because the file's content is then unknown.
//
// Its own methods prune, seal, pack and repair. They use those of the appender, which use those of the batchReader.
type Store struct {
	appender
	background sync.WaitGroup
	// packMutex precedes the appender's mutexes in the lock order.
	packMutex sync.Mutex
	// isClosed is guarded by syncPointMutex.
	isClosed bool
}

// Open opens or creates a store. It discards a torn tail, and reports damage to synced data as
// durable.ErrCorrupt. Everything that it recovers is durable on return.
func Open(options Options) (*Store, error) {
	options.SegmentBytes = min(cmp.Or(options.SegmentBytes, defaultSegmentBytes), maxSegmentBytes)
	store := &Store{appender: appender{
		batchReader: batchReader{
			options:       options,
			segments:      newSegmentReader(options),
			cache:         batchCache{maxBytes: cmp.Or(options.CacheBytes, defaultCacheBytes)},
			damageReports: make(chan proof.Height, 1),
		},
		syncPointRequests: make(chan struct{}, 1),
	}}
	store.writeDeferred = func() error { return store.writeRecords(store.flushBuffer) }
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
