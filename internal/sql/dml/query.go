package dml

import (
	"slices"
	"strings"

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/plan"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/override"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/relation"
	"github.com/vinterhall/vinterdb/internal/sql/wire"
	"github.com/vinterhall/vinterdb/proof/table"
)

// A write statement is planned as queries. They select a variant of the target
// table through its AS OF clause, with values that no user's AS OF can produce.
const (
	// variantWithKey is the table plus relation.KeyColumnName.
	variantWithKey = "with key"
	// variantRowScope is the scope in which assignments are bound: see rowScope.
	variantRowScope = "row scope"
)

// GetTableVariant returns the variant of a table that an AS OF value of this package
// selects, or nil for any other value.
func GetTableVariant(definition *relation.Definition, asOf any) sql.Table {
	switch asOf {
	case variantWithKey:
		return relation.NewTable(definition, nil).WithKeyColumn()
	case variantRowScope:
		return rowScope{relation.NewTable(definition, nil)}
	default:
		return nil
	}
}

// proposedPrefix starts the name under which VALUES(column) is bound.
const proposedPrefix = "ledger proposed "

// rowScope has a table's visible columns, and then those of the row that an upsert
// proposes. It hides the table's projections, so that an expression bound on it
// refers to columns by fixed positions. It is never scanned.
type rowScope struct{ sql.Table }

func (scope rowScope) Schema(ctx *sql.Context) sql.Schema {
	current := scope.Table.Schema(ctx)
	proposed := current.Copy()
	for _, column := range proposed {
		column.Name, column.PrimaryKey = proposedPrefix+column.Name, false
	}
	return slices.Concat(current, proposed)
}

// renameProposedColumns handles VALUES(column), and alias.column after VALUES (...) AS alias.
func renameProposedColumns(tree *ast.Insert) error {
	var alias string
	if rows, isValues := tree.Rows.(*ast.AliasedValues); isValues {
		if alias = rows.As.String(); len(rows.Columns) > 0 {
			return wire.NewNotSupportedError("column aliases after VALUES (...) AS")
		}
	}
	return parse.Walk(&tree.OnDup, parse.Visitor{Leave: func(node ast.SQLNode) ast.SQLNode {
		if call, isCall := node.(*ast.ValuesFuncExpr); isCall {
			return ast.NewColName(proposedPrefix + call.Name.Name.String())
		}
		if column, isColumn := node.(*ast.ColName); isColumn && alias != "" && strings.EqualFold(column.Qualifier.Name.String(), alias) {
			return ast.NewColName(proposedPrefix + column.Name.String())
		}
		return node
	}})
}

func selectVariant(reference *ast.AliasedTableExpr, variant string) *ast.AliasedTableExpr {
	selected := *reference
	selected.AsOf = &ast.AsOf{Time: ast.NewStrVal([]byte(variant))}
	return &selected
}

// mapTables returns a copy of a FROM clause in which replace was applied to each table.
func mapTables(from ast.TableExprs, replace func(*ast.AliasedTableExpr) *ast.AliasedTableExpr) ast.TableExprs {
	mapped := slices.Clone(from)
	for index, source := range from {
		switch source := source.(type) {
		case *ast.AliasedTableExpr:
			mapped[index] = replace(source)
		case *ast.ParenTableExpr:
			mapped[index] = &ast.ParenTableExpr{Exprs: mapTables(source.Exprs, replace)}
		case *ast.JoinTableExpr:
			join, sides := *source, mapTables(ast.TableExprs{source.LeftExpr, source.RightExpr}, replace)
			join.LeftExpr, join.RightExpr = sides[0], sides[1]
			mapped[index] = &join
		}
	}
	return mapped
}

func listTables(from ast.TableExprs) (references []*ast.AliasedTableExpr) {
	mapTables(from, func(reference *ast.AliasedTableExpr) *ast.AliasedTableExpr {
		references = append(references, reference)
		return reference
	})
	return references
}

