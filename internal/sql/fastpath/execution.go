package fastpath

import (
	"context"
	"errors"
	"math"
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/internal/expr"
	"github.com/vinterhall/vinterdb/internal/sql/compile"
	"github.com/vinterhall/vinterdb/internal/sql/dml"
	"github.com/vinterhall/vinterdb/internal/sql/engine"
	"github.com/vinterhall/vinterdb/internal/sql/override"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof/table"
)

// execution is the state of one running statement. It is pooled, so an idle connection holds none of it.
type execution struct {
	session *engine.Session
	ctx     context.Context
	writer  dml.Writer
	// For a prepared statement, template has only the arguments.
	template  template
	evaluator expr.Evaluator
	result    result

	scannedCount int
	// offset and remainingCount are the rows of a query still to be skipped and sent.
	offset, remainingCount uint64
	// keptCount is their sum at the start of the query, which is the number of rows that a sort must keep.
	keptCount uint64

	values  []table.Value
	scratch []byte
	// groups and sorter are empty between statements.
	groups rowBuffer
	sorter sorter
	// lookups holds the encoded rows that a join has looked up.
	lookups rowBuffer
	memory  override.MemoryBudget

	workers *workerLimiter
	// partition is set only for a worker of a parallel scan, which has no session.
	partition *partition
}

type result struct {
	dml.Result
	// rowCount is the number of rows that a query has sent.
	rowCount int64
	// isDeferred says that all writes are deferred operations, so that their counts are provisional in autocommit.
	isDeferred                 bool
	isUpdate                   bool
	matchedCount, changedCount uint64
}

// runPlan is one attempt at the statement.
func (execution *execution) runPlan(session *engine.Session, cached *statement) error {
	execution.session, execution.ctx, execution.writer, execution.result = session, session.Context(), session.Writer(), result{}
	plan := cached.getPlan(execution.writer.Transaction.Catalog())
	if plan != nil && len(plan.asOfArguments) > 0 {
		snapshot, err := execution.findPastSnapshot(plan.asOfArguments)
		if err != nil {
			return err
		}
		plan, execution.writer.Transaction = cached.getPlan(snapshot.Catalog()), txn.BeginReadOnly(snapshot)
	}
	if plan == nil || plan.requiresUTC && session.TimeZoneOffset() != 0 || !plan.isPermitted(session) {
		return engine.ErrFallback
	}
	resizeValues(&execution.evaluator.Row, plan.slotCount)
	if !execution.bindParameters(plan.bindings, 0) {
		return engine.ErrFallback
	}
	execution.memory = session.NewMemoryBudget()
	err := plan.run(execution)
	execution.memory.Reset()
	if err != nil && needsGeneralPath(err) && session.DiscardResult() {
		return engine.ErrFallback
	}
	return err
}

func (plan *plan) isPermitted(session *engine.Session) bool {
	for _, privilege := range plan.privileges {
		if session.CheckTablePrivilege(privilege.required, privilege.schema.Database, privilege.schema.Name) != nil {
			return false
		}
	}
	return true
}

// needsGeneralPath is true for the errors that MySQL's less common rules may turn into a success or another
// error, and for a body that may fit its limit with computed values in place of expressions.
func needsGeneralPath(err error) bool {
	_, isColumnError := errors.AsType[*table.ColumnError](err)
	return isColumnError || slices.ContainsFunc([]error{engine.ErrFallback, expr.ErrOverflow, expr.ErrWorkLimit, txn.ErrExpressionTooLong, txn.ErrTransactionTooLarge},
		func(target error) bool { return errors.Is(err, target) })
}

// resizeValues makes *buffer hold count NULLs and returns it.
func resizeValues(buffer *[]table.Value, count int) []table.Value {
	*buffer = append((*buffer)[:0], make([]table.Value, count)...)
	return *buffer
}

// bindParameters sets the evaluator's parameters. argumentOffset is added to the index of each placeholder.
func (execution *execution) bindParameters(bindings []compile.Binding, argumentOffset int) (isValid bool) {
	parameters := resizeValues(&execution.evaluator.Parameters, len(bindings))
	for index := range bindings {
		binding := &bindings[index]
		var value table.Value
		switch argumentIndex := argumentOffset + binding.Argument; {
		case binding.Source == compile.SourceParty:
			value = table.NewString(execution.writer.PartyName)
		case binding.Source == compile.SourceTime:
			value = execution.computeCurrentTime(binding.Target)
		case argumentIndex < 0 || argumentIndex >= len(execution.template.arguments):
			return false // a named placeholder such as :v9
		default:
			value = execution.template.arguments[argumentIndex]
		}
		if parameters[index], isValid = binding.Apply(value); !isValid {
			return false
		}
	}
	return true
}

func (execution *execution) computeCurrentTime(target *table.Type) table.Value {
	now := execution.session.StatementTime().Truncate(time.Second / time.Duration(math.Pow10(int(target.Scale))))
	if target.Kind != table.TypeTimestamp {
		now = now.Add(execution.session.TimeZoneOffset())
	}
	return table.NewDatetime(now.UnixMicro())
}

func (execution *execution) evaluateLimit(limit limitClause) (offset, rowCount uint64, err error) {
	evaluateOperand := func(node *expr.Node, absent uint64) uint64 {
		if node == nil {
			return absent
		}
		value, _ := execution.evaluator.Evaluate(node) // A constant or a parameter cannot fail.
		if value.Kind() != table.KindUint && (value.Kind() != table.KindInt || value.Int() < 0) {
			err = engine.ErrFallback
		}
		return value.Uint()
	}
	offset, rowCount = evaluateOperand(limit.offset, 0), evaluateOperand(limit.rowCount, math.MaxUint64)
	return offset, rowCount, err
}
