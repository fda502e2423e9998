package plan

import "time"

// Statistics are the totals of one operator over a run of its query.
type Statistics struct {
	RunCount, RowCount uint64
	// Duration includes the operator's inputs, and excludes its consumer.
	Duration time.Duration
}
