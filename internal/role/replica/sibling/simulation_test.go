package sibling

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof"
)

func newReportingBarrier(now time.Time) *replyBarrier {
	writer := &replyBarrier{siblings: map[proof.NodeID]*progress{}, reportingSince: now}
	writer.self.setMark(Attached, now)
	writer.setMark(reader, Attached, now)
	writer.setMark(reader+1, Attached, now)
	return writer
}

// readerDefects removes conditions from the read rule.
type readerDefects struct{ ignoresMark, ignoresReports bool }

// countMissedWrites simulates a writer, with index 0, and two lagging siblings. It counts the reads that are
// allowed although their node has not applied an answered commit.
func countMissedWrites(seed uint64, defects readerDefects) (readCount, missedCount int) {
	type batch struct {
		checkpointTime time.Time
		marks          [3]Mark
	}
	random, now := rand.New(rand.NewPCG(seed, 0)), time.Unix(1000, 0)
	ledger, writer := []batch{{}}, newReportingBarrier(now)
	var heights [3]proof.Height
	var reports [3]reportList
	var answeredHeight proof.Height
	for range 3000 {
		now = now.Add(1 + time.Duration(random.Int64N(int64(200*time.Millisecond))>>random.IntN(8)))
		newestHeight, node := proof.Height(len(ledger)-1), 1+random.IntN(2)
		switch step := random.IntN(12); {
		case step == 0:
			marks := ledger[newestHeight].marks
			if random.IntN(8) == 0 {
				marks[random.IntN(3)] = Detached
			} else if random.IntN(3) == 0 {
				marks = [3]Mark{}
			}
			ledger = append(ledger, batch{now, marks})
			continue
		case step <= 3 && heights[0] < newestHeight:
			heights[0]++
			height, marks := heights[0], ledger[heights[0]].marks
			writer.self.setMark(marks[0], now)
			writer.setMark(reader, marks[1], now)
			writer.setMark(reader+1, marks[2], now)
			writer.holdBatch(height, now, func() { answeredHeight = height })
		case step <= 5:
			heights[node] = min(newestHeight, heights[node]+proof.Height(random.IntN(4)))
		case step <= 8:
			writer.acknowledge(reader+proof.NodeID(node-1), heights[node])
		default:
			reports[node] = reports[node].withReport(report{heights[(node+1+random.IntN(2))%3], now, now}, heights[node])
		}
		writer.releaseDue(now)

		height, marks, confirmedTime := heights[node], ledger[heights[node]].marks, now
		if height < newestHeight {
			confirmedTime = ledger[height+1].checkpointTime
		}
		if defects.ignoresMark {
			marks[node] = Attached
		}
		hasReport := defects.ignoresReports || !NeedsReports([]Mark{marks[0], marks[3-node]}) || reports[node].allowsRead(height, confirmedTime, now)
		if hasReport && !confirmedTime.Before(GetRequiredConfirmation(marks[node], now)) {
			readCount++
			if height < answeredHeight {
				missedCount++
			}
		}
	}
	return readCount, missedCount
}

func TestAllowedReadSeesEveryAnsweredCommit(t *testing.T) {
	for seed := range uint64(200) {
		readCount, missedCount := countMissedWrites(seed, readerDefects{})
		require.Positive(t, readCount, "seed=%d", seed)
		require.Zero(t, missedCount, "seed=%d", seed)
	}
}

func TestSimulationDetectsEachMissingCondition(t *testing.T) {
	for _, defects := range []readerDefects{{ignoresMark: true}, {ignoresReports: true}} {
		_, missedCount := countMissedWrites(1, defects)
		require.Positive(t, missedCount, "%+v", defects)
	}
}

// A sibling acknowledges height 8, loses it in a restart, and reports height 7 to a read that has waited since then.
func TestWaitingReadRejectsTheReportOfARestartedSibling(t *testing.T) {
	confirmedTime := time.Unix(1000, 0)
	readStart := confirmedTime.Add(2 * skipDelay)
	reportTime := readStart.Add(MaxCommitDelay + time.Millisecond)
	reports := reportList{{height: 7, requestTime: readStart, receiveTime: reportTime}}
	require.False(t, reports.allowsRead(7, confirmedTime, readStart))
	require.True(t, reports.allowsRead(8, reportTime.Add(-MaxCommitDelay), readStart))
}
