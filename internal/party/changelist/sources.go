package changelist

import (
	"iter"
	"slices"

	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/history"
	"github.com/vinterhall/vinterdb/proof/table"
)

type tableSource struct{ store *state.Store }

// NewTableSource returns the versions of all rows, oldest first.
func NewTableSource(store *state.Store) history.Source { return tableSource{store} }

func (tableSource) IsBackward() bool { return false }

func (source tableSource) ReadVersions(ids []table.ID, firstHeight, lastHeight proof.Height) iter.Seq2[history.RowVersion, error] {
	return func(yield func(history.RowVersion, error) bool) {
		for change, err := range source.store.ReadChanges(ids, firstHeight, lastHeight) {
			if !yield(history.RowVersion{Table: change.Table, Version: change.Version.Version, OldRow: change.OldRow}, err) {
				return
			}
		}
	}
}

func (source tableSource) VisitRows(id table.ID, height proof.Height, visit func(key, row []byte) error) error {
	snapshot, err := source.store.SnapshotAt(height)
	if err != nil {
		return err
	}
	rows := snapshot.Scan(id, state.Range{})
	defer rows.Close()
	for rows.Next() {
		if err := visit(rows.Row().Key, rows.Row().Data); err != nil {
			return err
		}
	}
	return rows.Err()
}

type rowSource struct {
	store *state.Store
	keys  history.Keys
}

// NewRowSource returns the versions of one key, newest first. It reads only as far as it is consumed.
func NewRowSource(store *state.Store, keys history.Keys) history.Source {
	return rowSource{store, keys}
}

func (rowSource) IsBackward() bool { return true }

func (source rowSource) findVersion(id table.ID, height proof.Height) (state.Version, bool, error) {
	key, isEncodable := source.keys[id]
	if !isEncodable {
		return state.Version{}, false, nil
	}
	snapshot, err := source.store.SnapshotAt(height)
	if err != nil {
		return state.Version{}, false, err
	}
	return snapshot.GetVersion(id, key)
}

func (source rowSource) ReadVersions(ids []table.ID, firstHeight, lastHeight proof.Height) iter.Seq2[history.RowVersion, error] {
	return func(yield func(history.RowVersion, error) bool) {
		// pending has the next version of each table.
		var pending []history.RowVersion
		reader := state.HistoryReader{Store: source.store}
		for _, id := range ids {
			version, isFound, err := source.findVersion(id, lastHeight)
			if err != nil {
				yield(history.RowVersion{}, err)
				return
			}
			if isFound && version.Height >= firstHeight {
				pending = append(pending, history.RowVersion{Table: id, Version: version.Version})
			}
		}
		for len(pending) > 0 {
			slices.SortFunc(pending, history.CompareVersions)
			newest := pending[len(pending)-1]
			pending = pending[:len(pending)-1]
			var previous state.Version
			var err error
			if newest.HasPrevious {
				previous, err = reader.ReadPrevious(newest.Table, &newest.Version)
			}
			newest.OldRow = previous.Row
			if !yield(newest, err) || err != nil {
				return
			}
			if newest.HasPrevious && previous.Height >= firstHeight {
				pending = append(pending, history.RowVersion{Table: newest.Table, Version: previous.Version})
			}
		}
	}
}

func (source rowSource) VisitRows(id table.ID, height proof.Height, visit func(key, row []byte) error) error {
	version, isFound, err := source.findVersion(id, height)
	if err != nil || !isFound || version.IsTombstone {
		return err
	}
	return visit(version.Key, version.Row)
}
