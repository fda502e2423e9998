package overlay

import (
	"encoding/binary"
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

// BenchmarkChanges has 400,000 keys of 17 bytes, of which the first 4 are one of 10,000 values and the others ascend.
func BenchmarkChanges(b *testing.B) {
	const keyCount = 400_000
	visitKeys := func(visit func(key []byte, entry Entry)) {
		random, key := rand.New(rand.NewPCG(1, 2)), make([]byte, 17)
		for version := range uint64(keyCount) {
			binary.BigEndian.PutUint32(key, random.Uint32N(10_000))
			binary.BigEndian.PutUint64(key[9:], version)
			visit(key, Entry{Version: version})
		}
	}
	fillLog := func() *Changes {
		changes := new(Changes)
		changes.BeginWrites()
		defer changes.EndAppends()
		visitKeys(func(key []byte, entry Entry) { changes.Append(key, entry) })
		return changes
	}
	var sorter sortedrun.Sorter
	for _, variant := range []struct {
		name string
		run  func()
	}{
		{"append", func() { fillLog() }},
		{"append-and-sort", func() {
			for range fillLog().ListItems(&sorter) {
			}
		}},
		{"append-and-build-tree", func() { fillLog().BuildTree() }},
		{"put", func() {
			tree := new(Tree)
			visitKeys(func(key []byte, entry Entry) { tree.Put(key, entry) })
		}},
	} {
		b.Run(variant.name, func(b *testing.B) {
			for b.Loop() {
				variant.run()
			}
			b.ReportMetric(float64(b.Elapsed())/float64(b.N*keyCount), "ns/key")
		})
	}
}
