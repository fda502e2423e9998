package payload_test

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/base/durable/crashfs"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/internal/storage/ledger/ledgertest"
	"github.com/vinterhall/vinterdb/internal/storage/payload"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

// testNode has a ledger that survives every crash, and a store. Every fifth position aborts.
type testNode struct {
	*payload.Store
	t       testing.TB
	random  *rand.Rand
	disk    *crashfs.FS
	options payload.Options
	// batches has the contents of the ledger's batches.
	batches []*proof.Batch
}

func newTestNode(t testing.TB, seed uint64, isLogNode bool) *testNode {
	node := &testNode{t: t, random: rand.New(rand.NewPCG(seed, 1)), disk: crashfs.New()}
	sealed, err := archive.New(archive.Options{FS: vfs.NewMem(), Directory: "/archive"})
	require.NoError(t, err)
	node.options = payload.Options{
		FS: node.disk, Directory: "/payloads", Ledger: ledgertest.OpenStore(t, prooftest.NewGenesis(3, 1, 3)), Archive: sealed,
		MaxSegmentBytes: 4 << 10, IsLogNode: isLogNode, AbandonedDirectory: "/branches",
		IsErasable: func(payload.Reference) bool { return true },
	}
	if !isLogNode {
		node.options.MaxOpenBytes = 64 << 10
	}
	node.openStore()
	t.Cleanup(func() { require.NoError(t, node.Close()) })
	return node
}

func (node *testNode) getLedger() *ledger.Store { return node.options.Ledger }

func (node *testNode) openStore() {
	var err error
	node.Store, err = payload.Open(node.options)
	require.NoError(node.t, err)
}

func (node *testNode) restart(whileStopped func()) {
	require.NoError(node.t, node.Close())
	whileStopped()
	node.openStore()
}

func (node *testNode) crash() {
	survivor := node.disk.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: node.random.IntN(101), RNG: node.random})
	node.restart(func() { node.disk, node.options.FS = survivor, survivor })
}

func (node *testNode) buildBatch() *proof.Batch {
	contentLists := make([][][]byte, node.random.IntN(5))
	for index := range contentLists {
		for range node.random.IntN(3) {
			content := fmt.Appendf(nil, "<%x>", node.random.Uint64())
			contentLists[index] = append(contentLists[index], append(content, make([]byte, node.random.IntN(400))...))
		}
	}
	return ledgertest.BuildBatchWithPayloads(node.getLedger(), contentLists...)
}

func removeContents(t testing.TB, batch *proof.Batch) *proof.Batch {
	bare, err := proof.DecodeBatch(batch.Encoded)
	require.NoError(t, err)
	return bare
}

// commitBatches passes a quarter of the batches to the store without their contents.
func (node *testNode) commitBatches(count int) {
	for range count {
		batch := node.buildBatch()
		node.batches = append(node.batches, batch)
		require.NoError(node.t, node.getLedger().AppendCommitted([]*proof.Batch{removeContents(node.t, batch)}, nil))
		if node.random.IntN(4) == 0 {
			batch = removeContents(node.t, batch)
		}
		require.NoError(node.t, node.AppendBatch(batch))
	}
	require.NoError(node.t, node.getLedger().Sync())
}

func isAborted(position proof.Position) bool { return position%5 == 0 }

func (node *testNode) readOutcomes(height proof.Height) (outcomes []proof.Outcome, _ error) {
	header := &node.batches[height-1].Header
	for position := header.FirstPosition; position < header.NextPosition(); position++ {
		code := proof.OutcomeCommitted
		if isAborted(position) {
			code = proof.OutcomeConflict
		}
		outcomes = append(outcomes, proof.Outcome{Code: code})
	}
	return outcomes, nil
}

func listPayloads(batches ...*proof.Batch) (payloads []payload.Payload) {
	for _, batch := range batches {
		record, _ := payload.NewRecord(batch)
		payloads = append(payloads, record.Payloads...)
	}
	return payloads
}

