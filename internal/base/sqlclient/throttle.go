package sqlclient

import (
	"math"
	"sync"
	"time"

	"github.com/go-sql-driver/mysql"
)

const (
	// After a shed attempt, a Throttle sends attemptsPerAcceptance times the rate that the party has accepted in about the last
	// rateMemory, plus minAttemptsPerSecond. That factor grows by 1 per second, until throttleDuration has passed without another.
	attemptsPerAcceptance = 1.1
	minAttemptsPerSecond  = 20
	rateMemory            = 250 * time.Millisecond
	throttleDuration      = 2 * time.Second
	// Unused attempts accumulate for burstDuration, and up to at least minBurstCount.
	burstDuration = 20 * time.Millisecond
	minBurstCount = 10
)

// errThrottled is what the node would probably have answered.
var errThrottled = &mysql.MySQLError{Number: 1637, SQLState: [5]byte([]byte("40000")), Message: "The party's nodes are shedding transactions, so the client did not send this attempt"}

// Throttle keeps retries from an overloaded party, where each refusal costs a sixth of a transaction. The zero value
// is ready, and it is safe for concurrent use.
type Throttle struct {
	mutex sync.Mutex
	// acceptedRate, per second, and creditCount were current at updateTime.
	acceptedRate, creditCount float64
	updateTime, shedTime      time.Time
}

// AdmitAttempt returns an error for which IsShed is true, or nil. After nil, pass the attempt's result to RecordResult.
func (throttle *Throttle) AdmitAttempt() error {
	throttle.mutex.Lock()
	defer throttle.mutex.Unlock()
	if throttle.advanceTime(); throttle.updateTime.Sub(throttle.shedTime) > throttleDuration {
		return nil
	} else if throttle.creditCount < 1 {
		return errThrottled
	}
	throttle.creditCount--
	return nil
}

// RecordResult counts every result but a shed transaction as accepted.
func (throttle *Throttle) RecordResult(err error) {
	throttle.mutex.Lock()
	defer throttle.mutex.Unlock()
	if throttle.advanceTime(); IsShed(err) {
		throttle.shedTime = throttle.updateTime
	} else {
		throttle.acceptedRate += 1 / rateMemory.Seconds()
	}
}

func (throttle *Throttle) advanceTime() {
	now := time.Now()
	elapsed := now.Sub(throttle.updateTime).Seconds()
	throttle.acceptedRate, throttle.updateTime = throttle.acceptedRate*math.Exp(-elapsed/rateMemory.Seconds()), now
	factor := attemptsPerAcceptance + min(now.Sub(throttle.shedTime), throttleDuration).Seconds()
	rate := factor*throttle.acceptedRate + minAttemptsPerSecond
	throttle.creditCount = min(throttle.creditCount+rate*elapsed, max(rate*burstDuration.Seconds(), minBurstCount))
}
