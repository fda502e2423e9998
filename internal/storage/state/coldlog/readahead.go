package coldlog

import "sync"

const (
	streamCount = 32
	// A stream continues with a group up to maxStrideGroups from its last one.
	maxStrideGroups = 4
	// A stream reads ahead from its minStepCount-th step on, by twice its steps so far, within these bounds. A request costs as
	// much CPU time as five frames.
	minStepCount, minWindowGroups, maxWindowGroups = 2, 12, 512
)

// streamTable detects sequential reads of groups, in either direction. It belongs to the log and not to a cursor, because
// exports and proofs use a new cursor for each height or record.
type streamTable struct {
	mutex   sync.Mutex
	streams []stream // nil until the first read.
	time    uint64
}

type stream struct {
	lastGroup int64
	// direction is 1 or -1, and requestedCount the number of groups beyond lastGroup that have been prefetched.
	direction, stepCount, requestedCount int64
	// expiryTime grows with stepCount, so that random reads replace each other.
	expiryTime uint64
}

// recordRead returns the groups to prefetch.
func (table *streamTable) recordRead(group int64) (first, end int64) {
	table.mutex.Lock()
	defer table.mutex.Unlock()
	if table.time++; table.streams == nil {
		table.streams = make([]stream, streamCount)
	}
	victim := &table.streams[0]
	for index := range table.streams {
		candidate := &table.streams[index]
		if distance := group - candidate.lastGroup; candidate.expiryTime > 0 && max(distance, -distance) <= maxStrideGroups {
			first, end = candidate.advance(distance)
			candidate.expiryTime = table.time + uint64(min(candidate.stepCount, maxWindowGroups))*streamCount
			return first, end
		}
		if candidate.expiryTime < victim.expiryTime {
			victim = candidate
		}
	}
	*victim = stream{lastGroup: group, expiryTime: table.time}
	return 0, 0
}

func (current *stream) advance(distance int64) (first, end int64) {
	if current.stepCount < minStepCount && distance*current.direction <= 0 && distance != 0 {
		current.direction, current.stepCount = distance/max(distance, -distance), 0
	}
	if distance*current.direction <= 0 {
		return 0, 0
	}
	current.lastGroup, current.stepCount = current.lastGroup+distance, current.stepCount+1
	current.requestedCount -= distance * current.direction
	window := min(max(2*current.stepCount, minWindowGroups), maxWindowGroups)
	if current.stepCount < minStepCount || current.requestedCount > window/2 {
		return 0, 0
	}
	nearest := max(current.requestedCount, -1) + 1
	current.requestedCount = nearest + window - 1
	if current.direction > 0 {
		return current.lastGroup + nearest, current.lastGroup + nearest + window
	}
	return current.lastGroup - current.requestedCount, current.lastGroup - nearest + 1
}

func (log *Log) readAhead(group uint64) {
	first, end := log.streams.recordRead(int64(group))
	for index, endIndex := uint64(max(first, 0))*groupLength, min(uint64(max(end, 0))*groupLength, log.End()); index < endIndex; {
		holder := log.findObject(index)
		next := min(endIndex, holder.End())
		log.options.Archive.PrefetchFrames(&holder.Object, holder.findFrame(index), int((next-index)/groupLength))
		index = next
	}
}
