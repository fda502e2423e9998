package ledger

import (
	"bytes"
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"regexp"
	"slices"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/storage/inventory"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

// A ledger is adopted from the files of ExportSealed: the stubs, the packed index and tree, a sync point, and a file with their height.
const adoptedFileName = "adopted"

var (
	adoptedFormat = durable.Format{Name: "vinterdb adopted ledger", Version: 1}
	// ExportedNamePattern matches the names of the files of ExportSealed.
	ExportedNamePattern = regexp.MustCompile(`^(\d{10}\.segment\.sealed|packed-(index|offsets|tree)|syncpoint|adopted)$`)
)

// ExportSealed adds the files of a ledger directory that ends with the last sealed group of batches up to maxHeight, and returns
// that height. It adds no file if there is no such group.
func (store *Store) ExportSealed(addFile inventory.AddFileFunc, maxHeight proof.Height) (proof.Height, error) {
	point, err := store.readSyncPoint() // Its packed files are durable.
	if err != nil || point.packedHeight == 0 || store.PrunedHeight() > 0 {
		return 0, err
	}
	numbers, err := listSegmentsBefore(store.options.FS, store.options.Directory, segmentSuffix+durable.SealedSuffix, point.scanStart.segment())
	if err != nil || len(numbers) == 0 {
		return 0, err
	}
	lastNumber := numbers[len(numbers)-1]
	height, err := store.findLastGroupEnd(min(point.packedHeight, maxHeight/groupLength*groupLength), lastNumber)
	if height == 0 {
		return 0, err
	}
	var names []string
	for _, number := range numbers {
		names = append(names, formatSegmentName(number)+durable.SealedSuffix)
	}
	for _, name := range append(names, packedIndexFileName, packedOffsetsFileName, packedTreeFileName) {
		if err := addFile.AddCopy(name, store.options.FS, store.getPath(name)); err != nil {
			return 0, err
		}
	}
	point = syncPoint{height: height, scanStart: newLocation(lastNumber, 0), history: point.history.TruncateAfter(height), packedHeight: height}
	return height, errors.Join(
		addFile.AddBytes(syncPointFileName, prunableSyncPointFormat.AppendRecord(nil, point.encode())),
		addFile.AddBytes(adoptedFileName, adoptedFormat.AppendRecord(nil, canon.AppendUvarint(nil, height))))
}

// findLastGroupEnd returns the last height up to maxHeight that ends a group whose batches are all in the segments up to lastNumber.
func (store *Store) findLastGroupEnd(maxHeight proof.Height, lastNumber uint32) (proof.Height, error) {
	for height := maxHeight; height > 0; height -= groupLength {
		group, err := store.packed.Load().index.readGroup(uint64(height)/groupLength - 1)
		if err != nil {
			return 0, err
		}
		if !slices.ContainsFunc(group[:], func(entry indexEntry) bool { return entry.start.segment() > lastNumber }) {
			return height, nil
		}
	}
	return 0, nil
}

func (appender *appender) loadAdoptedHeight() error {
	encoded, err := adoptedFormat.ReadFile(appender.options.FS, appender.getPath(adoptedFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	}
	reader := canon.NewReader(encoded)
	appender.adoptedHeight = proof.Height(reader.ReadUvarint())
	return err
}

// AdoptedHeight returns the height up to which this node has not received the batches itself, or 0.
func (ledger *batchReader) AdoptedHeight() proof.Height {
	return min(ledger.adoptedHeight, ledger.PackedHeight())
}

// VerifyAdopted checks a store that was opened on the files of another party's ExportSealed. cover leads from its last height to
// that of point. Each read checks its batch against the verified tree. Only HashPositions can confirm the index.
func (store *Store) VerifyAdopted(point *JoinPoint, cover []proof.Hash) error {
	height, statement := store.Height(), &point.Statement
	if height == 0 || height != store.PackedHeight() || height != store.adoptedHeight || height > statement.LastHeight || store.Checkpoint() != nil {
		return proof.NewInvalidError("expected sealed batches up to at most height=%d, actual %d of %d", statement.LastHeight, store.PackedHeight(), height)
	}
	if !bytes.Equal(AppendChanges(nil, store.Membership(), 0, height), AppendChanges(nil, point.history, 0, height)) {
		return proof.NewInvalidError("the sealed ledger has other configuration changes than the statement at height=%d", statement.LastHeight)
	}
	tree := store.packed.Load().tree
	var groups merkle.Frontier
	var err error
	compareNode := func(level uint8, index uint64, expected merkle.Hash) {
		if actual, readErr := tree.ReadNode(level, index); err == nil && (readErr != nil || actual != expected) {
			err = proof.NewInvalidError("the sealed log tree has a wrong node at level=%d index=%d", level+groupLevel, index)
		}
	}
	for groups.Size() < uint64(height)/groupLength && err == nil {
		var root merkle.Hash
		root, err = tree.ReadNode(0, groups.Size())
		groups.AppendSubtree(0, root, compareNode)
	}
	if err != nil {
		return err
	}
	frontier := store.tree.Frontier()
	return frontier.VerifyRoot(uint64(statement.LastHeight), cover, statement.LogRoot)
}

// HashPositions returns a hash of the indexed position and timestamp of each batch up to height. It is equal in all complete ledgers.
func (store *Store) HashPositions(ctx context.Context, height proof.Height) (proof.Hash, error) {
	if height > store.Height() || height%groupLength != 0 || store.PrunedHeight() > 0 {
		return proof.Hash{}, fmt.Errorf("the group that ends at height=%d is %w", height, ErrNotFound)
	}
	hash := sha256.New()
	for first := proof.Height(1); first <= height; first += groupLength {
		group, err := store.readIndexGroup(uint64(first) / groupLength)
		if err := errors.Join(err, ctx.Err()); err != nil {
			return proof.Hash{}, err
		}
		encoded := make([]byte, 0, groupLength*16)
		for _, entry := range group {
			encoded = canon.AppendUint64(canon.AppendUint64(encoded, entry.nextPosition), uint64(entry.timestamp))
		}
		hash.Write(encoded)
	}
	return proof.Hash(hash.Sum(nil)), nil
}
