package keyindex

import (
	"context"
	"errors"
	"iter"
	"math/rand/v2"
	"slices"
	"strings"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/base/durable/crashfs"
	"github.com/vinterhall/vinterdb/internal/replay/replaytest"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/format"
	"github.com/vinterhall/vinterdb/proof/keyrun"
	"github.com/vinterhall/vinterdb/proof/table"
)

const lastTestHeight = 200

// fixture is a ledger in which each height is one interval and each height from 3 inserts one row.
type fixture struct {
	t      *testing.T
	store  *state.Store
	ledger *replaytest.Ledger
	roots  [lastTestHeight + 1]proof.Hash // By height, from an index with default options.
}

func newFixture(t *testing.T) *fixture {
	ledger := replaytest.New(t, replaytest.Options{})
	schema := &table.Schema{Database: "trade", Name: "events"}
	schema.PrimaryKey = []table.ColumnID{schema.AddColumn(table.Column{Name: "id", Type: table.Type{Kind: table.TypeBigInt}})}
	schema.AddIndex(table.Index{Name: "by_id", Columns: schema.PrimaryKey})
	schema = ledger.CreateTable(1, schema)
	for height := int64(3); height <= lastTestHeight; height++ {
		ledger.CommitWrites(1, schema, replaytest.NewInsert(schema, table.NewInt(height*7919%1009)))
	}
	created := &fixture{ledger: ledger, t: t, store: ledger.Store}
	index, err := Open(Options{FS: vfs.NewMem(), Directory: "index", Store: ledger.Store})
	require.NoError(t, err)
	for height := proof.Height(1); height <= lastTestHeight; height++ {
		created.roots[height], err = index.Advance(t.Context(), height, format.Rules{})
		require.NoError(t, err)
	}
	require.NoError(t, index.Close())
	return created
}

// openIndex keeps level 0 in memory and the other levels in files.
func (fixture *fixture) openIndex(fileSystem vfs.FS) *Index {
	index, err := Open(Options{FS: fileSystem, Directory: "index", Store: fixture.store, InlineRunBytes: 100})
	require.NoError(fixture.t, err)
	return index
}

func (fixture *fixture) reachQuorum(index *Index, height proof.Height) {
	index.SetQuorumStatement(proof.QuorumStatement{Statement: proof.Statement{LastHeight: height, KeyIndexRoot: fixture.roots[height]}})
}

// advanceIndex compares every root, and signs each interval with a quorum up to quorumHeight.
func (fixture *fixture) advanceIndex(index *Index, lastHeight, quorumHeight proof.Height) error {
	for height := index.Height() + 1; height <= lastHeight; height++ {
		actual, err := index.Advance(fixture.t.Context(), height, format.Rules{})
		if err != nil {
			return err
		}
		require.Equal(fixture.t, fixture.roots[height], actual, "height=%d", height)
		index.SetSignedHeight(height)
		fixture.reachQuorum(index, min(height, quorumHeight))
	}
	return nil
}

func verifyAllKeys(anchor *Anchor) error {
	height := anchor.Statement.LastHeight
	selection := keyrun.Range{SectionID: testSection, Upper: []byte{0xff}, Height: height}
	rangeProof, err := anchor.ProveRange(context.Background(), selection, 1<<20)
	if err != nil {
		return err
	}
	candidates, err := rangeProof.Verify(anchor.Statement.KeyIndexRoot, selection)
	if expected := max(int(height)-2, 0); err == nil && len(candidates.Keys) != expected {
		return proof.NewInvalidError("expected %d keys, actual %d", expected, len(candidates.Keys))
	}
	return err
}

func (fixture *fixture) requireAnchor(index *Index, expectedHeight proof.Height) {
	anchor, found := index.AcquireAnchor()
	require.True(fixture.t, found)
	defer anchor.Release()
	require.Equal(fixture.t, expectedHeight, anchor.Statement.LastHeight)
	require.NoError(fixture.t, verifyAllKeys(anchor))
}

// requireRecovery advances to the end and checks that only the files of the final manifest remain.
func (fixture *fixture) requireRecovery(index *Index) {
	require.NoError(fixture.t, fixture.advanceIndex(index, lastTestHeight, lastTestHeight))
	fixture.requireAnchor(index, lastTestHeight)
	require.NoError(fixture.t, index.Close())
	before := fixture.listRunFiles(index.storage.FS)
	final, err := index.storage.loadManifest()
	require.NoError(fixture.t, err)
	require.EqualValues(fixture.t, lastTestHeight, final.height)
	require.NoError(fixture.t, index.storage.removeOrphans(final))
	require.Equal(fixture.t, fixture.listRunFiles(index.storage.FS), before)
}

