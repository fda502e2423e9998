package simulation

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"go.etcd.io/raft/v3/raftpb"

	"github.com/vinterhall/vinterdb/internal/role/ordering/consensus"
)

func isShare(message consensus.Message) bool {
	kind, _ := message.Encode()
	return kind == consensus.KindShare
}

func hasRaftType(message consensus.Message, messageType raftpb.MessageType) bool {
	envelope, isRaft := message.(*consensus.RaftMessage)
	return isRaft && envelope.Type == messageType
}

// dropShares makes hosts behave like the previous release, which neither sends nor receives shares.
func (w *world) dropShares(hosts ...*host) {
	w.filterMessage = func(sender, receiver *host, message consensus.Message) verdict {
		if isShare(message) && (slices.Contains(hosts, sender) || slices.Contains(hosts, receiver)) {
			return drop
		}
		return deliver
	}
}

// The checker reports a heartbeat that omits the followers' checkpoint.
func TestFollowersFormACheckpointThatTheLeaderLacks(t *testing.T) {
	t.Parallel()
	for _, logNodeCount := range []int{3, 5} {
		w, leader, followers := startSchedule(t, logNodeCount, noDefect)
		w.commitTransaction(t)
		height := leader.log.CheckpointHeight()
		w.filterMessage = func(_, _ *host, message consensus.Message) verdict {
			if hasRaftType(message, raftpb.MsgAppResp) {
				return drop
			}
			return deliver
		}
		w.origins[0].enqueueTransaction()
		w.runFor(time.Second)
		require.Equal(t, height, leader.log.CheckpointHeight())
		for _, follower := range followers {
			require.Greater(t, follower.log.CheckpointHeight(), height)
		}
		w.filterMessage = nil
		require.True(t, w.runUntil(time.Second, w.checker.isConverged), w.violation)
		require.Same(t, leader, w.findLeader())
	}
}

// The leader and one follower sign a batch, and both lose it. The log recovers without it. A third node, which had got
// their signatures, then gets the delayed batch.
func TestForgottenSignaturesFormNoCheckpoint(t *testing.T) {
	t.Parallel()
	for _, shareVerdict := range []verdict{deliver, hold} {
		w, leader, followers := startSchedule(t, 5, noDefect)
		w.commitTransaction(t)
		signer, delayed := followers[0], followers[1]
		leaderBackup, signerBackup, height := leader.takeBackup(), signer.takeBackup(), w.checker.saved.CheckpointHeight()
		w.filterMessage = func(sender, receiver *host, message consensus.Message) verdict {
			switch {
			case receiver == delayed && isShare(message):
				return shareVerdict
			case receiver == delayed:
				return hold
			case sender == leader && receiver == signer:
				return deliver
			}
			return drop
		}
		w.origins[0].enqueueTransaction()
		w.runFor(20 * time.Millisecond)
		require.Greater(t, signer.mark.Last.Height, height)

		w.filterMessage = func(sender, receiver *host, message consensus.Message) verdict {
			if _, isRaft := message.(*consensus.RaftMessage); isRaft && (sender == delayed || receiver == delayed) {
				return drop
			}
			return deliver
		}
		leader.rebootWithDisk(leaderBackup)
		signer.rebootWithDisk(signerBackup)
		require.True(t, w.runUntil(5*time.Second, func() bool { return w.checker.saved.CheckpointHeight() > height }), w.violation)
		require.Less(t, delayed.core.Status().Term, w.findLeader().core.Status().Term)
		for _, receive := range w.heldMessages {
			receive()
		}
		w.heldMessages = nil
		w.runFor(100 * time.Millisecond)
		require.Greater(t, delayed.log.LastHeader().Height, height)
		w.checkLiveness()
		require.NoError(t, w.violation)
	}
}

// The leader and the removed node are a majority of the old voters, but not of the new ones. The third node has the
// batch only in memory.
func TestFollowersFormNoCheckpointInAJointConfiguration(t *testing.T) {
	t.Parallel()
	w, _, followers := startSchedule(t, 3, noDefect)
	w.commitTransaction(t)
	removed, height := followers[0], w.checker.saved.CheckpointHeight()
	followers[1].syncDelay = time.Second
	removed.proposeReplacement()
	w.runFor(300 * time.Millisecond)
	require.Greater(t, removed.mark.Last.Height, height)
	require.Equal(t, height, w.checker.saved.CheckpointHeight())
	followers[1].syncDelay = 0
	w.checkLiveness()
	require.NoError(t, w.violation)
}

