// Package lsm adapts Pebble to the access pattern of the state store: rare, large, sorted and
// atomic commits, and many lookups of absent keys.
//
// Commits are ingested as sstables, so Pebble uses neither a write-ahead log nor a memtable, and the
// content is constant between two commits. That lets readers reuse iterators and remember empty key
// ranges.
package lsm

import (
	"errors"
	"fmt"
	"io/fs"
	"log/slog"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/cockroachdb/pebble/v2"
	"github.com/cockroachdb/pebble/v2/bloom"
	"github.com/cockroachdb/pebble/v2/sstable"
	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vinterhall/vinterdb/internal/storage/state/appendfile"
)

// ErrClosed is returned by reads that start after Close.
var ErrClosed = errors.New("state store is closed")

// Options configures a DB. All fields are required.
type Options struct {
	Directory string
	FS        vfs.FS
	// CacheBytes bounds the block cache, and FilterBytes the key filters of all spaces.
	CacheBytes, FilterBytes int64
	Logger                  *slog.Logger
	// OnFailure receives errors of background work. It must not block.
	OnFailure func(error)
	// CanPause, which is optional, reports whether commits, compactions and filter builds may take several times as long.
	CanPause func() bool
}

// DB is a sorted key-value store. It is safe for concurrent use.
type DB struct {
	options       Options
	pebbleOptions *pebble.Options
	pebble        *pebble.DB
	// retiredReads is the one before reads.
	reads, retiredReads atomic.Pointer[readState]

	// closeMutex is held shared while an iterator is created, which panics on a closed database.
	closeMutex        sync.RWMutex
	isClosed          atomic.Bool
	openIterators     sync.WaitGroup
	hasFailed         atomic.Bool
	overlapDepth      atomic.Int32 // As of the last commit.
	commitUrgencyBits atomic.Uint64

	commitMutex     sync.Mutex
	height          uint64 // Of the last commit. Guarded by commitMutex.
	filterWordCount int64  // Guarded by commitMutex.
	filters         SpaceMap[filterState]
	filterBuilds    sync.WaitGroup

	haltOnce  sync.Once
	halted    chan struct{} // Closed when Pebble reports a fatal error.
	haltError error
}

// Open opens or creates the database.
func Open(options Options) (*DB, error) {
	db := &DB{options: options, halted: make(chan struct{})}
	db.reads.Store(new(readState))
	db.retiredReads.Store(new(readState))
	db.pebbleOptions = db.buildPebbleOptions()
	err := db.callUnlessHalted(func() (err error) {
		db.pebble, err = pebble.Open(options.Directory, db.pebbleOptions)
		return db.classifyOpenError(err)
	})
	if err != nil {
		return nil, fmt.Errorf("open %s: %w", options.Directory, err)
	}
	return db, nil
}

// classifyOpenError reports every failure as corruption, except those of a system call or of the lock. Pebble does not mark
// a missing or truncated file, or a manifest or options file that it cannot parse.
func (db *DB) classifyOpenError(err error) error {
	if errno, isSystemError := errors.AsType[syscall.Errno](err); err == nil || isSystemError && !errors.Is(errno, fs.ErrNotExist) {
		return err
	}
	if lock, lockErr := pebble.LockDirectory(db.options.Directory, db.options.FS); lockErr != nil || lock.Close() != nil {
		return err
	}
	return fmt.Errorf("%w: %w", appendfile.ErrCorrupt, err)
}

