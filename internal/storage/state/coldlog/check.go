package coldlog

import (
	"context"

	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

// ReadDescription returns the verified nodes of the object for a trusted subtree, without reading its records.
func (log *Log) ReadDescription(ctx context.Context, subtree Subtree) (description Description, _ error) {
	err := log.options.Archive.ReadFrames(ctx, &log.newObject(subtree, nil).Object, subtree.countGroups(), 1, func(_ int, content []byte) (err error) {
		description, err = DecodeDescription(subtree.First, content)
		return err
	})
	return description, err
}

// VisitObject reads and verifies the whole object for a trusted subtree, which need not be in the log, and passes its
// records to visit. It bypasses the cache, except for large values. payload is valid only during the call.
func (log *Log) VisitObject(ctx context.Context, subtree Subtree, visit func(index uint64, payload []byte) error) (Description, error) {
	description, err := log.ReadDescription(ctx, subtree)
	if err != nil {
		return description, err
	}
	holder := log.newObject(subtree, func(ordinal int) merkle.Hash { return description.Nodes[ordinal] })
	return description, log.options.Archive.ReadFrames(ctx, &holder.Object, 0, subtree.countGroups(), func(frame int, content []byte) (err error) {
		reader, first := canon.NewReader(content[entriesOffset:]), subtree.First+uint64(frame)*groupLength
		for index := first; index < first+groupLength && err == nil; index++ {
			stored := readEntry(&reader)
			if stored.isSplit {
				stored.content, err = log.joinPieces(stored.content, Limits{})
			}
			if err == nil {
				err = visit(index, stored.content)
			}
		}
		return err
	})
}
