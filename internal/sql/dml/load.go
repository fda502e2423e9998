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

	"github.com/dolthub/go-mysql-server/sql"
	"github.com/dolthub/go-mysql-server/sql/expression"
	"github.com/dolthub/go-mysql-server/sql/types"
	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/delimited"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/wire"
	"github.com/vinterhall/vinterdb/proof/table"
)

// LineError is the failure of one record of LOAD DATA.
type LineError struct {
	Line int
	Err  error
}

func (err *LineError) Error() string { return fmt.Sprintf("%v at line %d", err.Err, err.Line) }

func (err *LineError) Unwrap() error { return err.Err }

// loader inserts one row for each record of a file.
type loader struct {
	*inserter
	format delimited.Format
	// variables has an element for each field: the user variable that receives it, or "".
	variables []string
	// cells computes the listed columns from record, the fields of the current record.
	cells       []sql.Expression
	record      sql.Row
	recordCount int
	// subquerySources are the expressions of SET if one has a subquery. They are bound again for each
	// record, because a subquery's plan holds the values that user variables had when it was bound.
	subquerySources []ast.Expr
}

// ExecuteLoad runs LOAD DATA LOCAL. It calls readFile only after the statement has passed its checks.
// getStrictError returns the warning, if any, that strict mode has turned into an error.
func ExecuteLoad(ctx *sql.Context, tree *ast.Load, readFile func() ([]byte, error), getStrictError func() error) (Result, error) {
	loader, err := newExecutor(ctx).newLoader(tree)
	if err != nil {
		return Result{}, err
	}
	ignoredCount, err := strconv.Atoi(getClauseText(tree.IgnoreNum, "0"))
	if err != nil {
		return Result{}, wire.NewError(wire.CodeWrongArguments, "Incorrect count in IGNORE ... LINES: %v", err)
	}
	content, err := readFile()
	if err != nil {
		return Result{}, err
	}
	var input io.Reader = bytes.NewReader(content)
	if isCSV(loader.format) && !strings.EqualFold(tree.Charset, "binary") {
		input = delimited.DecodeText(input)
	}
	for reader := delimited.NewReader(input, loader.format); ; ignoredCount-- {
		fields, err := reader.ReadRecord()
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return Result{}, wire.NewError(wire.CodeIncorrectValue, "Malformed file at %v", err)
		} else if ignoredCount > 0 {
			continue
		}
		if err := cmp.Or(loader.insertRecord(fields), getStrictError()); err != nil {
			return Result{}, &LineError{Line: reader.Line(), Err: err}
		}
	}
	result := loader.result
	result.LastInsertID = result.GeneratedID
	result.Info = fmt.Sprintf("Records: %d  Deleted: %d  Skipped: %d  Warnings: %d",
		loader.recordCount, int(result.AffectedRows)-loader.insertedCount, loader.recordCount-loader.insertedCount, ctx.WarningCount())
	return result, nil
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
		return format, wire.NewNotSupportedError("LOAD DATA with CHARACTER SET %s; convert the file to UTF-8", tree.Charset)
	case format.Separator == "" || format.Terminator == "":
		return format, wire.NewNotSupportedError("LOAD DATA with an empty TERMINATED BY")
	case getClauseText(lines.StartingBy, "") != "":
		return format, wire.NewNotSupportedError("LINES STARTING BY")
	case len(quote) > 1 || len(escape) > 1 || max(len(format.Separator), len(format.Terminator)) > table.MaxNameLength:
		return format, wire.NewError(wire.CodeWrongArguments, "ENCLOSED BY and ESCAPED BY take at most 1 byte, and TERMINATED BY at most %d", table.MaxNameLength)
	}
	format.Quote, format.Escape = cmp.Or(quote, "\x00")[0], cmp.Or(escape, "\x00")[0]
	if lines.TerminatedBy == nil && isCSV(format) {
		format.Terminator = ""
	}
	return format, nil
}

func (executor *executor) newLoader(tree *ast.Load) (_ *loader, err error) {
	loader, insert := &loader{}, &ast.Insert{Action: ast.InsertStr, Table: tree.Table}
	if loader.format, err = resolveFileFormat(tree); err != nil {
		return nil, err
	}
	if executor.ignoresViolations = tree.IgnoreOrReplace == ast.IgnoreStr; tree.IgnoreOrReplace == ast.ReplaceStr {
		insert.Action = ast.ReplaceStr
	}
	addField := func(variable string) {
		if variable == "" {
			loader.cells = append(loader.cells, expression.NewGetField(len(loader.variables), types.LongText, "", true))
		}
		loader.variables = append(loader.variables, variable)
	}
	for _, name := range tree.Columns {
		if variable, isVariable := strings.CutPrefix(name.String(), "@"); isVariable && variable != "" {
			addField(variable)
		} else {
			addField("")
			insert.Columns = append(insert.Columns, name)
		}
	}
	if len(insert.Columns) == 0 && (len(tree.Columns) > 0) != (len(tree.SetExprs) > 0) {
		return nil, wire.NewNotSupportedError("LOAD DATA with SET but no column list, or with a list of variables but no SET")
	}
	var sources []ast.Expr
	for _, clause := range tree.SetExprs {
		insert.Columns, sources = append(insert.Columns, clause.Name.Name), append(sources, clause.Expr)
	}
	if loader.inserter, err = executor.newInserter(insert); err != nil {
		return nil, err
	}
	for len(insert.Columns) == 0 && len(loader.cells) < len(loader.listed) {
		addField("")
	}
	if err := parse.Walk(&tree.SetExprs, parse.Visitor{Enter: func(node ast.SQLNode) error {
		if _, isSubquery := node.(*ast.Subquery); isSubquery {
			loader.subquerySources = sources
		}
		return nil
	}}); err != nil {
		return nil, err
	}
	assigned, err := BindExpressions(executor.ctx, ast.Select{}, sources)
	loader.cells, loader.record = append(loader.cells, assigned...), make(sql.Row, len(loader.variables))
	return loader, err
}

func (loader *loader) insertRecord(fields []delimited.Field) error {
	if len(fields) != len(loader.record) {
		if len(fields) == 1 && fields[0].Text == "" {
			return nil
		}
		return wire.NewError(wire.CodeValueCountMismatch, "Expected %d fields, actual %d", len(loader.record), len(fields))
	}
	for index, field := range fields {
		if loader.record[index] = field.Text; field.IsNull || loader.format.Quote != 0 && !field.IsQuoted && field.Text == "NULL" {
			loader.record[index] = nil
		}
		if variable := loader.variables[index]; variable != "" {
			if err := loader.ctx.SetUserVariable(loader.ctx, variable, loader.record[index], types.LongText); err != nil {
				return err
			}
		}
	}
	if loader.subquerySources != nil {
		assigned, err := BindExpressions(loader.ctx, ast.Select{}, loader.subquerySources)
		if err != nil {
			return err
		}
		copy(loader.cells[len(loader.cells)-len(assigned):], assigned)
	}
	loader.rows = loader.rows[:0]
	loader.recordCount++
	if err := loader.addRow(loader.cells, loader.record); err != nil {
		return err
	}
	generatedID, err := loader.AssignAutoIncrement(loader.Schema, loader.rows)
	if err != nil {
		return err
	}
	return loader.writeRow(func() error {
		err := loader.insertRow(loader.rows[0])
		if err == nil {
			loader.result.GeneratedID = cmp.Or(loader.result.GeneratedID, generatedID)
		}
		return err
	})
}
