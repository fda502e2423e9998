package replay

import (
	"fmt"

	"github.com/vinterhall/vinterdb/internal/format/policy"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/format"
	"github.com/vinterhall/vinterdb/proof/table"
)

type decodedCheck struct {
	name       string
	expression *expr.Node
	columns    table.ColumnSet
}

// tableChecks are the enforced CHECK constraints and the policy checks of one schema.
type tableChecks struct {
	constraints []decodedCheck
	policy      [policy.CheckKindCount]*policy.Check
	// plans is the only field that changes. Executors that share the checks must not use it.
	plans tablePlans
}

// decodeChecks also validates the constraints that are not enforced.
func decodeChecks(schema *table.Schema, rules format.Rules) (_ *tableChecks, err error) {
	checks := new(tableChecks)
	for kind := range policy.CheckKindCount {
		checks.policy[kind], err = policy.DecodeCheck(schema, kind, rules)
		if err != nil {
			return nil, err
		}
	}
	for _, check := range schema.Checks {
		expression, err := (&expr.Decoder{Rules: rules}).Decode(check.Expression, schema)
		if err != nil {
			return nil, fmt.Errorf("CHECK constraint %q of table %s: %w", check.Name, schema.QualifiedName(), err)
		}
		if !check.NotEnforced {
			checks.constraints = append(checks.constraints, decodedCheck{name: check.Name, expression: expression, columns: expression.CollectColumns()})
		}
	}
	return checks, nil
}

// checkCache holds decoded CHECK constraints. They take about a hundred times their encoded size, so it
// starts afresh when it reaches maxCachedCheckBytes.
type checkCache struct {
	checks       map[*table.Schema]*tableChecks
	encodedBytes int
}

const (
	maxCachedCheckBytes = 512 << 10
	// cachedSchemaBytes is added for each schema, which the cache keeps alive.
	cachedSchemaBytes = 1 << 10
)

func (cache *checkCache) getChecks(schema *table.Schema, rules format.Rules) (*tableChecks, error) {
	if cached, isCached := cache.checks[schema]; isCached {
		return cached, nil
	}
	checks, err := decodeChecks(schema, rules)
	if err != nil {
		return nil, err
	}
	if cache.checks == nil || cache.encodedBytes >= maxCachedCheckBytes {
		*cache = checkCache{checks: map[*table.Schema]*tableChecks{}}
	}
	cache.checks[schema] = checks
	cache.encodedBytes += cachedSchemaBytes + countCheckBytes(schema)
	return checks, nil
}

func countCheckBytes(schema *table.Schema) (byteCount int) {
	for i := range schema.Checks {
		byteCount += len(schema.Checks[i].Expression)
	}
	for i := range schema.Policy.Checks {
		byteCount += len(schema.Policy.Checks[i].Expression)
	}
	return byteCount + len(schema.Policy.Transaction.Expression) + len(schema.Policy.Import.Expression)
}

// checkRow checks the size of a new row and the CHECK constraints that its written columns can affect.
func (executor *executor) checkRow(change *rowChange) error {
	schema := change.schema
	if err := executor.chargeWork(executor.countWrittenBytes(change) + workPerColumn*len(schema.Columns) + workPerCheckByte*countCheckBytes(schema)); err != nil {
		return err
	}
	if len(change.newRow) > executor.membership.Limits.MaxRowBytes {
		return newLimitAbort("max_row_bytes").withRow(schema.ID, change.key)
	}
	if change.newRow == nil || len(schema.Checks) == 0 {
		return nil
	}
	checks, err := executor.checks.getChecks(schema, executor.rules)
	if err != nil {
		return err
	}
	values := resizeValues(&executor.updated, schema)
	executor.evaluator.Row, executor.evaluator.Proposed = values, nil
	for _, check := range checks.constraints {
		if change.oldRow != nil && !check.columns.Intersects(change.columns) {
			continue
		}
		if err := schema.DecodeColumns(values, change.newRow, check.columns); err != nil {
			return err
		}
		result, evaluationErr := executor.evaluator.Evaluate(check.expression)
		executor.evaluator.Work += uint64(workPerColumn*len(schema.Columns)) << expressionWorkShift
		switch err := executor.chargeExpressions(); {
		case err != nil:
			return err
		case evaluationErr != nil:
			return newValueAbort(evaluationErr).withRow(schema.ID, change.key)
		case expr.IsFalse(result):
			return newAbort(proof.OutcomeCheckViolation, check.name).withRow(schema.ID, change.key)
		}
	}
	return nil
}
