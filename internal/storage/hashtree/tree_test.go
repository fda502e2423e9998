package hashtree

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/base/durable/crashfs"
	"github.com/vinterhall/vinterdb/proof/merkle"
)

func TestTreeEqualsMemoryTreeAcrossCrashesAndTruncation(t *testing.T) {
	for _, seed := range []uint64{0, 1, 4} {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			random := rand.New(rand.NewPCG(1, seed))
			fileSystem := crashfs.New()
			var leaves []merkle.Hash
			syncedSize := 0
			openTree := func() *Tree {
				tree, err := Open(Options{FS: fileSystem, Path: "/tree", Size: uint64(syncedSize)})
				require.NoError(t, err)
				return tree
			}
			tree := openTree()
			for range 60 {
				switch random.IntN(6) {
				case 0:
					require.NoError(t, tree.Sync())
					syncedSize = len(leaves)
				case 1:
					fileSystem = fileSystem.CrashClone(vfs.CrashCloneCfg{UnsyncedDataPercent: 50, RNG: random})
					leaves = leaves[:syncedSize]
					tree = openTree()
				case 2:
					leaves = leaves[:syncedSize+random.IntN(len(leaves)-syncedSize+1)]
					require.NoError(t, tree.Truncate(uint64(len(leaves))))
				default:
					oldSize := len(leaves)
					for range random.IntN(900) {
						leaves = append(leaves, merkle.HashLeaf(fmt.Append(nil, random.Uint64())))
					}
					require.NoError(t, tree.Append(leaves[oldSize:]...))
				}
				require.Equal(t, merkle.ComputeRoot(leaves), tree.Root())
			}
			reference := merkle.NewTree(leaves)
			for level := uint8(0); tree.Size()>>level > 0; level++ {
				for index := range tree.Size() >> level {
					expected, err := reference.ReadNode(level, index)
					require.NoError(t, err)
					actual, err := tree.ReadNode(level, index)
					require.NoError(t, err)
					require.Equal(t, expected, actual, "level=%d index=%d", level, index)
				}
				_, err := tree.ReadNode(level, tree.Size()>>level)
				require.Error(t, err)
			}
		})
	}
}

func TestOpenReportsMissingNodes(t *testing.T) {
	_, err := Open(Options{FS: vfs.NewMem(), Path: "/tree", Size: 3})
	require.ErrorIs(t, err, durable.ErrCorrupt)
}

func TestEntryIndexBeyond32Bits(t *testing.T) {
	require.Equal(t, uint64(1<<41-2), getEntryIndex(40, 0))
	require.Equal(t, uint64(1<<41-1), getEntryIndex(0, 1<<40))
}
