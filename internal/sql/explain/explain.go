// Package explain describes query plans for EXPLAIN.
package explain

import (
	"fmt"
	"strings"

	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
)

type printer struct {
	parameters []scalar.Parameter
	// slotNames has the names of the columns of tables. Any other slot is printed as # and its number.
	slotNames map[int]string
	// subqueryNumbers counts from 1 in the order of the first mention.
	subqueryNumbers map[*plan.Subquery]int
	isPrinted       map[*plan.Node]bool
	statistics      map[plan.Node]*plan.Statistics
	lines           []string
}

// FormatQuery returns a line for each operator, indented below its consumer.
func FormatQuery(query *plan.Query, parameters []scalar.Parameter) []string {
	return FormatAnalyzedQuery(query, parameters, nil)
}

// FormatAnalyzedQuery is FormatQuery with the statistics of those operators that have some.
func FormatAnalyzedQuery(query *plan.Query, parameters []scalar.Parameter, statistics map[plan.Node]*plan.Statistics) []string {
	printer := &printer{parameters: parameters, statistics: statistics, slotNames: map[int]string{}, subqueryNumbers: map[*plan.Subquery]int{}, isPrinted: map[*plan.Node]bool{}}
	for _, source := range query.Tables {
		for ordinal, column := range source.Schema.Columns {
			printer.slotNames[source.FirstSlot+ordinal] = source.Alias + "." + column.Name
		}
	}
	plan.WalkAll(query.Root, func(node plan.Node, _ plan.Parts) {
		if scan, isVirtual := node.(*plan.VirtualScan); isVirtual {
			for ordinal, column := range scan.Table.Columns {
				printer.slotNames[scan.FirstSlot+ordinal] = scan.Table.Name + "." + column.Name
			}
		}
	})
	printer.printNode(query.Root, 0)
	return printer.lines
}

func (printer *printer) addLine(depth int, text string) {
	printer.lines = append(printer.lines, strings.Repeat("  ", depth)+text)
}

func (printer *printer) printNode(node plan.Node, depth int) {
	text := printer.describeNode(node)
	if measured := printer.statistics[node]; measured != nil {
		text += fmt.Sprintf(" (actual rows=%d loops=%d time=%.3f ms)", measured.RowCount, measured.RunCount, measured.Duration.Seconds()*1000)
	}
	printer.addLine(depth, text)
	parts := node.GetParts()
	switch node := node.(type) {
	case *plan.Scan:
		parts.Expressions = (&plan.Scan{Table: node.Table, Paths: node.Paths, Conditions: node.Conditions}).GetParts().Expressions
	case *plan.Materialize:
		parts.Inputs = parts.Inputs[:1]
	case *plan.CommonTableScan:
		printer.printOnce("Definition", &node.Table.Input, depth+1)
	}
	for _, input := range parts.Inputs {
		printer.printNode(input, depth+1)
	}
	for _, subquery := range plan.ListSubqueries(parts.Expressions...) {
		printer.printOnce(fmt.Sprint("Subquery ", printer.getSubqueryNumber(subquery)), &subquery.Input, depth+1)
	}
}

func (printer *printer) printOnce(title string, root *plan.Node, depth int) {
	if !printer.isPrinted[root] {
		printer.isPrinted[root] = true
		printer.addLine(depth, title)
		printer.printNode(*root, depth+1)
	}
}

// chooseText returns text if isChosen is set, and otherwise alternative.
func chooseText(isChosen bool, text, alternative string) string {
	if isChosen {
		return text
	}
	return alternative
}

// formatClause returns an empty string if text is empty.
func formatClause(prefix, text string) string { return chooseText(text == "", "", prefix+text) }

func formatList[T any](elements []T, separator string, format func(T) string) string {
	var texts []string
	for _, element := range elements {
		if len(texts) == maxListLength {
			texts = append(texts, fmt.Sprintf("... (%d in total)", len(elements)))
			break
		}
		texts = append(texts, format(element))
	}
	return strings.Join(texts, separator)
}

