package dispatch

import (
	"slices"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/priority"
)

// readyQueue holds the sockets that have input. One with priority passes the others, except those that arrived over
// priority.GetHeadStart before it. So each request is served or refused in bounded time.
type readyQueue struct {
	prioritized, ordinary socketQueue
	detector              priority.OverloadDetector
	// totalDelay sums the waits of all sockets that have been taken. It may wrap around.
	totalDelay time.Duration
}

type readySocket struct {
	socket    *Socket
	readyTime time.Time
}

// socketQueue is a FIFO that reuses its memory.
type socketQueue struct {
	sockets    []readySocket
	firstIndex int
}

func (queue *socketQueue) countSockets() int { return len(queue.sockets) - queue.firstIndex }

// getFirstTime requires a socket in the queue.
func (queue *socketQueue) getFirstTime() time.Time { return queue.sockets[queue.firstIndex].readyTime }

// takeFirst requires a socket in the queue.
func (queue *socketQueue) takeFirst() (first readySocket) {
	first, queue.sockets[queue.firstIndex] = queue.sockets[queue.firstIndex], readySocket{}
	if queue.firstIndex++; queue.firstIndex >= queue.countSockets() {
		queue.sockets, queue.firstIndex = slices.Delete(queue.sockets, 0, queue.firstIndex), 0
	}
	return first
}

func (queue *readyQueue) countSockets() int {
	return queue.prioritized.countSockets() + queue.ordinary.countSockets()
}

func (queue *readyQueue) addSocket(socket *Socket, now time.Time) {
	selected := &queue.ordinary
	if socket.hasPriority || socket.parked != nil {
		selected = &queue.prioritized
	}
	selected.sockets = append(selected.sockets, readySocket{socket, now})
}

// takeSocket requires a socket in the queue.
func (queue *readyQueue) takeSocket(now time.Time) (_ *Socket, isOverdue bool) {
	prioritized, ordinary := &queue.prioritized, &queue.ordinary
	if ordinary.countSockets() == 0 || prioritized.countSockets() > 0 && prioritized.getFirstTime().Sub(ordinary.getFirstTime()) <= priority.GetHeadStart(queue.countSockets()) {
		first := prioritized.takeFirst()
		queue.totalDelay += now.Sub(first.readyTime)
		return first.socket, false
	}
	first := ordinary.takeFirst()
	queue.totalDelay += now.Sub(first.readyTime)
	return first.socket, queue.detector.ShouldRefuse(now, now.Sub(first.readyTime), queue.countSockets())
}

// GetQueueDelay returns how long the oldest request without priority has waited for a worker, or 0 if there is none.
func (dispatcher *Dispatcher) GetQueueDelay() time.Duration {
	dispatcher.mutex.Lock()
	defer dispatcher.mutex.Unlock()
	if dispatcher.ready.ordinary.countSockets() == 0 {
		return 0
	}
	return time.Since(dispatcher.ready.ordinary.getFirstTime())
}
