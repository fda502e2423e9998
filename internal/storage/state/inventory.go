package state

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"regexp"
	"slices"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/internal/storage/inventory"
	"github.com/vinterhall/vinterdb/internal/storage/state/baserun"
	"github.com/vinterhall/vinterdb/internal/storage/state/lsm"
	"github.com/vinterhall/vinterdb/internal/storage/state/recordlog"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/keyrun"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

// A verifier's inventory has what a join plan and the version objects lack of a complete store at a boundary: the files of the
// result log, the hashes of its sealed groups, and a description with the extent of that log, the row counts and the base runs.
const (
	inventoryLogDirectory    = "logs"
	inventoryHashFileName    = "result-hashes"
	inventoryDescriptionName = "description"
)

var (
	inventoryFormat   = durable.Format{Name: "vinterdb state inventory", Version: 1}
	resultFilePattern = regexp.MustCompile(`^results\.(records(\.\d+)?(\.sealed)?|(offsets|tree)(\.\d+)?)$`)
)

// Inventory is a result of ExportInventory.
type Inventory struct {
	directory    string
	resultPrefix recordlog.Prefix
	resultExtent recordlog.Extent
	rowCounts    []uint64 // In the order of the tables' IDs.
	runs         []keyrun.BaseRun
	// runLists is the value of runListKey.
	runLists []byte
}

// Height returns the boundary at which a join starts.
func (stored *Inventory) Height() proof.Height {
	return proof.Height(stored.resultExtent.RecordCount())
}

// CountRows returns the number of rows at Height.
func (stored *Inventory) CountRows() (totalCount uint64) {
	for _, rowCount := range stored.rowCounts {
		totalCount += rowCount
	}
	return totalCount
}

// CanExportInventory reports whether the store is complete, and has built a run after the one whose boundary follows its height.
func (store *Store) CanExportInventory() bool {
	return store.boundaries.role == BuildsBaseRuns && store.BaseHeight() == 0 && keyrun.CountBases(store.baseRuns.ListActive()) >= 2
}

// ExportInventory describes the store at the last boundary of runs, which it returns. For nil, those are its own, and the inventory also
// lists the retired ones. It requires CanExportInventory.
func (store *Store) ExportInventory(addFile inventory.AddFileFunc, runs []keyrun.BaseRun) (proof.Height, error) {
	runLists := keyrun.AppendBaseRuns(nil, runs)
	if runs == nil {
		runs, runLists = store.baseRuns.encodeCurrentLists()
	}
	return store.exportInventory(addFile, runs, runLists)
}

// SaveInventoryAt replaces directory with an inventory of the base runs that were in effect at height, from which a copy of the
// store can start. It requires CanExportInventory.
func (store *Store) SaveInventoryAt(directory string, height proof.Height) (*Inventory, error) {
	runs, err := store.readRunsInEffect(height)
	if err != nil || keyrun.CountBases(runs) < 2 {
		return nil, cmp.Or(err, fmt.Errorf("no base is in effect at height=%d", height))
	}
	err = durable.RemoveDirectory(store.disk.FS, directory)
	if err == nil {
		_, err = store.exportInventory(inventory.NewDirectoryWriter(store.disk.FS, directory), runs, store.baseRuns.encodeListsFor(runs))
	}
	if err != nil {
		return nil, err
	}
	return ReadInventory(store.disk.FS, directory)
}

