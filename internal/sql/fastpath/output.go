package fastpath

import (
	"cmp"

	"github.com/dolthub/go-mysql-server/sql"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/expr"
	"github.com/vinterhall/vinterdb/internal/sql/compile"
	"github.com/vinterhall/vinterdb/internal/sql/sqltype"
	"github.com/vinterhall/vinterdb/proof/table"
)

// output is one column of a query's result: the result of compute or, if that is nil, the value in slot.
type output struct {
	slot      int
	compute   func(*execution) (table.Value, error)
	valueType *table.Type
	// column is set if slot belongs to a table.
	column *table.Column
}

func (selected *output) readsSlot(slot int) bool {
	return selected.compute == nil && selected.slot == slot
}

var literalOne = output{valueType: &table.Type{Kind: table.TypeTinyInt}, compute: func(*execution) (table.Value, error) {
	return table.NewInt(1), nil
}}

func isLiteralOne(source ast.Expr) bool {
	literal, isLiteral := source.(*ast.SQLVal)
	return isLiteral && literal.Type == ast.IntVal && string(literal.Val) == "1"
}

var (
	signedType   = &table.Type{Kind: table.TypeBigInt}
	unsignedType = &table.Type{Kind: table.TypeBigInt, Unsigned: true}
	textType     = &table.Type{Kind: table.TypeText, Length: table.LongBlobLength, Collation: sqltype.DefaultCollation}
)

var sessionFunctions = map[string]output{
	"ledger_height": {valueType: signedType, compute: func(execution *execution) (table.Value, error) {
		return table.NewInt(int64(execution.session.Transaction().Height())), nil
	}},
	"ledger_is_stale": {valueType: signedType, compute: func(execution *execution) (table.Value, error) {
		return table.NewBool(execution.session.IsStale()), nil
	}},
	"last_insert_id": {valueType: unsignedType, compute: func(execution *execution) (table.Value, error) {
		return table.NewUint(execution.session.LastInsertID()), nil
	}},
	"last_receipt": {valueType: textType, compute: func(execution *execution) (table.Value, error) {
		return execution.session.ReadLastReceipt()
	}},
}

func (planner *planner) addOutputs(query *selectPlan, selected ast.SelectExprs) error {
	for _, element := range selected {
		err := errUnsupported
		switch element := element.(type) {
		case *ast.StarExpr:
			err = planner.addAllColumns(query, element.TableName)
		case *ast.AliasedExpr:
			err = planner.addSelectedExpression(query, element)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func (planner *planner) addAllColumns(query *selectPlan, qualifier ast.TableName) error {
	err := errUnsupported
	for _, source := range planner.Tables {
		for ordinal := range source.Schema.Columns {
			node := expr.NewColumn(source.Schema, ordinal)
			if node.Slot += source.FirstSlot; node.Column.Hidden || !source.MatchesQualifier(qualifier) {
				continue
			}
			if err = planner.addOutput(query, planner.readColumn(query, node), node.Column.Name); err != nil {
				return err
			}
		}
	}
	return err
}

func (planner *planner) addSelectedExpression(query *selectPlan, selected *ast.AliasedExpr) error {
	added, err := planner.compileOutput(query, selected.Expr)
	if err != nil {
		return err
	}
	name := selected.InputExpression
	if column, isColumn := selected.Expr.(*ast.ColName); isColumn {
		name = column.Name.String()
	}
	return planner.addOutput(query, added, cmp.Or(selected.As.String(), name))
}

// compileOutput accepts a column, the literal 1, a session function or an aggregate. The type that MySQL
// reports for other expressions is left to the general path.
func (planner *planner) compileOutput(query *selectPlan, source ast.Expr) (output, error) {
	if isLiteralOne(source) {
		return literalOne, nil
	}
	switch source := source.(type) {
	case *ast.ColName:
		if node, _, err := planner.CompileValue(source); err == nil && node.Operator == expr.OpColumn {
			return planner.readColumn(query, node), nil
		}
	case *ast.FuncExpr:
		arguments, isPlain := compile.ListArguments(source)
		if function, exists := sessionFunctions[source.Name.Lowered()]; exists && isPlain && len(arguments) == 0 {
			return function, nil
		}
		return planner.addAggregate(query, source)
	}
	return output{}, errUnsupported
}

func (planner *planner) readColumn(query *selectPlan, node expr.Node) output {
	planner.addColumnReads(query.accesses, &node)
	return output{slot: node.Slot, valueType: &node.Column.Type, column: node.Column}
}

func (planner *planner) addOutput(query *selectPlan, added output, name string) error {
	libraryType, err := sqltype.ToLibraryType(added.valueType)
	if err != nil || query.isDistinct && added.valueType.Kind == table.TypeJSON {
		return errUnsupported
	}
	described := sql.Column{Name: name, Type: libraryType, Nullable: true}
	if column := added.column; column != nil {
		tableIndex := planner.findTable(added.slot)
		source := planner.Tables[tableIndex]
		described.DatabaseSource, described.Source = source.Schema.Database, cmp.Or(source.Alias, source.Schema.Name)
		described.Nullable = column.Nullable || query.isOuter[tableIndex]
		described.PrimaryKey, described.AutoIncrement = source.Schema.IsPrimaryKeyColumn(column.ID), column.AutoIncrement
	}
	query.outputs, query.columns = append(query.outputs, added), append(query.columns, sqltype.DescribeColumn(planner.getLibraryContext(), &described))
	return nil
}

func (planner *planner) getLibraryContext() *sql.Context {
	if planner.libraryContext == nil {
		planner.libraryContext = sql.NewEmptyContext()
	}
	return planner.libraryContext
}

func (query *selectPlan) computeOutputs(execution *execution, values []table.Value) (err error) {
	for index := 0; index < len(query.outputs) && err == nil; index++ {
		if output := &query.outputs[index]; output.compute != nil {
			values[index], err = output.compute(execution)
		} else {
			values[index] = execution.evaluator.Row[output.slot]
		}
	}
	return err
}
