package transport

import (
	"sync"
	"time"
)

// StartKeepAlives sends an empty frame of the given kind every second until stop returns, so that a peer with a short
// timeout can wait for a long computation.
func (conn *Conn) StartKeepAlives(kind byte) (stop func()) {
	const interval = time.Second
	stopped := make(chan struct{})
	var sending sync.WaitGroup
	sending.Go(func() {
		for {
			select {
			case <-stopped:
				return
			case <-time.After(interval):
				_ = conn.Send(kind) // The sender of the reply gets the same error.
			}
		}
	})
	return func() {
		close(stopped)
		sending.Wait()
	}
}
