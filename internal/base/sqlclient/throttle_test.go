package sqlclient

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// offerAttempts makes attemptCount attempts per millisecond for a second, of which the node accepts capacity per millisecond.
func offerAttempts(throttle *Throttle, attemptCount, capacity int) (sentCount, acceptedCount int) {
	for credit, step := 0, 0; step < 1000; step++ {
		credit = min(credit+capacity, 50*capacity)
		for range attemptCount {
			if throttle.AdmitAttempt() != nil {
				continue
			}
			sentCount++
			if credit == 0 {
				throttle.RecordResult(errThrottled)
				continue
			}
			credit, acceptedCount = credit-1, acceptedCount+1
			throttle.RecordResult(nil)
		}
		time.Sleep(time.Millisecond)
	}
	return sentCount, acceptedCount
}

func TestThrottleSendsLittleMoreThanThePartyAccepts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var throttle Throttle
		sentCount, _ := offerAttempts(&throttle, 10, 10)
		require.Equal(t, 10_000, sentCount)
		offerAttempts(&throttle, 10, 2)
		sentCount, acceptedCount := offerAttempts(&throttle, 10, 2)
		require.InDelta(t, 2000, acceptedCount, 20)
		require.Less(t, sentCount, 2300)
		sentCount, _ = offerAttempts(&throttle, 1, 2)
		require.Greater(t, sentCount, 995, "a load below the capacity passes at once")

		offerAttempts(&throttle, 10, 2)
		offerAttempts(&throttle, 10, 10)
		sentCount, _ = offerAttempts(&throttle, 10, 10)
		require.Equal(t, 10_000, sentCount, "a higher capacity is used after a second")
	})
}

func TestThrottleKeepsProbingAPartyThatShedsEverything(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var throttle Throttle
		offerAttempts(&throttle, 10, 0)
		sentCount, _ := offerAttempts(&throttle, 10, 0)
		require.InDelta(t, minAttemptsPerSecond, sentCount, 1)
	})
}
