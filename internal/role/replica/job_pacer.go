package replica

import (
	"math"
	"sync"
	"time"

	"github.com/vinterhall/vinterdb/proof"
)

const (
	// The pause after a job's step is up to maxJobPauseFactor times the step's duration in ledger time, which measures its work.
	maxJobPauseFactor = 10
	maxJobPause       = 250 * time.Millisecond
	// busyTimeConstant averages the share of time in which replay is busy with transactions.
	busyTimeConstant = 250 * time.Millisecond
	// minOverloadQueueDelay is the wait of SQL requests from which a job takes its longest pauses.
	minOverloadQueueDelay = 5 * time.Millisecond
)

// jobPacer spaces the requests for the steps of schema jobs in proportion to the transactions' load. Every node replays
// each step, so the node's own replay stands in for that of the others. The zero value is ready.
type jobPacer struct {
	mutex sync.Mutex
	// The latest step lasts for stepDuration until stepEnd in ledger time, and was applied at stepAppliedTime.
	stepEnd         proof.Timestamp
	stepDuration    time.Duration
	stepAppliedTime time.Time
	// busyShare was current at busyTime.
	busyShare float64
	busyTime  time.Time
}

// observeBatch follows each batch after which a job exists. stepEnd is the latest catalog.Job.StepTime.
func (pacer *jobPacer) observeBatch(timestamp, stepEnd proof.Timestamp, replayDuration time.Duration) {
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	now := time.Now()
	if stepEnd != pacer.stepEnd {
		pacer.stepEnd, pacer.stepDuration, pacer.stepAppliedTime = stepEnd, max(0, stepEnd.Time().Sub(timestamp.Time())), now
		return
	}
	pacer.busyShare, pacer.busyTime = pacer.getBusyShare(now)+float64(replayDuration)/float64(busyTimeConstant), now
}

// getBusyShare requires the mutex.
func (pacer *jobPacer) getBusyShare(now time.Time) float64 {
	return pacer.busyShare * math.Exp(-float64(now.Sub(pacer.busyTime))/float64(busyTimeConstant))
}

// getRemainingPause counts from the latest step, because siblings request steps too, or from the node's own later request.
func (pacer *jobPacer) getRemainingPause(requestTime time.Time, isOverloaded bool) time.Duration {
	pacer.mutex.Lock()
	defer pacer.mutex.Unlock()
	now, load := time.Now(), 1.0
	if !isOverloaded {
		load = min(1, pacer.getBusyShare(now))
	}
	pause := min(time.Duration(maxJobPauseFactor*load*float64(pacer.stepDuration)), maxJobPause)
	return pause - min(now.Sub(requestTime), now.Sub(pacer.stepAppliedTime))
}
