package relay

import "time"

const (
	minPenaltyDuration = 3 * time.Second
	maxPenaltyDuration = 96 * time.Second
)

// penalty ranks a source whose stream broke or lagged below the others until end.
type penalty struct {
	end time.Time
	// lagDuration is the length of the last penalty for lag.
	lagDuration time.Duration
}

func (penalty *penalty) recordBrokenStream(now time.Time) { penalty.end = now.Add(minPenaltyDuration) }

// recordLag doubles the penalty while the lag recurs. A node cannot tell its own overload from a slow source, and
// would otherwise alternate between two sources and receive the batches in flight twice at each change.
func (penalty *penalty) recordLag(now time.Time) {
	if now.Sub(penalty.end) > maxPenaltyDuration {
		penalty.lagDuration = 0
	}
	penalty.lagDuration = min(max(2*penalty.lagDuration, minPenaltyDuration), maxPenaltyDuration)
	penalty.end = now.Add(penalty.lagDuration)
}
