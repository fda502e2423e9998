//go:build !linux

package bench

import (
	"net"
	"sync"
	"time"
)

// task is an ordinary goroutine. On Linux it is a coroutine of an event loop, which needs less CPU.
type task struct{ body func() }

func runTasks(tasks []*task) error {
	var goroutines sync.WaitGroup
	for _, t := range tasks {
		goroutines.Go(t.body)
	}
	goroutines.Wait()
	return nil
}

func (*task) sleep(duration time.Duration) { time.Sleep(duration) }

func (*task) runBlocking(call func()) { call() }

func (*task) wrapSocket(conn net.Conn) net.Conn { return conn }
