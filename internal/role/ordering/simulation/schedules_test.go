package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/vinterhall/vinterdb/internal/role/ordering/consensus"
)

// TestRevertedDiskSchedules runs the known ways in which a reverted disk breaks plain Raft. Each must
// be harmless, and must cause its violation once the restart rule is weakened.
func TestRevertedDiskSchedules(t *testing.T) {
	t.Parallel()
	for _, test := range []struct {
		name         string
		logNodeCount int
		run          func(t *testing.T, w *world, leader *host, followers []*host)
		injected     defect
		expected     string
	}{
		{"delayed append", 5, runDelayedAppend, queriesMajority, "lacks saved batches"},
		{"second vote", 3, runSecondVote, trustsAnyDisk, "two leaders"},
		{"deposed leader", 3, runDeposedLeader, trustsAnyDisk, "deposed leader"},
		{"first heartbeat", 3, runFirstHeartbeat, trustsAnyDisk, "out of range"},
	} {
		t.Run(test.name, func(t *testing.T) {
			findViolation := func(injected defect) error {
				w, leader, followers := startSchedule(t, test.logNodeCount, injected)
				test.run(t, w, leader, followers)
				w.runFor(5 * time.Second)
				w.checkLiveness()
				return w.violation
			}
			require.NoError(t, findViolation(noDefect))
			require.ErrorContains(t, findViolation(test.injected), test.expected)
		})
	}
}

func startSchedule(t *testing.T, logNodeCount int, injected defect) (w *world, leader *host, followers []*host) {
	w = newWorld(1, logNodeCount, injected)
	w.commitTransaction(t)
	leader = w.findLeader()
	return w, leader, slices.DeleteFunc(slices.Clone(w.hosts), func(h *host) bool { return h == leader })
}

func (w *world) commitTransaction(t *testing.T) {
	w.origins[0].enqueueTransaction()
	require.True(t, w.runUntil(convergenceTimeout, w.checker.isConverged), w.violation)
}

// separateHosts drops the messages between side and the other hosts, and the campaigns of passive.
func (w *world) separateHosts(passive *host, side ...*host) {
	w.filterMessage = func(sender, receiver *host, message consensus.Message) verdict {
		envelope, isRaft := message.(*consensus.RaftMessage)
		if slices.Contains(side, sender) != slices.Contains(side, receiver) || sender == passive && isRaft && envelope.Type == raftpb.MsgPreVote {
			return drop
		}
		return deliver
	}
}

func (h *host) rebootWithDisk(backup diskImage) {
	h.losePower()
	h.restoreDisk(backup)
	h.start()
}

// runDelayedAppend has the leader and one follower sign a batch. That follower reverts and hears from
// the three others. A delayed append then completes the checkpoint, which the majority without the
// leader and the third signer knows nothing of.
func runDelayedAppend(t *testing.T, w *world, leader *host, followers []*host) {
	reverted, firstRun, delayed := followers[0], followers[0].core, followers[1]
	backup, height := reverted.takeBackup(), w.checker.saved.CheckpointHeight()
	w.filterMessage = func(sender, receiver *host, _ consensus.Message) verdict {
		switch {
		case sender != leader || receiver == reverted && reverted.core == firstRun:
			return deliver
		case receiver == delayed:
			return hold
		}
		return drop
	}
	w.origins[0].enqueueTransaction()
	w.runFor(20 * time.Millisecond)
	require.Greater(t, reverted.mark.Last.Height, height)

	reverted.rebootWithDisk(backup)
	if w.defect == queriesMajority {
		reverted.handleInput(func(core *consensus.Node) { require.NoError(t, core.ExcludeVoters([]string{leader.Name})) })
	}
	w.runFor(10 * time.Millisecond)
	w.separateHosts(nil, leader, delayed)
	w.releaseHeldMessages()
	require.True(t, w.runUntil(time.Second, func() bool { return w.checker.saved.CheckpointHeight() > height }))
}

// electSuccessorAndRevert elects followers[0] with the vote of followers[1], which then forgets it
// and can reach only the old leader.
func electSuccessorAndRevert(t *testing.T, w *world, leader *host, followers []*host) {
	successor, reverted := followers[0], followers[1]
	backup := reverted.takeBackup()
	w.separateHosts(reverted, leader)
	w.runFor(3 * time.Second)
	require.Same(t, successor, w.findLeader())
	w.separateHosts(reverted, successor)
	w.runFor(10 * time.Millisecond)
	reverted.rebootWithDisk(backup)
}

// runSecondVote lets the old leader step down and campaign in its successor's term.
func runSecondVote(t *testing.T, w *world, leader *host, followers []*host) {
	electSuccessorAndRevert(t, w, leader, followers)
	require.False(t, leader.core.Status().AcceptsRequests)
}

// runDeposedLeader pauses the old leader, so that it still leads when it meets the reverted node.
func runDeposedLeader(t *testing.T, w *world, leader *host, followers []*host) {
	leader.pausedUntil = w.now + 3100*time.Millisecond
	electSuccessorAndRevert(t, w, leader, followers)
	require.True(t, leader.core.Status().AcceptsRequests)
}

// runFirstHeartbeat reverts a follower below the commit index that the leader's heartbeats carry.
func runFirstHeartbeat(t *testing.T, w *world, _ *host, followers []*host) {
	backup := followers[0].takeBackup()
	w.commitTransaction(t)
	followers[0].rebootWithDisk(backup)
}
