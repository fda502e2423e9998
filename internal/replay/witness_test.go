package replay_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/replay"
	"github.com/vinterhall/vinterdb/internal/replay/replaytest"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/internal/storage/state/statetest"
	"github.com/vinterhall/vinterdb/internal/storage/state/witness"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/keyrun"
	"github.com/vinterhall/vinterdb/proof/merkle"
	"github.com/vinterhall/vinterdb/proof/table"
)

// monitoredArchive counts and fails the reads of one node's archive.
type monitoredArchive struct {
	*archive.Archive
	readCount atomic.Int64
	isDown    atomic.Bool
}

func (monitored *monitoredArchive) newOptions(t testing.TB, disk vfs.FS) state.Options {
	monitored.Archive = statetest.OpenArchive(t, errorfs.Wrap(disk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
		if operation.Kind != errorfs.OpFileReadAt || !strings.HasSuffix(operation.Path, ".frames") || strings.Contains(operation.Path, "filters-") { // Filters load in the background.
			return nil
		} else if monitored.readCount.Add(1); monitored.isDown.Load() {
			return errorfs.ErrInjected
		}
		return nil
	})), "file:///bucket")
	return state.Options{Directory: "state", FS: disk, Archive: monitored.Archive, ChunkBytes: 32 << 10, MaxLocalBytes: 16 << 20, BaseRunRole: state.BuildsBaseRuns}
}

// witnessLedger is an origin whose old rows and index entries are only in its archive.
type witnessLedger struct {
	*coldLedger
	t       *testing.T
	archive monitoredArchive
}

func newWitnessLedger(t *testing.T) *witnessLedger {
	ledger := &witnessLedger{t: t}
	ledger.coldLedger = newColdLedgerWithOptions(t, 16_000, strings.Repeat("x", 100), func(disk vfs.FS) state.Options { return ledger.archive.newOptions(t, disk) })
	for id := int64(-1); id > -2100; id -= 700 { // These replace the conflict window, whose predecessors a start reads.
		var writes []txbody.Write
		for offset := range int64(700) {
			writes = append(writes, insertItem(ledger.copies, id-offset, 0, ""))
		}
		ledger.CommitWrites(1, ledger.copies, writes...)
	}
	statetest.BuildBaseRuns(t, ledger.Store)
	require.Greater(t, len(ledger.Store.BaseRuns().ListActive()), 3)
	ledger.offloadAll()
	require.NoError(t, ledger.Store.Evict(ledger.Store.Height(), true))
	ledger.restartNodes()
	return ledger
}

func (ledger *witnessLedger) offloadAll() {
	t := ledger.t
	require.NoError(t, ledger.Store.Sync())
	for isDone := false; !isDone; {
		var err error
		isDone, err = ledger.Store.Offload(t.Context(), state.OffloadOptions{IsUrgent: true})
		require.NoError(t, err)
	}
}

// restartNodes empties the origin's caches, and lets replayElsewhere start from the current state.
func (ledger *witnessLedger) restartNodes() {
	ledger.Restart()
	ledger.archive.ClearCache()
	ledger.saveState(ledger.t)
}

func (ledger *witnessLedger) buildWitness(transaction *proof.Transaction) []byte {
	content, err := ledger.BuildWitness(transaction, witness.MaxBytes)
	require.NoError(ledger.t, err)
	return content
}

func attachWitness(transaction *proof.Transaction, content []byte) {
	if len(content) > 0 {
		transaction.Attachments = []proof.Attachment{proof.NewAttachment(proof.AttachmentWitness, content)}
	}
}

// replayElsewhere replays the batches since restartNodes on a copy of the state. It counts the reads of the archive after
// warmUpCount batches, in which a node finds each table's largest key.
func (ledger *witnessLedger) replayElsewhere(hasWitnesses bool, warmUpCount proof.Height) (_ *state.Store, readCount int64) {
	t, monitored := ledger.t, new(monitoredArchive)
	store := statetest.OpenWithOptions(t, monitored.newOptions(t, ledger.savedDisk.CrashClone(vfs.CrashCloneCfg{})))
	replayer, err := replay.New(store, ledger.Genesis, replay.Options{})
	require.NoError(t, err)
	for _, lastHeight := range []proof.Height{store.Height() + warmUpCount, ledger.Store.Height()} {
		monitored.ClearCache()
		monitored.readCount.Store(0)
		source := newBatchSource(ledger.Ledger, lastHeight)
		require.NoError(t, replayer.Run(t.Context(), func(ctx context.Context, height proof.Height) (*proof.Batch, *proof.Membership, error) {
			batch, membership, err := source(ctx, height)
			if batch != nil && hasWitnesses {
				batch = ledger.Batches[height-1]
			}
			return batch, membership, err
		}, func(*proof.Batch, *replay.Result) error { return nil }))
	}
	readCount = monitored.readCount.Load()
	expected, err := ledger.Store.ReadResultLeaf(ledger.Store.Height())
	require.NoError(t, err)
	actual, err := store.ReadResultLeaf(store.Height())
	require.NoError(t, err)
	require.Equal(t, expected, actual)
	return store, readCount
}

