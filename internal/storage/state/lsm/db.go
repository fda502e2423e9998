// Package lsm is a log-structured merge tree for the access pattern of the state store: rare, large, sorted and
// atomic commits, and many lookups of absent keys. docs/internals/indexes.md describes it.
//
// Each key space is a list of sorted runs. A commit adds one run to each space that it changes, and background merges
// keep the lists short. The content is constant between two commits, so readers remember empty key ranges.
package lsm

import (
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/storage/state/appendfile"
	"github.com/vinterhall/vinterdb/internal/storage/state/sortedrun"
)

// ErrClosed is returned by reads that start after Close.
var ErrClosed = errors.New("state store is closed")

// Options configures a DB.
type Options struct {
	Directory string
	FS        vfs.FS
	// CacheBytes bounds the block cache, and FilterBytes the key filters of all spaces.
	CacheBytes, FilterBytes int64
	Logger                  *slog.Logger
	// OnFailure receives errors of background work, and damage that a read finds. It must not block.
	OnFailure func(error)
	// CanPause, which is optional, reports whether commits, merges and filter builds may take several times as long.
	CanPause func() bool
	// HasPointLookups, which is optional, selects the spaces whose runs get a filter for each leaf.
	HasPointLookups func(Space) bool
	// MovesToBase, which is optional, selects the spaces whose local runs are replaced by base runs.
	MovesToBase func(Space) bool
	// SeparatesBases keeps merges within one base even if many are waiting.
	SeparatesBases bool
}

// DB is a sorted key-value store. It is safe for concurrent use.
type DB struct {
	options Options
	lock    io.Closer
	cache   *sortedrun.Cache
	// current is nil after Close.
	current        atomic.Pointer[view]
	base           atomic.Pointer[map[Space]*baseSpace] // nil without base runs.
	currentBase    atomic.Uint64
	lastFileNumber atomic.Uint64
	openFiles      sync.WaitGroup

	// viewMutex serializes the changes of current and of the manifest, and guards the next two fields.
	viewMutex sync.Mutex
	// manifestErr is set once a write of the manifest has had an unknown outcome.
	manifestErr error
	merges      mergeSchedule

	// closeMutex is held shared while background work starts.
	closeMutex        sync.RWMutex
	isClosed          atomic.Bool
	background        sync.WaitGroup
	lifetime          context.Context
	endLifetime       context.CancelFunc
	commitUrgencyBits atomic.Uint64

	commitMutex     sync.Mutex
	height          uint64 // Of the last commit. Guarded by commitMutex.
	filterWordCount int64  // Guarded by commitMutex.
	filters         SpaceMap[filterState]
}

// Open opens or creates the database.
func Open(options Options) (_ *DB, err error) {
	db := &DB{options: options, cache: sortedrun.NewCache(options.CacheBytes)}
	db.lifetime, db.endLifetime = context.WithCancel(context.Background())
	if err = durable.MakeDirectory(options.FS, options.Directory); err == nil {
		db.lock, err = options.FS.Lock(db.getPath(lockName))
	}
	if err == nil {
		if err = db.loadManifest(); err != nil {
			err = errors.Join(err, db.lock.Close())
		}
	}
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", options.Directory, ClassifyError(err))
	}
	return db, nil
}

// ClassifyError makes damage that of the state store.
func ClassifyError(err error) error {
	if errors.Is(err, durable.ErrCorrupt) && !errors.Is(err, appendfile.ErrCorrupt) {
		return fmt.Errorf("%w: %w", appendfile.ErrCorrupt, err)
	}
	return err
}

func (db *DB) getPath(name string) string { return db.options.FS.PathJoin(db.options.Directory, name) }

// startBackgroundWork does nothing after Close.
func (db *DB) startBackgroundWork(work func() error) (isStarted bool) {
	db.closeMutex.RLock()
	defer db.closeMutex.RUnlock()
	if db.isClosed.Load() {
		return false
	}
	db.background.Go(func() {
		if err := work(); err != nil && !errors.Is(err, ErrClosed) {
			db.reportFailure(err)
		}
	})
	return true
}

func (db *DB) reportFailure(err error) {
	db.options.OnFailure(fmt.Errorf("index %s: %w", db.options.Directory, ClassifyError(err)))
}

// reportDamage returns the error of a read, and reports it if it is damage.
func (db *DB) reportDamage(err error) error {
	if errors.Is(err, durable.ErrCorrupt) {
		db.reportFailure(err)
	}
	return ClassifyError(err)
}

// Close abandons the running merges, waits for the open iterators and closes the database. After closeTimeout it
// returns an error, and the database closes with its last iterator.
func (db *DB) Close() error {
	const closeTimeout = 10 * time.Second
	db.closeMutex.Lock()
	db.isClosed.Store(true)
	db.closeMutex.Unlock()
	db.endLifetime()
	result := make(chan error, 1)
	go func() {
		db.background.Wait()
		db.viewMutex.Lock()
		last := db.current.Swap(nil)
		db.viewMutex.Unlock()
		last.release()
		db.openFiles.Wait()
		result <- db.lock.Close()
	}()
	select {
	case err := <-result:
		return err
	case <-time.After(closeTimeout):
		return fmt.Errorf("close %s: an iterator or merge is still running after %s", db.options.Directory, closeTimeout)
	}
}
