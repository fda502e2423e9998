package replay

import (
	"cmp"
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/format"
	"github.com/vinterhall/vinterdb/proof/table"
)

// A batch runs at most one job step, before its transactions. The log does not wait for replay, so a step
// in every batch could outrun all nodes. Instead a node requests each step with an empty submission,
// after it has replayed the previous one. Steps also run unrequested, slowly, so no job depends on a node.
// Because a dishonest node need not wait, a step also lasts in ledger time, in proportion to its work.
//
// The numbers are part of the format.
const (
	// MinStepInterval is the least ledger time from the end of one step to the next.
	MinStepInterval = 2 * time.Millisecond
	// MaxStepInterval is the ledger time after which any batch runs a step.
	MaxStepInterval = 100 * time.Millisecond

	// maxStepWork ends a step before SchemaStepRows if the rows are large.
	maxStepWork            = 8 << 20
	stepWorkPerMicrosecond = 256

	// In version order, a step has at most maxSharedStepRows rows if transactions wait for it. It passes at most
	// versionsPerStepRow versions for each row that it may have, and versionsPerWork of them for a unit of work.
	maxSharedStepRows                   = 4096
	versionsPerStepRow, versionsPerWork = 1024, 16
	// The first step on a table with more than maxUnprefetchedVersions versions visits none, and lasts prefetchTime. A later one has
	// at most maxUnrequestedStepRows rows unless a node has requested it, so that the prefetched rows outlast a slow archive.
	maxUnrequestedStepRows  = 512
	maxUnprefetchedVersions = 1 << 16
	prefetchTime            = 250 * time.Millisecond
)

func compareStepTimes(left, right *catalog.Job) int {
	return cmp.Compare(left.StepTime, right.StepTime)
}

// ComputeStepTime returns the earliest timestamp of a batch that runs the next step. jobs must not be empty.
func ComputeStepTime(jobs []*catalog.Job, isRequested bool) proof.Timestamp {
	interval := MaxStepInterval
	if isRequested {
		interval = MinStepInterval
	}
	return slices.MaxFunc(jobs, compareStepTimes).StepTime.Add(interval)
}

// advanceJobs runs one step of the job that has waited longest, if one is due.
func (executor *executor) advanceJobs(isRequested bool) error {
	if !executor.catalog.HasJobs() {
		return nil
	}
	jobs := executor.catalog.ListJobs()
	if executor.header.Timestamp < ComputeStepTime(jobs, isRequested) {
		return nil
	}
	job := *slices.MinFunc(jobs, compareStepTimes)
	executor.beginChanges(job.Position)
	err := executor.stageStep(&job, isRequested)
	if abort := asAbort(err); abort != nil {
		executor.discardChanges()
		err = executor.endJob(&job, abort.outcome)
	}
	if err == nil && executor.catalog.GetJob(job.Table) == nil {
		// No row remains to pace the last step of a job.
		err = executor.chargeBudget(job.Party, executor.meter.used)
	}
	if err != nil {
		return err
	}
	if err := executor.commitChanges(); err != nil {
		return err
	}
	executor.recordUsage(job.Party, executor.meter.used, executor.storedBytes)
	return nil
}

// stageStep processes the next rows and updates job, which is a copy.
func (executor *executor) stageStep(job *catalog.Job, isRequested bool) error {
	if err := executor.checkStorageQuota(job.Party); err != nil {
		return err
	}
	if len(job.Cursor) == 0 && executor.rules.VisitsRowsInVersionOrder() {
		span := catalog.VersionSpan{End: executor.writer.VersionCount(job.Table)}
		if job.Cursor = span.EncodeCursor(); span.End > maxUnprefetchedVersions {
			executor.store.PrefetchJob(job)
			job.StepTime = executor.header.Timestamp.Add(prefetchTime)
			return executor.stageSystemRow(job.EncodeRow())
		}
	}
	plan := newJobPlan(executor.catalog.GetSchema(job.Table), job)
	rows, next, err := executor.readStepRows(job, isRequested)
	if err != nil {
		return err
	}
	plan.Job = new(*job) // Speculation may still read the plan when job is updated.
	executor.progress.step = &jobStep{plan, rows}
	changes := make([]rowChange, 0, len(rows))
	for index, row := range rows {
		executor.progress.index = index
		if executor.meter.used >= maxStepWork {
			next = &rows[index]
			break
		}
		changes = append(changes, rowChange{key: row.Key, newRow: row.Data, columns: table.AllColumns})
		if err := executor.migrateRow(plan, &changes[len(changes)-1]); err != nil {
			return err
		}
		// The lookups of checkTargetKeys count toward the step before they happen.
		executor.meter.used += uint64(workPerScan * plan.lookupCount)
	}
	if err := executor.indexStepRows(plan, rows[:len(changes)], changes); err != nil {
		return err
	}
	job.RowCount += uint64(len(changes))
	job.StepTime = executor.header.Timestamp + proof.Timestamp(executor.meter.used/stepWorkPerMicrosecond)
	span, hasSpan := job.GetVersionSpan()
	span.EntryBytes += executor.entries.countMovedBytes()
	if next == nil {
		executor.chargeKeyIndexBackfill(job, span)
		return executor.completeJob(job)
	}
	if job.Cursor, span.Next = next.Key, next.Index; hasSpan {
		job.Cursor = span.EncodeCursor()
	}
	return executor.stageSystemRow(job.EncodeRow())
}

