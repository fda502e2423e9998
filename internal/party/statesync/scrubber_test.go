package statesync

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestScrubSleepsLessInALargerState(t *testing.T) {
	for rowCount, expected := range map[uint64]time.Duration{0: 49 * time.Millisecond, 1e8: 49 * time.Millisecond, 1e9: 4600 * time.Microsecond, 1e11: 2 * time.Millisecond} {
		require.InDelta(t, expected, chooseSleep(8*rowCount, rowCount), float64(100*time.Microsecond), "rowCount=%d", rowCount)
	}
}
