package priority

import (
	"context"
	"time"
)

const (
	// unscheduledDuration is the time for which a computation runs before it needs turns.
	unscheduledDuration = 3 * time.Millisecond
	// callsPerClockReading keeps short computations from reading the clock at all.
	callsPerClockReading = 4
	// In its first maxYoungTurnCount turns, a task passes the older ones that have waited for less than youngLead.
	// That exceeds the turns of any ordinary handshake.
	maxYoungTurnCount = 16
	youngLead         = time.Second
)

// Task is one goroutine's use of a Scheduler. The zero value is ready.
type Task struct {
	turn                 *turn
	turnEnd              time.Time
	callCount, turnCount uint
	// rank orders the waiting tasks.
	rank time.Time
}

// YieldIfDue is called between the steps of a computation, which should be much shorter than a millisecond. Once
// the computation is long, it waits for its next turn or for the end of ctx.
func (task *Task) YieldIfDue(ctx context.Context, scheduler *Scheduler) {
	task.callCount++
	if task.callCount%callsPerClockReading != 0 {
		return
	}
	if task.turnEnd.IsZero() {
		task.turnEnd = time.Now().Add(unscheduledDuration)
	} else if time.Until(task.turnEnd) <= 0 {
		task.WaitForTurn(ctx, scheduler)
		task.turnEnd = time.Now().Add(turnDuration)
	}
}

// WaitForTurn ends the task's turn, if it has one, and waits for the next or for the end of ctx. Young tasks run
// in order of arrival, so a flood of them ends one by one instead of all timing out. The others take turns in a round.
func (task *Task) WaitForTurn(ctx context.Context, scheduler *Scheduler) {
	if task.turnCount == 0 {
		task.rank = time.Now().Add(-youngLead)
	} else if task.turnCount >= maxYoungTurnCount {
		task.rank = time.Now()
	}
	task.turnCount++
	next := &turn{rank: task.rank, granted: make(chan struct{})}
	scheduler.replaceTurn(task.turn, next)
	task.turn = next
	select {
	case <-next.granted:
	case <-ctx.Done():
		task.EndTurn(scheduler)
	}
}

// EndTurn passes on the rest of the task's turn, if it has one. Call it before a wait.
func (task *Task) EndTurn(scheduler *Scheduler) {
	if task.turn != nil {
		scheduler.replaceTurn(task.turn, nil)
		task.turn = nil
	}
}
