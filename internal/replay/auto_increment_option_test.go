package replay_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/replay"
	"github.com/vinterhall/vinterdb/internal/replay/replaytest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

func TestAlterationRaisesTheCounterWithinThePartysRights(t *testing.T) {
	t.Parallel()
	ledger := replaytest.New(t, replaytest.Options{})
	schema := newItemSchema("items")
	schema.Columns[0].AutoIncrement, schema.Policy.BindsOwner = true, true
	schema = ledger.CreateTable(1, schema)
	raiseCounter := func(next uint64) proof.Outcome {
		command := newAlter(t, findSchema(ledger, "items"), func(target *table.Schema) { target.Comment += "a" })
		command.NextAutoIncrement = next
		return ledger.RunCommands(1, command)
	}
	ledger.RequireCommitted(raiseCounter(500))
	ledger.RequireCommitted(raiseCounter(20))
	requireAbort(t, proof.OutcomeOutOfRange, replay.DetailAutoIncrement, raiseCounter(catalog.MaxAutoIncrement))
	requireAbort(t, proof.OutcomeMalformed, "body encoding", raiseCounter(catalog.MaxAutoIncrement+1))
	actual, err := catalog.ReadCounter(ledger.Store.Snapshot().GetData, schema.ID)
	require.NoError(t, err)
	require.Equal(t, uint64(500), actual)
	require.Equal(t, "aa", findSchema(ledger, "items").Comment)
}

func TestBoundOwnerCannotDiscardBlocksFromOtherPartiesShares(t *testing.T) {
	t.Parallel()
	const firstSharedValue = catalog.MaxAutoIncrement/2 + 1
	ledger := replaytest.New(t, replaytest.Options{})
	schema := newItemSchema("items")
	schema.Columns[0].Type, schema.Columns[0].AutoIncrement, schema.Policy.BindsOwner = bigIntType, true, true
	schema = ledger.CreateTable(1, schema)
	ledger.RequireCommitted(ledger.RunCommands(2, txbody.ReserveAutoIncrement{Table: schema.ID, Count: 1000, Minimum: firstSharedValue}))
	command := newAlter(t, schema, func(*table.Schema) {})
	command.NextAutoIncrement = firstSharedValue + 1000
	requireAbort(t, proof.OutcomeOutOfRange, replay.DetailAutoIncrement, ledger.RunCommands(1, command))
	command.NextAutoIncrement = firstSharedValue
	ledger.RequireCommitted(ledger.RunCommands(1, command))
}

func TestBoundOwnerRaisesACounterThatStartedInTheUpperHalf(t *testing.T) {
	t.Parallel()
	const firstValue = catalog.MaxAutoIncrement/2 + 1000
	for version, expected := range map[uint32]uint64{3: firstValue, 4: firstValue + 1} {
		ledger := replaytest.New(t, replaytest.Options{FormatVersion: version})
		schema := newItemSchema("items")
		schema.Columns[0].Type, schema.Columns[0].AutoIncrement, schema.Policy.BindsOwner = bigIntType, true, true
		require.NoError(t, schema.Finalize())
		ledger.CreateTable(1, newItemSchema("others")) // Creates the database.
		ledger.RequireCommitted(ledger.RunCommands(1, txbody.CreateTable{Schema: schema, NextAutoIncrement: firstValue}))
		command := newAlter(t, findSchema(ledger, "items"), func(*table.Schema) {})
		command.NextAutoIncrement = firstValue + 1
		ledger.RunCommands(1, command)
		actual, err := catalog.ReadCounter(ledger.Store.Snapshot().GetData, command.Schema.ID)
		require.NoError(t, err)
		require.EqualValues(t, expected, actual, "format version %d", version)

		// The owner still cannot discard values that another party has reserved.
		ledger.RequireCommitted(ledger.RunCommands(2, txbody.ReserveAutoIncrement{Table: command.Schema.ID, Count: 10}))
		command = newAlter(t, findSchema(ledger, "items"), func(*table.Schema) {})
		command.NextAutoIncrement = firstValue + 5
		requireAbort(t, proof.OutcomeOutOfRange, replay.DetailAutoIncrement, ledger.RunCommands(1, command))
	}
}

func TestCommandWithACounterNeedsFormatVersion3(t *testing.T) {
	t.Parallel()
	ledger := replaytest.New(t, replaytest.Options{FormatVersion: 2})
	schema := newItemSchema("items")
	require.NoError(t, schema.Finalize())
	requireAbort(t, proof.OutcomeMalformed, "body encoding", ledger.RunCommands(1, txbody.CreateTable{Schema: schema, NextAutoIncrement: 500}))
}

func TestQuorumRaisesTheCounterWithoutTheVotersRights(t *testing.T) {
	t.Parallel()
	const expected = catalog.MaxAutoIncrement - 1 // Exceeds every party's share.
	for name, edit := range map[string]func(*table.Schema){
		"no job":  func(target *table.Schema) { target.Comment = "a" },
		"scan":    func(target *table.Schema) { target.Columns[1].Nullable = false },
		"rewrite": func(target *table.Schema) { target.Columns[2].Type = bigIntType },
	} {
		ledger := replaytest.New(t, replaytest.Options{})
		schema := newItemSchema("items")
		schema.Columns[0].AutoIncrement, schema.Policy.QuorumControlled = true, true
		schema.Policy.Insert.Restricted, schema.Policy.Insert.Parties = true, []proof.PartyID{1}
		command := newAlter(t, ledger.CreateTable(1, schema), edit)
		command.NextAutoIncrement = expected
		requireMissingVotes(t, ledger, 1, 2, command)
		requireMissingVotes(t, ledger, 0, 3, command)
		for ledger.Store.Snapshot().Catalog().HasJobs() {
			ledger.RunJobStep()
		}
		actual, err := catalog.ReadCounter(ledger.Store.Snapshot().GetData, findSchema(ledger, "items").ID)
		require.NoError(t, err)
		require.Equal(t, uint64(expected), actual, name)
	}
}
