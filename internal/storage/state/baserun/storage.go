// Package baserun writes, reads, merges and proves base runs, whose hashed format package keyrun defines.
// docs/internals/bases.md describes how they are stored.
//
// The leaves and filters of a run are in objects of the archive, which is not trusted. A node keeps the run's directory,
// against which it verifies each page and filter, in a local file.
package baserun

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/time/rate"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/internal/storage/state/witness"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/keyrun"
)

// The layout of the objects. It is not hashed, but the nodes that share or repair objects must agree on it.
const (
	// An object of leaves ends with the page that brings it to leafObjectBytes.
	leafObjectBytes = 16 << 20
	// pagesPerPack is the number of filters in one object, and in one local file.
	pagesPerPack = 512
	// The directories of a run's sections are concatenated, and cut into frames of equal length.
	directoryFrameBytes      = 1 << 20
	directoryFramesPerObject = 16
	// maxFrameBytes exceeds a page of the longest keys.
	maxFrameBytes = 4 << 20

	leafObjectKind, filterObjectKind, directoryObjectKind, sectionObjectKind = "leaves", "filters", "directory", "sections"

	outageRetryDelay = 500 * time.Millisecond
)

// Options configures a Storage.
type Options struct {
	FS vfs.FS
	// Directory holds the local files.
	Directory string
	Archive   *archive.Archive
	// Witnesses, unless nil, has leaves that Run.VerifyLeaf has accepted.
	Witnesses *witness.Cache
	// OnRead, if set, receives the duration of each read of a page that was not cached.
	OnRead func(time.Duration)
	// Fetch is optional. OnDamage receives the error that starts the repair of an object.
	Fetch    FetchFunc
	OnDamage func(error)
	// MayBeObsolete, if set, reports whether the node is so far behind that its runs may have been replaced and deleted.
	MayBeObsolete func() bool
}

// Storage is where the runs of one state are. It is safe for concurrent use.
type Storage struct {
	Options
	// background counts the loads of filters, which end with lifetime. startMutex is held while one starts.
	background  sync.WaitGroup
	lifetime    context.Context
	endLifetime context.CancelFunc
	startMutex  sync.Mutex
	loadSlots   chan struct{}
	peerReads   *rate.Limiter
	switchCount atomic.Uint64
	// objectsPerCheckpoint counts the objects of leaves. Only tests change it.
	objectsPerCheckpoint int
}

// NewStorage performs no I/O.
func NewStorage(options Options) *Storage {
	const maxFilterLoads, objectsPerCheckpoint = 4, 32
	if options.OnDamage == nil {
		options.OnDamage = func(error) {}
	}
	storage := &Storage{Options: options, loadSlots: make(chan struct{}, maxFilterLoads), peerReads: rate.NewLimiter(peerReadsPerSecond, peerReadBurst), objectsPerCheckpoint: objectsPerCheckpoint}
	storage.lifetime, storage.endLifetime = context.WithCancel(context.Background())
	return storage
}

// Close ends the background work.
func (storage *Storage) Close() {
	storage.startMutex.Lock()
	storage.endLifetime()
	storage.startMutex.Unlock()
	storage.background.Wait()
}

func (storage *Storage) startBackgroundWork(work func()) {
	storage.startMutex.Lock()
	defer storage.startMutex.Unlock()
	if storage.lifetime.Err() == nil {
		storage.background.Go(work)
	}
}

// getPath returns the path of one of a run's local files.
func (storage *Storage) getPath(span keyrun.Span, suffix string) string {
	return storage.FS.PathJoin(storage.Directory, fmt.Sprintf("%s.%s", span, suffix))
}

// RemoveFiles deletes the local files for which shouldRemove is true. It receives their span, as text.
func (storage *Storage) RemoveFiles(shouldRemove func(span string, isFilter bool) bool) error {
	names, err := storage.FS.List(storage.Directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	for _, name := range names {
		if span, suffix, _ := strings.Cut(name, "."); shouldRemove(span, strings.HasPrefix(suffix, filterObjectKind)) {
			err = errors.Join(err, storage.FS.RemoveAll(storage.FS.PathJoin(storage.Directory, name)))
		}
	}
	return err
}

// newObjectName takes the hashes that determine the object's frames. No two spans share an object, so each can be deleted by itself.
func newObjectName(kind string, span keyrun.Span, ordinal int, hashes []byte) archive.ObjectName {
	prefix := canon.AppendCount(canon.AppendUvarint(canon.AppendUvarint(nil, span.FirstBase), span.LastBase), ordinal)
	return archive.NewObjectName(kind, sha256.Sum256(append(prefix, hashes...)))
}

func newRootObjectName(kind string, run keyrun.BaseRun, ordinal int) archive.ObjectName {
	root := run.Root()
	return newObjectName(kind, run.Span, ordinal, root[:])
}

// retryDuringOutage repeats operation while the archive is unavailable, so that an outage does not restart a long merge.
func retryDuringOutage(ctx context.Context, operation func() error) error {
	for {
		if err := operation(); !errors.Is(err, archive.ErrUnavailable) {
			return err
		} else if sleepErr := notify.Sleep(ctx, outageRetryDelay); sleepErr != nil {
			return errors.Join(sleepErr, err)
		}
	}
}

func newCorruptionError(span keyrun.Span, format string, arguments ...any) error {
	return fmt.Errorf("%w: base run %s: %s", durable.ErrCorrupt, span, fmt.Sprintf(format, arguments...))
}
