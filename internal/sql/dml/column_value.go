package dml

import (
	"cmp"
	"slices"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/bind"
	"github.com/vinterhall/vinterdb/internal/sql/ddl"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/table"
)

// columnValue computes the value of one column.
type columnValue struct {
	column  *table.Column
	ordinal int
	// expression is nil for a cell of VALUES that is a literal or a placeholder, and for a column without a default.
	expression *scalar.Expr
	// placeholder is the number of a placeholder, starting at 1, or 0. The plan does not depend on its parameter's type.
	placeholder int
	literal     *scalar.Parameter
}

func listExpressions(values []columnValue) (expressions []*scalar.Expr) {
	for _, value := range values {
		if value.expression != nil {
			expressions = append(expressions, value.expression)
		}
	}
	return expressions
}

func isDefaultKeyword(source ast.Expr) bool {
	keyword, isDefault := source.(*ast.Default)
	return isDefault && keyword.ColName == ""
}

// bindValue binds an expression or the keyword DEFAULT.
func bindValue(block *bind.Block, schema *table.Schema, ordinal int, source ast.Expr) (bound columnValue, err error) {
	bound = columnValue{column: &schema.Columns[ordinal], ordinal: ordinal}
	if isDefaultKeyword(source) {
		bound.expression, err = bindColumnDefault(block, bound.column)
	} else {
		bound.expression, err = block.BindExpression(source)
	}
	return bound, err
}

// bindCell is bindValue for a cell of VALUES.
func bindCell(block *bind.Block, schema *table.Schema, ordinal int, source ast.Expr) (columnValue, error) {
	literal, isLiteral := source.(*ast.SQLVal)
	if !isLiteral {
		return bindValue(block, schema, ordinal, source)
	} else if index, isPlaceholder := scalar.FindParameterIndex(literal); isPlaceholder {
		return columnValue{column: &schema.Columns[ordinal], ordinal: ordinal, placeholder: index + 1}, nil
	}
	parsed, err := scalar.ParseLiteral(literal)
	return columnValue{column: &schema.Columns[ordinal], ordinal: ordinal, literal: &parsed}, err
}

// bindColumnDefault returns the value of a column that a statement omits, or nil if it has none.
func bindColumnDefault(block *bind.Block, column *table.Column) (*scalar.Expr, error) {
	switch {
	case column.Default != "":
		return bindStoredExpression(block, column.Default)
	case column.Nullable || column.AutoIncrement:
		return scalar.NewLiteral(table.Value{}), nil
	case column.Type.Kind == table.TypeEnum:
		return scalar.NewLiteral(table.NewInt(1)), nil
	}
	return nil, nil
}

func bindStoredExpression(block *bind.Block, text string) (*scalar.Expr, error) {
	source, err := ddl.ParseDefault(text)
	if err != nil {
		return nil, err
	}
	return block.BindDefault(source)
}

func newNoDefaultError(column *table.Column) error {
	return sqlerror.NewError(sqlerror.CodeNoDefault, "Field '%s' doesn't have a default value", column.Name)
}

// evaluate returns a value that is valid for the column. placeholders are the parameters of the current row of VALUES.
func (value *columnValue) evaluate(ctx *scalar.Context, placeholders []scalar.Parameter) (table.Value, error) {
	literal := value.literal
	switch {
	case value.expression != nil:
		assigned, err := scalar.EvaluateAssignment(ctx, value.column, value.expression)
		assigned = ctx.RetainValue(value.column, assigned)
		return assigned, cmp.Or(err, ctx.Err())
	case value.placeholder > len(placeholders):
		return table.Value{}, sqlerror.NewError(sqlerror.CodeSyntax, "Placeholder %d has no value", value.placeholder)
	case value.placeholder > 0:
		literal = &placeholders[value.placeholder-1]
	case literal == nil:
		return table.Value{}, newNoDefaultError(value.column)
	}
	return scalar.AssignParameter(ctx, value.column, literal)
}

// columnResolver binds DEFAULT(column), VALUES(column) and the names of selectSourceColumns.
type columnResolver struct {
	block *bind.Block
	// schema is that of the table whose values are being bound, or nil.
	schema *table.Schema
	// proposed has the slots of the row that an upsert proposes, or is nil.
	proposed *plan.Table
	// proposedAlias is the name that VALUES (...) AS gives that row, or empty.
	proposedAlias string
	// aliasedOrdinals are the columns that an unqualified name can also find in that row.
	aliasedOrdinals []int
	// sourceColumns has a slot for each of sourceNames.
	sourceNames   []*ast.ColName
	sourceColumns []*scalar.Expr
}

// isProposedColumn is false for a name that a table of a subquery defines under the same alias.
func (resolver *columnResolver) isProposedColumn(name *ast.ColName) bool {
	return resolver.proposedAlias != "" && isSameName(name.Qualifier.Name.String(), resolver.proposedAlias) && !resolver.block.IsVisibleColumn(name)
}

// isAmbiguousColumn reports whether name is a column of both the table and the aliased row.
func (resolver *columnResolver) isAmbiguousColumn(name *ast.ColName) bool {
	if len(resolver.aliasedOrdinals) == 0 || !name.Qualifier.IsEmpty() {
		return false
	}
	_, isVariable := parse.GetVariableName(name)
	return !isVariable && slices.Contains(resolver.aliasedOrdinals, resolver.schema.FindOrdinal(name.Name.String())) && resolver.block.IsOwnColumn(name)
}

func (resolver *columnResolver) resolveExpression(source ast.Expr) (*scalar.Expr, error) {
	if name, isName := source.(*ast.ColName); isName && resolver.isAmbiguousColumn(name) {
		return nil, sqlerror.NewError(sqlerror.CodeAmbiguousColumn, "Column '%s' in field list is ambiguous", name.Name.String())
	}
	if name, isName := source.(*ast.ColName); isName && slices.Contains(resolver.sourceNames, name) {
		return resolver.sourceColumns[slices.Index(resolver.sourceNames, name)], nil
	}
	if name, isName := source.(*ast.ColName); isName && resolver.isProposedColumn(name) {
		source = &ast.ValuesFuncExpr{Name: name}
	}
	if call, isCall := source.(*ast.ValuesFuncExpr); isCall && resolver.proposed != nil {
		ordinal, err := findOrdinal(resolver.schema, call.Name.Name.String())
		return resolver.proposed.NewColumnReference(ordinal), err
	}
	call, isDefault := source.(*ast.Default)
	if !isDefault || resolver.schema == nil {
		return nil, nil
	}
	ordinal, err := findOrdinal(resolver.schema, call.ColName)
	if err != nil {
		return nil, err
	}
	column := &resolver.schema.Columns[ordinal]
	value, err := bindColumnDefault(resolver.block, column)
	if value == nil || err != nil {
		return nil, cmp.Or(err, newNoDefaultError(column))
	}
	return scalar.Convert(value, scalar.NewColumnType(column)), nil
}
