// Package archive keeps immutable objects in a directory or an S3 bucket, and reads their frames. It trusts no stored byte.
//
// An Object is named after a hash that determines its content, and its owner verifies each frame, so the nodes of a party
// share it. A sealed File stands for a file of one node: sealing PATH writes an object of Zstandard frames, and the stub PATH.sealed
// with the size and hash of each. That object starts in a local directory. Upload moves it on, so a remote archive that
// is slow or down costs only local space.
package archive

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"github.com/cockroachdb/pebble/v2/vfs"
	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/base/notify"
)

// ErrUnavailable is wrapped by the error of a read or upload during an outage of the archive. A missing or altered
// object is durable.ErrCorrupt instead.
var ErrUnavailable = errors.New("the archive is unavailable")

const (
	objectSuffix = ".zst"
	// The remote archive has an object of this name. It tells a lost object from a wrong or unmounted location. The local
	// file of this name holds the URL that has received it.
	markerName    = "vinterdb-archive"
	markerContent = "Sealed VinterDB history. Do not change or delete these objects.\n"

	defaultCacheBytes   = 64 << 20
	minSealedCacheBytes = 64 << 20
	// indexCacheBytes holds the indexes of 130 million frames. Two billion rows and their index entries have about 100 million.
	indexCacheBytes = 512 << 20
	maxPrefetches   = 32
)

// objectStore is a flat set of immutable objects.
type objectStore interface {
	// putObject returns once the object is durable.
	putObject(ctx context.Context, name string, content *io.SectionReader) error
	// readRange returns fewer than length bytes if the object ends before. The error wraps fs.ErrNotExist if it is missing.
	readRange(ctx context.Context, name string, offset int64, length int) ([]byte, error)
	// removeObject succeeds if the object is missing.
	removeObject(ctx context.Context, name string) error
	listObjects(ctx context.Context, namePrefix string) ([]string, error)
}

// Options configures New.
type Options struct {
	FS vfs.FS
	// Directory holds the objects until they are uploaded, or for good if URL is empty.
	Directory string
	// URL is file:///PATH or s3://BUCKET/PREFIX, optionally with the parameters endpoint and region.
	URL string
	// CacheBytes bounds the cached frames. It grows on demand, and the default is 64 MiB.
	CacheBytes int64
	// GetUrgency, if set, returns a value from 0 to 1 that grows as the local disk fills.
	GetUrgency func() float64
}

// Archive is safe for concurrent use.
type Archive struct {
	options Options
	local   directoryStore
	remote  objectStore   // nil without a URL.
	direct  *directReader // nil unless remote has one.
	// frames has verified content, and indexes has the frameIndex of an object under index 0.
	frames, indexes *byteCache
	sealedFrames    *byteCache

	lifetime    context.Context
	endLifetime context.CancelFunc
	// sealMutex is held shared while an object has no stub yet.
	sealMutex   sync.RWMutex
	isFailing   atomic.Bool
	readFailure atomic.Pointer[readFailure]
	upstream    atomic.Pointer[Upstream]
	pending     atomic.Pointer[pendingList]
	readCount   atomic.Uint64
	silence     silenceMonitor
	// hasOnlyRemoteFrames is set once Upload has found no local Object. With a URL, none is written.
	hasOnlyRemoteFrames atomic.Bool
	// markerMutex serializes prepareRemote.
	markerMutex notify.Mutex
	compression compressionMeter

	readSlots, prefetchSlots, uploadSlots chan struct{}
}

// New performs no I/O.
func New(options Options) (*Archive, error) {
	archive := &Archive{
		options: options, local: directoryStore{options.FS, options.Directory},
		frames: newByteCache(cmp.Or(options.CacheBytes, defaultCacheBytes)), indexes: newByteCache(indexCacheBytes), sealedFrames: newByteCache(max(minSealedCacheBytes, options.CacheBytes/2)),
		readSlots: make(chan struct{}, maxRemoteReads), prefetchSlots: make(chan struct{}, maxPrefetches), uploadSlots: make(chan struct{}, maxUploads),
	}
	if options.URL != "" {
		remote, err := newRemoteStore(options.FS, options.URL)
		if err != nil {
			return nil, err
		}
		archive.remote = remote
		if store, isS3 := remote.(s3Store); isS3 {
			archive.direct = store.direct
		}
	}
	archive.lifetime, archive.endLifetime = context.WithCancel(context.Background())
	return archive, nil
}

