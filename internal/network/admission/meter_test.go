package admission

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof"
)

func TestOverlappingReadsAreNotReplayTime(t *testing.T) {
	const batchCount, interval, readLatency, replayTime = 100, 4 * time.Millisecond, 50 * time.Millisecond, time.Millisecond
	meter := NewMeter(proof.RoleReplica)
	for ordinal := range time.Duration(batchCount) {
		meter.AddWork(1, 1<<10, replayTime)
		meter.FinishBatch(ordinal*interval, readLatency, ordinal*interval+readLatency+replayTime)
	}
	meter.TakeReport(time.Second, readLatency)
	require.Equal(t, batchCount*replayTime, meter.GetTotalTime(1))
}
