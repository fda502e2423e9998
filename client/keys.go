package client

import (
	"context"
	"crypto/rand"
	"time"

	"github.com/vinterhall/vinterdb/proof"
)

const maxClockSampleAge = time.Hour

// clockSample relates a node's clock, which follows ledger time, to the local one, which may be wrong.
type clockSample struct{ nodeTime, localTime time.Time }

// generateKey returns a unique idempotency key that expires after one to two days.
func (c *Client) generateKey(ctx context.Context) (string, error) {
	sample := c.clockSample.Load()
	if sample == nil || time.Since(sample.localTime).Abs() > maxClockSampleAge {
		var seconds float64
		err := c.runWithRetries(ctx, c.writePool, func(conn session) error {
			defer conn.Close()
			return conn.markRetryable(conn.QueryRowContext(ctx, "SELECT UNIX_TIMESTAMP() + MICROSECOND(NOW(6)) / 1e6").Scan(&seconds))
		})
		if err != nil {
			return "", err
		}
		// Round drops the monotonic reading, which stops while the machine is suspended.
		sample = &clockSample{time.UnixMicro(int64(seconds * 1e6)), time.Now().Round(0)}
		c.clockSample.Store(sample)
	}
	var entropy [12]byte
	rand.Read(entropy[:])
	return proof.GenerateExpiringKey(proof.NewTimestamp(sample.nodeTime.Add(time.Since(sample.localTime))), entropy), nil
}
