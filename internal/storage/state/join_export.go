package state

import (
	"bufio"
	"errors"
	"fmt"
	"io"
	"math"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/storage/state/bitmap"
	"github.com/vinterhall/vinterdb/internal/storage/state/recordlog"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

// A join plan authenticates the state at a base height, without most of its rows. It consists of durable records:
//
//	header    the base height. Unless it is 0: the result tree's cover before its last recordlog.PrefixAlignment leaves
//	          up to that height, those leaves, the cover up to the trusted root, and the list of proof.TableSummary
//	then, for each table:
//	dropped   a bool. A dropped table has no live version in the plan
//	subtrees  one each, up to getPrefixEnd: its level, its root and the indexes of its live versions. From a base,
//	          a table that is not dropped has the records of writeBlocks instead
//	versions  one for each later version: a bool that says whether it is live, and its payload
//	then:
//	rows      each table's row count. No root covers it, so it is used only for dropped tables and from a base.
//	          Earlier releases omit it

const planBufferBytes = 256 << 10

// getPrefixEnd returns the index up to which a joining store fetches only the live versions.
func getPrefixEnd(summary *proof.TableSummary) uint64 {
	if keepsAllVersions(summary.Table) {
		return 0
	}
	return alignToPrefix(summary.VersionCount)
}

func (store *Store) findPlanHeight(output io.Writer, request planRequest) (proof.Height, error) {
	if request.kind == planComplete {
		return request.rootHeight, store.Snapshot().checkApplied(request.rootHeight)
	}
	height, err := store.FindWindowBase(request.rootHeight)
	if err != nil || request.kind == planLiveRows {
		return height, err
	}
	return store.writeBaseRuns(output, height)
}

func (store *Store) exportJoinPlan(output io.Writer, kind ExportKind, encodedRequest []byte) error {
	request, err := decodePlanRequest(kind, encodedRequest)
	if err != nil {
		return err
	} else if !store.planMutex.TryLock() {
		return errors.New("another node is fetching a join plan")
	}
	defer store.planMutex.Unlock()
	height, err := store.findPlanHeight(output, request)
	if err != nil {
		return err
	}
	if height < store.BaseHeight() {
		return fmt.Errorf("height=%d: %w", height, recordlog.ErrPruned)
	}
	summaries, err := store.ReadTables(height)
	if err != nil {
		return err
	}
	header, err := store.encodePlanHeader(height, request.rootHeight, summaries)
	if err != nil {
		return err
	}
	snapshot, err := store.SnapshotAt(height)
	if err != nil {
		return err
	}
	if _, rowCount := snapshot.CountVersionsAndRows(); request.maxRowCount > 0 && rowCount > request.maxRowCount {
		if _, err := store.writeBaseRuns(io.Discard, height); err == nil {
			return fmt.Errorf("row_count=%d exceeds max_row_count=%d, so the join needs base runs from the party's verifier", rowCount, request.maxRowCount)
		}
	}
	exporter := planExporter{store, snapshot, request.kind, bufio.NewWriterSize(output, planBufferBytes)}
	err = exporter.writeRecord(header)
	var rowCounts []byte
	for index := 0; index < len(summaries) && err == nil; index++ {
		rowCounts = canon.AppendUvarint(rowCounts, snapshot.RowCount(summaries[index].Table))
		err = exporter.writeTable(&summaries[index])
	}
	if err == nil {
		err = exporter.writeRecord(rowCounts)
	}
	if err != nil {
		return err
	}
	return exporter.output.Flush()
}

func (store *Store) encodePlanHeader(height, rootHeight proof.Height, summaries []proof.TableSummary) ([]byte, error) {
	header := canon.AppendUvarint(nil, height)
	if height == 0 {
		return header, nil
	}
	prefixEnd := alignToPrefix(uint64(height) - 1)
	before, err := merkle.AppendCover(nil, store.ResultTree(), 0, prefixEnd)
	if err != nil {
		return nil, err
	}
	header = proof.AppendHashes(header, before)
	for leafHeight := proof.Height(prefixEnd) + 1; leafHeight <= height; leafHeight++ {
		leaf, err := store.ReadResultLeaf(leafHeight)
		if err != nil {
			return nil, err
		}
		header = leaf.Append(header)
	}
	after, err := merkle.AppendCover(nil, store.ResultTree(), uint64(height), uint64(rootHeight))
	header = canon.AppendCount(proof.AppendHashes(header, after), len(summaries))
	for _, summary := range summaries {
		header = summary.Append(header)
	}
	return header, err
}

type planExporter struct {
	store    *Store
	snapshot *Snapshot
	kind     planKind
	output   *bufio.Writer
}

func (exporter planExporter) writeRecord(parts ...[]byte) error {
	_, err := exporter.output.Write(durable.AppendRecord(exporter.output.AvailableBuffer(), parts...))
	return err
}

func (exporter planExporter) writeTable(summary *proof.TableSummary) error {
	target, prefixEnd := exporter.snapshot.getCounts(summary.Table).table, getPrefixEnd(summary)
	isDropped, err := exporter.snapshot.isDropped(summary.Table)
	if err != nil {
		return err
	}
	if exporter.kind == planComplete && target.isDiscarded() {
		return fmt.Errorf("table=%d: %w", target.id, recordlog.ErrPruned)
	}
	isDropped = isDropped && prefixEnd > 0 && exporter.kind != planComplete // Pruning keeps a small table too.
	if err := exporter.writeRecord(canon.AppendBool(nil, isDropped)); err != nil {
		return err
	}
	var liveBits *bitmap.Tree // nil if the table is dropped.
	if !isDropped {
		opened, err := exporter.store.OpenBitmap(summary.Table, exporter.snapshot.height)
		if err != nil {
			return err
		}
		defer opened.Close()
		liveBits = opened.tree
	}
	writePrefix := exporter.writeBlocks
	if isDropped || exporter.kind == planLiveRows {
		writePrefix = exporter.writeSubtrees
	}
	if err := writePrefix(target, prefixEnd, liveBits); err != nil {
		return err
	}
	reader := target.newVersionReader()
	for index := prefixEnd; index < summary.VersionCount && err == nil; index++ {
		isLive := false
		if err = reader.readVersion(index); err == nil && liveBits != nil {
			isLive, err = liveBits.IsSet(index)
		}
		if err == nil {
			err = exporter.writeRecord(reader.version.appendPayload(canon.AppendBool(nil, isLive)))
		}
	}
	return err
}

func (exporter planExporter) writeSubtrees(target *tableStore, end uint64, liveBits *bitmap.Tree) error {
	var err error
	log := target.log
	prefix := *log.GetPrefix()
	switch {
	case liveBits == nil:
		prefix, err = buildEmptyPrefix(log, end)
	case target.cold.End() >= prefix.End() && target.cold.End() > 0 || target.isEvicted.Load():
		prefix, err = target.listObjectSubtrees(end)
	case prefix.IsSealed && (prefix.End() > end || !prefix.HasRecords()):
		prefix = recordlog.Prefix{} // The segments are those of a later height, and the archive has every version.
	}
	if err != nil {
		return err
	}
	if prefix.End() > end {
		return fmt.Errorf("version count=%d: %w", end, recordlog.ErrPruned)
	}
	var subtrees []recordlog.Subtree
	for _, segment := range prefix.Segments {
		subtrees = append(subtrees, segment.Subtree)
	}
	later, err := log.SplitRange(prefix.End(), end, maxSegmentBytes, math.MaxUint64)
	if err != nil {
		return err
	}
	for _, subtree := range append(subtrees, later...) {
		var indexes []uint64
		if liveBits != nil {
			if indexes, err = listSetBits(liveBits, subtree.First, subtree.End()); err != nil {
				return err
			}
		}
		if err := exporter.writeRecord([]byte{subtree.Level}, subtree.Root[:], appendIndexes(nil, indexes, subtree.First)); err != nil {
			return err
		}
	}
	return nil
}
