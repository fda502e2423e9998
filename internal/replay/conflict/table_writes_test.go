package conflict

import (
	"bytes"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"github.com/tidwall/btree"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/table"
)

func encodeKey(number int) []byte { return binary.BigEndian.AppendUint32(nil, uint32(number)) }

func TestQueriesEqualLinearSearch(t *testing.T) {
	type entry struct {
		key  int
		mask Mask
	}
	const writesPerHeight = 7
	dropped := new(TableWrites)
	for _, keyCount := range []int{200_000, 3000, 5} {
		random := rand.New(rand.NewPCG(uint64(keyCount), 0))
		generateEntry := func() entry {
			return entry{random.IntN(keyCount), Mask{Columns: 1<<random.IntN(32) | 1<<(32+random.IntN(32)), Presence: random.IntN(50) == 0}}
		}
		var writes TableWrites
		writes.ReserveLike(dropped, dropped)
		dropped = &writes
		var entries [2][]entry
		foundCounts := map[bool]int{}
		for ordinal := range 70_000 {
			entries[0], entries[1] = append(entries[0], generateEntry()), append(entries[1], generateEntry())
			height := 1 + ordinal/writesPerHeight
			writes.AddRow(encodeKey(entries[0][ordinal].key), entries[0][ordinal].mask, proof.Height(height), proof.Position(ordinal))
			writes.AddEntry(1, encodeKey(entries[1][ordinal].key), entries[1][ordinal].mask)
			if random.IntN(60) > 0 {
				continue
			}

			query, index, snapshotHeight := generateEntry(), random.IntN(2), height-random.IntN(height+1)/[]int{1, 300}[random.IntN(2)]
			upper := query.key + []int{-1, 1, 1, 20, 2 * keyCount}[random.IntN(5)]
			var expected Winner
			for older, candidate := range slices.Backward(entries[index]) {
				isOverlapping := candidate.mask.Columns&query.mask.Columns != 0 || candidate.mask.Presence && query.mask.Presence
				if 1+older/writesPerHeight > snapshotHeight && candidate.key >= query.key && candidate.key < upper && isOverlapping {
					expected = Winner{encodeKey(entries[0][older].key), proof.Position(older)}
					break
				}
			}
			var upperKey []byte
			if upper <= keyCount {
				upperKey = encodeKey(max(0, upper))
			}
			actual, isFound := writes.FindRangeConflict(proof.Height(snapshotHeight), table.IndexID(index), encodeKey(query.key), upperKey, query.mask)
			require.Equal(t, expected, actual)
			require.Equal(t, expected.Key != nil, isFound)
			foundCounts[isFound]++
			if index == 0 && upper == query.key+1 {
				actual, _ = writes.FindRowConflict(proof.Height(snapshotHeight), encodeKey(query.key), query.mask)
				require.Equal(t, expected, actual)
			}
		}
		require.Greater(t, min(foundCounts[true], foundCounts[false]), 100)
	}
}

func TestChainOfHotRowStaysShort(t *testing.T) {
	var writes TableWrites
	for ordinal := range 10_000 {
		writes.AddRow([]byte("hot"), Mask{Columns: 1 << (ordinal % 3)}, 1, 1)
	}
	_, isFound := writes.FindRowConflict(0, []byte("hot"), Mask{Columns: 1 << 3})
	require.False(t, isFound)
	length := 0
	for link := uint32(len(writes.writes)); link != 0; link = writes.writes[link-1].older {
		length++
	}
	require.Equal(t, 3, length)
}

const generationWrites = 1 << 16

func BenchmarkAddAndFindRow(b *testing.B) {
	var writes TableWrites
	for random := rand.New(rand.NewPCG(1, 0)); b.Loop(); {
		if len(writes.writes) == generationWrites {
			writes = TableWrites{}
		}
		writes.AddRow(encodeKey(random.Int()), Mask{Presence: true}, 1, 1)
		writes.FindRowConflict(0, encodeKey(random.Int()), Mask{Presence: true})
	}
}

// BenchmarkRangeWithoutConflict is the worst case: every write lies in the range, in another column.
func BenchmarkRangeWithoutConflict(b *testing.B) {
	var writes TableWrites
	random := rand.New(rand.NewPCG(1, 0))
	for height := range proof.Height(generationWrites - 1) {
		writes.AddRow(encodeKey(random.Int()), Mask{Columns: 1}, height+1, 1)
	}
	for _, age := range []proof.Height{500, generationWrites - 2} {
		b.Run(fmt.Sprint("writes=", age), func(b *testing.B) {
			for b.Loop() {
				writes.FindRangeConflict(generationWrites-1-age, table.PrimaryIndex, []byte{0}, bytes.Repeat([]byte{0xff}, 5), Mask{Columns: 2})
			}
		})
	}
}

func BenchmarkAddEntry(b *testing.B) {
	writes := new(TableWrites)
	for random := rand.New(rand.NewPCG(1, 0)); b.Loop(); {
		if len(writes.writes) == generationWrites {
			previous := writes
			writes = new(TableWrites)
			writes.ReserveLike(previous, previous)
		}
		writes.AddRow(encodeKey(random.Int()), Mask{Presence: true}, 1, 1)
	}
}

// BenchmarkOrderedTreeAlternative measures the design that this package replaces: a B-tree of the whole
// window, with one insertion and one eviction per entry. See journal/conflict-window.md.
func BenchmarkOrderedTreeAlternative(b *testing.B) {
	var tree btree.Map[string, rowWrite]
	random, keys := rand.New(rand.NewPCG(1, 0)), make([]string, 16*generationWrites)
	replaceKey := func(index int) {
		tree.Delete(keys[index])
		keys[index] = string(encodeKey(random.Int()))
		tree.Set(keys[index], rowWrite{})
	}
	for index := range keys {
		replaceKey(index)
	}
	for index := 0; b.Loop(); index++ {
		replaceKey(index % len(keys))
	}
}
