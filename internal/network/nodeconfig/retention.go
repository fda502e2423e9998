package nodeconfig

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
)

// Retention is the age at which a replica node deletes history, and the other roles seal it. As text it is "all", a number of days such as "30d", or a
// duration such as "36h". The zero value selects the default.
type Retention time.Duration

// RetainAll disables both.
const RetainAll Retention = math.MaxInt64

func (retention Retention) String() string {
	switch retention {
	case 0:
		return ""
	case RetainAll:
		return "all"
	}
	return time.Duration(retention).String()
}

// MarshalText implements encoding.TextMarshaler.
func (retention Retention) MarshalText() ([]byte, error) { return []byte(retention.String()), nil }

// UnmarshalText implements encoding.TextUnmarshaler.
func (retention *Retention) UnmarshalText(text []byte) error { return retention.Set(string(text)) }

// Set implements pflag.Value.
func (retention *Retention) Set(text string) error {
	duration, err := time.ParseDuration(text)
	if digits, isDays := strings.CutSuffix(text, "d"); isDays {
		var dayCount uint64
		dayCount, err = strconv.ParseUint(digits, 10, 16)
		duration = time.Duration(dayCount) * 24 * time.Hour
	} else if text == "all" {
		duration, err = time.Duration(RetainAll), nil
	}
	if err != nil || duration < time.Second {
		return fmt.Errorf(`history retention=%q, expected "all" or at least a second, such as "90m", "36h" or "30d"`, text)
	}
	*retention = Retention(duration)
	return nil
}

// Type implements pflag.Value.
func (*Retention) Type() string { return "retention" }

// ChooseChunkBytes returns the unit in which history is deleted or sealed, or 0 if none is. A short retention needs small
// files to take effect.
func (retention Retention) ChooseChunkBytes() uint64 {
	const bytesPerSecond, minBytes, maxBytes = 16 << 10, 64 << 10, 32 << 20
	if retention == RetainAll {
		return 0
	}
	return min(max(uint64(time.Duration(retention)/time.Second)*bytesPerSecond, minBytes), maxBytes)
}

// ChooseLedgerSegmentBytes is ChooseChunkBytes for the ledger.
func (retention Retention) ChooseLedgerSegmentBytes() int64 {
	return ComputeSegmentBytes(retention.ChooseChunkBytes())
}

// ComputeSegmentBytes returns the size of ledger segments that goes with chunkBytes.
func ComputeSegmentBytes(chunkBytes uint64) int64 { return 2 * int64(chunkBytes) }

// ChoosePassInterval returns the time between two passes that delete, seal or upload history.
func (retention Retention) ChoosePassInterval() time.Duration {
	const passesPerRetention, minInterval, maxInterval = 16, time.Second, 15 * time.Second
	return min(max(time.Duration(retention)/passesPerRetention, minInterval), maxInterval)
}
