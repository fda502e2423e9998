package ddl

import (
	"cmp"
	"slices"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/catalog"
	"github.com/vinterhall/vinterdb/internal/sql/account"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/wire"
	"github.com/vinterhall/vinterdb/internal/txbody"
)

const (
	// MaxViewDepth limits views that are defined on other views.
	MaxViewDepth = 16
	// maxViewExpansionCount limits the views that one view expands to, repetitions included.
	maxViewExpansionCount = 256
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
		return wire.NewNotSupportedError("WITH CHECK OPTION: views are read-only")
	}
	if strings.EqualFold(tree.ViewSpec.Security, "definer") {
		planner.Notes = append(planner.Notes, wire.NewNotSupportedError("SQL SECURITY DEFINER; the view uses the privileges of the user who queries it"))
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
	row := view.EncodeRow()
	withView, err := planner.Catalog.WithRow(row.Table, row.Key, row.Data)
	if err != nil {
		return err
	}
	planner.Table = name
	planner.addCommand(txbody.PutView{Database: view.Database, Name: view.Name, Definition: view.Definition, SQLMode: view.SQLMode, AllowsReplace: tree.OrReplace})
	_, err = ValidateView(withView, &view)
	return err
}

// ValidateView checks that a view is a query with a bounded expansion, and returns
// that query. It must run before every use: any party can store any text as a view,
// and expanding a cycle would overflow the stack.
func ValidateView(objects *catalog.Catalog, view *catalog.View) (query string, err error) {
	expansionCount := 0
	return validateView(objects, view, 1, &expansionCount)
}

func validateView(objects *catalog.Catalog, view *catalog.View, depth int, expansionCount *int) (string, error) {
	if *expansionCount++; depth > MaxViewDepth || *expansionCount > maxViewExpansionCount {
		return "", wire.NewError(wire.CodeRecursiveView, "View '%s.%s' is recursive, is nested more than %d deep or expands to more than %d views",
			view.Database, view.Name, MaxViewDepth, maxViewExpansionCount)
	}
	statement, err := parse.Parse(view.Definition, parseSQLMode(view.SQLMode))
	if err != nil {
		return "", err
	}
	errNoQuery := wire.NewError(wire.CodeWrongObjectType, "View '%s.%s' must be a query without placeholders and INTO", view.Database, view.Name)
	tree, isDDL := statement.Tree.(*ast.DDL)
	if !isDDL || tree.ViewSpec == nil || statement.ParameterCount > 0 || !strings.EqualFold(tree.ViewSpec.ViewName.Name.String(), view.Name) {
		return "", errNoQuery
	}
	query := strings.TrimSpace(statement.Text[min(tree.SubStatementPositionStart, len(statement.Text)):])
	return query, parse.Walk(&tree.ViewSpec.ViewExpr, parse.Visitor{Enter: func(node ast.SQLNode) (err error) {
		switch node := node.(type) {
		case *ast.Into:
			return errNoQuery
		case *ast.AliasedTableExpr:
			name, _ := node.Expr.(ast.TableName)
			if inner := objects.FindView(cmp.Or(name.DbQualifier.String(), view.Database), name.Name.String()); inner != nil {
				_, err = validateView(objects, inner, depth+1, expansionCount)
			}
		}
		return err
	}})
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

// parseSQLMode returns the grammar that a value of sql_mode selects.
func parseSQLMode(mode string) parse.Options {
	names := strings.Split(strings.ToUpper(mode), ",")
	isANSI := slices.Contains(names, "ANSI")
	return parse.Options{AnsiQuotes: isANSI || slices.Contains(names, "ANSI_QUOTES"), PipesAsConcat: isANSI || slices.Contains(names, "PIPES_AS_CONCAT")}
}
