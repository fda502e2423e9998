package console

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestInterruptedScanSkipsNoRow(t *testing.T) {
	collector := &pageCollector{deadline: time.Now().Add(-time.Second)}
	collector.addMatch(scannedRow{indexKey: []byte{1}})
	require.True(t, collector.isExhausted())
	require.NoError(t, collector.stopAt([]byte{9}))
	require.Equal(t, []byte{9}, collector.getNextStart())

	collector = &pageCollector{deadline: time.Now().Add(time.Hour)}
	for index := 0; !collector.isExhausted(); index++ {
		collector.addMatch(scannedRow{indexKey: []byte{byte(index >> 8), byte(index)}})
	}
	require.NoError(t, collector.stopAt([]byte{0xff}))
	require.Equal(t, maxMatchCount, collector.matchCount)
	require.Equal(t, []byte{0, pageSize}, collector.getNextStart())

	collector.compareRows = func(_, _ scannedRow) int { return 0 }
	require.False(t, collector.isExhausted())
	require.ErrorContains(t, collector.stopAt([]byte{0xff}), "cannot be sorted")
}
