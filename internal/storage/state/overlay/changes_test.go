package overlay

import (
	"math/rand/v2"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/storage/state/sortedrun"
)

// A reader builds the tree while the writer continues, except in the first round.
func TestLogHasTheContentOfATree(t *testing.T) {
	for round := range 12 {
		random := rand.New(rand.NewPCG(uint64(round), 2))
		changes, model, version := new(Changes), map[string]Entry{}, uint64(0)
		var reader sync.WaitGroup
		for batch := 1; batch <= 12; batch++ {
			tree := changes.BeginWrites()
			for range random.IntN(1500) {
				version++
				key, entry := generateKey(random), Entry{Version: version, IsDead: random.IntN(2) == 0, IsNew: random.IntN(2) == 0}
				if tree == nil {
					changes.Append(key, entry)
				} else {
					tree.Put(key, entry)
				}
				if old, exists := model[string(key)]; exists {
					entry.IsNew = old.IsNew
				}
				model[string(key)] = entry
			}
			if tree == nil {
				changes.EndAppends()
			}
			if batch == round {
				reader.Go(func() { changes.BuildTree() })
			}
		}
		listed := new(Tree)
		for item := range changes.ListItems(new(sortedrun.Sorter)) {
			_, isAppended := listed.Append(item.Key, item.Entry)
			require.True(t, isAppended)
		}
		reader.Wait()
		require.Equal(t, round > 0, changes.HasTree())
		requireRange(t, listed, model, nil, nil, false)
		requireRange(t, changes.BuildTree(), model, nil, nil, false)
	}
}