func newSelectList(values []ast.Expr) ast.SelectExprs {
	list := make(ast.SelectExprs, len(values))
	for index, value := range values {
		list[index] = &ast.AliasedExpr{Expr: value}
	}
	return list
}

// BindExpressions binds values as the select list of query, which must have no
// clauses besides WITH and a FROM with at most one table. Without a FROM, the
// expressions ignore the row on which they are evaluated.
func BindExpressions(ctx *sql.Context, query ast.Select, values []ast.Expr) ([]sql.Expression, error) {
	if len(values) == 0 {
		return nil, nil
	}
	// The extra constant keeps the optimizer from removing a projection of all columns.
	query.SelectExprs = newSelectList(append(slices.Clip(values), &ast.NullVal{}))
	root, err := ctx.Session.(Session).PlanQuery(&query)
	if err != nil {
		return nil, err
	}
	for projection, isProjection := root.(*plan.Project); isProjection; projection, isProjection = projection.Child.(*plan.Project) {
		switch projection.Child.(type) {
		case *plan.ResolvedTable, *plan.TableAlias:
			bound := slices.Clone(root.(*plan.Project).Projections[:len(values)])
			for index := 0; index < len(bound) && len(query.From) == 0; index++ {
				bound[index] = tablelessExpression{bound[index], len(root.(*plan.Project).Child.Schema(ctx))}
			}
			return bound, nil
		}
	}
	return nil, wire.NewError(wire.CodeInvalidAggregateUse, "Invalid use of group function")
}

// tablelessExpression is evaluated on a row of DUAL. The library numbers the columns of a subquery
// after those of that row, so on a row of another width the subquery would read the wrong columns.
type tablelessExpression struct {
	sql.Expression
	rowWidth int
}

func (tableless tablelessExpression) Eval(ctx *sql.Context, _ sql.Row) (any, error) {
	return tableless.Expression.Eval(ctx, make(sql.Row, tableless.rowWidth))
}

// match is a row of a target that a query found, with the query's row.
type match struct {
	key []byte
	row sql.Row
}

// findMatches runs query with the keys of targets and then values as its select list.
// It returns for each target the distinct rows that the query found, in order.
// Reading all of them before the first write keeps a statement from seeing its own writes.
func (executor *executor) findMatches(query ast.Select, targets []target, values []ast.Expr) ([][]match, sql.Schema, error) {
	var keys []ast.Expr
	for _, target := range targets {
		qualifier := ast.TableName{Name: ast.NewTableIdent(getQualifier(target.reference))}
		keys = append(keys, &ast.ColName{Qualifier: qualifier, Name: ast.NewColIdent(relation.KeyColumnName)})
	}
	query.SelectExprs = newSelectList(append(keys, values...))
	query.From = mapTables(query.From, func(reference *ast.AliasedTableExpr) *ast.AliasedTableExpr {
		if slices.ContainsFunc(targets, func(target target) bool { return target.reference == reference }) {
			return selectVariant(reference, variantWithKey)
		}
		return reference
	})
	root, err := executor.PlanQuery(&query)
	if err != nil {
		return nil, nil, err
	}
	type targetKey struct {
		target int
		key    string
	}
	matches, isFound := make([][]match, len(targets)), map[targetKey]bool{}
	return matches, root.Schema(executor.ctx), executor.RunPlan(root, func(row sql.Row) error {
		for index := range targets {
			// The key is NULL where an outer join found no row.
			if key, exists := row[index].([]byte); exists && !isFound[targetKey{index, string(key)}] {
				isFound[targetKey{index, string(key)}], matches[index] = true, append(matches[index], match{key: key, row: row})
				if err := executor.MemoryBudget().Reserve(2 * override.EstimateRowSize(row)); err != nil {
					return err
				}
			}
		}
		return nil
	})
}

func (executor *executor) reserveRow(values []table.Value) error {
	const valueSize = 32
	size := valueSize * (1 + len(values))
	for _, value := range values {
		size += len(value.Text())
	}
	return executor.MemoryBudget().Reserve(size)
}
