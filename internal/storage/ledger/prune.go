package ledger

import (
	"errors"
	"io/fs"
	"slices"
	"strconv"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

const baseFileName = "base"

var baseFormat = durable.Format{Name: "vinterdb ledger base", Version: 1}

// base is what remains of the pruned batches: the last header, and the tree nodes that proofs of later ones need.
type base struct {
	header   proof.Header
	frontier merkle.Frontier
}

func (pruned *base) encode() []byte {
	return proof.AppendHashes(canon.AppendBytes(nil, pruned.header.Append(nil)), pruned.frontier.SubtreeRoots())
}

func (appender *appender) loadBase() (*base, error) {
	pruned := new(base)
	appender.base.Store(pruned)
	encoded, err := baseFormat.ReadFile(appender.options.FS, appender.getPath(baseFileName))
	if errors.Is(err, fs.ErrNotExist) {
		return pruned, nil
	} else if err != nil {
		return nil, err
	}
	reader := canon.NewReader(encoded)
	var headerErr error
	pruned.header, headerErr = proof.DecodeHeader(reader.ReadBytes())
	pruned.frontier, err = merkle.NewFrontier(uint64(pruned.header.Height), proof.ReadHashes(&reader))
	return pruned, markCorrupt(errors.Join(headerErr, err, reader.Finish()))
}

// PrunedHeight returns the height up to which batches are read from Options.History, or 0.
func (ledger *batchReader) PrunedHeight() proof.Height { return ledger.base.Load().header.Height }

func (appender *appender) enableChunks() {
	chunkBytes := uint64(appender.options.SegmentBytes) / 4
	appender.index.SetChunkBytes(chunkBytes)
	appender.tree.SetChunkBytes(chunkBytes)
}

// Prune deletes the batches below maxHeight, with their index entries and tree nodes, if that frees a segment. The
// caller must know that Options.History holds them durably. Calls must not overlap each other or Rewind.
func (store *Store) Prune(maxHeight proof.Height) error {
	if !store.options.IsPrunable {
		return errors.New("prune ledger: Options.IsPrunable is false")
	}
	point, err := store.readSyncPoint()
	if err != nil {
		return err
	}
	maxHeight = min(maxHeight, point.height)
	firstRetained, err := store.findSegmentOf(maxHeight, point)
	if err != nil {
		return err
	}
	paths, err := store.listSegmentFiles(firstRetained)
	if len(paths) == 0 || maxHeight <= store.PackedHeight() || err != nil {
		return err
	}
	if err := store.moveBase(maxHeight - 1); err != nil {
		return err
	}
	for path, number := range paths {
		err = errors.Join(err, store.segments.removeFile(number, path))
	}
	return err
}

// listSegmentFiles returns the numbers of the segments below end, by the paths of their files and stubs.
func (store *Store) listSegmentFiles(end uint32) (numbersByPath map[string]uint32, _ error) {
	options := &store.options
	locations := []struct{ directory, suffix string }{{options.Directory, ""}, {options.Directory, durable.SealedSuffix}}
	if id, err := checkArchive(store.options); id != nil && err == nil {
		locations = append(locations, struct{ directory, suffix string }{options.ArchiveDirectory, ""})
	}
	numbersByPath = map[string]uint32{}
	for _, location := range locations {
		numbers, err := listSegmentsBefore(options.FS, location.directory, segmentSuffix+location.suffix, end)
		if err != nil {
			return nil, err
		}
		for _, number := range numbers {
			numbersByPath[options.FS.PathJoin(location.directory, formatSegmentName(number)+location.suffix)] = number
		}
	}
	return numbersByPath, nil
}

func (store *Store) moveBase(height proof.Height) error {
	if height <= store.PrunedHeight() {
		return nil
	}
	// The base cannot be repaired, so it is checked against the checkpoint first. A node that is catching up may not reach
	// one before its disk is full. Its batches were verified against a later one on arrival, so its head takes that role.
	checkpoint := store.Checkpoint()
	if checkpoint == nil || checkpoint.Height <= height {
		headHeight := store.Height()
		root, err := store.RootAt(headHeight)
		if err != nil {
			return err
		}
		checkpoint = &proof.Checkpoint{LogHead: proof.LogHead{Height: headHeight, Root: root}}
	}
	if _, err := store.VerifyBatch(height+1, checkpoint); err != nil {
		return err
	}
	header, headerErr := store.ReadHeader(height)
	frontier, err := merkle.LoadFrontier(store.tree, uint64(height))
	if err := errors.Join(headerErr, err); err != nil {
		return err
	}
	pruned := &base{header, frontier}
	if err := baseFormat.WriteFile(store.options.FS, store.getPath(baseFileName), pruned.encode()); err != nil {
		return err
	}
	store.writeMutex.Lock() // Excludes RepairBatch.
	store.base.Store(pruned)
	store.writeMutex.Unlock()
	return errors.Join(store.tree.Prune(frontier), store.index.DiscardBefore(uint64(height)))
}

// listSegmentsBefore returns the numbers of the segments in directory that are below end, in ascending order.
func listSegmentsBefore(fileSystem vfs.FS, directory, suffix string, end uint32) (numbers []uint32, _ error) {
	names, err := fileSystem.List(directory)
	for _, name := range names {
		number, err := strconv.ParseUint(strings.TrimSuffix(name, suffix), 10, 32)
		if err == nil && strings.HasPrefix(name, formatSegmentName(uint32(number))) && uint32(number) < end {
			numbers = append(numbers, uint32(number))
		}
	}
	slices.Sort(numbers)
	return numbers, err
}
