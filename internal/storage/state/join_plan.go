package state

import (
	"bufio"
	"errors"
	"fmt"
	"io"

	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/storage/state/bitmap"
	"github.com/vinterhall/vinterdb/internal/storage/state/coldlog"
	"github.com/vinterhall/vinterdb/internal/storage/state/lsm"
	"github.com/vinterhall/vinterdb/internal/storage/state/recordlog"
	"github.com/vinterhall/vinterdb/internal/storage/state/sortedrun"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/keyrun"
	"github.com/vinterhall/vinterdb/proof/merkle"
	"github.com/vinterhall/vinterdb/proof/table"
)

// These limits bound the memory of the bitmaps that a join has built but not committed.
const (
	bitsPerCommit    = 1 << 28
	bitmapsPerCommit = 256
)

// joinPlan is what remains of a verified plan once its bitmaps are in the LSM and its records in the logs.
type joinPlan struct {
	// leaf is that of the base height, which the result log does not have yet.
	leaf         proof.ResultLeaf
	resultPrefix recordlog.Prefix
	resultExtent recordlog.Extent
	tables       []*joinedTable
	// runs is empty unless the plan is from a base.
	runs []keyrun.BaseRun
}

// joinedTable has segments without records, and no rows, until they are fetched.
type joinedTable struct {
	tableManifest
	prefix    recordlog.Prefix
	isDropped bool
	// liveCount is that of the prefix. nodes has its nodes of coldlog.KeptLevel, if the plan is from a base.
	liveCount uint64
	nodes     []proof.Hash

	// If isEvicted, the objects take the place of the first segments.
	objects   []coldlog.Description
	isEvicted bool
}

func (plan *joinPlan) encode() []byte {
	buffer := recordlog.AppendExtent(recordlog.AppendPrefix(plan.leaf.Append(nil), &plan.resultPrefix), &plan.resultExtent)
	buffer = keyrun.AppendBaseRuns(buffer, plan.runs)
	for _, joined := range plan.tables {
		buffer = append(canon.AppendUvarint(buffer, joined.id), joined.encode()...)
		buffer = canon.AppendBool(recordlog.AppendPrefix(buffer, &joined.prefix), joined.isDropped)
		buffer = proof.AppendHashes(canon.AppendUvarint(buffer, joined.liveCount), joined.nodes)
	}
	return buffer
}

func decodeJoinPlan(encoded []byte) (*joinPlan, error) {
	reader := canon.NewReader(encoded)
	plan := &joinPlan{leaf: proof.ReadResultLeaf(&reader), resultPrefix: recordlog.ReadPrefix(&reader), resultExtent: recordlog.ReadExtent(&reader)}
	plan.runs = keyrun.ReadBaseRuns(&reader)
	for reader.Remaining() > 0 {
		manifest := readTableManifest(&reader, table.ID(reader.ReadUvarint()))
		plan.tables = append(plan.tables, &joinedTable{
			tableManifest: manifest, prefix: recordlog.ReadPrefix(&reader), isDropped: reader.ReadBool(), liveCount: reader.ReadUvarint(), nodes: proof.ReadHashes(&reader),
		})
	}
	return plan, reader.Finish()
}

// planImporter verifies the output of exportJoinPlan and writes it to an empty store, which is useless after an error.
type planImporter struct {
	store  *Store
	stream io.Reader
	kind   planKind
	plan   joinPlan
	// isTombstone has the keys of the live tombstones among the table definitions, which precede every user table.
	isTombstone map[string]bool
	highestID   table.ID
	// A plan can have thousands of small dropped tables, so they share commits and their logs are flushed in parallel.
	pendingBitmaps  []*bitmapBuilder
	pendingBitCount uint64
	logFlushes      errgroup.Group
}

func (store *Store) importJoinPlan(stream io.Reader, trusted basePoint, kind planKind) (*joinPlan, error) {
	importer := &planImporter{store: store, stream: bufio.NewReaderSize(stream, planBufferBytes), kind: kind, isTombstone: map[string]bool{}}
	importer.logFlushes.SetLimit(MaxJoinRequests)
	if kind == planFromBase {
		if err := importer.importBaseRuns(); err != nil {
			return &importer.plan, err
		}
	}
	var summaries []proof.TableSummary
	err := importer.readRecord(func(header *canon.Reader) (err error) {
		summaries, err = importer.importHeader(header, trusted)
		return err
	})
	for index := 0; index < len(summaries) && err == nil; index++ {
		if err = importer.importTable(&summaries[index]); err != nil {
			err = fmt.Errorf("table=%d: %w", summaries[index].Table, err)
		}
	}
	if err == nil {
		err = importer.importRowCounts()
	}
	if err == nil {
		err = importer.commitPendingBitmaps()
	}
	return &importer.plan, errors.Join(err, importer.logFlushes.Wait())
}

func (importer *planImporter) commitPendingBitmaps() error {
	builders := importer.pendingBitmaps
	if len(builders) == 0 {
		return nil
	}
	importer.pendingBitmaps, importer.pendingBitCount = nil, 0
	return importer.store.commitBitmaps(builders...)
}

