package dispatch

import "time"

// A time slice is the time for which a worker and its successors start handlers. The next time slice begins with a poll,
// which gives the rest of the process priority. The Go runtime polls the network only on a thread without
// runnable goroutines, or every 10 ms, so workers that keep waking each other would delay the messages that
// their own commits wait for.
//
// A time slice lasts as long as the pause before it, within these bounds. Otherwise long computations on all
// threads would leave the queue only a short time slice every 10 ms.
const (
	minTimeSliceDuration = time.Millisecond
	maxTimeSliceDuration = 50 * time.Millisecond
)

// worker is a goroutine that runs handlers. Its fields are guarded by the dispatcher's mutex.
//
// Before a worker runs a handler, it wakes a successor if more sockets are ready. The Go scheduler keeps that
// goroutine on the worker's thread and starts it as soon as the handler blocks. One successor for the whole
// pool would be enough for progress, but another thread sleeps for about 50 µs before it may steal it.
type worker struct {
	wake chan struct{}
	// predecessor is the worker that woke this one, until this one runs.
	predecessor, successor *worker
	// timeSliceEnd passes from each worker to its successor.
	timeSliceEnd time.Time
	// spare, unless nil, is an idle coroutine whose stack is in this thread's cache.
	spare *coroutine
}

// countSocketsPerWorker returns how many ready sockets one worker serves without help.
func (dispatcher *Dispatcher) countSocketsPerWorker() int {
	return int(time.Duration(dispatcher.pollInterval.Load()) / typicalHandlerDuration)
}

// unlockAndStartTimeSlice wakes a worker if a socket is ready, unless one is about to run anyway.
func (dispatcher *Dispatcher) unlockAndStartTimeSlice() {
	if dispatcher.ready.countSockets() == 0 || dispatcher.wokenWorkerCount > 0 && dispatcher.pollInterval.Load() != 0 {
		dispatcher.mutex.Unlock()
		return
	}
	first := dispatcher.takeIdleWorker()
	now := time.Now()
	first.timeSliceEnd = now.Add(min(max(now.Sub(dispatcher.handlerStart), minTimeSliceDuration), maxTimeSliceDuration))
	dispatcher.mutex.Unlock()
	first.wake <- struct{}{}
}

// unlockAndWakeSuccessor ensures that current has a successor that has not run yet, if more sockets are ready than
// current should serve alone.
func (dispatcher *Dispatcher) unlockAndWakeSuccessor(current *worker) {
	if dispatcher.ready.countSockets() <= dispatcher.countSocketsPerWorker() || current.successor != nil && current.successor.predecessor == current {
		dispatcher.mutex.Unlock()
		return
	}
	successor := dispatcher.takeIdleWorker()
	current.successor, successor.predecessor, successor.timeSliceEnd = successor, current, current.timeSliceEnd
	dispatcher.mutex.Unlock()
	successor.wake <- struct{}{}
}

func (dispatcher *Dispatcher) takeIdleWorker() (idle *worker) {
	dispatcher.wokenWorkerCount++
	if last := len(dispatcher.idleWorkers) - 1; last >= 0 {
		idle, dispatcher.idleWorkers = dispatcher.idleWorkers[last], dispatcher.idleWorkers[:last]
		return idle
	}
	created := &worker{wake: make(chan struct{}, 1)}
	dispatcher.goroutines.Go(func() { dispatcher.runWorker(created) })
	return created
}

func (dispatcher *Dispatcher) runWorker(current *worker) {
	for isClosed := false; !isClosed; {
		<-current.wake
		dispatcher.mutex.Lock()
		current.predecessor = nil
		dispatcher.wokenWorkerCount--
		dispatcher.runReadySockets(current)
		if current.spare != nil {
			dispatcher.idleCoroutines, current.spare = append(dispatcher.idleCoroutines, current.spare), nil
		}
		isClosed = dispatcher.isClosed
		if !isClosed {
			dispatcher.idleWorkers = append(dispatcher.idleWorkers, current)
		}
		dispatcher.mutex.Unlock()
	}
}

// runReadySockets needs the mutex, and releases it during each handler.
func (dispatcher *Dispatcher) runReadySockets(current *worker) {
	for isParked := false; ; {
		if dispatcher.ready.countSockets() == 0 {
			// A handler that parks has usually woken the goroutine that it waits for, which should get this processor.
			isReady := dispatcher.pollUntilReady(current, !isParked)
			if !isReady {
				return
			}
		}
		now := time.Now()
		if now.After(current.timeSliceEnd) {
			dispatcher.requestPoll()
			return
		}
		dispatcher.handlerStart = now
		socket, isOverdue := dispatcher.ready.takeSocket(now)
		running := socket.parked
		if socket.parked = nil; running == nil {
			running, current.spare = current.spare, nil
			if running == nil {
				running = dispatcher.takeIdleCoroutine()
			}
			running.socket, running.isOverdue = socket, isOverdue
		}
		dispatcher.unlockAndWakeSuccessor(current)
		isParked = running.runUntilParked(now)
		dispatcher.mutex.Lock()
		if !isParked && current.spare == nil {
			current.spare = running
		} else if !isParked {
			dispatcher.idleCoroutines = append(dispatcher.idleCoroutines, running)
		}
	}
}

func (dispatcher *Dispatcher) takeIdleCoroutine() (idle *coroutine) {
	last := len(dispatcher.idleCoroutines) - 1
	if last < 0 {
		return newCoroutine()
	}
	idle, dispatcher.idleCoroutines = dispatcher.idleCoroutines[last], dispatcher.idleCoroutines[:last]
	return idle
}
