package committrace

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof"
)

func TestLinkForgetsAnOldMinimum(t *testing.T) {
	const clockOffset = -time.Hour
	var link Link
	measureAt := func(sendTime, delay time.Duration) time.Duration {
		return link.MeasureExcessDelay(sendTime+clockOffset, sendTime+delay)
	}
	require.Zero(t, measureAt(time.Second, 20*time.Millisecond))
	require.Zero(t, measureAt(2*time.Second, 15*time.Millisecond))
	require.Equal(t, 25*time.Millisecond, measureAt(3*time.Second, 40*time.Millisecond))
	require.Equal(t, 25*time.Millisecond, measureAt(3*time.Second+linkWindow, 40*time.Millisecond))
	require.Zero(t, measureAt(4*time.Second+2*linkWindow, 40*time.Millisecond))
}

func TestPartsOfOrderAreMeasuredWithUnrelatedClocks(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const linkDelay, transactionCount = 7 * time.Millisecond, 3
		var nodes [4]*Trace
		for index := range nodes {
			nodes[index] = New(prometheus.NewRegistry())
			time.Sleep(time.Hour)
		}
		leader, follower, sibling, origin := nodes[0], nodes[1], nodes[2], nodes[3]
		var links [3]Link
		transferPath := func(link *Link, encoded []byte, receiver *Trace, stage Stage, excess time.Duration) {
			time.Sleep(linkDelay + excess)
			require.NoError(t, receiver.ReceivePath(link, encoded, stage))
		}
		// The checkpoint covers the submission's batch and the next one.
		commitSubmission := func(height proof.Height, unit time.Duration) {
			signTime := time.Now()
			time.Sleep(linkDelay + unit)
			first := proof.Header{Term: 1, Height: height, Timestamp: proof.NewTimestamp(time.Now())}
			time.Sleep(unit)
			second := proof.Header{Term: 1, Height: height + 1, Timestamp: proof.NewTimestamp(time.Now())}
			leader.StartPath(&second)
			transferPath(&links[0], leader.EncodePath(second.Height, Distribute), follower, Distribute, 3*unit)
			time.Sleep(unit)
			follower.ExtendPath(second.Height, Replicate)
			time.Sleep(4 * unit)
			transferPath(&links[1], follower.EncodePath(second.Height, Send), sibling, Deliver, 5*unit)
			time.Sleep(2 * unit)
			transferPath(&links[2], sibling.EncodePath(second.Height, Relay), origin, Relay, 4*unit)
			time.Sleep(7 * unit)
			origin.ObserveOrder(&first, signTime, time.Now(), transactionCount)
		}
		commitSubmission(1, 0)
		origin.histograms = [StageCount]histogram{}
		commitSubmission(3, time.Millisecond)

		expected := map[Stage]float64{Submit: 1, Replicate: 2, Distribute: 3, Send: 4, Deliver: 5, Relay: 6, Receive: 7, Propagate: 28, Order: 56}
		for stage := range StageCount {
			require.InDelta(t, expected[stage], 1000*origin.histograms[stage].totalSeconds/transactionCount, 1e-6, stage)
		}
	})
}

func FuzzReceivePath(f *testing.F) {
	trace := New(prometheus.NewRegistry())
	header := proof.Header{Term: 1, Height: 1}
	trace.StartPath(&header)
	f.Add(trace.EncodePath(1, Send))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		trace := New(prometheus.NewRegistry())
		_ = trace.ReceivePath(&Link{}, encoded, Deliver)
		trace.ObserveOrder(&header, time.Now(), time.Now(), 1)
		for _, samples := range trace.histograms {
			require.GreaterOrEqual(t, samples.totalSeconds, 0.0)
		}
	})
}
