package engine

import (
	"cmp"
	"errors"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/catalog"
	"github.com/vinterhall/vinterdb/internal/sql/account"
	"github.com/vinterhall/vinterdb/internal/sql/ddl"
	"github.com/vinterhall/vinterdb/internal/sql/dml"
	"github.com/vinterhall/vinterdb/internal/sql/ledgerdb"
	"github.com/vinterhall/vinterdb/internal/sql/override"
	"github.com/vinterhall/vinterdb/internal/sql/relation"
	"github.com/vinterhall/vinterdb/internal/sql/sqltype"
	"github.com/vinterhall/vinterdb/proof/table"
)

// provider gives the SQL library the objects that the session in a context may see.
type provider struct{}

func (provider) Database(ctx *sql.Context, name string) (sql.Database, error) {
	session := getSession(ctx)
	switch stored := session.transaction.Catalog().FindDatabase(name); {
	case name == "":
		return nil, sql.ErrNoDatabaseSelected.New()
	case !session.user.CanSee(account.NewScope(name, "")):
		return nil, session.CheckTablePrivilege(account.Select, name, "")
	case stored != nil:
		return database{name: stored.Name, collation: stored.Collation}, nil
	case strings.EqualFold(name, catalog.SystemDatabase) && session.isExport():
		return nil, ErrNoLedger
	case strings.EqualFold(name, catalog.SystemDatabase):
		return ledgerdb.Database{}, nil
	case session.current.ReadsHistory || name == session.database:
		return database{name: name}, nil // It may have been dropped.
	default:
		return nil, sql.ErrDatabaseNotFound.New(name)
	}
}

func (provider provider) HasDatabase(ctx *sql.Context, name string) bool {
	_, err := provider.Database(ctx, name)
	return err == nil
}

func (provider provider) AllDatabases(ctx *sql.Context) (visible []sql.Database) {
	// The library also lists the databases while it plans an ordinary query.
	if _, isShow := getSession(ctx).current.Tree.(*ast.Show); isShow {
		getSession(ctx).transaction.ReadCatalog()
	}
	for _, stored := range append([]*catalog.Database{{Name: catalog.SystemDatabase}}, getSession(ctx).transaction.Catalog().ListDatabases()...) {
		if found, err := provider.Database(ctx, stored.Name); err == nil {
			visible = append(visible, found)
		}
	}
	return visible
}

func (provider) Function(_ *sql.Context, _, name string) (sql.Function, bool) {
	if definition, exists := ledgerFunctions[name]; exists {
		return definition.describe(name), true
	}
	return override.LookUpFunction(name)
}

func (provider) TableFunction(ctx *sql.Context, name string) (sql.TableFunction, bool) {
	if getSession(ctx).isExport() {
		return nil, false
	}
	return ledgerdb.LookUpTableFunction(strings.ToLower(name))
}

func (provider) WithTableFunctions(...sql.TableFunction) (sql.TableFunctionProvider, error) {
	return nil, errors.New("the set of table functions is fixed")
}

type database struct {
	name      string
	collation table.Collation
}

var (
	_ sql.VersionedDatabase     = database{}
	_ sql.ViewDatabase          = database{}
	_ sql.CollatedDatabase      = database{}
	_ sql.FunctionProvider      = provider{}
	_ sql.TableFunctionProvider = provider{}
)

func (database database) Name() string { return database.name }

func (database database) GetTableInsensitive(ctx *sql.Context, name string) (sql.Table, bool, error) {
	return database.GetTableInsensitiveAsOf(ctx, name, nil)
}

func (database database) GetTableInsensitiveAsOf(ctx *sql.Context, name string, asOf any) (sql.Table, bool, error) {
	session := getSession(ctx)
	if !session.user.CanSee(account.NewScope(database.name, name)) {
		return nil, false, session.CheckTablePrivilege(account.Select, database.name, name)
	}
	pastSnapshot, err := session.findPastSnapshot(asOf)
	if err != nil {
		return nil, false, err
	}
	schema := cmp.Or(pastSnapshot, session.transaction.Snapshot()).Catalog().FindSchema(database.name, name)
	if schema == nil {
		return nil, false, nil
	}
	definition, err := session.GetDefinition(schema)
	if err == nil && pastSnapshot == nil {
		err = session.transaction.ReadSchema(schema)
	}
	if err != nil {
		return nil, false, err
	}
	if variant := dml.GetTableVariant(definition, asOf); variant != nil {
		return variant, true, nil
	}
	return relation.NewTable(definition, pastSnapshot), true, nil
}

func (database database) GetTableNames(ctx *sql.Context) ([]string, error) {
	return database.GetTableNamesAsOf(ctx, nil)
}

func (database database) GetTableNamesAsOf(ctx *sql.Context, asOf any) (names []string, err error) {
	session := getSession(ctx)
	pastSnapshot, err := session.findPastSnapshot(asOf)
	if pastSnapshot == nil {
		session.transaction.ReadCatalog()
	}
	for _, stored := range cmp.Or(pastSnapshot, session.transaction.Snapshot()).Catalog().ListTables(database.name) {
		if session.user.CanSee(account.NewScope(database.name, stored.Schema.Name)) {
			names = append(names, stored.Schema.Name)
		}
	}
	return names, err
}

func (database database) GetViewDefinition(ctx *sql.Context, name string) (sql.ViewDefinition, bool, error) {
	session := getSession(ctx)
	view := session.transaction.Catalog().FindView(database.name, name)
	if view == nil || !session.user.CanSee(account.NewScope(database.name, name)) {
		return sql.ViewDefinition{}, false, nil
	}
	if err := session.transaction.ReadView(view); err != nil {
		return sql.ViewDefinition{}, false, err
	}
	query, err := ddl.ValidateView(session.transaction.Catalog(), view)
	return sql.ViewDefinition{Name: view.Name, TextDefinition: query, CreateViewStatement: view.Definition, SqlMode: view.SQLMode}, err == nil, err
}

// AllViews omits invalid views, so that one party's view cannot break SHOW TABLES for all.
func (database database) AllViews(ctx *sql.Context) (views []sql.ViewDefinition, err error) {
	for _, view := range getSession(ctx).transaction.Catalog().ListViews(database.name) {
		if definition, isUsable, _ := database.GetViewDefinition(ctx, view.Name); isUsable {
			views = append(views, definition)
		}
	}
	return views, nil
}

func (database database) GetCollation(*sql.Context) sql.CollationID {
	return sqltype.ToLibraryCollation(database.collation)
}

func (database) SetCollation(*sql.Context, sql.CollationID) error { return relation.ErrLibraryWrite }

func (database) CreateView(*sql.Context, string, string, string) error {
	return relation.ErrLibraryWrite
}

func (database) DropView(*sql.Context, string) error { return relation.ErrLibraryWrite }
