package statesync

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestScrubSleepsLessInALargerState(t *testing.T) {
	for rowCount, expected := range map[uint64]time.Duration{0: 490 * time.Millisecond, 1e8: 490 * time.Millisecond, 1e9: 46 * time.Millisecond, 1e11: 20 * time.Millisecond} {
		require.InDelta(t, expected, chooseSleep(8*rowCount, rowCount), float64(time.Millisecond), "rowCount=%d", rowCount)
	}
}
