// Package policy holds the rules of table policies that an origin and replay share. They decide outcomes,
// so they are part of the format.
//
// Frozen per format version: a change to an outcome or a hashed byte needs a new rule in proof/format.
package policy

import (
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/vinterhall/vinterdb/proof/canon"
	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/format"
	"github.com/vinterhall/vinterdb/proof/table"
)

// CheckKind selects one condition of a policy. The first ones have the numbers of table.WriteKind.
type CheckKind uint8

// The kinds, in the order in which replay decodes them.
const (
	InsertCheck CheckKind = iota
	UpdateCheck
	DeleteCheck
	ImportCheck
	TransactionCheck
	CheckKindCount
)

// checkNames start the details of outcomes.
var checkNames = [CheckKindCount]string{"insert check", "update check", "delete check", "import check", "transaction check"}

// String returns the SQL keywords.
func (kind CheckKind) String() string { return strings.ToUpper(checkNames[kind]) }

// GetStored returns the condition of this kind in policy.
func (kind CheckKind) GetStored(policy *table.Policy) table.PolicyCheck {
	switch kind {
	case ImportCheck:
		return table.PolicyCheck{Expression: policy.Import.Expression, IsPrinted: policy.Import.Expression != ""}
	case TransactionCheck:
		return table.PolicyCheck{Expression: policy.Transaction.Expression, IsPrinted: policy.Transaction.Expression != ""}
	}
	return policy.Checks[kind]
}

// HasRows reports which rows a condition of this kind can read.
func (kind CheckKind) HasRows() (hasOld, hasNew bool) {
	return kind != InsertCheck && kind != ImportCheck, kind != DeleteCheck
}

// MaxSubqueries limits the subqueries of one condition, and MaxTotals its totals. They are part of the format.
const MaxSubqueries, MaxTotals = 64, 64

// Check is a decoded condition of a policy. It is immutable.
type Check struct {
	Kind CheckKind
	// Columns are those that the check reads in the old or the new row.
	Columns table.ColumnSet

	isPrinted bool
	conjuncts []expr.Node
	// The Value of each of these nodes is its index here.
	subqueries []subquery
	totals     []total
}

// subquery is a node within depth other subqueries.
type subquery struct {
	node  *expr.Node
	depth int
}

type total struct {
	node     *expr.Node
	readsNew bool
}

// DecodeCheck returns the check of one kind, or nil if there is none.
func DecodeCheck(schema *table.Schema, kind CheckKind, rules format.Rules) (*Check, error) {
	stored := kind.GetStored(&schema.Policy)
	if stored == (table.PolicyCheck{}) {
		return nil, nil
	}
	check := &Check{Kind: kind, isPrinted: stored.IsPrinted}
	if err := check.decodeConjuncts(schema, stored.Expression, rules); err != nil {
		return nil, fmt.Errorf("%v of table %s: %w", kind, schema.QualifiedName(), err)
	}
	for index := range check.conjuncts {
		check.collectParts(&check.conjuncts[index], 0)
	}
	if len(check.subqueries) > MaxSubqueries || len(check.totals) > MaxTotals {
		return nil, fmt.Errorf("%v of table %s: %w: %d subqueries and %d totals, the limits are %d and %d",
			kind, schema.QualifiedName(), canon.ErrMalformed, len(check.subqueries), len(check.totals), MaxSubqueries, MaxTotals)
	}
	if kind == ImportCheck && len(check.subqueries) > 0 {
		return nil, fmt.Errorf("%v of table %s: %w: it cannot have a subquery", kind, schema.QualifiedName(), canon.ErrMalformed)
	} else if kind == TransactionCheck {
		check.Columns |= table.NewColumnSet(schema.Policy.Transaction.GroupBy...)
	}
	return check, nil
}

func (check *Check) decodeConjuncts(schema *table.Schema, encoded string, rules format.Rules) error {
	if !check.isPrinted {
		root, err := (&expr.Decoder{Rules: rules}).Decode([]byte(encoded), schema.GetPolicyInputs())
		if err == nil {
			check.conjuncts = []expr.Node{*root}
		}
		return err
	}
	root, err := expr.DecodeCondition(schema, encoded, check.Kind == TransactionCheck)
	if err != nil {
		return err
	}
	hasOld, hasNew := check.Kind.HasRows()
	if readsOld, readsNew := root.FindReadRows(); readsOld && !hasOld || readsNew && !hasNew {
		return fmt.Errorf("%w: it reads a row that the write does not have", canon.ErrMalformed)
	}
	check.conjuncts = root.ListConjuncts()
	return nil
}

func (check *Check) collectParts(node *expr.Node, depth int) {
	switch {
	case node.Operator == expr.OpColumn && node.Column.ID > 1:
		check.Columns = check.Columns.With(node.Column.ID / 2)
	case node.Operator.IsSubquery():
		node.Value = table.NewInt(int64(len(check.subqueries)))
		check.subqueries = append(check.subqueries, subquery{node, depth})
		depth++
	case node.Operator.IsTotal():
		node.Value = table.NewInt(int64(len(check.totals)))
		_, readsNew := node.FindReadRows()
		check.totals = append(check.totals, total{node, readsNew})
	}
	for index := range node.Operands {
		check.collectParts(&node.Operands[index], depth)
	}
}

