package bench

import (
	"context"
	"math/rand/v2"
	"sync"
	"time"
)

// schedule divides a run into a warm-up and steps of equal duration. Times are offsets from startTime.
type schedule struct {
	startTime            time.Time
	warmup, stepDuration time.Duration
	stepCount            int
}

func (s *schedule) getElapsed() time.Duration { return time.Since(s.startTime) }

func (s *schedule) getStepStart(step int) time.Duration {
	return s.warmup + time.Duration(step)*s.stepDuration
}

func (s *schedule) getEnd() time.Duration { return s.getStepStart(s.stepCount) }

// findStep returns the step that contains offset. During the warm-up it returns 0 and false.
func (s *schedule) findStep(offset time.Duration) (step int, isMeasured bool) {
	step = int(max(0, offset-s.warmup) / s.stepDuration)
	return step, offset >= s.warmup && step < s.stepCount
}

// sleepUntil reports whether ctx is still active at offset.
func (s *schedule) sleepUntil(ctx context.Context, offset time.Duration, sleep func(time.Duration)) bool {
	for ctx.Err() == nil {
		remaining := offset - s.getElapsed()
		if remaining <= 0 {
			return true
		}
		sleep(min(remaining, 500*time.Millisecond))
	}
	return false
}

// arrivalProcess is one party's Poisson process. A free client takes the next arrival and sleeps
// until its time. If every client is busy, arrivals are taken late, and the delay counts as latency.
type arrivalProcess struct {
	schedule *schedule
	rates    []int
	share    float64

	mutex       sync.Mutex
	random      *rand.Rand
	lastArrival time.Duration
}

// takeNextArrival returns the next intended start, or the schedule's end if there is none.
func (p *arrivalProcess) takeNextArrival() time.Duration {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	for p.lastArrival < p.schedule.getEnd() {
		step, _ := p.schedule.findStep(p.lastArrival)
		stepEnd := p.schedule.getStepStart(step + 1)
		gapSeconds := p.random.ExpFloat64() / (float64(p.rates[step]) * p.share) // infinite at rate 0
		if gapSeconds < (stepEnd - p.lastArrival).Seconds() {
			p.lastArrival += time.Duration(gapSeconds * float64(time.Second))
			break
		}
		p.lastArrival = stepEnd
	}
	return p.lastArrival
}
