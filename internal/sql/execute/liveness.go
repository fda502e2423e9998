package execute

import (
	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
)

// liveness says which slots are read after an operator has written them. Only those are decoded, recorded as
// read, computed and buffered.
type liveness struct {
	// liveSlots has for each operator the live slots that it or its inputs write, in ascending order.
	liveSlots map[plan.Node][]int
	// outerSlots has the outer columns of each Materialize's input.
	outerSlots map[*plan.Materialize][]int
}

// livenessAnalyzer visits every reader of a slot before its writer.
type livenessAnalyzer struct {
	liveness
	read      plan.SlotSet
	isVisited map[*plan.Subquery]bool
	// commonColumns has the indexes of the columns that any reference to a common table reads.
	commonColumns map[*plan.CommonTable]plan.SlotSet
	// pendingTables have more live columns than when they were last visited.
	pendingTables []*plan.CommonTable
}

func analyzeLiveness(query *plan.Query) liveness {
	analyzer := &livenessAnalyzer{
		liveness:  liveness{liveSlots: map[plan.Node][]int{}, outerSlots: map[*plan.Materialize][]int{}},
		isVisited: map[*plan.Subquery]bool{}, commonColumns: map[*plan.CommonTable]plan.SlotSet{},
	}
	for _, column := range query.Columns {
		analyzer.markExpressions(column.Value)
	}
	if source := findSkippingTable(query); source != nil {
		analyzer.read.Add(source.KeySlot)
	}
	analyzer.visitNode(query.Root)
	for index := 0; index < len(analyzer.pendingTables); index++ {
		analyzer.visitNode(analyzer.pendingTables[index].Input)
	}
	return analyzer.liveness
}

func (analyzer *livenessAnalyzer) visitNode(node plan.Node) {
	parts := node.GetParts()
	analyzer.liveSlots[node] = plan.CollectWrittenSlots(node).ListIntersection(analyzer.read)
	switch node := node.(type) {
	case *plan.Project:
		parts.Expressions = nil
		for index, slot := range node.Slots {
			if analyzer.read.Contains(slot) || node.Values[index].IsVolatile() {
				parts.Expressions = append(parts.Expressions, node.Values[index])
			}
		}
	case *plan.Materialize:
		analyzer.outerSlots[node] = plan.ListSlots(plan.ListOuterColumns(node.Input))
	case *plan.CommonTableScan:
		analyzer.markCommonColumns(node)
	}
	analyzer.markExpressions(parts.Expressions...)
	for index := len(parts.Inputs) - 1; index >= 0; index-- {
		analyzer.visitNode(parts.Inputs[index])
	}
}

func (analyzer *livenessAnalyzer) markExpressions(expressions ...*scalar.Expr) {
	plan.VisitColumns(func(column *scalar.Expr) { analyzer.read.Add(column.Index) }, expressions...)
	for _, subquery := range plan.ListSubqueries(expressions...) {
		if !analyzer.isVisited[subquery] {
			analyzer.isVisited[subquery] = true
			analyzer.markExpressions(subquery.Columns...)
			analyzer.visitNode(subquery.Input)
		}
	}
}

func (analyzer *livenessAnalyzer) markCommonColumns(scan *plan.CommonTableScan) {
	liveColumns, isCurrent := analyzer.commonColumns[scan.Table]
	for index, column := range scan.Columns {
		if analyzer.read.Contains(column.Index) && !liveColumns.Contains(index) {
			liveColumns.Add(index)
			analyzer.read.Add(scan.Table.Slots[index])
			isCurrent = false
		}
	}
	if !isCurrent {
		analyzer.commonColumns[scan.Table], analyzer.pendingTables = liveColumns, append(analyzer.pendingTables, scan.Table)
	}
}
