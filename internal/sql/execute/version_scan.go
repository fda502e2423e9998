package execute

import (
	"cmp"
	"context"
	"sync/atomic"

	"github.com/vinterhall/vinterdb/internal/storage/state"
)

// A full scan of a large table whose order is free follows the version log instead of the primary index. Otherwise random keys would
// take a read per row. The choice depends only on the plan, the transaction and the snapshot, so every node returns the same order.
const (
	// DefaultMinVersionScanRows is the size below which a table keeps the order of its primary key, as in MySQL.
	DefaultMinVersionScanRows = 1 << 18
	// Beyond maxVersionsPerRow, tombstones could cost more than a frame of the archive for each row.
	maxVersionsPerRow = 32
	// The serial ranges grow to maxSerialVersions, so that a scan that stops early has prefetched little.
	maxSerialVersions = 1 << 20
	// A partition is short enough for its rows to wait for their turn, and long enough to hide its first request.
	maxPartitionVersions = 1 << 17
)

// versionRange is the versions [first, end) of a table.
type versionRange struct{ first, end uint64 }

// readInVersionOrder reads all of bounds, which are those of the whole table, or nothing.
func (scan *scanOperator) readInVersionOrder(bounds state.Range) (isStarted bool, _ error) {
	snapshot, id := scan.reader.Snapshot(), scan.schema.ID
	rowCount, versionCount := snapshot.RowCount(id), snapshot.VersionCount(id)
	if rowCount < cmp.Or(scan.shared.MinVersionScanRows, DefaultMinVersionScanRows) || versionCount > maxVersionsPerRow*rowCount ||
		scan.filter.isCovered && scan.reader.IsReadOnly() {
		return false, nil
	}
	reader, err := scan.reader.DelegateScan(scan.schema, bounds, scan.filter.columns)
	if reader == nil {
		return false, err
	}
	var reservedSize atomic.Int64
	defer func() { scan.shared.memory.shrink(int(reservedSize.Load())) }()
	scan.versions = snapshot.NewVersionScan(cmp.Or(scan.statement.Cancel, context.Background()), id, func(size int) (err error) {
		if err = scan.shared.memory.grow(size); err == nil {
			reservedSize.Add(int64(size))
		}
		return err
	})
	defer func() { scan.versions = nil }()
	for first, length := uint64(0), uint64(firstSplitWork); first < versionCount; length = min(splitRetryFactor*length, maxSerialVersions) {
		if err := scan.scanVersions(scan.versions, versionRange{first, first + length}, 1); err != nil {
			return true, err
		}
		if first += length; scan.pipeline == nil || first+3*minPartitionWork > versionCount {
			continue
		}
		isSplit, err := scan.splitScan(func(workerCount int) (bool, error) {
			return true, scan.pipeline.mergePartitions(scan, reader, divideVersions(versionRange{first, versionCount}, workerCount), workerCount)
		})
		if isSplit || err != nil {
			return true, err
		}
	}
	return true, nil
}

func (scan *scanOperator) scanVersions(versions *state.VersionScan, read versionRange, readerCount int) error {
	err := versions.VisitRows(read.first, read.end, readerCount, scan.processRow)
	if err != nil && scan.ctx.CheckCanceled() {
		return scan.ctx.Err()
	}
	return err
}

func divideVersions(all versionRange, workerCount int) (partitions []partition) {
	length := min(max((all.end-all.first)/uint64(partitionsPerWorker*workerCount), minPartitionWork), maxPartitionVersions)
	for first := all.first; first < all.end; first += length {
		partitions = append(partitions, partition{versions: versionRange{first, first + length}, results: make(chan workerResult, maxQueuedBatchCount)})
	}
	return partitions
}
