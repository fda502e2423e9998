package replay_test

import (
	"fmt"
	"math"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/format/policy"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/replay/replaytest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/expr"
	"github.com/vinterhall/vinterdb/proof/table"
)

// newLabelCheck returns the condition that the named input of the table "items" is the writer's name.
func newLabelCheck(t *testing.T, inputName string) table.PolicyCheck {
	schema := newItemSchema("items")
	require.NoError(t, schema.Finalize())
	inputs := schema.BuildPolicyInputs()
	condition := expr.NewOperation(expr.OpEqual, expr.NewColumn(inputs, inputs.FindOrdinal(inputName)), expr.NewColumn(inputs, inputs.FindOrdinal(table.PartyInputName)))
	return table.PolicyCheck{Expression: string(condition.AppendEncoding(nil, nil)), IsPrinted: true}
}

func TestPolicyChecksApplyToEveryKindOfWrite(t *testing.T) {
	oldLabel, newLabel := newLabelCheck(t, "OLD.label"), newLabelCheck(t, "NEW.label")
	ledger, schema := newPolicyLedger(t, table.Policy{Checks: [...]table.PolicyCheck{newLabel, oldLabel, oldLabel}})
	ledger.Restart()
	updates, deletes := listChangingWrites(schema)
	insert := insertItem(schema, 2, 0, "party1")
	requireDenied(t, ledger, 2, "insert check", insert, txbody.Write{Kind: txbody.Upsert, Row: insert.Row})
	requireDenied(t, ledger, 2, "update check", updates...)
	requireDenied(t, ledger, 2, "delete check", deletes...)
	ledger.CommitWrites(1, schema, insert, updateItem(schema, 1, 5, "party2"))
	ledger.CommitWrites(2, schema, append(updates, deletes...)...)

	for _, edit := range []func(*table.Schema){
		func(target *table.Schema) { target.Columns = target.Columns[:2] },
		func(target *table.Schema) { target.Policy.Checks[table.WriteInsert] = table.PolicyCheck{SQL: "FALSE"} },
		func(target *table.Schema) { target.Policy.Checks[table.WriteInsert] = oldLabel },
		func(target *table.Schema) {
			target.Policy.Checks[table.WriteInsert] = table.PolicyCheck{Expression: newLabel.Expression, SQL: "a misleading text"}
		},
	} {
		require.Equal(t, proof.OutcomeInvalidSchemaChange, ledger.RunCommands(1, newAlter(t, schema, edit)).Code)
	}
}

func TestBoundOwnerCannotCancelTheJobOfAQuorum(t *testing.T) {
	ledger := newJobLedger(t, 12)
	requireMissingVotes(t, ledger, 0, 1, newAlter(t, findSchema(ledger, "items"), func(target *table.Schema) { target.Policy.BindsOwner = true }))
	schema := findSchema(ledger, "items")
	convert := newAlter(t, schema, func(target *table.Schema) { target.Columns[1].Type = textType })
	requireMissingVotes(t, ledger, 1, 2, convert)
	requireMissingVotes(t, ledger, 0, 3, convert)
	requireMissingVotes(t, ledger, 1, 1, txbody.CancelJob{Table: schema.ID})
}

func TestActivationKeepsThePermissionsOfExistingObjects(t *testing.T) {
	ledger, schema := replaytest.New(t, replaytest.Options{FormatVersion: 1}), newItemSchema("items")
	schema.Policy.AppendOnly = true
	schema = ledger.CreateTable(1, schema)
	ledger.RequireCommitted(ledger.RunCommands(1, txbody.CreateDatabase{Name: "sales"}))
	restrict := txbody.SetDatabasePolicy{Name: "sales", Policy: policy.Database{Create: policy.Rule{IsOwnerOnly: true}}}
	for _, command := range []txbody.Command{restrict, newAlter(t, schema, func(target *table.Schema) { target.Policy.BindsOwner = true })} {
		require.Equal(t, proof.OutcomeMalformed, ledger.RunCommands(1, command).Code)
	}
	requireAbort(t, proof.OutcomePermissionDenied, "owner", ledger.RunCommands(2, txbody.DropTable{Table: schema.ID}))

	ledger.ActivateFormat(2)
	ledger.RequireCommitted(ledger.RunCommands(2, txbody.PutView{Database: "sales", Name: "first"}))
	requireMissingVotes(t, ledger, 0, 1, txbody.DropTable{Table: schema.ID})
	requireMissingVotes(t, ledger, 0, 1, restrict)
	ledger.Restart()
	requireAbort(t, proof.OutcomePermissionDenied, "create in sales", ledger.RunCommands(2, txbody.PutView{Database: "SALES", Name: "second"}))
	move := newAlter(t, ledger.CreateTable(2, newItemSchema("items")), func(target *table.Schema) { target.Database = "sales" })
	requireAbort(t, proof.OutcomePermissionDenied, "create in sales", ledger.RunCommands(2, move))
}

func TestEveryPartyKeepsAShareOfTheTables(t *testing.T) {
	for version, expectedCounts := range map[uint32][]int{1: {6, 5, 0}, 2: {6, 3, 2}} {
		ledger := replaytest.New(t, replaytest.Options{FormatVersion: version, EditLimits: func(limits *proof.Limits) { limits.MaxTables = 12 }})
		for index, expectedCount := range expectedCounts {
			party := proof.PartyID(index + 1)
			for number := range expectedCount {
				ledger.CreateTable(party, newItemSchema(fmt.Sprintf("table%d_%d", party, number)))
			}
			requireAbort(t, proof.OutcomeLimitExceeded, "max_tables", ledger.RunCommands(party, txbody.CreateDatabase{Name: "extra"}))
		}
	}
}

func TestEveryPartyKeepsAShareOfTheAutoIncrementValues(t *testing.T) {
	ledger, schema := replaytest.New(t, replaytest.Options{}), newItemSchema("items")
	schema.Columns[0].Type, schema.Columns[0].AutoIncrement = table.Type{Kind: table.TypeInt}, true
	schema.Policy = table.Policy{AppendOnly: true, BindsOwner: true}
	schema = ledger.CreateTable(1, schema)
	const firstSharedValue, share = 1 << 30, 1 << 30 / 3
	for party := proof.PartyID(1); party <= 3; party++ {
		requireAbort(t, proof.OutcomeOutOfRange, "AUTO_INCREMENT", ledger.RunCommands(party, txbody.ReserveAutoIncrement{Table: schema.ID, Minimum: math.MaxInt32 + 1}))
		ledger.RequireCommitted(ledger.RunCommands(party, txbody.ReserveAutoIncrement{Table: schema.ID, Minimum: firstSharedValue, Count: share}))
		requireAbort(t, proof.OutcomeOutOfRange, "AUTO_INCREMENT", ledger.RunCommands(party, txbody.ReserveAutoIncrement{Table: schema.ID, Count: 1}))
	}
}
