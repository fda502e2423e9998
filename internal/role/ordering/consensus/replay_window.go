package consensus

import (
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/proof"
)

const (
	// maxUnreplayedBytes is about a third of a second of replay for ordinary transactions, and twice what
	// 100,000 of them per second keep in flight at a wide-area round trip.
	maxUnreplayedBytes = 4 << 20
	// progressLifetime is how long a report, and a batch that is not reported as replayed, count.
	progressLifetime = 3 * time.Second
)

// replayWindow keeps the leader from ordering faster than the parties replay. Otherwise one party's
// flood would make every replica stale; with it, the flood waits in the fair queue. It follows the faster
// half of the reporting parties, so a slow, dead or lying minority neither slows nor disables it.
type replayWindow struct {
	reports map[proof.PartyID]progressReport
	// batches are the unreplayed ones, oldest first.
	batches         []unreplayedBatch
	unreplayedBytes int
}

type progressReport struct {
	height proof.Height
	expiry time.Duration
}

type unreplayedBatch struct {
	height proof.Height
	size   int
	expiry time.Duration
}

// estimateReplayBytes counts a tiny transaction as an ordinary one, because it takes as long to replay.
func estimateReplayBytes(size, transactionCount int) int {
	return max(size, costPerTransaction*transactionCount)
}

// ObserveProgress records that a node of party has replayed the ledger up to height.
func (node *Node) ObserveProgress(party proof.PartyID, height proof.Height) {
	node.handleInput(func() {
		if node.acceptsRequests() {
			node.leadership.pacer.window.addReport(node.now, party, height)
		}
	})
}

// addReport keeps the report of the party's fastest running node.
func (window *replayWindow) addReport(now time.Duration, party proof.PartyID, height proof.Height) {
	if window.reports == nil {
		window.reports = map[proof.PartyID]progressReport{}
	}
	if previous := window.reports[party]; height >= previous.height || now >= previous.expiry {
		window.reports[party] = progressReport{height, now + progressLifetime}
	}
}

func (window *replayWindow) addBatch(now time.Duration, height proof.Height, size int) {
	window.removeBatches(now, 0)
	window.batches = append(window.batches, unreplayedBatch{height, size, now + progressLifetime})
	window.unreplayedBytes += size
}

func (window *replayWindow) removeBatches(now time.Duration, replayedHeight proof.Height) {
	for len(window.batches) > 0 && (window.batches[0].height <= replayedHeight || now >= window.batches[0].expiry) {
		window.unreplayedBytes -= window.batches[0].size
		window.batches = window.batches[1:]
	}
}

// getFreeBytes returns how many more bytes may be ordered. If none, it also returns when to ask again
// unless a report arrives first.
func (window *replayWindow) getFreeBytes(now time.Duration) (freeBytes int, retryTime time.Duration) {
	if window.unreplayedBytes < maxUnreplayedBytes/2 {
		return maxUnreplayedBytes - window.unreplayedBytes, 0
	}
	var heights []proof.Height
	for _, report := range window.reports {
		if now < report.expiry {
			heights = append(heights, report.height)
		}
	}
	replayedHeight := window.batches[len(window.batches)-1].height
	slices.Sort(heights)
	if len(heights) > 0 {
		replayedHeight = heights[len(heights)/2]
	}
	window.removeBatches(now, replayedHeight)
	if window.unreplayedBytes >= maxUnreplayedBytes {
		return 0, window.batches[0].expiry
	}
	return maxUnreplayedBytes - window.unreplayedBytes, 0
}
