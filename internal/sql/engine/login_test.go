package engine

import (
	"context"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

var guessedPair = loginPair{"clerk", "10.0.0.7"}

// startGuessers retries a wrong password on connectionCount connections until the test ends, and counts the checked ones.
func startGuessers(t *testing.T, throttle *loginThrottle, connectionCount int) (guessCount *atomic.Int64) {
	var guessers sync.WaitGroup
	t.Cleanup(guessers.Wait)
	guessCount = new(atomic.Int64)
	for range connectionCount {
		guessers.Go(func() {
			for t.Context().Err() == nil {
				_, _ = throttle.tryLogin(t.Context(), guessedPair, func() {}, func() bool { return guessCount.Add(1) < 0 })
			}
		})
	}
	synctest.Wait()
	return guessCount
}

func tryRightPassword(throttle *loginThrottle, pair loginPair) (succeeded bool, _ error) {
	return throttle.tryLogin(context.Background(), pair, func() {}, func() bool { return true })
}

func TestRetriesOfAnOldPasswordDoNotLockOutTheNewOne(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var throttle loginThrottle
		guessCount, start := startGuessers(t, &throttle, 15), time.Now()
		for range 20 {
			succeeded, err := tryRightPassword(&throttle, guessedPair)
			require.NoError(t, err)
			require.True(t, succeeded)
		}
		require.LessOrEqual(t, guessCount.Load(), maxFailedLogins+int64(time.Since(start)/failedLoginInterval), "a success must allow no more guesses")
	})
}

func TestParallelGuessesShareOneRate(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var throttle loginThrottle
		guessCount, start := startGuessers(t, &throttle, 200), time.Now()
		for _, pair := range []loginPair{{"clerk", "10.0.0.8"}, {"auditor", "10.0.0.7"}} {
			succeeded, err := tryRightPassword(&throttle, pair)
			require.NoError(t, err)
			require.True(t, succeeded)
		}
		require.Zero(t, time.Since(start))
		_, err := tryRightPassword(&throttle, guessedPair)
		require.ErrorIs(t, err, context.DeadlineExceeded)
		require.InDelta(t, maxFailedLogins+int(loginQueueTimeout/failedLoginInterval), guessCount.Load(), 1)
	})
}
