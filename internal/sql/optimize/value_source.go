package optimize

import (
	"cmp"

	"github.com/vinterhall/vinterdb/internal/sql/plan"
	"github.com/vinterhall/vinterdb/internal/sql/scalar"
)

// valueSource is an uncorrelated plan that produces every value of a column for which an IN or EXISTS is true.
// Looking those up is a semi-join that starts with the subquery.
type valueSource struct {
	candidate
	// Probe is the column, and Build the value in each row.
	plan.HashKey
	// isExact says that the condition is true for each of the values.
	isExact bool
}

// findValueSource returns nil if condition, which evaluates a subquery, has no source.
func (optimizer *optimizer) findValueSource(condition *scalar.Expr) *valueSource {
	subquery := plan.GetSubquery(condition)
	source, isKnown := optimizer.valueSources[subquery]
	if !isKnown {
		source = optimizer.planValueSource(subquery)
		optimizer.valueSources[subquery] = source
	}
	if source == nil || subquery.Kind == plan.SubqueryExists {
		return source
	}
	withOperand := *source
	withOperand.Probe = condition.Args[0]
	return &withOperand
}

func (optimizer *optimizer) planValueSource(subquery *plan.Subquery) *valueSource {
	input, correlated := cmp.Or(subquery.BoundInput, subquery.Input), scalar.SplitConjunction(subquery.Test)
	if subquery.Kind == plan.SubqueryExists {
		var local []*scalar.Expr
		input, local = removeFilter(removeOutputOperators(input))
		local, correlated = splitLocal(plan.CollectWrittenSlots(input), local)
		input = plan.AddFilter(input, local)
	} else if len(subquery.OperandSlots) != 1 {
		return nil
	}
	keys, _ := extractHashKeys(plan.CollectWrittenSlots(input), correlated)
	if len(keys) == 0 || keys[0].Probe.Op != scalar.OpColumn || keys[0].Equality.Op != scalar.OpEqual || !isInvariant(input) {
		return nil
	}
	source := &valueSource{candidate: optimizer.planNode(input, request{}), HashKey: keys[0], isExact: subquery.Kind == plan.SubqueryAny}
	if source.isExact && !isSelectProjectJoin(input) {
		source.cost, source.setupCost = 0, 0 // Any other plan runs the whole subquery too.
	}
	return source
}

// removeOutputOperators returns an input of node that has a row whenever node has one.
func removeOutputOperators(node plan.Node) plan.Node {
	switch node.(type) {
	case *plan.Project, *plan.Limit, *plan.Sort, *plan.Distinct:
		return removeOutputOperators(node.GetParts().Inputs[0])
	default:
		return node
	}
}

// chooseValueSource is findValueSource, but returns nil if testing the condition on the table's rows is probably cheaper.
func (chooser *accessChooser) chooseValueSource(condition *scalar.Expr) *valueSource {
	source, testedCount := chooser.findValueSource(condition), chooser.estimateTableRows(chooser.source)
	if source == nil {
		return nil
	} else if chooser.needed.isLimited && source.rowCount > limitedRowCount {
		testedCount *= limitedRowCount / source.rowCount
	}
	if source.computeTotalCost(1)+seekCost*source.rowCount > fullScanCost+seekCost*testedCount {
		return nil
	}
	return source
}
