package txbody

import (
	"fmt"
	"slices"

	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

// EvaluateDeferred evaluates a deferred write on the existing row current. proposed is the decoded Row of
// an Upsert and otherwise nil. If the returned columns are not empty, updated holds the whole new row;
// it must have one element per column and must not alias current.
//
// The origin and replay both call it, so they agree on every result. The error is one of expr's or a
// *table.ColumnError. All expressions of the write together are limited to about expr.MaxWork.
func (write *Write) EvaluateDeferred(
	evaluator *expr.Evaluator, schema *table.Schema, current, proposed, updated []table.Value,
) (Effect, table.ColumnSet, error) {
	workLimit := evaluator.Work + expr.MaxWork
	evaluator.Row, evaluator.Proposed = current, proposed
	if len(write.Condition) > 0 && write.Kind.hasCondition() {
		result, err := evaluator.EvaluateEncoded(write.Condition, schema)
		if err != nil || !expr.IsTrue(result) {
			return EffectNotMatched, 0, err
		}
	}
	if write.Kind == DeferredDelete {
		return EffectChanged, 0, nil
	}
	if write.Kind.IsUpsert() && len(write.Assignments) == 0 {
		return EffectNotMatched, 0, nil
	}

	copy(updated, current)
	evaluator.Row = updated
	var columns table.ColumnSet
	for _, assignment := range write.Assignments {
		if err := assignment.checkPreconditions(evaluator, schema, workLimit); err != nil {
			return 0, 0, err
		}
		if assignment.IsOnlyIfChanged {
			evaluator.Work += measureRow(updated)
			if slices.Equal(current, updated) {
				continue
			}
		}
		if err := assignment.assignColumn(evaluator, schema); err != nil {
			return 0, 0, err
		}
		columns = columns.With(assignment.Column)
	}
	if slices.Equal(current, updated) {
		return EffectUnchanged, columns, nil
	}
	return EffectChanged, columns, nil
}

func (assignment *Assignment) checkPreconditions(evaluator *expr.Evaluator, schema *table.Schema, workLimit uint64) error {
	if schema.GetOrdinal(assignment.Column) < 0 || schema.IsPrimaryKeyColumn(assignment.Column) || !schema.IsPublicColumn(assignment.Column) {
		return fmt.Errorf("%w: assigned column ID %d is unknown, confidential or part of the primary key of %s",
			canon.ErrMalformed, assignment.Column, schema.QualifiedName())
	}
	if evaluator.Work > workLimit {
		return expr.ErrWorkLimit
	}
	return nil
}

// assignColumn updates evaluator.Row.
func (assignment *Assignment) assignColumn(evaluator *expr.Evaluator, schema *table.Schema) error {
	value, err := evaluator.EvaluateEncoded(assignment.Expression, schema)
	if err != nil {
		return err
	}
	evaluator.Work += uint64(len(value.Text()))
	ordinal := schema.GetOrdinal(assignment.Column)
	evaluator.Row[ordinal], err = schema.Columns[ordinal].Convert(value)
	return err
}

// measureRow returns the work of comparing a row with another.
func measureRow(values []table.Value) (work uint64) {
	for _, value := range values {
		work += 4 + uint64(len(value.Text()))/16
	}
	return work
}
