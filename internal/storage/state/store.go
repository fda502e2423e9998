// Package state stores the result of replaying the ledger: every version of every row, the Merkle
// trees over them, the indexes, and each height's outcomes and digest. docs/internals/storage.md describes the
// layout.
//
// One Writer at a time applies a batch in memory, while later ones may already queue their writes.
// Readers never block it and pin nothing: a Snapshot is only a set of version counts, and a read steps
// back from the newest version until it is below the count. Background sync points make the state
// durable; after a crash the store opens at the last one and the caller replays the ledger from there.
package state

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/base/recent"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/internal/storage/readthrough"
	"github.com/vinterhall/vinterdb/internal/storage/state/appendfile"
	"github.com/vinterhall/vinterdb/internal/storage/state/baserun"
	"github.com/vinterhall/vinterdb/internal/storage/state/bitmap"
	"github.com/vinterhall/vinterdb/internal/storage/state/lsm"
	"github.com/vinterhall/vinterdb/internal/storage/state/recordlog"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

var (
	// ErrCorrupt is wrapped by errors that report damaged stored data, which is never returned as a result.
	ErrCorrupt = appendfile.ErrCorrupt
	// ErrClosed is returned after Close.
	ErrClosed = lsm.ErrClosed
	// ErrHeightNotApplied is wrapped by errors about a height above Store.Height.
	ErrHeightNotApplied = errors.New("height is not applied yet")
)

const (
	defaultCacheBytes   = 256 << 20
	defaultSyncInterval = 15 * time.Second
	minDefaultSyncBytes = 8 << 20
	maxDefaultSyncBytes = 192 << 20
	// maxSyncBytes keeps an index buffer below the 2^32 versions that an overlay.HintTable can hold.
	maxSyncBytes          = 4 << 30
	minSyncPointsPerLimit = 16
)

// Options configures a Store. Only Directory is required. No option affects a result or a digest.
type Options struct {
	Directory string
	FS        vfs.FS
	Logger    *slog.Logger
	// CacheBytes bounds the caches of rows, index blocks, hints, key filters and bitmaps together. They grow on demand.
	CacheBytes int64
	// A sync point starts when SyncBytes of versions and index entries have accumulated, and after
	// every SyncInterval with a change. Together they bound the replay after a crash.
	SyncBytes    int64
	SyncInterval time.Duration
	// BeforeSync is called before height becomes durable. It must make the ledger durable up to that
	// height, so that the state is never ahead of the ledger after a crash.
	BeforeSync func(height proof.Height) error
	// ImportsWithoutSecondaryIndexes is for a store that is only ever imported into and exported from.
	ImportsWithoutSecondaryIndexes bool
	// ChunkBytes, unless 0, allows Prune or Seal. It is the size of the files into which the logs are divided.
	ChunkBytes uint64
	// Archive holds the versions that Seal has moved.
	Archive *archive.Archive
	// MaxLocalBytes, unless 0, lets Offload and Evict move live versions to Archive too. It sets the size of its objects.
	MaxLocalBytes uint64
	// BaseRunRole needs Archive before the first call that builds or adopts a run.
	BaseRunRole BaseRunRole
	// GetBatchAge, if set, returns the time since the batch at a height was ordered, or 0 if that is unknown.
	GetBatchAge func(proof.Height) time.Duration
	// FetchRunFrames, if set, reaches ExportRunFrames at other parties. OnRunDamage receives the cause of each repair that needs it.
	FetchRunFrames baserun.FetchFunc
	OnRunDamage    func(error)
	// History reaches Store.ServeHistory of a store that is not pruned.
	History readthrough.Source
}

func (options *Options) applyDefaults() {
	options.FS = cmp.Or(options.FS, vfs.Default)
	options.Logger = cmp.Or(options.Logger, slog.New(slog.DiscardHandler))
	options.CacheBytes = cmp.Or(options.CacheBytes, defaultCacheBytes)
	options.SyncBytes = cmp.Or(options.SyncBytes, min(max(options.CacheBytes/2, minDefaultSyncBytes), maxDefaultSyncBytes))
	options.SyncBytes = min(options.SyncBytes, maxSyncBytes, int64(cmp.Or(options.MaxLocalBytes/minSyncPointsPerLimit, maxSyncBytes)))
	options.SyncInterval = cmp.Or(options.SyncInterval, defaultSyncInterval)
}

// Store is the state of one node. It is safe for concurrent use.
//
// Byte slices returned by reads are immutable and stay valid. Each may alias a 4 KiB cache block, so
// a caller that retains many of them should copy them.
type Store struct {
	options    Options
	disk       diskMonitor
	files      *appendfile.Directory
	lsm        *lsm.DB
	bitmapPool *bitmap.Pool
	hints      hintCache
	scans      lsm.SpaceMap[scanHistory]
	// prefetchSlots has an element for each disk read that a Prefetcher is making, and scanSlots for each one ahead of a scan.
	prefetchSlots, scanSlots chan struct{}
	results                  *recordlog.Log
	catalogs                 catalogCache
	pastKeys                 pastKeyCache
	damage                   chan *DamageError

	snapshot atomic.Pointer[Snapshot]
	layers   atomic.Pointer[indexLayers]
	base     atomic.Pointer[basePoint]
	// format is constant once the store is open.
	format     storeFormat
	boundaries boundaryTracker
	baseRuns   BaseRuns
	witnesses  witnessState

	pruneMutex          notify.Mutex // Serializes pruning and repairs, which wait for peers. It is taken before syncMutex.
	planMutex           sync.Mutex   // Held during the export of a join plan, which can take as much memory as a table's bitmap.
	offloader           offloader
	remoteRecords       readthrough.RecordCache
	fallbackRecords     recent.Cache[SealedRecord]
	checkedResultGroups recent.Cache[uint64]
	fallbackSource      atomic.Pointer[func(SealedRecord) bool]

	// batchMutex is held from Begin to Seal, Commit or Abort. It guards the next three fields.
	batchMutex                 sync.Mutex
	tables                     map[table.ID]*tableStore
	sealedBuffers, idleBuffers []*batchBuffers

	// writeMutex is held by a Writer from its first change of a log or index to its end, and while a sync
	// point captures the state. It guards the fields below.
	writeMutex    sync.Mutex
	digestTree    digestTree
	unsyncedBytes int64
	captured      chan struct{} // Closed and replaced whenever a sync point captures the state.

	syncMutex    sync.Mutex // Serializes sync points.
	syncedHeight atomic.Uint64
	// syncWaiterCount counts the calls of SuspendPacing. isSyncLate is set once the next sync point is half due.
	syncWaiterCount atomic.Int32
	isSyncLate      atomic.Bool
	syncRequests    chan struct{}
	flushQueue      chan logExtent

	failOnce   sync.Once
	failed     chan struct{}
	failure    error
	closeOnce  sync.Once
	closing    chan struct{}
	background sync.WaitGroup
}

