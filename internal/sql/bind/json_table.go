package bind

import (
	"cmp"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/sql/scalar/jsondoc"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/table"
)

// jsonRowSource is a COLUMNS clause of JSON_TABLE. It has a row for each value that path selects.
type jsonRowSource struct {
	path    jsondoc.Path
	columns []jsonColumn
	nested  []*jsonRowSource
}

type jsonColumn struct {
	table.Column
	ordinal                int
	path                   jsondoc.Path
	isOrdinality, isExists bool
	onEmpty, onError       jsonFallback
}

// jsonFallback is a clause ON EMPTY or ON ERROR. value is nil for NULL.
type jsonFallback struct {
	value   *scalar.Expr
	isError bool
}

func (from *fromBinder) bindJSONTable(source *ast.JSONTableExpr) (relation, error) {
	data, err := from.BindExpression(source.Data)
	if err != nil {
		return relation{}, err
	}
	virtual := &plan.VirtualTable{Name: "json_table"}
	rows, err := from.binder.bindJSONRowSource(virtual, source.Spec)
	if err != nil {
		return relation{}, err
	}
	virtual.Scan = func(ctx *scalar.Context, request plan.VirtualRequest, emit func([]table.Value) error) error {
		if request.Arguments[0].IsNull() {
			return nil
		}
		document, err := parseJSONArgument(data.Type.FormatText(ctx, request.Arguments[0]))
		if err == nil {
			_, err = rows.emitRows(ctx, document, make([]table.Value, len(virtual.Columns)), emit)
		}
		return err
	}
	bound := from.addVirtualTable(virtual, []*scalar.Expr{data}, source.Alias.String())
	if err := checkListLength(len(bound.columns)); err != nil {
		return bound, err
	}
	return bound, from.binder.renameColumns(bound.columns, nil)
}

func parseJSONArgument(text string) (jsondoc.Document, error) {
	document, isValid := jsondoc.Parse(text)
	if !isValid {
		return "", sqlerror.NewError(sqlerror.CodeInvalidJSONArgument, "Invalid JSON text in an argument to function json_table: '%.64s'", text)
	}
	return document, nil
}

// bindJSONRowSource adds the columns of source to virtual.
func (binder *Binder) bindJSONRowSource(virtual *plan.VirtualTable, source *ast.JSONTableSpec) (*jsonRowSource, error) {
	path, err := scalar.ParseJSONPath(source.Path)
	rows := &jsonRowSource{path: path}
	for index := 0; index < len(source.Columns) && err == nil; index++ {
		if definition := source.Columns[index]; definition.Spec != nil {
			var nested *jsonRowSource
			nested, err = binder.bindJSONRowSource(virtual, definition.Spec)
			rows.nested = append(rows.nested, nested)
		} else {
			var column jsonColumn
			column, err = binder.bindJSONColumn(definition, len(virtual.Columns))
			rows.columns, virtual.Columns = append(rows.columns, column), append(virtual.Columns, column.Column)
		}
	}
	return rows, err
}

func (binder *Binder) bindJSONColumn(definition *ast.JSONTableColDef, ordinal int) (jsonColumn, error) {
	options := definition.Opts
	column := jsonColumn{
		Column: table.Column{Name: definition.Name.String(), Nullable: true}, ordinal: ordinal, isExists: options.Exists,
		onEmpty: jsonFallback{isError: options.ErrorOnEmpty}, onError: jsonFallback{isError: options.ErrorOnError},
	}
	// The grammar represents FOR ORDINALITY as AUTO_INCREMENT.
	if definition.Type.Autoincrement {
		column.Type, column.isOrdinality = table.Type{Kind: table.TypeInt, Unsigned: true}, true
		return column, nil
	}
	var errs [4]error
	column.Type, errs[0] = binder.options.ConvertColumnType(&definition.Type, binder.scalar.GetLiteralCollation())
	column.path, errs[1] = scalar.ParseJSONPath(options.Path)
	column.onEmpty.value, errs[2] = binder.bindConstant(options.ValOnEmpty)
	column.onError.value, errs[3] = binder.bindConstant(options.ValOnError)
	return column, cmp.Or(errs[:]...)
}

