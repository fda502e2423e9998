package state

import (
	"context"
	"errors"
	"fmt"

	"github.com/vinterhall/vinterdb/internal/storage/state/recordlog"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/merkle"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Seal is Prune for a store that must keep everything. It copies the same versions into segments, so that replay
// reads only local files, and moves the old chunks of the version logs to Options.Archive instead of deleting them.
func (store *Store) Seal(ctx context.Context, maxHeight proof.Height) (isDone bool, err error) {
	if store.options.ChunkBytes == 0 || store.options.Archive == nil || store.BaseHeight() > 0 {
		return false, errors.New("seal state: expected Options.ChunkBytes, Options.Archive and a store that is not pruned")
	}
	store.pruneMutex.Lock()
	defer store.pruneMutex.Unlock()
	windowBase, err := store.FindWindowBase(store.SyncedHeight())
	if err != nil || min(maxHeight, windowBase) == 0 {
		return err == nil, err
	}
	base, err := store.SnapshotAt(min(maxHeight, windowBase))
	if err != nil {
		return false, err
	}
	isDone = true
	for _, counts := range base.tables {
		isCopied, copyErr := counts.table.pruneVersions(ctx, base, true)
		isSealed, sealErr := counts.table.log.SealPrefix(ctx)
		if ctx.Err() != nil {
			return false, ctx.Err()
		}
		if copyErr != nil || sealErr != nil {
			err = errors.Join(err, fmt.Errorf("seal table=%d: %w", counts.id, errors.Join(counts.table.reportReadError(copyErr), sealErr)))
		}
		isDone = isDone && isCopied && isSealed
	}
	return isDone, errors.Join(err, store.removeReplacedSegments())
}

// needsSealedRecords reports whether any of indexes, which are ascending, is only in the archive.
func (target *tableStore) needsSealedRecords(indexes []uint64) (bool, error) {
	prefix := target.log.GetPrefix()
	if !prefix.IsSealed {
		return false, nil
	}
	baseBitmap, err := target.loadBaseBitmap()
	isKept := true
	for ; len(indexes) > 0 && indexes[0] < prefix.End() && isKept && err == nil; indexes = indexes[1:] {
		isKept, err = baseBitmap.IsSet(indexes[0])
	}
	return !isKept, err
}

// FindSealedGroup returns the request for the group of the version at index, if that group can be in the archive.
func (store *Store) FindSealedGroup(id table.ID, index proof.VersionIndex) (request PatchRequest, found bool) {
	counts, err := store.findTableWithVersion(id, index)
	if err != nil {
		return PatchRequest{}, false
	}
	prefix := counts.table.log.GetPrefix()
	request = PatchRequest{Table: id, FirstIndex: uint64(index) / recordlog.GroupLength * recordlog.GroupLength, VersionCount: prefix.End()}
	return request, prefix.IsSealed && uint64(index) < prefix.End()
}

// DecodeSealedGroup authenticates another store's ExportPatch for a result of FindSealedGroup, without reading the archive.
func (store *Store) DecodeSealedGroup(request PatchRequest, patch []byte) ([]Version, error) {
	target := store.Snapshot().getCounts(request.Table).table
	root, err := merkle.ReadRoot(target.log, request.VersionCount)
	if err != nil {
		return nil, err
	}
	_, payloads, err := decodePatch(patch, request, root)
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnauthentic, err)
	}
	reader, versions := target.newVersionReader(), make([]Version, len(payloads))
	for ordinal, payload := range payloads {
		if err := reader.decodeVersion(request.FirstIndex+uint64(ordinal), payload); err != nil {
			return nil, err
		}
		versions[ordinal] = reader.version
	}
	return versions, nil
}