func (store *Store) exportInventory(addFile inventory.AddFileFunc, runs []keyrun.BaseRun, runLists []byte) (proof.Height, error) {
	height := runs[len(runs)-1].LastHeight
	if height > store.SyncedHeight() {
		return 0, fmt.Errorf("the boundary at height=%d is not durable yet", height)
	}
	prefix, prefixErr := buildEmptyPrefix(store.results, min(store.results.GetPrefix().End(), alignToPrefix(uint64(height)-1)))
	prefix.IsSealed = prefix.End() > 0
	frontier, frontierErr := merkle.LoadFrontier(store.ResultTree(), uint64(height))
	recordBytes, endErr := store.results.FindRecordEnd(uint64(height) - 1)
	tables, err := store.readTableResults(height)
	if err := errors.Join(prefixErr, frontierErr, endErr, err); err != nil {
		return 0, err
	}
	extent := recordlog.Extent{RecordBytes: recordBytes, Frontier: frontier}
	if err := store.results.Export(addFile.InDirectory(inventoryLogDirectory), &prefix, &extent); err != nil {
		return 0, err
	}
	var hashes []byte
	err = store.lsm.VisitRange(newSpace(spaceResultHash, 0, 0), nil, canon.AppendUint64(nil, prefix.End()), func(_, hash []byte) { hashes = append(hashes, hash...) })
	if err == nil {
		err = addFile.AddBytes(inventoryHashFileName, hashes)
	}
	if err != nil {
		return 0, err
	}
	description := canon.AppendCount(canon.AppendBytes(recordlog.AppendExtent(recordlog.AppendPrefix(nil, &prefix), &extent), runLists), len(tables))
	for _, result := range tables {
		description = canon.AppendUvarint(description, result.rowCount)
	}
	return height, addFile.AddBytes(inventoryDescriptionName, inventoryFormat.AppendRecord(nil, description))
}

// ListJoinedRunObjects returns the objects of the runs from which a party's nodes join at a statement's height: those in effect there, and
// at the start of its conflict window.
func (store *Store) ListJoinedRunObjects(ctx context.Context, height proof.Height) (names []string, _ error) {
	windowBase, err := store.FindWindowBase(height)
	if err != nil {
		return nil, err
	}
	for _, height := range []proof.Height{height, windowBase} {
		runs, err := store.readRunsInEffect(height)
		if err != nil {
			return nil, err
		}
		for _, descriptor := range runs {
			run, err := store.baseRuns.Open(ctx, descriptor)
			if errors.Is(err, ErrRunNotBuilt) { // An obsolete run stays for some time.
				run, err = store.baseRuns.storage.Open(ctx, descriptor)
			}
			if err == nil {
				names = append(names, run.ListObjectNames()...)
			} else if !errors.Is(err, archive.ErrObjectMissing) {
				return nil, err
			}
		}
	}
	return names, nil
}

func (store *Store) readRunsInEffect(height proof.Height) ([]keyrun.BaseRun, error) {
	snapshot, err := store.readCounts(height)
	if err != nil {
		return nil, err
	}
	return catalog.ReadRuns(snapshot.GetData)
}

// ReadInventory takes the directory with the files of ExportInventory.
func ReadInventory(fileSystem vfs.FS, directory string) (*Inventory, error) {
	encoded, err := inventoryFormat.ReadFile(fileSystem, fileSystem.PathJoin(directory, inventoryDescriptionName))
	if err != nil {
		return nil, err
	}
	reader := canon.NewReader(encoded)
	stored := &Inventory{directory: directory, resultPrefix: recordlog.ReadPrefix(&reader), resultExtent: recordlog.ReadExtent(&reader), runLists: reader.ReadBytes()}
	for range reader.ReadCount(1) {
		stored.rowCounts = append(stored.rowCounts, reader.ReadUvarint())
	}
	listReader := canon.NewReader(stored.runLists)
	stored.runs = keyrun.ReadBaseRuns(&listReader)
	return stored, errors.Join(reader.Finish(), listReader.Err())
}

