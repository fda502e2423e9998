package payload_test

import (
	"bytes"
	"errors"
	"slices"
	"testing"
	"testing/synctest"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/internal/storage/ledger/ledgertest"
	"github.com/vinterhall/vinterdb/internal/storage/payload"
	"github.com/vinterhall/vinterdb/proof"
)

// useArchive returns the function that reads all objects of a new archive, which the nodes share.
func useArchive(t *testing.T, nodes ...*testNode) (readObjects func() []byte) {
	return useArchiveOn(t, vfs.NewMem(), nodes...)
}

func useArchiveOn(t *testing.T, disk vfs.FS, nodes ...*testNode) (readObjects func() []byte) {
	require.NoError(t, disk.MkdirAll("/bucket", 0o700))
	for _, node := range nodes {
		shared, err := archive.New(archive.Options{FS: disk, Directory: "/archive", URL: "file:///bucket"})
		require.NoError(t, err)
		node.restart(func() { node.options.Archive = shared })
	}
	return func() (content []byte) {
		names, err := disk.List("/bucket")
		require.NoError(t, err)
		for _, name := range names {
			object, err := durable.ReadFile(disk, "/bucket/"+name)
			require.NoError(t, err)
			content = append(content, object...)
		}
		return content
	}
}

func listCommitted(batches ...*proof.Batch) []payload.Payload {
	return slices.DeleteFunc(listPayloads(batches...), func(slot payload.Payload) bool { return isAborted(slot.Position) })
}

func (node *testNode) recordErasures(payloads ...payload.Payload) {
	var erasures []payload.Erasure
	for _, slot := range payloads {
		erasures = append(erasures, payload.Erasure{Reference: slot.Reference, Height: node.getLedger().Height()})
	}
	require.NoError(node.t, node.RecordErasures(erasures, payload.ErasureCursor{RequestCount: node.GetErasureCursor().RequestCount + 1}))
}

func (node *testNode) erasePayloads(payloads ...payload.Payload) {
	node.recordErasures(payloads...)
	require.NoError(node.t, node.DeleteErased(node.t.Context()))
}

func hasContent(files []byte, slot payload.Payload) bool {
	return bytes.Contains(files, bytes.TrimRight(slot.Content, "\x00"))
}

func TestExactlyTheErasedPayloadsLeaveAllFilesThroughCrashes(t *testing.T) {
	for seed := range uint64(20) {
		node := newTestNode(t, seed, false)
		readObjects, isErased := useArchive(t, node), map[payload.Reference]bool{}
		for range 30 {
			node.commitBatches(node.random.IntN(8))
			committed := listCommitted(node.batches...)
			for count := node.random.IntN(3); count > 0 && len(committed) > 0; count-- {
				slot := committed[node.random.IntN(len(committed))]
				node.recordErasures(slot)
				isErased[slot.Reference] = true
			}
			switch node.random.IntN(6) {
			case 0:
				node.crash()
			case 1:
				node.settle()
			case 2:
				require.NoError(t, node.MoveToArchive(t.Context(), 0, int64(node.random.IntN(8<<10)), func() bool { return true }))
			case 3:
				require.NoError(t, node.DeleteErased(t.Context()))
				node.crash()
			}
		}
		node.settle()
		require.NoError(t, node.DeleteErased(t.Context()))
		node.crash()
		require.Empty(t, node.ListUndeleted())
		node.settle()
		files := slices.Concat(node.readFiles("/payloads"), readObjects())
		for _, slot := range listCommitted(node.batches...) {
			content, state := node.Read(slot.Reference, nil)
			if isErased[slot.Reference] {
				require.Equal(t, payload.StateErased, state)
				require.False(t, hasContent(files, slot), "seed=%d: %s", seed, slot.Reference)
			} else {
				require.Equal(t, slot.Content, content, "seed=%d: %s", seed, slot.Reference)
			}
		}
	}
}

func newSiblings(t *testing.T) (first, second *testNode, readObjects func() []byte) {
	first, second = newTestNode(t, 1, false), newTestNode(t, 2, false)
	readObjects = useArchive(t, first, second)
	first.commitBatches(50)
	first.settle()
	second.copyLedger(first)
	return first, second, readObjects
}

