package policy

import (
	"fmt"
	"slices"
	"strings"

	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

// SourceFinder returns the table with the given name, or nil.
type SourceFinder func(database, name string) *table.Schema

// Plan is a Check with an index for each subquery. It is immutable, and valid while no source changes.
type Plan struct {
	*Check
	// Size is the sum of MeasureSource over the subqueries.
	Size int

	schema  *table.Schema
	queries []query
	// predictable are the queries of PredictLookups.
	predictable []*query
}

// Access describes the rows that a subquery visits: those with given values in the leading columns of an index.
type Access struct {
	Schema      *table.Schema
	Index       *table.Index
	ColumnCount int
}

// IsUnique reports whether at most one row has those values.
func (access Access) IsUnique() bool {
	return access.Index.Unique && access.ColumnCount == len(access.Index.Columns)
}

// query is the plan of one subquery. Its Access is zero if the source is absent.
type query struct {
	subquery
	Access
	key []*expr.Node
	// filters are the conjuncts that the key does not imply.
	filters []*expr.Node
	loads   []columnLoad
	// invariants are the subqueries in the filters and the value of a query of several rows. They are evaluated once for all rows.
	invariants  []int
	isInvariant bool
	// dependsOnlyOnKey is set if the filters and the value read no outer row.
	dependsOnlyOnKey bool
}

// columnLoad copies a column of a visited row into expr.Evaluator.LookupValues.
type columnLoad struct{ slot, ordinal int }

// PlanError says why replay could not evaluate a subquery in bounded time.
type PlanError struct {
	Kind   CheckKind
	Source *table.PolicySource
	Reason string
}

func (err *PlanError) Error() string {
	return fmt.Sprintf("a subquery of the %v %s", err.Kind, err.Reason)
}

// ResolveSource returns the table that a source of schema's policy names, or nil.
func ResolveSource(schema *table.Schema, source *table.PolicySource, findSource SourceFinder) *table.Schema {
	switch {
	case source.IsOwnTable():
		return schema
	case source.IsAbsent:
		return nil
	}
	return findSource(source.Database, source.Table)
}

// BuildPlan chooses the indexes for a check of schema. The error is a *PlanError.
func (check *Check) BuildPlan(schema *table.Schema, findSource SourceFinder) (*Plan, error) {
	plan := &Plan{Check: check, schema: schema, queries: make([]query, len(check.subqueries))}
	var ordinals [table.MaxPolicySources][]int
	for position, planned := range check.subqueries {
		sourceIndex := planned.node.Slot
		source := &schema.Policy.Sources[sourceIndex]
		plan.queries[position].subquery = planned
		if source.IsAbsent {
			continue
		}
		read := ResolveSource(schema, source, findSource)
		if read == nil {
			return nil, &PlanError{check.Kind, source, fmt.Sprintf("reads the unknown table '%s'", source.Table)}
		} else if ordinals[sourceIndex] == nil {
			ordinals[sourceIndex] = resolveColumns(source, read)
		}
		if unknown := slices.Index(ordinals[sourceIndex], -1); unknown >= 0 {
			return nil, &PlanError{check.Kind, source, fmt.Sprintf("reads the unknown column '%s' of table '%s'", source.Columns[unknown], read.Name)}
		} else if reason := plan.planQuery(&plan.queries[position], read, ordinals[sourceIndex]); reason != "" {
			return nil, &PlanError{check.Kind, source, reason}
		}
		plan.Size += MeasureSource(read)
		if len(plan.predictable) < maxPredictedLookups && plan.isPredictable(&plan.queries[position]) {
			plan.predictable = append(plan.predictable, &plan.queries[position])
		}
	}
	return plan, nil
}

// resolveColumns returns the ordinal in schema of the visible, public column with exactly each name of source, or -1.
func resolveColumns(source *table.PolicySource, schema *table.Schema) []int {
	positions := make(map[string]int, len(source.Columns))
	for position, name := range source.Columns {
		positions[name] = position
	}
	ordinals := slices.Repeat([]int{-1}, len(source.Columns))
	for ordinal := range schema.Columns {
		if position, isRead := positions[schema.Columns[ordinal].Name]; isRead && !schema.Columns[ordinal].Hidden && schema.IsPublicColumn(schema.Columns[ordinal].ID) {
			ordinals[position] = ordinal
		}
	}
	return ordinals
}

// MeasureSource returns the number of columns and indexes that planning a subquery of a table examines.
func MeasureSource(schema *table.Schema) int { return len(schema.Columns) + len(schema.Indexes) }

// planQuery returns the reason of a PlanError, or "".
func (plan *Plan) planQuery(planned *query, schema *table.Schema, ordinals []int) string {
	conjuncts := planned.node.Operands[0].ListConjuncts()
	equalities := planned.listEqualities(schema, ordinals, conjuncts)
	planned.Access = chooseAccess(schema, equalities)
	if planned.Index == nil || planned.node.Operator == expr.OpSelect && !planned.IsUnique() {
		return describeMissingIndex(planned.node.Operator, schema, equalities)
	}
	isImplied := make([]bool, len(conjuncts))
	for _, id := range planned.Index.Columns[:planned.ColumnCount] {
		used := findEquality(equalities, id)
		planned.key, isImplied[used.conjunctIndex] = append(planned.key, used.value), used.isImpliedByKey
	}
	for index := range conjuncts {
		if !isImplied[index] {
			planned.filters = append(planned.filters, &conjuncts[index])
		}
	}
	return plan.planRowParts(planned, ordinals)
}

// planRowParts plans what a query evaluates for each row: its filters and its value.
func (plan *Plan) planRowParts(planned *query, ordinals []int) (reason string) {
	parts := slices.Clip(planned.filters)
	if len(planned.node.Operands) > 1 {
		parts = append(parts, &planned.node.Operands[1])
	}
	planned.dependsOnlyOnKey = true
	for _, part := range parts {
		part.Walk(func(node *expr.Node) {
			switch depth := node.Slot / table.MaxSourceColumns; {
			case node.Operator == expr.OpColumn, node.Operator == expr.OpLookup && depth < planned.depth:
				planned.dependsOnlyOnKey = false
			case node.Operator == expr.OpLookup && depth == planned.depth:
				if load := (columnLoad{node.Slot, ordinals[node.Slot%table.MaxSourceColumns]}); !slices.Contains(planned.loads, load) {
					planned.loads = append(planned.loads, load)
				}
			case !node.Operator.IsSubquery() || planned.IsUnique() || plan.subqueries[node.Value.Int()].depth != planned.depth+1:
			case readsDepth(node, planned.depth):
				reason = fmt.Sprintf("would run another subquery for each of its rows of table '%s'", planned.Schema.Name)
			default:
				planned.invariants = append(planned.invariants, int(node.Value.Int()))
				plan.queries[node.Value.Int()].isInvariant = true
			}
		})
	}
	return reason
}

// readsDepth reports whether node reads the row of the subquery that is within depth others.
func readsDepth(node *expr.Node, depth int) bool {
	if node.Operator == expr.OpLookup {
		return node.Slot/table.MaxSourceColumns == depth
	}
	for index := range node.Operands {
		if readsDepth(&node.Operands[index], depth) {
			return true
		}
	}
	return false
}

// equality is a conjunct that gives a column of a subquery's rows one value.
type equality struct {
	conjunctIndex int
	column        *table.Column
	value         *expr.Node
	// isImpliedByKey is false if the column's collation equates more values than the conjunct does.
	isImpliedByKey bool
}

// listEqualities returns the first equality of each column that a key can use.
func (planned *query) listEqualities(schema *table.Schema, ordinals []int, conjuncts []expr.Node) (equalities []equality) {
	for index := range conjuncts {
		conjunct := &conjuncts[index]
		for side := 0; side < 2 && conjunct.Operator == expr.OpEqual; side++ {
			operand, value := &conjunct.Operands[side], &conjunct.Operands[1-side]
			if operand.Operator != expr.OpLookup || !readsDepth(operand, planned.depth) || readsDepth(value, planned.depth) {
				continue
			}
			column := &schema.Columns[ordinals[operand.Slot%table.MaxSourceColumns]]
			kind, collation := column.Type.Kind, column.Type.Collation
			if kind == table.TypeFloat || kind == table.TypeDouble || kind == table.TypeSet || findEquality(equalities, column.ID) != nil {
				continue
			}
			if conjunct.Collation.IsByteOrder() || conjunct.Collation == collation && kind != table.TypeEnum {
				equalities = append(equalities, equality{index, column, value, collation.IsByteOrder() || conjunct.Collation == collation || kind == table.TypeEnum})
			}
		}
	}
	return equalities
}

func findEquality(equalities []equality, id table.ColumnID) *equality {
	for index := range equalities {
		if equalities[index].column.ID == id {
			return &equalities[index]
		}
	}
	return nil
}

// chooseAccess prefers a whole unique key, then the most columns whose value is no constant, then the most columns,
// then the lowest index ID.
func chooseAccess(schema *table.Schema, equalities []equality) (best Access) {
	const variableWeight = table.MaxIndexColumns + 1
	bestScore := 0
	for _, index := range schema.ListIndexes() {
		access, score := Access{Schema: schema, Index: index}, 0
		for position, id := range index.Columns {
			found := findEquality(equalities, id)
			if found == nil || index.PrefixLengths != nil && index.PrefixLengths[position] > 0 {
				break
			}
			access.ColumnCount, score = position+1, score+1
			if found.value.Operator != expr.OpConstant {
				score += variableWeight
			}
		}
		if access.IsUnique() {
			return access
		} else if score > bestScore {
			best, bestScore = access, score
		}
	}
	return best
}

func describeMissingIndex(operator expr.Operator, schema *table.Schema, equalities []equality) string {
	if len(equalities) == 0 {
		return fmt.Sprintf("would scan table '%s': its WHERE needs an equality for the first column of an index, outside any OR", schema.Name)
	}
	names := make([]string, len(equalities))
	for index := range equalities {
		names[index] = equalities[index].column.Name
	}
	if operator == expr.OpSelect {
		return fmt.Sprintf("could return several rows: table '%s' needs UNIQUE KEY (%s), or use EXISTS, COUNT, SUM, MIN or MAX", schema.Name, strings.Join(names, ", "))
	}
	return fmt.Sprintf("would scan table '%s', which needs KEY (%s)", schema.Name, strings.Join(names, ", "))
}
