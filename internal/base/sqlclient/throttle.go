package sqlclient

import (
	"math"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/go-sql-driver/mysql"
)

const (
	// A Throttle sends attemptsPerAcceptance attempts for each that the party has accepted in about the last
	// throttleMemory, and unthrottledCount more.
	attemptsPerAcceptance = 1.2
	unthrottledCount      = 10
	throttleMemory        = 500 * time.Millisecond
)

// errThrottled is what the node would probably have answered.
var errThrottled = &mysql.MySQLError{Number: 1637, SQLState: [5]byte([]byte("40000")), Message: "The party's nodes are shedding transactions, so the client did not send this attempt"}

// Throttle keeps retries from an overloaded party, where each refusal costs a fifth of a transaction. The zero value
// is ready, and it is safe for concurrent use.
type Throttle struct {
	mutex sync.Mutex
	// Both counts decay exponentially, and were current at updateTime.
	attemptCount, acceptedCount float64
	updateTime                  time.Time
}

// AdmitAttempt returns an error for which IsShed is true, or nil. After nil, pass the attempt's result to RecordResult.
func (throttle *Throttle) AdmitAttempt() error {
	throttle.mutex.Lock()
	defer throttle.mutex.Unlock()
	throttle.decayCounts()
	if rand.Float64()*throttle.attemptCount <= attemptsPerAcceptance*throttle.acceptedCount+unthrottledCount {
		return nil
	}
	throttle.attemptCount++
	return errThrottled
}

// RecordResult counts every result but a shed transaction as accepted.
func (throttle *Throttle) RecordResult(err error) {
	throttle.mutex.Lock()
	defer throttle.mutex.Unlock()
	throttle.decayCounts()
	throttle.attemptCount++
	if !IsShed(err) {
		throttle.acceptedCount++
	}
}

func (throttle *Throttle) decayCounts() {
	now := time.Now()
	factor := math.Exp(-float64(now.Sub(throttle.updateTime)) / float64(throttleMemory))
	throttle.attemptCount, throttle.acceptedCount, throttle.updateTime = throttle.attemptCount*factor, throttle.acceptedCount*factor, now
}
