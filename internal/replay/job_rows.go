package replay

import (
	"crypto/sha256"
	"slices"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// jobPlan lists what a job must establish for each row.
type jobPlan struct {
	*catalog.Job
	current            *table.Schema
	newIndexes         []*table.Index
	newForeignKeys     []*table.ForeignKey
	newNotNullOrdinals []int
	// lookupCount is the number of new unique and foreign keys.
	lookupCount int
	// newIndexSchema is Target with only newIndexes, from which entries are derived. It is nil if a row is checked against
	// all of Target, as in a rewrite and in key order.
	newIndexSchema *table.Schema
	hasNewChecks   bool
}

func newJobPlan(current *table.Schema, job *catalog.Job) *jobPlan {
	plan := &jobPlan{
		Job: job, current: current, newIndexes: listNewIndexes(current, job.Target),
		newForeignKeys: listNewForeignKeys(current, job.Target), newNotNullOrdinals: listNewNotNullOrdinals(current, job.Target),
	}
	plan.lookupCount = len(plan.newForeignKeys)
	for _, index := range plan.newIndexes {
		if index.Unique {
			plan.lookupCount++
		}
	}
	if _, hasSpan := job.GetVersionSpan(); hasSpan && !job.IsRewrite() {
		plan.newIndexSchema, plan.hasNewChecks = new(*job.Target), hasNewChecks(current, job.Target)
		plan.newIndexSchema.Indexes = slices.DeleteFunc(slices.Clone(job.Target.Indexes), func(index table.Index) bool { return current.GetIndex(index.ID) != nil })
	}
	return plan
}

// jobIndex caches, for one catalog, the jobs that a write to each table concerns: the table's own, and
// those that are adding a foreign key to it.
type jobIndex struct {
	catalog *catalog.Catalog
	plans   map[table.ID][]*jobPlan
}

func (index *jobIndex) refreshJobs(current *catalog.Catalog) {
	if index.catalog == current {
		return
	}
	index.catalog, index.plans = current, map[table.ID][]*jobPlan{}
	for _, job := range current.ListJobs() {
		plan := newJobPlan(current.GetSchema(job.Table), job)
		index.plans[job.Table] = appendUnique(index.plans[job.Table], plan)
		for _, key := range plan.newForeignKeys {
			index.plans[key.ParentTable] = appendUnique(index.plans[key.ParentTable], plan)
		}
	}
}

func appendUnique(plans []*jobPlan, plan *jobPlan) []*jobPlan {
	if slices.Contains(plans, plan) {
		return plans
	}
	return append(plans, plan)
}

// maintainJobs applies the staged changes of a valid transaction to the rows that no later step
// visits. A change that violates a job's target ends the job, not the transaction: the target is not in
// force yet.
func (executor *executor) maintainJobs() error {
	if !executor.catalog.HasJobs() {
		return nil
	}
	executor.jobs.refreshJobs(executor.catalog)
	var plans []*jobPlan
	for i := range executor.changes.rows {
		for _, plan := range executor.jobs.plans[executor.changes.rows[i].schema.ID] {
			plans = appendUnique(plans, plan)
		}
	}
	changes := executor.changes.rows
	for _, plan := range plans {
		err := executor.maintainJob(plan, changes)
		isWriterOverLimit := executor.meter.isExhausted() || executor.rules.IsolatesJobs() && executor.meter.exceedsAccessedBytes()
		if abort := asAbort(err); abort != nil && !isWriterOverLimit {
			err = executor.endJob(plan.Job, abort.outcome)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (executor *executor) maintainJob(plan *jobPlan, staged []rowChange) error {
	if err := executor.chargeWork(len(staged) * (1 + len(plan.newForeignKeys))); err != nil {
		return err
	}
	var changes []rowChange
	for _, change := range staged {
		if change.schema.ID != plan.Table || !plan.HasProcessed(change.key, catalog.NewVersion) {
			continue
		}
		if change.oldRow != nil {
			old, _, err := executor.reader.Get(plan.Table, change.key)
			if err != nil {
				return err
			} else if !plan.HasProcessed(change.key, old.Index) {
				change.oldRow, change.columns = nil, table.AllColumns
			}
		}
		changes = append(changes, change)
	}
	// All old copies go first, because a new primary key may pass from one row to another.
	for i := range changes {
		if err := executor.removeCopy(plan, &changes[i]); err != nil {
			return err
		}
	}
	for i := range changes {
		if err := executor.migrateRow(plan, &changes[i]); err != nil {
			return err
		}
	}
	if err := executor.checkTargetKeys(plan, changes); err != nil {
		return err
	}
	for _, key := range plan.newForeignKeys {
		for i := range staged {
			if staged[i].schema.ID != key.ParentTable {
				continue
			}
			if err := executor.checkChildren(&staged[i], catalog.Reference{Child: plan.Target, ForeignKey: key}); err != nil {
				return err
			}
		}
	}
	return nil
}

// removeCopy deletes the copy that a rewrite made of the old row of change, which becomes an insertion.
func (executor *executor) removeCopy(plan *jobPlan, change *rowChange) error {
	if !plan.IsRewrite() || change.oldRow == nil {
		return nil
	}
	key, row, err := executor.convertRow(plan, change.key, change.oldRow)
	if err != nil {
		return err
	}
	executor.changes.stageChange(plan.Target, key, row, nil, table.AllColumns)
	change.oldRow, change.columns = nil, table.AllColumns
	return executor.chargeWork(workPerLookup + len(row))
}

// migrateRow turns change into a change of the job's target and checks the new row by itself. For a
// rewrite it stages the converted row.
func (executor *executor) migrateRow(plan *jobPlan, change *rowChange) (err error) {
	target := plan.Target
	change.schema = target
	if change.newRow == nil {
		return nil
	}
	if plan.IsRewrite() {
		change.key, change.newRow, err = executor.convertRow(plan, change.key, change.newRow)
		if err != nil {
			return err
		}
	} else if executor.canExceedRowLimit(plan.current, target) {
		if err := executor.checkGrownRow(change); err != nil {
			return err
		}
	}
	if err := executor.checkNotNull(change, plan.newNotNullOrdinals); err != nil {
		return err
	}
	if plan.newIndexSchema != nil {
		return executor.checkAdditions(plan, change)
	}
	if err := executor.checkRow(change); err != nil {
		return err
	}
	if err := executor.deriveEntries(change, false, 0); err != nil || !plan.IsRewrite() {
		return err
	}
	existing, err := executor.getData(target.ID, change.key)
	if err != nil {
		return err
	}
	if existing != nil {
		return newDuplicateAbort(target, target.GetIndex(table.PrimaryIndex), change.key)
	}
	executor.changes.stageChange(target, change.key, nil, change.newRow, table.AllColumns)
	if executor.rules.MetersIndirectCosts() {
		return executor.chargeWork(workPerCopiedRow)
	}
	return nil
}

// checkAdditions skips the constraints and indexes that the current schema has too.
func (executor *executor) checkAdditions(plan *jobPlan, change *rowChange) (err error) {
	if plan.hasNewChecks {
		err = executor.checkRow(change)
	} else {
		err = executor.chargeWork(executor.countWrittenBytes(change))
	}
	if err != nil {
		return err
	}
	change.schema = plan.newIndexSchema
	err = executor.deriveEntries(change, false, 0)
	change.schema = plan.Target
	return err
}

func (executor *executor) checkNotNull(change *rowChange, ordinals []int) error {
	if len(ordinals) == 0 {
		return nil
	}
	values := resizeValues(&executor.updated, change.schema)
	if err := change.schema.DecodeRow(values, change.newRow); err != nil {
		return err
	}
	for _, ordinal := range ordinals {
		if values[ordinal].IsNull() {
			return newAbort(proof.OutcomeNullViolation, change.schema.Columns[ordinal].Name).withRow(change.schema.ID, change.key)
		}
	}
	return nil
}

// checkTargetKeys checks the new unique and foreign keys for migrated changes.
func (executor *executor) checkTargetKeys(plan *jobPlan, changes []rowChange) error {
	for i := range changes {
		executor.progress.index = i
		for _, index := range plan.newIndexes {
			if err := executor.checkUnique(&changes[i], index); err != nil {
				return err
			}
		}
		for _, key := range plan.newForeignKeys {
			if err := executor.checkParent(&changes[i], key); err != nil {
				return err
			}
		}
	}
	return nil
}

// convertRow returns the key and content that a row has in the target of a rewrite. They depend on nothing
// but the row, so that a later write finds the copy again.
func (executor *executor) convertRow(plan *jobPlan, key, row []byte) (targetKey, targetRow []byte, err error) {
	values, converted := resizeValues(&executor.current, plan.current), resizeValues(&executor.updated, plan.Target)
	if err := plan.current.DecodeRow(values, row); err != nil {
		return nil, nil, err
	}
	for ordinal := range plan.Target.Columns {
		column := &plan.Target.Columns[ordinal]
		switch sourceOrdinal := plan.current.GetOrdinal(column.ID); {
		case plan.Target.GetConfidentialRule(column.ID) != nil:
			continue
		case sourceOrdinal >= 0:
			executor.meter.used += measureMemberSearch(&column.Type, values[sourceOrdinal])
			converted[ordinal], err = catalog.ConvertValue(executor.rules, values[sourceOrdinal], &plan.current.Columns[sourceOrdinal].Type, &column.Type)
		case column.Hidden && !plan.Target.IsCellColumn(column.ID):
			hash := sha256.Sum256(key)
			converted[ordinal] = table.NewBytes(hash[:table.HiddenKeyLength])
		default:
			converted[ordinal] = column.Fill
		}
		if err == nil && converted[ordinal].IsNull() && !column.Nullable {
			err = table.ErrNull
		}
		if err != nil {
			return nil, nil, newValueAbort(&table.ColumnError{Column: column, Err: err}).withRow(plan.Table, key)
		}
	}
	targetKey = executor.derivePrimaryKey(plan.Target, converted)
	if !isValidKeyLength(targetKey) {
		return nil, nil, newKeyLengthAbort().withRow(plan.Table, key)
	}
	if executor.rowBuffer = executor.rowBuffer[:0]; table.IsImportedRow(row) {
		executor.rowBuffer = table.AppendImportLabel(executor.rowBuffer)
	}
	executor.rowBuffer = plan.Target.AppendRow(executor.rowBuffer, converted)
	return targetKey, executor.retained.copyBytes(executor.rowBuffer), nil
}

// measureMemberSearch returns the work of comparing value with each member of an ENUM or SET.
func measureMemberSearch(columnType *table.Type, value table.Value) uint64 {
	work := len(columnType.Members) * (workPerColumn + len(value.Text()))
	if columnType.Collation.HasExpansions() {
		for _, member := range columnType.Members {
			work += workPerCollatedByte * len(member)
		}
	}
	return uint64(work)
}
