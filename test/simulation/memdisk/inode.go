package memdisk

import (
	"maps"
	"math/rand/v2"
	"slices"
	"time"
)

// blockSize is the unit in which unsynced data survives a power loss.
const blockSize = 4096

// inode is a file or, if children is not nil, a directory.
type inode struct {
	children, syncedChildren map[string]*inode

	content    []byte
	syncedSize int
	// syncedBlocks holds, by index, the synced content of each block that has been written since.
	syncedBlocks     map[int][]byte
	modificationTime time.Time
}

func newDirectory() *inode {
	return &inode{children: map[string]*inode{}, syncedChildren: map[string]*inode{}}
}

func newFile() *inode { return &inode{syncedBlocks: map[int][]byte{}, modificationTime: time.Now()} }

func (node *inode) isDirectory() bool { return node.children != nil }

func (node *inode) writeAt(content []byte, offset int) {
	end := offset + len(content)
	for index := offset / blockSize; index*blockSize < end; index++ {
		if _, isDirty := node.syncedBlocks[index]; !isDirty {
			node.syncedBlocks[index] = slices.Clone(node.content[min(index*blockSize, node.syncedSize):min((index+1)*blockSize, node.syncedSize)])
		}
	}
	node.content = append(node.content, make([]byte, max(0, end-len(node.content)))...)
	copy(node.content[offset:], content)
	node.modificationTime = time.Now()
}

func (node *inode) sync() {
	node.syncedChildren, node.syncedSize = maps.Clone(node.children), len(node.content)
	clear(node.syncedBlocks)
}

// clone copies the tree with its unsynced state. clones keeps hard links shared.
func (node *inode) clone(clones map[*inode]*inode) *inode {
	if copied := clones[node]; copied != nil {
		return copied
	}
	copied := &inode{
		children: maps.Clone(node.children), syncedChildren: maps.Clone(node.syncedChildren), content: slices.Clone(node.content),
		syncedSize: node.syncedSize, syncedBlocks: maps.Clone(node.syncedBlocks), modificationTime: node.modificationTime,
	}
	clones[node] = copied
	for _, entries := range []map[string]*inode{copied.children, copied.syncedChildren} {
		for name, child := range entries {
			entries[name] = child.clone(clones)
		}
	}
	return copied
}

// cloneSurvivors copies the synced tree, and each unsynced entry and block with the probability survivalShare.
func (node *inode) cloneSurvivors(random *rand.Rand, survivalShare float64) *inode {
	if node.isDirectory() {
		survivor := &inode{children: maps.Clone(node.syncedChildren)}
		for _, name := range slices.Sorted(maps.Keys(node.children)) {
			if random.Float64() < survivalShare {
				survivor.children[name] = node.children[name]
			}
		}
		for _, name := range slices.Sorted(maps.Keys(survivor.children)) {
			survivor.children[name] = survivor.children[name].cloneSurvivors(random, survivalShare)
		}
		survivor.sync()
		return survivor
	}
	content, size := slices.Clone(node.content), node.syncedSize
	for _, index := range slices.Sorted(maps.Keys(node.syncedBlocks)) {
		end := min((index+1)*blockSize, len(content))
		if block := content[index*blockSize : end]; random.Float64() < survivalShare {
			size = max(size, end)
		} else {
			clear(block[copy(block, node.syncedBlocks[index]):])
		}
	}
	return &inode{content: content[:size], syncedSize: size, syncedBlocks: map[int][]byte{}, modificationTime: node.modificationTime}
}
