package dispatch

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/priority"
)

func TestPriorityIsBoundedByTheQueueDelay(t *testing.T) {
	var queue readyQueue
	start, ordinary, early, late := time.Now(), new(Socket), &Socket{hasPriority: true}, &Socket{hasPriority: true}
	queue.addSocket(ordinary, start)
	queue.addSocket(early, start.Add(priority.MaxQueueDelay))
	queue.addSocket(late, start.Add(priority.MaxQueueDelay+1))
	for _, expected := range []*Socket{early, ordinary, late} {
		actual, isOverdue := queue.takeSocket(start.Add(time.Second))
		require.Same(t, expected, actual)
		require.False(t, isOverdue)
	}
	require.Zero(t, queue.countSockets())
}
