package merkle_test

import (
	"cmp"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/mod/sumdb/tlog"

	"github.com/vinterhall/vinterdb/proof/merkle"
)

const maxTestSize = 34

type number byte

func (value number) Hash() merkle.Hash { return merkle.HashLeaf([]byte{byte(value)}) }

func newLeaves(count int) (leaves []merkle.Hash) {
	for value := range number(count) {
		leaves = append(leaves, value.Hash())
	}
	return leaves
}

func convertHashes(hashes []merkle.Hash) (converted []tlog.Hash) {
	for _, hash := range hashes {
		converted = append(converted, tlog.Hash(hash))
	}
	return converted
}

// requireOnlyOriginalVerifies corrupts, removes and inserts each hash in turn.
func requireOnlyOriginalVerifies(t *testing.T, hashes []merkle.Hash, verify func([]merkle.Hash) error) {
	t.Helper()
	require.NoError(t, verify(hashes))
	require.ErrorIs(t, verify(append(slices.Clone(hashes), merkle.Hash{})), merkle.ErrInvalidProof)
	for index := range hashes {
		corrupted := slices.Clone(hashes)
		corrupted[index][0] ^= 1
		require.ErrorIs(t, verify(corrupted), merkle.ErrInvalidProof)
		require.ErrorIs(t, verify(slices.Delete(corrupted, index, index+1)), merkle.ErrInvalidProof)
	}
}

func TestProofsMatchIndependentImplementation(t *testing.T) {
	leaves := newLeaves(maxTestSize)
	tree := merkle.NewTree(leaves)
	var frontier merkle.Frontier
	require.Equal(t, "e3b0c44298fc1c149afbf4c8996fb92427ae41e4649b934ca495991b7852b855", frontier.Root().String())
	for size := uint64(1); size <= maxTestSize; size++ {
		frontier.Append(leaves[size-1])
		root := merkle.ComputeRoot(leaves[:size])
		require.Equal(t, root, frontier.Root())
		for index := range size {
			path, err := merkle.ProveInclusion(tree, index, size)
			require.NoError(t, err)
			require.NoError(t, tlog.CheckRecord(convertHashes(path), int64(size), tlog.Hash(root), int64(index), tlog.RecordHash([]byte{byte(index)})))
			requireOnlyOriginalVerifies(t, path, func(path []merkle.Hash) error { return merkle.VerifyInclusion(leaves[index], index, size, path, root) })
			require.Error(t, merkle.VerifyInclusion(leaves[index], index+1, size, path, root))

			oldSize, oldRoot := index+1, merkle.ComputeRoot(leaves[:index+1])
			require.Equal(t, oldRoot, merkle.ComputePrefixRoot(leaves[index], index, size, path))
			path, err = merkle.ProveConsistency(tree, oldSize, size)
			require.NoError(t, err)
			require.NoError(t, tlog.CheckTree(convertHashes(path), int64(size), tlog.Hash(root), int64(oldSize), tlog.Hash(oldRoot)))
			requireOnlyOriginalVerifies(t, path, func(path []merkle.Hash) error { return merkle.VerifyConsistency(oldSize, size, oldRoot, root, path) })
			require.Error(t, merkle.VerifyConsistency(oldSize, size, merkle.Hash{1}, root, path))
		}
	}
}

func TestEmptyTreeIsPrefixOnlyWithEmptyRoot(t *testing.T) {
	require.NoError(t, merkle.VerifyConsistency(0, 5, merkle.EmptyRoot(), merkle.Hash{1}, nil))
	require.Error(t, merkle.VerifyConsistency(0, 5, merkle.Hash{2}, merkle.Hash{1}, nil))
	require.Error(t, merkle.VerifyConsistency(0, 0, merkle.EmptyRoot(), merkle.Hash{1}, nil))
}

func TestEveryRangeVerifies(t *testing.T) {
	leaves := newLeaves(13)
	tree := merkle.NewTree(leaves)
	for end := range tree.Size() + 1 {
		for begin := range end + 1 {
			hashes, err := merkle.ProveRange(tree, begin, end, tree.Size())
			require.NoError(t, err)
			requireOnlyOriginalVerifies(t, hashes, func(hashes []merkle.Hash) error {
				return merkle.VerifyRange(leaves[begin:end], begin, tree.Size(), hashes, tree.Root())
			})
			requireOnlyOriginalVerifies(t, leaves[begin:end], func(proven []merkle.Hash) error {
				return merkle.VerifyRange(proven, begin, tree.Size(), hashes, tree.Root())
			})
		}
	}
}

func TestLookupProvesOnlyTheTruth(t *testing.T) {
	compareWith := func(target number) func(number) int {
		return func(leaf number) int { return cmp.Compare(leaf, target) }
	}
	for _, leaves := range [][]number{nil, {3}, {1, 3, 5, 7, 9}} {
		root := merkle.ComputeRoot(merkle.HashLeaves(leaves))
		for proven := range number(11) {
			lookup, err := merkle.ProveLookup(leaves, compareWith(proven))
			require.NoError(t, err)
			for target := range number(11) {
				_, found, err := lookup.Verify(uint64(len(leaves)), root, compareWith(target))
				if target == proven {
					require.NoError(t, err)
				}
				if err == nil {
					require.Equal(t, slices.Contains(leaves, target), found, "proof of %d used for %d", proven, target)
				}
			}
		}
	}
}

// uniformTree is an arbitrarily large tree whose leaves are all the zero hash.
type uniformTree struct{}

func (uniformTree) ReadNode(level uint8, _ uint64) (hash merkle.Hash, _ error) {
	for range level {
		hash = merkle.HashChildren(hash, hash)
	}
	return hash, nil
}

func TestSizesBeyond32Bits(t *testing.T) {
	for _, size := range []uint64{16_000_000_001, math.MaxUint64} {
		root, err := merkle.ReadRoot(uniformTree{}, size)
		require.NoError(t, err)
		for _, index := range []uint64{1 << 32, size - 1} {
			path, err := merkle.ProveInclusion(uniformTree{}, index, size)
			require.NoError(t, err)
			require.NoError(t, merkle.VerifyInclusion(merkle.Hash{}, index, size, path, root))
			path, err = merkle.ProveConsistency(uniformTree{}, index, size)
			require.NoError(t, err)
			oldRoot, err := merkle.ReadRoot(uniformTree{}, index)
			require.NoError(t, err)
			require.NoError(t, merkle.VerifyConsistency(index, size, oldRoot, root, path))
			path, err = merkle.ProveRange(uniformTree{}, index, index+1, size)
			require.NoError(t, err)
			require.NoError(t, merkle.VerifyRange([]merkle.Hash{{}}, index, size, path, root))
		}
	}
}

func FuzzArbitrarySizesNeverVerify(f *testing.F) {
	f.Add(uint64(3), uint64(7), uint8(3))
	f.Add(uint64(math.MaxUint64), uint64(math.MaxUint64), uint8(64))
	f.Fuzz(func(t *testing.T, index, size uint64, hashCount uint8) {
		hashes, root := newLeaves(int(hashCount)), merkle.Hash{1}
		require.Error(t, merkle.VerifyInclusion(merkle.Hash{}, index, size, hashes, root))
		require.Error(t, merkle.VerifyConsistency(index, size, merkle.Hash{}, root, hashes))
		require.Error(t, merkle.VerifyRange(hashes, index, size, hashes, root))
	})
}
