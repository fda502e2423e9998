package bind

import (
	"slices"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
)

// fromBinder binds the FROM clause of a block.
type fromBinder struct {
	*Block
	// lock is the block's locking clause, or nil.
	lock *ast.Lock
}

// relation is a bound part of a FROM clause.
type relation struct {
	node plan.Node
	namespace
}

// bindList binds comma-separated tables. Here and below, lateral has the names that a lateral table can refer to.
func (from *fromBinder) bindList(lateral namespace, sources ast.TableExprs) (relation, error) {
	joined, err := from.bindTableExpression(lateral, sources[0])
	for _, source := range sources[1:] {
		if err == nil {
			joined, err = from.joinTable(lateral, joined, &ast.JoinTableExpr{Join: ast.JoinStr, RightExpr: source})
		}
	}
	return joined, err
}

func (from *fromBinder) bindTableExpression(lateral namespace, source ast.TableExpr) (relation, error) {
	from.visible, from.clause = lateral, clauseFrom
	switch source := source.(type) {
	case *ast.AliasedTableExpr:
		return from.bindAliasedTable(source)
	case *ast.ParenTableExpr:
		return from.bindList(lateral, source.Exprs)
	case *ast.JoinTableExpr:
		left, err := from.bindTableExpression(lateral, source.LeftExpr)
		if err != nil {
			return relation{}, err
		}
		return from.joinTable(lateral, left, source)
	case *ast.TableFuncExpr:
		return from.bindTableFunction(source)
	case *ast.JSONTableExpr:
		return from.bindJSONTable(source)
	default:
		return relation{}, sqlerror.NewNotSupportedError("the table %s", ast.String(source))
	}
}

// joinTable joins left with the right operand of source.
func (from *fromBinder) joinTable(lateral namespace, left relation, source *ast.JoinTableExpr) (relation, error) {
	if source.Join == ast.FullOuterJoinStr || source.Join == ast.NaturalFullJoinStr {
		return relation{}, sqlerror.NewNotSupportedError("FULL JOIN; combine a LEFT JOIN and a RIGHT JOIN with UNION")
	}
	isRightJoin := strings.HasSuffix(source.Join, ast.RightJoinStr)
	isOuter := isRightJoin || strings.HasSuffix(source.Join, ast.LeftJoinStr)
	if !isRightJoin {
		lateral = lateral.concatenate(left.namespace)
	}
	right, err := from.bindTableExpression(lateral, source.RightExpr)
	if err != nil {
		return relation{}, err
	} else if err := checkUniqueAliases(left.tables, right.tables); err != nil {
		return relation{}, err
	}
	outer, inner := &left, &right
	if isRightJoin {
		outer, inner = inner, outer
	}
	sharedNames := source.Condition.Using
	isNatural := strings.HasPrefix(source.Join, "natural")
	if isNatural {
		sharedNames = listSharedNames(outer.columns, inner.columns)
	}
	conditions, err := equateColumns(outer.namespace, inner.namespace, sharedNames)
	if source.Condition.On != nil {
		from.visible = left.concatenate(right.namespace)
		conditions, err = from.bindConditions(clauseOn, source.Condition.On)
	} else if err == nil && (isNatural || len(sharedNames) > 0) {
		err = from.binder.recorder.recordSharedNames(source, left.namespace, right.namespace, sharedNames)
	}
	if isOuter {
		inner.namespace, from.IsInnerJoin = inner.makeNullable(), false
	} else {
		from.Conditions = append(from.Conditions, conditions...)
	}
	joined := relation{
		node:      &plan.Join{Left: outer.node, Right: plan.AddFilter(inner.node, conditions), IsOuter: isOuter},
		namespace: left.concatenate(right.namespace),
	}
	if len(sharedNames) > 0 || source.Join == ast.NaturalRightJoinStr {
		joined.columns = mergeSharedColumns(outer.columns, inner.columns, sharedNames)
	}
	return joined, err
}

func checkUniqueAliases(left, right []namedTable) error {
	for _, added := range right {
		for _, existing := range left {
			if isSameName(existing.alias, added.alias) && isSameName(existing.database, added.database) {
				return sqlerror.NewError(sqlerror.CodeDuplicateAlias, "Not unique table/alias: '%s'", added.alias)
			}
		}
	}
	return nil
}

func listSharedNames(left, right []plan.Column) (names ast.Columns) {
	for _, column := range left {
		if slices.ContainsFunc(right, func(other plan.Column) bool { return isSameName(column.Name, other.Name) }) {
			names = append(names, ast.NewColIdent(column.Name))
		}
	}
	return names
}

// equateColumns returns the conditions of USING (names).
func equateColumns(left, right namespace, names ast.Columns) (conditions []*scalar.Expr, _ error) {
	for _, identifier := range names {
		name := &ast.ColName{Name: identifier}
		var operands []*scalar.Expr
		for _, side := range []namespace{left, right} {
			column, err := side.findColumn(name, clauseFrom)
			if err != nil {
				return nil, err
			} else if column == nil {
				return nil, newUnknownColumnError(name, clauseFrom)
			}
			operands = append(operands, column.Value)
		}
		condition, err := scalar.NewComparison(scalar.OpEqual, operands[0], operands[1])
		if err != nil {
			return nil, err
		}
		conditions = append(conditions, condition)
	}
	return conditions, nil
}

// mergeSharedColumns returns the columns of outer that USING names, then its other ones, then the other ones of inner.
func mergeSharedColumns(outer, inner []plan.Column, sharedNames ast.Columns) []plan.Column {
	var shared, others []plan.Column
	for index, column := range slices.Concat(outer, inner) {
		if !slices.ContainsFunc(sharedNames, func(name ast.ColIdent) bool { return isSameName(name.String(), column.Name) }) {
			others = append(others, column)
		} else if index < len(outer) {
			shared = append(shared, column)
		}
	}
	return append(shared, others...)
}
