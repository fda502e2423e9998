package execute

import (
	"errors"
	"fmt"
	"sync"

	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/sql/spill"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof/table"
)

// cancellationInterval is the number of rows between checks of the statement's context.
const cancellationInterval = 16

// sharedState is the part of a run that all of its goroutines use.
type sharedState struct {
	program *Program
	Environment
	memory      memoryPool
	pastReaders map[*plan.Table]*txn.Transaction

	// cacheMutex protects caches, which has those that depend on no outer column.
	cacheMutex sync.Mutex
	caches     map[any]*rowCache

	// Only the statement's goroutine uses the remaining fields.
	skippedRowCount uint64
	// visitLockedRow is nil, or receives each row that a scan of a locked table produces.
	visitLockedRow LockVisitor
	// extraRowCount is added to the LIMIT of candidateNodes, the operators outside subqueries that list the candidates of SKIP LOCKED.
	extraRowCount  int
	candidateNodes []plan.Node
}

func (shared *sharedState) reset() {
	for _, cache := range shared.caches {
		cache.reset()
	}
	shared.Environment, shared.pastReaders, shared.skippedRowCount, shared.visitLockedRow = Environment{}, nil, 0, nil
	shared.memory, shared.extraRowCount, shared.candidateNodes = memoryPool{}, 0, nil
}

// executor builds and runs the operators of one goroutine.
type executor struct {
	program     *Program
	shared      *sharedState
	ctx         scalar.Context
	statement   scalar.Statement
	transaction *txn.Transaction
	// rowCount counts the rows that operators have read, and splitCount the scans that have continued in parallel.
	rowCount, splitCount uint

	// expressionAccount pays for what expressions reserve. It is statementAccount, except inside an aggregate function.
	expressionAccount *memoryAccount
	statementAccount  memoryAccount
	reserve           func(size int) error

	// caches has those that depend on an outer column.
	caches       map[any]*rowCache
	subqueries   map[*plan.Subquery]*subqueryOperator
	commonTables map[*plan.CommonTable]func() error
	// recursions is indexed by plan.Recursion.IterationSlot.
	recursions map[int]*recursionOperator
	// drivingScans passes a parallel pipeline to its scan while that is built.
	drivingScans map[*plan.Scan]*parallelPipeline
	// openScans have an open iterator.
	openScans []*scanOperator
	// idleReaders have the buffers for lookups in spilled caches, which can nest.
	idleReaders []*spill.TableReader
	// worker is set only in a worker of a parallel pipeline.
	worker *worker
}

func newExecutor(shared *sharedState) *executor {
	created := &executor{
		program: shared.program, shared: shared, statementAccount: memoryAccount{pool: &shared.memory},
		caches: map[any]*rowCache{}, subqueries: map[*plan.Subquery]*subqueryOperator{}, commonTables: map[*plan.CommonTable]func() error{},
		recursions: map[int]*recursionOperator{}, drivingScans: map[*plan.Scan]*parallelPipeline{},
	}
	created.ctx.Row, created.ctx.Executor = make([]table.Value, shared.program.query.SlotCount), created
	created.reserve = func(size int) error { return created.expressionAccount.charge(size) }
	return created
}

func (executor *executor) begin(statement scalar.Statement, transaction *txn.Transaction) {
	executor.statement, executor.transaction, executor.expressionAccount = statement, transaction, &executor.statementAccount
	executor.statement.Reserve, executor.rowCount = executor.reserve, 0
	executor.ctx.Reset(&executor.statement, executor.shared.Parameters)
}

// end drops all references to rows and to the session.
func (executor *executor) end() {
	for _, cache := range executor.caches {
		cache.reset()
	}
	clear(executor.ctx.Row)
	executor.ctx.Reset(nil, nil)
	executor.statementAccount.release()
	executor.statement, executor.transaction, executor.idleReaders = scalar.Statement{}, nil, nil
}

// build returns a function that runs node and calls emit for each of its rows. It returns the first error of emit.
func (executor *executor) buildOperator(node plan.Node, emit func() error) func() error {
	switch node := node.(type) {
	case plan.SingleRow:
		return emit
	case *plan.Scan:
		return executor.newScan(node, emit).run
	case *plan.VirtualScan:
		return executor.buildVirtualScan(node, emit)
	case *plan.Filter:
		return executor.buildFilter(node, emit)
	case *plan.Project:
		return executor.buildProject(node, emit)
	case *plan.Join:
		return executor.buildJoin(node, emit)
	case *plan.Materialize:
		return executor.buildMaterialize(node, emit)
	case *plan.Aggregate:
		return executor.buildAggregate(node, emit)
	case *plan.Window:
		return executor.buildWindow(node, emit)
	case *plan.Distinct:
		return executor.buildDistinct(node, emit)
	case *plan.Sort:
		return executor.buildSort(node, emit)
	case *plan.Limit:
		return executor.buildLimit(node, emit)
	case *plan.Union:
		return executor.buildUnion(node, emit)
	case *plan.Intersect:
		return executor.buildIntersect(node, emit)
	case *plan.CommonTableScan:
		return executor.buildCommonTableScan(node, emit)
	case *plan.Recursion:
		return executor.buildRecursion(node, emit)
	case *plan.IterationScan:
		return executor.buildIterationScan(node, emit)
	default:
		panic(fmt.Sprintf("execute: unknown operator %T", node))
	}
}

// countRow is called for each row that an operator reads from a table or a buffer. It returns the error of an
// expression or of a cancellation.
func (executor *executor) countRow() error {
	executor.rowCount++
	if executor.rowCount%cancellationInterval == 0 {
		executor.ctx.CheckCanceled()
	}
	return executor.ctx.Err()
}

// areTrue is false after an error, which is in executor.ctx.
func (executor *executor) areTrue(conditions []*scalar.Expr) bool {
	for _, condition := range conditions {
		if !condition.IsTrue(&executor.ctx) {
			return false
		}
	}
	return executor.ctx.Err() == nil
}

// appendKey appends bytes that are equal exactly if all values are, where NULL equals NULL.
func (executor *executor) appendKey(key []byte, values []*scalar.Expr) []byte {
	for _, value := range values {
		key = value.Type.AppendKey(key, value.EvaluateRetained(&executor.ctx))
	}
	return key
}

// loadSlots writes values to slots.
func (executor *executor) loadSlots(slots []int, values []table.Value) {
	for index, slot := range slots {
		executor.ctx.Row[slot] = values[index]
	}
}

// emitBuffered loads the row of rows with the given index, and calls emit.
func (executor *executor) emitBuffered(rows *rowBuffer, index int, emit func() error) error {
	if err := executor.countRow(); err != nil {
		return err
	}
	executor.loadSlots(rows.slots, rows.getRow(index))
	return emit()
}

// emitAll calls emitBuffered for each row.
func (executor *executor) emitAll(rows *rowBuffer, emit func() error) (err error) {
	for index := 0; index < rows.count && err == nil; index++ {
		err = executor.emitBuffered(rows, index, emit)
	}
	return err
}

// stopSignal is the error by which an operator ends its input early. Each operator has its own.
type stopSignal struct{ _ byte }

func (*stopSignal) Error() string { return "the consumer needs no more rows" }

// ignore returns nil if err is the signal, and otherwise err.
func (signal *stopSignal) ignore(err error) error {
	if errors.Is(err, signal) {
		return nil
	}
	return err
}
