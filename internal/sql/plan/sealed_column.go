package plan

import (
	"errors"
	"fmt"

	"github.com/vinterhall/vinterdb/internal/sql/scalar"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/internal/txn/keyring"
	"github.com/vinterhall/vinterdb/internal/txn/keytext"
	"github.com/vinterhall/vinterdb/proof/table"
)

// The slot of a confidential column holds a sealed value, which operators copy and buffer like any other. Only the
// evaluation of a reference decrypts it, so a row that is filtered out costs nothing and raises no error.

// Names of the calls on confidential values.
const (
	NameDecrypt    = "decrypt"
	NameIsReadable = "is_readable"
	NameDisclose   = "disclose"
)

// TransactionSource is implemented by scalar.Context.Executor wherever a stored column can be evaluated.
type TransactionSource interface {
	GetTransaction() *txn.Transaction
}

// SealedColumn is the Data of a reference to a confidential column.
type SealedColumn struct {
	Schema  *table.Schema
	Ordinal int
	// Table is nil unless the column belongs to a stored table, whose other columns of the rule are then decrypted with it.
	Table *Table
}

// NewReference returns the expression that decrypts the slot of column.
func (sealed *SealedColumn) NewReference(column *scalar.Expr) *scalar.Expr {
	call := scalar.Call{Name: NameDecrypt, Data: sealed, Evaluate: evaluateSealedColumn}
	if sealed.Table != nil {
		call.Args = []*scalar.Expr{sealed.Table.NewKeyReference()} // An error names the row.
	}
	return scalar.NewColumnCall(column, call)
}

// GetSealedColumn returns nil unless expression comes from SealedColumn.NewReference.
func GetSealedColumn(expression *scalar.Expr) *SealedColumn {
	sealed, _ := expression.Data.(*SealedColumn)
	return sealed
}

// evaluateSealedColumn leaves the plaintext in the slot, for the row's other references.
func evaluateSealedColumn(ctx *scalar.Context, node *scalar.Expr) table.Value {
	slot := &ctx.Row[node.Args[0].Index]
	if !slot.IsSealed() {
		return *slot
	}
	sealed := GetSealedColumn(node)
	if err := sealed.openSlot(ctx, slot); err != nil {
		var key []byte
		if sealed.Table != nil {
			key = ctx.Row[sealed.Table.KeySlot].Bytes()
		}
		return ctx.Fail(DescribeReadError(ctx, sealed.Schema, sealed.Ordinal, key, err))
	}
	return *slot
}

func (sealed *SealedColumn) openSlot(ctx *scalar.Context, slot *table.Value) error {
	schema, transaction := sealed.Schema, ctx.Executor.(TransactionSource).GetTransaction()
	if sealed.Table != nil && schema.HasExactColumnSets() {
		// A slot that the plan does not use here can hold a value of another row.
		values, columns := ctx.Row[sealed.Table.FirstSlot:sealed.Table.KeySlot], table.ColumnSet(0)
		for _, id := range schema.GetConfidentialRule(schema.Columns[sealed.Ordinal].ID).Columns {
			if value := &values[schema.GetOrdinal(id)]; value.IsSealed() && value.Text() == slot.Text() {
				columns = columns.With(id)
			}
		}
		return transaction.OpenRow(schema, values, columns)
	}
	value, err := transaction.OpenValue(schema, sealed.Ordinal, *slot)
	if err == nil {
		*slot = value
	}
	return err
}

// PartyNamer is implemented by scalar.Statement.Session.
type PartyNamer interface {
	FormatParty(id table.PartyID) string
}

// DescribeReadError returns the client's error for a failure to decrypt a column of the row with key, which may be empty.
func DescribeReadError(ctx *scalar.Context, schema *table.Schema, ordinal int, key []byte, err error) error {
	unreadable, isUnreadable := errors.AsType[*keyring.UnreadableError](err)
	if !isUnreadable {
		return err
	}
	subject := fmt.Sprintf("Column '%s' of table '%s'", schema.Columns[ordinal].Name, schema.Name)
	if len(key) > 0 {
		subject += ", key " + keytext.NewPrimaryKey(schema, key).String()
	}
	return NewUnreadableError(subject+", written by "+ctx.Session.(PartyNamer).FormatParty(unreadable.Author)+",", unreadable)
}

