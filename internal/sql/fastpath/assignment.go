package fastpath

import (
	"slices"

	ast "github.com/dolthub/vitess/go/vt/sqlparser"

	"github.com/vinterhall/vinterdb/internal/expr"
	"github.com/vinterhall/vinterdb/internal/sql/compile"
	"github.com/vinterhall/vinterdb/internal/sql/ddl"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof/table"
)

// compileAssignments compiles the assignments of a deferred operation on the first table, followed by
// those of its ON UPDATE clauses.
func (planner *planner) compileAssignments(clauses []*ast.AssignmentExpr) (assignments []txn.Assignment, _ error) {
	schema := planner.Tables[0].Schema
	addAssignment := func(column *table.Column, source ast.Expr, isOnlyIfChanged bool) error {
		if !planner.canDeferAssignment(schema, column.ID) {
			return errUnsupported
		}
		node, err := planner.compileColumnValue(&planner.Compiler, column, source)
		assignments = append(assignments, txn.Assignment{Column: column, Expression: node, IsOnlyIfChanged: isOnlyIfChanged})
		return err
	}
	for _, clause := range clauses {
		_, ordinal, err := planner.ResolveColumn(clause.Name)
		if err == nil {
			err = addAssignment(&schema.Columns[ordinal], clause.Expr, false)
		}
		if err != nil {
			return nil, err
		}
	}
	for ordinal := range schema.Columns {
		column := &schema.Columns[ordinal]
		if column.OnUpdate == "" || slices.ContainsFunc(assignments, func(assignment txn.Assignment) bool { return assignment.Column == column }) {
			continue
		}
		source, err := ddl.ParseDefault(column.OnUpdate)
		if err == nil {
			err = addAssignment(column, source, true)
		}
		if err != nil {
			return nil, err
		}
	}
	return assignments, nil
}

// canDeferAssignment is false for a column whose new value the origin must know: one of the primary key,
// of either side of a foreign key, or the owner column.
func (planner *planner) canDeferAssignment(schema *table.Schema, id table.ColumnID) bool {
	for _, key := range schema.ForeignKeys {
		if slices.Contains(key.Columns, id) {
			return false
		}
	}
	for _, reference := range planner.catalog.ListReferences(schema.ID) {
		if slices.Contains(reference.ForeignKey.ParentColumns, id) {
			return false
		}
	}
	return !schema.IsPrimaryKeyColumn(id) && id != schema.Policy.OwnerColumn
}

// compileColumnValue compiles the value for a column, which may be the keyword DEFAULT.
func (planner *planner) compileColumnValue(compiler *compile.Compiler, column *table.Column, source ast.Expr) (_ expr.Node, err error) {
	if keyword, isDefault := source.(*ast.Default); isDefault && keyword.ColName == "" {
		if column.Default == "" {
			return expr.NewConstant(table.Value{}), nil // A NOT NULL column rejects this when the plan runs.
		}
		if source, err = ddl.ParseDefault(column.Default); err != nil {
			return expr.Node{}, err
		}
	}
	node, err := compiler.CompileAssignment(column, source)
	if node.Operator == expr.OpParameter && compiler.Bindings[node.Slot].Source == compile.SourceTime && column.Type.Kind == table.TypeTimestamp {
		// Converting the current time to the session's zone and back to UTC cancels out.
		binding := &compiler.Bindings[node.Slot]
		binding.Target = &table.Type{Kind: table.TypeTimestamp, Scale: binding.Target.Scale}
	} else {
		planner.recordColumnType(column)
		planner.recordColumnTypes(&node)
	}
	return node, err
}

func (planner *planner) recordColumnTypes(node *expr.Node) {
	node.Walk(func(descendant *expr.Node) {
		if descendant.Column != nil {
			planner.recordColumnType(descendant.Column)
		}
	})
}