// measureReplication returns the mean time from the leader's append to a follower's checkpoint, and the leader's messages per batch.
func measureReplication(t *testing.T, logNodeCount, oldNodeCount int) (delay time.Duration, messageCount float64) {
	w := newWorld(*firstSeed, logNodeCount, noDefect)
	w.maxLatency, w.maxSyncDuration = 4*time.Millisecond, 4*time.Millisecond
	w.dropShares(w.hosts[:oldNodeCount]...)
	w.commitTransaction(t)
	leader, dropOldShares := w.findLeader(), w.filterMessage
	follower := w.hosts[logNodeCount-1]
	if follower == leader {
		follower = w.hosts[logNodeCount-2]
	}
	w.filterMessage = func(sender, receiver *host, message consensus.Message) verdict {
		result := dropOldShares(sender, receiver, message)
		if result == deliver && (sender == leader || receiver == leader) && (isShare(message) || hasRaftType(message, raftpb.MsgApp) || hasRaftType(message, raftpb.MsgAppResp)) {
			messageCount++
		}
		return result
	}
	w.scheduleRepeatedly(4*time.Millisecond, w.origins[0].enqueueTransaction)
	firstHeight := follower.log.CheckpointHeight()
	const batchCount = 300
	for height := firstHeight + 1; height <= firstHeight+batchCount; height++ {
		require.True(t, w.runUntil(time.Second, func() bool { return follower.log.CheckpointHeight() >= height }), w.violation)
		delay += startTime.Add(w.now).Sub(mustGet(follower.log.ReadHeader(height)).Timestamp.Time())
	}
	return delay / batchCount, messageCount / batchCount
}

func TestSharedSignaturesSaveAHopAndMessages(t *testing.T) {
	t.Parallel()
	for _, logNodeCount := range []int{3, 5} {
		oldDelay, oldCount := measureReplication(t, logNodeCount, logNodeCount)
		mixedDelay, _ := measureReplication(t, logNodeCount, 1)
		delay, count := measureReplication(t, logNodeCount, 0)
		t.Logf("%d nodes: %s and %.1f messages without shares, %s with one old node, %s and %.1f with shares", logNodeCount, oldDelay, oldCount, mixedDelay, delay, count)
		require.Less(t, delay, oldDelay-time.Millisecond)
		require.Less(t, mixedDelay, oldDelay+time.Millisecond)
		require.Less(t, count, oldCount)
	}
}

// The followers are a majority, but the leader's heartbeats cover only the heights whose signatures it has shared.
func TestFollowersFormNoCheckpointWithoutTheLeadersSignature(t *testing.T) {
	t.Parallel()
	for _, logNodeCount := range []int{3, 5} {
		w, leader, followers := startSchedule(t, logNodeCount, noDefect)
		w.commitTransaction(t)
		height := leader.log.CheckpointHeight()
		w.filterMessage = func(sender, _ *host, message consensus.Message) verdict {
			if hasRaftType(message, raftpb.MsgAppResp) || sender == leader && isShare(message) {
				return drop
			}
			return deliver
		}
		w.origins[0].enqueueTransaction()
		w.runFor(time.Second)
		for _, follower := range followers {
			require.Greater(t, follower.log.LastHeader().Height, height)
			require.Equal(t, height, follower.log.CheckpointHeight())
		}
		w.filterMessage = nil
		require.True(t, w.runUntil(time.Second, w.checker.isConverged), w.violation)
	}
}

func TestHeartbeatsContinueWhileTheDisksOfMostFollowersStall(t *testing.T) {
	t.Parallel()
	for nodeCount, stalledCount := range map[int]int{3: 2, 5: 3} {
		w, _, followers := startSchedule(t, nodeCount, noDefect)
		for _, follower := range followers[:stalledCount] {
			follower.syncDelay = 4 * time.Second
		}
		w.origins[0].enqueueTransaction()
		w.runFor(500 * time.Millisecond)
		heartbeatCount := w.counts["heartbeats"]
		w.runFor(2 * time.Second)
		require.NoError(t, w.violation)
		require.Equal(t, 1, w.counts["transactions"], "the second transaction waits for the disks")
		require.GreaterOrEqual(t, w.counts["heartbeats"], heartbeatCount+9, "nodeCount=%d", nodeCount)
	}
}
