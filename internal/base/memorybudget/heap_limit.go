package memorybudget

import (
	"math"
	"runtime/debug"
	"sync"
)

// heapLimiter keeps the heap and the mapped bytes together within three quarters of the budget. The heap keeps at least half.
type heapLimiter struct {
	mutex sync.Mutex
	// budget is 0 unless limitHeap has set limit.
	budget             Budget
	limit, mappedBytes int64
}

var heap heapLimiter

func (limiter *heapLimiter) isLimited() bool {
	limiter.mutex.Lock()
	defer limiter.mutex.Unlock()
	return limiter.budget != 0
}

// updateLimit requires the mutex. It moves in steps, because each change stops the world.
func (limiter *heapLimiter) updateLimit() {
	const stepsPerBudget = 64
	step := max(int64(limiter.budget/stepsPerBudget), 1)
	if limit := max(limiter.budget.getHeapLimit()-limiter.mappedBytes/step*step, int64(limiter.budget/2)); limiter.budget != 0 && limit != limiter.limit {
		limiter.limit = limit
		debug.SetMemoryLimit(limit)
	}
}

// limitHeap sets the garbage collector's limit, unless GOMEMLIMIT has set one.
func (budget Budget) limitHeap() {
	heap.mutex.Lock()
	defer heap.mutex.Unlock()
	if debug.SetMemoryLimit(-1) == math.MaxInt64 {
		heap.budget, heap.limit = budget, 0
		heap.updateLimit()
	}
}

// AddMappedBytes records memory outside the heap that should stay resident. byteCount is negative when it is released.
func AddMappedBytes(byteCount int) {
	heap.mutex.Lock()
	defer heap.mutex.Unlock()
	heap.mappedBytes += int64(byteCount)
	heap.updateLimit()
}
