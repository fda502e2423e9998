package ddl

import (
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/sql/account"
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
	definition := "CREATE ALGORITHM=UNDEFINED SQL SECURITY INVOKER VIEW " + parse.QuoteIdentifier(name.Table)
	if len(tree.ViewSpec.Columns) > 0 {
		definition += " " + formatNames(listNames(tree.ViewSpec.Columns))
	}
	text := planner.statement.Text
	query := text[tree.SubStatementPositionStart:min(tree.SubStatementPositionEnd, len(text))]
	if _, isParenthesized := tree.ViewSpec.ViewExpr.(*ast.ParenSelect); isParenthesized {
		query = ast.String(tree.ViewSpec.ViewExpr)
	}
	if query, err = planner.resolveViewQuery(query, name.Database); err != nil {
		return err
	}
	view := catalog.View{Database: name.Database, Name: name.Table, Definition: definition + " AS " + strings.TrimSpace(query), SQLMode: planner.SQLMode}
	planner.Table = name
	planner.addCommand(txbody.PutView{Database: view.Database, Name: view.Name, Definition: view.Definition, SQLMode: view.SQLMode, AllowsReplace: tree.OrReplace})
	return planner.CheckView(&view)
}

// GetViewQuery returns the text of a view's query, or "" if its definition is invalid. Any party can store any text.
func GetViewQuery(view *catalog.View) string {
	statement, err := parse.Parse(view.Definition, parse.NewOptions(view.SQLMode))
	if err != nil {
		return ""
	} else if tree, isDDL := statement.Tree.(*ast.DDL); isDDL && tree.ViewSpec != nil {
		return parse.RestoreQuerySyntax(strings.TrimSpace(statement.Text[min(tree.SubStatementPositionStart, len(statement.Text)):]))
	}
	return ""
}

func (planner *planner) dropViews(tree *ast.DDL) error {
	for _, viewName := range tree.FromViews {
		name, err := planner.authorizeName(viewName, account.Drop)
		if err != nil {
			return err
		}
		if view := planner.Catalog.FindView(name.Database, name.Table); view != nil {
			planner.addCommand(txbody.DropView{Database: view.Database, Name: view.Name})
		} else if err := planner.tolerateIf(tree.IfExists, newUnknownTableError(name)); err != nil {
			return err
		}
	}
	return nil
}
