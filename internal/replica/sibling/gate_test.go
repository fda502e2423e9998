package sibling

import (
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof"
)

const reader proof.NodeID = 2

// countMissedWrites simulates a writer and a lagging sibling, and counts the sibling's reads that are
// allowed although it has not applied an answered commit.
func countMissedWrites(seed uint64, getRequiredConfirmation func(Mark, time.Time) time.Time) (readCount, missedCount int) {
	type batch struct {
		checkpointTime time.Time
		mark           Mark
	}
	random := rand.New(rand.NewPCG(seed, 0))
	now := time.Unix(1000, 0)
	ledger := []batch{{}}
	writer := gate{siblings: map[proof.NodeID]*progress{reader: {}}}
	var writerHeight, readerHeight, answeredHeight proof.Height
	for range 2000 {
		now = now.Add(time.Duration(1+random.IntN(100)) * time.Millisecond)
		newestHeight := proof.Height(len(ledger) - 1)
		switch step := random.IntN(8); {
		case step == 0:
			mark := ledger[newestHeight].mark
			if random.IntN(8) == 0 {
				mark = Detached - mark
			}
			ledger = append(ledger, batch{now, mark})
			continue
		case step <= 3 && writerHeight < newestHeight:
			writerHeight++
			height := writerHeight
			writer.setMark(reader, ledger[height].mark, now)
			writer.held = append(writer.held, heldBatch{height, now, func() { answeredHeight = height }})
		case step == 4:
			readerHeight = min(newestHeight, readerHeight+proof.Height(random.IntN(4)))
		case step == 5:
			writer.acknowledge(reader, readerHeight)
		}
		writer.releaseDue(now)
		confirmedTime := now
		if readerHeight < newestHeight {
			confirmedTime = ledger[readerHeight+1].checkpointTime
		}
		if !confirmedTime.Before(getRequiredConfirmation(ledger[readerHeight].mark, now)) {
			readCount++
			if readerHeight < answeredHeight {
				missedCount++
			}
		}
	}
	return readCount, missedCount
}

func TestAllowedReadSeesEveryAnsweredCommit(t *testing.T) {
	for seed := range uint64(100) {
		readCount, missedCount := countMissedWrites(seed, GetRequiredConfirmation)
		require.Positive(t, readCount, "seed=%d", seed)
		require.Zero(t, missedCount, "seed=%d", seed)
	}
}

func TestSimulationDetectsReaderThatIgnoresItsMark(t *testing.T) {
	_, missedCount := countMissedWrites(1, func(_ Mark, readStart time.Time) time.Time { return readStart.Add(-Window) })
	require.Positive(t, missedCount)
}

func TestOnlyAnAttachedSiblingKeepsDelayingCommits(t *testing.T) {
	start := time.Unix(1000, 0)
	for mark, expected := range map[Mark][2]bool{Attached: {false, false}, Detached: {false, true}, Stopped: {true, true}} {
		writer := gate{siblings: map[proof.NodeID]*progress{}}
		writer.setMark(reader, mark, start)
		var actual [2]bool
		for index, now := range []time.Time{start, start.Add(Window + 1)} {
			actual[index] = writer.isDue(heldBatch{height: 1, appliedTime: now}, now)
		}
		require.Equal(t, expected, actual, "mark=%d", mark)

		writer.held = []heldBatch{{height: 1, appliedTime: start}}
		require.Empty(t, writer.listLateSiblings(start))
		require.Equal(t, mark == Attached, len(writer.listLateSiblings(start.Add(lateTimeout))) == 1, "mark=%d", mark)
	}
}

func TestEarlierCommitIsReleasedByAnAcknowledgementOrAfterOneWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		group := &Group{appliedHeight: 9, gate: gate{siblings: map[proof.NodeID]*progress{reader: {acknowledgedHeight: 5}}}}
		measureWait := func(height proof.Height) time.Duration {
			start := time.Now()
			require.NoError(t, group.WaitForRelease(t.Context(), height))
			return time.Since(start)
		}
		require.Zero(t, measureWait(5))
		require.Greater(t, measureWait(6), Window)
		require.Zero(t, measureWait(9))
		group.appliedHeight = 10
		require.Greater(t, measureWait(10), Window)
	})
}

func TestSiblingWithAClosedConnectionIsLateSooner(t *testing.T) {
	start := time.Unix(1000, 0)
	writer := gate{
		siblings: map[proof.NodeID]*progress{reader: {hasLostConnection: true}, reader + 1: {}},
		held:     []heldBatch{{height: 1, appliedTime: start}},
	}
	require.Empty(t, writer.listLateSiblings(start))
	require.Equal(t, []proof.NodeID{reader}, writer.listLateSiblings(start.Add(disconnectedLateTimeout)))
}
