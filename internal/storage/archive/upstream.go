package archive

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"regexp"
	"slices"
	"strings"
	"sync"
	"sync/atomic"

	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

// A party that joins with an empty archive stores a list of *pending* objects there. Until its verifier has copied them, each of its
// nodes reads them from the upstream node that the list names. Their owners verify them like any other object.

const (
	// MaxUpstreamReadBytes bounds one request to an upstream node.
	MaxUpstreamReadBytes = 8 << 20
	// MaxListBytes bounds an encoded list of names, of about 3 million objects.
	MaxListBytes = 256 << 20
)

// sharedNamePattern matches the objects whose content every party has.
var sharedNamePattern = regexp.MustCompile(`^((versions|values|leaves|filters|directory|sections)-[0-9a-f]{64}\.frames|[0-9a-f]{64}\.zst)$`)

// Upstream reaches the archives of other parties.
type Upstream struct {
	// ListName is the name of the party's list.
	ListName ObjectName
	// ReadRange calls ExportRange at source. The error wraps fs.ErrNotExist if that node will never have the object.
	ReadRange func(ctx context.Context, source proof.NodeID, name string, offset int64, length int) ([]byte, error)
}

type pendingList struct {
	source proof.NodeID
	// names are in the order of their copy.
	names    []string
	isListed map[string]bool
	// removedNames has those that RemoveObject has deleted.
	removedNames sync.Map
	doneCount    atomic.Int64
}

// SetUpstream enables pending objects, if the archive is remote.
func (archive *Archive) SetUpstream(upstream Upstream) {
	if archive.remote != nil {
		archive.upstream.Store(&upstream)
	}
}

// EncodeNames returns the input of DecodeNames.
func EncodeNames(names []string) []byte { return []byte(strings.Join(names, "\n")) }

// DecodeNames omits what is not the name of an object that parties share.
func DecodeNames(encoded []byte) []string {
	return slices.DeleteFunc(strings.Split(string(encoded), "\n"), func(name string) bool { return !sharedNamePattern.MatchString(name) })
}

func newPendingList(source proof.NodeID, names []string) *pendingList {
	list := &pendingList{source: source, isListed: make(map[string]bool, len(names))}
	for _, name := range names {
		if !list.isListed[name] {
			list.names, list.isListed[name] = append(list.names, name), true
		}
	}
	return list
}

// SetPending replaces the party's list. It requires SetUpstream.
func (archive *Archive) SetPending(ctx context.Context, source proof.NodeID, names []string) error {
	listName := archive.upstream.Load().ListName
	if len(names) == 0 {
		defer archive.pending.Store(nil) // Before the removal, a read of a missing object would load the list again.
		return archive.RemoveObject(ctx, listName)
	}
	var builder ObjectBuilder
	builder.AddFrame(append(canon.AppendUvarint(nil, source), EncodeNames(names)...))
	err := archive.PutObject(ctx, listName, &builder)
	if err == nil {
		archive.pending.Store(newPendingList(source, names))
	}
	return err
}

// LoadPending reads the party's list, unless it is loaded. A read of a missing object does so too.
func (archive *Archive) LoadPending(ctx context.Context) error {
	upstream := archive.upstream.Load()
	if upstream == nil || archive.pending.Load() != nil {
		return nil
	}
	if exists, err := archive.HasObject(ctx, upstream.ListName); !exists {
		return err
	}
	object := &Object{Name: upstream.ListName, MaxFrameBytes: MaxListBytes, VerifyFrame: func(int, []byte) error { return nil }}
	return archive.ReadFrames(ctx, object, 0, 1, func(_ int, content []byte) error {
		reader := canon.NewReader(content)
		source := proof.NodeID(reader.ReadUvarint32())
		archive.pending.CompareAndSwap(nil, newPendingList(source, DecodeNames(reader.ReadRaw(reader.Remaining()))))
		return nil
	})
}

func (archive *Archive) isPending(name string) bool {
	list := archive.pending.Load()
	if list == nil || !list.isListed[name] {
		return false
	}
	_, isRemoved := list.removedNames.Load(name)
	return !isRemoved
}

// ListPending returns the names of the loaded list, of which some may be copied.
func (archive *Archive) ListPending() []string {
	if list := archive.pending.Load(); list != nil {
		return list.names
	}
	return nil
}

// CountPending returns the number of listed objects that CopyPending has not finished.
func (archive *Archive) CountPending() int {
	if list := archive.pending.Load(); list != nil {
		return len(list.names) - int(list.doneCount.Load())
	}
	return 0
}

