package lease

import (
	"context"
	"maps"
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	maxOrdinarySlotPeriod = 150 * time.Millisecond
	// MaxSlotPeriod bounds the delay of a write, whatever the nodes report. A long period, for the readers that fit
	// into no ordinary one, is followed by ordinary ones for at least as long.
	MaxSlotPeriod = 300 * time.Millisecond
	// MaxExposure is the longest exposure for which the leader grants a period.
	MaxExposure = MaxSlotPeriod - minReadWindow
	// MaxLongSlotInterval bounds the time between the starts of two long periods that readers need.
	MaxLongSlotInterval = 2*MaxSlotPeriod + maxOrdinarySlotPeriod
	// longExposureLifetime ends the long periods after the last report that needs them.
	longExposureLifetime = 3 * time.Second
	// defaultSlotPeriod applies until a node has reported an exposure within exposureLifetime.
	defaultSlotPeriod = 60 * time.Millisecond
	exposureLifetime  = time.Minute
	// The period is the readers' exposure plus the window in which they may start: minReadWindow and a third of the exposure.
	// The readers of a long period have all been waiting for it, so theirs is longReadWindow.
	minReadWindow  = 4 * time.Millisecond
	longReadWindow = 25 * time.Millisecond
	// slotIdleTimeout ends the slots, and their messages, after the last held submission.
	slotIdleTimeout = 3 * time.Second
	// slotOrderTimeout bounds the wait for a slot's submissions to appear in a batch.
	slotOrderTimeout = 25 * time.Millisecond
	// maxHeldBytes bounds one party's held submissions. Each counts heldOverheadBytes more than its length.
	maxHeldBytes      = 4 << 20
	heldOverheadBytes = 1 << 10
)

// heldSubmissions wait for the next slot.
type heldSubmissions struct {
	submitFunctions []func()
	bytesByParty    map[proof.PartyID]int
}

// HoldUntilSlot calls submit at the next write slot, in order of arrival. It does so at once if party has exceeded its limit.
func (s *Server) HoldUntilSlot(party proof.PartyID, byteCount int, submit func()) {
	isHeld := false
	s.updateQueues(func(time.Time) {
		if s.held.bytesByParty == nil {
			s.held.bytesByParty = map[proof.PartyID]int{}
		}
		isHeld = s.held.bytesByParty[party] < maxHeldBytes
		if isHeld {
			s.held.bytesByParty[party] += byteCount + heldOverheadBytes
			s.held.submitFunctions = append(s.held.submitFunctions, submit)
		}
	})
	if !isHeld {
		submit()
	}
	select {
	case s.slotRequests <- struct{}{}:
	default:
	}
}

func (s *Server) runSlots(ctx context.Context) {
	for {
		select {
		case <-ctx.Done():
			return
		case <-s.slotRequests:
		}
		var slotHeight proof.Height
		for lastUseTime := time.Now(); time.Since(lastUseTime) < slotIdleTimeout; {
			if notify.Sleep(ctx, s.announceSlot(slotHeight)) != nil {
				return
			}
			if s.orderHeldSubmissions() {
				lastUseTime, slotHeight = time.Now(), s.ledger.Height()
			}
		}
	}
}

// announceSlot tells all nodes that a slot has ended at height, and returns the time until the next.
func (s *Server) announceSlot(height proof.Height) (period time.Duration) {
	s.updateQueues(func(now time.Time) {
		period = s.queues.selectSlotPeriod(now)
		announcement := &message{kind: kindSlot, height: height, duration: period}
		for listener := range s.queues.sessions {
			listener.send(announcement)
		}
	})
	return period
}

// selectSlotPeriod returns the period that starts at now.
func (q *queues) selectSlotPeriod(now time.Time) time.Duration {
	ordinaryPeriod, longPeriod := q.computeSlotPeriod(now), time.Duration(0)
	for reporter := range q.sessions {
		if exposure := reporter.exposure; now.Sub(reporter.exposureTime) < longExposureLifetime && exposure+minReadWindow > ordinaryPeriod && exposure <= MaxExposure {
			longPeriod = max(longPeriod, min(exposure+longReadWindow, MaxSlotPeriod))
		}
	}
	if longPeriod == 0 || now.Before(q.longSlotTime) {
		return ordinaryPeriod
	}
	q.longSlotTime = now.Add(2 * longPeriod)
	return longPeriod
}

// computeSlotPeriod returns the ordinary period. It serves the slowest party, unless that needs more than twice the median party's time.
func (q *queues) computeSlotPeriod(now time.Time) time.Duration {
	exposuresByParty := map[proof.PartyID]time.Duration{}
	for reporter := range q.sessions {
		if now.Sub(reporter.exposureTime) < exposureLifetime && reporter.exposure+minReadWindow <= maxOrdinarySlotPeriod {
			exposuresByParty[reporter.party] = max(exposuresByParty[reporter.party], reporter.exposure)
		}
	}
	exposures := slices.Sorted(maps.Values(exposuresByParty))
	if len(exposures) == 0 {
		return defaultSlotPeriod
	}
	exposure := min(exposures[len(exposures)-1], 2*exposures[(len(exposures)-1)/2])
	return min(exposure+exposure/3+minReadWindow, maxOrdinarySlotPeriod)
}

// orderHeldSubmissions reports whether there were any. It returns once they are in the ledger.
func (s *Server) orderHeldSubmissions() bool {
	var held heldSubmissions
	s.updateQueues(func(time.Time) { held, s.held = s.held, heldSubmissions{} })
	height, timeout := s.ledger.Height(), time.After(slotOrderTimeout)
	for _, submit := range held.submitFunctions {
		submit()
	}
	for missingCount := len(held.submitFunctions); missingCount > 0; {
		changed := s.ledger.Changed()
		if height < s.ledger.Height() {
			height++
			missingCount -= s.countSlotSubmissions(height)
			continue
		}
		select {
		case <-changed:
		case <-timeout:
			return true
		}
	}
	return len(held.submitFunctions) > 0
}

// countSlotSubmissions returns 0 for a batch that a new leader has truncated.
func (s *Server) countSlotSubmissions(height proof.Height) (count int) {
	batch, err := s.ledger.ReadBatch(height)
	if err != nil {
		return 0
	}
	for index := range batch.Submissions {
		if batch.Submissions[index].Sequence >= proof.FirstSlotSequence {
			count++
		}
	}
	return count
}
