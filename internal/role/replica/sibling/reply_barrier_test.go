package sibling

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof"
)

const reader proof.NodeID = 2

func TestOnlyAnAttachedSiblingKeepsDelayingCommits(t *testing.T) {
	start := time.Unix(1000, 0)
	for mark, expected := range map[Mark][2]bool{Attached: {false, false}, Detached: {false, true}, Stopped: {true, true}} {
		writer := replyBarrier{siblings: map[proof.NodeID]*progress{}}
		writer.setMark(reader, mark, start)
		var actual [2]bool
		for index, now := range []time.Time{start, start.Add(MaxCommitDelay + 1)} {
			actual[index] = writer.isDue(heldBatch{height: 1, appliedTime: now}, now)
		}
		require.Equal(t, expected, actual, "mark=%d", mark)

		writer.holdBatch(1, start, nil)
		require.Empty(t, writer.listLateSiblings(start))
		require.Equal(t, mark == Attached, len(writer.listLateSiblings(start.Add(lateTimeout))) == 1, "mark=%d", mark)
	}
}

func TestEarlierCommitIsReleasedByAnAcknowledgementOrAfterMaxCommitDelay(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group := &Group{appliedHeight: 9, barrier: replyBarrier{siblings: map[proof.NodeID]*progress{reader: {acknowledgedHeight: 5}}}}
		measureWait := func(height proof.Height) time.Duration {
			start := time.Now()
			require.NoError(t, group.WaitForRelease(t.Context(), height))
			return time.Since(start)
		}
		require.Zero(t, measureWait(5))
		require.Greater(t, measureWait(6), MaxCommitDelay)
		require.Zero(t, measureWait(9))
		group.appliedHeight = 10
		require.Greater(t, measureWait(10), MaxCommitDelay)
	})
}

func TestSiblingWithAClosedConnectionIsLateSooner(t *testing.T) {
	start := time.Unix(1000, 0)
	writer := replyBarrier{siblings: map[proof.NodeID]*progress{reader: {hasLostConnection: true}, reader + 1: {}}}
	writer.holdBatch(1, start, nil)
	require.Empty(t, writer.listLateSiblings(start))
	require.Equal(t, []proof.NodeID{reader}, writer.listLateSiblings(start.Add(disconnectedLateTimeout)))
}

func TestOneSilentSiblingDelaysCommitsOnlyByTheReportLifetime(t *testing.T) {
	const witness = reader + 1
	now := time.Unix(1000, 0)
	writer := newReportingBarrier(now)
	now = now.Add(2 * MaxCommitDelay)
	for height, mark := range []Mark{Attached, Detached} {
		isReleased := false
		writer.setMark(reader, mark, now)
		writer.holdBatch(proof.Height(height+1), now, func() { isReleased = true })
		require.Zero(t, writer.releaseDue(now), "two silent siblings")
		writer.acknowledge(witness, proof.Height(height+1))
		require.Equal(t, now.Add(skipDelay), writer.releaseDue(now))
		require.False(t, isReleased)
		now = now.Add(skipDelay)
		writer.releaseDue(now)
		require.True(t, isReleased, "mark=%d", mark)
	}
}