func (node *testNode) copyLedger(source *testNode) {
	node.batches = slices.Clone(source.batches)
	require.NoError(node.t, errors.Join(node.getLedger().AppendCommitted(source.batches, nil), node.getLedger().Sync()))
	node.settle()
}

func TestErasureReachesTheObjectOfAnAbsentSibling(t *testing.T) {
	absent, remaining, readObjects := newSiblings(t)
	require.NoError(t, absent.MoveToArchive(t.Context(), 0, 0, nil))
	committed := listCommitted(absent.batches...)
	require.True(t, hasContent(readObjects(), committed[0]))
	remaining.erasePayloads(committed[0])
	require.False(t, hasContent(readObjects(), committed[0]))
	content, _ := absent.Read(committed[1].Reference, nil)
	require.Equal(t, committed[1].Content, content)
}

// A sibling that repairs the effect of a race can be overwritten by this node, and has then finished with that request.
func TestRewriteOfAnObjectKeepsNoPayloadThatARaceHasPutBack(t *testing.T) {
	node, bucket := newTestNode(t, 1, false), vfs.NewMem()
	readObjects := useArchiveOn(t, bucket, node)
	node.commitBatches(50)
	node.settle()
	require.NoError(t, node.MoveToArchive(t.Context(), 0, 0, nil))
	names, err := bucket.List("/bucket")
	require.NoError(t, err)
	path, committed := "/bucket/"+slices.Min(names), listCommitted(node.batches...)
	original, err := durable.ReadFile(bucket, path)
	require.NoError(t, err)
	require.True(t, hasContent(original, committed[0]) && hasContent(original, committed[1]))

	node.erasePayloads(committed[0])
	require.NoError(t, durable.WriteFile(bucket, path, original))
	node.erasePayloads(committed[1])
	require.False(t, hasContent(readObjects(), committed[0]))
	require.True(t, hasContent(readObjects(), committed[2]))
}

func TestErasureReachesObjectsThatEndAtOtherHeights(t *testing.T) {
	for _, segmentBytes := range [][2]int64{{1 << 10, 4 << 10}, {4 << 10, 1 << 10}, {2 << 10, 1 << 20}} {
		replaced, successor := newTestNode(t, 1, false), newTestNode(t, 2, false)
		replaced.options.MaxSegmentBytes, successor.options.MaxSegmentBytes = segmentBytes[0], segmentBytes[1]
		readObjects := useArchive(t, replaced, successor)
		replaced.commitBatches(50)
		replaced.settle()
		require.NoError(t, replaced.MoveToArchive(t.Context(), 0, 0, nil))
		successor.copyLedger(replaced)
		committed := listCommitted(replaced.batches[:40]...)
		for index := 0; index < len(committed); index += 3 {
			require.True(t, hasContent(readObjects(), committed[index]))
			successor.erasePayloads(committed[index])
			require.False(t, hasContent(readObjects(), committed[index]), "segment bytes %v: %s", segmentBytes, committed[index].Reference)
		}
		for index, slot := range committed {
			if content, _ := replaced.Read(slot.Reference, nil); index%3 > 0 {
				require.Equal(t, slot.Content, content)
			}
		}
	}
}

func TestErasureRemovesDamagedAndPartialObjectsOfOtherNodes(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		replaced, successor, bucket := newTestNode(t, 1, false), newTestNode(t, 2, false), vfs.NewMem()
		replaced.options.MaxSegmentBytes = 1 << 10
		readObjects := useArchiveOn(t, bucket, replaced, successor)
		replaced.commitBatches(50)
		replaced.settle()
		require.NoError(t, replaced.MoveToArchive(t.Context(), 0, 0, nil))
		successor.copyLedger(replaced)
		names, err := bucket.List("/bucket")
		require.NoError(t, err)
		path := "/bucket/" + slices.Min(names)
		object, err := durable.ReadFile(bucket, path)
		require.NoError(t, err)
		object[len(object)-1] ^= 1
		require.NoError(t, errors.Join(durable.WriteFile(bucket, path, object), durable.WriteFile(bucket, path+".CRASHED.tmp", object[:len(object)-1])))

		committed := listCommitted(replaced.batches...)
		require.True(t, hasContent(object, committed[0]))
		successor.erasePayloads(committed[0])
		require.False(t, hasContent(readObjects(), committed[0]))
		require.True(t, hasContent(readObjects(), committed[len(committed)/2]))
	})
}

