package execute

import (
	"bytes"
	"math"
	"slices"

	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof/table"
)

const maxUnchargedSpanCount = 64

// rowFilter has the conditions that a scan evaluates, and the columns that it decodes and records as read.
type rowFilter struct {
	conditions []*scalar.Expr
	columns    table.ColumnSet
	// isCovered says that the index entries have all that the scan needs of a row.
	isCovered bool
}

type scanOperator struct {
	*executor
	node   *plan.Scan
	schema *table.Schema
	emit   func() error
	// exactFilter omits the conditions that the spans enforce, and inexactFilter has them.
	exactFilter, inexactFilter            rowFilter
	isKeyLive, hasOneIndex, isPointLookup bool
	sources                               map[*plan.ValueList]func() error
	// pipeline is set if the scan may continue in parallel.
	pipeline    *parallelPipeline
	allowsCache bool
	lookupCount uint
	lookups     *rowCache

	// The remaining fields belong to one run.
	reader *txn.Transaction
	// iterator stays open between the ranges of a reader that records nothing.
	iterator *state.Iterator
	// versions is set during a scan in version order.
	versions        *state.VersionScan
	filter          rowFilter
	index           *table.Index
	builder         spanBuilder
	account         *memoryAccount
	processedCount  int
	skipsLockedRows bool
	// producedKeys removes the duplicates of paths on different indexes.
	producedKeys keySet
}

func (executor *executor) newScan(node *plan.Scan, emit func() error) *scanOperator {
	scan := &scanOperator{
		executor: executor, node: node, schema: node.Table.Schema, emit: emit, account: executor.newAccount(),
		exactFilter:   executor.program.newRowFilter(node, node.Conditions),
		inexactFilter: executor.program.newRowFilter(node, slices.Concat(node.Rechecks, node.Conditions)),
		isKeyLive:     slices.Contains(executor.program.liveSlots[node], node.Table.KeySlot), hasOneIndex: node.HasOneIndex(),
		pipeline: executor.drivingScans[node], builder: spanBuilder{ctx: &executor.ctx, schema: node.Table.Schema},
	}
	scan.producedKeys.account = scan.account
	scan.allowsCache = allowsLookupCache(node) && !scan.isKeyLive
	scan.isPointLookup = isPointLookup(node)
	delete(executor.drivingScans, node)
	for _, path := range node.Paths {
		for index := range path.Prefix {
			scan.buildSource(&path.Prefix[index])
		}
	}
	return scan
}

func (program *Program) newRowFilter(node *plan.Scan, conditions []*scalar.Expr) rowFilter {
	filter, read := rowFilter{conditions: conditions}, plan.CollectReadSlots(conditions...)
	read.Add(program.liveSlots[node]...)
	for ordinal := range node.Table.Schema.Columns {
		if read.Contains(node.Table.FirstSlot + ordinal) {
			filter.columns = filter.columns.With(node.Table.Schema.Columns[ordinal].ID)
		}
	}
	filter.isCovered = !read.Contains(node.Table.KeySlot) && isCoveredByIndex(node, filter.columns)
	return filter
}

func (scan *scanOperator) buildSource(list *plan.ValueList) {
	if list.Source == nil {
		return
	} else if scan.sources == nil {
		scan.sources = map[*plan.ValueList]func() error{}
	}
	scan.sources[list] = scan.buildPipeline(list.Source, func() error {
		scan.builder.evaluateList(list)
		return scan.account.charge(2 * (valueSize + len(scan.builder.values[len(scan.builder.values)-1].Text())))
	})
}

func (scan *scanOperator) runSource(list *plan.ValueList) error { return scan.sources[list]() }

func (executor *executor) getReader(source *plan.Table) *txn.Transaction {
	if source.AsOf != nil {
		return executor.shared.pastReaders[source]
	}
	return executor.transaction
}

func (scan *scanOperator) run() (err error) {
	if scan.worker != nil && scan.pipeline != nil {
		return scan.worker.scanPartition(scan)
	}
	scan.reader, scan.skipsLockedRows = scan.getReader(scan.node.Table), scan.isClaimingRows()
	paths := scan.node.Paths
	if scan.isPointLookup && !scan.skipsLockedRows && scan.buildPointKey() {
		err = scan.readPoint()
	} else if scan.hasOneIndex {
		err = scan.readPaths(paths)
	} else {
		for index := 0; index < len(paths) && err == nil; index++ {
			err = scan.readPaths(paths[index : index+1])
		}
		scan.producedKeys.reset()
	}
	scan.reader = nil
	scan.account.release()
	return err
}