func (db *DB) buildPebbleOptions() *pebble.Options {
	options := &pebble.Options{
		FS:        pacedFS{db.options.FS, db},
		CacheSize: db.options.CacheBytes,
		// The last format with row-oriented blocks. Columnar blocks take half as much CPU again to compact.
		FormatMajorVersion: pebble.FormatFlushableIngestExcises,
		// Level 0 is compacted after eight commits instead of two. Every node pays for each compaction,
		// and only one pays for each read. See journal/state-indexes.md.
		L0CompactionThreshold:      2 * compactedOverlapDepth,
		L0StopWritesThreshold:      2 * maxOverlapDepth,
		CompactionConcurrencyRange: func() (lower, upper int) { return 1, 2 },
		MaxOpenFiles:               chooseMaxOpenFiles(),
		DisableWAL:                 true,
		MemTableSize:               64 << 10,
		Logger:                     pebbleLogger{db},
		EventListener: &pebble.EventListener{
			BackgroundError: db.reportFailure,
			DataCorruption:  func(info pebble.DataCorruptionInfo) { db.reportFailure(info.Details) },
		},
	}
	options.Levels[0].FilterPolicy = bloom.FilterPolicy(10)
	// The last level is too large to cache its filter blocks, and each is 50 times as large as a data block.
	options.Levels[len(options.Levels)-1].FilterPolicy = pebble.NoFilterPolicy
	options.Levels[0].Compression = func() *sstable.CompressionProfile { return sstable.NoCompression }
	for level := range options.TargetFileSizes {
		// A file has one filter block, so small files keep a cache miss on a filter cheap.
		options.TargetFileSizes[level] = targetFileBytes
	}
	options.EnsureDefaults()
	return options
}

// chooseMaxOpenFiles returns a quarter of the descriptor limit. Pebble's default of 1,000 covers only
// 4 GB of indexes, and reopening a file takes several reads.
func chooseMaxOpenFiles() int {
	var limit syscall.Rlimit
	_ = syscall.Getrlimit(syscall.RLIMIT_NOFILE, &limit) // A failure leaves 0, which selects the default.
	return int(min(limit.Cur/4, 1<<15))
}

func (db *DB) reportFailure(err error) {
	if !errors.Is(err, pebble.ErrCancelledCompaction) {
		db.hasFailed.Store(true)
		db.options.OnFailure(fmt.Errorf("index %s: %w", db.options.Directory, classifyError(err)))
	}
}

func classifyError(err error) error {
	if err != nil && pebble.IsCorruptionError(err) {
		return fmt.Errorf("%w: %w", appendfile.ErrCorrupt, err)
	}
	return err
}

// callUnlessHalted runs an operation that may never return because of a fatal error.
func (db *DB) callUnlessHalted(operation func() error) error {
	result := make(chan error, 1)
	go func() { result <- operation() }()
	select {
	case err := <-result:
		return err
	case <-db.halted:
		return db.haltError
	}
}

// Close waits for the open iterators and closes the database. After closeTimeout it returns an
// error, and the database closes with its last iterator.
func (db *DB) Close() error {
	const closeTimeout = 10 * time.Second
	db.closeMutex.Lock()
	db.isClosed.Store(true)
	db.closeMutex.Unlock()
	db.ReleaseIterators()
	result := make(chan error, 1)
	go func() {
		db.openIterators.Wait()
		db.filterBuilds.Wait()
		result <- db.pebble.Close()
	}()
	select {
	case err := <-result:
		return err
	case <-db.halted:
		return db.haltError
	case <-time.After(closeTimeout):
		return fmt.Errorf("close %s: an iterator or compaction is still running after %s", db.options.Directory, closeTimeout)
	}
}

// pebbleLogger implements pebble.Logger.
type pebbleLogger struct{ db *DB }

func (logger pebbleLogger) Infof(format string, arguments ...any) {
	logger.db.options.Logger.Debug("pebble", "message", fmt.Sprintf(format, arguments...))
}

func (logger pebbleLogger) Errorf(format string, arguments ...any) {
	logger.db.options.Logger.Error("pebble", "message", fmt.Sprintf(format, arguments...))
}

// Fatalf is called when a manifest write has an unknown outcome. If it returned, Pebble would delete
// files that the manifest may reference. It blocks instead of exiting, so the node can shut down
// and report the error.
func (logger pebbleLogger) Fatalf(format string, arguments ...any) {
	db := logger.db
	db.haltOnce.Do(func() {
		db.haltError = fmt.Errorf(format, arguments...)
		db.reportFailure(db.haltError)
		close(db.halted)
	})
	select {}
}
