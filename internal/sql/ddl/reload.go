package ddl

import (
	"errors"
	"time"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/format/policy"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/table"
)

// checkReload refuses a dump's DROP of current if the session could not create and fill that table again.
// The statements that follow the DROP are unknown, so the table's definition and rows represent them.
func (planner *planner) checkReload(current *table.Schema, dropsDatabase bool) error {
	if !planner.LoadsDump {
		return nil
	}
	recreated, err := planRecreation(planner.Environment, current)
	if err == nil {
		err = planner.authorizeRecreation(current, dropsDatabase)
	}
	if err == nil {
		err = planner.CheckReinsertion(current, recreated)
	}
	if cause, isRefusal := errors.AsType[*sqlerror.Error](err); isRefusal {
		return sqlerror.NewError(cause.Code, "Table '%s' was not dropped, because a dump of it would not load: %s. To drop it, first SET unique_checks = 1", current.Name, cause.Message)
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
	environment.TimeZone = time.UTC
	creation := &planner{Environment: environment, statement: statement, isRecreation: true}
	if err := creation.createTable(statement.Tree.(*ast.DDL)); err != nil {
		return nil, err
	}
	return creation.Commands[0].(txbody.CreateTable).Schema, nil
}

// authorizeRecreation applies the rules CREATE BY and REFERENCES BY that outlive the DROP of current.
func (planner *planner) authorizeRecreation(current *table.Schema, dropsDatabase bool) error {
	if !dropsDatabase && !planner.Catalog.AllowsCreation(current.Database, planner.Party) {
		return sqlerror.NewError(sqlerror.CodeTableAccessDenied, "CREATE BY of database '%s' excludes this party", current.Database)
	}
	for _, key := range current.ForeignKeys {
		parent := planner.Catalog.GetSchema(key.ParentTable)
		if parent == nil || parent.ID == current.ID || dropsDatabase && isSameName(parent.Database, current.Database) {
			continue
		}
		if !policy.AllowsReference(planner.Membership.Rules(), parent, planner.Party) {
			return sqlerror.NewError(sqlerror.CodeTableAccessDenied, "REFERENCES BY of table '%s' excludes this party", parent.Name)
		}
	}
	return nil
}
