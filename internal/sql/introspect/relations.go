package introspect

import (
	"cmp"
	"maps"
	"slices"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/sql/account"
	"github.com/vinterhall/vinterdb/internal/sql/bind"
	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof/table"
)

// relation has exactly one of schema, view and virtual.
type relation struct {
	database, name string
	schema         *table.Schema
	view           *catalog.View
	virtual        *plan.VirtualTable
}

func (described *relation) getNames() record {
	database := newText(described.database)
	return record{"TABLE_SCHEMA": database, "CONSTRAINT_SCHEMA": database, "INDEX_SCHEMA": database, "TABLE_NAME": newText(described.name)}
}

// canSee applies to a database if name is empty.
func canSee(session Session, database, name string) bool {
	return table.FoldName(database) == Database || session.User().CanSee(account.NewScope(database, name))
}

// listDatabases returns the databases that the user may see, by name.
func listDatabases(session Session, objects *catalog.Catalog) []*catalog.Database {
	databases := append([]*catalog.Database{{Name: Database, Collation: nameCollation}}, objects.ListDatabases()...)
	if len(session.ListLedgerTables()) > 0 {
		databases = append(databases, &catalog.Database{Name: catalog.SystemDatabase, Collation: scalar.DefaultCollation})
	}
	slices.SortFunc(databases, func(left, right *catalog.Database) int { return cmp.Compare(left.Name, right.Name) })
	return slices.DeleteFunc(databases, func(database *catalog.Database) bool { return !canSee(session, database.Name, "") })
}

// listRelations returns the tables and views of a database that the user may see, by name.
func listRelations(session Session, objects *catalog.Catalog, database string) (relations []relation) {
	if shown := session.GetShownTemporaryTable(); shown != nil && shown.Database == database {
		return []relation{{database: database, name: shown.Name, schema: shown}}
	}
	var virtualTables []*plan.VirtualTable
	switch database {
	case Database:
		virtualTables = slices.Collect(maps.Values(tables))
	case catalog.SystemDatabase:
		virtualTables = session.ListLedgerTables()
	}
	for _, virtual := range virtualTables {
		relations = append(relations, relation{database: database, name: virtual.Name, virtual: virtual})
	}
	for _, stored := range objects.ListTables(database) {
		relations = append(relations, relation{database: database, name: stored.Schema.Name, schema: stored.Schema})
	}
	for _, view := range objects.ListViews(database) {
		relations = append(relations, relation{database: database, name: view.Name, view: view})
	}
	slices.SortFunc(relations, func(left, right relation) int { return cmp.Compare(left.name, right.name) })
	return slices.DeleteFunc(relations, func(listed relation) bool { return !canSee(session, database, listed.name) })
}

func (scan *listing) listDatabases() []*catalog.Database {
	scan.snapshot, scan.err = scan.session.ReadCatalog()
	if scan.err != nil {
		return nil
	}
	return listDatabases(scan.session, scan.snapshot.Catalog())
}

func listPerRelation(add func(*listing, *relation)) func(*listing) {
	return func(scan *listing) {
		for _, database := range scan.listDatabases() {
			if !scan.canMatch(database.Name, "TABLE_SCHEMA", "CONSTRAINT_SCHEMA") {
				continue
			}
			for _, listed := range listRelations(scan.session, scan.snapshot.Catalog(), database.Name) {
				if scan.err != nil || scan.ctx.CheckCanceled() {
					scan.err = cmp.Or(scan.err, scan.ctx.Err())
					return
				} else if scan.canMatch(listed.name, "TABLE_NAME") {
					add(scan, &listed)
				}
			}
		}
	}
}

func listSchemata(scan *listing) {
	for _, database := range scan.listDatabases() {
		scan.add(record{
			"SCHEMA_NAME": newText(database.Name), "DEFAULT_CHARACTER_SET_NAME": newText(scalar.GetCharacterSet(database.Collation)),
			"DEFAULT_COLLATION_NAME": newText(database.Collation.String()), "DEFAULT_ENCRYPTION": newText("NO"),
		})
	}
}

// engineName is the engine whose features tools may assume: transactions, savepoints and foreign keys.
const engineName = "InnoDB"

func addTable(scan *listing, described *relation) {
	values, schema := described.getNames(), described.schema
	if schema == nil {
		isView := described.view != nil
		scan.add(values.with(record{"TABLE_TYPE": chooseText(isView, "VIEW", "SYSTEM VIEW"), "TABLE_COMMENT": chooseText(isView, "VIEW", "")}))
		return
	}
	if slices.ContainsFunc(schema.Columns, func(column table.Column) bool { return column.AutoIncrement }) {
		next, err := catalog.ReadCounter(scan.snapshot.GetData, schema.ID)
		values["AUTO_INCREMENT"], scan.err = newNumber(max(next, 1)), err
	}
	if scan.err == nil && scan.isColumnRead("TABLE_ROWS") {
		scan.err = scan.session.Transaction().RecordRange(schema, state.Range{}, 0)
	}
	scan.add(values.with(record{
		"TABLE_TYPE": newText("BASE TABLE"), "ENGINE": newText(engineName), "VERSION": newNumber(10), "ROW_FORMAT": newText("Dynamic"),
		"TABLE_ROWS": newNumber(scan.snapshot.RowCount(schema.ID)), "TABLE_COLLATION": newText(schema.Collation.String()),
		"CREATE_OPTIONS": newText(""), "TABLE_COMMENT": newText(schema.Comment),
	}))
}

func addView(scan *listing, described *relation) {
	if described.view == nil {
		return
	}
	var query string
	if scan.isColumnRead("VIEW_DEFINITION") && scan.session.User().CheckPrivileges(account.ShowView, account.NewScope(described.database, described.name)) == nil {
		_, query, _ = scan.session.FormatView(described.view) // An invalid definition is listed as empty.
	}
	scan.add(described.getNames().with(record{
		"VIEW_DEFINITION": newText(query), "CHECK_OPTION": newText("NONE"), "IS_UPDATABLE": newText("NO"), "DEFINER": newText("@"),
		"SECURITY_TYPE": newText("INVOKER"), "CHARACTER_SET_CLIENT": newText("utf8mb4"), "COLLATION_CONNECTION": newText(bind.GetViewCollation(described.view).String()),
	}))
}
