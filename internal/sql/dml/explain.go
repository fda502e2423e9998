package dml

import (
	"bytes"
	"cmp"
	"fmt"
	"strings"

	"github.com/vinterhall/vinterdb/internal/expr"
	"github.com/vinterhall/vinterdb/internal/sql/execute"
	"github.com/vinterhall/vinterdb/internal/sql/explain"
	"github.com/vinterhall/vinterdb/internal/txbody"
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

// explainRow describes the operation on the row at key, which may be nil. isDeferred is false if the origin must evaluate the assignments.
func (operation *deferredOperation) explainRow(execution *Execution, key []byte) (lines []string, isDeferred bool) {
	check := thresholdCheck{execution: execution, source: operation.target.Table, key: key}
	if check.revealsThreshold(operation.thresholds) {
		return []string{"Assignments at the origin: " + withheldAdvice}, false
	}
	for _, condition := range operation.conditions {
		switch columns := formatColumns(operation.target.Schema, condition.columns); {
		case condition.lowered == nil:
			lines = append(lines, "Condition at the origin: reads "+columns)
		case check.revealsThreshold(condition.thresholds):
			lines = append(lines, "Condition at the origin: reads "+columns+" and "+withheldAdvice)
		default:
			lines = append(lines, "Deferred condition on "+columns+": "+formatPublished(condition.lowered, execution.inputs))
		}
	}
	for _, assignment := range operation.assignments {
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
		if deferral.path == nil || deferral.visitNamedRows(execution, func(key []byte) error { lastKey = bytes.Clone(key); return nil }) == nil {
			details, isDeferred = deferral.explainRow(execution, lastKey)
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

func (insert *insertPlan) Explain(execution *Execution) []string {
	details, isDeferred := []string(nil), false
	if update := insert.onDuplicate; update != nil {
		if update.deferral != nil && update.deferral.computeInputs(execution) == nil {
			details, isDeferred = update.deferral.explainRow(execution, nil)
		}
		details = append(details, explainPrograms(execution, update.scope.subqueries)...)
	}
	details = append(details, explainPrograms(execution, insert.source, insert.scope.subqueries)...)
	return append([]string{formatHeading("Insert into", insert.schema, isDeferred)}, indentLines(details)...)
}