// emitRows writes its columns of row, and leaves them NULL. The rows of sibling nested sources follow each other.
func (rows *jsonRowSource) emitRows(ctx *scalar.Context, parent jsondoc.Document, row []table.Value, emit func([]table.Value) error) (hasRows bool, err error) {
	var number uint64
	for document := range rows.path.Find(parent) {
		number++
		for index := 0; index < len(rows.columns) && ctx.Err() == nil; index++ {
			column := &rows.columns[index]
			row[column.ordinal] = ctx.RetainValue(column, column.computeValue(ctx, document, number))
		}
		isEmitted := false
		for index := 0; index < len(rows.nested) && err == nil; index++ {
			hasRows, err = rows.nested[index].emitRows(ctx, document, row, emit)
			isEmitted = isEmitted || hasRows
		}
		if !isEmitted && err == nil {
			err = emit(row)
		}
		if err != nil {
			return true, err
		}
	}
	for index := range rows.columns {
		row[rows.columns[index].ordinal] = table.Value{}
	}
	return number > 0, nil
}

// computeValue reports an error to ctx. number counts the rows of the column's source from 1.
func (column *jsonColumn) computeValue(ctx *scalar.Context, parent jsondoc.Document, number uint64) table.Value {
	if column.isOrdinality {
		return table.NewUint(number)
	}
	var matches jsondoc.ArrayBuilder
	document, matchCount := jsondoc.Document(""), 0
	for document = range column.path.Find(parent) {
		matches.Add(document)
		matchCount++
		if matches.Size() > scalar.MaxResultSize {
			return ctx.Fail(sqlerror.NewError(sqlerror.CodeResultTooLarge, "The value of JSON_TABLE column '%s' is larger than %d bytes", column.Name, scalar.MaxResultSize))
		}
	}
	switch {
	case column.isExists && matchCount == 0:
		document = "0"
	case column.isExists:
		document = "1"
	case matchCount == 0:
		return column.applyFallback(ctx, column.onEmpty, sqlerror.NewError(sqlerror.CodeMissingJSONTableValue, "Missing value for JSON_TABLE column '%s'", column.Name))
	case matchCount > 1:
		document = matches.Build()
	}
	value, err := column.convertDocument(ctx, document)
	if err != nil {
		return column.applyFallback(ctx, column.onError, err)
	}
	return value
}

func (column *jsonColumn) applyFallback(ctx *scalar.Context, fallback jsonFallback, cause error) (value table.Value) {
	if fallback.isError {
		return ctx.Fail(cause)
	} else if fallback.value != nil {
		value = fallback.value.Evaluate(ctx)
	}
	if value.IsNull() {
		return value
	}
	document, err := parseJSONArgument(fallback.value.Type.FormatText(ctx, value))
	if err == nil {
		value, err = column.convertDocument(ctx, document)
	}
	if err != nil {
		return ctx.Fail(err)
	}
	return value
}

func (column *jsonColumn) convertDocument(ctx *scalar.Context, document jsondoc.Document) (table.Value, error) {
	switch {
	case document == "null":
		return table.Value{}, nil
	case column.Type.Kind == table.TypeJSON:
		return table.NewString(string(document)), nil
	case document[0] == '[' || document[0] == '{':
		return table.Value{}, sqlerror.NewError(sqlerror.CodeWrongJSONTableValue, "Can't store an array or an object in the scalar column '%s' of JSON_TABLE", column.Name)
	case (document == "true" || document == "false") && column.Type.ValueKind() != table.KindString:
		return scalar.Assign(ctx, &column.Column, table.NewBool(document == "true"), &scalar.IntegerType)
	case column.Type.ValueKind() >= table.KindDatetime:
		// MySQL ignores the UTC designator of ISO 8601 here, although an INSERT rejects it.
		return scalar.Assign(ctx, &column.Column, table.NewString(strings.TrimSuffix(document.Unquote(), "Z")), &scalar.TextType)
	default:
		return scalar.Assign(ctx, &column.Column, table.NewString(document.Unquote()), &scalar.TextType)
	}
}
