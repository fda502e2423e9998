// Package policy holds the rules of table policies that an origin and replay share. They decide outcomes,
// so they are part of the format.
//
// Frozen per format version: a change to an outcome or a hashed byte needs a new rule in proof/format.
package policy

import (
	"fmt"
	"strings"

	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/format"
	"github.com/vinterhall/vinterdb/proof/table"
)

// Check is a decoded table.PolicyCheck. It is immutable.
type Check struct {
	// Name is "insert check", "update check" or "delete check".
	Name string
	// Columns are those that the check reads in the old or the new row.
	Columns table.ColumnSet

	condition *expr.Node
}

// DecodeCheck returns the check of one kind of write, or nil if there is none.
func DecodeCheck(schema *table.Schema, kind table.WriteKind, rules format.Rules) (*Check, error) {
	stored := schema.Policy.Checks[kind]
	if stored == (table.PolicyCheck{}) {
		return nil, nil
	}
	condition, err := (&expr.Decoder{Rules: rules}).Decode([]byte(stored.Expression), schema.GetPolicyInputs())
	if err != nil {
		return nil, fmt.Errorf("%v CHECK of table %s: %w", kind, schema.QualifiedName(), err)
	}
	check := &Check{Name: strings.ToLower(kind.String()) + " check", condition: condition}
	condition.Walk(func(node *expr.Node) {
		if columnCount := len(schema.Columns); node.Operator == expr.OpColumn && node.Slot < 2*columnCount {
			check.Columns = check.Columns.With(schema.Columns[node.Slot%columnCount].ID)
		}
	})
	return check, nil
}

// Inputs is a row of table.Schema.GetPolicyInputs.
type Inputs []table.Value

// GetOldRow returns the part for the row before the write. It must be all NULL for an insert.
func (inputs Inputs) GetOldRow() []table.Value { return inputs[:len(inputs)/2] }

// GetNewRow returns the part for the row after the write. It must be all NULL for a delete.
func (inputs Inputs) GetNewRow() []table.Value { return inputs[len(inputs)/2 : len(inputs)-1] }

// AllowsWrite reports whether the condition is true. Unlike in a CHECK constraint, NULL is a violation.
func (check *Check) AllowsWrite(evaluator *expr.Evaluator, inputs Inputs, partyName string) (bool, error) {
	inputs[len(inputs)-1] = table.NewString(partyName)
	evaluator.Row, evaluator.Proposed = inputs, nil
	result, err := evaluator.Evaluate(check.condition)
	return expr.IsTrue(result), err
}
