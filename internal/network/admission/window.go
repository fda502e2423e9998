package admission

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/proof"
)

const (
	// maxPartyWeight is about a third of a second of replay for ordinary transactions.
	maxPartyWeight = 4 << 20
	// Beyond the total limit, a party may have only an equal share of it. The limit is minTotalWeight plus the weight that was
	// ordered within about creditTime and is already replayed, so it is large only while the links and replay drain it quickly.
	// It then holds about 0.6 s of their rate, so shorter round trips do not limit the throughput.
	minTotalWeight, maxTotalWeight = 1 << 20, 16 << 20
	creditTime                     = time.Second
	// A new leader knows no rate and has a backlog, so its limit is at least initialTotalWeight for initialDuration.
	initialTotalWeight, initialDuration = 8 << 20, time.Second
	// A replica node reports its height at once after replaying ProgressReportBytes, and ProgressReportInterval after its last
	// report if it has replayed MinProgressReportBytes.
	ProgressReportBytes, MinProgressReportBytes = maxPartyWeight / 4, minTotalWeight / 4
	ProgressReportInterval                      = 40 * time.Millisecond
	// progressLifetime is how long a height, and a submission that is not reported as replayed, count.
	progressLifetime = 3 * time.Second
)

// window bounds the weight that is ordered but not replayed. Unlike a throttle it needs no measurement, so it limits
// the start of a flood, and a flood that saturates the parties' links before their replay.
type window struct {
	progress map[proof.PartyID]progressReport
	// hasNewProgress is set if progress has changed since submissions was last compared with it.
	hasNewProgress bool
	// submissions are those that may be unreplayed, oldest first.
	submissions   []unreplayedSubmission
	weightByParty map[proof.PartyID]int
	totalWeight   int
	// credit sums the weights of the replayed submissions, each decayed from when it was ordered until creditUpdateTime.
	credit           float64
	creditUpdateTime time.Duration
	// initialEndTime is 0 before the first submission.
	initialEndTime time.Duration
}

type progressReport struct {
	height proof.Height
	expiry time.Duration
}

type unreplayedSubmission struct {
	height proof.Height
	party  proof.PartyID
	weight int
	expiry time.Duration
}

// addProgress keeps the report of the party's fastest running node.
func (w *window) addProgress(now time.Duration, party proof.PartyID, height proof.Height) {
	if previous := w.progress[party]; height >= previous.height || now >= previous.expiry {
		w.progress[party], w.hasNewProgress = progressReport{height, now + progressLifetime}, true
	}
}

func (w *window) addSubmission(now time.Duration, party proof.PartyID, height proof.Height, weight int) {
	w.removeSubmissions(now, 0)
	w.initialEndTime = cmp.Or(w.initialEndTime, now+initialDuration)
	w.submissions = append(w.submissions, unreplayedSubmission{height, party, weight, now + progressLifetime})
	w.weightByParty[party] += weight
	w.totalWeight += weight
	w.hasNewProgress = true
}

func (w *window) removeSubmissions(now time.Duration, replayedHeight proof.Height) {
	for len(w.submissions) > 0 && (w.submissions[0].height <= replayedHeight || now >= w.submissions[0].expiry) {
		w.weightByParty[w.submissions[0].party] -= w.submissions[0].weight
		w.totalWeight -= w.submissions[0].weight
		orderTime := w.submissions[0].expiry - progressLifetime
		w.credit, w.creditUpdateTime = w.getCredit(orderTime)+float64(w.submissions[0].weight), orderTime
		w.submissions = w.submissions[1:]
	}
}

func (w *window) getCredit(now time.Duration) float64 {
	return w.credit * math.Exp(-float64(now-w.creditUpdateTime)/float64(creditTime))
}

// isFull counts nextWeight toward the party's share. Otherwise each party could exceed the total limit by a whole submission.
func (w *window) isFull(now time.Duration, party proof.PartyID, nextWeight, partyCount int) bool {
	weight := w.weightByParty[party]
	if weight >= maxPartyWeight {
		// A load that delays no other party may keep what replay drains in a quarter of creditTime, which hides the reads of cold data.
		return weight < w.totalWeight || weight >= min(int(w.getCredit(now))/4, maxTotalWeight)
	} else if w.totalWeight < minTotalWeight {
		return false
	}
	limit := min(minTotalWeight+int(w.getCredit(now)), maxTotalWeight)
	if now < w.initialEndTime {
		limit = max(limit, initialTotalWeight)
	}
	return w.totalWeight >= limit && weight+nextWeight > limit/partyCount
}

// getReadyTime returns now if party may submit nextWeight, and otherwise when to ask again unless a report arrives first.
func (w *window) getReadyTime(now time.Duration, party proof.PartyID, nextWeight int, parties []proof.Party) time.Duration {
	if !w.isFull(now, party, nextWeight, len(parties)) {
		return now
	}
	if w.removeSubmissions(now, 0); w.hasNewProgress && len(w.submissions) > 0 {
		w.hasNewProgress = false
		w.removeSubmissions(now, w.findReplayedHeight(now, parties))
	}
	if w.isFull(now, party, nextWeight, len(parties)) {
		return w.submissions[0].expiry
	}
	return now
}

// findReplayedHeight follows the faster half of the reporting parties, unless the others are at most a third of all.
func (w *window) findReplayedHeight(now time.Duration, parties []proof.Party) proof.Height {
	var heights []proof.Height
	for index := range parties {
		if report := w.progress[parties[index].ID]; now < report.expiry {
			heights = append(heights, report.height)
		}
	}
	slices.Sort(heights)
	if index := max(len(heights)/2, len(parties)/3); index < len(heights) {
		return heights[index]
	}
	return w.submissions[len(w.submissions)-1].height
}