// NeedsEnvironment reports whether the check reads other rows or the ledger's time, so that only replay evaluates all of it.
func (check *Check) NeedsEnvironment() bool {
	readsTime := false
	for index := range check.conjuncts {
		check.conjuncts[index].Walk(func(node *expr.Node) { readsTime = readsTime || node.Operator == expr.OpLedgerTime })
	}
	return readsTime || len(check.subqueries) > 0 || len(check.totals) > 0
}

// Inputs is a row of table.Schema.GetPolicyInputs.
type Inputs []table.Value

// GetOldRow returns the part for the row before the write. It must be all NULL for an insert.
func (inputs Inputs) GetOldRow() []table.Value { return inputs[:len(inputs)/2] }

// GetNewRow returns the part for the row after the write. It must be all NULL for a delete.
func (inputs Inputs) GetNewRow() []table.Value { return inputs[len(inputs)/2 : len(inputs)-1] }

// SetParty sets the value of CURRENT_PARTY().
func (inputs Inputs) SetParty(name string) { inputs[len(inputs)-1] = table.NewString(name) }

// DecodeRows sets columns of both rows, and all other inputs to NULL. A row is nil if it is absent.
func (inputs Inputs) DecodeRows(schema *table.Schema, oldRow, newRow []byte, columns table.ColumnSet) (err error) {
	clear(inputs)
	if oldRow != nil {
		err = schema.DecodeColumns(inputs.GetOldRow(), oldRow, columns)
	}
	if err == nil && newRow != nil {
		err = schema.DecodeColumns(inputs.GetNewRow(), newRow, columns)
	}
	if columns.Intersects(schema.GetConfidentialColumns()) {
		replaceSealedValues(schema, inputs.GetOldRow())
		replaceSealedValues(schema, inputs.GetNewRow())
	}
	return err
}

// Violation identifies the part of a policy's conditions that is not true.
type Violation struct {
	Kind CheckKind
	// ConjunctNumber counts the elements of expr.Node.ListConjuncts from 1. It is 0 if there is only one.
	ConjunctNumber int
}

const conjunctSeparator = ", condition "

// FormatDetail returns the detail of the outcome.
func (violation Violation) FormatDetail() string {
	if violation.ConjunctNumber == 0 {
		return checkNames[violation.Kind]
	}
	return checkNames[violation.Kind] + conjunctSeparator + strconv.Itoa(violation.ConjunctNumber)
}

// ParseViolation is the inverse of FormatDetail. It returns nil for another detail.
func ParseViolation(detail string) *Violation {
	name, digits, _ := strings.Cut(detail, conjunctSeparator)
	number, _ := strconv.Atoi(digits)
	for kind := range CheckKindCount {
		if checkNames[kind] == name {
			return &Violation{kind, number}
		}
	}
	return nil
}

// FindViolation returns the first conjunct that is not true, or nil. Unlike in a CHECK constraint, NULL is a violation,
// and in a printed check so is an overflow or a wrong type. If the evaluator has no Environment, it skips the conjuncts that need one.
func (check *Check) FindViolation(evaluator *expr.Evaluator, inputs Inputs) (*Violation, error) {
	evaluator.Row, evaluator.Proposed = inputs, nil
	workLimit := evaluator.Work + expr.MaxWork
	for index := range check.conjuncts {
		result, err := evaluator.Evaluate(&check.conjuncts[index])
		switch {
		case check.isPrinted && evaluator.Work > workLimit:
			return nil, expr.ErrWorkLimit
		case expr.IsTrue(result), errors.Is(err, expr.ErrNoEnvironment):
			continue
		case err != nil && (!check.isPrinted || !isViolation(err)):
			return nil, err
		case len(check.conjuncts) == 1:
			return &Violation{Kind: check.Kind}, nil
		}
		return &Violation{check.Kind, index + 1}, nil
	}
	return nil, nil
}

func isViolation(err error) bool {
	return errors.Is(err, expr.ErrOverflow) || errors.Is(err, expr.ErrType) || errors.Is(err, errAbsentSource)
}

// FindFrozenColumn returns a column that UPDATE COLUMNS excludes and in which two decoded rows differ, or nil.
// It compares only the columns that assigned may contain.
func FindFrozenColumn(schema *table.Schema, oldRow, newRow []table.Value, assigned table.ColumnSet) *table.Column {
	for ordinal := range schema.Columns {
		column := &schema.Columns[ordinal]
		if assigned.MayContain(column.ID) && oldRow[ordinal].GetComparable() != newRow[ordinal].GetComparable() &&
			!schema.Policy.UpdateColumns.Allows(column.ID) && !schema.IsCellColumn(column.ID) {
			return column
		}
	}
	return nil
}

// MayChangeFrozenColumn is false if UPDATE COLUMNS certainly allows all of assigned.
func MayChangeFrozenColumn(schema *table.Schema, assigned table.ColumnSet) bool {
	permission := &schema.Policy.UpdateColumns
	return permission.Restricted && (!schema.HasExactColumnSets() || assigned&^table.NewColumnSet(permission.Columns...) != 0)
}
