package state

import (
	"errors"

	"github.com/vinterhall/vinterdb/internal/storage/state/coldlog"
	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/table"
)

// With Options.MaxLocalBytes, a join takes the versions of a large table from the party's objects, and stores no segments for them.
// It writes the objects that the archive lacks, because the live versions could exceed the limit.

func (joiner *joiner) isLargeTable(id table.ID, liveCount uint64) bool {
	maxBytes := joiner.options.MaxLocalBytes
	return maxBytes > 0 && !keepsLiveVersions(id) && liveCount > maxBytes/smallTablesPerLimit/defaultRecordBytes
}

// findObjects sets the length of joined.objects to the number of its first subtrees that can be objects.
func (joiner *joiner) findObjects(joined *joinedTable) {
	segments, count := joined.prefix.Segments, 0
	for joiner.isLargeTable(joined.id, joined.liveCount) && count < len(segments) && coldlog.Subtree(segments[count].Subtree).IsValid() {
		count++
	}
	joined.objects, joined.isEvicted = make([]coldlog.Description, count), count > 0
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
		options := coldlog.WriterOptions{Subtree: subtree, IsRepair: true}
		if err = part.joiner.tryPeers(func(peer Peer) error { return part.joiner.store.copyObject(ctx, log, part.table.id, options, peer) }); err == nil {
			description, err = readVersions()
		}
	}
	if err != nil {
		return nil, errors.New(err.Error()) // The join's own files are intact.
	}
	return canon.AppendBytes(nil, description.Encode()), nil
}