// settle does what a party node does in the background, until the store is complete.
func (node *testNode) settle() {
	for isDone := false; !isDone; {
		for node.Height() < node.getLedger().Height() && node.HasRoom() {
			require.NoError(node.t, node.AppendBatch(removeContents(node.t, node.batches[node.Height()])))
		}
		require.NoError(node.t, node.DiscardAborted(node.Height(), node.readOutcomes))
		for missing := node.ListMissing(payload.Reference{}, node.Height(), 3); len(missing) > 0; missing = node.ListMissing(missing[len(missing)-1].Reference, node.Height(), 3) {
			for _, absent := range missing {
				require.False(node.t, node.IsComplete(absent.Height))
				fetched := slices.DeleteFunc(listPayloads(node.batches[absent.Height-1]), func(slot payload.Payload) bool { return slot.Reference != absent.Reference })
				require.NoError(node.t, node.WriteSlots(fetched))
			}
		}
		require.NoError(node.t, node.SaveProgress())
		isDone = node.Height() == node.getLedger().Height()
	}
	require.Zero(node.t, node.CountMissing())
}

func (node *testNode) listFiles(directory, suffix string) (paths []string) {
	names, err := node.disk.List(directory)
	require.NoError(node.t, err)
	slices.Sort(names)
	for _, name := range names {
		if strings.HasSuffix(name, suffix) {
			paths = append(paths, directory+"/"+name)
		}
	}
	return paths
}

func (node *testNode) readFiles(directory string) (content []byte) {
	for _, path := range node.listFiles(directory, "") {
		file, err := durable.ReadFile(node.disk, path)
		require.NoError(node.t, err)
		content = append(content, file...)
	}
	return content
}

func (node *testNode) requireComplete() {
	files := node.readFiles("/payloads")
	for _, expected := range listPayloads(node.batches...) {
		actual, state := node.Read(expected.Reference, []byte("prefix"))
		if isAborted(expected.Position) {
			require.Equal(node.t, payload.StateDiscarded, state)
			require.False(node.t, bytes.Contains(files, bytes.TrimRight(expected.Content, "\x00")), "%s is still on the disk", expected.Reference)
		} else {
			require.Equal(node.t, payload.StatePresent, state, expected.Reference)
			require.Equal(node.t, "prefix"+string(expected.Content), string(actual))
			actual, _ = node.ReadInSequence(expected.Reference, []byte("prefix"))
			require.Equal(node.t, "prefix"+string(expected.Content), string(actual))
		}
	}
	var records []payload.Record
	for height, isLast := proof.Height(1), false; !isLast; {
		span, spanRecords, err := node.ReadSpan(node.t.Context(), height)
		require.NoError(node.t, err)
		records, height, isLast = append(records, spanRecords...), span.LastHeight+1, span.IsLast()
	}
	require.Equal(node.t, node.buildRecords(payload.Span{FirstHeight: 1, LastHeight: node.Height()}), records)
}

func (node *testNode) buildRecords(span payload.Span) (records []payload.Record) {
	for _, batch := range node.batches[span.FirstHeight-1 : span.LastHeight] {
		if record, hasPayloads := payload.NewRecord(batch); hasPayloads {
			outcomes, _ := node.readOutcomes(record.Height)
			record.ApplyOutcomes(outcomes)
			records = append(records, record)
		}
	}
	return records
}

func (node *testNode) rollBack(height proof.Height) {
	node.restart(func() { require.NoError(node.t, node.getLedger().Rewind(height)) })
	node.batches = node.batches[:height]
}

func TestStoreMatchesItsLedgerAfterCrashesAndRollbacks(t *testing.T) {
	for seed := range uint64(40) {
		node := newTestNode(t, seed, false)
		for range 30 {
			switch node.random.IntN(8) {
			case 0, 1:
				node.crash()
			case 2:
				require.NoError(t, node.SaveProgress())
			case 3:
				node.settle()
				node.crash()
				require.True(t, node.IsComplete(node.getLedger().Height()), "seed=%d", seed)
				node.requireComplete()
			case 4:
				require.NoError(t, node.MoveToArchive(t.Context(), 0, int64(node.random.IntN(16<<10)), nil))
			case 5:
				node.rollBack(proof.Height(node.random.IntN(len(node.batches) + 1)))
			default:
				node.commitBatches(node.random.IntN(120))
			}
		}
		node.settle()
		node.requireComplete()
	}
}

