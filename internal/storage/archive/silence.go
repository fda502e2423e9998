package archive

import (
	"fmt"
	"sync"
	"time"
)

// Once minSilentReadCount reads of single frames wait, and nothing has answered for maxSilence, further ones fail at once. Each
// holds a client's connection, so within frameTimeout they would leave none for the statements that need no archive.
const minSilentReadCount, maxSilence = 16, 250 * time.Millisecond

// maxSilenceStep is the most that the time between two reads adds to a silence, so that a pause of this process is not taken for one.
const maxSilenceStep = maxSilence / 2

// silenceMonitor notices an archive that has stopped answering, long before a read times out. It is safe for concurrent use.
type silenceMonitor struct {
	mutex        sync.Mutex
	waitingCount int
	// silence has lasted until updateTime, from the last answer or, if that is later, the read that brought waitingCount to its minimum.
	silence    time.Duration
	updateTime time.Time
}

// beginRead returns an ErrUnavailable, or else endRead must follow.
func (monitor *silenceMonitor) beginRead() error {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	now := time.Now()
	monitor.silence, monitor.updateTime = monitor.silence+min(now.Sub(monitor.updateTime), maxSilenceStep), now
	if monitor.waitingCount < minSilentReadCount {
		monitor.silence = 0
	} else if monitor.silence > maxSilence {
		return fmt.Errorf("%w: it has answered none of %d reads for over %v", ErrUnavailable, monitor.waitingCount, maxSilence)
	}
	monitor.waitingCount++
	return nil
}

func (monitor *silenceMonitor) endRead() {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	monitor.waitingCount--
}

func (monitor *silenceMonitor) recordAnswer() {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	monitor.silence, monitor.updateTime = 0, time.Now()
}
