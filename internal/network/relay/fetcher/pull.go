package fetcher

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/proof"
)

const (
	// Each source has a window, which limits its bytes in flight. It grows while replies take less than two round trips and
	// targetDelay, and shrinks otherwise. So the windows together fill the link, but a heartbeat waits behind no longer a queue.
	targetDelay        = 100 * time.Millisecond
	minWindowBytes     = 8 << 10
	initialWindowBytes = 32 << 10
	maxWindowBytes     = 4 << 20
	// A range is meant to have a part of the window, so that the next request is sent before the source runs out.
	rangesPerWindow   = 3
	maxRangeBytes     = 128 << 10
	initialBatchBytes = 4 << 10
	// MaxRangeBatches is the most batches in a RequestRange, and MaxRangeCount the most ranges at a time.
	MaxRangeBatches = 512
	MaxRangeCount   = 256
	// maxBufferedBytes limits the received ranges that wait for a lower one.
	maxBufferedBytes = 32 << 20

	// A request whose batches another source has may be silent for silenceTimeout beyond the link's present delay.
	silenceTimeout = 150 * time.Millisecond
	// After rateTimeout, a reply must have arrived at minBytesPerSecond, or from a sibling at minSiblingBytesPerSecond.
	rateTimeout              = 8 * time.Second
	minBytesPerSecond        = 2 << 10
	minSiblingBytesPerSecond = 1 << 20

	// A node whose stream fails again within holdPeriod keeps pulling for a time that doubles up to maxHoldDuration. One
	// connection may be unable to carry the stream, as with heavy packet loss.
	holdPeriod      = 5 * time.Second
	minHoldDuration = 2 * time.Second
	maxHoldDuration = 32 * time.Second
)

// pullState is the state of a node that is Pulling or Draining.
type pullState struct {
	// ranges ascends in height.
	ranges []heightRange
	// batchBytes is the moving average of a batch's size as sent.
	batchBytes int
	// answeredTime is the latest instant at which a request to a source outside the party is known to have been answerable by
	// now, however long the link's queue is.
	answeredTime instant
	hold         backoff
	// drainTime is when the node last entered Draining.
	drainTime instant
}

// heightRange is a request for the batches in (afterHeight, lastHeight], or its reply.
type heightRange struct {
	afterHeight, lastHeight proof.Height
	source                  *source
	isReceived              bool
	// byteCount is the expected size as sent until isReceived, and then the size in memory.
	byteCount   int
	requestTime instant
	// startBytes is source.receivedBytes at requestTime.
	startBytes uint64
}

// HasRange reports whether a range starts at afterHeight. The caller discards the received ones for which it is false.
func (m *Machine) HasRange(afterHeight proof.Height) bool {
	_, found := m.findRangeIndex(afterHeight)
	return found
}

func (m *Machine) findRangeIndex(afterHeight proof.Height) (index int, found bool) {
	return slices.BinarySearchFunc(m.pull.ranges, afterHeight, func(next heightRange, height proof.Height) int { return cmp.Compare(next.afterHeight, height) })
}

func (m *Machine) startPulling() {
	m.enterState(Pulling)
	pull := &m.pull
	if m.now-pull.drainTime < holdPeriod {
		pull.hold.extend(m.now, minHoldDuration, maxHoldDuration)
	}
	for _, source := range m.sources {
		source.windowBytes = initialWindowBytes
	}
}

func (m *Machine) updateRanges() {
	pull := &m.pull
	pull.ranges = slices.DeleteFunc(pull.ranges, func(done heightRange) bool { return done.isReceived && done.lastHeight <= m.ledger.height })
	for _, source := range m.sources {
		if request := m.findOldestRequest(source); request != nil && m.isOverdue(request) {
			m.abandonSource(source)
		}
	}
	if _, limit := m.findGap(); m.state == Draining && (limit != math.MaxUint64 || m.hasPassed(pull.drainTime+maxStreamLag+4*m.getLogRoundTrip())) {
		m.state = Pulling
	}
	if m.state == Pulling {
		m.requestRanges()
	}
	if m.state == Draining && len(pull.ranges) == 0 {
		m.enterState(Streaming)
		m.stream.lateTime = m.now
		if m.updateStream(); m.state == Pulling {
			m.requestRanges()
		}
	}
}

// updateWindow takes a reply of byteCount bytes that arrived duration after its request, and still counts as in flight.
func (m *Machine) updateWindow(sender *source, byteCount int, duration time.Duration) {
	const maxGrowth, maxReduction = 2, 0.5
	change := min(max((2*sender.roundTrip+targetDelay).Seconds()/max(duration, time.Millisecond).Seconds()-1, -maxReduction), maxGrowth)
	if change < 0 || m.countBytesInFlight(sender) >= sender.windowBytes/4 {
		sender.windowBytes = min(max(sender.windowBytes+int(change*float64(byteCount)), minWindowBytes), maxWindowBytes)
	}
}

// findGap returns the lowest heights (afterHeight, limit] that neither the ledger nor a range has.
func (m *Machine) findGap() (afterHeight, limit proof.Height) {
	afterHeight = m.ledger.height
	for _, next := range m.pull.ranges {
		if next.afterHeight > afterHeight {
			return afterHeight, next.afterHeight
		}
		afterHeight = max(afterHeight, next.lastHeight)
	}
	return afterHeight, math.MaxUint64
}

func (m *Machine) countBytesInFlight(source *source) (byteCount int) {
	for _, next := range m.pull.ranges {
		if next.source == source && !next.isReceived {
			byteCount += next.byteCount
		}
	}
	return byteCount
}