func (printer *printer) describeNode(node plan.Node) string {
	switch node := node.(type) {
	case *plan.Scan:
		return printer.describeScan(node)
	case *plan.VirtualScan:
		return "Virtual scan " + node.Table.Name + formatClause(" from ", printer.formatExpression(node.Lower)) +
			formatClause(" to ", printer.formatExpression(node.Upper)) + chooseText(node.IsReverse, " backward", "")
	case *plan.Filter:
		return chooseText(node.IsPrecondition, "Precondition ", "Filter ") + formatList(node.Conditions, " AND ", printer.formatExpression)
	case *plan.Project:
		return "Project " + printer.formatSlots(node.Slots) + " = " + formatList(node.Values, ", ", printer.formatExpression)
	case *plan.Join:
		return chooseText(node.IsOuter, "Left join", "Join")
	case *plan.Limit:
		return "Limit " + printer.formatExpression(node.Count) + formatClause(" offset ", printer.formatExpression(node.Offset))
	case *plan.Union:
		return "Union all"
	case *plan.CommonTableScan:
		return "Common table " + node.Table.Name + " as " + printer.formatSlots(plan.ListSlots(node.Columns))
	case *plan.IterationScan:
		return "Previous iteration as " + printer.formatSlots(node.Slots)
	case plan.SingleRow:
		return "Single row"
	default:
		return printer.describeBuffer(node)
	}
}

// describeBuffer describes the operators that store rows or keys.
func (printer *printer) describeBuffer(node plan.Node) string {
	switch node := node.(type) {
	case *plan.Materialize:
		keys := formatList(node.Keys, " AND ", func(key plan.HashKey) string { return printer.formatExpression(key.Equality) })
		return chooseText(keys == "", "Materialize", "Hash lookup "+keys)
	case *plan.Aggregate:
		return "Aggregate" + formatClause(" ", printer.formatSlots(node.CallSlots)) + formatClause(" = ", formatList(node.Calls, ", ", printer.formatAggregate)) +
			formatClause(" by ", formatList(node.Keys, ", ", printer.formatExpression)) + chooseText(node.IsRollup, " with rollup", "")
	case *plan.Window:
		return "Window " + printer.formatSlots(node.GetParts().Slots) +
			formatClause(" partition by ", printer.formatOrder(node.PartitionKeys)) + formatClause(" order by ", printer.formatOrder(node.Order))
	case *plan.Distinct:
		return "Distinct " + formatList(node.Keys, ", ", printer.formatExpression)
	case *plan.Sort:
		return chooseText(node.TopRows.Count != nil, "Top-N sort ", "Sort ") + printer.formatOrder(node.Keys)
	case *plan.Intersect:
		return chooseText(node.IsExcept, "Except", "Intersect") + chooseText(node.IsAll, " all", "")
	default:
		return "Recursive union" + chooseText(node.(*plan.Recursion).IsDistinct, "", " all")
	}
}

func (printer *printer) describeScan(scan *plan.Scan) string {
	source := scan.Table
	paths := formatList(scan.Paths, " OR ", func(path plan.IndexPath) string { return printer.formatPath(source, &path) })
	method := chooseText(scan.Paths[0].HasUniqueLookups(), "Lookup ", chooseText(scan.Paths[0].IsFullScan(), "Full scan ", "Range scan "))
	return method + source.Schema.Name + chooseText(source.Alias != source.Schema.Name, " "+source.Alias, "") +
		formatClause(" as of ", printer.formatExpression(source.AsOf)) + " using " + paths + chooseText(scan.IsReverse, " backward", "") +
		formatClause(" where ", formatList(scan.Conditions, " AND ", printer.formatExpression))
}

func (printer *printer) formatPath(source *plan.Table, path *plan.IndexPath) string {
	getName := func(position int) string { return source.Schema.Columns[path.Ordinals[position]].Name }
	var parts []string
	for position, list := range path.Prefix {
		values := formatList(list.Values, ", ", printer.formatExpression)
		parts = append(parts, getName(position)+chooseText(len(list.Values) > 1 || list.Source != nil, " IN ("+values+")", chooseText(list.MatchesNull, " <=> ", " = ")+values))
	}
	for index, end := range []plan.Bound{path.Lower, path.Upper} {
		for _, bound := range end.ListAll() {
			parts = append(parts, getName(len(path.Prefix))+chooseText(index == 0, " >", " <")+chooseText(bound.IsInclusive, "= ", " ")+printer.formatExpression(bound.Value))
		}
	}
	if path.Like != nil {
		parts = append(parts, getName(len(path.Prefix))+" LIKE "+printer.formatExpression(path.Like.Args[1]))
	}
	return path.Index.Name + chooseText(len(parts) > 0, " ("+strings.Join(parts, ", ")+")", "")
}
