package optimize

import (
	"math/bits"
	"slices"

	"github.com/vinterhall/vinterdb/internal/sql/scalar"
)

// These limit the inference of conditions, whose work would otherwise be quadratic.
const maxInferenceConditionCount, maxClassSize, maxAlternativeCount = 128, 5, 16

// addImpliedConditions adds conditions that select no fewer rows, but allow more join orders.
func (graph *joinGraph) addImpliedConditions() {
	if len(graph.relations) == 1 || len(graph.conditions) > maxInferenceConditionCount {
		return
	}
	classes := graph.listEqualityClasses()
	for _, condition := range graph.conditions {
		if condition.Op == scalar.OpOr && len(condition.Args) <= maxAlternativeCount && bits.OnesCount64(uint64(condition.relations)) > 1 {
			graph.addProjections(condition)
		}
	}
	for _, class := range classes {
		graph.completeClass(class)
	}
}

// addProjections derives `a1 OR a2` from `(a1 AND b1) OR (a2 AND b2)`, for each relation a.
func (graph *joinGraph) addProjections(disjunction joinCondition) {
	projections := map[relationSet][]*scalar.Expr{}
	for _, alternative := range disjunction.Args {
		conjuncts := map[relationSet][]*scalar.Expr{}
		for _, conjunct := range scalar.SplitConjunction(alternative) {
			if relations := graph.findRelations(conjunct); !hasSubquery(conjunct) {
				conjuncts[relations] = append(conjuncts[relations], conjunct)
			}
		}
		for relations := range conjuncts {
			projections[relations] = append(projections[relations], scalar.NewAnd(conjuncts[relations]...))
		}
	}
	for index := range graph.relations {
		if alternatives := projections[1<<index]; len(alternatives) == len(disjunction.Args) {
			graph.conditions = append(graph.conditions, joinCondition{Expr: scalar.NewOr(alternatives...), relations: 1 << index})
		}
	}
}

// equalityClass is a set of values that conditions make equal under one comparator. Each is a column of a different
// relation, except that one may depend on no relation.
type equalityClass struct {
	members    []*scalar.Expr
	comparator scalar.Comparator
	// conditions are indexes in joinGraph.conditions.
	conditions []int
}

func (class *equalityClass) hasMember(value *scalar.Expr) bool {
	return slices.ContainsFunc(class.members, func(member *scalar.Expr) bool { return scalar.Equal(member, value) })
}

func (graph *joinGraph) listEqualityClasses() (classes []*equalityClass) {
	isMember := func(value *scalar.Expr) bool {
		return isKeyValue(value) && (value.Op == scalar.OpColumn || value.IsRowIndependent())
	}
	for index, condition := range graph.conditions {
		if condition.Op != scalar.OpEqual || condition.relations == 0 || !isMember(condition.Args[0]) || !isMember(condition.Args[1]) {
			continue
		} else if scalar.Equal(condition.Args[0], condition.Args[1]) {
			continue // a = a relates no two members, so it must not replace the class's other equalities.
		}
		merged := &equalityClass{members: slices.Clone(condition.Args), comparator: condition.Comparator(), conditions: []int{index}}
		var others []*equalityClass
		for _, class := range classes {
			sharesColumn := slices.ContainsFunc(condition.Args, func(value *scalar.Expr) bool { return value.Op == scalar.OpColumn && class.hasMember(value) })
			if class.comparator == merged.comparator && sharesColumn {
				merged.members, merged.conditions = append(merged.members, slices.DeleteFunc(class.members, merged.hasMember)...), append(merged.conditions, class.conditions...)
			} else {
				others = append(others, class)
			}
		}
		classes = append(others, merged)
	}
	return slices.DeleteFunc(classes, func(class *equalityClass) bool { return len(class.members) <= 2 || len(class.members) > maxClassSize })
}

// completeClass adds the equality of each pair of members, if all can be expressed with the class's comparator.
func (graph *joinGraph) completeClass(class *equalityClass) {
	var added []joinCondition
	for index, left := range class.members {
		for _, right := range class.members[:index] {
			equality, err := scalar.NewComparison(scalar.OpEqual, left, right)
			if err != nil || equality.Comparator() != class.comparator || graph.findRelations(left) == graph.findRelations(right) ||
				!slices.EqualFunc(equality.Args, []*scalar.Expr{left, right}, scalar.Equal) {
				return
			}
			added = append(added, joinCondition{Expr: equality, relations: graph.findRelations(equality), class: class})
		}
	}
	for _, index := range class.conditions {
		graph.conditions[index].class = class
	}
	for _, condition := range added {
		graph.learnDomain(condition.Expr)
	}
	graph.conditions = append(graph.conditions, added...)
}