func TestWitnessesReplaceEveryReadOfTheArchive(t *testing.T) {
	t.Parallel()
	ledger := newWitnessLedger(t)
	for _, statement := range coldStatements {
		for _, writesPerTransaction := range []int{1, 100} {
			name, byteCount := fmt.Sprintf("%s, writesPerTransaction=%d", statement.name, writesPerTransaction), 0
			edit := func(transaction *proof.Transaction) {
				content := ledger.buildWitness(transaction)
				attachWitness(transaction, content)
				byteCount += len(content)
			}
			ledger.commitEditedStatements(statement, 1, 1, 1, edit)
			ledger.commitEditedStatements(statement, 100, writesPerTransaction, 8, edit)
			_, controlCount := ledger.replayElsewhere(false, 1)
			_, readCount := ledger.replayElsewhere(true, 1)
			t.Logf("%s: %d B per write, and %d reads without witnesses", name, byteCount/100, controlCount)
			require.Greater(t, controlCount, int64(10), name)
			require.Zero(t, readCount, name)
			ledger.restartNodes()
		}
	}
}

func TestWitnessesCoverOldAndAbsentIdempotencyKeys(t *testing.T) {
	t.Parallel()
	ledger := newWitnessLedger(t)
	newTransaction := func(number int) proof.Transaction {
		transaction := replaytest.NewTransaction(2, ledger.NewBody(ledger.copies, insertItem(ledger.copies, int64(1+number), 0, strings.Repeat("x", 200))))
		transaction.IdempotencyKey = fmt.Append(nil, "key-", number*7919%10_000)
		return transaction
	}
	for first := 0; first < 6000; first += 100 {
		var transactions []proof.Transaction
		for number := first; number < first+100; number++ {
			transactions = append(transactions, newTransaction(number))
		}
		ledger.AppendBatch(ledger.SignSubmission(ledger.GetReplica(2), transactions...))
	}
	statetest.BuildBaseRuns(t, ledger.Store)
	ledger.restartNodes()
	for number := 9999; number >= 0; number -= 170 {
		transaction := newTransaction(number)
		attachWitness(&transaction, ledger.buildWitness(&transaction))
		require.Equal(t, number < 6000, ledger.CommitTransaction(transaction).Outcome.Code == proof.OutcomeDuplicateRequest)
	}
	_, controlCount := ledger.replayElsewhere(false, 1)
	_, readCount := ledger.replayElsewhere(true, 1)
	require.Positive(t, controlCount)
	require.Zero(t, readCount)
}

func TestOriginOmitsSharedEntriesKeepsItsLimitAndFailsDuringAnOutage(t *testing.T) {
	t.Parallel()
	ledger := newWitnessLedger(t)
	newTransaction := func(parentIDs ...int64) *proof.Transaction {
		var writes []txbody.Write
		for _, id := range parentIDs {
			writes = append(writes, ledger.newItemWrite(ledger.child, txbody.Insert, id))
		}
		return new(replaytest.NewTransaction(2, ledger.NewBody(ledger.child, writes...)))
	}
	first := newTransaction(100)
	attachWitness(first, ledger.buildWitness(first))
	require.Len(t, first.Attachments, 1)
	result := ledger.AppendBatch(ledger.SignSubmission(ledger.GetReplica(2), *first))
	ledger.RequireCommitted(result.Outcomes[0])
	require.EqualValues(t, 2, result.PrefetchWaits[0].Party)
	require.Positive(t, result.PrefetchWaits[0].Duration)

	truncated, err := ledger.BuildWitness(newTransaction(ledger.ids[:100]...), 2000)
	require.NoError(t, err)
	entries, err := witness.Decode(truncated)
	require.NoError(t, err)
	require.NotEmpty(t, entries)
	require.LessOrEqual(t, len(truncated), 2000)

	ledger.archive.ClearCache()
	ledger.archive.isDown.Store(true)
	require.Empty(t, ledger.buildWitness(newTransaction(100)))
	_, err = ledger.BuildWitness(newTransaction(7001), witness.MaxBytes)
	require.ErrorIs(t, err, archive.ErrUnavailable)
}

