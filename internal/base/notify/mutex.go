package notify

import (
	"context"
	"sync"
)

// Mutex is a lock whose holder may wait for the network or for time. Unlike with a sync.Mutex, a waiter can be
// canceled, and does not stop a virtual clock. The zero value is unlocked.
type Mutex struct {
	create sync.Once
	// held has an element while the mutex is locked.
	held chan struct{}
}

// Lock waits for the lock. Waiters are served in order.
func (mutex *Mutex) Lock() { _ = mutex.LockContext(context.Background()) }

// LockContext is Lock, but returns an error without the lock if ctx ends while another goroutine holds it.
func (mutex *Mutex) LockContext(ctx context.Context) error {
	mutex.create.Do(func() { mutex.held = make(chan struct{}, 1) })
	select {
	case mutex.held <- struct{}{}:
		return nil
	default:
	}
	select {
	case mutex.held <- struct{}{}:
		return nil
	case <-ctx.Done():
		return ctx.Err()
	}
}

// Unlock releases the lock.
func (mutex *Mutex) Unlock() { <-mutex.held }