func TestPayloadsOfAnAbandonedBranchMoveAside(t *testing.T) {
	node := newTestNode(t, 1, false)
	node.commitBatches(60)
	node.settle()
	require.NoError(t, node.MoveToArchive(t.Context(), 0, 0, nil))
	abandoned := listPayloads(node.batches[20:]...)
	node.rollBack(20)
	require.True(t, node.IsComplete(20))
	node.commitBatches(40)
	node.settle()
	kept, saved := node.readFiles("/payloads"), node.readFiles("/branches")
	for _, slot := range abandoned {
		_, state := node.Read(slot.Reference, nil)
		require.NotEqual(t, payload.StatePresent, state)
		require.False(t, bytes.Contains(kept, slot.Content))
		require.Equal(t, !isAborted(slot.Position), bytes.Contains(saved, slot.Content))
	}
}

func TestSiblingsShareArchivedSegments(t *testing.T) {
	first, second := newTestNode(t, 1, false), newTestNode(t, 2, false)
	first.commitBatches(50)
	second.batches = first.batches
	require.NoError(t, errors.Join(second.getLedger().AppendCommitted(first.batches, nil), second.getLedger().Sync()))
	summaries := make([][]byte, 2)
	for index, node := range []*testNode{first, second} {
		node.settle()
		require.NoError(t, node.MoveToArchive(t.Context(), 0, 0, nil))
		require.Len(t, node.listFiles("/payloads", ".segment"), 1)
		summaries[index] = node.readFiles("/payloads")
	}
	require.Equal(t, summaries[0], summaries[1], "the summaries name the objects")
}

func TestJoiningNodeAdoptsArchivedSegments(t *testing.T) {
	sibling, joining := newTestNode(t, 1, false), newTestNode(t, 2, false)
	sibling.commitBatches(50)
	sibling.settle()
	require.NoError(t, sibling.MoveToArchive(t.Context(), 40, math.MaxInt64, nil))
	joining.batches = sibling.batches
	require.NoError(t, errors.Join(joining.getLedger().AppendCommitted(sibling.batches, nil), joining.getLedger().Sync()))
	require.ErrorIs(t, joining.AdoptSpan(t.Context(), sibling.DescribeArchivedSpan(1, 50), 50), archive.ErrObjectMissing)

	joining.restart(func() { joining.options.Archive = sibling.options.Archive })
	require.ErrorContains(t, joining.AdoptSpan(t.Context(), sibling.DescribeArchivedSpan(25, 50), 50), "does not follow")
	for description := sibling.DescribeArchivedSpan(1, 50); description != nil; description = sibling.DescribeArchivedSpan(joining.Height()+1, 50) {
		require.NoError(t, joining.AdoptSpan(t.Context(), description, 50))
		joining.crash()
	}
	require.Greater(t, joining.Height(), proof.Height(30))
	joining.settle()
	joining.requireComplete()
	require.Equal(t, sibling.readFiles("/payloads"), joining.readFiles("/payloads"))
}

