package engine

import (
	"cmp"
	"sort"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/sql/ddl"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

// FormatView implements introspect.Session.
func (execution *execution) FormatView(view *catalog.View) (header, query string, _ error) {
	defer func(usedBytes int64) { execution.usedBytes = usedBytes }(execution.usedBytes) // The plan is discarded.
	var asOf *scalar.Expr
	if shown := execution.shownSnapshot; shown != nil && shown != execution.Snapshot() {
		height := table.NewUint(uint64(shown.Height()))
		asOf = scalar.NewConstant(height, scalar.Parameter{Value: height}.GetType())
	}
	planner := execution.newPlanner(view.Database)
	planner.settings.RequiresFullGroupBy = false
	return ddl.FormatView(view, func(tree ast.SelectStatement) (parse.Replacements, error) {
		return planner.newBinder(nil).ResolveStoredViewNames(tree, view, asOf)
	})
}

// listAddedColumns is bind.Options.ListAddedColumns.
func (execution *execution) listAddedColumns(view *catalog.View, snapshot *state.Snapshot, database, name string) (addedNames []string, _ error) {
	objects := cmp.Or(snapshot, execution.Snapshot()).Catalog()
	schema := objects.FindSchema(database, name)
	viewRow, isStored, err := cmp.Or(execution.shownSnapshot, execution.Snapshot()).Get(catalog.ViewsID, view.EncodeDeletion().Key)
	if err != nil || !isStored || schema == nil || objects.GetTable(schema.ID).SchemaHeight < viewRow.Height {
		return nil, err
	}
	original, err := execution.findPastSchema(database, name, viewRow.Position)
	if original == nil {
		return nil, err
	}
	for _, column := range schema.Columns {
		if original.FindOrdinal(column.Name) < 0 {
			addedNames = append(addedNames, column.Name)
		}
	}
	return addedNames, nil
}

// findPastSchema returns the table that had a name at position, or nil. Unlike a past snapshot, it reads only the
// versions of catalog.Tables, which are never pruned.
func (execution *execution) findPastSchema(database, name string, position proof.Position) (_ *table.Schema, searchErr error) {
	store := execution.Node().Store()
	versionCount := sort.Search(int(execution.Snapshot().VersionCount(catalog.TablesID)), func(index int) bool {
		version, err := store.ReadVersion(catalog.TablesID, proof.VersionIndex(index))
		searchErr = cmp.Or(searchErr, err)
		return version.Position > position
	})
	isSuperseded := map[string]bool{}
	for index := versionCount - 1; index >= 0 && searchErr == nil; index-- {
		version, err := store.ReadVersion(catalog.TablesID, proof.VersionIndex(index))
		if err = cmp.Or(err, execution.scalar.Cancel.Err()); err != nil {
			return nil, err
		}
		if version.Row != nil && !isSuperseded[string(version.Key)] {
			described, err := catalog.DecodeTable(version.Row)
			if err != nil {
				return nil, err
			} else if schema := described.Schema; table.FoldName(schema.Database) == table.FoldName(database) && table.FoldName(schema.Name) == table.FoldName(name) {
				return schema, nil
			}
		}
		isSuperseded[string(version.Key)] = true
	}
	return nil, searchErr
}
