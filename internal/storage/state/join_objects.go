package state

import (
	"errors"
	"fmt"

	"github.com/vinterhall/vinterdb/internal/storage/state/bitmap"
	"github.com/vinterhall/vinterdb/internal/storage/state/coldlog"
	"github.com/vinterhall/vinterdb/proof/canon"
)

// With Options.MaxLocalBytes, a join takes the versions of a large table from the party's objects, and stores no segments for them.
// It writes the objects that the archive lacks, because the live versions could exceed the limit.

// findObjects sets the length of joined.objects to the number of its first subtrees that can be objects.
func (joiner *joiner) findObjects(joined *joinedTable, liveBits *bitmap.Tree) error {
	if joiner.options.MaxLocalBytes == 0 || keepsLiveVersions(joined.id) || len(joined.prefix.Segments) == 0 {
		return nil
	}
	encoded, err := joiner.runOnce(fmt.Sprintf("objects-%d", joined.id), func() ([]byte, error) {
		count, err := joiner.countObjects(joined, liveBits)
		return canon.AppendCount(nil, count), err
	})
	reader := canon.NewReader(encoded)
	joined.objects = make([]coldlog.Description, min(reader.ReadUvarint(), uint64(len(joined.prefix.Segments))))
	return err
}

func (joiner *joiner) countObjects(joined *joinedTable, liveBits *bitmap.Tree) (count int, _ error) {
	segments, maxSmallCount := joined.prefix.Segments, joiner.options.MaxLocalBytes/smallTablesPerLimit/defaultRecordBytes
	for liveCount, ordinal := uint64(0), 0; liveCount <= maxSmallCount; ordinal++ {
		if ordinal == len(segments) {
			return 0, nil
		}
		indexes, err := listSetBits(liveBits, segments[ordinal].First, segments[ordinal].End())
		if err != nil {
			return 0, err
		}
		liveCount += uint64(len(indexes))
	}
	for count < len(segments) && coldlog.Subtree(segments[count].Subtree).IsValid() {
		count++
	}
	return count, nil
}

// readObject passes the versions at indexes to addVersion, and returns the encoded description of the part's object.
func (part *tablePart) readObject(subtree coldlog.Subtree, indexes []uint64) (_ []byte, err error) {
	log, ctx := part.joiner.store.newColdLog(part.table.id), part.joiner.ctx
	readVersions := func() (coldlog.Description, error) {
		if len(indexes) == 0 {
			return log.ReadDescription(ctx, subtree)
		}
		part.discardEntries()
		remaining := indexes
		return log.VisitObject(ctx, subtree, func(index uint64, payload []byte) error {
			if len(remaining) == 0 || remaining[0] != index {
				return nil
			}
			remaining = remaining[1:]
			return part.addVersion(index, payload)
		})
	}
	var description coldlog.Description
	exists, err := part.joiner.options.Archive.HasObject(ctx, subtree.ComputeObjectName()) // A read of an unused archive reports an outage.
	if exists {
		description, err = readVersions()
	}
	if (err != nil || !exists) && !isArchiveOutage(err) && ctx.Err() == nil {
		if err = part.joiner.tryPeers(func(peer Peer) error { return part.joiner.store.copyObject(ctx, log, part.table.id, subtree, peer) }); err == nil {
			description, err = readVersions()
		}
	}
	if err != nil {
		return nil, errors.New(err.Error()) // The join's own files are intact.
	}
	return canon.AppendBytes(nil, description.Encode()), nil
}
