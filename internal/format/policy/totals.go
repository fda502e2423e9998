package policy

import (
	"bytes"
	"slices"

	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

// maxLinearGroups is the most groups that are searched without a map.
const maxLinearGroups = 8

// groupSet holds the totals of a transaction check, in the order of each group's first row.
type groupSet struct {
	groups []group
	// keys has the encoded values of each group, and values has those values and then its totals.
	keys    []byte
	values  []table.Value
	indexes map[string]int
}

type group struct {
	key []byte
	// rowKey is the primary key of the group's first row.
	rowKey []byte
}

// ResetTotals starts a transaction check.
func (runner *Runner) ResetTotals() {
	const maxRetainedValues = 1 << 10
	set := &runner.groups
	if cap(set.values) > maxRetainedValues || cap(set.keys) > table.MaxKeyLength {
		*set = groupSet{}
	}
	set.groups, set.keys, set.values, set.indexes = set.groups[:0], set.keys[:0], set.values[:0], nil
}

// AddToTotals adds the old or the new row in inputs, whose primary key is rowKey, to the totals of its group.
// The result is a violation if a total overflows.
func (runner *Runner) AddToTotals(plan *Plan, inputs Inputs, isNew bool, rowKey []byte) (*Violation, error) {
	row := inputs.GetOldRow()
	if isNew {
		row = inputs.GetNewRow()
	}
	evaluator := runner.evaluator
	runner.plan, evaluator.Row, evaluator.Proposed = plan, inputs, nil
	_, totals := runner.groups.getValues(plan, runner.findGroup(plan, row, rowKey))
	workLimit := evaluator.Work + expr.MaxWork
	for index, summed := range plan.totals {
		if summed.readsNew != isNew {
			continue
		}
		value, err := evaluator.Evaluate(&summed.node.Operands[0])
		if err == nil {
			totals[index], err = accumulateValue(evaluator, summed.node, totals[index], value)
		}
		switch {
		case evaluator.Work > workLimit:
			return nil, expr.ErrWorkLimit
		case err != nil && isViolation(err):
			return &Violation{Kind: TransactionCheck}, nil
		case err != nil:
			return nil, err
		}
	}
	return nil, nil
}

// findGroup returns the index of the group of a decoded row, which it adds if necessary.
func (runner *Runner) findGroup(plan *Plan, row []table.Value, rowKey []byte) int {
	set, groupBy, start := &runner.groups, plan.schema.Policy.Transaction.GroupBy, len(runner.groups.keys)
	for _, id := range groupBy {
		set.keys = row[plan.schema.GetOrdinal(id)].AppendEncoding(set.keys)
	}
	key := set.keys[start:]
	runner.evaluator.Work += uint64(workPerKeyByte * len(key))
	index, isFound := set.indexes[string(key)]
	if !isFound {
		index = slices.IndexFunc(set.groups[:min(len(set.groups), maxLinearGroups)], func(other group) bool { return bytes.Equal(other.key, key) })
	}
	if index >= 0 {
		set.keys = set.keys[:start]
		return index
	}
	if index = len(set.groups); index == maxLinearGroups {
		set.indexes = map[string]int{}
	}
	if set.indexes != nil {
		set.indexes[string(key)] = index
	}
	set.groups = append(set.groups, group{key, rowKey})
	for _, id := range groupBy {
		set.values = append(set.values, row[plan.schema.GetOrdinal(id)])
	}
	for _, summed := range plan.totals {
		zero := table.NewDecimal(0, 0)
		if summed.node.Operator == expr.OpTotalCount {
			zero = table.NewInt(0)
		}
		set.values = append(set.values, zero)
	}
	return index
}

func (set *groupSet) getValues(plan *Plan, index int) (groupValues, totals []table.Value) {
	columnCount := len(plan.schema.Policy.Transaction.GroupBy)
	stride := columnCount + len(plan.totals)
	values := set.values[index*stride:][:stride]
	return values[:columnCount], values[columnCount:]
}

// CountGroups returns the number of groups since ResetTotals.
func (runner *Runner) CountGroups() int { return len(runner.groups.groups) }

// FindGroupViolation evaluates the transaction check for the group at index, and also returns the primary key of that
// group's first row. It overwrites the new row of inputs.
func (runner *Runner) FindGroupViolation(plan *Plan, inputs Inputs, index int) (_ *Violation, rowKey []byte, _ error) {
	groupValues, totals := runner.groups.getValues(plan, index)
	for position, id := range plan.schema.Policy.Transaction.GroupBy {
		inputs.GetNewRow()[plan.schema.GetOrdinal(id)] = groupValues[position]
	}
	runner.totals = totals
	violation, err := runner.FindViolation(plan, inputs)
	return violation, runner.groups.groups[index].rowKey, err
}