// importRowCounts keeps the store's result records equal to those of its peers, whose repairs it serves.
func (importer *planImporter) importRowCounts() error {
	err := importer.readRecord(func(record *canon.Reader) error {
		for _, joined := range importer.plan.tables {
			if rowCount := record.ReadUvarint(); joined.isDropped || importer.kind == planFromBase {
				joined.rowCount = rowCount
			}
		}
		return nil
	})
	if errors.Is(err, io.EOF) && importer.kind == planLiveRows {
		return nil
	}
	return err
}

func (importer *planImporter) readRecord(readContent func(*canon.Reader) error) error {
	const maxRecordBytes = 256 << 20
	payload, err := durable.ReadRecord(importer.stream, maxRecordBytes)
	if err != nil {
		return fmt.Errorf("read the join plan: %w", err)
	}
	reader := canon.NewReader(payload)
	if err := readContent(&reader); err != nil {
		return err
	}
	return reader.Finish()
}

func (importer *planImporter) importHeader(header *canon.Reader, trusted basePoint) ([]proof.TableSummary, error) {
	height := header.ReadUvarint()
	if importer.kind == planComplete && height != uint64(trusted.height) {
		return nil, fmt.Errorf("%w: expected a plan at height=%d, actual %d", ErrUnauthentic, trusted.height, height)
	} else if height == 0 {
		return nil, nil
	}
	prefixEnd := alignToPrefix(height - 1)
	frontier, err := merkle.NewFrontier(prefixEnd, proof.ReadHashes(header))
	if err != nil {
		return nil, fmt.Errorf("%w: %w", ErrUnauthentic, err)
	}
	importer.plan.resultPrefix = recordlog.NewEmptyPrefix(&frontier)
	log := recordlog.Create(importer.store.getResultLogOptions(), importer.plan.resultPrefix)
	var leaf proof.ResultLeaf
	for frontier.Size() < height {
		leaf = proof.ReadResultLeaf(header)
		frontier.Append(leaf.Hash())
		// The record of the base height follows once the row counts are known.
		if frontier.Size() < height {
			err = errors.Join(err, log.Append((&resultRecord{leaf: leaf}).appendPayload(nil)))
		}
	}
	rootErr := frontier.VerifyRoot(uint64(trusted.height), proof.ReadHashes(header), trusted.resultRoot)
	summaries := make([]proof.TableSummary, header.ReadCount(2*merkle.HashSize))
	for index := range summaries {
		summaries[index] = proof.ReadTableSummary(header)
		importer.highestID = summaries[index].Table
	}
	if rootErr != nil || uint64(leaf.Height) != height || proof.ComputeStateDigest(summaries) != leaf.StateDigest {
		return nil, fmt.Errorf("%w: the tables at height=%d do not lead to result root %s", ErrUnauthentic, height, trusted.resultRoot)
	}
	if importer.plan.leaf, importer.plan.resultExtent = leaf, log.CopyExtent(); importer.kind == planComplete {
		return summaries, nil // The inventory has the results.
	}
	return summaries, errors.Join(err, log.Flush(&importer.plan.resultExtent))
}

func (importer *planImporter) importTable(summary *proof.TableSummary) error {
	joined := &joinedTable{tableManifest: tableManifest{id: summary.Table, bitmapRoot: summary.BitmapRoot}}
	importer.plan.tables = append(importer.plan.tables, joined)
	liveBits := newBitmapBuilder(importer.store, summary.Table)
	err := importer.readRecord(func(record *canon.Reader) error {
		isDropped := importer.isTombstone[string(catalog.EncodeTableKey(joined.id))] || catalog.IsExpiredKeyBucket(joined.id, importer.highestID)
		if joined.isDropped = record.ReadBool(); joined.isDropped && (!isDropped || importer.kind == planComplete) {
			return fmt.Errorf("%w: the plan omits a table that it must have", ErrUnauthentic)
		}
		return nil
	})
	for prefixEnd := getPrefixEnd(summary); joined.prefix.End() < prefixEnd && err == nil; {
		err = importer.readRecord(func(record *canon.Reader) error {
			if importer.kind != planLiveRows && !joined.isDropped {
				return joined.importBlock(record, findMaxObjectLevel(joined.prefix.End(), prefixEnd), liveBits)
			}
			subtree := recordlog.Subtree{First: joined.prefix.End(), Level: record.ReadUint8(), Root: proof.ReadHash(record)}
			if !subtree.IsValid() || subtree.End() > prefixEnd {
				return fmt.Errorf("%w: no subtree has first=%d and level=%d", ErrUnauthentic, subtree.First, subtree.Level)
			}
			joined.prefix.Segments = append(joined.prefix.Segments, recordlog.Segment{Subtree: subtree})
			indexes := readIndexes(record, subtree.First, subtree.End())
			if joined.isDropped {
				return nil
			}
			joined.liveCount += uint64(len(indexes))
			return liveBits.extendTo(subtree.End(), indexes)
		})
	}
	if err == nil {
		err = importer.importLastVersions(joined, summary, liveBits)
	}
	if err != nil || joined.isDropped {
		return err
	}
	if actual := liveBits.tree.ComputeRoot(); actual != summary.BitmapRoot {
		return fmt.Errorf("%w: expected bitmap root %s, actual %s", ErrUnauthentic, summary.BitmapRoot, actual)
	}
	importer.pendingBitmaps = append(importer.pendingBitmaps, liveBits)
	importer.pendingBitCount += summary.VersionCount
	if len(importer.pendingBitmaps) < bitmapsPerCommit && importer.pendingBitCount < bitsPerCommit {
		return nil
	}
	return importer.commitPendingBitmaps()
}

