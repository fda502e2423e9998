package replica

import (
	"fmt"

	"github.com/vinterhall/vinterdb/internal/network/logclient"
	"github.com/vinterhall/vinterdb/internal/txn"
)

// checkLogCapacity returns an error that wraps txn.ErrOverloaded if another transaction would wait too long at the log.
func (s *submitter) checkLogCapacity() error {
	if s.log.IsFull() {
		return fmt.Errorf("%w: %w", txn.ErrOverloaded, logclient.ErrFull)
	}
	if throttle, found := s.log.FindThrottle(s.runtime.Self.Party); found && s.getPendingCount()+s.slotted.getPendingCount() >= throttle.GetMaxPendingCount() {
		return fmt.Errorf("%w: the log limits this party to %d transactions per second, because %s",
			txn.ErrOverloaded, throttle.TransactionsPerSecond, throttle.DescribeReason())
	}
	return nil
}

func (s *submitter) getPendingCount() int {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.tracker.PendingCount()
}
