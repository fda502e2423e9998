package console

import (
	"maps"
	"slices"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/party/changelist"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/history"
	"github.com/vinterhall/vinterdb/proof/table"
)

// maxAttributedRemovalCount bounds the batches that one table list reads, possibly from the archive.
const maxAttributedRemovalCount = 10

// removal is the last operation that dropped, renamed, emptied or rewrote the table with a name.
type removal struct {
	Table     string            `json:"table"`
	Operation history.Operation `json:"operation"`
	Height    proof.Height      `json:"height"`
	Position  proof.Position    `json:"position"`
	NewName   string            `json:"new_name,omitempty"`
	IsRewrite bool              `json:"is_rewrite,omitempty"`
	// Party and Time are set for the newest removals, and for that of the requested table.
	Party string          `json:"party,omitempty"`
	Time  proof.Timestamp `json:"time,omitempty"`
}

// listRemovals returns the removals up to snapshot that the grant covers, newest first.
func (console *Console) listRemovals(request apiRequest, snapshot *state.Snapshot) ([]removal, error) {
	changes, err := console.findRemovingChanges(request, snapshot)
	if err != nil {
		return nil, err
	}
	removals, origins := make([]removal, len(changes)), changelist.OriginReader{Ledger: console.source.Ledger}
	for index, change := range changes {
		removals[index] = removal{Table: change.Table, Operation: change.Operation, Height: change.Height, Position: change.Position, IsRewrite: change.IsRewrite}
		if change.Operation == history.OperationRenameTable && request.allowsTable(change.Schema) {
			removals[index].NewName = change.Schema.QualifiedName()
		}
		if index < maxAttributedRemovalCount || table.FoldName(change.Table) == table.FoldName(request.Get("table")) {
			origin, err := origins.ReadOrigin(&change)
			if err != nil {
				return nil, err
			}
			removals[index].Party, removals[index].Time = origin.Party, origin.Timestamp
		}
	}
	return removals, nil
}

func (console *Console) findRemovingChanges(request apiRequest, snapshot *state.Snapshot) (changes []history.Change, _ error) {
	names, err := console.listHistoricalNames(request, snapshot)
	if err != nil {
		return nil, err
	}
	scanner := changelist.NewScanner(console.source.Ledger, console.source.State, names...)
	if err := scanner.AdvanceTo(snapshot); err != nil {
		return nil, err
	}
	for _, name := range names {
		changeList, err := scanner.BuildTimeline(name, 1, false)
		if err != nil {
			return nil, err
		}
		if change, isFound := changeList.FindLastRemoval(); isFound {
			changes = append(changes, change)
		}
	}
	slices.SortFunc(changes, func(left, right history.Change) int { return right.Compare(left.Moment) })
	return changes, nil
}

// listHistoricalNames returns the folded names that tables have had up to snapshot and that the grant covers.
func (console *Console) listHistoricalNames(request apiRequest, snapshot *state.Snapshot) ([]history.Name, error) {
	names := map[history.Name]bool{}
	for version, err := range console.source.State.ReadVersions(catalog.TablesID, 0, proof.VersionIndex(snapshot.VersionCount(catalog.TablesID))) {
		if err != nil {
			return nil, err
		}
		name, err := history.DecodeName(&version.Version)
		if err != nil {
			return nil, err
		}
		if !version.IsTombstone && request.grant.AllowsTable(name.Database, name.Table) {
			names[name.Fold()] = true
		}
	}
	return slices.Collect(maps.Keys(names)), nil
}
