package notify_test

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/notify"
)

func TestMutexWaiterLetsTimePassAndCanBeCanceled(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var mutex notify.Mutex
		start := time.Now()
		mutex.Lock()
		time.AfterFunc(time.Hour, mutex.Unlock)
		ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
		defer cancel()
		require.ErrorIs(t, mutex.LockContext(ctx), context.DeadlineExceeded)
		mutex.Lock()
		require.Equal(t, time.Hour, time.Since(start))
	})
}
