package archive

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLoadSharesAPrefetchOnlyUntilItsTimeout(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const prefetchTimeout = time.Second
		cache := newByteCache(1 << 20)
		for index, test := range []struct {
			prefetchDuration time.Duration
			expected         string
		}{{prefetchTimeout / 2, "prefetched"}, {readTimeout, "read"}} {
			key, startTime := frameKey{index: index}, time.Now()
			prefetch := cache.startLoad(key)
			time.AfterFunc(test.prefetchDuration, func() { cache.finishLoad(prefetch, []byte("prefetched"), nil) })
			actual, err := cache.load(key, prefetchTimeout, func() ([]byte, error) { return []byte("read"), nil })
			require.NoError(t, err)
			require.Equal(t, test.expected, string(actual))
			require.Equal(t, min(test.prefetchDuration, prefetchTimeout), time.Since(startTime))
			_, isCached := cache.get(key)
			require.True(t, isCached)
			<-prefetch.done
		}
	})
}
