package baserun

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"regexp"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/keyrun"
)

// Every party has the same leaves and filters under the same names, so any can supply those that a node's own archive does not.

const (
	// A damaged remote object counts as an outage for maxRepairTime, because the alternative is to rebuild the state.
	maxRepairTime     = 10 * time.Minute
	minRepairInterval = time.Second
	// During an outage, readers that can fail get this many pages from peers.
	peerReadsPerSecond, peerReadBurst = 100, 1000
	responseBufferBytes               = 256 << 10
)

// ErrNoPeers is the result of a FetchFunc in a network without another party's verifier.
var ErrNoPeers = errors.New("no other party has a verifier")

// FetchFunc passes request to the ExportFrames of one peer after another, and its output to readResponse, until that returns nil.
type FetchFunc func(ctx context.Context, request []byte, readResponse func(io.Reader) error) error

var exportedNamePattern = regexp.MustCompile(`^(` + leafObjectKind + `|` + filterObjectKind + `)-[0-9a-f]{64}\.[a-z]+$`)

// ExportFrames answers the request of a FetchFunc with one durable record per frame. The receiver verifies them.
func (storage *Storage) ExportFrames(ctx context.Context, output io.Writer, request []byte) error {
	reader := canon.NewReader(request)
	name, first, count := reader.ReadString(), reader.ReadUvarint(), reader.ReadUvarint()
	if err := reader.Finish(); err != nil {
		return err
	} else if !exportedNamePattern.MatchString(name) || first > archive.MaxFrameCount || count > archive.MaxFrameCount || storage.Archive == nil {
		return fmt.Errorf("no base run has count=%d frames from first=%d in an object named %.100q", count, first, name)
	}
	object := archive.Object{Name: archive.ObjectName(name), MaxFrameBytes: maxFrameBytes, VerifyFrame: func(int, []byte) error { return nil }}
	buffered := bufio.NewWriterSize(output, responseBufferBytes)
	if err := storage.Archive.ReadFrames(ctx, &object, int(first), int(count), func(_ int, content []byte) error {
		_, err := buffered.Write(durable.AppendRecord(buffered.AvailableBuffer(), content))
		return err
	}); err != nil {
		return err
	}
	return buffered.Flush()
}

// fetchFrames passes the verified frames [first, end) from peers to visit, each once.
func (storage *Storage) fetchFrames(object *storedObject, first, end int, visit func(content []byte)) error {
	if storage.Fetch == nil {
		return ErrNoPeers
	}
	next := first
	return storage.Fetch(storage.lifetime, canon.AppendCount(canon.AppendCount(canon.AppendString(nil, object.Name), first), end-first), func(response io.Reader) error {
		for frame := first; frame < end; frame++ {
			content, err := durable.ReadRecord(response, maxFrameBytes)
			if err == nil {
				err = object.VerifyFrame(frame, content)
			}
			if err != nil {
				return fmt.Errorf("frame=%d of %s: %s", frame, object.Name, err.Error()) // The damage is not this node's.
			} else if frame == next {
				visit(content)
				next++
			}
		}
		return nil
	})
}

// readFrame is Archive.ReadFrame, which repairs a damaged object and asks peers during an outage.
func (storage *Storage) readFrame(object *storedObject, frame int) (content []byte, err error) {
	err = storage.readWithRepair(object, func() (err error) {
		content, err = storage.Archive.ReadFrame(&object.Object, frame)
		return err
	})
	if !errors.Is(err, archive.ErrUnavailable) {
		return content, err
	}
	fetchPage := func() bool {
		return storage.fetchFrames(object, frame, frame+1, func(fetched []byte) {
			content = fetched
			storage.Archive.AddCachedFrame(object.Name, frame, fetched)
		}) == nil
	}
	if !storage.peerReads.Allow() {
		return nil, &UnavailablePageError{err, fetchPage}
	} else if !fetchPage() {
		return nil, err
	}
	return content, nil
}

// UnavailablePageError is an outage of the archive for which no peer was asked, because the node's statements would overload it.
type UnavailablePageError struct {
	Cause error
	// FetchPage asks the peers regardless, and reports whether the page is now cached.
	FetchPage func() bool
}

func (err *UnavailablePageError) Error() string { return err.Cause.Error() }

func (err *UnavailablePageError) Unwrap() error { return err.Cause }

// readWithRepair calls read again if that has found damage, and peers have supplied the object. Until they can, it reports an outage.
func (storage *Storage) readWithRepair(object *storedObject, read func() error) error {
	startTime := time.Now()
	damage := read()
	if !errors.Is(damage, durable.ErrCorrupt) {
		return damage
	}
	repair := &object.repair
	repair.Lock()
	if repair.attemptTime.Before(startTime) && (repair.err == nil || time.Since(repair.attemptTime) >= minRepairInterval) {
		if repair.err == nil {
			repair.damageTime = startTime
			storage.OnDamage(damage)
		}
		repair.err = storage.replaceObject(object)
		repair.isDeleted = repair.err != nil && errors.Is(damage, archive.ErrObjectMissing) && storage.isDeleted(*object.descriptor)
		repair.attemptTime = time.Now()
	}
	err, isFinal := repair.err, repair.isDeleted || time.Since(repair.damageTime) > maxRepairTime
	repair.Unlock()
	if err == nil {
		if err = read(); !errors.Is(err, durable.ErrCorrupt) {
			return err
		}
	}
	if storage.lifetime.Err() == nil && (isFinal || errors.Is(err, ErrNoPeers) || !storage.Archive.IsRemote()) {
		return damage
	}
	return fmt.Errorf("%w until an object is repaired: %s; %s", archive.ErrUnavailable, damage.Error(), err.Error())
}

// isDeleted reports whether the archive's owner has removed a run because it was obsolete. Every party does that, so no repair will succeed.
func (storage *Storage) isDeleted(descriptor keyrun.BaseRun) bool {
	if storage.MayBeObsolete == nil || !storage.MayBeObsolete() {
		return false
	}
	hasRun, err := HasRun(storage.lifetime, storage.Archive, descriptor)
	return !hasRun && err == nil
}

func (storage *Storage) replaceObject(object *storedObject) error {
	var builder archive.ObjectBuilder
	if err := storage.fetchFrames(object, 0, object.frameCount, builder.AddRawFrame); err != nil {
		return err
	}
	return storage.Archive.PutObject(storage.lifetime, object.Name, &builder)
}

// VerifyObjects checks that the archive has the end of each of the run's objects, and restores the others. An error from
// throttle, which is called before each object, ends it.
func (run *Run) VerifyObjects(throttle func() error) error {
	storage := run.storage
	readLastFrame := func(object *storedObject) error {
		return storage.Archive.ReadFrames(storage.lifetime, &object.Object, object.frameCount-1, 1, func(int, []byte) error { return nil })
	}
	for _, object := range run.listDataObjects() {
		if err := throttle(); err != nil {
			return err
		} else if err := storage.readWithRepair(object, func() error { return readLastFrame(object) }); err != nil {
			return err
		}
	}
	err := run.compareStoredDirectory(throttle)
	if !errors.Is(err, durable.ErrCorrupt) {
		return err
	}
	storage.OnDamage(err)
	return run.uploadDirectory(storage.lifetime)
}
