package bind

import (
	"slices"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
)

const (
	// MaxViewDepth limits views that are defined on other views.
	MaxViewDepth = 16
	// MaxViewExpansionCount limits the views that a statement expands, repetitions included.
	MaxViewExpansionCount = 256
)

func (from *fromBinder) bindView(view *catalog.View, asOf *scalar.Expr, alias string) (relation, error) {
	binder := from.binder
	inner := scope{database: view.Database, asOf: asOf, viewDepth: from.scope.viewDepth + 1, isLocked: from.isLocked(alias)}
	binder.viewExpansionCount++
	if inner.viewDepth > MaxViewDepth || binder.viewExpansionCount > MaxViewExpansionCount {
		return relation{}, sqlerror.NewError(sqlerror.CodeRecursiveView, "View '%s.%s' is recursive, is nested more than %d deep or expands to more than %d views",
			view.Database, view.Name, MaxViewDepth, MaxViewExpansionCount)
	}
	specification, err := ParseView(view)
	if err != nil {
		return relation{}, err
	}
	if !slices.Contains(binder.query.Views, view) {
		binder.query.Views = append(binder.query.Views, view)
	}
	bound, err := binder.bindTableQuery(inner, specification.ViewExpr, specification.Columns)
	if err != nil {
		return relation{}, err
	}
	return from.addComputedTable(bound, view.Database, alias), nil
}

// StarScopes has the columns that are visible to each * of a query. It omits the common table expressions that nothing refers to.
type StarScopes map[*ast.StarExpr]namespace

// BindStars binds the query of a new view, in which each * must be expanded.
func (binder *Binder) BindStars(tree ast.SelectStatement) (StarScopes, error) {
	binder.starScopes = StarScopes{}
	_, err := binder.BindQuery(tree)
	return binder.starScopes, err
}

// ListColumnNames returns the columns of qualifier.*, or of * if qualifier is empty, in the select list that contains star.
func (scopes StarScopes) ListColumnNames(star *ast.StarExpr, qualifier ast.TableName) (names []string) {
	for _, column := range scopes[star].listColumns(qualifier) {
		names = append(names, column.Name)
	}
	return names
}

// ParseView returns the query and column names of a view. Any party can store any text as a view's definition.
func ParseView(view *catalog.View) (*ast.ViewSpec, error) {
	statement, err := parse.Parse(view.Definition, parse.NewOptions(view.SQLMode))
	if err != nil {
		return nil, err
	}
	tree, isDDL := statement.Tree.(*ast.DDL)
	if !isDDL || tree.ViewSpec == nil || statement.ParameterCount > 0 || tree.ViewSpec.ViewExpr.GetInto() != nil ||
		!isSameName(tree.ViewSpec.ViewName.Name.String(), view.Name) {
		return nil, sqlerror.NewError(sqlerror.CodeWrongObjectType, "View '%s.%s' must be a query without placeholders and INTO", view.Database, view.Name)
	}
	return tree.ViewSpec, nil
}
