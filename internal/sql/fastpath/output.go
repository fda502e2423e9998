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

type outputKind uint8

const (
	outputValue outputKind = iota
	outputSessionFunction
	// The remaining kinds are aggregates of the node.
	outputCount
	outputSum
	outputMinimum
	outputMaximum
)

var aggregateKinds = map[string]outputKind{"count": outputCount, "sum": outputSum, "min": outputMinimum, "max": outputMaximum}

// output is one column of a query's result.
type output struct {
	kind      outputKind
	node      expr.Node
	valueType *table.Type
	// compute is set for outputSessionFunction.
	compute func(*execution) (table.Value, error)
}

var (
	signedType   = &table.Type{Kind: table.TypeBigInt}
	unsignedType = &table.Type{Kind: table.TypeBigInt, Unsigned: true}
	textType     = &table.Type{Kind: table.TypeText, Length: table.LongBlobLength, Collation: sqltype.DefaultCollation}
)

var sessionFunctions = map[string]output{
	"ledger_height": {valueType: signedType, compute: func(execution *execution) (table.Value, error) {
		return table.NewInt(int64(execution.writer.Transaction.Height())), nil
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
	for _, added := range query.outputs {
		if query.isAggregate && added.kind == outputValue && added.node.Operator == expr.OpColumn ||
			added.valueType.Kind == table.TypeJSON && (query.isDistinct || added.kind != outputValue) {
			return errUnsupported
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
			if err = planner.addOutput(query, output{node: node, valueType: &node.Column.Type}, node.Column.Name); err != nil {
				return err
			}
		}
	}
	return err
}

func (planner *planner) addSelectedExpression(query *selectPlan, selected *ast.AliasedExpr) (err error) {
	var added output
	name := selected.InputExpression
	if call, isCall := selected.Expr.(*ast.FuncExpr); isCall {
		added, err = planner.compileCall(call)
	} else if added, err = planner.compileSimpleValue(selected.Expr); err == nil && added.node.Operator == expr.OpColumn {
		name = selected.Expr.(*ast.ColName).Name.String()
	}
	if err != nil {
		return err
	}
	query.isAggregate = query.isAggregate || added.kind >= outputCount
	return planner.addOutput(query, added, cmp.Or(selected.As.String(), name))
}

// compileSimpleValue accepts a column or the literal 1. The type that MySQL reports for other expressions is
// left to the general path.
func (planner *planner) compileSimpleValue(source ast.Expr) (output, error) {
	switch source := source.(type) {
	case *ast.ColName:
		node, valueType, err := planner.CompileValue(source)
		return output{node: node, valueType: valueType}, err
	case *ast.SQLVal:
		if source.Type == ast.IntVal && string(source.Val) == "1" {
			return output{node: expr.NewConstant(table.NewInt(1)), valueType: &table.Type{Kind: table.TypeTinyInt}}, nil
		}
	}
	return output{}, errUnsupported
}

func (planner *planner) compileCall(call *ast.FuncExpr) (output, error) {
	arguments, isPlain := compile.ListArguments(call)
	if function, exists := sessionFunctions[call.Name.Lowered()]; exists && isPlain && len(arguments) == 0 {
		function.kind = outputSessionFunction
		return function, nil
	}
	if isOneOf(ast.String(call), "count(*)") {
		arguments, isPlain = []ast.Expr{ast.NewIntVal([]byte("1"))}, true
	}
	kind, isAggregate := aggregateKinds[call.Name.Lowered()]
	if !isAggregate || !isPlain || len(arguments) != 1 {
		return output{}, errUnsupported
	}
	aggregate, err := planner.compileSimpleValue(arguments[0])
	switch aggregate.kind = kind; {
	case err != nil:
	case kind == outputCount:
		aggregate.valueType = signedType
	case kind == outputSum && (aggregate.valueType.IsInteger() || aggregate.valueType.Kind == table.TypeDecimal):
		aggregate.valueType = &table.Type{Kind: table.TypeDecimal, Precision: table.MaxDecimalPrecision, Scale: aggregate.valueType.Scale}
	case kind == outputSum || len(aggregate.valueType.Members) > 0:
		err = errUnsupported
	}
	return aggregate, err
}

func (planner *planner) addOutput(query *selectPlan, added output, name string) error {
	libraryType, err := sqltype.ToLibraryType(added.valueType)
	if err != nil {
		return err
	}
	described := sql.Column{Name: name, Type: libraryType, Nullable: true}
	if column := added.node.Column; column != nil && added.kind == outputValue {
		tableIndex := planner.findTable(added.node.Slot)
		source := planner.Tables[tableIndex]
		described.DatabaseSource, described.Source = source.Schema.Database, cmp.Or(source.Alias, source.Schema.Name)
		described.Nullable = column.Nullable || query.isOuter[tableIndex]
		described.PrimaryKey, described.AutoIncrement = source.Schema.IsPrimaryKeyColumn(column.ID), column.AutoIncrement
	}
	planner.addColumnReads(query.accesses, &added.node)
	query.outputs, query.columns = append(query.outputs, added), append(query.columns, sqltype.DescribeColumn(planner.getLibraryContext(), &described))
	return nil
}

func (planner *planner) getLibraryContext() *sql.Context {
	if planner.libraryContext == nil {
		planner.libraryContext = sql.NewEmptyContext()
	}
	return planner.libraryContext
}

// computeOutputs sets the values of the outputs that are not aggregates.
func (query *selectPlan) computeOutputs(execution *execution, values []table.Value) (err error) {
	for index := 0; index < len(query.outputs) && err == nil; index++ {
		switch output := &query.outputs[index]; {
		case output.kind == outputSessionFunction:
			values[index], err = output.compute(execution)
		case output.kind != outputValue:
		case output.node.Operator == expr.OpConstant:
			values[index] = output.node.Value
		default:
			values[index] = execution.evaluator.Row[output.node.Slot]
		}
	}
	return err
}

// accumulateValue adds the current row to an aggregate's total. It leaves other outputs alone.
func (output *output) accumulateValue(execution *execution, total table.Value) (table.Value, error) {
	if output.kind < outputCount {
		return total, nil
	}
	switch value, err := execution.evaluator.Evaluate(&output.node); {
	case value.IsNull():
		return total, err
	case output.kind == outputCount:
		return table.NewInt(total.Int() + 1), nil
	case output.kind == outputSum:
		return expr.ApplyArithmetic(expr.OpAdd, cmp.Or(total, table.NewDecimal(0, 0)), value)
	case total.IsNull():
		return value, nil
	default:
		if order := table.Compare(value, total, output.valueType.Collation); order != 0 && (order > 0) == (output.kind == outputMaximum) {
			return value, nil
		}
		return total, nil
	}
}