func (importer *planImporter) importLastVersions(joined *joinedTable, summary *proof.TableSummary, liveBits *bitmapBuilder) error {
	log := recordlog.Create(importer.store.getVersionLogOptions(joined.id), joined.prefix)
	var liveIndexes []uint64
	hasSharedValue := false
	for unflushedBytes := 0; log.RecordCount() < summary.VersionCount; {
		err := importer.readRecord(func(record *canon.Reader) error {
			isLive, payload := record.ReadBool(), record.ReadRaw(record.Remaining())
			if isLive {
				liveIndexes = append(liveIndexes, log.RecordCount())
			}
			version, err := proof.DecodeVersion(payload[min(1, len(payload)):])
			if isLive && joined.id == catalog.TablesID && version.IsTombstone {
				importer.isTombstone[string(version.Key)] = true
			}
			unflushedBytes += len(payload)
			if err != nil {
				return err
			}
			sharesValue, err := appendJoinedVersion(log, payload, &version)
			hasSharedValue = hasSharedValue || sharesValue
			return err
		})
		if err == nil && unflushedBytes >= joinLogFlushBytes {
			joined.extent, unflushedBytes = log.CopyExtent(), 0
			err = log.Flush(&joined.extent)
		}
		if err != nil {
			return err
		}
	}
	joined.extent = log.CopyExtent()
	if actual := log.ComputeRoot(); actual != summary.VersionRoot {
		return fmt.Errorf("%w: expected version root %s, actual %s", ErrUnauthentic, summary.VersionRoot, actual)
	}
	importer.logFlushes.Go(func() error { return log.Flush(&joined.extent) })
	if hasSharedValue {
		if err := importer.store.lsm.Commit(0, func(writer *lsm.Writer) {
			writer.Put(newSpace(spaceJoinedSharing, 0, 0), &sortedrun.Entry{Key: canon.AppendUint64(nil, joined.id), Version: joined.prefix.End()})
		}); err != nil {
			return err
		}
	}
	if joined.isDropped {
		return nil
	}
	return liveBits.extendTo(summary.VersionCount, liveIndexes)
}

// bitmapBuilder writes a table's live bitmap and its equal base bitmap, in bounded memory.
type bitmapBuilder struct {
	store         *Store
	id            table.ID
	pool          *bitmap.Pool
	tree          *bitmap.Tree
	committedSize uint64
}

func newBitmapBuilder(store *Store, id table.ID) *bitmapBuilder {
	pool := bitmap.NewPool(baseBitmapCacheBytes)
	return &bitmapBuilder{store: store, id: id, pool: pool, tree: bitmap.Open(store.newBitmapSource(spaceBitmap, id), pool, 0, proof.Hash{})}
}

// extendTo appends the bits up to end, of which those at setIndexes are set.
func (builder *bitmapBuilder) extendTo(end uint64, setIndexes []uint64) (err error) {
	for tree := builder.tree; tree.Size() < end && err == nil; {
		leafEnd := min(end, (tree.Size()/proof.BitmapLeafBits+1)*proof.BitmapLeafBits)
		err = tree.SetBit(leafEnd-1, false)
		for ; len(setIndexes) > 0 && setIndexes[0] < leafEnd && err == nil; setIndexes = setIndexes[1:] {
			err = tree.SetBit(setIndexes[0], true)
		}
		if err == nil {
			err = builder.commitIfDue()
		}
	}
	return err
}

func (builder *bitmapBuilder) commitIfDue() error {
	if builder.tree.Size()-builder.committedSize < bitsPerCommit {
		return nil
	}
	return builder.store.commitBitmaps(builder)
}

func (store *Store) commitBitmaps(builders ...*bitmapBuilder) error {
	changes := make([][]bitmap.Change, len(builders))
	for index, builder := range builders {
		changes[index] = builder.tree.CollectChanges()
	}
	if err := store.lsm.Commit(0, func(writer *lsm.Writer) {
		for index, builder := range builders {
			writeBitmapChanges(writer, newSpace(spaceBitmap, builder.id, 0), changes[index])
			writeBitmapChanges(writer, newSpace(spaceBaseBitmap, builder.id, 0), changes[index])
		}
	}); err != nil {
		return err
	}
	for _, builder := range builders {
		builder.pool.MarkDurable(builder.pool.EndChangeSet())
		builder.committedSize = builder.tree.Size()
	}
	return nil
}
