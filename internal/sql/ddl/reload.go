package ddl

import (
	"cmp"
	"errors"
	"time"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/policy"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/sql/account"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/table"
)

// checkReload refuses a dump's DROP of current if the session could not create and fill that table again.
// The statements that follow the DROP are unknown, so the table's definition and rows represent them.
func (planner *planner) checkReload(current *table.Schema) error {
	if !planner.LoadsDump {
		return nil
	}
	recreated, err := planRecreation(planner.Environment, current)
	if err == nil {
		err = planner.authorizeRecreation(current)
	}
	if err == nil {
		err = planner.CheckReinsertion(current, recreated)
	}
	planner.ReloadedTables = append(planner.ReloadedTables, current)
	return explainRefusedDrop("Table", current.Name, err)
}

// checkViewReload is checkReload for a view.
func (planner *planner) checkViewReload(view *catalog.View) error {
	if !planner.LoadsDump {
		return nil
	}
	privilegeErr := planner.User.CheckPrivileges(account.CreateView, account.NewScope(view.Database, view.Name))
	return explainRefusedDrop("View", view.Name, cmp.Or(privilegeErr, planner.checkCreationRule(view.Database), planner.authorizeViewQuery(view)))
}

// authorizeViewQuery returns only a denial of access, because the dump may yet restore a table that view uses.
func (planner *planner) authorizeViewQuery(view *catalog.View) error {
	cause, isRefusal := errors.AsType[*sqlerror.Error](planner.CheckView(view))
	if isRefusal && (cause.Code == sqlerror.CodeTableAccessDenied || cause.Code == sqlerror.CodeDatabaseAccessDenied) {
		return cause
	}
	return nil
}

// checkDatabaseReload is checkReload for a database and its objects.
func (planner *planner) checkDatabaseReload(name string) error {
	if !planner.LoadsDump {
		return nil
	}
	for _, dropped := range planner.Catalog.ListTables(name) {
		if err := planner.checkReload(dropped.Schema); err != nil {
			return err
		}
	}
	for _, view := range planner.Catalog.ListViews(name) {
		if err := planner.checkViewReload(view); err != nil {
			return err
		}
	}
	return explainRefusedDrop("Database", name, planner.User.CheckPrivileges(account.Create, account.NewScope(name, "")))
}

func explainRefusedDrop(objectKind, name string, err error) error {
	if cause, isRefusal := errors.AsType[*sqlerror.Error](err); isRefusal {
		return sqlerror.NewError(cause.Code, "%s '%s' was not dropped, because a dump of it would not load: %s. To drop it, first SET unique_checks = 1", objectKind, name, cause.Message)
	}
	return err
}

// planRecreation returns the schema that the printed definition of current would create.
// It omits the foreign keys, because the dump may already have replaced their parents.
func planRecreation(environment Environment, current *table.Schema) (*table.Schema, error) {
	printed := *current
	printed.ForeignKeys = nil
	statement, err := parse.Parse(FormatCreateTable(&printed, environment.Catalog, environment.Membership, 0, time.UTC), parse.Options{})
	if err != nil {
		return nil, err
	}
	environment.Database, environment.TimeZone = current.Database, time.UTC
	creation := &planner{Environment: environment, statement: statement, isRecreation: true}
	if err := creation.createTable(statement.Tree.(*ast.DDL)); err != nil {
		return nil, err
	}
	return creation.Commands[0].(txbody.CreateTable).Schema, nil
}

func (planner *planner) checkCreationRule(database string) error {
	if planner.Catalog.AllowsCreation(database, planner.Party) {
		return nil
	}
	return sqlerror.NewError(sqlerror.CodeTableAccessDenied, "CREATE BY of database '%s' excludes this party", database)
}

// checkReferenceRule takes a nil parent if that table is absent.
func (planner *planner) checkReferenceRule(parent, child *table.Schema, childOwner table.PartyID) error {
	if parent == nil || parent.ID == child.ID || policy.AllowsReference(planner.Membership.Rules(), parent, childOwner) {
		return nil
	}
	return sqlerror.NewError(sqlerror.CodeTableAccessDenied, "REFERENCES BY of table '%s' excludes the owner of table '%s'", parent.Name, child.Name)
}

// authorizeRecreation checks the creation of current and of the foreign keys from and to it. The policies of other
// dropped objects apply too, because the dump restores them.
func (planner *planner) authorizeRecreation(current *table.Schema) error {
	err := planner.checkCreationRule(current.Database)
	for _, key := range current.ForeignKeys {
		parent := describeForeignKey(current, &key, planner.Catalog.GetSchema(key.ParentTable)).parent
		err = cmp.Or(err, planner.User.CheckPrivileges(account.References, account.NewScope(parent.Database, parent.Table)),
			planner.checkReferenceRule(planner.Catalog.FindSchema(parent.Database, parent.Table), current, planner.Party))
	}
	for _, reference := range planner.Catalog.ListReferences(current.ID) {
		err = cmp.Or(err, planner.checkReferenceRule(current, reference.Child, reference.Child.Owner))
	}
	return err
}
