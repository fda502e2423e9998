package overlay

import (
	"bytes"
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/storage/state/sortedrun"
)

// generateKey favors zero bytes and long common prefixes, which the embedded prefix cannot tell apart.
func generateKey(random *rand.Rand) []byte {
	key := make([]byte, random.IntN(32))
	for index := range key {
		if random.IntN(6) == 0 {
			key[index] = byte(1 + random.IntN(2))
		}
	}
	return key
}

func findEntry(tree *Tree, key []byte) (entry Entry, found bool) {
	items := tree.NewIterator(sortedrun.Selection{Lower: key, Upper: append(slices.Clip(key), 0)})
	if item := items.Next(); item != nil {
		return item.Entry, true
	}
	return Entry{}, false
}

func TestTreeMatchesSortedMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	tree, model := new(Tree), map[string]Entry{}
	for step := range 20_000 {
		key := generateKey(random)
		if random.IntN(3) == 0 { // At or near the end.
			key = append(binary.BigEndian.AppendUint16([]byte{3}, uint16(step/8)), key...)
		}
		expected, exists := model[string(key)]
		actual, found := findEntry(tree, key)
		require.Equal(t, exists, found)
		require.Equal(t, expected, actual)

		entry := Entry{Version: 1<<40 + uint64(step), IsDead: random.IntN(2) == 0, IsNew: random.IntN(2) == 0}
		if _, isAppended := tree.Append(key, entry); !isAppended && step%2 == 0 {
			tree.Put(key, entry)
		} else if !isAppended {
			var group Group
			group.AddKey(tree, key, entry)
			group.FindLeaves()
			group.Put(0)
		}
		if exists {
			entry.IsNew = expected.IsNew
		}
		model[string(key)] = entry
		if step%1000 == 0 {
			requireRange(t, tree, model, nil, nil, step%2000 == 0)
			requireRange(t, tree, model, generateKey(random), generateKey(random), step%2000 == 0)
		}
	}
}

func requireRange(t *testing.T, tree *Tree, model map[string]Entry, lower, upper []byte, isReverse bool) {
	var maxVersion uint64
	for _, entry := range model {
		maxVersion = max(maxVersion, entry.Version)
	}
	for _, age := range []uint64{maxVersion, min(maxVersion, 1000), min(maxVersion, 3)} {
		requireSelection(t, tree, model, sortedrun.Selection{Lower: lower, Upper: upper, MinVersion: maxVersion - age, IsReverse: isReverse})
	}
}

func requireSelection(t *testing.T, tree *Tree, model map[string]Entry, selection sortedrun.Selection) {
	var expected, actual []Item
	for _, key := range slices.Sorted(maps.Keys(model)) {
		if key >= string(selection.Lower) && (selection.Upper == nil || key < string(selection.Upper)) && model[key].Version >= selection.MinVersion {
			expected = append(expected, Item{[]byte(key), model[key]})
		}
	}
	if selection.IsReverse {
		slices.Reverse(expected)
	}
	items := tree.NewIterator(selection)
	for item := items.Next(); item != nil; item = items.Next() {
		actual = append(actual, *item)
	}
	require.Equal(t, expected, actual)
}

// The writer inserts key i with version i, so a reader knows which keys it must find.
func TestReadersFindEveryEarlierKeyDuringSplits(t *testing.T) {
	const keyCount, roundCount = 1500, 30
	for round := range roundCount {
		keys := make([][]byte, keyCount)
		for index := range keys {
			multiplier := []uint64{1, ^uint64(0), 0x9e3779b97f4a7c15}[round%3]
			keys[index] = append(binary.BigEndian.AppendUint64(nil, uint64(index)*multiplier), make([]byte, index%30)...)
		}
		tree := new(Tree)
		var insertedCount atomic.Uint64
		go func() {
			for index, key := range keys {
				tree.Put(key, Entry{Version: uint64(index)})
				insertedCount.Add(1)
			}
		}()
		for expectedCount, isReverse := uint64(0), false; expectedCount < keyCount; isReverse = !isReverse {
			expectedCount = insertedCount.Load()
			var actualCount, misorderedCount, missingCount uint64
			var previousKey []byte
			items := tree.NewIterator(sortedrun.Selection{IsReverse: isReverse})
			for item := items.Next(); item != nil; item = items.Next() {
				if order := bytes.Compare(previousKey, item.Key); previousKey != nil && (order == 0 || order > 0 != isReverse) {
					misorderedCount++
				}
				previousKey = item.Key
				if item.Version >= expectedCount {
					continue
				}
				actualCount++
				if entry, found := findEntry(tree, keys[item.Version]); !found || entry != item.Entry {
					missingCount++
				}
			}
			require.Equal(t, []uint64{expectedCount, 0, 0}, []uint64{actualCount, misorderedCount, missingCount})
		}
	}
}

func TestKeysLongerThanAChunk(t *testing.T) {
	tree, model := new(Tree), map[string]Entry{}
	for version, length := range []int{30, 3 * maxChunkBytes, 31, maxChunkBytes, maxChunkBytes - 40, 32, 33} {
		key, entry := bytes.Repeat([]byte{7}, length), Entry{Version: uint64(version)}
		tree.Put(key, entry)
		model[string(key)] = entry
	}
	requireRange(t, tree, model, nil, nil, false)
}

func TestMemoryPerKeyIsBoundedInEveryOrder(t *testing.T) {
	const keyCount = 10_000
	for name, multiplier := range map[string]uint64{"ascending": 1, "descending": ^uint64(0), "scattered": 0x9e3779b97f4a7c15} {
		tree, totalBytes := new(Tree), 0
		for index := range uint64(keyCount) {
			totalBytes += tree.Put(binary.BigEndian.AppendUint64(nil, index*multiplier), Entry{})
		}
		require.Less(t, totalBytes/keyCount, 120, name) // This includes the nodes that splits have replaced.
	}
}

func TestIteratorSkipsSubtreesWithoutNewVersions(t *testing.T) {
	const keyCount, changedKey, maxDescentCount = 100_000, 77_777, 100
	tree := new(Tree)
	for number := range uint64(keyCount) {
		tree.Append(binary.BigEndian.AppendUint64(nil, number), Entry{Version: number})
	}
	tree.Put(binary.BigEndian.AppendUint64(nil, changedKey), Entry{Version: 2 * keyCount})
	for _, isReverse := range []bool{false, true} {
		items, descentCount, leafCount := tree.NewIterator(sortedrun.Selection{MinVersion: 2 * keyCount, IsReverse: isReverse}), 0, 0
		for ; items.loadNextLeaf(); items.beginRank, items.endRank = 0, 0 {
			descentCount, leafCount = descentCount+1, leafCount+min(1, items.endRank)
		}
		require.Equal(t, 1, leafCount)
		require.Less(t, descentCount, maxDescentCount)
	}
}
