//go:build !vinterdb_faults

package node

import "time"

func newClock(Config) func() time.Time { return time.Now }
