package ddl

import (
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/sql/account"
	"github.com/vinterhall/vinterdb/internal/sql/bind"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
)

func (planner *planner) createView(tree *ast.DDL) error {
	required := account.CreateView
	if tree.OrReplace {
		required |= account.Drop
	}
	name, err := planner.authorizeNewName(tree.ViewSpec.ViewName, required)
	if err != nil {
		return err
	}
	if planner.isNameTaken(name) && (!tree.OrReplace || planner.Catalog.FindView(name.Database, name.Table) == nil) {
		return planner.tolerateIf(tree.IfNotExists, newExistsError(name))
	}
	if tree.ViewSpec.CheckOption != ast.ViewCheckOptionUnspecified {
		return sqlerror.NewNotSupportedError("WITH CHECK OPTION: views are read-only")
	}
	if strings.EqualFold(tree.ViewSpec.Security, "definer") {
		planner.Notes = append(planner.Notes, sqlerror.NewNotSupportedError("SQL SECURITY DEFINER; the view uses the privileges of the user who queries it"))
	}
	// The statement's own tree may be shared.
	copied, err := parse.Parse(planner.statement.Text, parse.NewOptions(planner.SQLMode))
	if err != nil {
		return err
	}
	query, err := rewriteViewQuery(copied, planner.SQLMode, func(query ast.SelectStatement) (parse.Replacements, error) {
		return planner.ResolveViewNames(query, name.Database)
	})
	if err != nil {
		return err
	}
	view := catalog.View{
		Database: name.Database, Name: name.Table, Definition: formatViewHeader(name.Table, tree.ViewSpec.Columns) + query,
		SQLMode: bind.FormatViewSettings(planner.SQLMode, planner.ConnectionCollation),
	}
	planner.Table = name
	planner.addCommand(txbody.PutView{Database: view.Database, Name: view.Name, Definition: view.Definition, SQLMode: view.SQLMode, AllowsReplace: tree.OrReplace})
	return planner.CheckView(&view)
}

func (planner *planner) dropViews(tree *ast.DDL) error {
	for _, viewName := range tree.FromViews {
		name, err := planner.authorizeName(viewName, account.Drop)
		if err != nil {
			return err
		}
		if view := planner.Catalog.FindView(name.Database, name.Table); view != nil {
			if err := planner.checkViewReload(view); err != nil {
				return err
			}
			planner.addCommand(txbody.DropView{Database: view.Database, Name: view.Name})
		} else if err := planner.tolerateIf(tree.IfExists, newUnknownTableError(name)); err != nil {
			return err
		}
	}
	return nil
}