func (fixture *fixture) listRunFiles(fileSystem vfs.FS) []string {
	names, err := fileSystem.List("index")
	require.NoError(fixture.t, err)
	slices.Sort(names)
	return slices.DeleteFunc(names, func(name string) bool { return !strings.HasSuffix(name, runFileSuffix) })
}

// Verifiers of different releases must sign equal roots, so neither expected value may ever change.
func TestScheduleAndRootAreFrozen(t *testing.T) {
	fixture := newFixture(t)
	index := fixture.openIndex(vfs.NewMem())
	require.NoError(t, fixture.advanceIndex(index, lastTestHeight, 0))
	current, _ := index.getCurrent()
	var actual []proof.Height
	for _, run := range current.listRuns() {
		actual = append(actual, run.LastHeight)
	}
	require.Equal(t, []proof.Height{64, 128, 136, 144, 152, 160, 168, 176, 184, 192, 193, 194, 195, 196, 197, 198, 199, 200}, actual)
	require.Equal(t, "120881a7126a4623c0aedd57a1ead92e72cf0451bf09626a6e60d8773e77ab8a", fixture.roots[lastTestHeight].String())
	require.NoError(t, index.Close())
}

func TestPowerLossKeepsRootsAndBoundsRecovery(t *testing.T) {
	fixture, fileSystem, random := newFixture(t), crashfs.New(), rand.New(rand.NewPCG(1, 0))
	index := fixture.openIndex(fileSystem)
	for height := proof.Height(1); height < lastTestHeight; height += 4 {
		require.NoError(t, fixture.advanceIndex(index, height, height))
		recovered := fixture.openIndex(fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50 * random.IntN(2), RNG: random}))
		require.LessOrEqual(t, recovered.Height(), height)
		require.Less(t, height-recovered.Height(), proof.Height(2*manifestPeriod))
		fixture.requireRecovery(recovered)
		require.NoError(t, index.waitForManifest())
	}
	fixture.requireRecovery(index)
}

func TestRestartKeepsUnsignedIntervalsAndQuorumProvable(t *testing.T) {
	fixture, fileSystem := newFixture(t), vfs.NewMem()
	index := fixture.openIndex(fileSystem)
	require.NoError(t, fixture.advanceIndex(index, 100, 90))
	require.NoError(t, index.Close())
	index = fixture.openIndex(fileSystem)
	fixture.reachQuorum(index, 90)
	fixture.requireAnchor(index, 90)

	// The other verifiers are ahead, and this one has not stored its own signatures.
	index.SetSignedHeight(100)
	fixture.reachQuorum(index, 150)
	for height := proof.Height(91); height <= 150; height++ {
		_, err := index.Advance(t.Context(), height, format.Rules{})
		require.NoError(t, err)
	}
	fixture.requireAnchor(index, 150)
	require.NoError(t, index.Close())
	index = fixture.openIndex(fileSystem)
	require.Equal(t, proof.Height(100), index.Height())
	fixture.requireRecovery(index)
}

func TestRestartKeepsQuorumProvableBeyondRecentLayouts(t *testing.T) {
	fixture, fileSystem := newFixture(t), vfs.NewMem()
	index := fixture.openIndex(fileSystem)
	require.NoError(t, fixture.advanceIndex(index, lastTestHeight, 90))
	for range maxRecentLayouts {
		height := fixture.ledger.AppendBatch().Height
		_, err := index.Advance(t.Context(), height, format.Rules{})
		require.NoError(t, err)
		index.SetSignedHeight(height)
	}
	require.NoError(t, index.Close())
	index = fixture.openIndex(fileSystem)
	fixture.reachQuorum(index, 90)
	fixture.requireAnchor(index, 90)
	fixture.requireRecovery(index)
}

func TestEachFailedWriteIsReportedAndRecoverable(t *testing.T) {
	fixture := newFixture(t)
	for failingOperation := int64(1); failingOperation <= 60; failingOperation++ {
		var remaining atomic.Int64
		fileSystem := vfs.NewMem()
		index := fixture.openIndex(errorfs.Wrap(fileSystem, errorfs.InjectorFunc(func(operation errorfs.Op) error {
			kinds := []errorfs.OpKind{errorfs.OpCreate, errorfs.OpRename, errorfs.OpFileWriteAt, errorfs.OpFileSync}
			if slices.Contains(kinds, operation.Kind) && remaining.Add(-1) == 0 {
				return errorfs.ErrInjected
			}
			return nil
		})))
		remaining.Store(failingOperation)
		advanceErr := fixture.advanceIndex(index, lastTestHeight-1, lastTestHeight)
		require.ErrorIs(t, errors.Join(advanceErr, index.Close()), errorfs.ErrInjected, "operation=%d", failingOperation)
		fixture.requireRecovery(fixture.openIndex(fileSystem))
	}
}