// NewUnreadableError returns error 1143, or the error of a stale node if another node may be able to read subject.
func NewUnreadableError(subject string, cause *keyring.UnreadableError) *sqlerror.Error {
	code, remedy, reason := sqlerror.CodeUnreadableValue, "", cause.Reason
	switch reason {
	case keyring.Erased:
		if cause.ErasureHeight > 0 {
			remedy = fmt.Sprintf(" at height %d; ledger.erasures lists the requests", cause.ErasureHeight)
		}
	case keyring.NotFetched:
		code = sqlerror.CodeWriteRefused
	case keyring.NotReader:
		remedy = "; IS_READABLE(column) selects the rows that it can read"
	case keyring.Invalid:
		remedy = "; after SET ledger_hide_invalid_values = 1, IS_READABLE(column) and HIDE UNREADABLE ROWS exclude such rows"
	case keyring.NotExported:
		remedy = "; that needs an export with --disclose from one of its readers, and a valid value that is not erased"
	}
	return sqlerror.NewError(code, "%s cannot be read: %v%s", subject, reason, remedy)
}

// NewReadabilityTest returns IS_READABLE(column).
func NewReadabilityTest(column *scalar.Expr) *scalar.Expr {
	call := scalar.Call{Name: NameIsReadable, Type: scalar.BooleanType.WithNullable(false), Args: []*scalar.Expr{column}, Evaluate: evaluateComputedReadability}
	if sealed := GetSealedColumn(column); sealed != nil {
		call.Args, call.Evaluate = column.Args[:1], sealed.evaluateReadability
	}
	return scalar.NewCall(call)
}

// evaluateComputedReadability evaluates a column that is not sealed. If an inner query computes it from an unreadable value, that
// fails. A constant would let the optimizer remove the computation, and call the value readable.
func evaluateComputedReadability(ctx *scalar.Context, node *scalar.Expr) table.Value {
	node.Args[0].EvaluateOperand(ctx)
	return table.NewBool(true)
}

func (sealed *SealedColumn) evaluateReadability(ctx *scalar.Context, node *scalar.Expr) table.Value {
	value := ctx.Row[node.Args[0].Index]
	if !value.IsSealed() {
		return table.NewBool(true)
	}
	transaction := ctx.Executor.(TransactionSource).GetTransaction()
	isReadable, err := transaction.IsReadable(value)
	if isReadable && ctx.HidesInvalidValues {
		_, err = transaction.OpenValue(sealed.Schema, sealed.Ordinal, value)
		if unreadable, isUnreadable := errors.AsType[*keyring.UnreadableError](err); isUnreadable && (unreadable.Reason == keyring.Invalid || unreadable.Reason == keyring.Erased) {
			return table.NewBool(false)
		} else if isUnreadable {
			err = DescribeReadError(ctx, sealed.Schema, sealed.Ordinal, nil, err)
		}
	}
	if err != nil {
		return ctx.Fail(err)
	}
	return table.NewBool(isReadable)
}

// NewIdentityCall returns a call with the value of operand, which marks it for an analysis.
func NewIdentityCall(name string, operand *scalar.Expr) *scalar.Expr {
	call := scalar.Call{Name: name, Type: operand.Type.WithoutBoolean().WithoutDisplayWidth(), Args: []*scalar.Expr{operand}, Evaluate: func(ctx *scalar.Context, node *scalar.Expr) table.Value {
		return node.Args[0].EvaluateOperand(ctx)
	}}
	if operand.HasGuardDigits() {
		call.GuardScale = operand.GetOperandScale()
	}
	return scalar.NewCall(call)
}
