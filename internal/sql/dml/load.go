package dml

import (
	"bytes"
	"cmp"
	"errors"
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/base/delimited"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/sql/bind"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/proof/table"
)

// LineError is the failure of one record of LOAD DATA.
type LineError struct {
	Line int
	Err  error
}

func (err *LineError) Error() string { return fmt.Sprintf("%v at line %d", err.Err, err.Line) }

func (err *LineError) Unwrap() error { return err.Err }

// FieldType is the type that LOAD DATA gives the user variables in its column list.
var FieldType = scalar.TextType.WithNullable(true)

// Loader is a LOAD DATA LOCAL statement, which inserts one row for each record of a file.
type Loader struct {
	*insertPlan
	tree   *ast.Load
	format delimited.Format
	// variables has an element for each field: the user variable that receives it, or "".
	variables []string
	// cells computes the listed columns. Its placeholders are the fields of a record.
	cells []columnValue
}

// LoadFile calls readFile only after the statement has passed its checks. After an error the caller must roll the statement back.
func (loader *Loader) LoadFile(execution *Execution, readFile func() ([]byte, error)) error {
	tree := loader.tree
	if err := execution.Writer.checkPermission(loader.schema, txbody.Insert); err != nil {
		return err
	}
	ignoredCount, err := strconv.Atoi(getClauseText(tree.IgnoreNum, "0"))
	if err != nil {
		return sqlerror.NewError(sqlerror.CodeWrongArguments, "Incorrect count in IGNORE ... LINES: %v", err)
	}
	content, err := readFile()
	if err != nil {
		return err
	}
	var input io.Reader = bytes.NewReader(content)
	if isCSV(loader.format) && !strings.EqualFold(tree.Charset, "binary") {
		input = delimited.DecodeText(input)
	}
	recordCount, record := 0, make([]scalar.Parameter, len(loader.variables))
	reader := delimited.NewReader(input, loader.format)
	if err := reader.SkipLines(ignoredCount); err != nil {
		return newMalformedFileError(err)
	}
	for {
		fields, err := reader.ReadRecord()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return newMalformedFileError(err)
		} else if len(record) > 1 && len(fields) == 1 && fields[0].Text == "" {
			continue
		}
		recordCount++
		if err := loader.insertRecord(execution, fields, record); err != nil {
			return &LineError{Line: reader.Line(), Err: err}
		}
	}
	result := &execution.Result
	result.LastInsertID = result.GeneratedID
	result.Info = fmt.Sprintf("Records: %d  Deleted: %d  Skipped: %d  Warnings: %d",
		recordCount, int(result.AffectedRows)-execution.insertedCount, recordCount-execution.insertedCount, execution.Session.CountWarnings())
	return nil
}

func newMalformedFileError(cause error) error {
	return sqlerror.NewError(sqlerror.CodeIncorrectValue, "Malformed file at %v", cause)
}

func getClauseText(clause *ast.SQLVal, defaultText string) string {
	if clause == nil {
		return defaultText
	}
	return string(clause.Val)
}

// isCSV is false for MySQL's own tab-separated format, in which a raw CR or byte order mark is data.
func isCSV(format delimited.Format) bool { return format.Separator != "\t" || format.Quote != 0 }

