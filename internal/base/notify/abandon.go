package notify

import "context"

// maxAbandonedCount bounds the work and memory that canceled callers leave behind.
const maxAbandonedCount = 4

var abandonedSlots = make(chan struct{}, maxAbandonedCount)

// ComputeOrAbandon returns the result of compute, which cannot be interrupted but ends by itself. If ctx ends first, it returns
// the cause and lets compute finish in the background, as soon as fewer than maxAbandonedCount others do.
// A panic of compute reaches the caller, unless that has returned.
func ComputeOrAbandon[T any](ctx context.Context, compute func() T) (result T, _ error) {
	if ctx.Err() != nil {
		return result, context.Cause(ctx)
	}
	var computed T
	panics := make(chan any, 1)
	go func() {
		defer func() { panics <- recover() }()
		computed = compute()
	}()
	var cause any
	select {
	case cause = <-panics:
	case <-ctx.Done():
		select {
		case cause = <-panics:
		case abandonedSlots <- struct{}{}:
			go func() {
				<-panics
				<-abandonedSlots
			}()
			return result, context.Cause(ctx)
		}
	}
	if cause != nil {
		panic(cause)
	}
	return computed, nil
}