// Verify checks another party's inventory against a statement and its base runs. cover leads from Height to the
// statement. The results and row counts are trusted only once a quorum has confirmed HashJoinedResults.
func (stored *Inventory) Verify(statement proof.Statement, cover []proof.Hash, runs []keyrun.BaseRun) error {
	if keyrun.CountBases(runs) < 2 || !bytes.Equal(stored.runLists, keyrun.AppendBaseRuns(nil, runs)) || stored.Height() != runs[len(runs)-1].LastHeight {
		return fmt.Errorf("%w: the inventory lacks the base runs of the statement at height=%d", ErrUnauthentic, statement.LastHeight)
	}
	frontier, prefix := stored.resultExtent.Frontier.Clone(), &stored.resultPrefix
	if err := frontier.VerifyRoot(uint64(statement.LastHeight), cover, statement.ResultRoot); err != nil {
		return fmt.Errorf("%w: the results at height=%d: %w", ErrUnauthentic, stored.Height(), err)
	}
	if prefix.HasRecords() || prefix.End() >= uint64(stored.Height()) || prefix.IsSealed != (prefix.End() > 0) {
		return fmt.Errorf("%w: the results have an invalid prefix up to height=%d", ErrUnauthentic, prefix.End())
	}
	return nil
}

// CheckRuns returns an error unless objects has the inventory's base runs.
func (stored *Inventory) CheckRuns(ctx context.Context, objects *archive.Archive) error {
	for _, run := range stored.runs {
		if exists, err := baserun.HasRun(ctx, objects, run); !exists {
			return cmp.Or(err, fmt.Errorf("%w: this party's archive lacks the base run %s", archive.ErrObjectMissing, run.Span))
		}
	}
	return nil
}

// HashJoinedResults is HashResults at Height for a store that has joined from the inventory. It also compares the row counts with those results.
func (stored *Inventory) HashJoinedResults(ctx context.Context, joined *Store) (proof.Hash, error) {
	tables, err := joined.readTableResults(stored.Height())
	if err != nil {
		return proof.Hash{}, err
	}
	if !slices.EqualFunc(tables, stored.rowCounts, func(result tableResult, rowCount uint64) bool { return result.rowCount == rowCount }) {
		return proof.Hash{}, fmt.Errorf("%w: the row counts differ from the results at height=%d", ErrUnauthentic, stored.Height())
	}
	return joined.HashResults(ctx, stored.Height())
}

// completePlan replaces the claims of a verified plan with the inventory's.
func (stored *Inventory) completePlan(plan *joinPlan) error {
	if len(plan.tables) != len(stored.rowCounts) {
		return fmt.Errorf("%w: expected %d tables at height=%d, actual %d", ErrUnauthentic, len(stored.rowCounts), stored.Height(), len(plan.tables))
	}
	for ordinal, joined := range plan.tables {
		joined.rowCount = stored.rowCounts[ordinal]
	}
	plan.runs, plan.resultPrefix, plan.resultExtent = stored.runs, stored.resultPrefix, stored.resultExtent
	return nil
}

// installResults links the files of the result log into store, and returns a function that writes the hashes of its sealed groups.
func (stored *Inventory) installResults(store *Store) (writeHashes func(*lsm.Writer), _ error) {
	fileSystem := store.disk.FS
	source := fileSystem.PathJoin(stored.directory, inventoryLogDirectory)
	names, err := fileSystem.List(source)
	for ; len(names) > 0 && err == nil; names = names[1:] {
		destination := fileSystem.PathJoin(store.getLogDirectory(), names[0])
		if !resultFilePattern.MatchString(names[0]) {
			err = fmt.Errorf("%w: the inventory has the file %q", ErrUnauthentic, names[0])
		} else if err = fileSystem.RemoveAll(destination); err == nil {
			err = vfs.LinkOrCopy(fileSystem, fileSystem.PathJoin(source, names[0]), destination)
		}
	}
	hashes, hashErr := durable.ReadFile(fileSystem, fileSystem.PathJoin(stored.directory, inventoryHashFileName))
	return func(writer *lsm.Writer) {
		for offset := 0; offset+merkle.HashSize <= min(len(hashes), int(stored.resultPrefix.End()/recordlog.GroupLength)*merkle.HashSize); offset += merkle.HashSize {
			firstIndex := uint64(offset/merkle.HashSize) * recordlog.GroupLength
			writer.Set(newSpace(spaceResultHash, 0, 0), canon.AppendUint64(nil, firstIndex), hashes[offset:][:merkle.HashSize])
		}
	}, errors.Join(err, hashErr)
}
