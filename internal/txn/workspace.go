package txn

import (
	"sync"

	"github.com/vinterhall/vinterdb/internal/expr"
	"github.com/vinterhall/vinterdb/internal/txbody"
	"github.com/vinterhall/vinterdb/proof/table"
)

// maxPooledBodyBytes limits the transactions whose workspace is reused, and so the size of pooled buffers.
const maxPooledBodyBytes = 16 << 10

// workspace holds the buffers whose content lasts for one call of a Transaction's method.
type workspace struct {
	evaluator     expr.Evaluator
	scratchValues []table.Value
	scratchBytes  []byte
	scratchTables []txbody.TableAccess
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

func (transaction *Transaction) releaseWorkspace() {
	if transaction.workspace != nil && transaction.readBytes+transaction.writeBytes+cap(transaction.scratchBytes) <= maxPooledBodyBytes {
		workspacePool.Put(transaction.workspace)
	}
	transaction.workspace = nil
}
