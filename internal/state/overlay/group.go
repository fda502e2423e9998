package overlay

import "github.com/vinterhall/vinterdb/internal/state/cpucache"

// Prefetcher loads the paths to up to cpucache.GroupLength keys into the CPU cache. It descends all of
// them level by level, so that their cache misses overlap. The zero value is empty.
type Prefetcher struct {
	paths     [cpucache.GroupLength]path
	pathCount int
}

type path struct {
	arena  *keyArena
	branch *branch
	target searchKey
}

// AddKey adds the path to key in tree. key must stay unchanged until LoadPaths.
func (prefetcher *Prefetcher) AddKey(tree *Tree, key []byte) {
	if root := tree.loadRoot(); root != nil {
		prefetcher.paths[prefetcher.pathCount] = path{&tree.arena, root, newSearchKey(key)}
		prefetcher.pathCount++
	}
}

// LoadPaths prefetches the added paths and empties the Prefetcher.
func (prefetcher *Prefetcher) LoadPaths() {
	for paths := prefetcher.paths[:prefetcher.pathCount]; prefetcher.pathCount > 0; {
		for index := range paths {
			current := &paths[index]
			if current.branch == nil {
				continue
			}
			next, _, _ := current.branch.findChild(&current.target, false, current.arena)
			if current.branch = next.branch; next.leaf == nil {
				cpucache.PrefetchValue(next.branch)
			} else {
				cpucache.PrefetchValue(next.leaf)
				prefetcher.pathCount--
			}
		}
	}
}
