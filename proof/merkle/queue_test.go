package merkle_test

import (
	"crypto/sha256"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof/merkle"
)

func TestQueueWithoutLanes(t *testing.T) {
	merkle.DisableLanes(t)
	t.Run("messages", TestQueueEqualsSHA256ForEveryLengthInAnyMix)
	t.Run("trees", TestQueuedTreesEqualFrontiers)
}

func BenchmarkQueueWithoutLanes(b *testing.B) {
	merkle.DisableLanes(b)
	BenchmarkQueue(b)
}

func TestQueueEqualsSHA256ForEveryLengthInAnyMix(t *testing.T) {
	source := rand.NewChaCha8([32]byte{})
	random, content := rand.New(source), make([]byte, 4096)
	_, _ = source.Read(content)
	for length := range 2200 {
		count := 1 + random.IntN(40)
		expected, actual := make([]merkle.Hash, count), make([]merkle.Hash, count)
		queue := merkle.AcquireQueue()
		for index := range count {
			message := content[random.IntN(1000):][:1+length]
			if length%2 == 0 && index%3 == 2 || length%7 == 0 && index > 0 {
				message = message[:1+random.IntN(length+1)]
			}
			expected[index] = sha256.Sum256(message)
			queue.AddWithPrefix(&actual[index], message[0], message[1:])
		}
		queue.Release()
		require.Equal(t, expected, actual, "length=%d", length)
	}
}

func TestQueuedTreesEqualFrontiers(t *testing.T) {
	const treeCount = 200
	var frontier merkle.Frontier
	var leaves []merkle.Hash
	expected, together, alone := make([]merkle.Hash, treeCount), make([]merkle.Hash, treeCount), make([]merkle.Hash, treeCount)
	queue := merkle.AcquireQueue()
	for size := range treeCount {
		expected[size], alone[size] = frontier.Root(), merkle.ComputeRoot(leaves)
		queue.AddTree(&together[size], leaves)
		leaves = append(leaves, merkle.HashLeaf([]byte{byte(size)}))
		frontier.Append(leaves[size])
	}
	queue.Release()
	require.Equal(t, expected, together)
	require.Equal(t, expected, alone)
}

func BenchmarkQueue(b *testing.B) {
	var hashes [256]merkle.Hash
	for _, length := range []int{64, 150, 1500} {
		content := make([]byte, length)
		b.Run(fmt.Sprint("queued/bytes=", length), func(b *testing.B) {
			queue := merkle.AcquireQueue()
			defer queue.Release()
			for index := 0; b.Loop(); index++ {
				queue.AddLeaf(&hashes[index%len(hashes)], content)
			}
		})
		b.Run(fmt.Sprint("alone/bytes=", length), func(b *testing.B) {
			for b.Loop() {
				hashes[0] = merkle.HashLeaf(content)
			}
		})
	}
}

func BenchmarkNewTree(b *testing.B) {
	leaves := make([]merkle.Hash, 250)
	for b.Loop() {
		merkle.NewTree(leaves)
	}
}

func TestCollectedLeavesKeepTheirOrder(t *testing.T) {
	queue, content := merkle.AcquireQueue(), make([]byte, 3000)
	defer queue.Release()
	for _, count := range []int{3000, 5} {
		var expected []merkle.Hash
		for length := range count {
			expected = append(expected, merkle.HashLeaf(content[:length]))
			queue.CollectLeaf(content[:length])
		}
		require.Equal(t, expected, queue.TakeLeafHashes())
	}
}
