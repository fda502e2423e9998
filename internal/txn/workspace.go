package txn

import (
	"sync"

	"github.com/vinterhall/vinterdb/internal/format/policy"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

// maxPooledBodyBytes limits the transactions whose workspace is reused, and so the size of pooled buffers.
const maxPooledBodyBytes = 16 << 10

// pooledRecordCount covers the tables, rows and writes of a typical transaction.
const pooledRecordCount = 8

// workspace is the memory that transactions pass on to each other.
type workspace struct {
	// The content of these buffers lasts for one call of a Transaction's method.
	evaluator     expr.Evaluator
	scratchValues []table.Value
	scratchBytes  []byte
	scratchTables []txbody.TableAccess
	// policyEvaluator and policyInputs serve PreparePolicyCheck.
	policyEvaluator expr.Evaluator
	policyInputs    policy.Inputs

	// These hold the first records of the transaction.
	firstTables    [pooledRecordCount]*tableState
	firstWrites    [pooledRecordCount]*bufferedWrite
	tableStates    arena[tableState]
	rowStates      arena[rowState]
	bufferedWrites arena[bufferedWrite]
}

// arena stores its first values inline and later ones on the heap.
type arena[T any] struct {
	usedCount int
	values    [pooledRecordCount]T
}

func (storage *arena[T]) allocateValue(value T) (stored *T) {
	if storage.usedCount < len(storage.values) {
		stored = &storage.values[storage.usedCount]
		storage.usedCount++
	} else {
		stored = new(T)
	}
	*stored = value
	return stored
}

func (storage *arena[T]) clearValues() {
	clear(storage.values[:storage.usedCount])
	storage.usedCount = 0
}

var workspacePool = sync.Pool{New: func() any { return new(workspace) }}

// getScratchRows returns three reusable rows of the schema's width.
func (buffers *workspace) getScratchRows(schema *table.Schema) (first, second, third []table.Value) {
	width := len(schema.Columns)
	if len(buffers.scratchValues) < 3*width {
		buffers.scratchValues = make([]table.Value, 3*width)
	}
	values := buffers.scratchValues
	return values[:width], values[width : 2*width], values[2*width : 3*width]
}

// getScratchTables returns count elements, whose slices the caller truncates and reuses.
func (buffers *workspace) getScratchTables(count int) []txbody.TableAccess {
	for len(buffers.scratchTables) < count {
		buffers.scratchTables = append(buffers.scratchTables, txbody.TableAccess{})
	}
	return buffers.scratchTables[:count]
}

// ReleaseMemory discards the reads and writes. The row locks and the share of Options.MemoryPool stay until Close.
// Called after EncodeBody, it lets the next transaction reuse the memory while that is still in the CPU's cache.
func (transaction *Transaction) ReleaseMemory() {
	memory := transaction.workspace
	transaction.workspace, transaction.tables, transaction.writes, transaction.payloads = nil, nil, nil, nil
	// An open iterator still refers to its table.
	if memory == nil || transaction.openIteratorCount > 0 || transaction.readBytes+transaction.writeBytes+cap(memory.scratchBytes) > maxPooledBodyBytes {
		return
	}
	clear(memory.firstTables[:])
	clear(memory.firstWrites[:])
	memory.tableStates.clearValues()
	memory.rowStates.clearValues()
	memory.bufferedWrites.clearValues()
	workspacePool.Put(memory)
}
