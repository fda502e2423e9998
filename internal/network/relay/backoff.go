package relay

import "time"

const (
	minBackoffDuration = 3 * time.Second
	maxBackoffDuration = 96 * time.Second
)

// backoff ranks a source whose stream broke or lagged below the others until end.
type backoff struct {
	end time.Time
	// lagDuration is the length of the last backoff for lag.
	lagDuration time.Duration
}

func (backoff *backoff) recordBrokenStream(now time.Time) { backoff.end = now.Add(minBackoffDuration) }

// recordLag doubles the backoff while the lag recurs. A node cannot tell its own overload from a slow source, and
// would otherwise alternate between two sources and receive the batches in flight twice at each change.
func (backoff *backoff) recordLag(now time.Time) {
	if now.Sub(backoff.end) > maxBackoffDuration {
		backoff.lagDuration = 0
	}
	backoff.lagDuration = min(max(2*backoff.lagDuration, minBackoffDuration), maxBackoffDuration)
	backoff.end = now.Add(backoff.lagDuration)
}
