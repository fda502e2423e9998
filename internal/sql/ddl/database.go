package ddl

import (
	"cmp"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/sql/account"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/table"
)

func (planner *planner) changeDatabase(tree *ast.DBDDL) error {
	name := cmp.Or(tree.DBName, planner.Database)
	required := map[string]account.Privileges{ast.CreateStr: account.Create, ast.AlterStr: account.Alter, ast.DropStr: account.Drop}[tree.Action]
	if err := cmp.Or(table.ValidateName("database", name), planner.User.CheckPrivileges(required, account.NewScope(name, ""))); err != nil {
		return err
	}
	options := map[string]string{}
	for _, option := range tree.CharsetCollate {
		options[strings.ToLower(option.Type)] = option.Value
	}
	collation, err := ResolveCollation(cmp.Or(options["character set"], options["charset"]), options["collate"], scalar.DefaultCollation)
	collation = planner.chooseRevision(collation, table.CollationBinary)
	if err != nil {
		return err
	}
	switch existing, findErr := planner.findDatabase(name); {
	case catalog.IsReservedDatabase(name) || tree.Action == ast.AlterStr && existing == nil:
		return findErr
	case strings.EqualFold(options["encryption"], "y"):
		return sqlerror.NewNotSupportedError("database encryption")
	case tree.Action == ast.AlterStr:
		if cmp.Or(options["character set"], options["charset"], options["collate"]) != "" {
			planner.addCommand(txbody.AlterDatabase{Name: existing.Name, Collation: collation})
		}
		if planner.statement.Policy != nil {
			return planner.setDatabasePolicy(existing.Name, planner.statement.Policy)
		}
	case tree.Action == ast.CreateStr && existing != nil:
		return planner.tolerateIf(tree.IfNotExists, sqlerror.NewError(sqlerror.CodeDatabaseExists, "Can't create database '%s'; database exists", name))
	case tree.Action == ast.CreateStr:
		definition, err := planner.getNewDatabasePolicy()
		if err != nil {
			return err
		}
		planner.addCommand(txbody.CreateDatabase{Name: name, Collation: collation})
		return planner.setDatabasePolicy(name, definition)
	case existing == nil:
		return planner.tolerateIf(tree.IfExists, sqlerror.NewError(sqlerror.CodeDropUnknownDatabase, "Can't drop database '%s'; database doesn't exist", name))
	default:
		if err := cmp.Or(planner.checkDatabasePins(existing.Name), planner.checkDatabaseReload(existing.Name)); err != nil {
			return err
		}
		planner.addCommand(txbody.DropDatabase{Name: existing.Name})
	}
	return nil
}
