package priority

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const serviceTime = 100 * time.Microsecond

// queueModel is one server with a FIFO queue. A refusal takes no time.
type queueModel struct {
	detector                 OverloadDetector
	now                      time.Time
	arrivalTimes             []time.Time
	credit                   float64
	servedCount, refuseCount int
	maxDelay                 time.Duration
}

// run offers load times the capacity for duration, and counts from zero.
func (model *queueModel) run(load float64, duration time.Duration) {
	model.servedCount, model.refuseCount, model.maxDelay = 0, 0, 0
	for range duration / serviceTime {
		model.now = model.now.Add(serviceTime)
		for model.credit += load; model.credit >= 1; model.credit-- {
			model.arrivalTimes = append(model.arrivalTimes, model.now)
		}
		for len(model.arrivalTimes) > 0 {
			delay := model.now.Sub(model.arrivalTimes[0])
			model.arrivalTimes = model.arrivalTimes[1:]
			if !model.detector.ShouldRefuse(model.now, delay, len(model.arrivalTimes)) {
				model.servedCount, model.maxDelay = model.servedCount+1, max(model.maxDelay, delay)
				break
			}
			model.refuseCount++
		}
	}
}

// stall stops the process. It sees the requests that arrived meanwhile only afterwards.
func (model *queueModel) stall(load float64, duration time.Duration) {
	model.now, model.credit = model.now.Add(duration), model.credit+load*float64(duration/serviceTime)
}

func TestOverloadIsShedUntilItEnds(t *testing.T) {
	for _, load := range []float64{1.1, 3, 10} {
		model := &queueModel{now: time.Unix(1, 0)}
		model.run(load, 2*time.Second)
		require.Less(t, model.maxDelay, 250*time.Millisecond, "load=%v", load)
		model.run(load, time.Second)
		require.Equal(t, MaxQueueDelay, model.maxDelay, "load=%v", load)
		require.EqualValues(t, time.Second/serviceTime, model.servedCount, "load=%v", load)
		model.run(0.5, 500*time.Millisecond)
		model.stall(0.5, 300*time.Millisecond)
		model.run(0.5, time.Second)
		require.Zero(t, model.refuseCount, "load=%v", load)
	}
}

func TestBurstIsShedBeforeTheWindowEnds(t *testing.T) {
	model := &queueModel{now: time.Unix(1, 0)}
	model.run(3, overloadWindow)
	require.NotZero(t, model.refuseCount)
	require.Less(t, model.maxDelay, minOverloadDelay)
}

func TestBacklogAfterAStallIsNotShed(t *testing.T) {
	for _, stall := range []time.Duration{100 * time.Millisecond, 300 * time.Millisecond, 500 * time.Millisecond} {
		model := &queueModel{now: time.Unix(1, 0)}
		for range 3 {
			model.stall(0.75, stall)
			model.run(0.75, 2*time.Second)
			require.Greater(t, model.maxDelay, MaxQueueDelay)
			require.Zero(t, model.refuseCount, "stall=%v", stall)
		}
	}
}

func TestPoolThatKeepsTheNodeBusyIsNotShed(t *testing.T) {
	var detector OverloadDetector
	for second := range int64(10) {
		require.False(t, detector.ShouldRefuse(time.Unix(second+1, 0), minOverloadDelay, 10*MinOverloadLength))
	}
}

func TestShortQueueIsNotShed(t *testing.T) {
	var detector OverloadDetector
	for second := range int64(10) {
		require.False(t, detector.ShouldRefuse(time.Unix(second, 0), time.Minute, MinOverloadLength-1))
	}
}
