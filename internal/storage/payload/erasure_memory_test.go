package payload_test

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/bugtest"
	"github.com/vinterhall/vinterdb/internal/storage/payload"
	"github.com/vinterhall/vinterdb/proof"
)

func measureLiveHeap() int64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.GC() // The second collection empties each sync.Pool.
	runtime.ReadMemStats(&statistics)
	return int64(statistics.HeapAlloc)
}

// The test measures the process's heap, so it must not run in parallel.
func TestMemoryOfErasedPayloads(t *testing.T) {
	const erasureCount, maxBytesPerErasure = 200_000, 8
	node := newTestNode(t, 1, false)
	erasures := make([]payload.Erasure, erasureCount)
	for index := range erasures {
		erasures[index].Position = proof.Position(index)
	}
	require.NoError(t, node.RecordErasures(erasures, payload.ErasureCursor{RequestCount: 1}))
	require.NoError(t, node.DeleteErased(t.Context()))

	var initialBytes int64
	node.restart(func() {
		node.Store = nil
		initialBytes = measureLiveHeap()
	})
	bytesPerErasure := (measureLiveHeap() - initialBytes) / erasureCount
	require.Equal(t, len(erasures), node.CountErasures())
	runtime.KeepAlive(erasures)

	var violation error
	if bytesPerErasure > maxBytesPerErasure {
		violation = fmt.Errorf("each erased payload holds %d bytes, expected at most %d", bytesPerErasure, maxBytesPerErasure)
	}
	bugtest.ExpectFailure(t, "journal/bugs/erased-payloads-stay-in-memory.md", violation)
}