// chargeKeyIndexBackfill counts the entries that verifiers would derive from all versions of a large table, up to a base. They keep those
// on their local disks until a base run has the new index, so without a boundary an idle ledger could fill them.
func (executor *executor) chargeKeyIndexBackfill(job *catalog.Job, span catalog.VersionSpan) {
	if span.End > maxUnprefetchedVersions && job.RowCount > 0 && !job.IsRewrite() {
		baseBytes := uint64(executor.membership.Limits.BaseMiB) << 20
		executor.storedBytes += min(span.EntryBytes/job.RowCount*min(uint64(span.End), baseBytes), baseBytes)
	}
}

// indexStepRows checks the keys of migrated rows and backfills them. In version order the checks come first, so that
// filters answer the lookups in a new unique index.
func (executor *executor) indexStepRows(plan *jobPlan, rows []state.Row, changes []rowChange) error {
	if plan.newIndexSchema == nil {
		if err := executor.backfillIndexes(plan, rows); err != nil {
			return err
		}
		return executor.checkTargetKeys(plan, changes)
	}
	for _, index := range plan.newIndexes {
		if !index.Unique {
			continue
		}
		prefix := newFullPrefix(plan.Target, index)
		values := executor.prefixes.addValues(prefix)
		for i := range changes {
			if value, err := executor.encodeNewPrefix(prefix, &changes[i]); err != nil {
				return err
			} else if value != nil {
				values.addValue(value, nil)
			}
		}
	}
	if err := executor.checkTargetKeys(plan, changes); err != nil {
		return err
	}
	return executor.backfillIndexes(plan, rows)
}

// readStepRows returns the next rows, and the key or version index after them, or nil at the job's end.
func (executor *executor) readStepRows(job *catalog.Job, isRequested bool) (rows []state.Row, next *state.Row, err error) {
	defer executor.reportStall(executor.store.StartStallTimer())
	span, hasSpan := job.GetVersionSpan()
	maxRowCount := min(executor.membership.Limits.SchemaStepRows, format.MaxStepRows)
	switch {
	case !hasSpan:
		return executor.readRowsByKey(job)
	case !isRequested && span.End > maxUnprefetchedVersions:
		maxRowCount = min(maxRowCount, maxUnrequestedStepRows)
	case executor.header.TransactionCount > 0:
		maxRowCount = min(maxRowCount, maxSharedStepRows)
	}
	return executor.readRowsByVersion(job, span, maxRowCount)
}

// readRowsByVersion counts tombstones toward maxRowCount.
func (executor *executor) readRowsByVersion(job *catalog.Job, span catalog.VersionSpan, maxRowCount int) (rows []state.Row, next *state.Row, err error) {
	end := min(span.Next+proof.VersionIndex(maxRowCount*versionsPerStepRow), span.End)
	rows = make([]state.Row, 0, min(maxRowCount, int(end-span.Next)))
	rowCount, byteCount := 0, 0
	err = executor.writer.VisitJobRows(job, span, end, func(row state.Row) bool {
		if rowCount == maxRowCount || byteCount >= maxStepWork {
			end = row.Index
			return false
		}
		if rowCount, byteCount = rowCount+1, byteCount+len(row.Data); row.Data != nil {
			rows = append(rows, row)
		}
		return true
	})
	executor.meter.used += uint64(rowCount*workPerLookup) + uint64(end-span.Next)/versionsPerWork
	if end < span.End {
		next = &state.Row{Index: end}
	}
	return rows, next, err
}

