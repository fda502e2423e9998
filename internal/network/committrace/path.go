package committrace

import (
	"time"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

const (
	pathCount = 1024
	// maxGroupLength is the most batches under one checkpoint whose paths are found.
	maxGroupLength = 64
	// linkWindow is short enough for the drift of two clocks to stay near 0.1 ms.
	linkWindow = 10 * time.Second
)

// Link measures the delay of one connection above its minimum of the last linkWindow or two. The offset between the
// two clocks cancels. The zero value is ready for use. It is not safe for concurrent use.
type Link struct {
	// minimum and previousMinimum are the least differences of the two clocks in this window and the one before.
	minimum, previousMinimum time.Duration
	// windowEnd is on the receiver's clock. It is 0 before the first sample.
	windowEnd time.Duration
}

// MeasureExcessDelay takes readings of the sender's and the receiver's clock for one message.
func (link *Link) MeasureExcessDelay(sendTime, arrivalTime time.Duration) time.Duration {
	difference := arrivalTime - sendTime
	switch {
	case link.windowEnd == 0 || arrivalTime >= link.windowEnd+linkWindow:
		*link = Link{difference, difference, arrivalTime + linkWindow}
	case arrivalTime >= link.windowEnd:
		*link = Link{difference, link.minimum, arrivalTime + linkWindow}
	}
	link.minimum = min(link.minimum, difference)
	return difference - min(link.minimum, link.previousMinimum)
}

// path describes how a batch and then its checkpoint have reached this node. Each node sends it ahead of them, with its own
// part added. It is unauthenticated and affects only metrics.
type path struct {
	// term, height and timestamp are those of the checkpoint's last batch, which the leader appended at appendTime on its clock.
	term       uint64
	height     proof.Height
	timestamp  proof.Timestamp
	appendTime time.Duration
	// durations holds the stages from Distribute to Relay.
	durations [Relay + 1]time.Duration
	// arrivalTime is on this node's clock. The encoding has the time of sending instead.
	arrivalTime time.Duration
}

func (trace *Trace) convertTime(instant time.Time) time.Duration { return instant.Sub(trace.startTime) }

// findPath returns nil if the path of the checkpoint at height is unknown.
func (trace *Trace) findPath(height proof.Height) *path {
	if found := trace.paths[height%pathCount].Load(); found != nil && found.height == height {
		return found
	}
	return nil
}

// StartPath records that this leader appends the batch with header.
func (trace *Trace) StartPath(header *proof.Header) {
	if trace != nil {
		now := trace.convertTime(time.Now())
		trace.paths[header.Height%pathCount].Store(&path{term: header.Term, height: header.Height, timestamp: header.Timestamp, appendTime: now, arrivalTime: now})
	}
}

// ExtendPath adds the time since the arrival of the path at height to stage.
func (trace *Trace) ExtendPath(height proof.Height, stage Stage) {
	if trace == nil {
		return
	}
	if found := trace.findPath(height); found != nil {
		extended := *found
		extended.arrivalTime = trace.convertTime(time.Now())
		extended.durations[stage] += extended.arrivalTime - found.arrivalTime
		trace.paths[height%pathCount].Store(&extended)
	}
}

// EncodePath returns the path of the checkpoint at height, or nil if it is unknown. The time since its arrival
// is added to stage, which is Distribute, Send or Relay.
func (trace *Trace) EncodePath(height proof.Height, stage Stage) []byte {
	if trace == nil {
		return nil
	}
	found := trace.findPath(height)
	if found == nil {
		return nil
	}
	durations, now := found.durations, trace.convertTime(time.Now())
	durations[stage] += now - found.arrivalTime
	buffer := canon.AppendUvarint(canon.AppendUvarint(make([]byte, 0, 64), found.term), found.height)
	buffer = canon.AppendVarint(canon.AppendVarint(canon.AppendVarint(buffer, found.timestamp), found.appendTime), now)
	for _, duration := range durations[Distribute:] {
		buffer = canon.AppendVarint(buffer, duration)
	}
	return buffer
}

// ReceivePath takes a result of EncodePath that has arrived on link, and adds the transfer to stage, which is
// Distribute, Deliver or Relay. The first path to arrive for a height counts.
func (trace *Trace) ReceivePath(link *Link, encoded []byte, stage Stage) error {
	if trace == nil {
		return nil
	}
	reader := canon.NewReader(encoded)
	received := path{
		term: reader.ReadUvarint(), height: proof.Height(reader.ReadUvarint()), timestamp: proof.Timestamp(reader.ReadVarint()),
		appendTime: time.Duration(reader.ReadVarint()), arrivalTime: trace.convertTime(time.Now()),
	}
	sendTime := time.Duration(reader.ReadVarint())
	for passed := Distribute; passed <= Relay; passed++ {
		received.durations[passed] = time.Duration(reader.ReadVarint())
	}
	if err := reader.Finish(); err != nil {
		return err
	}
	received.durations[stage] += link.MeasureExcessDelay(sendTime, received.arrivalTime)
	if known := trace.findPath(received.height); known == nil || known.term < received.term {
		trace.paths[received.height%pathCount].Store(new(received))
	}
	return nil
}

// ObserveOrder records Order for a submission of this node, in the batch with header. It also records the parts
// of Order if a path arrived with the checkpoint, which this node had verified at verifyTime.
func (trace *Trace) ObserveOrder(header *proof.Header, signTime, verifyTime time.Time, transactionCount int) {
	if trace == nil {
		return
	}
	start, end := trace.convertTime(signTime), trace.convertTime(verifyTime)
	trace.mutex.Lock()
	defer trace.mutex.Unlock()
	trace.histograms[Order].addSamples(end-start, transactionCount)
	covering := trace.findCoveringPath(header, end)
	if covering == nil {
		return
	}
	if covering.term != trace.leaderTerm {
		trace.leaderTerm, trace.leaderLink = covering.term, Link{}
	}
	var durations [Propagate + 1]time.Duration
	copy(durations[:], covering.durations[:])
	timeBeforeLastBatch := covering.timestamp.Time().Sub(header.Timestamp.Time())
	durations[Submit] = trace.leaderLink.MeasureExcessDelay(start, covering.appendTime-timeBeforeLastBatch)
	durations[Replicate] += timeBeforeLastBatch
	durations[Receive] = end - covering.arrivalTime
	durations[Propagate] = end - start
	for stage := Submit; stage < Propagate; stage++ {
		durations[Propagate] -= durations[stage]
	}
	for stage := Submit; stage <= Propagate; stage++ {
		trace.histograms[stage].addSamples(durations[stage], transactionCount)
	}
}

// findCoveringPath returns the path of the first checkpoint for the batch with header that arrived before verifyTime, or nil.
func (trace *Trace) findCoveringPath(header *proof.Header, verifyTime time.Duration) *path {
	for height := header.Height; height < header.Height+maxGroupLength; height++ {
		if found := trace.findPath(height); found != nil && found.term == header.Term && found.arrivalTime <= verifyTime {
			return found
		}
	}
	return nil
}
