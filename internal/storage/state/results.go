package state

import (
	"errors"
	"fmt"
	"math/bits"
	"slices"

	"github.com/vinterhall/vinterdb/internal/storage/hashtree"
	"github.com/vinterhall/vinterdb/internal/storage/readthrough"
	"github.com/vinterhall/vinterdb/internal/storage/state/recordlog"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/merkle"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Record h-1 of the result log describes height h:
//
//	proof.ResultLeaf
//	bool    the table list is complete, not only the tables that changed
//	bytes   per table, in ascending order of ID: proof.TableSummary, uvarint row count,
//	        uvarint number of versions added at this height
//	list    proof.Outcome
//
// A store that joined at a height has partial records up to it, which end before the outcomes.

// maxOutcomeCount is the largest valid proof.Limits.MaxBatchTransactions.
const maxOutcomeCount = 1 << 20

// Result is the result of one batch.
type Result struct {
	proof.ResultLeaf
	// Outcomes is in position order.
	Outcomes []proof.Outcome
	// ResultRoot is the root of the result tree at Height. Only Writer.Commit sets it.
	ResultRoot proof.Hash
}

type tableResult struct {
	proof.TableSummary
	rowCount, addedCount uint64
}

func (result tableResult) append(buffer []byte) []byte {
	return canon.AppendUvarint(canon.AppendUvarint(result.Append(buffer), result.rowCount), result.addedCount)
}

func readTableResult(reader *canon.Reader) tableResult {
	return tableResult{proof.ReadTableSummary(reader), reader.ReadUvarint(), reader.ReadUvarint()}
}

// resultRecord is a record of the result log with its two lists still encoded.
type resultRecord struct {
	leaf             proof.ResultLeaf
	isComplete       bool
	tables, outcomes []byte
}

func (record *resultRecord) appendPayload(buffer []byte) []byte {
	buffer = canon.AppendBool(record.leaf.Append(buffer), record.isComplete)
	return append(canon.AppendBytes(buffer, record.tables), record.outcomes...)
}

func decodeResultRecord(payload []byte) (resultRecord, error) {
	reader := canon.NewReader(payload)
	record := resultRecord{leaf: proof.ReadResultLeaf(&reader), isComplete: reader.ReadBool(), tables: reader.ReadBytes()}
	record.outcomes = reader.ReadRaw(reader.Remaining())
	return record, reader.Err()
}

func hashResultPayload(payload []byte) proof.Hash {
	reader := canon.NewReader(payload)
	return proof.ReadResultLeaf(&reader).Hash()
}

func appendOutcomes(buffer []byte, outcomes []proof.Outcome) []byte {
	buffer = canon.AppendCount(buffer, len(outcomes))
	for index := range outcomes {
		buffer = outcomes[index].Append(buffer)
	}
	return buffer
}

func decodeOutcomes(encoded []byte) ([]proof.Outcome, error) {
	reader := canon.NewReader(encoded)
	count := reader.ReadCount(2)
	if count > maxOutcomeCount {
		return nil, fmt.Errorf("outcome count=%d exceeds %d", count, maxOutcomeCount)
	}
	outcomes := make([]proof.Outcome, count)
	for index := range outcomes {
		outcomes[index] = proof.ReadOutcome(&reader)
	}
	return outcomes, reader.Finish()
}

// needsCompleteRecord spaces complete records so that they add at most one table per height.
func needsCompleteRecord(height proof.Height, tableCount int) bool {
	const minIntervalBits = 5
	return bits.TrailingZeros64(uint64(height)) >= max(minIntervalBits, bits.Len(uint(tableCount)))
}

func wrapResultError(height proof.Height, err error) error {
	if err != nil {
		return fmt.Errorf("%w: result of height=%d: %w", ErrCorrupt, height, err)
	}
	return nil
}

func (store *Store) getResultLogOptions() recordlog.Options {
	return recordlog.Options{Directory: store.files, Name: "results", HashPayload: hashResultPayload, ChunkBytes: store.options.ChunkBytes}
}

// resultDetail is how much of a record a reader needs.
type resultDetail int

const (
	detailLeaf   resultDetail = iota
	detailTables              // The summaries and row counts.
	detailAll
)

func (record *resultRecord) getDetail() resultDetail {
	switch {
	case len(record.outcomes) > 0:
		return detailAll
	case record.isComplete:
		return detailTables
	}
	return detailLeaf
}

func (store *Store) readResultRecord(height proof.Height, detail resultDetail) (resultRecord, error) {
	if height == 0 {
		return resultRecord{}, fmt.Errorf("height=%d has no result: heights start at 1", height)
	}
	if err := store.Snapshot().checkApplied(height); err != nil {
		return resultRecord{}, err
	}
	cursor := store.results.NewCursor()
	payload, err := cursor.ReadRecord(uint64(height) - 1)
	if err == nil {
		err = store.checkSealedResult(uint64(height) - 1)
	}
	if isArchiveOutage(err) {
		payload, err = store.getFallbackRecord(ResultLog, uint64(height)-1, err)
	}
	if err == nil {
		record, err := decodeResultRecord(payload)
		if err != nil || record.getDetail() >= detail {
			return record, wrapResultError(height, err)
		}
	}
	if err == nil || errors.Is(err, recordlog.ErrPruned) {
		payload, err = store.fetchRecord(resultLogID, uint64(height)-1)
	}
	if err != nil {
		return resultRecord{}, store.reportDamage(store.convertResultDamage(err), err)
	}
	record, err := decodeResultRecord(payload)
	return record, wrapResultError(height, err)
}

// ReadResult returns the outcomes and digest of an applied height.
func (store *Store) ReadResult(height proof.Height) (Result, error) {
	record, err := store.readResultRecord(height, detailAll)
	if err != nil {
		return Result{}, err
	}
	outcomes, err := decodeOutcomes(record.outcomes)
	return Result{ResultLeaf: record.leaf, Outcomes: outcomes}, wrapResultError(height, err)
}

// ReadResultLeaf is ReadResult without the cost of decoding the outcomes.
func (store *Store) ReadResultLeaf(height proof.Height) (proof.ResultLeaf, error) {
	record, err := store.readResultRecord(height, detailLeaf)
	return record.leaf, err
}

// ReadDigest returns the state digest at an applied height, or at height 0.
func (store *Store) ReadDigest(height proof.Height) (proof.Hash, error) {
	if height == 0 {
		return proof.ComputeStateDigest(nil), nil
	}
	leaf, err := store.ReadResultLeaf(height)
	return leaf.StateDigest, err
}

// readTableResults collects the newest entry of each table, back to the last complete record.
func (store *Store) readTableResults(height proof.Height) ([]tableResult, error) {
	newest := store.Snapshot()
	if err := newest.checkApplied(height); err != nil {
		return nil, err
	}
	results := make([]tableResult, len(newest.tables))
	for isComplete := false; !isComplete && height > 0; height-- {
		record, err := store.readResultRecord(height, detailTables)
		if err != nil {
			return nil, err
		}
		reader := canon.NewReader(record.tables)
		for reader.Remaining() > 0 {
			result := readTableResult(&reader)
			if index, found := newest.findTable(result.Table); !found {
				reader.Failf("unknown table=%d", result.Table)
			} else if results[index].VersionCount == 0 {
				results[index] = result
			}
		}
		if err := reader.Err(); err != nil {
			return nil, wrapResultError(height, err)
		}
		isComplete = record.isComplete
	}
	return slices.DeleteFunc(results, func(result tableResult) bool { return result.VersionCount == 0 }), nil
}

// ReadTables returns the leaves of the state digest at height: the summary of every table that has a
// version, in ascending order of ID.
func (store *Store) ReadTables(height proof.Height) ([]proof.TableSummary, error) {
	results, err := store.readTableResults(height)
	summaries := make([]proof.TableSummary, len(results))
	for index := range results {
		summaries[index] = results[index].TableSummary
	}
	return summaries, err
}

// ResultTree returns the result tree over the heights applied so far. Height h is leaf h-1.
func (store *Store) ResultTree() merkle.NodeReader {
	return store.getTree(resultLogID)
}

// ResultRootAt returns the root of the result tree at an applied height. A damaged tree node fails the store.
func (store *Store) ResultRootAt(height proof.Height) (proof.Hash, error) {
	newest := store.Snapshot()
	if err := newest.checkApplied(height); err != nil {
		return proof.Hash{}, err
	}
	root, err := hashtree.ReadVerifiedRoot(store.ResultTree(), uint64(height), uint64(newest.height), newest.resultRoot)
	if errors.Is(err, hashtree.ErrInconsistent) {
		if prefix := store.results.GetPrefix(); uint64(height) < prefix.End() && !prefix.IsSealed {
			return root, fmt.Errorf("%w: %w", readthrough.ErrUnavailable, err) // The node may be the verifier's.
		}
		err = wrapResultError(height, err)
		store.setFailure(err)
	}
	return root, err
}

// treeReader restricts a log's Merkle tree to its first size leaves.
type treeReader struct {
	store *Store
	id    logID
	log   *recordlog.Log
	size  uint64
}

func (store *Store) getTree(id logID) treeReader {
	if id == resultLogID {
		return treeReader{store, id, store.results, uint64(store.Height())}
	}
	if counts := store.Snapshot().getCounts(table.ID(id - 1)); counts.versionCount > 0 {
		return treeReader{store, id, counts.table.log, counts.versionCount}
	}
	return treeReader{}
}

func (tree treeReader) ReadNode(level uint8, index uint64) (proof.Hash, error) {
	if index >= tree.size>>level {
		return proof.Hash{}, fmt.Errorf("node level=%d index=%d is incomplete in a tree of size=%d", level, index, tree.size)
	}
	hash, err := tree.store.readNode(tree.id, tree.log, level, index)
	if err != nil && tree.id == resultLogID && 1<<level < recordlog.GroupLength && tree.log.GetPrefix().IsSealed {
		return tree.store.computeResultNode(level, index)
	}
	return hash, err
}

// computeResultNode reads the leaves through readResultRecord, which uses fallback records and reports damage.
func (store *Store) computeResultNode(level uint8, index uint64) (proof.Hash, error) {
	leafHashes := make([]proof.Hash, 1<<level)
	for ordinal := range leafHashes {
		leaf, err := store.ReadResultLeaf(proof.Height(index<<level) + proof.Height(ordinal) + 1)
		if err != nil {
			return proof.Hash{}, err
		}
		leafHashes[ordinal] = leaf.Hash()
	}
	return merkle.ComputeRoot(leafHashes), nil
}
