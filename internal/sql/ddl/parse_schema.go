package ddl

import (
	"fmt"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/proof/table"
)

// ParseColumnsAndKeys lets a client rebuild the columns and indexes of a table from the result of
// FormatCreateTable. The schema has no constraints, policy or identity.
func ParseColumnsAndKeys(createTable string) (*table.Schema, error) {
	statement, err := parse.Parse(createTable, parse.Options{})
	if err != nil {
		return nil, err
	}
	tree, isDDL := statement.Tree.(*ast.DDL)
	if !isDDL || tree.TableSpec == nil {
		return nil, fmt.Errorf("expected the definition of a table, actual %.60q", createTable)
	}
	editor := &tableEditor{
		planner: &planner{Environment: Environment{Catalog: &catalog.Catalog{}}, statement: &parse.Statement{Text: statement.Text}},
		schema:  &table.Schema{Database: "unknown", Name: tree.Table.Name.String()},
	}
	// Defaults bypass the editor, which needs a session to evaluate them.
	defaults := make([]string, len(tree.TableSpec.Columns))
	for ordinal, column := range tree.TableSpec.Columns {
		defaults[ordinal], column.Type.Default = formatDefault(column.Type.Default), nil
	}
	tree.TableSpec.Constraints = nil
	if err := editor.applyDefinition(tree.TableSpec); err != nil {
		return nil, err
	}
	for ordinal, text := range defaults {
		editor.schema.Columns[ordinal].Default = text
	}
	return editor.schema, editor.finishSchema()
}
