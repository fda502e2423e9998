package coldlog

import (
	"fmt"

	"github.com/vinterhall/vinterdb/proof/merkle"
)

// ReadPath returns the siblings that lead from a record below End to its node of KeptLevel. Errors are as for ReadRecord.
func (log *Log) ReadPath(index uint64) ([]merkle.Hash, error) {
	holder := log.findObject(index)
	frame, err := log.readFrame(&holder.Object, holder.findFrame(index), false)
	if err != nil {
		return nil, err
	}
	leafHashes, err := groupFrame(frame).computeLeafHashes(&log.options)
	path := merkle.NewTree(leafHashes[:]).AppendPath(make([]merkle.Hash, 0, KeptLevel), index%groupLength)
	for level := uint8(groupLevel); level < KeptLevel; level++ {
		path = append(path, groupFrame(frame).getSibling(level))
	}
	return path, err
}

// VerifyPath checks an untrusted payload and result of ReadPath, without I/O.
func (log *Log) VerifyPath(index uint64, payload []byte, path []merkle.Hash) error {
	if end := log.End(); index >= end {
		return fmt.Errorf("index=%d is not below the end of the objects, %d", index, end)
	}
	const leafCount = 1 << KeptLevel
	return merkle.VerifyInclusion(log.options.HashPayload(payload), index%leafCount, leafCount, path, log.view.Load().levels[0][index/leafCount])
}
