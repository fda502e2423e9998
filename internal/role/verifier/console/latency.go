package console

import (
	"maps"
	"slices"

	"github.com/vinterhall/vinterdb/internal/network/node"
	"github.com/vinterhall/vinterdb/proof"
)

// maxBucketSeconds bounds the bucket limits that are accepted from a peer.
const maxBucketSeconds = 3600

// latencyPoint describes the commits of all replica nodes since the previous point. Its quantiles are in
// seconds, and 0 if there was no commit.
type latencyPoint struct {
	Time   proof.Timestamp `json:"time"`
	Median float64         `json:"median,omitempty"`
	P99    float64         `json:"p99,omitempty"`
}

// histogram maps a bucket's upper limit in seconds to its count.
type histogram map[float64]float64

// addIncrease adds current minus previous. It adds nothing if the two are not readings of one valid
// histogram, as after a restart or a failed request.
func (counts histogram) addIncrease(previous, current []node.LatencyBucket) {
	isSuccessor := func(earlier, later node.LatencyBucket) bool {
		return earlier.MaxSeconds == later.MaxSeconds && earlier.Count <= later.Count && later.MaxSeconds > 0 && later.MaxSeconds <= maxBucketSeconds
	}
	if slices.EqualFunc(previous, current, isSuccessor) {
		for index, bucket := range current {
			counts[bucket.MaxSeconds] += float64(bucket.Count - previous[index].Count)
		}
	}
}

// estimateQuantile interpolates linearly within a bucket. It returns 0 for an empty histogram.
func (counts histogram) estimateQuantile(quantile float64) float64 {
	var rank, lowerLimit float64
	for _, count := range counts {
		rank += quantile * count
	}
	for _, upperLimit := range slices.Sorted(maps.Keys(counts)) {
		count := counts[upperLimit]
		if count > 0 && rank <= count {
			return lowerLimit + (upperLimit-lowerLimit)*rank/count
		}
		rank, lowerLimit = rank-count, upperLimit
	}
	return 0
}