// readPaths takes paths of one index.
func (scan *scanOperator) readPaths(paths []plan.IndexPath) (err error) {
	builder := &scan.builder
	defer builder.reset()
	for index := range paths {
		if err := builder.addPath(&paths[index], scan.runSource); err != nil {
			return err
		}
	}
	if len(builder.spans) > maxUnchargedSpanCount {
		if err := scan.account.charge(spanSize*cap(builder.spans) + 2*len(builder.content)); err != nil {
			return err
		}
	}
	builder.mergeSpans()
	if scan.node.IsReverse {
		slices.Reverse(builder.spans)
	}
	scan.index, scan.filter = paths[0].Index, scan.exactFilter
	if builder.isInexact {
		scan.filter = scan.inexactFilter
	}
	for index := 0; index < len(builder.spans) && err == nil; index++ {
		err = scan.readSpan(&builder.spans[index])
	}
	return err
}

func (scan *scanOperator) readSpan(read *span) error {
	if err := scan.countRow(); err != nil {
		return err
	} else if scan.node.Table.Temporary != nil {
		return scan.readTemporarySpan(read)
	}
	if scan.allowsCache && !scan.builder.isInexact {
		if cache := scan.countLookup(); cache != nil {
			return scan.emitMatches(cache, read.lower, scan.emitCachedRow)
		}
	}
	if read.isUnique && scan.index.ID == table.PrimaryIndex && !scan.skipsLockedRows {
		row, err := scan.reader.Get(scan.schema, read.lower, scan.filter.columns)
		if row == nil || err != nil {
			return err
		} else if scan.isKeyLive {
			return scan.processRow(bytes.Clone(read.lower), row)
		}
		return scan.processRow(read.lower, row)
	}
	bounds := state.Range{Index: scan.index.ID, Lower: read.lower, Upper: read.upper, IsReverse: scan.node.IsReverse}
	if scan.node.IsUnordered {
		if isStarted, err := scan.readInVersionOrder(bounds); isStarted || err != nil {
			return err
		}
	}
	if scan.pipeline != nil && !read.isUnique && scan.shared.visitLockedRow == nil && !scan.skipsLockedRows {
		return scan.pipeline.scanRange(scan, bounds)
	}
	_, err := scan.scanRange(bounds, math.MaxInt, read.isUnique)
	return err
}

// scanRange stops once it and its consumers have read maxRowCount rows. It returns the index entry of the next row,
// or nil if there is none.
func (scan *scanOperator) scanRange(bounds state.Range, maxRowCount int, isUnique bool) ([]byte, error) {
	if scan.reader.IsReadOnly() {
		return scan.scanSnapshot(bounds, maxRowCount, isUnique)
	}
	var iterator *txn.Iterator
	if scan.skipsLockedRows {
		iterator = scan.reader.ScanUnrecorded(scan.schema, bounds)
	} else {
		iterator = scan.reader.Scan(scan.schema, bounds.Index, bounds.Lower, bounds.Upper, bounds.IsReverse, scan.filter.columns)
	}
	defer iterator.Close()
	for initialRowCount := scan.rowCount; iterator.Next(); {
		if scan.rowCount-initialRowCount < uint(maxRowCount) {
			if err := scan.processRow(iterator.Key(), iterator.Row()); err != nil || isUnique {
				return nil, err
			}
		} else if bounds.Index == table.PrimaryIndex {
			return iterator.Key(), nil
		} else {
			return scan.schema.AppendIndexEntry(nil, scan.index, iterator.Key(), iterator.Row())
		}
	}
	return nil, iterator.Err()
}

// processRow decodes row into its slots, and calls filterRow.
func (scan *scanOperator) processRow(key, row []byte) error {
	source := scan.node.Table
	if err := scan.schema.DecodeColumns(scan.ctx.Row[source.FirstSlot:source.KeySlot], row, scan.filter.columns); err != nil {
		return err
	}
	return scan.filterRow(key)
}

// filterRow emits the decoded row if it satisfies the conditions.
func (scan *scanOperator) filterRow(key []byte) error {
	source := scan.node.Table
	scan.processedCount++
	if err := scan.countRow(); err != nil {
		return err
	} else if !scan.areTrue(scan.filter.conditions) {
		return scan.ctx.Err()
	}
	if !scan.hasOneIndex {
		if _, isNew, err := scan.producedKeys.addKey(key); !isNew || err != nil {
			return err
		}
	}
	if scan.skipsLockedRows {
		if isClaimed, err := scan.admitClaimedRow(key); !isClaimed {
			return err
		}
	}
	if source.HasLock() && scan.locksScannedRows(source) {
		scan.transaction.AddPassiveLock(txn.RowAccess{Schema: scan.schema, Key: key}, !source.IsLocked)
	}
	if scan.shared.visitLockedRow != nil && source.IsLocked {
		if err := scan.shared.visitLockedRow(scan.schema, key, scan.filter.columns); err != nil {
			return err
		}
	}
	if scan.isKeyLive {
		scan.ctx.Row[source.KeySlot] = table.NewBytes(key)
	}
	return scan.emit()
}