func (m *Machine) isBufferFull() bool {
	byteCount := 0
	for _, next := range m.pull.ranges {
		if next.isReceived {
			byteCount += next.byteCount
		}
	}
	return byteCount >= maxBufferedBytes || len(m.pull.ranges) >= MaxRangeCount
}

// requestRanges fills the windows, lowest heights first, and enters Draining if nothing is left to request.
func (m *Machine) requestRanges() {
	pull := &m.pull
	for {
		afterHeight, limit := m.findGap()
		source := m.findRangeSource(afterHeight)
		if source == nil {
			isHeld := !m.hasPassed(pull.hold.endTime) && m.findSource(isWatchable) != nil
			if limit != math.MaxUint64 && afterHeight == m.ledger.height || len(pull.ranges) == 0 && !isHeld {
				m.enterState(Draining)
			} else if limit == math.MaxUint64 && !isHeld {
				m.state = Draining
			}
			pull.drainTime = m.now
			return
		}
		batchCount := min(max(1, min(source.windowBytes/rangesPerWindow, maxRangeBytes)/pull.batchBytes), MaxRangeBatches)
		lastHeight := min(afterHeight+proof.Height(batchCount), limit, source.status.Height)
		byteCount := int(lastHeight-afterHeight) * pull.batchBytes
		inFlight := m.countBytesInFlight(source)
		if afterHeight > m.ledger.height && (inFlight > 0 && inFlight+byteCount > source.windowBytes || m.isBufferFull()) {
			return
		}
		index, _ := m.findRangeIndex(afterHeight)
		pull.ranges = slices.Insert(pull.ranges, index, heightRange{
			afterHeight: afterHeight, lastHeight: lastHeight, source: source, byteCount: byteCount, requestTime: m.now, startBytes: source.receivedBytes,
		})
		m.setSubscribed(source, false)
		m.actions = append(m.actions, Action{RequestRange, source.ID, afterHeight, lastHeight, 2 * byteCount})
		m.hasPassed(m.now + source.roundTrip + silenceTimeout)
	}
}

func servesRanges(source *source) bool { return source.isConnected && !source.isPreviousRelease }

// findRangeSource returns the source for the batches after afterHeight, or nil. Sources of equal standing share the
// requests. A suspect one gets none while another log node could stream.
func (m *Machine) findRangeSource(afterHeight proof.Height) (best *source) {
	leader := m.findLeader()
	hasHealthyLog := m.findSource(func(log *source) bool {
		return isLogNode(log) && log.isConnected && m.isResponsive(log) && !m.isSuspect(log) && log.status.Height >= m.ledger.height
	}) != nil
	for _, next := range m.sources {
		if !servesRanges(next) || next.status.Height <= afterHeight || m.isFetching(next) || hasHealthyLog && m.isSuspect(next) {
			continue
		}
		if best == nil || cmp.Or(
			cmp.Compare(m.getSuspicion(best), m.getSuspicion(next)),
			compareBools(next.Kind == Sibling, best.Kind == Sibling),
			compareBools(next != leader, best != leader),
			cmp.Compare(m.countBytesInFlight(best)*next.windowBytes, m.countBytesInFlight(next)*best.windowBytes)) > 0 {
			best = next
		}
	}
	return best
}

// findOldestRequest returns the range that source must answer next, or nil.
func (m *Machine) findOldestRequest(source *source) (oldest *heightRange) {
	for index := range m.pull.ranges {
		if next := &m.pull.ranges[index]; next.source == source && !next.isReceived && (oldest == nil || next.requestTime < oldest.requestTime) {
			oldest = next
		}
	}
	return oldest
}

func (m *Machine) isOverdue(request *heightRange) bool {
	requested, minRate := request.source, float64(minBytesPerSecond)
	silenceEnd := max(request.requestTime, requested.receiveTime) + requested.roundTrip + silenceTimeout
	isSilent := m.pull.answeredTime >= silenceEnd
	if requested.Kind == Sibling {
		isSilent, minRate = m.hasPassed(silenceEnd), minSiblingBytesPerSecond
	}
	hasAlternative := m.findSource(func(other *source) bool {
		return other != requested && other.isConnected && other.status.Height > request.afterHeight
	}) != nil
	return isSilent && hasAlternative || m.hasPassed(request.requestTime+rateTimeout) &&
		float64(requested.receivedBytes-request.startBytes) < minRate*(m.now-request.requestTime).Seconds()
}

// recordRange also abandons the sources that this reply shows to be slow: they have had their request for much longer, and
// have sent less. So a large batch, or a link that is slow for all, blames nobody.
func (m *Machine) recordRange(sender *source, reply RangeReceived) {
	pull := &m.pull
	index := slices.IndexFunc(pull.ranges, func(request heightRange) bool {
		return request.source == sender && !request.isReceived && request.afterHeight == reply.AfterHeight
	})
	if index < 0 {
		return
	}
	received := &pull.ranges[index]
	duration := m.now - received.requestTime
	m.updateWindow(sender, reply.WireBytes, duration)
	received.isReceived, received.lastHeight, received.byteCount = true, reply.LastHeight, reply.DecodedBytes
	pull.batchBytes = max(1, (pull.batchBytes+reply.WireBytes/int(reply.LastHeight-reply.AfterHeight))/2)
	for _, other := range m.sources {
		if request := m.findOldestRequest(other); request != nil && other != sender && (other.Kind == Sibling || sender.Kind != Sibling) &&
			m.now-request.requestTime > 2*duration+other.roundTrip+targetDelay && other.receivedBytes-request.startBytes < uint64(reply.WireBytes) {
			m.abandonSource(other)
		}
	}
}
