package replay

import (
	"slices"
	"sync"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/proof/table"
)

// minRowsPerWorker is about 200 µs of work.
const minRowsPerWorker = 1024

func computeChunkLength(rowCount, workerCount int) int {
	return max(minRowsPerWorker, 1+rowCount/workerCount)
}

// rowResolver validates inserted rows and derives their primary keys before the serial stage. It assumes
// a catalog, and execution uses its results only under that same catalog.
type rowResolver struct {
	keys      arena
	values    []table.Value
	keyBuffer []byte
}

// resolveBody sets the Key of valid rows, which have none in their encoding. This is not metered, so it
// stops at the first invalid row, at which the transaction aborts.
func (resolver *rowResolver) resolveBody(body *txbody.Body, assumed *catalog.Catalog, workerCount int) {
	for i := range body.Tables {
		access := &body.Tables[i]
		written := assumed.GetTable(access.ID)
		switch {
		case written == nil || written.Schema.Version != access.SchemaVersion:
		case workerCount == 1 || len(access.Writes) < 2*minRowsPerWorker:
			if !resolver.resolveWrites(written.Schema, access.Writes) {
				return
			}
		default:
			var workers sync.WaitGroup
			for writes := range slices.Chunk(access.Writes, computeChunkLength(len(access.Writes), workerCount)) {
				workers.Go(func() { new(rowResolver).resolveWrites(written.Schema, writes) })
			}
			workers.Wait()
		}
	}
}

func (resolver *rowResolver) resolveWrites(schema *table.Schema, writes []txbody.Write) (isValid bool) {
	// A collation can expand text. The limit keeps the memory of waiting batches proportional to their size.
	const maxKeyBytesPerRowByte = 4
	values := resizeValues(&resolver.values, schema)
	for i := range writes {
		write := &writes[i]
		if write.Kind.HasKey() || write.Source != nil {
			continue
		}
		if schema.ValidateRow(values, write.Row) != nil {
			return false
		}
		resolver.keyBuffer = schema.AppendPrimaryKey(resolver.keyBuffer[:0], values)
		if len(resolver.keyBuffer) <= maxKeyBytesPerRowByte*len(write.Row) {
			write.Key = resolver.keys.copyBytes(resolver.keyBuffer)
		}
	}
	return true
}

// hasKey reports whether write.Key is the write's primary key, and its row, if it has a whole one, is valid.
func (executor *executor) hasKey(write *txbody.Write) bool {
	return write.Kind.HasKey() || write.Key != nil && executor.catalog == executor.assumedCatalog
}
