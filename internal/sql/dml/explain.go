package dml

import (
	"bytes"
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/sql/execute"
	"github.com/vinterhall/vinterdb/internal/sql/explain"
	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

func indentLines(lines []string) []string {
	for index, line := range lines {
		lines[index] = "  " + line
	}
	return lines
}

func explainPrograms(execution *Execution, programs ...*execute.Program) (lines []string) {
	for _, program := range programs {
		if program != nil {
			lines = append(lines, explain.FormatQuery(program.Query(), execution.Parameters)...)
		}
	}
	return lines
}

func formatColumns(schema *table.Schema, columns table.ColumnSet) string {
	var names []string
	for ordinal := range schema.Columns {
		if column := &schema.Columns[ordinal]; columns.MayContain(column.ID) && !column.Hidden {
			names = append(names, column.Name)
		}
	}
	return "(" + strings.Join(names, ", ") + ")"
}

// formatPublished describes the literals that a deferred expression puts in the ledger.
func formatPublished(node *expr.Node, inputs []table.Value) string {
	var literals []string
	node.Walk(func(operand *expr.Node) {
		if operand.Operator == expr.OpParameter {
			literals = append(literals, fmt.Sprintf("%.64s", inputs[operand.Slot]))
		}
	})
	return "publishes " + cmp.Or(strings.Join(literals, ", "), "no literal")
}

const withheldAdvice = "withholds a threshold, unless ledger_publish_conditions = 1"

// explainRow describes the operation on the row of check. isDeferred is false if the origin must evaluate all of it.
func (operation *deferredOperation) explainRow(check thresholdCheck) (lines []string, isDeferred bool) {
	execution := check.execution
	if check.revealsThreshold(operation.thresholds) {
		return []string{"Assignments at the origin: " + withheldAdvice}, false
	}
	for _, lookup := range operation.lookups {
		lines = append(lines, fmt.Sprintf("Deferred lookup of %s %s by the key %s, which is published",
			lookup.Schema.QualifiedName(), formatColumns(lookup.Schema, table.NewColumnSet(lookup.Columns...)), lookup.Schema.GetIndex(lookup.Index).Name))
	}
	for _, condition := range operation.conditions {
		switch columns := formatColumns(operation.source.Schema, condition.columns); {
		case condition.lowered == nil:
			lines = append(lines, "Condition at the origin: reads "+columns)
		case condition.readsLookup && check.revealsThreshold(condition.thresholds):
			return []string{"Condition at the origin: " + withheldAdvice}, false
		case check.revealsThreshold(condition.thresholds):
			lines = append(lines, "Condition at the origin: reads "+columns+" and "+withheldAdvice)
		default:
			lines = append(lines, "Deferred condition: "+formatPublished(condition.lowered, execution.inputs))
		}
	}
	for _, assignment := range slices.Concat(operation.initializers, operation.assignments) {
		lines = append(lines, "Deferred assignment to "+assignment.Column.Name+": "+formatPublished(&assignment.Expression, execution.inputs))
	}
	return lines, true
}

func formatHeading(verb string, schema *table.Schema, isDeferred bool) string {
	if isDeferred {
		return verb + " " + schema.QualifiedName() + ": deferred"
	}
	return verb + " " + schema.QualifiedName() + ": computed at the origin"
}

func (change *changePlan) Explain(execution *Execution) (headings []string) {
	var details []string
	deferral, finder, isDeferred := change.deferral, change.finder, false
	if deferral != nil && deferral.computeInputs(execution) == nil {
		var lastKey []byte
		var err error
		if deferral.path != nil {
			err = deferral.visitNamedRows(execution, func(key []byte) error { lastKey = bytes.Clone(key); return nil })
		}
		if err == nil {
			details, isDeferred = deferral.explainRow(thresholdCheck{execution: execution, source: deferral.source, key: lastKey})
		}
		if isDeferred && deferral.path != nil {
			details, finder = append(details, "Rows named by the key "+deferral.path.Index.Name+", which is published"), nil
		}
	}
	verb := "Update"
	if change.kind == txbody.Delete {
		verb = "Delete from"
	}
	for _, changed := range change.targets {
		heading := formatHeading(verb, changed.Schema, isDeferred)
		if !isDeferred && changed.readColumns != 0 {
			heading += ", reads " + formatColumns(changed.Schema, changed.readColumns)
		}
		headings = append(headings, heading)
	}
	return append(headings, indentLines(append(details, explainPrograms(execution, finder, change.scope.subqueries)...))...)
}

// explainFirstRow takes the cells that the origin computes.
func (insert *insertPlan) explainFirstRow(execution *Execution, cells []columnValue, operation *deferredOperation) (lines []string, isDeferred bool) {
	if insert.computeRow(execution, execution.resetContext(0), cells, execution.Parameters) != nil || operation.computeInputs(execution) != nil {
		return nil, false
	}
	return operation.explainRow(thresholdCheck{execution: execution, source: operation.source, insertedRow: execution.rows[0]})
}

func (insert *insertPlan) Explain(execution *Execution) []string {
	details, isDeferred := []string(nil), false
	if insert.deferredRows != nil {
		details, isDeferred = insert.explainFirstRow(execution, insert.deferredRows[0].cells, insert.deferredRows[0].operation)
	}
	if !isDeferred {
		details = append(details, explainPrograms(execution, insert.source, insert.scope.subqueries)...)
	}
	if !isDeferred && insert.operation != nil {
		cells, lines := insert.rows[0], []string(nil)
		if insert.source != nil || insert.scope.subqueries != nil {
			cells = nil
		}
		lines, isDeferred = insert.explainFirstRow(execution, cells, insert.operation)
		details = append(details, lines...)
	}
	heading := formatHeading("Insert into", insert.schema, isDeferred)
	if isDeferred && (insert.replaces || insert.ignoresViolations) {
		heading += " in autocommit"
	}
	return append([]string{heading}, indentLines(details)...)
}
