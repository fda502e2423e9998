package bitmap

import (
	"maps"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/storage/state/appendfile"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

type storedEntries map[string][]byte

func (entries storedEntries) visitRange(lower, upper []byte, visit func(key, value []byte)) error {
	for _, key := range slices.Sorted(maps.Keys(entries)) {
		if key >= string(lower) && (upper == nil || key < string(upper)) {
			visit([]byte(key), entries[key])
		}
	}
	return nil
}

func (entries storedEntries) saveTree(tree *Tree) {
	for _, change := range tree.CollectChanges() {
		entries[string(change.Key)] = change.Value
	}
	tree.pool.MarkDurable(tree.pool.EndChangeSet())
}

func requireBits(t *testing.T, tree *Tree, expectedBits []bool) {
	leaves := make([]proof.BitmapLeaf, proof.CountBitmapLeaves(uint64(len(expectedBits))))
	for index, isSet := range expectedBits {
		if isSet {
			leaves[index/proof.BitmapLeafBits].Set(proof.VersionIndex(index))
		}
	}
	actualRoot := tree.ComputeRoot()
	var expectedTree merkle.Tree
	for index, expected := range leaves {
		actual, err := tree.ReadLeaf(uint64(index))
		require.NoError(t, err)
		require.True(t, expected == actual, "leaf %d", index)
		isSet, err := tree.IsSet(uint64(index * proof.BitmapLeafBits))
		require.NoError(t, err)
		require.Equal(t, expectedBits[index*proof.BitmapLeafBits], isSet)
		expectedTree.Append(expected.Hash())
	}
	require.Equal(t, expectedTree.Root(), actualRoot)
	for index := range expectedTree.Size() {
		path, err := merkle.ProveInclusion(tree, index, expectedTree.Size())
		require.NoError(t, err)
		require.NoError(t, merkle.VerifyInclusion(leaves[index].Hash(), index, expectedTree.Size(), path, actualRoot))
	}
}

func TestTreeMatchesSliceWithEviction(t *testing.T) {
	random, entries, pool := rand.New(rand.NewPCG(1, 2)), storedEntries{}, NewPool(2*bottomTileBytes)
	tree := Open(entries.visitRange, pool, 0, merkle.Hash{})
	var expectedBits []bool
	for round := range 24 {
		requireBits(t, tree, expectedBits)
		for range random.IntN(60_000) {
			expectedBits = append(expectedBits, true)
			if err := tree.SetBit(tree.Size(), true); err != nil {
				require.NoError(t, err)
			}
		}
		for range 5 {
			index := random.IntN(len(expectedBits))
			expectedBits[index] = false
			require.NoError(t, tree.SetBit(uint64(index), false))
		}
		if round%2 == 1 {
			entries.saveTree(tree)
		}
	}
	requireBits(t, tree, expectedBits)
	require.Greater(t, len(expectedBits), slotCount*slotCount*proof.BitmapLeafBits, "the tree must have three tiers")
	require.LessOrEqual(t, len(pool.residents), 2)

	loaded, err := Load(entries.visitRange, NewPool(0))
	require.NoError(t, err)
	for _, size := range []int{len(expectedBits), 2*slotCount*proof.BitmapLeafBits + 1, proof.BitmapLeafBits, 0} {
		for loaded.Size() > uint64(size) && err == nil {
			err = loaded.RemoveLastBit()
		}
		require.NoError(t, err)
		requireBits(t, loaded, expectedBits[:size])
	}
}

func TestEditedEntryIsDetected(t *testing.T) {
	entries := storedEntries{}
	tree := Open(entries.visitRange, NewPool(0), 0, merkle.Hash{})
	require.NoError(t, tree.SetBit(0, true))
	entries.saveTree(tree)
	require.Len(t, entries, tierCount+1)
	for _, value := range entries {
		value[len(value)-1] ^= 1
		loaded, err := Load(entries.visitRange, NewPool(0))
		require.NoError(t, err)
		_, err = loaded.IsSet(0)
		require.ErrorIs(t, err, appendfile.ErrCorrupt)
		value[len(value)-1] ^= 1
	}
}
