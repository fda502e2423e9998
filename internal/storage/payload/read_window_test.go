package payload_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/storage/payload"
)

// newScannedNode has finished segments with several index pages, and an open segment.
func newScannedNode(t *testing.T, seed uint64) *testNode {
	node := newTestNode(t, seed, false)
	node.restart(func() { node.options.MaxSegmentBytes, node.options.MaxOpenBytes = 96<<10, 1<<20 })
	for range 60 {
		node.commitBatches(10)
		node.settle()
	}
	require.NotEmpty(t, node.listFiles("/payloads", ".summary"))
	return node
}

func (node *testNode) requireSequentialRead(reference payload.Reference) payload.State {
	actual, actualState := node.ReadInSequence(reference, nil)
	expected, expectedState := node.Read(reference, nil)
	require.Equal(node.t, expectedState, actualState, reference)
	require.Equal(node.t, expected, actual, reference)
	return actualState
}

func TestSequentialReadsEqualSingleReads(t *testing.T) {
	t.Parallel()
	nodes, random := []*testNode{newScannedNode(t, 1), newScannedNode(t, 2)}, rand.New(rand.NewPCG(3, 4))
	slots := listPayloads(nodes[0].batches...)
	for _, maxStep := range []int{1, 3, 40} {
		for index := 0; index < len(slots); index += 1 + random.IntN(maxStep) {
			reference := slots[index].Reference
			switch random.IntN(40) {
			case 0:
				require.NotEqual(t, payload.StatePresent, nodes[1].requireSequentialRead(reference))
			case 1:
				nodes[0].requireSequentialRead(slots[max(index-random.IntN(20), 0)].Reference)
			case 2:
				reference.Index += 3 // No transaction has that many payloads.
			case 3:
				reference.Hash[random.IntN(len(reference.Hash))]++
			}
			isPresent := reference == slots[index].Reference && !isAborted(reference.Position)
			require.Equal(t, isPresent, nodes[0].requireSequentialRead(reference) == payload.StatePresent, reference)
		}
	}
}

func TestSequentialReadReturnsNoPayloadThatWasErasedAfterItsNeighborWasRead(t *testing.T) {
	t.Parallel()
	node := newScannedNode(t, 1)
	for slots := range slices.Chunk(listCommitted(node.batches...), 50) {
		for index, slot := range slots {
			expected := payload.StatePresent
			if index == 10 {
				node.recordErasures(slot)
				expected = payload.StateErased
			}
			require.Equal(t, expected, node.requireSequentialRead(slot.Reference))
		}
	}
}
