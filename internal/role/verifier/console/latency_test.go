package console

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/network/node"
)

func TestQuantilesCoverOnlyIncreaseOfValidHistograms(t *testing.T) {
	newBuckets := func(fastCount, slowCount uint64) []node.LatencyBucket {
		return []node.LatencyBucket{{MaxSeconds: 1, Count: fastCount}, {MaxSeconds: 2}, {MaxSeconds: 4, Count: slowCount}}
	}
	counts := histogram{}
	counts.addIncrease(nil, newBuckets(5, 5))
	counts.addIncrease(newBuckets(9, 0), newBuckets(1, 1000))
	counts.addIncrease([]node.LatencyBucket{{MaxSeconds: 1e308}}, []node.LatencyBucket{{MaxSeconds: 1e308, Count: 1000}})
	require.Zero(t, counts.estimateQuantile(0.5))

	counts.addIncrease(newBuckets(10, 500), newBuckets(60, 500))
	counts.addIncrease(newBuckets(0, 0), newBuckets(30, 20))
	require.InDelta(t, 0.625, counts.estimateQuantile(0.5), 1e-9)
	require.InDelta(t, 3.9, counts.estimateQuantile(0.99), 1e-9)
}