func TestAnyDamageToAFinishedSegmentIsFoundAndRepaired(t *testing.T) {
	node := newTestNode(t, 1, false)
	node.commitBatches(40)
	node.settle()
	for iteration := range 200 {
		summaryPaths := node.listFiles("/payloads", ".summary")
		summaryPath := summaryPaths[node.random.IntN(len(summaryPaths))]
		paths := []string{strings.TrimSuffix(summaryPath, ".summary") + ".segment", summaryPath}
		node.restart(func() {
			if path := paths[iteration%8/7]; iteration%10 > 0 {
				content, err := durable.ReadFile(node.disk, path)
				require.NoError(t, err)
				content[node.random.IntN(len(content))] ^= 0x44
				require.NoError(t, durable.WriteFile(node.disk, path, content))
			} else if summaryPath != summaryPaths[len(summaryPaths)-1] {
				require.NoError(t, errors.Join(node.disk.Remove(paths[0]), node.disk.Remove(paths[1])))
			} else {
				require.NoError(t, node.disk.Remove(paths[0]))
			}
		})
		repairCount := 0
		for height, isLast := proof.Height(1), false; !isLast; {
			span, records, err := node.ReadSpan(t.Context(), height)
			if err != nil || slices.ContainsFunc(records, func(record payload.Record) bool {
				return slices.ContainsFunc(record.Payloads, func(slot payload.Payload) bool { return slot.State == payload.StateDamaged })
			}) {
				require.True(t, err == nil || errors.Is(err, durable.ErrCorrupt), err)
				require.NoError(t, node.ReplaceRecords(span, node.buildRecords(span)))
				repairCount++
			}
			height, isLast = span.LastHeight+1, span.IsLast()
		}
		require.Equal(t, 1, repairCount, "iteration=%d", iteration)
		node.requireComplete()
	}
}

func TestLostOpenSegmentIsAppendedAgain(t *testing.T) {
	node := newTestNode(t, 1, false)
	node.commitBatches(40)
	node.settle()
	node.restart(func() { require.NoError(t, node.disk.Remove(slices.Max(node.listFiles("/payloads", ".segment")))) })
	require.False(t, node.IsComplete(40))
	node.settle()
	node.requireComplete()
}

func TestLogNodeServesSyncedPayloadsUntilItDeletesThem(t *testing.T) {
	node := newTestNode(t, 1, true)
	source := node.getLedger()
	for range 300 {
		if node.random.IntN(4) == 0 {
			height := max(source.CommittedHeight(), source.Height()-min(source.Height(), 3))
			require.NoError(t, errors.Join(source.TruncateAfter(height), node.TruncateAfter(height)))
			node.batches = node.batches[:height]
		}
		batch := node.buildBatch()
		node.batches = append(node.batches, batch)
		require.NoError(t, errors.Join(source.Append(removeContents(t, batch)), node.AppendBatch(batch), source.Sync(), node.Sync()))
		if node.random.IntN(6) == 0 {
			require.NoError(t, errors.Join(source.SetCheckpoint(ledgertest.SignCheckpoint(t, source, source.Height())), node.DiscardAborted(source.Height(), nil), node.SaveProgress()))
		}
		if node.random.IntN(10) == 0 {
			node.crash()
			require.Empty(t, listPayloads(node.batches[node.Height():]...))
			require.NoError(t, node.SkipBatches(node.Height(), source.Height()))
		}
	}
	require.NoError(t, node.DeleteUpTo(100))
	node.restart(func() {})
	for _, batch := range node.batches {
		actual, err := node.ReadEncodedBatch(batch.Header.Height)
		require.NoError(t, err)
		if height := batch.Header.Height; height > 100 {
			require.Equal(t, batch.EncodeWithContents(), actual, "height=%d", height)
		} else if height < 70 {
			require.Equal(t, batch.Encoded, actual)
		}
	}
}

func FuzzRecordsAreCanonical(f *testing.F) {
	node := newTestNode(f, 1, false)
	node.commitBatches(10)
	for _, record := range node.buildRecords(payload.Span{FirstHeight: 1, LastHeight: 10}) {
		f.Add(record.Append(nil))
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		record, size, err := payload.ReadRecord(bytes.NewReader(encoded))
		if err != nil {
			require.True(t, errors.Is(err, durable.ErrCorrupt) || errors.Is(err, io.EOF), err)
		} else if !slices.ContainsFunc(record.Payloads, func(slot payload.Payload) bool { return slot.State == payload.StateDamaged }) {
			require.Equal(t, encoded[:size], record.Append(nil))
		}
	})
}
