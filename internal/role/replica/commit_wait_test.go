package replica

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOnlyASlowCommitIsSignaled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var timer slowCommitTimer
		var waiters []*commitWaiter
		const step, stepsPerDelay = slowCommitDelay / 10, 10
		for range 5 * stepsPerDelay {
			waiters = append(waiters, &commitWaiter{wake: make(chan struct{}, 1)})
			timer.addWaiter(waiters[len(waiters)-1])
			time.Sleep(step)
			synctest.Wait()
			for index, waiter := range waiters {
				switch age, isReleased := len(waiters)-index, index%2 == 0; {
				case age < stepsPerDelay || isReleased:
					require.Empty(t, waiter.wake, "waiter %d after %d steps", index, age)
					waiter.isReleased.Store(isReleased && age >= stepsPerDelay-1)
				case age >= 2*stepsPerDelay:
					require.Len(t, waiter.wake, 1, "waiter %d after %d steps", index, age)
				}
			}
		}
	})
}
