package dml

import (
	"cmp"
	"context"

	"github.com/vinterhall/vinterdb/internal/format/policy"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/sql/account"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof/table"
)

// CheckReinsertion fails unless user and the party are certain to be allowed to insert every row of current into recreated, which has the same
// visible columns. The scan records no read, so writes cannot abort the schema change.
func (writer Writer) CheckReinsertion(ctx context.Context, user *account.Account, current, recreated *table.Schema) error {
	rows := writer.Transaction.Snapshot().Scan(current.ID, state.Range{Index: table.PrimaryIndex})
	defer rows.Close()
	if !rows.Next() {
		return rows.Err()
	} else if current.HasConfidentialColumns() {
		return sqlerror.NewError(sqlerror.CodeTableAccessDenied, "table '%s' has confidential values, and a dump has only those that its party could read", current.Name)
	}
	err := cmp.Or(user.CheckPrivileges(account.Insert, account.NewScope(current.Database, current.Name)), writer.checkPermission(recreated, txbody.Insert),
		writer.checkRulesAcrossRows(recreated))
	if err != nil || recreated.Policy.OwnerColumn == 0 && recreated.Policy.Checks[table.WriteInsert].Expression == "" && len(recreated.Checks) == 0 {
		return err
	}
	values, inserted := make([]table.Value, len(current.Columns)), make([]table.Value, len(recreated.Columns))
	sourceOrdinals := make([]int, len(recreated.Columns))
	for ordinal := range recreated.Columns {
		sourceOrdinals[ordinal] = current.FindOrdinal(recreated.Columns[ordinal].Name)
	}
	for hasRow := true; hasRow; hasRow = rows.Next() {
		if err := cmp.Or(ctx.Err(), current.DecodeRow(values, rows.Row().Data)); err != nil {
			return err
		}
		for ordinal, sourceOrdinal := range sourceOrdinals {
			if sourceOrdinal >= 0 {
				inserted[ordinal] = values[sourceOrdinal]
			}
		}
		if err := cmp.Or(writer.checkInsertedValues(recreated, inserted), writer.Transaction.EvaluateChecks(recreated, inserted)); err != nil {
			return err
		}
	}
	return rows.Err()
}

// checkRulesAcrossRows fails if an insert into schema is subject to a rule whose result depends on the load's time,
// the order of its tables or the division of its rows into transactions.
func (writer Writer) checkRulesAcrossRows(schema *table.Schema) error {
	for _, kind := range [...]policy.CheckKind{policy.InsertCheck, policy.TransactionCheck} {
		if check, err := writer.Transaction.GetPolicyCheck(schema, kind); err != nil {
			return err
		} else if check != nil && (kind == policy.TransactionCheck || check.NeedsEnvironment()) {
			return sqlerror.NewError(sqlerror.CodeTableAccessDenied, "the %v of table '%s' depends on other rows or on the time, so it may refuse the present rows", kind, schema.Name)
		}
	}
	return nil
}
