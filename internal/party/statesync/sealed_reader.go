package statesync

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/internal/storage/state/recordlog"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/table"
)

// archiveRetryDelay is how long peers come first after a failed read of the archive, which can take a whole timeout.
const archiveRetryDelay = 10 * time.Minute

// writePatchRange answers a state.PatchRequest that is followed by an end index. The response has one durable record
// with the patch of each group up to there.
func writePatchRange(output io.Writer, store *state.Store, encodedRequest []byte) error {
	reader := canon.NewReader(encodedRequest)
	request, endIndex := readPatchRequest(&reader), reader.ReadUvarint()
	if err := reader.Finish(); err != nil {
		return err
	}
	buffered := bufio.NewWriterSize(output, streamBufferBytes)
	for ; request.FirstIndex < endIndex; request.FirstIndex += recordlog.GroupLength {
		patch, err := store.ExportPatch(request)
		if err == nil {
			_, err = buffered.Write(durable.AppendRecord(buffered.AvailableBuffer(), patch))
		}
		if err != nil {
			return err
		}
	}
	return buffered.Flush()
}

// SealedReader reads a store's versions, and fetches the sealed ones from peers while the archive is unavailable.
// It is not safe for concurrent use.
type SealedReader struct {
	store *state.Store
	// tryPeers calls attempt for one peer after another, until it succeeds.
	tryPeers         func(attempt func(patchRangeFetcher) error) error
	archiveRetryTime time.Time
}

// patchRangeFetcher passes request to a peer's writePatchRange, and its output to readResponse.
type patchRangeFetcher func(request []byte, readResponse func(io.Reader) error) error

// NewSealedReader returns a reader whose requests end with ctx.
func (client Client) NewSealedReader(ctx context.Context, store *state.Store) *SealedReader {
	return &SealedReader{store: store, tryPeers: func(attempt func(patchRangeFetcher) error) error {
		return client.tryPeers(ctx, store, func(peer proof.Node) error {
			return attempt(func(request []byte, readResponse func(io.Reader) error) error {
				return client.callPeer(ctx, peer, framePatchRangeRequest, request, readResponse)
			})
		})
	}}
}

// ReadVersions is state.Store.ReadVersions. It yields archive.ErrUnavailable only if no peer supplies the versions either.
func (reader *SealedReader) ReadVersions(id table.ID, begin, end proof.VersionIndex) iter.Seq2[state.Version, error] {
	return func(yield func(state.Version, error) bool) {
		scan := &versionScan{SealedReader: reader, id: id, next: begin, end: end, yield: yield}
		if err := scan.readAll(); err != nil && scan.next < scan.end {
			yield(state.Version{}, err)
		}
	}
}

// versionScan has the versions [next, end) left to yield.
type versionScan struct {
	*SealedReader
	id        table.ID
	next, end proof.VersionIndex
	yield     func(state.Version, error) bool
}

func (scan *versionScan) readAll() error {
	if time.Now().Before(scan.archiveRetryTime) {
		if err := scan.readFromPeers(); err != nil {
			scan.archiveRetryTime = time.Time{}
		}
	}
	err := scan.readFromStore()
	if !errors.Is(err, archive.ErrUnavailable) {
		return err
	}
	if peerErr := scan.readFromPeers(); peerErr != nil {
		return fmt.Errorf("%w; %s", err, peerErr.Error())
	}
	scan.archiveRetryTime = time.Now().Add(archiveRetryDelay)
	return scan.readFromStore()
}

func (scan *versionScan) yieldVersion(version state.Version) {
	scan.next++
	if isNeeded := scan.yield(version, nil); !isNeeded {
		scan.end = scan.next
	}
}

func (scan *versionScan) readFromStore() error {
	for version, err := range scan.store.ReadVersions(scan.id, scan.next, scan.end) {
		if err != nil {
			return err
		}
		scan.yieldVersion(version)
		if scan.next == scan.end {
			break
		}
	}
	return nil
}

func (scan *versionScan) findNextSealedGroup() (request state.PatchRequest, found bool) {
	request, found = scan.store.FindSealedGroup(scan.id, scan.next)
	return request, found && scan.next < scan.end
}

// readFromPeers stops at the first version that is not sealed. A peer continues where the previous one failed.
func (scan *versionScan) readFromPeers() error {
	if _, found := scan.findNextSealedGroup(); !found {
		return nil
	}
	return scan.tryPeers(func(fetchPatches patchRangeFetcher) error {
		request, found := scan.findNextSealedGroup()
		if !found {
			return nil
		}
		encoded := canon.AppendUvarint(encodePatchRequest(request), min(uint64(scan.end), request.VersionCount))
		return fetchPatches(encoded, func(response io.Reader) error { return scan.readPatches(response, request) })
	})
}

func (scan *versionScan) readPatches(response io.Reader, request state.PatchRequest) error {
	for ; request.FirstIndex < min(uint64(scan.end), request.VersionCount); request.FirstIndex += recordlog.GroupLength {
		patch, err := durable.ReadRecord(response, maxHeightBytes)
		if err != nil {
			return fmt.Errorf("read the group at index=%d: %s", request.FirstIndex, err.Error())
		}
		versions, err := scan.store.DecodeSealedGroup(request, patch)
		if err != nil {
			return err
		}
		for _, version := range versions {
			if version.Index == scan.next && scan.next < scan.end {
				scan.yieldVersion(version)
			}
		}
	}
	return nil
}
