package replay

import (
	"context"
	"slices"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// CanAdvanceSnapshot reports whether replay gives body the same effect with the height of target as its
// SnapshotHeight. It applies replay's own checks to the versions in between, however old they are, so it takes time
// in proportion to the writes to the tables that body read. body must list the tables of its deferred lookups.
//
// Only origins call it, and no outcome of a given body depends on it. It is safe for concurrent use.
func CanAdvanceSnapshot(ctx context.Context, store *state.Store, body *txbody.Body, target *state.Snapshot) (bool, error) {
	summaries, err := store.ReadTables(body.SnapshotHeight)
	check := snapshotCheck{store: store, target: target, height: body.SnapshotHeight, summaries: summaries}
	for i := 0; i < len(body.Tables) && err == nil; i++ {
		err = check.checkAccess(ctx, &body.Tables[i])
	}
	if asAbort(err) != nil {
		return false, nil
	}
	return err == nil, err
}

// snapshotCheck compares the state at height, whose tables are summaries, with target.
type snapshotCheck struct {
	store     *state.Store
	target    *state.Snapshot
	height    proof.Height
	summaries []proof.TableSummary
}

func (check *snapshotCheck) hasNewVersions(id table.ID) bool {
	return getVersionCount(check.summaries, id) != check.target.VersionCount(id)
}

func (check *snapshotCheck) checkAccess(ctx context.Context, access *txbody.TableAccess) error {
	objects := check.target.Catalog()
	read, schemaChanged := objects.GetTable(access.ID), newAbort(proof.OutcomeSchemaChanged, "")
	if access.ID < catalog.FirstUserTableID && read == nil {
		if check.hasNewVersions(access.ID) || access.ID == catalog.TablesID && slices.ContainsFunc(catalog.DefinitionTableIDs, check.hasNewVersions) {
			return schemaChanged
		}
		return nil
	}
	if hasSchemaChanged(read, access, check.height) {
		return schemaChanged
	}
	if writesExistingRows(access) {
		if err := checkChildSchemas(objects, objects.ListReferences(access.ID), check.height); err != nil {
			return err
		}
	}
	return check.checkNewVersions(ctx, read.Schema, access)
}

// checkNewVersions works in chunks, which bounds its memory and lets it stop soon after a conflict.
func (check *snapshotCheck) checkNewVersions(ctx context.Context, schema *table.Schema, access *txbody.TableAccess) error {
	const minChunkLength = 4096
	readCount := len(access.Reads) + len(access.Ranges)
	if readCount == 0 {
		return nil
	}
	chunkLength, end := uint64(max(minChunkLength, readCount)), check.target.VersionCount(access.ID)
	for first := getVersionCount(check.summaries, access.ID); first < end && ctx.Err() == nil; first += chunkLength {
		writes := new(tableWrites)
		if _, err := writes.loadVersions(check.store, schema, first, min(first+chunkLength, end), 0); err != nil {
			return err
		}
		if err := findConflict(schema, access, check.height, []*tableWrites{writes}); err != nil {
			return err
		}
	}
	return ctx.Err()
}
