package replay_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/format/policy"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/replay"
	"github.com/vinterhall/vinterdb/internal/replay/replaytest"
	"github.com/vinterhall/vinterdb/internal/sql/parse"
	"github.com/vinterhall/vinterdb/internal/sql/policycheck"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/history"
	"github.com/vinterhall/vinterdb/proof/table"
)

var exampleRules = []string{
	"(SELECT SUM(quantity) FROM reader WHERE contract = NEW.contract) < 9 + COALESCE((SELECT quantity FROM items WHERE id = NEW.contract), 0)",
	"NOT EXISTS (SELECT 1 FROM items i WHERE id = NEW.id AND label LIKE 'a%' AND quantity > (SELECT MAX(id) FROM reader WHERE contract = i.quantity))",
	"SHA2(SUBSTRING(CONCAT(NEW.id, UPPER(CURRENT_PARTY())), 2, 3), 256) <> HEX(UNHEX(RIGHT(CONCAT(NEW.quantity), 2))) OR NEW.id IN (1, 2.5)",
	"TIMESTAMPDIFF(MONTH, LEDGER_TIME(), DATE(LEDGER_TIME() + INTERVAL NEW.quantity YEAR)) >= WEEKDAY(LEDGER_TIME()) - DATEDIFF(LEDGER_TIME(), '2020-01-01')",
}

// newReaderSchema returns a table with every section of a policy.
func newReaderSchema(t testing.TB, ledger *replaytest.Ledger, rule string) *table.Schema {
	schema := newBookingSchema("reader")
	schema.Policy = table.Policy{
		Transaction: table.TransactionCheck{GroupBy: []table.ColumnID{2}}, UpdateColumns: table.ColumnPermission{Restricted: true, Columns: []table.ColumnID{3}},
		Approvers: []proof.PartyID{1}, Import: table.ImportGrant{Party: 1, EndTime: 1 << 55},
	}
	setRule(t, ledger, schema, policy.InsertCheck, rule)
	setRule(t, ledger, schema, policy.UpdateCheck, rule)
	setRule(t, ledger, schema, policy.ImportCheck, "NEW.quantity > 0")
	return setRule(t, ledger, schema, policy.TransactionCheck, "SUM(NEW.quantity) + COUNT(OLD.id) >= contract OR EXISTS (SELECT 1 FROM items WHERE id = NEW.contract)")
}

// requireUsablePolicies checks that every stored policy has a plan, and prints as an expression of SQL.
func requireUsablePolicies(t testing.TB, snapshot *state.Snapshot) {
	for _, stored := range snapshot.Catalog().ListTables("trade") {
		_, err := policy.BuildPlans(stored.Schema, snapshot.Catalog().FindSchema)
		require.NoError(t, err, "height %d", snapshot.Height())
		require.NotEmpty(t, history.DescribePolicy(stored.Schema, nil))
		for kind := range policy.CheckKindCount {
			if check := kind.GetStored(&stored.Schema.Policy); check.IsPrinted {
				text := policycheck.Printer.PrintCondition(stored.Schema, check.Expression)
				_, err := parse.ParseExpression(text)
				require.NoError(t, err, text)
			}
		}
	}
}

// FuzzPolicy checks that no stored policy makes replay fail, or prints as anything but SQL.
func FuzzPolicy(f *testing.F) {
	for _, rule := range exampleRules {
		f.Add(newReaderSchema(f, newJobLedger(f, 10), rule).AppendEncoding(nil))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		schema, err := table.DecodeSchema(encoded)
		if err != nil || schema.Name != "reader" || len(schema.Columns) != 3 {
			return
		}
		ledger := newJobLedger(t, 10)
		if ledger.RunCommands(1, txbody.CreateTable{Schema: schema}).Code != proof.OutcomeCommitted {
			return
		}
		requireUsablePolicies(t, ledger.Store.Snapshot())
		schema = findSchema(ledger, "reader")
		imported := replaytest.NewInsert(schema, newIntegers(3, 1, 1)...)
		imported.IsImport = true
		for _, write := range []txbody.Write{
			replaytest.NewInsert(schema, newIntegers(1, 1, 1)...), replaytest.NewInsert(schema, newIntegers(2, 1, -2)...), imported,
			replaytest.NewUpdate(schema, newIntegers(1, 1, 3)...), deleteItem(schema, 1),
		} {
			ledger.Commit(1, ledger.NewBody(schema, write))
		}
	})
}

func TestArbitraryBodiesKeepPoliciesUsable(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			ledger, random := newJobLedger(t, 10), rand.New(rand.NewPCG(seed, 5))
			reader := newReaderSchema(t, ledger, exampleRules[seed%2])
			ledger.CreateTable(1, reader)
			creation := (&txbody.Body{Commands: []txbody.Command{txbody.CreateTable{Schema: reader}}}).AppendEncoding(nil)
			for range 100 {
				generator := bodyGenerator{random, ledger.Store.Snapshot()}
				transactions := []proof.Transaction{{Party: 1, Body: creation}}
				for range random.IntN(20) {
					transactions = append(transactions, proof.Transaction{Party: 1, Body: generator.generateBody()})
				}
				ledger.Now = ledger.Now.Add(replay.MaxStepInterval)
				ledger.AppendBatch(ledger.SignSubmission(ledger.GetReplica(1), transactions...))
				requireConsistent(t, ledger.Store.Snapshot())
				requireUsablePolicies(t, ledger.Store.Snapshot())
			}
			requireReproducible(t, ledger, seed)
		})
	}
}
