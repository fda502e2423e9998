package replay

import (
	"bytes"
	"slices"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// maxJobsPerParty is part of the format.
const maxJobsPerParty = 16

// alterTable installs target, which it takes over, at once if the existing rows need no attention, and
// otherwise starts a job.
func (run *commandRun) alterTable(target *table.Schema, nextAutoIncrement uint64) error {
	alterationImpact := run.classifyAlteration(target.ID, target)
	altered, err := run.authorizeIdleTable(target.ID, alterationImpact)
	if err != nil {
		return err
	}
	isApproved := run.proposal.approval.NeedsQuorum || len(altered.Schema.Policy.Approvers) > 0 && alterationImpact != impactImportEnd
	// A quorum may validate the foreign keys of any table, which gives it no right to the counter.
	raise := catalog.CounterRaise{Minimum: nextAutoIncrement, HasQuorum: isApproved && alterationImpact != impactValidation}
	current := altered.Schema
	if !isDerivedFrom(target, current) {
		return newAbort(proof.OutcomeSchemaChanged, "").withTable(current.ID)
	}
	if err := run.authorizeMove(current, target.Database); err != nil {
		return err
	}
	target.Owner = current.Owner
	for i := range target.Columns {
		if column := &target.Columns[i]; keepsValues(current, target, column.ID) {
			column.Fill = current.GetColumn(column.ID).Fill
		}
	}
	if err := run.validateDefinition(current, target); err != nil {
		return err
	}
	isRewrite := needsRewrite(current, target)
	if !isRewrite && !needsScan(current, target) && !run.canExceedRowLimit(current, target) {
		if err := run.raiseCounter(run.party.ID, target, raise); err != nil {
			return err
		}
		return run.installSchema(target, altered.Predecessor)
	}
	if err := run.checkJobQuota(); err != nil {
		return err
	}
	if err := run.validateTarget(current, target); err != nil {
		return err
	}
	if err := validateSelfReferences(current, target, isRewrite); err != nil {
		return err
	}
	if isRewrite {
		target.ID, err = run.allocateTableID()
		redirectForeignKeys(target, current.ID, target.ID)
	} else {
		err = run.reserveIndexIDs(altered, target)
	}
	if err == nil && nextAutoIncrement != 0 {
		err = run.stageSystemRow(catalog.EncodePendingCounterRow(current.ID, raise))
	}
	if err != nil {
		return err
	}
	job := catalog.Job{Table: current.ID, Target: target, Position: run.position, Party: run.party.ID}
	return run.stageSystemRow(job.EncodeRow())
}

func (run *commandRun) checkJobQuota() error {
	if run.hasStartedJob {
		return newSchemaAbort("a transaction may start only one schema change that visits rows")
	}
	run.hasStartedJob = true
	jobs := slices.DeleteFunc(run.catalog.ListJobs(), func(job *catalog.Job) bool { return job.Party != run.party.ID })
	if len(jobs) >= maxJobsPerParty {
		return newLimitAbort("running schema changes")
	}
	return nil
}

// reserveIndexIDs keeps the IDs of target's indexes from being used again, because a failed job leaves
// entries behind. Transactions cannot observe this, so the schema keeps its version.
func (run *commandRun) reserveIndexIDs(altered *catalog.Table, target *table.Schema) error {
	if _, err := catalog.BuildWorkingSchema(altered.Schema, target); err != nil {
		return newSchemaAbort("the old and new columns or indexes together exceed the limit").withTable(target.ID)
	}
	if target.LastIndexID == altered.Schema.LastIndexID {
		return nil
	}
	reserved := *altered
	reserved.Schema = altered.Schema.Clone()
	reserved.Schema.LastIndexID = target.LastIndexID
	return run.stageSystemRow(reserved.EncodeRow())
}

// validateTarget checks the target of a job against the other objects. It runs again when the job
// completes, because they may have changed.
func (executor *executor) validateTarget(current, target *table.Schema) error {
	if _, err := executor.checkFreeName(target.Database, target.Name, current.ID); err != nil {
		return err
	}
	for _, reference := range executor.catalog.ListReferences(current.ID) {
		if key := reference.ForeignKey; reference.Child.ID != current.ID && !keepsValues(current, target, key.ParentColumns...) {
			return newSchemaAbort("foreign key " + key.Name + " refers to a column that would be dropped or converted").withTable(reference.Child.ID)
		}
	}
	if err := executor.validateForeignKeys(current.ID, target); err != nil {
		return err
	}
	return executor.validatePolicyReads(current, target)
}

// validateSelfReferences refuses a foreign key within the table whose parents a job could not look up,
// because it has not copied or indexed all of them yet.
func validateSelfReferences(current, target *table.Schema, isRewrite bool) error {
	for _, key := range listNewForeignKeys(current, target) {
		if key.ParentTable != target.ID {
			continue
		}
		if parentIndex := findIndexPrefix(target, key.ParentColumns, true).index; isRewrite || current.GetIndex(parentIndex.ID) == nil {
			return newSchemaAbort("foreign key " + key.Name + " refers to its own table and must be added by a separate statement").withTable(current.ID)
		}
	}
	return nil
}

// isDerivedFrom reports whether target was made from this version of current and reuses none of its retired IDs.
func isDerivedFrom(target, current *table.Schema) bool {
	return target.Version == current.Version && target.LastColumnID >= current.LastColumnID && target.LastIndexID >= current.LastIndexID &&
		!slices.ContainsFunc(target.Columns, func(column table.Column) bool {
			return column.ID <= current.LastColumnID && current.GetColumn(column.ID) == nil
		}) &&
		!slices.ContainsFunc(target.Indexes, func(index table.Index) bool {
			return index.ID <= current.LastIndexID && current.GetIndex(index.ID) == nil
		})
}

// keepsValues reports whether both schemas have the columns, with the same row and key encodings.
func keepsValues(current, target *table.Schema, columns ...table.ColumnID) bool {
	return !slices.ContainsFunc(columns, func(id table.ColumnID) bool {
		from, to := current.GetColumn(id), target.GetColumn(id)
		return from == nil || to == nil || !from.Type.CanWidenTo(&to.Type)
	})
}

// needsRewrite reports whether stored rows, keys or index entries would be wrong under target.
func needsRewrite(current, target *table.Schema) bool {
	return !slices.Equal(current.PrimaryKey, target.PrimaryKey) ||
		slices.ContainsFunc(target.Columns, func(column table.Column) bool {
			return current.GetColumn(column.ID) != nil && !keepsValues(current, target, column.ID)
		}) ||
		slices.ContainsFunc(target.Indexes, func(index table.Index) bool {
			existing := current.GetIndex(index.ID)
			return existing != nil &&
				(!slices.Equal(existing.Columns, index.Columns) || !slices.Equal(existing.PrefixLengths, index.PrefixLengths) || index.Unique && !existing.Unique)
		})
}

// needsScan reports whether target has an index or a constraint that the stored rows may lack.
func needsScan(current, target *table.Schema) bool {
	return len(listNewIndexes(current, target)) > 0 || len(listNewForeignKeys(current, target)) > 0 ||
		len(listNewNotNullOrdinals(current, target)) > 0 || hasNewChecks(current, target)
}

func hasNewChecks(current, target *table.Schema) bool {
	return slices.ContainsFunc(target.Checks, func(check table.Check) bool {
		return !check.NotEnforced && !slices.ContainsFunc(current.Checks, func(existing table.Check) bool {
			return !existing.NotEnforced && bytes.Equal(existing.Expression, check.Expression)
		})
	})
}

// listNewIndexes returns the secondary indexes that a job must build.
func listNewIndexes(current, target *table.Schema) (indexes []*table.Index) {
	for i := range target.Indexes {
		if index := &target.Indexes[i]; target.ID != current.ID || current.GetIndex(index.ID) == nil {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// listNewForeignKeys returns the foreign keys that a job must validate.
func listNewForeignKeys(current, target *table.Schema) (keys []*table.ForeignKey) {
	for i, key := range target.ForeignKeys {
		isKept := keepsValues(current, target, key.Columns...)
		if key.ParentTable == target.ID {
			key.ParentTable = current.ID
			isKept = isKept && keepsValues(current, target, key.ParentColumns...)
		}
		if !key.IsUnvalidated && (!isKept || !hasValidatedForeignKey(current, &key)) {
			keys = append(keys, &target.ForeignKeys[i])
		}
	}
	return keys
}

// listNewNotNullOrdinals returns the NOT NULL columns of target that a stored row may have NULL in.
func listNewNotNullOrdinals(current, target *table.Schema) (ordinals []int) {
	for ordinal, column := range target.Columns {
		existing := current.GetColumn(column.ID)
		if !column.Nullable && (existing == nil && column.Fill.IsNull() || existing != nil && existing.Nullable) {
			ordinals = append(ordinals, ordinal)
		}
	}
	return ordinals
}
