package priority

import (
	"context"
	"time"
)

const (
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
