package replica

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof"
)

func TestPauseAfterAJobStepGrowsWithTheLoad(t *testing.T) {
	const stepDuration, fullPause = 10 * time.Millisecond, maxJobPauseFactor * 10 * time.Millisecond
	for _, test := range []struct {
		busyPercent  time.Duration
		isOverloaded bool
		expected     time.Duration
	}{{0, false, 0}, {50, false, fullPause / 2}, {300, false, fullPause}, {0, true, fullPause}} {
		synctest.Test(t, func(t *testing.T) {
			var pacer jobPacer
			for range 2000 {
				time.Sleep(time.Millisecond)
				pacer.observeBatch(1, 0, time.Millisecond*test.busyPercent/100)
			}
			timestamp := proof.NewTimestamp(time.Now())
			pacer.observeBatch(timestamp, timestamp.Add(stepDuration), time.Second) // The step's own time is no load.
			require.InDelta(t, test.expected, pacer.getRemainingPause(time.Time{}, test.isOverloaded), float64(time.Millisecond), "%+v", test)

			time.Sleep(fullPause)
			require.LessOrEqual(t, pacer.getRemainingPause(time.Time{}, true), time.Duration(0))
			require.Equal(t, fullPause, pacer.getRemainingPause(time.Now(), true), "the requested step has not arrived")
		})
	}
}
