package recordlog

import (
	"github.com/vinterhall/vinterdb/internal/storage/inventory"
)

// Export adds the files from which Open can read a log with a sealed or empty prefix, and a flushed extent.
func (log *Log) Export(addFile inventory.AddFileFunc, prefix *Prefix, extent *Extent) error {
	if err := log.records.Export(addFile, extent.RecordBytes, prefix.RecordBytes); err != nil {
		return err
	}
	if err := log.offsets.Export(addFile, computeOffsetBytes(extent.RecordCount()), 0); err != nil {
		return err
	}
	return log.tree.Export(addFile, computeTreeBytes(extent.RecordCount()), 0)
}
