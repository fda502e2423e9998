package statesync

import (
	"context"
	"errors"
	"fmt"
	"iter"

	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// SealedReader reads a store's versions, and fetches the sealed ones from peers while the archive is unavailable.
// It is not safe for concurrent use.
type SealedReader struct {
	store *state.Store
	// tryPeers calls attempt for one peer after another, until it succeeds.
	tryPeers func(attempt func(state.Peer) error) error
}

// NewSealedReader returns a reader whose requests end with ctx.
func (client Client) NewSealedReader(ctx context.Context, store *state.Store) *SealedReader {
	return &SealedReader{store: store, tryPeers: func(attempt func(state.Peer) error) error {
		return client.TryPeers(ctx, func(peer proof.Node) error { return attempt(remotePeer{ctx, client, peer}) })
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
	return scan.tryPeers(func(peer state.Peer) error {
		request, found := scan.findNextSealedGroup()
		if !found {
			return nil
		}
		return state.VisitPatches(peer, request, scan.end, scan.yieldGroup)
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

// FetchFallbackRecords passes the group of record and later ones, up to maxRecordCount records, to state.Store.AddFallbackRecords.
func (reader *SealedReader) FetchFallbackRecords(record state.SealedRecord, maxRecordCount uint64) error {
	const maxBytes = 2 << 20
	request, found := reader.store.FindSealedGroup(record.Table, record.Index)
	if !found {
		return fmt.Errorf("record %+v is not sealed", record)
	}
	return reader.tryPeers(func(peer state.Peer) error {
		byteCount := 0
		return state.VisitPatches(peer, request, proof.VersionIndex(request.FirstIndex+maxRecordCount), func(request state.PatchRequest, patch []byte) (bool, error) {
			byteCount += len(patch)
			return byteCount < maxBytes, reader.store.AddFallbackRecords(request, patch)
		})
	})
}
