package engine

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestThrottleRefusesTheRightPasswordUntilItsDelayEnds(t *testing.T) {
	var throttle loginThrottle
	pair, now := loginPair{"clerk", "10.0.0.7"}, time.Unix(1, 0)
	tryPassword := func(pair loginPair, isRight bool) bool {
		succeeded, _ := throttle.tryLogin(pair, now, func() bool { return isRight })
		return succeeded
	}
	for range MaxFailedLogins {
		require.True(t, tryPassword(pair, true))
		require.False(t, tryPassword(pair, false))
	}
	require.False(t, tryPassword(pair, true))
	require.True(t, tryPassword(loginPair{"clerk", "10.0.0.8"}, true))
	now = now.Add(failedLoginInterval)
	require.True(t, tryPassword(pair, true))
	require.False(t, tryPassword(pair, false))
	require.False(t, tryPassword(pair, true))
}
