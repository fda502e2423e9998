package payload_test

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/storage/archive"
	"github.com/vinterhall/vinterdb/internal/storage/ledger/ledgertest"
	"github.com/vinterhall/vinterdb/internal/storage/payload"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

// fillStore returns a store on the real disk with a million payloads of 128 bytes.
func fillStore(b *testing.B, shared *archive.Archive) (_ *payload.Store, references []payload.Reference) {
	source := ledgertest.OpenStore(b, prooftest.NewGenesis(3, 1, 3))
	store, err := payload.Open(payload.Options{FS: vfs.Default, Directory: b.TempDir(), Ledger: source, Archive: shared})
	require.NoError(b, err)
	b.Cleanup(func() { require.NoError(b, store.Close()) })
	for range 1000 {
		contents := make([][]byte, 1000)
		for index := range contents {
			contents[index] = binary.BigEndian.AppendUint64(make([]byte, 120), rand.Uint64())
		}
		batch := ledgertest.BuildBatchWithPayloads(source, contents)
		require.NoError(b, errors.Join(source.AppendCommitted([]*proof.Batch{batch}, nil), store.AppendBatch(batch)))
		for _, slot := range listPayloads(batch) {
			references = append(references, slot.Reference)
		}
	}
	require.NoError(b, errors.Join(source.Sync(), store.DiscardAborted(store.Height(), nil), store.SaveProgress()))
	return store, references
}

// BenchmarkErase erases one random payload at a time.
func BenchmarkErase(b *testing.B) {
	shared, err := archive.New(archive.Options{FS: vfs.Default, Directory: b.TempDir(), URL: "file://" + b.TempDir()})
	require.NoError(b, err)
	store, references := fillStore(b, shared)
	for _, location := range []string{"local", "archived"} {
		if location == "archived" {
			require.NoError(b, store.MoveToArchive(b.Context(), 0, 0, nil))
		}
		b.Run(location, func(b *testing.B) {
			for b.Loop() {
				erasure := payload.Erasure{Reference: references[rand.IntN(len(references))], Height: store.Height()}
				require.NoError(b, errors.Join(store.RecordErasures([]payload.Erasure{erasure}, payload.ErasureCursor{}), store.DeleteErased(b.Context())))
			}
			require.Empty(b, store.ListUndeleted())
		})
	}
}

// BenchmarkRead reads from the page cache.
func BenchmarkRead(b *testing.B) {
	store, references := fillStore(b, nil)
	for _, order := range []string{"ascending", "random"} {
		b.Run(order, func(b *testing.B) {
			var workerCount atomic.Int64
			b.RunParallel(func(iterations *testing.PB) {
				var buffer []byte
				for index := int(workerCount.Add(1)) * 250_000; iterations.Next(); index++ {
					var state payload.State
					if buffer, state = store.Read(references[index%len(references)], buffer[:0]); state != payload.StatePresent {
						b.Errorf("state=%d", state)
					}
				}
			})
		})
		rand.Shuffle(len(references), func(i, j int) { references[i], references[j] = references[j], references[i] })
	}
}
