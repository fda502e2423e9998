// Package execute runs query plans.
//
// Each operator is built once into a function that runs it, and that calls its consumer for each row after writing
// the row's slots. Built operators and their buffers are pooled, so running a cached plan allocates little.
// Unless the transaction is read-only, all reads of stored tables go through txn, which records the keys, ranges and columns that they cover.
package execute

import (
	"sync"

	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/sql/spill"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof/table"
)

// DefaultMaxRecursionDepth is the default of cte_max_recursion_depth.
const DefaultMaxRecursionDepth = 1000

// Environment is what one run of a Program needs.
type Environment struct {
	// Statement.Reserve receives each growth of the run's peak memory. It must change nothing if it fails.
	Statement   *scalar.Statement
	Parameters  []scalar.Parameter
	Transaction *txn.Transaction
	// FindSnapshot returns the state that a value of AS OF selects.
	FindSnapshot func(table.Value) (*state.Snapshot, error)
	// MaxRecursionDepth limits the iterations of a recursive common table expression. 0 selects the default.
	MaxRecursionDepth int
	// SpillSize is 0, or the memory of a run beyond which its large operators continue in Spill.
	SpillSize int
	Spill     *spill.File
	// MinVersionScanRows, unless 0, replaces DefaultMinVersionScanRows. It changes the order of rows, so it is only for tests.
	MinVersionScanRows uint64
	// IsSerial keeps a query whose rows are consumed slowly from holding the shared scan workers.
	IsSerial bool
	// LocksInScans replaces Program.LockRows: scans lock the rows of FOR UPDATE without waiting, as they always do for FOR SHARE.
	LocksInScans bool
	// ClaimedKeys is set by Program.LockRows to the primary keys of the rows that SKIP LOCKED returns.
	ClaimedKeys map[string]bool
}

// Program is a query that is ready to run. It is safe for concurrent use.
type Program struct {
	query *plan.Query
	liveness
	// lockedLookup is set if the only locked table is read by primary keys that are known before the query runs.
	lockedLookup  *plan.Scan
	lockedColumns table.ColumnSet
	// skippingTable is the table of SKIP LOCKED, or nil.
	skippingTable *plan.Table
	instances     sync.Pool
	// statistics is nil except in the single run of Analyze.
	statistics map[plan.Node]*plan.Statistics
}

// NewProgram takes ownership of query.
func NewProgram(query *plan.Query) *Program {
	program := &Program{query: query, liveness: analyzeLiveness(query), lockedLookup: findLockedLookup(query), skippingTable: findSkippingTable(query)}
	if scan := program.lockedLookup; scan != nil {
		program.lockedColumns = program.newRowFilter(scan, scan.Conditions).columns
	}
	return program
}

// Query returns the program's plan, which the caller must not modify.
func (program *Program) Query() *plan.Query { return program.query }

// instance is a program's operators with the state of one run.
type instance struct {
	*executor
	runRoot      func() error
	output       []table.Value
	emit         func([]table.Value) error
	emittedCount uint64
}

func (program *Program) acquireInstance(environment Environment) *instance {
	pooled, isPooled := program.instances.Get().(*instance)
	if !isPooled {
		pooled = &instance{executor: newExecutor(&sharedState{program: program}), output: make([]table.Value, len(program.query.Columns))}
		runRoot := pooled.buildPipeline(program.query.Root, pooled.emitRow)
		closeIterators := pooled.closeIterators
		pooled.runRoot = func() error {
			defer closeIterators()
			return runRoot()
		}
	}
	pooled.shared.Environment, pooled.shared.memory.reserve = environment, environment.Statement.Reserve
	pooled.shared.memory.spillSize = environment.SpillSize
	pooled.begin(*environment.Statement, environment.Transaction)
	return pooled
}

