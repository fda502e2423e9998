package notify

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

func TestOnlyAFewComputationsAreAbandonedAtATime(t *testing.T) {
	defer func(original chan struct{}) { abandonedSlots = original }(abandonedSlots)
	synctest.Test(t, func(t *testing.T) {
		abandonedSlots = make(chan struct{}, maxAbandonedCount) // synctest.Wait needs a channel of its own goroutines.
		canFinish, results := make(chan struct{}), make(chan error, maxAbandonedCount+1)
		defer close(canFinish)
		ctx, cancel := context.WithCancel(t.Context())
		for range cap(results) {
			go func() {
				_, err := ComputeOrAbandon(ctx, func() struct{} { return <-canFinish })
				results <- err
			}()
		}
		synctest.Wait()
		cancel()
		synctest.Wait()
		require.Len(t, results, maxAbandonedCount)
		require.ErrorIs(t, <-results, context.Canceled)
	})
	assert.PanicsWithValue(t, "failure", func() { _, _ = ComputeOrAbandon(t.Context(), func() int { panic("failure") }) })
}
