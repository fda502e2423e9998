package sqlclient

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

// offerAttempts makes ten attempts per millisecond for a second, of which the node accepts capacity per millisecond.
func offerAttempts(throttle *Throttle, capacity int) (sentCount, acceptedCount int) {
	for credit, step := 0, 0; step < 1000; step++ {
		credit = min(credit+capacity, 50*capacity)
		for range 10 {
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
		sentCount, _ := offerAttempts(&throttle, 10)
		require.Equal(t, 10_000, sentCount)
		for range 4 {
			offerAttempts(&throttle, 2)
		}
		sentCount, acceptedCount := offerAttempts(&throttle, 2)
		require.InDelta(t, 2000, acceptedCount, 100)
		require.Less(t, sentCount, 2700)
		for range 8 {
			sentCount, _ = offerAttempts(&throttle, 10)
		}
		require.Equal(t, 10_000, sentCount)
	})
}
