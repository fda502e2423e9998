package overlay

import (
	"encoding/binary"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// generateKey favors zero bytes and long common prefixes, which the embedded prefix cannot tell apart.
func generateKey(random *rand.Rand) []byte {
	key := make([]byte, random.IntN(24))
	for index := range key {
		if random.IntN(6) == 0 {
			key[index] = byte(1 + random.IntN(2))
		}
	}
	return key
}

func TestTreeMatchesSortedMap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	tree, model := new(Tree), map[string]Entry{}
	for step := range 20_000 {
		key := generateKey(random)
		expected, exists := model[string(key)]
		actual, found := tree.Get(key)
		require.Equal(t, exists, found)
		require.Equal(t, expected, actual)

		entry := Entry{Version: 1<<40 + uint64(step), IsDead: random.IntN(2) == 0, IsNew: random.IntN(2) == 0}
		tree.Put(key, entry)
		if exists {
			entry.IsNew = expected.IsNew
		}
		model[string(key)] = entry
		if step%400 == 0 {
			requireRange(t, tree, model, nil, nil, step%800 == 0)
			requireRange(t, tree, model, generateKey(random), generateKey(random), step%800 == 0)
		}
	}
}

func requireRange(t *testing.T, tree *Tree, model map[string]Entry, lower, upper []byte, isReverse bool) {
	var expected, actual []Item
	for _, key := range slices.Sorted(maps.Keys(model)) {
		if key >= string(lower) && (upper == nil || key < string(upper)) {
			expected = append(expected, Item{[]byte(key), model[key]})
		}
	}
	if isReverse {
		slices.Reverse(expected)
	}
	items := tree.NewIterator(lower, upper, isReverse)
	for item := items.Next(); item != nil; item = items.Next() {
		actual = append(actual, *item)
	}
	require.Equal(t, expected, actual)
}

func TestMemoryPerKeyIsBoundedInEveryOrder(t *testing.T) {
	const keyCount = 10_000
	for name, multiplier := range map[string]uint64{"ascending": 1, "descending": ^uint64(0), "scattered": 0x9e3779b97f4a7c15} {
		tree, totalBytes := new(Tree), 0
		for index := range uint64(keyCount) {
			totalBytes += tree.Put(binary.BigEndian.AppendUint64(nil, index*multiplier), Entry{})
		}
		require.Less(t, totalBytes/keyCount, 90, name)
	}
}