func TestErasureOfAnAbandonedPayloadReachesItsCopiesAndSparesTheLedgers(t *testing.T) {
	replaced, node := newTestNode(t, 1, false), newTestNode(t, 2, false)
	replaced.options.MaxSegmentBytes = 1 << 10
	readObjects := useArchive(t, replaced, node)
	replaced.commitBatches(60)
	replaced.settle()
	require.NoError(t, replaced.MoveToArchive(t.Context(), 0, 0, nil))
	node.copyLedger(replaced)
	common, abandoned := listCommitted(node.batches[:20]...), listCommitted(node.batches[20:]...)
	unreachable := abandoned[0]
	node.options.IsErasable = func(reference payload.Reference) bool { return reference != unreachable.Reference }
	node.rollBack(20)
	node.commitBatches(20)
	node.settle()
	require.False(t, hasContent(node.readFiles("/branches"), unreachable))

	references := []payload.Reference{common[len(common)-1].Reference}
	for index := 1; index < len(abandoned); index += 2 {
		references = append(references, abandoned[index].Reference)
	}
	require.True(t, hasContent(readObjects(), abandoned[1]))
	require.NoError(t, node.EraseAbandoned(t.Context(), references))
	node.crash()
	for index, slot := range abandoned[1:] {
		require.Equal(t, index%2 == 1, hasContent(node.readFiles("/branches"), slot), slot.Reference)
		require.False(t, index%2 == 0 && hasContent(readObjects(), slot), slot.Reference)
	}
	require.True(t, hasContent(readObjects(), common[len(common)-1]))
	node.requireComplete()

	node.options.IsErasable = func(reference payload.Reference) bool { return reference != abandoned[2].Reference }
	node.rollBack(30)
	require.False(t, hasContent(node.readFiles("/branches"), abandoned[2]))
	require.True(t, hasContent(node.readFiles("/branches"), abandoned[4]))

	node.restart(func() { node.options.IsErasable = nil })
	require.Empty(t, node.listFiles("/branches", ""))
}

func TestVerifierSavesArchivedAbandonedPayloadsAfterItsReplicaHasRolledBack(t *testing.T) {
	replica, verifier, readObjects := newSiblings(t)
	abandoned := listCommitted(replica.batches[20:]...)[0]
	replica.options.KeepsAbandonedObjects = true
	for _, node := range []*testNode{replica, verifier} {
		require.NoError(t, node.MoveToArchive(t.Context(), 0, 0, nil))
	}
	for _, node := range []*testNode{replica, verifier} {
		require.True(t, hasContent(readObjects(), abandoned))
		node.rollBack(20)
		require.True(t, hasContent(node.readFiles("/branches"), abandoned))
	}
	require.False(t, hasContent(readObjects(), abandoned))
}

func TestLaggingSiblingNeitherUploadsAnErasedPayloadNorBelievesATombstone(t *testing.T) {
	current, lagging, readObjects := newSiblings(t)
	erased := listCommitted(current.batches...)[0]
	current.erasePayloads(erased)
	require.NoError(t, current.MoveToArchive(t.Context(), 0, 0, nil))
	require.NoError(t, lagging.MoveToArchive(t.Context(), 0, 0, func() bool { return false }))
	require.False(t, hasContent(readObjects(), erased))
	require.True(t, hasContent(lagging.readFiles("/payloads"), erased))

	// To a node that has applied all requests, the tombstone is damage.
	require.NoError(t, lagging.MoveToArchive(t.Context(), 0, 0, func() bool { return true }))
	require.True(t, hasContent(readObjects(), erased))
	require.NoError(t, current.WriteTombstones(t.Context(), []payload.Reference{erased.Reference}))
	require.False(t, hasContent(readObjects(), erased))
}