func TestDamagedFilesNeverChangeRootsOrProofs(t *testing.T) {
	fixture := newFixture(t)
	prepareDamage := func(damage func(fileSystem vfs.FS, runNames []string)) *Index {
		fileSystem := vfs.NewMem()
		index := fixture.openIndex(fileSystem)
		require.NoError(t, fixture.advanceIndex(index, 30, 30))
		require.NoError(t, index.Close())
		damage(fileSystem, fixture.listRunFiles(fileSystem))
		index = fixture.openIndex(fileSystem)
		fixture.reachQuorum(index, 30)
		return index
	}
	overwriteBytes := func(fileSystem vfs.FS, name string) {
		file, err := fileSystem.OpenReadWrite("index/"+name, vfs.WriteCategoryUnspecified)
		require.NoError(t, err)
		_, err = file.WriteAt([]byte("damage"), 50)
		require.NoError(t, errors.Join(err, file.Close()))
	}
	damageRun := func(fileSystem vfs.FS, names []string) { overwriteBytes(fileSystem, names[0]) }

	index := prepareDamage(damageRun)
	require.ErrorIs(t, fixture.advanceIndex(index, lastTestHeight, lastTestHeight), ErrCorrupt, "a merge must detect the damage")
	require.NoError(t, index.Reset())
	fixture.requireRecovery(index)

	index = prepareDamage(damageRun)
	anchor, _ := index.AcquireAnchor()
	require.ErrorIs(t, verifyAllKeys(anchor), ErrCorrupt)
	anchor.Release()
	require.ErrorIs(t, fixture.advanceIndex(index, 31, 31), ErrCorrupt, "a failed proof must trigger the rebuild")
	require.NoError(t, index.Reset())
	fixture.requireRecovery(index)

	fixture.requireRecovery(prepareDamage(func(fileSystem vfs.FS, _ []string) { overwriteBytes(fileSystem, "manifest") }))
	fixture.requireRecovery(prepareDamage(func(fileSystem vfs.FS, names []string) { require.NoError(t, fileSystem.Remove("index/"+names[0])) }))
}

func TestAnchorsSurviveConcurrentMerges(t *testing.T) {
	fixture := newFixture(t)
	index, err := Open(Options{Directory: t.TempDir(), Store: fixture.store, InlineRunBytes: 1})
	require.NoError(t, err)
	require.NoError(t, fixture.advanceIndex(index, 7, 7))
	held, _ := index.AcquireAnchor()
	var isFinished atomic.Bool
	var group errgroup.Group
	group.Go(func() (err error) {
		for err == nil && !isFinished.Load() {
			anchor, _ := index.AcquireAnchor()
			err = verifyAllKeys(anchor)
			anchor.Release()
		}
		return err
	})
	err = fixture.advanceIndex(index, lastTestHeight, lastTestHeight)
	isFinished.Store(true)
	require.NoError(t, errors.Join(err, group.Wait(), index.Close(), verifyAllKeys(held)))
	held.Release()
}

func TestAdvanceContinuesAfterTheRepairOfAVersion(t *testing.T) {
	fixture, isDamaged := newFixture(t), false
	readVersions := func(id table.ID, begin, end proof.VersionIndex) iter.Seq2[state.Version, error] {
		if isDamaged {
			return func(yield func(state.Version, error) bool) { yield(state.Version{}, state.ErrCorrupt) }
		}
		return fixture.store.ReadVersions(id, begin, end)
	}
	index, err := Open(Options{FS: vfs.NewMem(), Directory: "index", Store: fixture.store, InlineRunBytes: 100, ReadVersions: readVersions})
	require.NoError(t, err)
	for height := proof.Height(3); height < lastTestHeight; height++ {
		require.NoError(t, fixture.advanceIndex(index, height, height))
		isDamaged = true
		require.ErrorIs(t, fixture.advanceIndex(index, height+1, height), state.ErrCorrupt)
		isDamaged = false
	}
	fixture.requireRecovery(index)
}