// readMissingRange is for an object that the remote archive lacks.
func (archive *Archive) readMissingRange(ctx context.Context, name string, offset int64, length int) ([]byte, error) {
	if archive.upstream.Load() == nil || !sharedNamePattern.MatchString(name) {
		return nil, newMissingObjectError(name)
	} else if err := archive.LoadPending(ctx); errors.Is(err, ErrUnavailable) {
		return nil, err
	}
	if list := archive.pending.Load(); list != nil && archive.isPending(name) {
		return archive.readUpstream(ctx, list.source, name, offset, length)
	}
	// CopyPending may have copied the object and deleted the list since the first read.
	data, err := archive.readWithTimeout(ctx, name, offset, length)
	if errors.Is(err, fs.ErrNotExist) {
		return nil, newMissingObjectError(name)
	} else if err != nil {
		return nil, newUnavailableError(err)
	}
	return data, nil
}

func (archive *Archive) readUpstream(ctx context.Context, source proof.NodeID, name string, offset int64, length int) (data []byte, _ error) {
	for len(data) < length {
		partLength := min(length-len(data), MaxUpstreamReadBytes)
		part, err := archive.upstream.Load().ReadRange(ctx, source, name, offset+int64(len(data)), partLength)
		if errors.Is(err, fs.ErrNotExist) {
			return nil, newMissingObjectError(name)
		} else if err != nil {
			return nil, newUnavailableError(fmt.Errorf("read %s, which is not copied yet, from node=%d: %w", name, source, err))
		}
		if data = append(data, part[:min(len(part), partLength)]...); len(part) < partLength {
			break
		}
	}
	return data, nil
}

// ExportRange answers Upstream.ReadRange. It returns fewer than length bytes if the object ends before.
func (archive *Archive) ExportRange(ctx context.Context, name string, offset, length uint64) ([]byte, error) {
	if !sharedNamePattern.MatchString(name) || offset > MaxObjectBytes || length == 0 || length > MaxUpstreamReadBytes {
		return nil, fmt.Errorf("no shared object has name=%.100q, offset=%d and length=%d", name, offset, length)
	}
	return archive.readRange(ctx, name, int64(offset), int(length), readTimeout)
}

// CopyPending copies the pending objects, and then deletes the list. It skips those that the upstream node has lost, which reads then
// report as missing. After an error, another call continues. Calls must not overlap each other or SetPending.
func (archive *Archive) CopyPending(ctx context.Context) error {
	const maxCopies = 4
	err := archive.LoadPending(ctx)
	list := archive.pending.Load()
	if list == nil {
		return err
	}
	list.doneCount.Store(0)
	copies, copyContext := errgroup.WithContext(ctx)
	copies.SetLimit(maxCopies)
	for index := 0; index < len(list.names) && copyContext.Err() == nil; index++ {
		copies.Go(func() error {
			err := archive.copyPendingObject(copyContext, list.source, list.names[index])
			if err == nil {
				list.doneCount.Add(1)
			}
			return err
		})
	}
	if err := errors.Join(copies.Wait(), ctx.Err()); err != nil {
		return err
	}
	return archive.SetPending(ctx, 0, nil)
}

func (archive *Archive) copyPendingObject(ctx context.Context, source proof.NodeID, name string) error {
	if exists, err := archive.hasStoredObject(ctx, name); exists || err != nil || !archive.isPending(name) {
		return err
	}
	content, err := archive.readUpstream(ctx, source, name, 0, MaxObjectBytes)
	if errors.Is(err, ErrObjectMissing) {
		return nil
	} else if err == nil {
		err = archive.prepareRemote(ctx)
	}
	if err != nil {
		return err
	}
	return archive.moveToRemote(ctx, name, io.NewSectionReader(bytes.NewReader(content), 0, int64(len(content))))
}

// ListSharedObjects returns the names with one of the given kinds that ExportRange can read. It requires a remote archive.
func (archive *Archive) ListSharedObjects(ctx context.Context, kinds ...string) ([]string, error) {
	names, err := archive.remote.listObjects(ctx, "")
	if err != nil {
		return nil, newUnavailableError(err)
	}
	return slices.DeleteFunc(append(names, archive.ListPending()...), func(name string) bool {
		kind, _, _ := strings.Cut(name, "-")
		return !sharedNamePattern.MatchString(name) || !slices.Contains(kinds, kind)
	}), nil
}

// ListMissingSealedObjects returns the objects that the stubs under root name, and that the archive does not store.
func (archive *Archive) ListMissingSealedObjects(ctx context.Context, root string) ([]string, error) {
	const maxProbes = 32
	isNamed := map[string]bool{}
	if err := archive.collectObjectNames(root, isNamed); err != nil {
		return nil, err
	}
	names := slices.Collect(maps.Keys(isNamed))
	probes, ctx := errgroup.WithContext(ctx)
	probes.SetLimit(maxProbes)
	for index, name := range names {
		probes.Go(func() error {
			exists, err := archive.hasStoredObject(ctx, name)
			if exists {
				names[index] = ""
			}
			return err
		})
	}
	err := probes.Wait()
	return slices.DeleteFunc(names, func(name string) bool { return name == "" }), err
}