func TestUploadKeepsAPayloadThatOnlyTheObjectHas(t *testing.T) {
	intact, damaged, _ := newSiblings(t)
	require.NoError(t, intact.MoveToArchive(t.Context(), 0, 0, nil))
	span, records, err := damaged.ReadSpan(t.Context(), 1)
	require.NoError(t, err)
	lost := records[0].Payloads[0]
	records[0].Payloads[0] = payload.Payload{Reference: lost.Reference, State: payload.StateLost}
	require.NoError(t, errors.Join(damaged.ReplaceRecords(span, records), damaged.MoveToArchive(t.Context(), 0, 0, nil)))
	intact.requireComplete()
	damaged.requireComplete()
}

func TestErasureOutlastsAChangeOfBranchAndSparesItsPayloads(t *testing.T) {
	node := newTestNode(t, 1, false)
	readObjects := useArchive(t, node)
	node.commitBatches(60)
	node.settle()
	require.NoError(t, node.MoveToArchive(t.Context(), 0, 0, nil))
	erased := slices.Concat(listCommitted(node.batches[:5]...), listCommitted(node.batches[20:]...))
	node.recordErasures(erased...)
	node.rollBack(20)
	node.commitBatches(40)
	node.settle()
	require.NoError(t, node.DeleteErased(t.Context()))
	files := slices.Concat(node.readFiles("/payloads"), node.readFiles("/branches"), readObjects())
	for _, slot := range erased {
		require.False(t, hasContent(files, slot), slot.Reference)
	}
	for _, slot := range listCommitted(node.batches[5:]...) {
		content, _ := node.Read(slot.Reference, nil)
		require.Equal(t, slot.Content, content)
	}
}

func TestDamagedJournalKeepsItsEarlierRecords(t *testing.T) {
	node := newTestNode(t, 1, false)
	node.commitBatches(10)
	committed := listCommitted(node.batches...)
	node.recordErasures(committed[0])
	node.recordErasures(committed[1])
	node.restart(func() {
		content, err := durable.ReadFile(node.disk, "/payloads/erasures")
		require.NoError(t, err)
		content[len(content)-10] ^= 1
		require.NoError(t, durable.WriteFile(node.disk, "/payloads/erasures", content))
	})
	require.EqualValues(t, 1, node.GetErasureCursor().RequestCount)
	node.recordErasures(committed[2])
	node.crash()
	require.Equal(t, 2, node.CountErasures())
}

func FuzzAnyJournalOpens(f *testing.F) {
	node := newTestNode(f, 1, false)
	node.commitBatches(5)
	node.recordErasures(listCommitted(node.batches...)...)
	journal, err := durable.ReadFile(node.disk, "/payloads/erasures")
	require.NoError(f, err)
	input := bytes.NewReader(journal)
	_, err = durable.ReadRecord(input, durable.FileHeaderSize)
	require.NoError(f, err)
	header := journal[:len(journal)-input.Len()]
	f.Add(journal[len(header)+durable.RecordHeaderSize:])
	f.Fuzz(func(t *testing.T, record []byte) {
		options := node.options
		options.FS = vfs.NewMem()
		require.NoError(t, errors.Join(options.FS.MkdirAll("/payloads", 0o700), durable.WriteFile(options.FS, "/payloads/erasures", durable.AppendRecord(slices.Clone(header), record))))
		store, err := payload.Open(options)
		require.NoError(t, err)
		require.NoError(t, errors.Join(store.DeleteErased(t.Context()), store.Close()))
	})
}

func TestLogNodeIgnoresAFetchedPayloadThatItHasErasedMeanwhile(t *testing.T) {
	node := newTestNode(t, 1, true)
	batch := ledgertest.BuildBatchWithPayloads(node.getLedger(), [][]byte{[]byte("the erased content"), []byte("the other content")})
	require.NoError(t, node.getLedger().AppendCommitted([]*proof.Batch{removeContents(t, batch)}, nil))
	require.NoError(t, node.AppendBatch(removeContents(t, batch)))
	fetched := listPayloads(batch)
	require.NoError(t, node.WriteTombstones(t.Context(), []payload.Reference{fetched[0].Reference}))

	require.NoError(t, errors.Join(node.WriteSlots(slices.Clone(fetched)), node.Sync()))
	files := node.readFiles("/payloads")
	require.False(t, hasContent(files, fetched[0]))
	require.True(t, hasContent(files, fetched[1]))
	_, state := node.Read(fetched[0].Reference, nil)
	require.Equal(t, payload.StateErased, state)
}
