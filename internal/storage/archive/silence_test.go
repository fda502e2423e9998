package archive

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPauseOfTheProcessIsNoSilenceOfTheArchive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var monitor silenceMonitor
		for range minSilentReadCount {
			require.NoError(t, monitor.beginRead())
		}
		time.Sleep(time.Minute)
		require.NoError(t, monitor.beginRead())

		monitor.recordAnswer()
		start := time.Now()
		for monitor.beginRead() == nil {
			time.Sleep(time.Millisecond)
		}
		require.Equal(t, maxSilence+time.Millisecond, time.Since(start))
		monitor.recordAnswer()
		require.NoError(t, monitor.beginRead())
	})
}
