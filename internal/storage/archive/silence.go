package archive

import (
	"fmt"
	"sync"
	"time"
)

// Once minSilentReadCount reads of single frames wait, and nothing has answered for maxSilence, further ones fail at once. Each
// holds a client's connection, so within frameTimeout they would leave none for the statements that need no archive.
const minSilentReadCount, maxSilence = 16, 250 * time.Millisecond

// silenceMonitor notices an archive that has stopped answering, long before a read times out. It is safe for concurrent use.
type silenceMonitor struct {
	mutex        sync.Mutex
	waitingCount int
	// silenceStart is the last answer or, if that is later, the start of the read that brought waitingCount to its minimum.
	silenceStart time.Time
}

// beginRead returns an ErrUnavailable, or else endRead must follow.
func (monitor *silenceMonitor) beginRead(now time.Time) error {
	monitor.mutex.Lock()
	defer monitor.mutex.Unlock()
	if monitor.waitingCount < minSilentReadCount {
		monitor.silenceStart = now
	} else if silence := now.Sub(monitor.silenceStart); silence > maxSilence {
		return fmt.Errorf("%w: it has answered none of %d reads for %v", ErrUnavailable, monitor.waitingCount, silence.Round(time.Millisecond))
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
	monitor.silenceStart = time.Now()
}
