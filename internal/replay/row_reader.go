package replay

import (
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof/table"
)

// rowReader is the state before the staged changes. Code that stages a transaction reads rows only through it.
// Its methods are as in state.Writer.
type rowReader interface {
	Get(id table.ID, key []byte) (row state.Row, isFound bool, err error)
	Scan(id table.ID, schema *table.Schema, bounds state.Range) *state.Iterator
	ScanVersions(id table.ID, bounds state.Range) *state.Iterator
}
