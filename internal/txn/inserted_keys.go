package txn

import (
	"hash/maphash"

	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/proof/table"
)

// insertedKeys saves a multi-row insert the writeIndex of each unique index, and a scan per row.
type insertedKeys struct {
	// hashes has at least the unique keys of the table's first writeCount writes, all of which are plain inserts.
	hashes     map[uint64]struct{}
	writeCount int
}

var uniqueKeySeed = maphash.MakeSeed()

func hashUniqueKey(index table.IndexID, key []byte) uint64 {
	return maphash.Bytes(uniqueKeySeed, key) + uint64(index)
}

// excludesInsertedKey is true only if all writes of the table are inserts, and none has key in a unique secondary index.
func (accessed *tableState) excludesInsertedKey(index table.IndexID, key []byte) bool {
	if len(accessed.writes) == 0 {
		return true
	} else if accessed.insertedKeys == nil {
		accessed.insertedKeys = &insertedKeys{hashes: map[uint64]struct{}{}}
	}
	keys := accessed.insertedKeys
	for ; keys.writeCount < len(accessed.writes); keys.writeCount++ {
		write := accessed.writes[keys.writeCount]
		if write.Kind != txbody.Insert || write.Source != nil {
			return false
		}
		for _, check := range write.uniqueChecks {
			keys.hashes[hashUniqueKey(check.Index, check.Lower)] = struct{}{}
		}
	}
	_, isFound := keys.hashes[hashUniqueKey(index, key)]
	return !isFound
}
