package notify

import "sync"

// Parker suspends one task until another goroutine wakes it. The task's owner can implement it more cheaply than with
// a blocked goroutine. Park may return early, so the task calls it in a loop that checks what it waits for.
type Parker interface {
	// Park returns once Unpark has been called since the previous Park returned. Only the task calls it.
	Park()
	// Unpark does not block. Any goroutine may call it at any time, also after the task has ended.
	Unpark()
}

// GoroutineParker is the Parker that blocks the calling goroutine. The zero value is ready for use.
type GoroutineParker struct {
	create sync.Once
	permit chan struct{}
}

func (parker *GoroutineParker) getPermit() chan struct{} {
	parker.create.Do(func() { parker.permit = make(chan struct{}, 1) })
	return parker.permit
}

// Park implements Parker.
func (parker *GoroutineParker) Park() { <-parker.getPermit() }

// Unpark implements Parker.
func (parker *GoroutineParker) Unpark() {
	select {
	case parker.getPermit() <- struct{}{}:
	default:
	}
}

// EnsureParker returns parker, or a new GoroutineParker if it is nil.
func EnsureParker(parker Parker) Parker {
	if parker == nil {
		return new(GoroutineParker)
	}
	return parker
}
