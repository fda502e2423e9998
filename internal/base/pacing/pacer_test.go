package pacing

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestPauseShrinksWithUrgency(t *testing.T) {
	require.Equal(t, 2*time.Millisecond, new(Pacer).computePause())
	for urgency, expected := range map[float64]time.Duration{-1: 2 * time.Millisecond, 0: 2 * time.Millisecond, 0.5: time.Millisecond, 1: 0, 2: 0} {
		pacer := Pacer{GetUrgency: func() float64 { return urgency }}
		require.Equal(t, expected, pacer.computePause())
		pacer.CanPause = func() bool { return false }
		require.Zero(t, pacer.computePause())
	}
}

func TestPauseIsExtendedOnlyWhileReplayLags(t *testing.T) {
	require.Equal(t, time.Second, ExtendPause(time.Second, nil))
	require.Equal(t, time.Second, ExtendPause(time.Second, func() bool { return false }))
	require.Equal(t, 10*time.Second, ExtendPause(time.Second, func() bool { return true }))
}
