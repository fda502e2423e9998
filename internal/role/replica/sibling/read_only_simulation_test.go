package sibling

import (
	"maps"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/format"
)

// countMissedWritesWithReadOnlyNodes is countMissedWrites for a writer with ID 0 and three lagging siblings, which
// become read-only and attach again. With treatsReadOnlyAsDetached they interpret the marks as release 0.4.0 does.
func countMissedWritesWithReadOnlyNodes(seed uint64, treatsReadOnlyAsDetached bool) (readCount, missedCount int) {
	type batch struct {
		checkpointTime time.Time
		marks          map[proof.NodeID]Mark
	}
	random, now := rand.New(rand.NewPCG(seed, 0)), time.Unix(1000, 0)
	nodes, ledger := []proof.Node{{ID: 0}, {ID: 1}, {ID: 2}, {ID: 3}}, []batch{{marks: map[proof.NodeID]Mark{}}}
	var groups []*Group
	for _, node := range nodes {
		groups = append(groups, newUnconnectedGroup(Config{Self: node}))
		groups[node.ID].setMembersAt(nodes, nil, format.NewRules(4), now)
	}
	applyNextBatch := func(group *Group) {
		group.appliedHeight++
		group.setMembersAt(nodes, ledger[group.appliedHeight].marks, format.NewRules(4), now)
	}
	writer := groups[0]
	var answeredHeight proof.Height
	for range 3000 {
		now = now.Add(1 + time.Duration(random.Int64N(int64(200*time.Millisecond))>>random.IntN(8)))
		newestHeight, id := proof.Height(len(ledger)-1), proof.NodeID(1+random.IntN(3))
		group := groups[id]
		switch step := random.IntN(16); {
		case step == 0:
			marks := maps.Clone(ledger[newestHeight].marks)
			if random.IntN(5) == 0 {
				marks[id] = []Mark{Attached, Attached, Attached, Detached, ReadOnly, ReadOnly}[random.IntN(6)]
			}
			ledger = append(ledger, batch{now, marks})
			continue
		case step <= 3 && writer.appliedHeight < newestHeight:
			applyNextBatch(writer)
			height := writer.appliedHeight
			writer.barrier.holdBatch(height, now, func() { answeredHeight = height })
		case step <= 6:
			for range min(newestHeight-group.appliedHeight, proof.Height(random.IntN(4))) {
				applyNextBatch(group)
			}
		case step <= 11:
			writer.barrier.acknowledge(id, group.appliedHeight)
		default:
			if sender := group.links[proof.NodeID(random.IntN(len(nodes)))]; sender != nil {
				group.addReport(sender, report{groups[sender.peer.ID].appliedHeight, now, now})
			}
		}
		writer.deleteFormerSiblings(now)
		writer.barrier.releaseDue(now)

		height, marks, confirmedTime := group.appliedHeight, ledger[group.appliedHeight].marks, now
		if height < newestHeight {
			confirmedTime = ledger[height+1].checkpointTime
		}
		var siblingMarks []Mark
		for _, node := range nodes {
			if mark := marks[node.ID]; node.ID != id && treatsReadOnlyAsDetached {
				siblingMarks = append(siblingMarks, min(mark, Detached))
			} else if node.ID != id {
				siblingMarks = append(siblingMarks, mark)
			}
		}
		hasReport := !NeedsReports(siblingMarks) || group.reports.Load().allowsRead(height, confirmedTime, now)
		if hasReport && !confirmedTime.Before(GetRequiredConfirmation(marks[id], now)) {
			readCount++
			if height < answeredHeight {
				missedCount++
			}
		}
	}
	return readCount, missedCount
}

func TestAllowedReadSeesEveryAnsweredCommitWhileNodesBecomeReadOnly(t *testing.T) {
	for seed := range uint64(200) {
		readCount, missedCount := countMissedWritesWithReadOnlyNodes(seed, false)
		require.Positive(t, readCount, "seed=%d", seed)
		require.Zero(t, missedCount, "seed=%d", seed)
	}
}

func TestSimulationDetectsAReaderThatTreatsReadOnlyAsDetached(t *testing.T) {
	totalMissedCount := 0
	for seed := range uint64(50) {
		_, missedCount := countMissedWritesWithReadOnlyNodes(seed, true)
		totalMissedCount += missedCount
	}
	require.Positive(t, totalMissedCount)
}
