package ddl

import (
	"cmp"
	"slices"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/bind"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/proof/table"
)

// viewResolver fixes the meaning of a view's query at its creation, as MySQL does: it expands each *,
// and qualifies table names if the session's database is not the view's.
type viewResolver struct {
	*planner
	qualifiesTables bool
	starScopes      bind.StarScopes
	// scopes holds the WITH clause, or nil, of each enclosing query.
	scopes []*ast.With
	// existenceTests are the queries of EXISTS, whose select lists have no effect.
	existenceTests []ast.SelectStatement
	isChanged      bool
}

// resolveViewQuery returns the query to store, which is text if nothing has to change.
func (planner *planner) resolveViewQuery(text, viewDatabase string) (string, error) {
	// The statement's own tree must stay unchanged, because a conflict plans it again.
	copied, err := parse.Parse("CREATE VIEW copied AS "+text, parse.NewOptions(planner.SQLMode))
	if err != nil {
		return "", err
	}
	query := copied.Tree.(*ast.DDL).ViewSpec.ViewExpr
	starScopes, err := planner.BindStars(query)
	if err != nil {
		return "", err
	}
	resolver := &viewResolver{planner: planner, starScopes: starScopes, qualifiesTables: table.FoldName(planner.Database) != table.FoldName(viewDatabase)}
	err = parse.Walk(&query, parse.Visitor{Enter: resolver.enterNode, Leave: resolver.leaveNode})
	if resolver.isChanged {
		text = ast.String(query)
	}
	return text, err
}

func (resolver *viewResolver) enterNode(node ast.SQLNode) error {
	switch node := node.(type) {
	case *ast.Select:
		resolver.scopes = append(resolver.scopes, node.With)
	case *ast.SetOp:
		resolver.scopes = append(resolver.scopes, node.With)
	case *ast.ExistsExpr:
		resolver.existenceTests = append(resolver.existenceTests, node.Subquery.Select)
	case *ast.AliasedTableExpr:
		return resolver.qualifyTable(node)
	}
	return nil
}

func (resolver *viewResolver) leaveNode(node ast.SQLNode) ast.SQLNode {
	if query, isSelect := node.(*ast.Select); isSelect && !slices.Contains(resolver.existenceTests, ast.SelectStatement(query)) {
		resolver.resolveSelectList(query)
	}
	switch node.(type) {
	case *ast.Select, *ast.SetOp:
		resolver.scopes = resolver.scopes[:len(resolver.scopes)-1]
	}
	return node
}

// mergeScopes returns the common table expressions of all enclosing queries, or nil.
func (resolver *viewResolver) mergeScopes() (merged *ast.With) {
	for _, with := range resolver.scopes {
		if with != nil {
			merged = cmp.Or(merged, &ast.With{})
			merged.Ctes, merged.Recursive = append(merged.Ctes, with.Ctes...), merged.Recursive || with.Recursive
		}
	}
	return merged
}

func (resolver *viewResolver) qualifyTable(reference *ast.AliasedTableExpr) error {
	name, isNamed := reference.Expr.(ast.TableName)
	if !resolver.qualifiesTables || !isNamed || !name.DbQualifier.IsEmpty() || table.FoldName(name.Name.String()) == "dual" ||
		slices.ContainsFunc(cmp.Or(resolver.mergeScopes(), &ast.With{}).Ctes, func(common *ast.CommonTableExpr) bool {
			return table.FoldName(common.As.String()) == table.FoldName(name.Name.String())
		}) {
		return nil
	}
	qualified, err := QualifyName(name, resolver.Database)
	name.DbQualifier = ast.NewTableIdent(qualified.Database)
	reference.Expr, resolver.isChanged = name, true
	return err
}

func (resolver *viewResolver) resolveSelectList(query *ast.Select) {
	var resolved ast.SelectExprs
	for _, element := range query.SelectExprs {
		star, _ := element.(*ast.StarExpr)
		if _, isBoundStar := resolver.starScopes[star]; !isBoundStar {
			resolved = append(resolved, nameExpression(element))
			continue
		}
		qualifiers := []ast.TableName{star.TableName}
		if listed := listQualifiers(query.From...); star.TableName.IsEmpty() && !slices.ContainsFunc(listed, ast.TableName.IsEmpty) {
			qualifiers = listed
		}
		for _, qualifier := range qualifiers {
			for _, name := range resolver.starScopes.ListColumnNames(star, qualifier) {
				resolved = append(resolved, &ast.AliasedExpr{Expr: &ast.ColName{Qualifier: qualifier, Name: ast.NewColIdent(name)}})
			}
		}
		resolver.isChanged = true
	}
	query.SelectExprs = resolved
}

// nameExpression keeps the name of a column that is named after its text, which formatting would change.
func nameExpression(element ast.SelectExpr) ast.SelectExpr {
	if selected, isExpression := element.(*ast.AliasedExpr); isExpression && selected.As.IsEmpty() {
		if _, isColumn := selected.Expr.(*ast.ColName); !isColumn {
			selected.As = ast.NewColIdent(selected.InputExpression)
		}
	}
	return element
}

// listQualifiers returns the name of each table of a FROM clause. It returns an empty name for a
// source without one, and for a join that merges columns.
func listQualifiers(sources ...ast.TableExpr) (qualifiers []ast.TableName) {
	for _, source := range sources {
		names := []ast.TableName{{}}
		switch source := source.(type) {
		case *ast.AliasedTableExpr:
			names[0], _ = source.Expr.(ast.TableName)
			if !source.As.IsEmpty() {
				names[0] = ast.TableName{Name: source.As}
			}
		case *ast.ParenTableExpr:
			names = listQualifiers(source.Exprs...)
		case *ast.JoinTableExpr:
			if source.Condition.On != nil || source.Join == ast.JoinStr && len(source.Condition.Using) == 0 {
				names = listQualifiers(source.LeftExpr, source.RightExpr)
			}
		}
		qualifiers = append(qualifiers, names...)
	}
	return qualifiers
}
