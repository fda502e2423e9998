package plan

import (
	"slices"

	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Secrecy says where a value may be stored without DISCLOSE: in a column of at least its own secrecy.
// As the Data of a call, it describes an input of the statement, such as a user variable.
type Secrecy uint8

const (
	Public Secrecy = iota
	// Erasable is the secrecy of a column under SELECT ... BY ALL.
	Erasable
	Secret
)

// GetSecrecy returns the secrecy of a stored column.
func GetSecrecy(schema *table.Schema, id table.ColumnID) Secrecy {
	switch rule := schema.GetConfidentialRule(id); {
	case rule == nil:
		return Public
	case rule.IsPublic:
		return Erasable
	}
	return Secret
}

// Taint records which values of a statement derive from confidential columns. A nil Taint describes a statement without any.
//
// A value derives from its operands. An aggregate, a window function, EXISTS and ANY also derive from the conditions that
// selected their rows. A public column of a row stays public, however the row was selected.
type Taint struct {
	slots map[int]Secrecy
	// nodes summarizes each bound operator together with its inputs.
	nodes      map[Node]nodeTaint
	subqueries map[*Subquery]nodeTaint
	isChanged  bool
}

type nodeTaint struct {
	// selection is the secrecy of the expressions that decide which rows exist.
	selection Secrecy
	decrypts  bool
}

func (summary nodeTaint) merge(other nodeTaint) nodeTaint {
	return nodeTaint{max(summary.selection, other.selection), summary.decrypts || other.decrypts}
}

// NewTaint returns a Taint in which every slot is public.
func NewTaint() *Taint {
	return &Taint{slots: map[int]Secrecy{}, nodes: map[Node]nodeTaint{}, subqueries: map[*Subquery]nodeTaint{}}
}

// MarkSlot raises the secrecy of a slot.
func (taint *Taint) MarkSlot(slot int, secrecy Secrecy) {
	if secrecy > taint.slots[slot] {
		taint.slots[slot], taint.isChanged = secrecy, true
	}
}

// IsUsedBy reports whether a bound plan or expressions read a confidential value. IS_READABLE does not.
func (taint *Taint) IsUsedBy(root Node, expressions []*scalar.Expr) (isUsed bool) {
	if taint == nil {
		return false
	}
	visit := func(node *scalar.Expr) bool {
		_, isInput := node.Data.(Secrecy)
		isUsed = isUsed || isInput || node.Op == scalar.OpColumn && taint.slots[node.Index] != Public
		return !isUsed && node.Name != NameIsReadable
	}
	WalkAll(&Project{Input: root, Values: expressions}, func(node Node, parts Parts) {
		scan, isVirtual := node.(*VirtualScan)
		stored, isStored := node.(*Scan)
		isUsed = isUsed || isVirtual && len(scan.Table.ConfidentialColumns) > 0 || isStored && stored.Table.getSelectionSecrecy() != Public
		for _, expression := range parts.Expressions {
			expression.Walk(visit)
		}
	})
	return isUsed
}

// Trace propagates the secrecy of the marked slots through a bound plan, and through the subqueries of expressions.
func (taint *Taint) Trace(root Node, expressions []*scalar.Expr) {
	var nodes []Node
	iterations := map[int]*Recursion{}
	WalkAll(&Project{Input: root, Values: expressions}, func(node Node, _ Parts) {
		nodes = append(nodes, node)
		if recursion, isRecursion := node.(*Recursion); isRecursion {
			iterations[recursion.IterationSlot] = recursion
		}
	})
	for taint.isChanged = true; taint.isChanged; {
		taint.isChanged = false
		for _, node := range slices.Backward(nodes) {
			taint.traceNode(node, iterations)
		}
	}
}

func (taint *Taint) traceNode(node Node, iterations map[int]*Recursion) {
	parts := node.GetParts()
	for _, expression := range parts.Expressions {
		expression.Walk(taint.traceSubquery)
	}
	summary := nodeTaint{decrypts: slices.ContainsFunc(parts.Expressions, func(expression *scalar.Expr) bool { return taint.decrypts(expression, true) })}
	for _, input := range parts.Inputs {
		summary = summary.merge(taint.nodes[input])
	}
	switch node := node.(type) {
	case *Scan:
		summary.selection = max(summary.selection, node.Table.getSelectionSecrecy())
	case *Project:
		for index, slot := range node.Slots {
			taint.MarkSlot(slot, taint.GetSecrecy(node.Values[index]))
		}
	case *Aggregate:
		for index, slot := range node.KeySlots {
			taint.MarkSlot(slot, taint.GetSecrecy(node.Keys[index]))
		}
		summary.selection = max(summary.selection, taint.GetSecrecy(node.Keys...))
		for index, slot := range node.CallSlots {
			taint.MarkSlot(slot, max(summary.selection, taint.GetSecrecy(node.Calls[index].Args...)))
		}
	case *CommonTableScan:
		summary = summary.merge(taint.nodes[node.Table.Input])
		for index, column := range node.Columns {
			taint.MarkSlot(column.Index, taint.slots[node.Table.Slots[index]])
		}
	case *IterationScan:
		for index, slot := range node.Slots {
			taint.MarkSlot(slot, taint.GetSecrecy(iterations[node.IterationSlot].Columns[index]))
		}
	case *Sort, *Recursion:
	case *VirtualScan:
		summary.selection = taint.GetSecrecy(parts.Expressions...)
		taint.markSlots(parts.Slots, summary.selection)
	case *Window:
		taint.markSlots(parts.Slots, max(summary.selection, taint.GetSecrecy(parts.Expressions...)))
	default:
		summary.selection = max(summary.selection, taint.GetSecrecy(parts.Expressions...))
		taint.markSlots(parts.Slots, summary.selection)
	}
	if summary != taint.nodes[node] {
		taint.nodes[node], taint.isChanged = summary, true
	}
}

func (taint *Taint) markSlots(slots []int, secrecy Secrecy) {
	for _, slot := range slots {
		taint.MarkSlot(slot, secrecy)
	}
}

func (taint *Taint) traceSubquery(node *scalar.Expr) bool {
	if subquery := GetSubquery(node); subquery != nil {
		for index, slot := range subquery.OperandSlots {
			taint.MarkSlot(slot, taint.GetSecrecy(node.Args[index]))
		}
		if summary := taint.subqueries[subquery].merge(taint.nodes[subquery.Input]); summary != taint.subqueries[subquery] {
			taint.subqueries[subquery], taint.isChanged = summary, true
		}
	}
	return node.HasExternalCall()
}

// GetSecrecy returns the highest secrecy of expressions, which Trace has covered.
func (taint *Taint) GetSecrecy(expressions ...*scalar.Expr) (secrecy Secrecy) {
	if taint == nil {
		return Public
	}
	visit := func(node *scalar.Expr) bool {
		switch data := node.Data.(type) {
		case Secrecy:
			secrecy = max(secrecy, data)
		case SubqueryReference:
			secrecy = max(secrecy, taint.getSubquerySecrecy(data, node.Args))
			return false
		}
		if node.Op == scalar.OpColumn {
			secrecy = max(secrecy, taint.slots[node.Index])
		}
		return node.Name != NameDisclose && node.Name != NameIsReadable
	}
	for _, expression := range expressions {
		expression.Walk(visit)
	}
	return secrecy
}

func (taint *Taint) getSubquerySecrecy(reference SubqueryReference, arguments []*scalar.Expr) Secrecy {
	if reference.Kind == SubqueryScalar {
		return taint.GetSecrecy(reference.Columns[reference.ColumnIndex])
	}
	return max(taint.subqueries[reference.Subquery].selection, taint.getComparedSecrecy(reference.Subquery, arguments))
}

// getComparedSecrecy returns the secrecy of both sides of ANY.
func (taint *Taint) getComparedSecrecy(subquery *Subquery, arguments []*scalar.Expr) Secrecy {
	return max(taint.GetSecrecy(arguments[:len(subquery.OperandSlots)]...), taint.GetSecrecy(subquery.Columns...))
}

// decrypts reports whether expression can fail on an unreadable value. Without entersIndependent it ignores the subqueries
// that read no outer column.
func (taint *Taint) decrypts(expression *scalar.Expr, entersIndependent bool) (isFound bool) {
	expression.Walk(func(node *scalar.Expr) bool {
		subquery := GetSubquery(node)
		isFound = isFound || GetSealedColumn(node) != nil ||
			subquery != nil && taint.subqueries[subquery].decrypts && (entersIndependent || len(node.Args) > len(subquery.OperandSlots))
		return !isFound && node.HasExternalCall()
	})
	return isFound
}

// DecryptsRows reports whether a bound operator or one of its inputs can fail on an unreadable value.
func (taint *Taint) DecryptsRows(node Node) bool { return taint != nil && taint.nodes[node].decrypts }

// IsConfidentialCondition reports whether condition must follow the joins and the other conditions of its block. It then neither
// fails on a row that those remove, nor gives a scan a key, which the transaction would record.
func (taint *Taint) IsConfidentialCondition(condition *scalar.Expr) bool {
	if taint == nil {
		return false
	} else if taint.decrypts(condition, false) {
		return true
	} else if subquery := GetSubquery(condition); subquery != nil && subquery.Kind == SubqueryAny && len(condition.Args) == len(subquery.OperandSlots) {
		return taint.getComparedSecrecy(subquery, condition.Args) != Public // The rows that the subquery selects may be looked up.
	}
	return taint.GetSecrecy(condition) != Public
}
