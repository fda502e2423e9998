package readthrough

import (
	"context"
	"iter"
	"sync"
)

// RunCancelable returns the result of read, which may wait for a Source, or the error of ctx once that ends. read then
// finishes in the background, so it must use nothing that the caller changes afterwards. Its panic reaches a waiting caller.
func RunCancelable[Result any](ctx context.Context, read func() (Result, error)) (zero Result, _ error) {
	if ctx.Err() != nil {
		return zero, ctx.Err()
	}
	var result Result
	var err error
	finished := make(chan any, 1)
	go func() {
		defer func() { finished <- recover() }()
		result, err = read()
	}()
	select {
	case panicValue := <-finished:
		if panicValue != nil {
			panic(panicValue)
		}
		return result, err
	case <-ctx.Done():
		return zero, ctx.Err()
	}
}

// IterateCancelable applies RunCancelable to each step of sequence. It stops after yielding an error.
func IterateCancelable[Item any](ctx context.Context, sequence iter.Seq2[Item, error]) iter.Seq2[Item, error] {
	return func(yield func(Item, error) bool) {
		var stepMutex sync.Mutex
		next, stop := iter.Pull2(sequence)
		defer func() {
			go func() { // A step may still be running.
				stepMutex.Lock()
				defer stepMutex.Unlock()
				stop()
			}()
		}()
		for {
			item, err := RunCancelable(ctx, func() (*Item, error) {
				stepMutex.Lock()
				defer stepMutex.Unlock()
				if item, err, isValid := next(); isValid {
					return &item, err
				}
				return nil, nil
			})
			if err != nil {
				var zero Item
				yield(zero, err)
			}
			if err != nil || item == nil || !yield(*item, nil) {
				return
			}
		}
	}
}
