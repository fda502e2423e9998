// Package plan defines the operators of a query. Package bind produces a tree of them that can run as it is,
// package optimize rewrites it into a faster one, and package execute runs either.
//
// A statement has one flat row, and every column and intermediate value has its own index in it, called a slot.
// An operator produces a row by writing its slots. A correlated expression reads the slots of an enclosing query
// like any others, so an expression means the same wherever a rewrite moves it.
package plan

import (
	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Query is a bound statement.
type Query struct {
	Root Node
	// Columns are evaluated for each row of Root.
	Columns   []Column
	SlotCount int
	// Tables has every reference to a stored table, at any depth.
	Tables []*Table
	Views  []*catalog.View
	// UsesRowCounts says that the choice of operators depends on Table.SizeClass.
	UsesRowCounts bool
	// LockMode applies to the tables with IsLocked.
	LockMode txn.LockMode
	// LocksLimitedTable says that FOR UPDATE applies to a view or derived table that has a LIMIT.
	LocksLimitedTable bool
	// Taint is nil unless the statement uses a confidential value.
	Taint *Taint
	// ForeignConfidentialView is nil, or a view of another party that reads a confidential column.
	ForeignConfidentialView *catalog.View
}

// Column is a column of a result, or of a table in a FROM clause.
type Column struct {
	Name  string
	Value *scalar.Expr
	// Table is the alias of the table that the column comes from, or empty for an expression.
	Table string
	// Schema and Stored are set if the column comes unchanged from a stored table.
	Schema *table.Schema
	Stored *table.Column
}

// Node is an operator. Nodes are immutable, so plans may share them.
type Node interface {
	// GetParts describes the operator to the analyses that treat all operators alike.
	GetParts() Parts
}

// Parts are the components of one operator.
type Parts struct {
	// Inputs are in an order in which each reads only slots of earlier ones.
	Inputs      []Node
	Expressions []*scalar.Expr
	// Slots are written by the operator itself.
	Slots []int
}

// Walk calls visit for node and its direct and indirect inputs. It enters neither subqueries nor common tables.
func Walk(node Node, visit func(Node, Parts)) {
	parts := node.GetParts()
	visit(node, parts)
	for _, input := range parts.Inputs {
		Walk(input, visit)
	}
}

// WalkAll is like Walk, but also enters each subquery and common table once. visit may replace the input of those
// that the visited operator refers to.
func WalkAll(root Node, visit func(Node, Parts)) {
	isEntered := map[*Node]bool{}
	for pending := []*Node{&root}; len(pending) > 0; pending = pending[1:] {
		if isEntered[pending[0]] {
			continue
		}
		isEntered[pending[0]] = true
		Walk(*pending[0], func(node Node, parts Parts) {
			visit(node, parts)
			if reference, isCommon := node.(*CommonTableScan); isCommon {
				pending = append(pending, &reference.Table.Input)
			}
			for _, subquery := range ListSubqueries(parts.Expressions...) {
				pending = append(pending, &subquery.Input)
			}
		})
	}
}

// CollectWrittenSlots returns the slots that node or one of its inputs writes.
func CollectWrittenSlots(node Node) (written SlotSet) {
	Walk(node, func(_ Node, parts Parts) { written.Add(parts.Slots...) })
	return written
}

// VisitColumns calls visit for each reference to a slot in expressions, including the outer references of subqueries.
func VisitColumns(visit func(column *scalar.Expr), expressions ...*scalar.Expr) {
	for _, expression := range expressions {
		expression.Walk(func(node *scalar.Expr) bool {
			if node.Op == scalar.OpColumn {
				visit(node)
			}
			return true
		})
	}
}

// CollectReadSlots returns the slots that expressions read.
func CollectReadSlots(expressions ...*scalar.Expr) (read SlotSet) {
	VisitColumns(func(column *scalar.Expr) { read.Add(column.Index) }, expressions...)
	return read
}

// ListOuterColumns returns one reference to each slot that node reads but does not write.
func ListOuterColumns(node Node) (outerColumns []*scalar.Expr) {
	known := CollectWrittenSlots(node)
	Walk(node, func(_ Node, parts Parts) {
		VisitColumns(func(column *scalar.Expr) {
			if !known.Contains(column.Index) {
				known.Add(column.Index)
				outerColumns = append(outerColumns, column)
			}
		}, parts.Expressions...)
	})
	return outerColumns
}

// IsVolatile reports whether two runs of node can differ although its outer columns do not.
func IsVolatile(node Node) (isVolatile bool) {
	Walk(node, func(_ Node, parts Parts) {
		for _, expression := range parts.Expressions {
			isVolatile = isVolatile || expression.IsVolatile()
		}
	})
	return isVolatile
}

// ListSlots returns the slot of each column reference.
func ListSlots(columns []*scalar.Expr) []int {
	slots := make([]int, len(columns))
	for index, column := range columns {
		slots[index] = column.Index
	}
	return slots
}

func listSlotRange(first, count int) []int {
	slots := make([]int, count)
	for index := range slots {
		slots[index] = first + index
	}
	return slots
}

func appendNonNil(expressions []*scalar.Expr, candidates ...*scalar.Expr) []*scalar.Expr {
	for _, candidate := range candidates {
		if candidate != nil {
			expressions = append(expressions, candidate)
		}
	}
	return expressions
}
