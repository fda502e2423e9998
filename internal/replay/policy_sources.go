package replay

import (
	"github.com/vinterhall/vinterdb/internal/format/policy"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// validatePolicyReads checks the subqueries of target's policy, and those of other policies that read current.
// current is nil for a new table, and target for one that is dropped or truncated.
//
// Together with the same check of every other change, it keeps each stored check plannable.
func (executor *executor) validatePolicyReads(current, target *table.Schema) error {
	if !executor.rules.HasRulesAcrossRows() {
		return nil
	}
	if target != nil && len(target.Policy.Sources) > 0 {
		if err := executor.validateSources(current, target); err != nil {
			return err
		}
	}
	if current == nil {
		return nil
	}
	readers, err := executor.listReaders(current)
	for i := 0; i < len(readers) && err == nil; i++ {
		// Any party can name a table as absent, so that must cost its owner nothing.
		if readers[i].ID == current.ID || policy.FindSource(readers[i], current.Database, current.Name).IsAbsent {
			continue
		}
		err = executor.chargeWork(workPerCatalogObject * policy.MeasureSource(current))
		if err == nil && target != nil && !policy.HasSameIndexes(current, target) {
			err = executor.chargePlanning(readers[i])
		}
		if err == nil && policy.DescribeBrokenPin(readers[i], current, target, executor.catalog.FindSchema) != "" {
			err = newSchemaAbort("a policy reads a table, column or index that would be dropped, renamed or converted").withTable(readers[i].ID)
		}
	}
	return err
}

// listReaders returns the tables whose policy has a source with the name of read.
func (executor *executor) listReaders(read *table.Schema) ([]*table.Schema, error) {
	return executor.catalog.ListReaders(read.Database, read.Name), executor.chargeWork(workPerCatalogObject * executor.catalog.CountObjects())
}

func (executor *executor) chargePlanning(schema *table.Schema) error {
	work := workPerCatalogObject * countCheckBytes(schema)
	for _, source := range executor.listSources(schema) {
		if source != nil {
			work += workPerCatalogObject * policy.MeasureSource(source)
		}
	}
	return executor.chargeWork(work)
}

func (executor *executor) validateSources(current, target *table.Schema) error {
	if err := executor.chargePlanning(target); err != nil {
		return err
	}
	findSource := executor.catalog.FindSchema
	if forbidden := policy.FindForbiddenSource(current, target, findSource); forbidden != nil {
		return newAbort(proof.OutcomePermissionDenied, "references").withTable(forbidden.ID)
	}
	_, err := policy.BuildPlans(target, findSource)
	isInvalid := err != nil || policy.FindSource(target, target.Database, target.Name) != nil
	if current != nil && !isInvalid {
		isInvalid = policy.FindSource(target, current.Database, current.Name) != nil ||
			policy.HasSameReads(&current.Policy, &target.Policy) && policy.DescribeLostIndex(current, target, findSource, findSource) != ""
	}
	if isInvalid {
		return newSchemaAbort("a subquery of the policy needs another table, column or index").withTable(target.ID)
	}
	return nil
}

// linkReaders gives named to the policies that have waited for a table of that name. It skips a reader with a running
// job or another owner, as linkChildren does.
func (run *commandRun) linkReaders(named *table.Schema) error {
	if !run.rules.HasRulesAcrossRows() {
		return nil
	}
	readers, err := run.listReaders(named)
	for i := 0; i < len(readers) && err == nil; i++ {
		reader := readers[i]
		if !policy.FindSource(reader, named.Database, named.Name).IsAbsent || reader.ID == named.ID || reader.Owner != named.Owner ||
			run.catalog.GetJob(reader.ID) != nil || !named.GetReferrers().Allows(reader.Owner) {
			continue
		}
		if err = run.chargePlanning(reader); err != nil {
			break
		}
		linked := reader.Clone()
		policy.FindSource(linked, named.Database, named.Name).IsAbsent = false
		if _, planErr := policy.BuildPlans(linked, run.catalog.FindSchema); planErr == nil {
			run.changedTables = append(run.changedTables, linked.ID)
			err = run.installSchema(linked, run.catalog.GetTable(linked.ID).Predecessor)
		}
	}
	return err
}

// hasNewCheckText reports whether target has a check with SQL text that current, which may be nil, lacks.
func hasNewCheckText(current, target *table.Schema) bool {
	for kind, check := range target.Policy.Checks {
		if !check.IsPrinted && check != (table.PolicyCheck{}) && (current == nil || check != current.Policy.Checks[kind]) {
			return true
		}
	}
	return false
}
