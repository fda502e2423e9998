package archive

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
)

func TestCompressionHurriesOnlyAtAHighRateOrOnRequest(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var archive Archive
		for _, step := range []struct {
			bytesPerSecond int
			expected       Compression
		}{{maxFastBytesPerSecond, Fast}, {2 * maxFastBytesPerSecond, hurried}, {maxFastBytesPerSecond / 2, Fast}} {
			var actual Compression
			for range 30 {
				time.Sleep(time.Second)
				actual = archive.ChooseCompression(step.bytesPerSecond)
			}
			require.Equal(t, step.expected, actual, "bytes_per_second=%d", step.bytesPerSecond)
		}
		archive.HurryCompression()
		require.Equal(t, hurried, archive.ChooseCompression(1))
		time.Sleep(hurryDuration)
		require.Equal(t, Fast, archive.ChooseCompression(1))
	})
}