func TestOriginSuppliesTheOlderHalfOfItsLocalVersions(t *testing.T) {
	t.Parallel()
	const firstID, endID = 100_000, 116_000
	ledger := newWitnessLedger(t)
	for first := int64(firstID); first < endID; first += 2000 {
		var writes []txbody.Write
		for id := first; id < first+2000; id++ {
			writes = append(writes, insertItem(ledger.parent, id, id, ""))
		}
		ledger.CommitWrites(1, ledger.parent, writes...)
	}
	ledger.offloadAll()
	for id, expected := range map[int64]uint64{firstID + 1000: 1, endID - 3000: 0} {
		transaction := replaytest.NewTransaction(2, ledger.NewBody(ledger.parent, updateItem(ledger.parent, id, id, "updated")))
		attachWitness(&transaction, ledger.buildWitness(&transaction))
		before := ledger.Store.GetWitnessCounts()
		ledger.RequireCommitted(ledger.CommitTransaction(transaction).Outcome)
		after := ledger.Store.GetWitnessCounts()
		require.Equal(t, expected, after.AcceptedEntries-before.AcceptedEntries, "id=%d", id)
		require.GreaterOrEqual(t, after.Bytes-before.Bytes, expected*10*merkle.HashSize, "id=%d", id)
	}
}

// A false ordinal verifies, because no tree covers it. So the base runs are compared too.
func TestFalseWitnessesChangeNoResultAndNoBaseRun(t *testing.T) {
	t.Parallel()
	ledger, random := newWitnessLedger(t), rand.New(rand.NewPCG(3, 4))
	falsifications := []func(entry *witness.Entry){
		func(entry *witness.Entry) { entry.Content[0] = byte(random.IntN(16)) },
		func(entry *witness.Entry) { entry.Content[random.IntN(len(entry.Content))] ^= 1 << random.IntN(8) },
		func(entry *witness.Entry) { entry.Index += 1 << random.IntN(64) },
		func(entry *witness.Entry) { entry.Section.Table += table.ID(random.IntN(3)) - 1 },
		func(entry *witness.Entry) { entry.Span.LastBase += uint64(random.IntN(2)) },
		func(entry *witness.Entry) { entry.Section.Kind = keyrun.SectionKind(random.IntN(4)) },
		func(entry *witness.Entry) { entry.Path = entry.Path[:random.IntN(len(entry.Path)+1)] },
		func(entry *witness.Entry) { entry.Content = nil },
		func(entry *witness.Entry) { entry.Kind = witness.Kind(random.IntN(4)) },
	}
	for _, statement := range coldStatements {
		ledger.commitEditedStatements(statement, 200, 1, 20, func(transaction *proof.Transaction) {
			entries, err := witness.Decode(ledger.buildWitness(transaction))
			require.NoError(t, err)
			var content []byte
			for _, entry := range entries {
				if len(entry.Content) > 0 && random.IntN(3) > 0 {
					falsifications[max(0, random.IntN(2*len(falsifications))-len(falsifications))](&entry)
				}
				content = entry.Append(content)
			}
			attachWitness(transaction, content)
		})
	}
	ledger.CommitTransaction(proof.Transaction{Party: 1, Body: make([]byte, 1<<20)}) // This ends the base.
	require.Greater(t, ledger.Store.GetWitnessCounts().IgnoredEntries, uint64(100))
	control, _ := ledger.replayElsewhere(false, 0)
	runCount := len(control.BaseRuns().ListBuilt())
	statetest.BuildBaseRuns(t, control)
	statetest.BuildBaseRuns(t, ledger.Store)
	require.Greater(t, len(control.BaseRuns().ListBuilt()), runCount)
	require.ElementsMatch(t, control.BaseRuns().ListBuilt(), ledger.Store.BaseRuns().ListBuilt())
}

