package node

import (
	"fmt"
	"math"
	"strconv"
	"strings"
	"time"
)

// Retention is how much history a replica node keeps. As text it is "all", a number of days such as "30d", or a
// duration such as "36h". The zero value selects the default.
type Retention time.Duration

// RetainAll disables pruning.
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
