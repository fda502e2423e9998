package simulation

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/storage/diskspace"
)

func TestAFullMinorityStoresNothingAndStopsNoCommit(t *testing.T) {
	t.Parallel()
	w, full, _ := startSchedule(t, 3, noDefect)
	w.runFor(2 * time.Second)
	full.diskLevel = diskspace.FetchingStopped
	require.True(t, w.runUntil(time.Second, func() bool { return w.findLeader() != nil && w.findLeader() != full }), w.violation)
	position, executedCount := full.log.LastHeader().FirstPosition, len(w.checker.isExecuted)
	w.origins[0].enqueueTransaction()
	w.runFor(2 * time.Second)
	require.Len(t, w.checker.isExecuted, executedCount+1)
	require.Equal(t, position, full.log.LastHeader().FirstPosition)

	full.diskLevel = diskspace.Normal
	w.commitTransaction(t)
}

func TestAFullMajorityRefusesTransactionsUntilItHasSpace(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ logNodeCount, fullCount, stoppedCount int }{{1, 1, 0}, {3, 2, 0}, {3, 3, 0}, {3, 1, 1}, {5, 3, 0}} {
		w, leader, followers := startSchedule(t, test.logNodeCount, noDefect)
		hosts := append(followers, leader)
		for _, h := range hosts[:test.fullCount] {
			h.diskLevel = diskspace.Full
		}
		for _, h := range hosts[test.fullCount:][:test.stoppedCount] {
			h.losePower()
		}
		require.True(t, w.runUntil(2*time.Second, func() bool { return leader.core.Status().IsFull }), "%+v", test)
		executedCount, heartbeatCount := len(w.checker.isExecuted), w.counts["heartbeats"]
		w.origins[0].enqueueTransaction()
		w.runFor(10 * time.Second)
		require.Len(t, w.checker.isExecuted, executedCount, "%+v", test)
		require.Greater(t, w.counts["heartbeats"], heartbeatCount+45, "%+v", test)

		hosts[0].diskLevel = diskspace.Normal
		if test.fullCount == 3 {
			hosts[1].diskLevel = diskspace.Normal
		}
		require.True(t, w.runUntil(3*time.Second, func() bool { return len(w.checker.isExecuted) > executedCount }), "%+v: %v", test, w.violation)
	}
}
