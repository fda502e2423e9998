package statesync

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"iter"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/internal/storage/state/recordlog"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/table"
)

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
	tryPeers func(attempt func(patchRangeFetcher) error) error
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
	err := scan.readFromStore()
	if !errors.Is(err, archive.ErrUnavailable) {
		return err
	}
	if peerErr := scan.readFromPeers(); peerErr != nil {
		return fmt.Errorf("%w; %s", err, peerErr.Error())
	}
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
		return fetchPatches.visitGroups(request, uint64(scan.end), scan.yieldGroup)
	})
}

func (scan *versionScan) yieldGroup(request state.PatchRequest, patch []byte) (needsMore bool, _ error) {
	versions, err := scan.store.DecodeSealedGroup(request, patch)
	for _, version := range versions {
		if version.Index == scan.next && scan.next < scan.end {
			scan.yieldVersion(version)
		}
	}
	return scan.next < scan.end, err
}

// visitGroups fetches the untrusted patches from that of request up to endIndex.
func (fetchPatches patchRangeFetcher) visitGroups(request state.PatchRequest, endIndex uint64, visit func(state.PatchRequest, []byte) (needsMore bool, _ error)) error {
	endIndex = min(endIndex, request.VersionCount)
	return fetchPatches(canon.AppendUvarint(encodePatchRequest(request), endIndex), func(response io.Reader) error {
		for ; request.FirstIndex < endIndex; request.FirstIndex += recordlog.GroupLength {
			patch, err := durable.ReadRecord(response, maxHeightBytes)
			if err != nil {
				return fmt.Errorf("read the group at index=%d: %s", request.FirstIndex, err.Error())
			}
			if needsMore, err := visit(request, patch); !needsMore || err != nil {
				return err
			}
		}
		return nil
	})
}

// FetchSubstitutes passes the group of record and later ones, up to maxRecordCount records, to state.Store.AddSubstitutes.
func (reader *SealedReader) FetchSubstitutes(record state.SealedRecord, maxRecordCount uint64) error {
	const maxBytes = 2 << 20
	request, found := reader.store.FindSealedGroup(record.Table, record.Index)
	if !found {
		return fmt.Errorf("record %+v is not sealed", record)
	}
	return reader.tryPeers(func(fetchPatches patchRangeFetcher) error {
		byteCount := 0
		return fetchPatches.visitGroups(request, request.FirstIndex+maxRecordCount, func(request state.PatchRequest, patch []byte) (bool, error) {
			byteCount += len(patch)
			return byteCount < maxBytes, reader.store.AddSubstitutes(request, patch)
		})
	})
}