// readRowsByKey counts deleted keys toward the step's size, because skipping them takes time too.
func (executor *executor) readRowsByKey(job *catalog.Job) (rows []state.Row, next *state.Row, err error) {
	versions := executor.writer.ScanVersions(job.Table, state.Range{Lower: job.Cursor})
	defer versions.Close()
	maxKeyCount := executor.membership.Limits.SchemaStepRows
	if executor.rules.CapsStepRows() {
		maxKeyCount = min(maxKeyCount, format.MaxStepRows)
	}
	rows = make([]state.Row, 0, min(maxKeyCount, maxStepWork/workPerLookup))
	for keyCount, byteCount := 0, 0; versions.Next(); keyCount++ {
		row := versions.Row()
		if keyCount >= maxKeyCount || byteCount >= maxStepWork {
			return rows, new(row), nil
		}
		executor.meter.used += workPerLookup
		byteCount += len(row.Data)
		if row.Data != nil {
			rows = append(rows, row)
		}
	}
	return rows, nil, versions.Err()
}

func (executor *executor) backfillIndexes(plan *jobPlan, rows []state.Row) error {
	if plan.IsRewrite() {
		return nil
	}
	for _, index := range plan.newIndexes {
		for _, row := range rows {
			if err := executor.writer.BackfillIndex(plan.Working, index.ID, row); err != nil {
				return err
			}
		}
	}
	return nil
}

// completeJob installs the job's target. After a rewrite, the new table takes over the old one's name,
// AUTO_INCREMENT counter and child tables.
func (executor *executor) completeJob(job *catalog.Job) error {
	current := executor.catalog.GetTable(job.Table)
	if err := executor.validateTarget(current.Schema, job.Target); err != nil {
		return err
	}
	raise, err := executor.takePendingCounter(job)
	if err != nil {
		return err
	}
	if err := executor.endJob(job, proof.Outcome{Code: proof.OutcomeCommitted}); err != nil {
		return err
	}
	target := job.Target.Clone()
	target.Version = current.Schema.Version
	if !job.IsRewrite() {
		if err := executor.raiseCounter(job.Party, target, raise); err != nil {
			return err
		}
		return executor.installSchema(target, current.Predecessor)
	}
	nextValue, err := catalog.ReadCounter(executor.getData, job.Table)
	if err != nil {
		return err
	}
	if err := executor.stageSystemRows(current.EncodeDeletion(), catalog.EncodeCounterRow(target.ID, nextValue)); err != nil {
		return err
	}
	if err := executor.raiseCounter(job.Party, target, raise); err != nil {
		return err
	}
	for _, child := range listChildren(executor.catalog.ListReferences(job.Table)) {
		child = child.Clone()
		redirectForeignKeys(child, job.Table, target.ID)
		if err := executor.installSchema(child, executor.catalog.GetTable(child.ID).Predecessor); err != nil {
			return err
		}
	}
	if err := executor.redirectJobs(current.Schema, job.Target); err != nil {
		return err
	}
	return executor.installSchema(target, job.Table)
}

// redirectJobs makes the targets of running jobs refer to newParent, the rewritten oldParent. A job that is adding a
// foreign key to converted columns has checked its rows against other values, so it is left to fail.
func (executor *executor) redirectJobs(oldParent, newParent *table.Schema) error {
	if !executor.rules.IsolatesJobs() {
		return nil
	}
	refersToParent := func(key table.ForeignKey) bool { return key.ParentTable == oldParent.ID }
	refersToConverted := func(key table.ForeignKey) bool {
		return refersToParent(key) && !keepsValues(oldParent, newParent, key.ParentColumns...)
	}
	for _, job := range executor.catalog.ListJobs() {
		if keys := job.Target.ForeignKeys; !slices.ContainsFunc(keys, refersToParent) || slices.ContainsFunc(keys, refersToConverted) {
			continue
		}
		redirected := *job
		redirected.Target = job.Target.Clone()
		redirectForeignKeys(redirected.Target, oldParent.ID, newParent.ID)
		if err := executor.stageSystemRow(redirected.EncodeRow()); err != nil {
			return err
		}
	}
	return nil
}

func (executor *executor) endJob(job *catalog.Job, outcome proof.Outcome) error {
	if _, err := executor.takePendingCounter(job); err != nil {
		return err
	}
	result := catalog.JobResult{Position: job.Position, Code: outcome.Code, Key: outcome.Key, Detail: outcome.Detail, RowCount: job.RowCount}
	return executor.stageSystemRows(job.EncodeDeletion(), result.EncodeRow())
}