// Close ends the requests to the remote archive.
func (archive *Archive) Close() {
	if archive.endLifetime(); archive.direct != nil {
		archive.direct.close()
	}
}

// CountReads returns the number of reads from the remote archive so far.
func (archive *Archive) CountReads() uint64 { return archive.readCount.Load() }

// ClearCache makes the next reads fetch their frames again.
func (archive *Archive) ClearCache() {
	archive.frames.clear()
	archive.indexes.clear()
	archive.ClearSealedCache()
}

// ClearSealedCache is ClearCache for sealed files alone.
func (archive *Archive) ClearSealedCache() { archive.sealedFrames.clear() }

// IsRemote reports whether Options.URL is set.
func (archive *Archive) IsRemote() bool { return archive.remote != nil }

// GetUrgency is a pacing.Pacer's function of that name for work that frees the local disk.
func (archive *Archive) GetUrgency() float64 {
	if archive.options.GetUrgency == nil {
		return 0
	}
	return archive.options.GetUrgency()
}

// WaitForRetry pauses before the next attempt after ErrUnavailable. It returns false after Close.
func (archive *Archive) WaitForRetry() (canRetry bool) {
	return notify.Sleep(archive.lifetime, probeInterval) == nil
}

// IsFailing reports whether the last Upload failed.
func (archive *Archive) IsFailing() bool { return archive.isFailing.Load() }

func newUnavailableError(cause error) error {
	return fmt.Errorf("%w: %s", ErrUnavailable, cause.Error())
}

func (archive *Archive) readMarkedURL() string {
	content, _ := durable.ReadFile(archive.options.FS, archive.local.getPath(markerName))
	return string(content)
}

// checkMarker also fails if the URL is another name for the local directory, whose marker has other content.
func (archive *Archive) checkMarker(ctx context.Context) error {
	content, err := archive.readWithTimeout(ctx, markerName, 0, len(markerContent))
	if err != nil {
		return newUnavailableError(fmt.Errorf("read %s in %s: %w", markerName, archive.options.URL, err))
	}
	if string(content) != markerContent {
		return newUnavailableError(fmt.Errorf("%s in %s has unexpected content", markerName, archive.options.URL))
	}
	return nil
}

// prepareRemote writes the marker only at the first URL. A later one must have received it with the moved objects.
func (archive *Archive) prepareRemote(ctx context.Context) error {
	putMarker := func(store objectStore, content string) error {
		return store.putObject(ctx, markerName, io.NewSectionReader(strings.NewReader(content), 0, int64(len(content))))
	}
	archive.markerMutex.Lock()
	defer archive.markerMutex.Unlock()
	markedURL := archive.readMarkedURL()
	if markedURL == "" {
		if err := putMarker(archive.remote, markerContent); err != nil {
			return newUnavailableError(err)
		}
	}
	if markedURL != archive.options.URL {
		if err := archive.checkMarker(ctx); err != nil {
			return fmt.Errorf("%w; mount or copy the moved archive, or delete %s to start an empty one", err, archive.local.getPath(markerName))
		}
		if err := putMarker(archive.local, archive.options.URL); err != nil {
			return err
		}
	}
	return archive.checkMarker(ctx)
}

