package replay_test

import (
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/replay"
	"github.com/vinterhall/vinterdb/internal/replay/replaytest"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/internal/storage/state/statetest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/keyrun"
	"github.com/vinterhall/vinterdb/proof/table"
)

// newGrowingLedger returns a function that adds a little more than 1 MiB of stored bytes, in one batch.
func newGrowingLedger(t *testing.T, options replaytest.Options) (_ *replaytest.Ledger, addMiB func()) {
	ledger := replaytest.New(t, options)
	schema := ledger.CreateTable(1, newSchema("documents", table.Column{Name: "content", Type: blobType}))
	return ledger, func() {
		ledger.CommitWrites(1, schema, replaytest.NewInsert(schema, table.NewInt(int64(ledger.Store.Height())), table.NewBytes(make([]byte, 1<<19))))
	}
}

func listBoundaryHeights(t *testing.T, ledger *replaytest.Ledger) (heights []proof.Height) {
	for number := range ledger.Store.Snapshot().VersionCount(catalog.BasesID) {
		boundary, isFound, err := catalog.ReadBoundary(ledger.Store.Snapshot().GetData, number)
		require.NoError(t, err)
		require.True(t, isFound)
		heights = append(heights, boundary.Height)
	}
	return heights
}

func TestBoundariesFollowStoredBytesFromVersion4(t *testing.T) {
	ledger, addMiB := newGrowingLedger(t, replaytest.Options{FormatVersion: 3})
	for range 4 {
		addMiB()
	}
	ledger.ActivateFormat(4)
	limits := proof.DefaultLimits()
	limits.BaseMiB = 3
	ledger.ApplyAction(proof.ConfigAction{SetLimits: &limits})
	require.Empty(t, listBoundaryHeights(t, ledger))
	first := ledger.Store.Height() + 1
	for range 8 {
		addMiB()
		ledger.Restart()
	}
	require.Equal(t, []proof.Height{first, first + 3, first + 6}, listBoundaryHeights(t, ledger))
	requireReproducible(t, ledger, 1)
}

func TestRunTakesEffectWithAQuorumOfEqualReports(t *testing.T) {
	ledger, addMiB := newGrowingLedger(t, replaytest.Options{EditLimits: func(limits *proof.Limits) { limits.BaseMiB = 1 }})
	for range 12 {
		addMiB()
	}
	heights := listBoundaryHeights(t, ledger)
	newRun := func(first, last uint64, root byte) keyrun.BaseRun {
		return keyrun.BaseRun{Span: keyrun.Span{FirstBase: first, LastBase: last}, LastHeight: heights[min(last, 11)], SectionRoot: proof.Hash{root}}
	}
	report := func(party proof.PartyID, run keyrun.BaseRun) proof.Outcome {
		return ledger.RunCommands(party, txbody.ReportRun{Run: run})
	}
	requireMissing := func(expected uint64, outcome proof.Outcome) {
		t.Helper()
		require.Equal(t, proof.Outcome{Code: proof.OutcomeCommitted, AffectedRows: expected}, outcome)
	}
	otherHeight := newRun(0, 0, 1)
	otherHeight.LastHeight++
	for _, invalid := range []keyrun.BaseRun{newRun(0, 1, 1), newRun(5, 2, 1), newRun(1<<63, 1<<63, 1), otherHeight} {
		requireAbort(t, proof.OutcomeInvalidValue, "span of a base run", report(1, invalid))
	}
	requireAbort(t, proof.OutcomeConflict, "span of a base run", report(1, newRun(1, 1, 1)))

	requireMissing(1, report(1, newRun(0, 0, 2)))
	requireMissing(1, report(1, newRun(0, 0, 2)))
	requireMissing(1, report(1, newRun(0, 0, 1)))
	requireMissing(1, report(2, newRun(0, 0, 2)))
	requireMissing(0, report(3, newRun(0, 0, 1)))
	requireAbort(t, proof.OutcomeConflict, "span of a base run", report(2, newRun(0, 0, 2)))
	for base := uint64(1); base <= 11; base++ {
		if base <= 10 {
			requireAbort(t, proof.OutcomeConflict, "span of a base run", report(1, newRun(0, 10, 1)))
		} else {
			requireMissing(1, report(1, newRun(0, 10, 1)))
		}
		requireMissing(1, report(1, newRun(base, base, 1)))
		requireMissing(0, report(2, newRun(base, base, 1)))
	}
	requireMissing(0, report(3, newRun(0, 10, 1)))
	actual, err := catalog.ReadRuns(ledger.Store.Snapshot().GetData)
	require.NoError(t, err)
	require.Equal(t, []keyrun.BaseRun{newRun(0, 10, 1), newRun(11, 11, 1)}, actual)
	reports, err := catalog.ReadRunReports(ledger.Store.Snapshot().GetData, 1)
	require.NoError(t, err)
	require.Len(t, reports, 2, "a report removes the party's obsolete ones")
	requireReproducible(t, ledger, 1)
}

// Failed jobs, rewrites and dropped indexes leave different local entries after replay and after a snapshot transfer.
func TestReplayAndTransferBuildEqualBaseRuns(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount {
		newOptions := func() state.Options {
			disk := vfs.NewMem()
			return state.Options{Directory: "state", FS: disk, Archive: statetest.OpenArchive(t, disk, ""), BaseRunRole: state.BuildsBaseRuns}
		}
		options, random := newOptions(), rand.New(rand.NewPCG(seed, 5))
		options.SyncBytes = 4 << 10
		ledger := replaytest.New(t, replaytest.Options{State: options, EditLimits: func(limits *proof.Limits) { limits.SchemaStepRows, limits.BaseMiB = 3, 1 }})
		for range 300 {
			generator := bodyGenerator{random, ledger.Store.Snapshot()}
			transactions := make([]proof.Transaction, random.IntN(40))
			for i := range transactions {
				transactions[i] = proof.Transaction{Party: 1, Body: generator.generateBody()}
			}
			if random.IntN(20) == 0 {
				transactions = append(transactions, proof.Transaction{Party: 1, Body: make([]byte, 1<<20)})
				statetest.BuildBaseRuns(t, ledger.Store)
			}
			ledger.Now = ledger.Now.Add(chooseOne(generator, 0, replay.MaxStepInterval))
			ledger.AppendBatch(ledger.SignSubmission(ledger.GetReplica(1), transactions...))
		}
		statetest.BuildBaseRuns(t, ledger.Store)
		requireConsistent(t, ledger.Store.Snapshot())
		imported := statetest.OpenWithOptions(t, newOptions())
		statetest.ImportHeights(t, imported, ledger.Store, ledger.Store.Height())
		statetest.BuildBaseRuns(t, imported)
		require.Greater(t, len(imported.BaseRuns().ListBuilt()), 12)
		require.ElementsMatch(t, ledger.Store.BaseRuns().ListBuilt(), imported.BaseRuns().ListBuilt(), "seed=%d", seed)
		replayBatches(t, ledger, statetest.OpenWithOptions(t, newOptions()), 4, len(ledger.Batches)) // Without base runs, the results are the same.
	}
}
