package dispatch

import (
	"time"

	"github.com/vinterhall/vinterdb/internal/base/priority"
)

// readyQueue holds the sockets that have input. One with priority passes the others, except those that arrived over
// priority.MaxQueueDelay before it. So each request is served or refused in bounded time.
type readyQueue struct {
	prioritized, ordinary []readySocket
	detector              priority.OverloadDetector
}

type readySocket struct {
	socket    *Socket
	readyTime time.Time
}

func (queue *readyQueue) countSockets() int { return len(queue.prioritized) + len(queue.ordinary) }

func (queue *readyQueue) addSocket(socket *Socket, now time.Time) {
	if socket.hasPriority || socket.parked != nil {
		queue.prioritized = append(queue.prioritized, readySocket{socket, now})
	} else {
		queue.ordinary = append(queue.ordinary, readySocket{socket, now})
	}
}

// takeSocket requires a socket in the queue.
func (queue *readyQueue) takeSocket(now time.Time) (_ *Socket, isOverdue bool) {
	if len(queue.ordinary) == 0 || len(queue.prioritized) > 0 && queue.prioritized[0].readyTime.Sub(queue.ordinary[0].readyTime) <= priority.MaxQueueDelay {
		return takeFirst(&queue.prioritized).socket, false
	}
	first := takeFirst(&queue.ordinary)
	return first.socket, queue.detector.ShouldRefuse(now, now.Sub(first.readyTime), queue.countSockets())
}

func takeFirst(sockets *[]readySocket) (first readySocket) {
	first, (*sockets)[0], *sockets = (*sockets)[0], readySocket{}, (*sockets)[1:]
	return first
}

// GetQueueDelay returns how long the oldest request without priority has waited for a worker, or 0 if there is none.
func (dispatcher *Dispatcher) GetQueueDelay() time.Duration {
	dispatcher.mutex.Lock()
	defer dispatcher.mutex.Unlock()
	if len(dispatcher.ready.ordinary) == 0 {
		return 0
	}
	return time.Since(dispatcher.ready.ordinary[0].readyTime)
}
