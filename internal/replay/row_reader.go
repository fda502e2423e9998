package replay

import (
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof/table"
)

// rowReader is the state before the staged changes. Code that stages a transaction reads rows only through it, because
// that code also runs speculatively, without a writer. Its methods are as in state.Writer.
type rowReader interface {
	Get(id table.ID, key []byte) (row state.Row, isFound bool, err error)
	Scan(id table.ID, schema *table.Schema, bounds state.Range) *state.Iterator
	ScanVersions(id table.ID, bounds state.Range) *state.Iterator
}

// serialReader is the rowReader of the serial executor, whose stalls in Get it reports.
type serialReader struct {
	*state.Writer
	executor *executor
}

func (reader *serialReader) Get(id table.ID, key []byte) (state.Row, bool, error) {
	if row, isLoaded := reader.GetLoaded(id, key); isLoaded {
		return row, row.Data != nil, nil
	}
	defer reader.executor.reportStall(reader.executor.store.StartStallTimer())
	return reader.Writer.Get(id, key)
}

// reportStall starts speculation if the executor has waited for the disk since timer started.
func (executor *executor) reportStall(timer state.StallTimer) {
	if stallTime := timer.GetStallTime(); stallTime > 0 && !executor.isSpeculative() {
		executor.stallTime += stallTime
		executor.speculator.handleStall(executor.progress, stallTime)
	}
}