// Open opens the store at its last sync point, or creates it at height 0. Its duration depends on
// the number of tables and index files, not on the length of the history. The first Open of a pruned store also reads its secondary indexes.
func Open(options Options) (*Store, error) {
	options.applyDefaults()
	store := &Store{
		options:       options,
		bitmapPool:    bitmap.NewPool(options.CacheBytes / 8),
		hints:         newHintCache(options.CacheBytes / 128),
		prefetchSlots: make(chan struct{}, maxPrefetchReads),
		scanSlots:     make(chan struct{}, maxScanReads),
		tables:        map[table.ID]*tableStore{},
		damage:        make(chan *DamageError, 1),
		captured:      make(chan struct{}),
		syncRequests:  make(chan struct{}, 1),
		flushQueue:    make(chan logExtent, 16),
		failed:        make(chan struct{}),
		closing:       make(chan struct{}),
	}
	store.disk.FS, store.options.FS = options.FS, &store.disk
	if err := store.openFiles(); err != nil {
		return nil, fmt.Errorf("open state %s: %w", options.Directory, err)
	}
	store.background.Go(store.runSyncLoop)
	store.background.Go(store.runFlushLoop)
	return store, nil
}

func (store *Store) getLogDirectory() string {
	return store.options.FS.PathJoin(store.options.Directory, "logs")
}

func (store *Store) openFiles() (err error) {
	options := &store.options
	if err := durable.MakeDirectory(options.FS, store.getLogDirectory()); err != nil {
		return err
	}
	store.files = appendfile.NewDirectory(options.FS, store.getLogDirectory(), options.CacheBytes/4)
	store.files.Archive = options.Archive
	if err := store.files.LoadChunks(); err != nil {
		return err
	}
	store.lsm, err = lsm.OpenMigrated(lsm.Options{
		Directory: options.FS.PathJoin(options.Directory, "runs"), FS: options.FS,
		CacheBytes: options.CacheBytes * 47 / 128, FilterBytes: options.CacheBytes / 4, Logger: options.Logger, OnFailure: store.setFailure,
		CanPause: store.canPauseDiskWork, HasPointLookups: hasPointLookups,
		MovesToBase: store.boundaries.movesToBase, SeparatesBases: options.BaseRunRole == BuildsBaseRuns,
	}, options.FS.PathJoin(options.Directory, "index"), convertPebbleValue)
	if err != nil {
		return err
	}
	if err = store.loadSyncPoint(); err == nil {
		err = store.checkIndexCountsOnce()
	}
	if err != nil {
		store.files.Close()
		return errors.Join(err, store.lsm.Close())
	}
	return nil
}

// Close writes a sync point, unless the store has failed, and releases all resources. It waits for
// the Writer and for every Iterator and Bitmap. Only the first call has an effect.
func (store *Store) Close() (err error) {
	store.closeOnce.Do(func() {
		close(store.closing)
		store.baseRuns.storage.Close()
		store.background.Wait()
		if writer, err := store.Begin(); err == nil { // Waits for the open Writers.
			_ = writer.WaitForPrevious() // Sync repeats the error.
			writer.Abort(ErrClosed)
		}
		err = store.Sync()
		store.setFailure(ErrClosed)
		store.syncMutex.Lock()
		defer store.syncMutex.Unlock()
		store.files.Close()
		err = errors.Join(err, store.lsm.Close())
	})
	return err
}

func (store *Store) setFailure(err error) {
	store.failOnce.Do(func() {
		store.failure = err
		close(store.failed)
	})
}

// Failed is closed when the store accepts no more batches, because of an error or Close.
func (store *Store) Failed() <-chan struct{} { return store.failed }

// Err returns the reason that Failed is closed, or nil.
func (store *Store) Err() error {
	select {
	case <-store.failed:
		return store.failure
	default:
		return nil
	}
}

// Height returns the newest applied height.
func (store *Store) Height() proof.Height { return store.Snapshot().height }

// SyncedHeight returns the height at which the store would open after a crash.
func (store *Store) SyncedHeight() proof.Height { return proof.Height(store.syncedHeight.Load()) }

// WaitForHeight returns nil once height is applied.
func (store *Store) WaitForHeight(ctx context.Context, height proof.Height) error {
	for snapshot := store.Snapshot(); snapshot.height < height; snapshot = store.Snapshot() {
		select {
		case <-snapshot.superseded:
		case <-store.failed:
			return store.failure
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	return nil
}
