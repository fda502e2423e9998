package dml

import (
	"cmp"

	"github.com/vinterhall/vinterdb/internal/format/policy"
	"github.com/vinterhall/vinterdb/internal/sql/policycheck"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/internal/txn/keytext"
	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

// checkCondition evaluates UPDATE COLUMNS and the parts of the policy's check that need only the written row, so that
// a violation fails its statement and stays out of the ledger. The row at key must still be the old one. key is nil
// for an insert, and values for a delete.
//
// Replay evaluates all of it again, so only a violation records a read.
func (writer Writer) checkCondition(schema *table.Schema, kind policy.CheckKind, key []byte, values []table.Value, assigned table.ColumnSet) error {
	check, err := writer.Transaction.GetPolicyCheck(schema, kind)
	var columns table.ColumnSet
	if check != nil {
		columns = check.Columns
	}
	limitsColumns := kind == policy.UpdateCheck && policy.MayChangeFrozenColumn(schema, assigned)
	if limitsColumns {
		columns |= assigned
	} else if check == nil || err != nil {
		return err
	}
	evaluator, inputs := writer.Transaction.PreparePolicyCheck(schema)
	if key != nil {
		oldRow, err := writer.Transaction.PeekRow(schema, key)
		if err != nil || oldRow == nil {
			_, readErr := writer.Transaction.Get(schema, key, 0)
			return cmp.Or(err, readErr, txn.ErrRowNotFound)
		}
		if err := inputs.DecodeRows(schema, oldRow, nil, columns); err != nil {
			return err
		}
	}
	for ordinal, value := range values {
		if !assigned.MayContain(schema.Columns[ordinal].ID) {
			value = inputs.GetOldRow()[ordinal]
		}
		inputs.GetNewRow()[ordinal] = value
	}
	if key != nil && values != nil {
		setPayloadInputs(schema, inputs, assigned)
	}
	denial := writer.findDenial(schema, check, evaluator, inputs, key, limitsColumns, assigned)
	if denial != nil && key != nil {
		_, err = writer.Transaction.Get(schema, key, columns)
	}
	return cmp.Or(err, denial)
}

// findDenial takes a nil check if only limitsColumns applies.
func (writer Writer) findDenial(schema *table.Schema, check *policy.Check, evaluator *expr.Evaluator, inputs policy.Inputs, key []byte, limitsColumns bool, assigned table.ColumnSet) error {
	describeRow := func() string {
		if key == nil && schema.HasHiddenPrimaryKey() {
			return ""
		} else if key == nil {
			return ", key " + keytext.NewPrimaryKey(schema, schema.AppendPrimaryKey(nil, inputs.GetNewRow())).WithRow(schema.AppendRow(nil, inputs.GetNewRow())).String()
		}
		row, _ := writer.Transaction.PeekRow(schema, key) // It has been loaded.
		return ", key " + keytext.NewPrimaryKey(schema, key).WithRow(row).String()
	}
	if limitsColumns {
		if column := policy.FindFrozenColumn(schema, inputs.GetOldRow(), inputs.GetNewRow(), assigned); column != nil {
			return sqlerror.NewError(sqlerror.CodeTableAccessDenied, "UPDATE command denied to party '%s' by the UPDATE COLUMNS of table '%s'%s: column '%s' cannot change",
				writer.PartyName, schema.Name, describeRow(), column.Name)
		}
	}
	if check == nil {
		return nil
	}
	inputs.SetParty(writer.PartyName)
	violation, err := check.FindViolation(evaluator, inputs)
	if violation == nil {
		return err
	}
	verb := table.WriteInsert
	if check.Kind < policy.ImportCheck {
		verb = table.WriteKind(check.Kind)
	}
	return sqlerror.NewError(sqlerror.CodeTableAccessDenied, "%v command denied to party '%s' by the %v of table '%s'%s%s",
		verb, writer.PartyName, check.Kind, schema.Name, describeRow(), QuoteViolatedCondition(schema, violation))
}

// QuoteViolatedCondition returns the end of a message, with the text of the condition that is not true. It is empty if
// violation is nil, or the check stores its own text.
func QuoteViolatedCondition(schema *table.Schema, violation *policy.Violation) string {
	const maxLength = 300
	if violation == nil || !violation.Kind.GetStored(&schema.Policy).IsPrinted {
		return ""
	}
	text := []rune(policycheck.Printer.PrintConjunct(schema, violation.Kind.GetStored(&schema.Policy).Expression, violation.ConjunctNumber))
	if len(text) > maxLength {
		text = append(text[:maxLength], []rune("...")...)
	}
	return ": it requires " + string(text)
}
