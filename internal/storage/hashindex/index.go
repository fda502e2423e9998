// Package hashindex maps transaction hashes to positions, for resolving unknown outcomes.
//
// Every transaction is added and almost none is looked up, so the index is the cheapest to write that
// still avoids a scan of the ledger: entries collect in an append-only tail, and each full tail becomes
// a sorted run that is never merged. A lookup is one interpolation search per run. From format version 4, the older
// entries move to the base runs of the state.
package hashindex

import (
	"cmp"
	"encoding/binary"
	"errors"
	"io/fs"
	"math/bits"
	"slices"
	"sort"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/base/pacing"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

// DefaultRunLength makes a run of 10 MiB, and 4,000 runs for 2 billion transactions. A lookup waits for
// the sort of a run.
const DefaultRunLength = 1 << 19

const (
	entrySize = 16 + durable.ChecksumSize
	// entriesPerStep is the work between two chances to pause a sort.
	entriesPerStep = 4096
)

var (
	entriesFormat  = durable.Format{Name: "transaction hash entries", Version: 1}
	manifestFormat = durable.Format{Name: "transaction hash manifest", Version: 1}
	// The coverage file has the height up to which the index includes all parties. A release that indexes
	// only its own party does not advance it.
	coverageFormat = durable.Format{Name: "transaction hash coverage", Version: 1}
)

type entry struct {
	hashPrefix uint64
	position   proof.Position
}

func (e entry) appendEncoding(buffer []byte) []byte {
	return durable.AppendChecksum(canon.AppendUint64(canon.AppendUint64(buffer, e.hashPrefix), e.position), len(buffer))
}

func readEntries(array *durable.Array, first, count uint64) ([]entry, error) {
	encoded := make([]byte, count*entrySize)
	if err := array.Read(first, encoded); err != nil {
		return nil, err
	}
	entries := make([]entry, 0, count)
	for chunk := range slices.Chunk(encoded, entrySize) {
		if _, err := durable.VerifyChecksum(chunk); err != nil {
			return nil, err
		}
		entries = append(entries, entry{binary.BigEndian.Uint64(chunk), proof.Position(binary.BigEndian.Uint64(chunk[8:]))})
	}
	return entries, nil
}

// Index is not safe for concurrent use. After a crash it reopens at the Height of its last Sync.
type Index struct {
	fileSystem                 vfs.FS
	manifestPath, coveragePath string
	runLength                  uint64
	runs, tail                 *durable.Array
	height                     proof.Height
	// discardedCount is the number of entries in deleted runs.
	discardedCount uint64
	// archivedHeight is the height up to which runs may have been deleted because base runs have their entries.
	archivedHeight proof.Height
	// beforeSync, if set, makes the added batches durable.
	beforeSync func() error
	// failure keeps a partly written run out of the manifest.
	failure error
}

// Open opens or creates the index in directory. runLength applies to a new index only.
func Open(fileSystem vfs.FS, directory string, runLength uint64) (*Index, error) {
	if err := durable.MakeDirectory(fileSystem, directory); err != nil {
		return nil, err
	}
	index := &Index{fileSystem: fileSystem, manifestPath: fileSystem.PathJoin(directory, "manifest"), runLength: runLength}
	index.coveragePath = fileSystem.PathJoin(directory, "coverage")
	var runEntryCount, tailEntryCount uint64
	manifest, err := manifestFormat.ReadFile(fileSystem, index.manifestPath)
	if err == nil {
		reader := canon.NewReader(manifest)
		index.height, index.runLength = proof.Height(reader.ReadUvarint()), reader.ReadUvarint()
		runEntryCount, tailEntryCount = reader.ReadUvarint(), reader.ReadUvarint()
		if reader.Remaining() > 0 {
			index.discardedCount = reader.ReadUvarint()
		}
		if reader.Remaining() > 0 {
			index.archivedHeight = proof.Height(reader.ReadUvarint())
		}
		err = reader.Finish()
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, err
	}
	if coveredHeight, err := index.readCoveredHeight(); err != nil {
		return nil, err
	} else if coveredHeight < index.height {
		if err := durable.RemoveDirectory(fileSystem, directory); err != nil {
			return nil, err
		}
		return Open(fileSystem, directory, runLength)
	}
	index.runs, err = durable.OpenArray(fileSystem, fileSystem.PathJoin(directory, "runs"), entriesFormat, entrySize)
	if err != nil {
		return nil, err
	}
	index.tail, err = durable.OpenArray(fileSystem, fileSystem.PathJoin(directory, "tail"), entriesFormat, entrySize)
	if err != nil {
		return nil, errors.Join(err, index.runs.Close())
	}
	if err := errors.Join(index.runs.Truncate(runEntryCount), index.tail.Truncate(tailEntryCount)); err != nil {
		return nil, errors.Join(err, index.Close())
	}
	return index, nil
}

func (index *Index) readCoveredHeight() (proof.Height, error) {
	coverage, err := coverageFormat.ReadFile(index.fileSystem, index.coveragePath)
	if errors.Is(err, fs.ErrNotExist) {
		return 0, nil
	}
	reader := canon.NewReader(coverage)
	height := proof.Height(reader.ReadUvarint())
	return height, cmp.Or(err, reader.Finish())
}

// Close releases the files without syncing them.
func (index *Index) Close() error { return errors.Join(index.runs.Close(), index.tail.Close()) }

// Height returns the newest height whose batch has been added.
func (index *Index) Height() proof.Height { return index.height }

// SkipTo raises Height to at least height, without the entries of those batches.
func (index *Index) SkipTo(height proof.Height) { index.height = max(index.height, height) }

// AllowDiscards gives each later run its own file. It must precede AddBatch.
func (index *Index) AllowDiscards() { index.runs.SetChunkBytes(index.runLength * entrySize) }

// DiscardBefore deletes runs whose positions are all below position, at which a batch starts. It requires AllowDiscards.
func (index *Index) DiscardBefore(position proof.Position) error {
	initialCount := index.discardedCount
	// Runs are in the order of their batches, so any entry of the next run bounds those of a run.
	for ; index.discardedCount+index.runLength < index.runs.Count(); index.discardedCount += index.runLength {
		entries, err := readEntries(index.runs, index.discardedCount+index.runLength, 1)
		if err != nil {
			return err
		}
		if entries[0].position >= position {
			break
		}
	}
	if index.discardedCount == initialCount {
		return nil
	}
	if err := index.Sync(); err != nil {
		return err
	}
	return index.runs.DiscardBefore(index.discardedCount)
}

// AddBatch adds the transactions of batch, which is at Height+1. After an error the index must be reopened.
func (index *Index) AddBatch(batch *proof.Batch) error {
	if index.failure == nil {
		index.failure = index.addTransactions(batch)
	}
	return index.failure
}

func (index *Index) addTransactions(batch *proof.Batch) error {
	var buffer [entrySize]byte
	position := batch.Header.FirstPosition
	for submissionIndex := range batch.Submissions {
		submission := &batch.Submissions[submissionIndex]
		for offset := range submission.Transactions {
			added := entry{binary.BigEndian.Uint64(submission.TransactionHashes[offset][:]), position}
			position++
			if err := index.tail.Append(added.appendEncoding(buffer[:0])); err != nil {
				return err
			}
			if index.tail.Count() == index.runLength {
				if err := index.sortTailIntoRun(); err != nil {
					return err
				}
			}
		}
	}
	index.height = batch.Header.Height
	return nil
}

// sortTailIntoRun syncs before the tail is reused. A crash can then make the caller add the current
// batch again, which only repeats entries.
func (index *Index) sortTailIntoRun() error {
	var pacer pacing.Pacer
	entries := make([]entry, 0, index.runLength)
	for first := uint64(0); first < index.runLength; first += entriesPerStep {
		step, err := readEntries(index.tail, first, min(entriesPerStep, index.runLength-first))
		if err != nil {
			return err
		}
		entries = append(entries, step...)
		pacer.PauseIfDue()
	}
	var encoded []byte
	for step := range slices.Chunk(sortEntries(entries, &pacer), entriesPerStep) {
		encoded = encoded[:0]
		for _, sorted := range step {
			encoded = sorted.appendEncoding(encoded)
		}
		if err := index.runs.Append(encoded); err != nil {
			return err
		}
		pacer.PauseIfDue()
	}
	if err := index.tail.Truncate(0); err != nil {
		return err
	}
	return index.Sync()
}

// sortEntries returns entries in hash order. Hashes are uniform, so distributing them by their first bits
// leaves a few per bucket. Comparisons alone take 3.5 times as long.
func sortEntries(entries []entry, pacer *pacing.Pacer) []entry {
	bucketBits := bits.Len(uint(len(entries) / 8))
	getBucket := func(e entry) uint64 { return e.hashPrefix >> (64 - bucketBits) }
	offsets := make([]int, 1<<bucketBits+1)
	for _, counted := range entries {
		offsets[getBucket(counted)+1]++
	}
	for bucket := 1; bucket < len(offsets); bucket++ {
		offsets[bucket] += offsets[bucket-1]
	}
	sorted := make([]entry, len(entries))
	for step := range slices.Chunk(entries, entriesPerStep) {
		for _, moved := range step {
			sorted[offsets[getBucket(moved)]] = moved
			offsets[getBucket(moved)]++
		}
		pacer.PauseIfDue()
	}
	start := 0
	for _, end := range offsets {
		slices.SortFunc(sorted[start:end], func(left, right entry) int { return cmp.Compare(left.hashPrefix, right.hashPrefix) })
		if start/entriesPerStep != end/entriesPerStep {
			pacer.PauseIfDue()
		}
		start = end
	}
	return sorted
}

// Sync makes the index durable up to Height.
func (index *Index) Sync() error {
	if index.failure == nil && index.beforeSync != nil {
		index.failure = index.beforeSync()
	}
	if index.failure != nil {
		return index.failure
	}
	if err := errors.Join(index.runs.Sync(), index.tail.Sync(), coverageFormat.WriteFile(index.fileSystem, index.coveragePath, canon.AppendUvarint(nil, index.height))); err != nil {
		return err
	}
	var manifest []byte
	for _, field := range []uint64{uint64(index.height), index.runLength, index.runs.Count(), index.tail.Count()} {
		manifest = canon.AppendUvarint(manifest, field)
	}
	if index.discardedCount > 0 || index.archivedHeight > 0 {
		manifest = canon.AppendUvarint(manifest, index.discardedCount)
	}
	if index.archivedHeight > 0 {
		manifest = canon.AppendUvarint(manifest, index.archivedHeight)
	}
	return manifestFormat.WriteFile(index.fileSystem, index.manifestPath, manifest)
}

// FindCandidates returns, in ascending order, the positions whose hashes start with the same eight
// bytes as hash. The caller compares the whole hashes in the ledger.
func (index *Index) FindCandidates(hash proof.Hash) ([]proof.Position, error) {
	hashPrefix := binary.BigEndian.Uint64(hash[:])
	tail, err := readEntries(index.tail, 0, index.tail.Count())
	var positions []proof.Position
	for _, candidate := range tail {
		if candidate.hashPrefix == hashPrefix {
			positions = append(positions, candidate.position)
		}
	}
	for runStart := index.discardedCount; err == nil && runStart < index.runs.Count(); runStart += index.runLength {
		readEntry := func(offset int) entry {
			entries, readErr := readEntries(index.runs, runStart+uint64(offset), 1)
			if readErr != nil {
				err = readErr
				return entry{hashPrefix: ^hashPrefix}
			}
			return entries[0]
		}
		offset := searchRun(int(index.runLength), hashPrefix, readEntry)
		for ; offset < int(index.runLength) && readEntry(offset).hashPrefix == hashPrefix; offset++ {
			positions = append(positions, readEntry(offset).position)
		}
	}
	slices.Sort(positions)
	return slices.Compact(positions), err
}

// searchRun returns the offset of the first entry with at least hashPrefix. Hashes are uniform, so
// interpolation reads about two pages of a run where bisection reads thirteen. Bisection bounds the rest.
func searchRun(runLength int, hashPrefix uint64, readEntry func(offset int) entry) int {
	const maxInterpolations = 10
	estimateDistance := func(difference uint64) int {
		distance, _ := bits.Mul64(difference, uint64(runLength))
		return int(distance)
	}
	lower, upper, offset := 0, runLength, estimateDistance(hashPrefix)
	for step := 0; step < maxInterpolations && lower < upper; step++ {
		offset = min(max(offset, lower), upper-1)
		if found := readEntry(offset).hashPrefix; found < hashPrefix {
			lower, offset = offset+1, offset+1+estimateDistance(hashPrefix-found)
		} else {
			upper, offset = offset, offset-1-estimateDistance(found-hashPrefix)
		}
	}
	return lower + sort.Search(upper-lower, func(distance int) bool { return readEntry(lower+distance).hashPrefix >= hashPrefix })
}
