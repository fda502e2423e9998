package replay

import (
	"slices"
	"sync/atomic"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/policy"
	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

// finalChecks holds the rules that a transaction must satisfy after its last write. They read the state at its ledger
// position, not at its snapshot, so they cause no conflict.
type finalChecks struct {
	// writes have a check with a subquery, the ledger's time or another operator of format version 4.
	writes []checkedWrite
	// tables have a transaction check or UPDATE COLUMNS, and are in the order of their first write.
	tables []*table.Schema
	runner *policy.Runner
}

type checkedWrite struct {
	schema              *table.Schema
	kind                policy.CheckKind
	key, oldRow, newRow []byte
	writeIndex          int
}

func (checks *finalChecks) reset() {
	clear(checks.writes)
	checks.writes, checks.tables = truncateScratch(checks.writes), checks.tables[:0]
}

// addWrite takes each write of a body, before it is merged with earlier ones of the same row.
func (checks *finalChecks) addWrite(change *rowChange, writeIndex int) {
	schema, kind := change.schema, change.getCheckKind()
	if expr.HasPolicyOperators(kind.GetStored(&schema.Policy).Expression) {
		checks.writes = append(checks.writes, checkedWrite{schema, kind, change.key, change.oldRow, change.newRow, writeIndex})
	}
	replacesRow := kind == policy.InsertCheck && schema.Policy.UpdateColumns.Restricted
	if (replacesRow || schema.Policy.Transaction.Expression != "") && !slices.Contains(checks.tables, schema) {
		checks.tables = append(checks.tables, schema)
	}
}

// runFinalChecks requires that all writes of the body are staged.
func (executor *executor) runFinalChecks() error {
	checks := &executor.finalChecks
	if len(checks.writes) == 0 && len(checks.tables) == 0 {
		return nil
	} else if checks.runner == nil {
		checks.runner = new(policy.Runner)
	}
	checks.runner.Begin(&executor.evaluator, (*subqueryReader)(executor), int64(executor.header.Timestamp), len(executor.changes.rows) > maxLinearChanges)
	defer checks.runner.End()
	for i := range checks.writes {
		executor.progress.index = checks.writes[i].writeIndex
		if err := executor.checkFinalWrite(&checks.writes[i]); err != nil {
			return err
		}
	}
	for _, schema := range checks.tables {
		if err := executor.checkNetChanges(schema); err != nil {
			return err
		}
	}
	return nil
}

func (executor *executor) checkFinalWrite(write *checkedWrite) error {
	plan, err := executor.getPlan(write.schema, write.kind)
	if err != nil {
		return err
	}
	if write.kind == policy.InsertCheck && !executor.isSpeculative() {
		executor.insertPlans.putPlan(write.schema.ID, plan)
	}
	inputs, err := executor.decodePolicyInputs(write.schema, write.oldRow, write.newRow, plan.Columns)
	if err != nil {
		return err
	}
	violation, err := executor.finalChecks.runner.FindViolation(plan, inputs)
	return executor.concludeCheck(write.schema, write.key, violation, err)
}

// checkNetChanges applies UPDATE COLUMNS and the transaction check to the rows as they were before and after the transaction.
func (executor *executor) checkNetChanges(schema *table.Schema) (err error) {
	var plan *policy.Plan
	runner := executor.finalChecks.runner
	runner.ResetTotals()
	if schema.Policy.Transaction.Expression != "" {
		plan, err = executor.getPlan(schema, policy.TransactionCheck)
	}
	if err == nil {
		err = executor.chargeWork(len(executor.changes.rows))
	}
	for i := 0; i < len(executor.changes.rows) && err == nil; i++ {
		if change := &executor.changes.rows[i]; change.schema == schema && !change.isImport() {
			if err = executor.checkUpdatedColumns(change); err == nil && plan != nil {
				err = executor.addToTotals(plan, change)
			}
		}
	}
	if err != nil || runner.CountGroups() == 0 {
		return err
	}
	inputs, err := executor.decodePolicyInputs(schema, nil, nil, 0)
	for index := 0; index < runner.CountGroups() && err == nil; index++ {
		violation, rowKey, evaluationErr := runner.FindGroupViolation(plan, inputs, index)
		err = executor.concludeCheck(schema, rowKey, violation, evaluationErr)
	}
	return err
}

func (executor *executor) addToTotals(plan *policy.Plan, change *rowChange) error {
	inputs, err := executor.decodePolicyInputs(change.schema, change.oldRow, change.newRow, plan.Columns)
	for side, row := range [...][]byte{change.oldRow, change.newRow} {
		if row != nil && err == nil {
			violation, evaluationErr := executor.finalChecks.runner.AddToTotals(plan, inputs, side == 1, change.key)
			err = executor.concludeCheck(change.schema, change.key, violation, evaluationErr)
		}
	}
	return err
}

const insertPlanCount = 64

// insertPlans passes the plans of recent insert checks from the executor to prefetching. Tables can share an element.
type insertPlans [insertPlanCount]atomic.Pointer[policy.Plan]

func (plans *insertPlans) getPlan(id table.ID) *policy.Plan { return plans[id%insertPlanCount].Load() }

func (plans *insertPlans) putPlan(id table.ID, plan *policy.Plan) {
	if plans.getPlan(id) != plan {
		plans[id%insertPlanCount].Store(plan)
	}
}

// tablePlans are the plans of one schema's checks. They are valid in each catalog that has the same sources.
type tablePlans struct {
	// catalog is the last one for which that was verified.
	catalog *catalog.Catalog
	sources []*table.Schema
	byKind  [policy.CheckKindCount]*policy.Plan
}

func (executor *executor) listSources(schema *table.Schema) (sources []*table.Schema) {
	for i := range schema.Policy.Sources {
		sources = append(sources, policy.ResolveSource(schema, &schema.Policy.Sources[i], executor.catalog.FindSchema))
	}
	return sources
}

// getPlan returns the plan of a check that exists. It charges for planning even if the plan is cached.
func (executor *executor) getPlan(schema *table.Schema, kind policy.CheckKind) (*policy.Plan, error) {
	checks, err := executor.checks.getChecks(schema, executor.rules)
	if err != nil {
		return nil, err
	}
	plans := &checks.plans
	if plans.catalog != executor.catalog {
		if sources := executor.listSources(schema); !slices.Equal(sources, plans.sources) {
			*plans = tablePlans{sources: sources}
		}
		plans.catalog = executor.catalog
	}
	if plans.byKind[kind] == nil {
		// validatePolicyReads prevents this error. It would depend only on the catalog, so it must not stop the nodes.
		if plans.byKind[kind], err = checks.policy[kind].BuildPlan(schema, executor.catalog.FindSchema); err != nil {
			return nil, newPolicyAbort(schema, nil, policy.Violation{Kind: kind}.FormatDetail())
		}
	}
	return plans.byKind[kind], executor.chargeWork(workPerColumn * plans.byKind[kind].Size)
}
