package expr

import (
	"fmt"
	"slices"

	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/table"
)

// MaxSubqueryDepth is the deepest nesting of subqueries. Within d enclosing subqueries, a subquery's own row has the
// OpLookup slots from d * table.MaxSourceColumns on, in the order of its source's columns.
const MaxSubqueryDepth = MaxLookupValues / table.MaxSourceColumns

// DecodeCondition decodes a condition of format version 4 in the policy of schema. Unlike Decode, it also checks that
// each node is valid in its position, so the result has a text with the same meaning.
func DecodeCondition(schema *table.Schema, encoded string, isTransactionCheck bool) (*Node, error) {
	root, err := (&Decoder{isPolicy: true}).Decode([]byte(encoded), schema.GetPolicyInputs())
	if err != nil {
		return nil, err
	}
	scope := conditionScope{schema: schema, isOverGroup: isTransactionCheck}
	if problem := scope.findProblem(root); problem != "" {
		return nil, fmt.Errorf("decode condition: %w: %s", canon.ErrMalformed, problem)
	}
	return root, nil
}

// conditionScope describes what a node may read.
type conditionScope struct {
	schema *table.Schema
	// sources are those of the enclosing subqueries, outermost first.
	sources []*table.PolicySource
	// isOverGroup is set in a transaction check, outside its totals. There the new row has only the columns of GROUP BY.
	isOverGroup bool
}

func (scope conditionScope) findProblem(node *Node) string {
	policy := &scope.schema.Policy
	switch {
	case node.Operator == OpProposed:
		return "a policy has no VALUES()"
	case node.Operator == OpConstant && !hasLiteral(node.Value):
		return "a constant has no literal"
	case node.Operator == OpNullSafeEqual && !scope.isOverGroup && scope.isConfidential(&node.Operands[0]) && scope.isConfidential(&node.Operands[1]) &&
		node.Operands[0].Column.ID^node.Operands[1].Column.ID == 1:
		return ""
	case scope.isConfidential(node):
		return "a check can use confidential column " + node.Column.Name + " only to compare its old and new value with <=>"
	case node.Operator == OpColumn && node.Column.Hidden:
		return "a hidden column has no name"
	case node.Operator == OpColumn && scope.isOverGroup && node.Column.ID > 1:
		if node.Column.ID%2 == 0 || !slices.Contains(policy.Transaction.GroupBy, node.Column.ID/2) {
			return node.Column.Name + " is outside a total and is not a column of GROUP BY"
		}
	case node.Operator == OpLookup:
		if depth := node.Slot / table.MaxSourceColumns; depth >= len(scope.sources) || node.Slot%table.MaxSourceColumns >= len(scope.sources[depth].Columns) {
			return fmt.Sprintf("slot %d is no column of an enclosing subquery", node.Slot)
		}
	case node.Operator.IsSubquery():
		if node.Slot >= len(policy.Sources) || len(scope.sources) == MaxSubqueryDepth {
			return fmt.Sprintf("a subquery has the unknown source %d, or is nested in %d others", node.Slot, MaxSubqueryDepth)
		}
		scope.sources = append(slices.Clip(scope.sources), &policy.Sources[node.Slot])
	case node.Operator.IsTotal():
		if readsOld, readsNew := node.FindReadRows(); !scope.isOverGroup || len(scope.sources) > 0 || readsOld == readsNew {
			return "a total must be at the top level of a transaction check, and read either the old or the new row"
		}
		scope.isOverGroup = false
	}
	for index := range node.Operands {
		if problem := scope.findProblem(&node.Operands[index]); problem != "" {
			return problem
		}
	}
	return ""
}

func (scope conditionScope) isConfidential(node *Node) bool {
	return node.Operator == OpColumn && scope.schema.GetConfidentialRule(node.Column.ID/2) != nil
}

// FindReadRows reports which rows of table.Schema.GetPolicyInputs a part of a policy's condition reads.
func (node *Node) FindReadRows() (readsOld, readsNew bool) {
	node.Walk(func(descendant *Node) {
		if descendant.Operator == OpColumn && descendant.Column.ID > 1 {
			readsOld, readsNew = readsOld || descendant.Column.ID%2 == 0, readsNew || descendant.Column.ID%2 == 1
		}
	})
	return readsOld, readsNew
}

// ListConjuncts returns the operands of an OpAnd, and any other node alone.
func (node *Node) ListConjuncts() []Node {
	if node.Operator == OpAnd {
		return node.Operands
	}
	return []Node{*node}
}

var literalTypes = map[table.Kind]*table.Type{
	table.KindFloat32: {Kind: table.TypeFloat}, table.KindFloat64: {Kind: table.TypeDouble},
	table.KindDatetime: {Kind: table.TypeDatetime, Scale: 6}, table.KindTime: {Kind: table.TypeTime, Scale: 6},
}

// hasLiteral is false for NaN, an infinity, and a date or time out of range.
func hasLiteral(value table.Value) bool {
	literalType := literalTypes[value.Kind()]
	return literalType == nil || literalType.ValidateValue(value) == nil
}