func (archive *Archive) listLocalObjects(suffixes ...string) (objects []string, _ error) {
	names, err := archive.options.FS.List(archive.options.Directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	for _, name := range names {
		if slices.Contains(suffixes, path.Ext(name)) {
			objects = append(objects, name)
		}
	}
	return objects, err
}

// Upload moves the local objects to the remote archive, if there is one. It also checks that the archive answers, and
// repeats the last failed read. Calls must not overlap each other or RemoveUnusedObjects.
func (archive *Archive) Upload(ctx context.Context) (err error) {
	if archive.remote == nil {
		return nil
	}
	defer func() { archive.isFailing.Store(err != nil) }()
	if err := archive.prepareRemote(ctx); err != nil {
		return err
	}
	readErr := archive.repeatFailedRead(ctx)
	names, err := archive.listLocalObjects(objectSuffix, framedSuffix)
	archive.hasOnlyRemoteFrames.Store(err == nil && !slices.ContainsFunc(names, isFramedObject))
	uploads, ctx := errgroup.WithContext(ctx)
	uploads.SetLimit(maxUploads / 2)
	for ; len(names) > 0 && ctx.Err() == nil; names = names[1:] {
		name := names[0]
		uploads.Go(func() error { return cmp.Or(ctx.Err(), archive.uploadObject(ctx, name)) })
	}
	return errors.Join(readErr, err, uploads.Wait())
}

// WaitForUploads returns once Upload has moved the objects that are local now.
func (archive *Archive) WaitForUploads(ctx context.Context) error {
	names, err := archive.listLocalObjects(objectSuffix, framedSuffix)
	for len(names) > 0 && err == nil {
		if _, err = archive.options.FS.Stat(archive.local.getPath(names[0])); err == nil {
			err = notify.Sleep(ctx, probeInterval)
		} else if errors.Is(err, fs.ErrNotExist) {
			names, err = names[1:], nil
		}
	}
	return err
}

func (archive *Archive) uploadObject(ctx context.Context, name string) error {
	file, err := archive.options.FS.Open(archive.local.getPath(name))
	if errors.Is(err, fs.ErrNotExist) { // RemoveObject or PutObject has deleted it.
		return nil
	} else if err != nil {
		return err
	}
	defer file.Close()
	info, err := file.Stat()
	if err != nil {
		return err
	}
	return archive.moveToRemote(ctx, name, io.NewSectionReader(file, 0, info.Size()))
}

// moveToRemote uploads content, and then deletes the local object of that name.
func (archive *Archive) moveToRemote(ctx context.Context, name string, content *io.SectionReader) error {
	if err := archive.remote.putObject(ctx, name, content); err != nil {
		return newUnavailableError(fmt.Errorf("upload %s: %w", name, err))
	}
	// After an unmount, the object has gone to the mount point.
	if err := archive.checkMarker(ctx); err != nil {
		return err
	}
	return archive.local.removeObject(ctx, name)
}

// RemoveUnusedObjects deletes the local objects of sealed files that no stub under root names. It deletes no remote object.
func (archive *Archive) RemoveUnusedObjects(root string) error {
	archive.sealMutex.Lock()
	defer archive.sealMutex.Unlock()
	names, err := archive.listLocalObjects(objectSuffix)
	if len(names) == 0 {
		return err
	}
	isUsed := map[string]bool{}
	if err := archive.collectObjectNames(root, isUsed); err != nil {
		return err
	}
	for _, name := range names {
		if !isUsed[name] {
			err = errors.Join(err, archive.options.FS.Remove(archive.local.getPath(name)))
		}
	}
	return err
}

func (archive *Archive) collectObjectNames(directory string, isUsed map[string]bool) error {
	fileSystem := archive.options.FS
	names, err := fileSystem.List(directory)
	for ; len(names) > 0 && err == nil; names = names[1:] {
		entryPath := fileSystem.PathJoin(directory, names[0])
		if sealedPath, isStub := strings.CutSuffix(entryPath, durable.SealedSuffix); isStub {
			var file *File
			if file, err = archive.Open(sealedPath); err == nil {
				isUsed[file.objectName] = true
			}
		} else if info, statErr := fileSystem.Stat(entryPath); statErr == nil && info.IsDir() && names[0] != "lost+found" {
			err = archive.collectObjectNames(entryPath, isUsed)
		} else if !errors.Is(statErr, fs.ErrNotExist) {
			err = statErr
		}
	}
	return err
}
