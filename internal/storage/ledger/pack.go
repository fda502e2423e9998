package ledger

import (
	"context"
	"errors"
	"fmt"
	"sync/atomic"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/base/pacing"
	"github.com/vinterhall/vinterdb/internal/storage/hashtree"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

// Packing shrinks what stays local of sealed batches. It delta-encodes their index entries, and keeps the log tree only
// from groupLevel up. Lower nodes are computed from the headers of a group.
const (
	groupLevel  = 4
	groupLength = 1 << groupLevel
)

// packedFiles replace the index and the tree up to batchReader.packedHeight. Store.packMutex serializes their writers.
type packedFiles struct {
	index packedIndex
	// tree has the roots of the groups as its leaves.
	tree         *hashtree.Tree
	recentGroups [64]atomic.Pointer[leafGroup]
}

type leafGroup struct {
	root   proof.Hash
	leaves [groupLength]proof.Hash
}

// PackedHeight returns a height up to which all but the last segment of batches is sealed, or 0.
func (ledger *batchReader) PackedHeight() proof.Height {
	return proof.Height(ledger.packedHeight.Load())
}

func (appender *appender) openPackedFiles() (*packedFiles, error) {
	if files := appender.packed.Load(); files != nil {
		return files, nil
	}
	groupCount := appender.packedHeight.Load() / groupLength
	index, err := appender.openPackedIndex(groupCount)
	if err != nil {
		return nil, err
	}
	tree, err := hashtree.Open(hashtree.Options{FS: appender.options.FS, Path: appender.getPath(packedTreeFileName), Size: groupCount})
	if err != nil {
		return nil, errors.Join(err, index.close())
	}
	appender.packed.Store(&packedFiles{index: index, tree: tree})
	return appender.packed.Load(), nil
}

// loadFrontier returns the frontier of the log tree at the end of a group.
func (files *packedFiles) loadFrontier(height proof.Height) (merkle.Frontier, error) {
	roots, err := merkle.AppendCover(nil, files.tree, 0, uint64(height)/groupLength)
	if err != nil {
		return merkle.Frontier{}, err
	}
	return merkle.NewFrontier(uint64(height), roots)
}

// packBelow packs the whole groups below maxHeight, which must be at most the height of the sync point.
func (store *Store) packBelow(ctx context.Context, maxHeight proof.Height) (err error) {
	const heightsPerStep = 1 << 18
	end := (max(min(maxHeight, store.CheckpointHeight()), 1) - 1) / groupLength * groupLength
	for store.PackedHeight() < end && store.PrunedHeight() == 0 && err == nil {
		err = store.packUpTo(ctx, min(store.PackedHeight()+heightsPerStep, end))
	}
	return err
}

func (store *Store) packUpTo(ctx context.Context, height proof.Height) error {
	store.packMutex.Lock()
	defer store.packMutex.Unlock()
	files, err := store.openPackedFiles()
	if err != nil {
		return err
	}
	if err := store.copyGroups(ctx, files, uint64(height)/groupLength); err != nil {
		return err
	}
	// The path of the next batch has the nodes of which the expected root consists.
	_, verifyErr := store.VerifyBatch(height+1, store.Checkpoint())
	expected, rootErr := store.RootAt(height)
	frontier, err := files.loadFrontier(height)
	if err := errors.Join(verifyErr, rootErr, err); err != nil {
		return err
	}
	if actual := frontier.Root(); actual != expected {
		return fmt.Errorf("%w: expected log root %s at height=%d, but the tree nodes of level %d give %s", durable.ErrCorrupt, expected, height, groupLevel, actual)
	}
	store.packedHeight.Store(uint64(height))
	if err := store.writeSyncPoint(); err != nil {
		return err
	}
	store.enableChunks()
	return errors.Join(store.tree.Prune(frontier), store.index.DiscardBefore(uint64(height)))
}

func (store *Store) copyGroups(ctx context.Context, files *packedFiles, groupCount uint64) error {
	number := store.packedHeight.Load() / groupLength
	err := errors.Join(files.index.offsets.Truncate(number), files.tree.Truncate(number))
	for pacer := new(pacing.Pacer); number < groupCount && err == nil; number++ {
		var group indexGroup
		group, err = store.readIndexGroup(number)
		root, rootErr := store.tree.ReadNode(groupLevel, number)
		if err = errors.Join(err, rootErr, ctx.Err()); err == nil {
			err = errors.Join(files.index.writeGroup(number, &group), files.tree.Append(root))
		}
		pacer.PauseIfDue()
	}
	return err
}

func (ledger *batchReader) readIndexGroup(number uint64) (group indexGroup, err error) {
	if number < ledger.packedHeight.Load()/groupLength {
		return ledger.packed.Load().index.readGroup(number)
	}
	for ordinal := 0; ordinal < groupLength && err == nil; ordinal++ {
		group[ordinal], err = ledger.readIndexEntry(proof.Height(number*groupLength) + proof.Height(ordinal) + 1)
	}
	return group, err
}

// unpackAbove lets the ledger be truncated to height. The next sync point makes that durable.
func (appender *appender) unpackAbove(height proof.Height) error {
	if height >= appender.PackedHeight() {
		return nil
	}
	files, number := appender.packed.Load(), uint64(height)/groupLength
	group, indexErr := files.index.readGroup(number)
	leaves, leafErr := appender.readPackedLeaves(number)
	frontier, err := files.loadFrontier(proof.Height(number * groupLength))
	if err := errors.Join(indexErr, leafErr, err); err != nil {
		return err
	}
	var entries []byte
	for _, entry := range group {
		entries = append(entries, entry.encode()...)
	}
	if err := errors.Join(appender.index.Restore(frontier.Size(), entries), appender.tree.Restore(frontier, leaves)); err != nil {
		return err
	}
	appender.packedHeight.Store(frontier.Size())
	return nil
}

func (ledger *batchReader) readPackedEntry(leafIndex uint64) (indexEntry, error) {
	group, err := ledger.packed.Load().index.readGroup(leafIndex / groupLength)
	entry := group[leafIndex%groupLength]
	if err == nil && entry.encodedSize == 0 {
		err = fmt.Errorf("%w: the entry awaits repair", durable.ErrCorrupt)
	}
	return entry, err
}

// readPackedLeaves reports damage at the group's first height, because it cannot tell which header is wrong.
func (ledger *batchReader) readPackedLeaves(number uint64) ([]proof.Hash, error) {
	files, firstHeight := ledger.packed.Load(), proof.Height(number*groupLength+1)
	root, err := files.tree.ReadNode(0, number)
	if err != nil {
		return nil, err
	}
	slot := &files.recentGroups[number%uint64(len(files.recentGroups))]
	if cached := slot.Load(); cached != nil && cached.root == root {
		return cached.leaves[:], nil
	}
	group := &leafGroup{root: root}
	for ordinal := range group.leaves {
		header, err := ledger.readUncheckedHeader(firstHeight + proof.Height(ordinal))
		if err != nil {
			return nil, err
		}
		group.leaves[ordinal] = header.Hash()
	}
	if actual := merkle.ComputeRoot(group.leaves[:]); actual != root {
		return nil, ledger.describeReadError(firstHeight, fmt.Errorf("%w: expected root %s of %d headers, actual %s", durable.ErrCorrupt, root, groupLength, actual))
	}
	slot.Store(group)
	return group.leaves[:], nil
}

// readDiscardedNode returns a node that pruning or packing has removed from the tree file.
func (ledger *batchReader) readDiscardedNode(level uint8, index uint64) (proof.Hash, error) {
	if ledger.PrunedHeight() > 0 {
		return ledger.fetchNode(level, index)
	}
	if level >= groupLevel {
		return ledger.packed.Load().tree.ReadNode(level-groupLevel, index)
	}
	leaves, err := ledger.readPackedLeaves(index << level / groupLength)
	if err != nil {
		return proof.Hash{}, err
	}
	return merkle.ComputeRoot(leaves[index<<level%groupLength:][:1<<level]), nil
}
