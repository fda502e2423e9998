package parse

import (
	"context"
	"strings"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
)

// The tree has the same ast.ColName for the variable @a and for the column `@a`. This package marks the column.

// quotedTargetPrefix precedes such a column in the list of LOAD DATA. No name contains NUL.
const quotedTargetPrefix = "\x00"

// GetVariableName returns the name of a variable without its first @. isVariable is false for a column.
func GetVariableName(source *ast.ColName) (name string, isVariable bool) {
	name, isVariable = strings.CutPrefix(source.String(), "@")
	return name, isVariable && source.StoredProcVal == nil
}

// markColumn uses a field that the parser never sets.
func markColumn(column *ast.ColName) { column.StoredProcVal = &ast.NullVal{} }

// RenameColumn replaces the name in a reference to a column, which stays a column if name starts with @.
func RenameColumn(column *ast.ColName, name string) {
	column.Name = ast.NewColIdent(name)
	markColumn(column)
}

// GetLoadTarget returns the name of the column, or of the variable without its @, that receives a field of LOAD DATA.
func GetLoadTarget(target ast.ColIdent) (name string, isVariable bool) {
	name, isVariable = strings.CutPrefix(target.String(), "@")
	return strings.TrimPrefix(name, quotedTargetPrefix), isVariable
}

// markQuotedNames marks each column of Tree whose text starts with a quoted @. Those are the columns that change
// if the statement is parsed with another character in its place.
func (statement *Statement) markQuotedNames(options Options) error {
	if !strings.Contains(statement.Text, "`@") && (!options.AnsiQuotes || !strings.Contains(statement.Text, `"@`)) {
		return nil
	}
	var edits []edit
	for cursor := newCursor(statement.Text, options); !cursor.isAtEnd(); {
		if name := cursor.advance(); name.kind == tokenQuotedIdentifier && name.text[1] == '@' {
			edits = append(edits, edit{name.offset + 1, name.offset + 2, "_"})
		}
	}
	if len(edits) == 0 {
		return nil
	}
	renamed, err := ast.ParseWithOptions(context.Background(), applyEdits(statement.Text, 0, len(statement.Text), edits), options)
	columns, renamedColumns := listColumns(statement.Tree), listColumns(renamed)
	if err != nil || len(columns) != len(renamedColumns) {
		return sqlerror.NewNotSupportedError("a quoted name that starts with @ in this statement")
	}
	for index, column := range columns {
		if column.String() != renamedColumns[index].String() {
			markColumn(column)
		}
	}
	if load, isLoad := statement.Tree.(*ast.Load); isLoad {
		for index, target := range renamed.(*ast.Load).Columns {
			if name := load.Columns[index].String(); name != target.String() {
				load.Columns[index] = ast.NewColIdent(quotedTargetPrefix + name)
			}
		}
	}
	return nil
}

func listColumns(tree ast.Statement) (columns []*ast.ColName) {
	_ = Walk(&tree, Visitor{Enter: func(node ast.SQLNode) error { // Enter returns no error.
		if column, isColumn := node.(*ast.ColName); isColumn {
			columns = append(columns, column)
		}
		return nil
	}})
	return columns
}

// FormatNode is ast.String, except that it quotes the names of columns and tables that contain @.
func FormatNode(root ast.SQLNode) string {
	buffer := ast.NewTrackedBuffer(func(buffer *ast.TrackedBuffer, node ast.SQLNode) {
		name := ""
		switch node := node.(type) {
		case *ast.ColName:
			if _, isVariable := GetVariableName(node); isVariable {
				buffer.WriteString(ast.String(node))
				return
			}
		case ast.ColIdent:
			name = node.String()
		case ast.TableIdent:
			name = node.String()
		}
		if strings.Contains(name, "@") {
			buffer.WriteString(QuoteIdentifier(name))
		} else {
			node.Format(buffer)
		}
	})
	buffer.Myprintf("%v", root)
	return buffer.String()
}