func resolveFileFormat(tree *ast.Load) (format delimited.Format, _ error) {
	fields, lines := cmp.Or(tree.Fields, &ast.Fields{}), cmp.Or(tree.Lines, &ast.Lines{})
	quote, escape := getClauseText(cmp.Or(fields.EnclosedBy, &ast.EnclosedBy{}).Delim, ""), getClauseText(fields.EscapedBy, `\`)
	format.Separator, format.Terminator = getClauseText(fields.TerminatedBy, "\t"), getClauseText(lines.TerminatedBy, "\n")
	switch {
	case !slices.Contains([]string{"", "utf8", "utf8mb3", "utf8mb4", "ascii", "binary"}, strings.ToLower(tree.Charset)):
		return format, sqlerror.NewNotSupportedError("LOAD DATA with CHARACTER SET %s; convert the file to UTF-8", tree.Charset)
	case format.Separator == "" || format.Terminator == "":
		return format, sqlerror.NewNotSupportedError("LOAD DATA with an empty TERMINATED BY")
	case getClauseText(lines.StartingBy, "") != "":
		return format, sqlerror.NewNotSupportedError("LINES STARTING BY")
	case len(quote) > 1 || len(escape) > 1 || max(len(format.Separator), len(format.Terminator)) > table.MaxNameLength:
		return format, sqlerror.NewError(sqlerror.CodeWrongArguments, "ENCLOSED BY and ESCAPED BY take at most 1 byte, and TERMINATED BY at most %d", table.MaxNameLength)
	}
	format.Quote, format.Escape = cmp.Or(quote, "\x00")[0], cmp.Or(escape, "\x00")[0]
	if lines.TerminatedBy == nil && isCSV(format) {
		format.Terminator = ""
	}
	return format, nil
}

// PlanLoad requires that the user variables of the column list have FieldType.
func (planner *Planner) PlanLoad(tree *ast.Load) (*Loader, error) {
	format, err := resolveFileFormat(tree)
	if err != nil {
		return nil, err
	}
	loader, target := &Loader{tree: tree, format: format}, &ast.Insert{Action: ast.InsertStr, Table: tree.Table}
	if tree.IgnoreOrReplace == ast.ReplaceStr {
		target.Action = ast.ReplaceStr
	} else {
		target.Ignore = tree.IgnoreOrReplace
	}
	for _, column := range tree.Columns {
		variable, isVariable := parse.GetLoadTarget(column)
		if !isVariable || variable == "" {
			variable, target.Columns = "", append(target.Columns, ast.NewColIdent(variable))
		}
		loader.variables = append(loader.variables, variable)
	}
	if len(target.Columns) == 0 && (len(tree.Columns) > 0) != (len(tree.SetExprs) > 0) {
		return nil, sqlerror.NewNotSupportedError("LOAD DATA with SET but no column list, or with a list of variables but no SET")
	}
	for _, clause := range tree.SetExprs {
		target.Columns = append(target.Columns, clause.Name.Name)
	}
	insert, binder, err := planner.planInsertTarget(target)
	if err != nil {
		return nil, err
	}
	loader.insertPlan = insert
	if len(target.Columns) == 0 {
		loader.variables = make([]string, len(insert.listed))
	}
	return loader, planner.planFields(loader, binder.valuesBlock)
}

func (planner *Planner) planFields(loader *Loader, block *bind.Block) (err error) {
	for index, variable := range loader.variables {
		if variable == "" {
			ordinal := loader.listed[len(loader.cells)]
			loader.cells = append(loader.cells, columnValue{column: &loader.schema.Columns[ordinal], ordinal: ordinal, placeholder: index + 1})
		}
	}
	for _, clause := range loader.tree.SetExprs {
		cell, err := bindValue(block, loader.schema, loader.listed[len(loader.cells)], clause.Expr)
		if err != nil {
			return err
		}
		loader.cells = append(loader.cells, cell)
	}
	if err := planner.protectValues(block, loader.schema, loader.cells); err != nil {
		return err
	}
	loader.scope, err = planner.newScope(block, loader.cells)
	return err
}

// insertRecord uses record as a buffer.
func (loader *Loader) insertRecord(execution *Execution, fields []delimited.Field, record []scalar.Parameter) error {
	if len(fields) != len(record) {
		return sqlerror.NewError(sqlerror.CodeValueCountMismatch, "Expected %d fields, actual %d", len(record), len(fields))
	}
	for index, field := range fields {
		record[index].Value = table.NewString(field.Text)
		if field.IsNull || loader.format.Quote != 0 && !field.IsQuoted && field.Text == "NULL" {
			record[index].Value = table.Value{}
		}
		if variable := loader.variables[index]; variable != "" {
			if err := execution.Session.SetUserVariable(variable, record[index].Value, &FieldType); err != nil {
				return err
			}
		}
	}
	execution.clearRows()
	execution.ids = execution.ids[:0]
	// Each record enters the scope again, because expressions keep the values of variables until they leave it.
	if err := execution.enterScope(loader.scope, func(ctx *scalar.Context) error { return loader.computeRow(execution, ctx, loader.cells, record) }); err != nil {
		return err
	}
	return loader.writeRows(execution)
}
