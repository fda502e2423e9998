package overlay

import "github.com/vinterhall/vinterdb/internal/base/cpucache"

// Group puts up to cpucache.GroupLength keys into any trees. It descends to all of them level by level,
// so that their cache misses overlap. Keys are numbered in the order of AddKey. The zero value is empty.
type Group struct {
	paths     [cpucache.GroupLength]path
	pathCount int
}

type path struct {
	tree   *Tree
	target searchKey
	entry  Entry
	node   child // Zero if the tree was empty.
}

// AddKey adds a key, which must stay unchanged while the Group is in use.
func (group *Group) AddKey(tree *Tree, key []byte, entry Entry) {
	group.paths[group.pathCount] = path{tree, newSearchKey(key), entry, child{branch: tree.loadRoot()}}
	group.pathCount++
}

// FindLeaves must be called after the last AddKey, and before Put.
func (group *Group) FindLeaves() {
	for isDescending := true; isDescending; {
		isDescending = false
		for number := range group.pathCount {
			current := &group.paths[number]
			if current.node.branch != nil {
				current.node.branch.raiseMaxVersion(current.entry.Version)
				current.node, _, _ = current.node.branch.findChild(&current.target, false, current.tree)
				isDescending = true
			}
		}
	}
}

// Put is Tree.Put for one of the keys.
func (group *Group) Put(number int) (addedBytes int) {
	current := &group.paths[number]
	return current.tree.putIntoLeaf(current.node.leaf, &current.target, current.entry)
}
