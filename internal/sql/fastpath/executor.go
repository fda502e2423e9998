package fastpath

import (
	"errors"
	"math"
	"strings"
	"sync"
	"weak"

	"github.com/vinterhall/vinterdb/internal/expr"
	"github.com/vinterhall/vinterdb/internal/sql/compile"
	"github.com/vinterhall/vinterdb/internal/sql/dml"
	"github.com/vinterhall/vinterdb/internal/sql/engine"
	"github.com/vinterhall/vinterdb/internal/sql/wire"
	"github.com/vinterhall/vinterdb/internal/state"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Executor runs statements for all sessions of a node. It is safe for concurrent use.
//
// Call its methods between Session.StartStatement and Session.FinishStatement. If one returns
// engine.ErrFallback, it has sent and written nothing, and the general path must run the statement.
type Executor struct {
	store      *state.Store
	cache      statementCache
	executions sync.Pool
	workers    workerLimiter
}

// NewExecutor returns an executor with an empty cache.
func NewExecutor(store *state.Store) *Executor {
	return &Executor{store: store, executions: sync.Pool{New: func() any { return new(execution) }}}
}

// ExecuteText runs a statement of the text protocol.
func (executor *Executor) ExecuteText(session *engine.Session, text string) error {
	if err := controlTransaction(session, text); !errors.Is(err, engine.ErrFallback) {
		return err
	}
	execution := executor.executions.Get().(*execution)
	defer executor.releaseExecution(execution)
	if !execution.template.scanStatement(text) {
		return engine.ErrFallback
	}
	return executor.runStatement(session, execution, executor.cache.loadStatement(session.Database(), execution.template.text))
}

// Prepared is a prepared statement of one session. Set Text before the first execution.
type Prepared struct {
	Text string
	// cached is weak, so that prepared statements cannot keep more plans in memory than the cache allows.
	cached weak.Pointer[statement]
}

// ExecutePrepared runs a prepared statement.
func (executor *Executor) ExecutePrepared(session *engine.Session, prepared *Prepared, parameters []wire.Parameter) error {
	if err := controlTransaction(session, prepared.Text); !errors.Is(err, engine.ErrFallback) || len(prepared.Text) > maxStatementLength {
		return err
	}
	execution := executor.executions.Get().(*execution)
	defer executor.releaseExecution(execution)
	for index := range parameters {
		argument, isValid := convertParameter(&parameters[index])
		if !isValid {
			return engine.ErrFallback
		}
		execution.template.arguments = append(execution.template.arguments, argument)
	}
	return executor.runStatement(session, execution, executor.loadPrepared(session, prepared))
}

func (executor *Executor) loadPrepared(session *engine.Session, prepared *Prepared) *statement {
	cached := prepared.cached.Value()
	if cached == nil || cached.database != session.Database() {
		cached = executor.cache.loadStatement(session.Database(), []byte(prepared.Text))
		prepared.cached = weak.Make(cached)
	}
	return cached
}

// DescribePrepared returns the result columns, which the caller must not modify, and the number of placeholders.
func (executor *Executor) DescribePrepared(session *engine.Session, prepared *Prepared) (_ []wire.Column, parameterCount int, _ error) {
	if len(prepared.Text) <= maxStatementLength {
		cached := executor.loadPrepared(session, prepared)
		if plan := cached.getPlan(executor.store.Snapshot().Catalog()); plan != nil && plan.isPermitted(session) {
			return plan.columns, cached.parsed.ParameterCount, nil
		}
	}
	return nil, 0, engine.ErrFallback
}

func convertParameter(parameter *wire.Parameter) (argument table.Value, isValid bool) {
	switch parameter.Kind {
	case wire.ParameterNull:
		return table.Value{}, true
	case wire.ParameterInt:
		return table.NewInt(parameter.Int), true
	case wire.ParameterUint:
		return table.NewUint(uint64(parameter.Int)), true
	case wire.ParameterFloat:
		if integer := int64(parameter.Float); math.Abs(parameter.Float) < 1<<53 && float64(integer) == parameter.Float {
			return table.NewInt(integer), true
		}
		return table.NewFloat64(parameter.Float), true
	case wire.ParameterDecimal:
		number, isValid := compile.ParseNumber(table.NewBytes(parameter.Bytes).Text())
		return number.ToDecimal(), isValid && !number.IsFloat()
	}
	return table.NewBytes(parameter.Bytes), true
}

// controlTransaction runs the plain forms of BEGIN, COMMIT and ROLLBACK.
func controlTransaction(session *engine.Session, text string) (err error) {
	if len(text) > len("start transaction;") {
		return engine.ErrFallback // The text of a prepared statement is not in the CPU's cache.
	}
	switch text = strings.TrimSuffix(text, ";"); {
	case isOneOf(text, "begin", "start transaction"):
		err = session.Begin()
	case isOneOf(text, "commit"):
		err = session.Commit()
	case isOneOf(text, "rollback"):
		session.Rollback()
	default:
		err = engine.ErrFallback
	}
	if err != nil {
		return err
	}
	return session.WriteResult(dml.Result{})
}

func (executor *Executor) runStatement(session *engine.Session, execution *execution, cached *statement) error {
	// An open transaction may have an older catalog, but the kind of the statement is the same for it.
	newest := cached.getPlan(executor.store.Snapshot().Catalog())
	if newest == nil || !session.AllowsFastPath(newest.isWrite) {
		return engine.ErrFallback
	}
	execution.workers = &executor.workers
	commit, err := session.RunStatement(newest.isWrite, func(*txn.Transaction) error { return execution.runPlan(session, cached) })
	result := &execution.result
	switch {
	case err != nil:
		return err
	case !newest.isWrite:
		session.EndResultSet(result.rowCount)
		return nil
	case result.isDeferred && commit.Position != 0 && commit.AffectedRows != result.AffectedRows:
		// Replay found other rows than the snapshot had, and its count is the true one.
		result.AffectedRows, result.matchedCount, result.changedCount = commit.AffectedRows, commit.AffectedRows, commit.AffectedRows
	}
	if result.isUpdate {
		result.formatUpdateInfo()
	}
	return session.WriteResult(result.Result)
}

// releaseExecution keeps the buffers of an execution, unless they are large, and drops its references.
func (executor *Executor) releaseExecution(used *execution) {
	const maxRetainedValues = 1 << 18
	if cap(used.template.arguments)+cap(used.values) > maxRetainedValues {
		return
	}
	*used = execution{
		template: template{
			text: used.template.text[:0], arguments: clearValues(used.template.arguments),
			rowShapes: used.template.rowShapes[:0], shapes: used.template.shapes[:0],
		},
		evaluator: expr.Evaluator{Row: clearValues(used.evaluator.Row), Parameters: clearValues(used.evaluator.Parameters)},
		values:    clearValues(used.values), scratch: used.scratch, groups: used.groups, sorter: used.sorter,
	}
	executor.executions.Put(used)
}

func clearValues(values []table.Value) []table.Value {
	clear(values)
	return values[:0]
}