func TestSupersededWitnessesChangeNoResult(t *testing.T) {
	t.Parallel()
	const rowCount, maxTableID = 20, 100
	ledger, random := newWitnessLedger(t), rand.New(rand.NewPCG(5, 6))
	var superseded []byte
	// Each step repeats the earlier witnesses, and the last one exceeds witness.MaxBytes.
	for step, kind := range []txbody.WriteKind{txbody.Update, txbody.DeferredDelete, txbody.DeferredDelete, txbody.Insert, txbody.Insert, txbody.Update, txbody.Update} {
		var writes []txbody.Write
		for id := int64(1); id < 2*rowCount; id += 2 { // These have no children.
			writes = append(writes, map[txbody.WriteKind]txbody.Write{
				txbody.Update:         updateItem(ledger.parent, id, ledger.getCode(id), fmt.Sprint("step", step)),
				txbody.DeferredDelete: {Kind: kind, Key: encodeID(id)},
				txbody.Insert:         insertItem(ledger.parent, id, ledger.getCode(id), ""),
			}[kind])
		}
		transaction := replaytest.NewTransaction(2, ledger.NewBody(ledger.parent, writes...))
		superseded = append(superseded, ledger.buildWitness(&transaction)...)
		content, snapshot := slices.Clone(superseded), ledger.Store.Snapshot()
		for id := range table.ID(maxTableID) {
			for _, distance := range random.Perm(4 * rowCount) { // These include tombstones, and indexes beyond each table.
				content = (&witness.Entry{ID: witness.NewVersionID(id, snapshot.VersionCount(id)+1-uint64(distance))}).Append(content)
			}
		}
		if step == 6 {
			content = append(content, make([]byte, witness.MaxBytes)...)
		}
		attachWitness(&transaction, content)
		before := ledger.Store.GetWitnessCounts()
		outcome := ledger.CommitTransaction(transaction).Outcome
		require.Equal(t, step == 4, outcome.Code == proof.OutcomeDuplicateKey, "step=%d: %+v", step, outcome)
		require.Equal(t, step < 6, ledger.Store.GetWitnessCounts().AcceptedEntries > before.AcceptedEntries, "step=%d", step)
		ledger.CommitTransaction(proof.Transaction{Party: 1, Body: make([]byte, 1<<20)}) // This ends the base.
		statetest.BuildBaseRuns(t, ledger.Store)
		require.NoError(t, ledger.Store.Sync()) // The second sync point drops the index buffer with these rows.
	}
	ledger.replayElsewhere(false, 0)
}

// The generator makes malformed bodies, schema changes and jobs too.
func TestArbitraryBodiesReplayAlikeWithAndWithoutWitnesses(t *testing.T) {
	t.Parallel()
	for seed := range *seedCount {
		random := rand.New(rand.NewPCG(seed, 6))
		ledger := replaytest.New(t, replaytest.Options{
			State: new(monitoredArchive).newOptions(t, vfs.NewMem()), EditLimits: func(limits *proof.Limits) { limits.SchemaStepRows, limits.BaseMiB = 3, 1 },
		})
		for range 200 {
			generator := bodyGenerator{random, ledger.Store.Snapshot()}
			transactions := make([]proof.Transaction, random.IntN(40))
			for index := range transactions {
				transactions[index] = proof.Transaction{Party: 1, Body: generator.generateBody()}
				content, err := ledger.BuildWitness(&transactions[index], witness.MaxBytes)
				require.NoError(t, err, "seed=%d", seed)
				attachWitness(&transactions[index], content)
			}
			if random.IntN(10) == 0 {
				transactions = append(transactions, proof.Transaction{Party: 1, Body: make([]byte, 1<<20)})
				statetest.BuildBaseRuns(t, ledger.Store)
			}
			ledger.Now = ledger.Now.Add(chooseOne(generator, 0, replay.MaxStepInterval))
			ledger.AppendBatch(ledger.SignSubmission(ledger.GetReplica(1), transactions...))
		}
		requireConsistent(t, ledger.Store.Snapshot())
		require.Positive(t, ledger.Store.GetWitnessCounts().AcceptedEntries, "seed=%d", seed)
		replayBatches(t, ledger, statetest.OpenWithOptions(t, state.Options{Directory: "state", FS: vfs.NewMem()}), 4, len(ledger.Batches))
	}
}
