package policycheck

import (
	"cmp"
	"errors"
	"slices"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/format/policy"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

// scope is the table of a subquery.
type scope struct {
	// name is the alias, or else the table's name.
	name        string
	sourceIndex int
	// schema is nil for an absent table, which is taken to have every column.
	schema *table.Schema
}

func isSameName(left, right string) bool { return table.FoldName(left) == table.FoldName(right) }

// findVisibleColumn returns nil if schema has no such column.
func findVisibleColumn(schema *table.Schema, name string) *table.Column {
	if ordinal := schema.FindOrdinal(name); ordinal >= 0 && !schema.Columns[ordinal].Hidden {
		return &schema.Columns[ordinal]
	}
	return nil
}

func (compiler *compiler) compileColumn(reference *ast.ColName) operand {
	name, qualifier := reference.Name.String(), reference.Qualifier.Name.String()
	if _, isVariable := parse.GetVariableName(reference); isVariable {
		return compiler.refuseSyntax(reference)
	}
	for depth, enclosing := range slices.Backward(compiler.scopes) {
		if qualifier != "" && !isSameName(qualifier, enclosing.name) {
			continue
		} else if enclosing.schema == nil {
			return compiler.readSourceColumn(depth, name, nil)
		} else if column := findVisibleColumn(enclosing.schema, name); column != nil && !enclosing.schema.IsPublicColumn(column.ID) {
			return compiler.refuseConfidentialColumn(column)
		} else if column != nil {
			return compiler.readSourceColumn(depth, column.Name, &column.Type)
		}
	}
	prefixes, prefix := compiler.listRowPrefixes(), strings.ToUpper(qualifier)+"."
	if isInSubquery := len(compiler.scopes) > 0 || compiler.aggregated != nil; qualifier == "" && len(prefixes) == 1 && !isInSubquery {
		prefix = prefixes[0]
	}
	column := findVisibleColumn(compiler.Schema, name)
	switch isOverGroup := compiler.kind == policy.TransactionCheck && !compiler.isInTotal; {
	case column != nil && !compiler.Schema.IsPublicColumn(column.ID):
		return compiler.refuseConfidentialColumn(column)
	case column != nil && isOverGroup && (prefix == table.OldInputPrefix || !slices.Contains(compiler.Schema.Policy.Transaction.GroupBy, column.ID)):
		return compiler.refuse("has %s outside SUM and COUNT, where only the columns of GROUP BY have a value", ast.String(reference))
	case column == nil || !slices.Contains(prefixes, prefix) || !reference.Qualifier.DbQualifier.IsEmpty():
		return compiler.fail(sqlerror.NewError(sqlerror.CodeUnknownColumn, "Unknown column '%s' in the %v of table '%s'; expected %scolumn",
			ast.String(reference), compiler.kind, compiler.Schema.Name, strings.Join(prefixes, "column or ")))
	}
	inputID := 2 * column.ID
	if prefix == table.NewInputPrefix {
		inputID++
	}
	value := newLeaf(expr.NewColumn(compiler.inputs, compiler.inputs.GetOrdinal(inputID)), describeType(&column.Type))
	if len(column.Type.Members) > 0 {
		value = compiler.build(expr.OpMemberName, familyText, value)
	}
	value.columnType = &column.Type
	return value
}

// listRowPrefixes returns the qualifiers of the rows that the current position can read.
func (compiler *compiler) listRowPrefixes() []string {
	switch hasOld, hasNew := compiler.kind.HasRows(); {
	case !hasOld, compiler.kind == policy.TransactionCheck && !compiler.isInTotal:
		return []string{table.NewInputPrefix}
	case !hasNew:
		return []string{table.OldInputPrefix}
	}
	return []string{table.OldInputPrefix, table.NewInputPrefix}
}

// readSourceColumn takes a nil columnType for an absent table.
func (compiler *compiler) readSourceColumn(depth int, name string, columnType *table.Type) operand {
	source := &compiler.Schema.Policy.Sources[compiler.scopes[depth].sourceIndex]
	position := slices.IndexFunc(source.Columns, func(other string) bool { return isSameName(other, name) })
	if position < 0 {
		position, source.Columns = len(source.Columns), append(source.Columns, name)
	}
	if position >= table.MaxSourceColumns {
		return compiler.refuse("reads more than %d columns of one table", table.MaxSourceColumns)
	}
	value := newLeaf(expr.NewLookupValue(depth*table.MaxSourceColumns+position), valueType{})
	if columnType != nil {
		value.valueType, value.columnType = describeType(columnType), columnType
	}
	return value
}

// getSelect returns the query of a subquery, which has one table and one selected expression, or nil after an error.
func (compiler *compiler) getSelect(subquery *ast.Subquery) *ast.Select {
	query, isSelect := subquery.Select.(*ast.Select)
	switch {
	case !isSelect || query.With != nil || len(query.From) != 1 || getTable(query) == nil:
		compiler.refuse("has a subquery that does not read exactly one table; nest subqueries instead of joining")
	case len(query.SelectExprs) != 1:
		compiler.fail(sqlerror.NewError(sqlerror.CodeOperandColumns, "Operand should contain 1 column(s)"))
	case query.GroupBy != nil || query.Having != nil || query.OrderBy != nil || query.Window != nil || query.QueryOpts.Distinct || query.Into != nil ||
		query.Limit != nil && ast.String(query.Limit) != " limit 1":
		compiler.refuse("has a subquery with more than a table and WHERE; use MIN or MAX instead of ORDER BY")
	default:
		return query
	}
	return nil
}

func getTable(query *ast.Select) *ast.AliasedTableExpr {
	if aliased, isTable := query.From[0].(*ast.AliasedTableExpr); isTable && aliased.AsOf == nil {
		if _, isName := aliased.Expr.(ast.TableName); isName {
			return aliased
		}
	}
	return nil
}

var aggregateOperators = map[string]expr.Operator{"count": expr.OpCount, "sum": expr.OpSum, "min": expr.OpMin, "max": expr.OpMax}

var errHasAggregate = errors.New("the expression has an aggregate")

func hasAggregate(source ast.Expr) bool {
	return parse.Walk(&source, parse.Visitor{Enter: func(node ast.SQLNode) error {
		if call, isCall := node.(*ast.FuncExpr); isCall && aggregateOperators[call.Name.Lowered()] != 0 {
			return errHasAggregate
		} else if _, isSubquery := node.(*ast.Subquery); isSubquery {
			return parse.ErrSkipChildren
		}
		return nil
	}}) != nil
}

// compileScalarSubquery gives each aggregate in the selected expression a subquery of its own.
func (compiler *compiler) compileScalarSubquery(subquery *ast.Subquery) operand {
	query := compiler.getSelect(subquery)
	if query == nil {
		return compiler.fail(nil)
	}
	selected, isValue := query.SelectExprs[0].(*ast.AliasedExpr)
	if !isValue {
		return compiler.refuse("has a subquery that selects *, expected one value")
	} else if !hasAggregate(selected.Expr) {
		return compiler.compileSubquery(expr.OpSelect, query, selected.Expr)
	}
	defer func(outer *ast.Select) { compiler.aggregated = outer }(compiler.aggregated)
	compiler.aggregated = query
	return compiler.compile(selected.Expr)
}

func (compiler *compiler) compileAggregate(operator expr.Operator, call *ast.FuncExpr) operand {
	var argument ast.Expr = ast.NewIntVal([]byte("1"))
	if isStar := len(call.Exprs) == 1 && ast.String(call.Exprs[0]) == "*"; !isStar || operator != expr.OpCount || call.Over != nil {
		argument = compiler.listArguments(call, 1, 1)[0]
	}
	switch {
	case compiler.aggregated != nil:
		return compiler.compileSubquery(operator, compiler.aggregated, argument)
	case compiler.kind != policy.TransactionCheck || compiler.isInTotal || len(compiler.scopes) > 0 || operator > expr.OpSum:
		return compiler.refuse("has %.100s outside the select list of a subquery; only a TRANSACTION CHECK has SUM and COUNT of its own", parse.FormatNode(call))
	}
	compiler.isInTotal = true
	value, totalOperator := compiler.compile(argument), expr.OpTotalCount
	compiler.isInTotal = false
	if operator == expr.OpSum {
		value, totalOperator = compiler.convert(value, familyNumber), expr.OpTotal
	}
	if readsOld, readsNew := value.FindReadRows(); readsOld == readsNew {
		return compiler.refuse("has %.100s; each SUM or COUNT must read either OLD or NEW, as in SUM(NEW.balance) = SUM(OLD.balance)", parse.FormatNode(call))
	}
	return compiler.build(totalOperator, familyNumber, value)
}

// compileSubquery takes a nil query after an error, and a nil selected for expr.OpExists.
func (compiler *compiler) compileSubquery(operator expr.Operator, query *ast.Select, selected ast.Expr) operand {
	switch {
	case query == nil:
		return compiler.fail(nil)
	case len(compiler.scopes) == expr.MaxSubqueryDepth:
		return compiler.refuse("nests more than %d subqueries", expr.MaxSubqueryDepth)
	case compiler.kind == policy.ImportCheck:
		return compiler.refuse("has a subquery")
	}
	if aliased, isValue := query.SelectExprs[0].(*ast.AliasedExpr); isValue && selected == nil && hasAggregate(aliased.Expr) {
		return compiler.refuse("has EXISTS of an aggregate, which is always true")
	}
	added, err := compiler.addSource(getTable(query))
	if err != nil {
		return compiler.fail(err)
	}
	defer func(scopes []scope, outer *ast.Select) { compiler.scopes, compiler.aggregated = scopes, outer }(compiler.scopes, compiler.aggregated)
	compiler.scopes, compiler.aggregated = append(compiler.scopes, added), nil
	operands, resultType := []operand{newLiteral(table.NewInt(1))}, valueType{family: familyNumber}
	if query.Where != nil {
		operands[0] = compiler.compileCondition(query.Where.Expr)
	}
	if selected != nil {
		value := compiler.compile(selected)
		if operator == expr.OpSum {
			value = compiler.convert(value, familyNumber)
		} else if operator != expr.OpCount {
			resultType, resultType.collation = value.valueType, nil
		}
		operands = append(operands, value)
	}
	result := compiler.build(operator, familyAny, operands...).withType(resultType)
	if result.Slot = added.sourceIndex; operator == expr.OpSelect {
		result.columnType = operands[1].columnType
	}
	return result
}

func (compiler *compiler) addSource(aliased *ast.AliasedTableExpr) (scope, error) {
	name, sources := aliased.Expr.(ast.TableName), &compiler.Schema.Policy.Sources
	source, schema, err := compiler.FindSource(name)
	if err != nil {
		return scope{}, err
	}
	index := slices.IndexFunc(*sources, func(other table.PolicySource) bool { return other.HasName(source.Database, source.Table) })
	if index < 0 {
		index, *sources = len(*sources), append(*sources, source)
	}
	return scope{cmp.Or(aliased.As.String(), name.Name.String()), index, schema}, nil
}
