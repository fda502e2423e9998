// Package notify broadcasts "something changed" to goroutines that wait in a select.
package notify

import (
	"context"
	"sync"
	"time"
)

// Signal wakes every waiter on Broadcast. The zero value is ready for use, and a Broadcast without
// waiters does not allocate.
type Signal struct {
	mutex   sync.Mutex
	channel chan struct{}
}

// Changed returns a channel that the next Broadcast closes. Call it before reading the guarded
// state, or a change between the read and the call is missed.
func (signal *Signal) Changed() <-chan struct{} {
	signal.mutex.Lock()
	defer signal.mutex.Unlock()
	if signal.channel == nil {
		signal.channel = make(chan struct{})
	}
	return signal.channel
}

// Broadcast closes the channels that Changed has returned so far.
func (signal *Signal) Broadcast() {
	signal.mutex.Lock()
	defer signal.mutex.Unlock()
	if signal.channel != nil {
		close(signal.channel)
		signal.channel = nil
	}
}

// Sleep waits for duration, or returns ctx.Err() if ctx ends first.
func Sleep(ctx context.Context, duration time.Duration) error {
	select {
	case <-time.After(duration):
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}