// releaseInstance is not deferred, so that a panic discards the instance.
func (program *Program) releaseInstance(pooled *instance) {
	pooled.end()
	pooled.shared.reset()
	pooled.emit, pooled.emittedCount = nil, 0
	clear(pooled.output)
	program.instances.Put(pooled)
}

func (pooled *instance) emitRow() error {
	for index := range pooled.output {
		pooled.output[index] = pooled.program.query.Columns[index].Value.Evaluate(&pooled.ctx)
	}
	pooled.emittedCount++
	return pooled.emit(pooled.output)
}

// Run calls emit with each row of the result, and stops at its first error. The slice is reused, but its values stay
// valid. foundRowCount is the value of FOUND_ROWS().
func (program *Program) Run(environment Environment, emit func(row []table.Value) error) (foundRowCount uint64, err error) {
	pooled := program.acquireInstance(environment)
	pooled.emit = emit
	if err = pooled.openTables(); err == nil {
		err = pooled.runRoot()
	}
	foundRowCount = pooled.emittedCount + pooled.shared.skippedRowCount
	program.releaseInstance(pooled)
	return foundRowCount, err
}

// Evaluate calls use with a context in which the expressions of bind.Block.FinishExpressions can be evaluated.
// use writes the slots that they read. A subquery is run again only if its outer columns have changed.
func (program *Program) Evaluate(environment Environment, use func(ctx *scalar.Context) error) error {
	pooled := program.acquireInstance(environment)
	err := pooled.openTables()
	if err == nil {
		err = func() error {
			defer pooled.closeIterators()
			return use(&pooled.ctx)
		}()
	}
	program.releaseInstance(pooled)
	return err
}

// openTables records the reads of definitions, and finds the snapshots of AS OF.
func (pooled *instance) openTables() error {
	for _, view := range pooled.program.query.Views {
		if err := pooled.transaction.ReadView(view); err != nil {
			return err
		}
	}
	for _, source := range pooled.program.query.Tables {
		if source.Temporary != nil {
			continue
		} else if source.AsOf == nil {
			if err := pooled.transaction.ReadSchema(source.Schema); err != nil {
				return err
			}
			continue
		}
		snapshot, err := pooled.findSnapshot(source)
		if err != nil {
			return err
		} else if pooled.shared.pastReaders == nil {
			pooled.shared.pastReaders = map[*plan.Table]*txn.Transaction{}
		}
		pooled.shared.pastReaders[source] = txn.BeginReadOnly(snapshot)
	}
	return nil
}

func (pooled *instance) findSnapshot(source *plan.Table) (*state.Snapshot, error) {
	value := source.AsOf.Evaluate(&pooled.ctx)
	if err := pooled.ctx.Err(); err != nil {
		return nil, err
	}
	return pooled.shared.FindSnapshot(value)
}

// IsCurrent reports whether planning the query in environment would give this program, provided that the
// transaction's catalog is the one that it was bound with.
func (program *Program) IsCurrent(environment Environment) bool {
	for _, source := range program.query.Tables {
		snapshot := environment.Transaction.Snapshot()
		if source.AsOf != nil {
			snapshot = program.findMatchingSnapshot(environment, source)
		}
		if snapshot == nil || program.query.UsesRowCounts && plan.ClassifySize(snapshot.RowCount(source.Schema.ID)) != source.SizeClass {
			return false
		}
	}
	return true
}

// findMatchingSnapshot returns nil unless AS OF selects a snapshot that has the table's schema.
func (program *Program) findMatchingSnapshot(environment Environment, source *plan.Table) *state.Snapshot {
	pooled := program.acquireInstance(environment)
	snapshot, err := pooled.findSnapshot(source)
	program.releaseInstance(pooled)
	if err != nil {
		return nil
	}
	schema := snapshot.Catalog().FindSchema(source.Schema.Database, source.Schema.Name)
	if schema == nil || schema.ID != source.Schema.ID || schema.Version != source.Schema.Version {
		return nil
	}
	return snapshot
}
