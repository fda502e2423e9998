package submit_test

import (
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/role/replica/submit"
	"github.com/vinterhall/vinterdb/proof"
)

const incarnation = 77

var startTime = time.Unix(1000, 0)

func newRegisteredTracker(t *testing.T, maxPending int) *submit.Tracker[int] {
	tracker := submit.NewTracker[int](submit.Config{Node: 1, Incarnation: incarnation, MaxPendingTransactions: maxPending})
	require.NoError(t, tracker.ObserveIncarnation(5))
	registration := tracker.TakeSubmission(startTime, proof.DefaultLimits())
	require.Equal(t, proof.Submission{Node: 1, Incarnation: incarnation, PreviousIncarnation: 5}, registration)
	require.NoError(t, tracker.ObserveIncarnation(incarnation))
	return tracker
}

func newEntry(index int) *submit.Entry[int] {
	return &submit.Entry[int]{Transaction: proof.Transaction{Nonce: uint64(index), Body: []byte{1}}, Waiter: index}
}

func TestEachTransactionExecutesOnceOnAnUnreliableLog(t *testing.T) {
	const transactionCount = 200
	for seed := range uint64(200) {
		random := rand.New(rand.NewPCG(seed, 0))
		tracker := newRegisteredTracker(t, transactionCount)
		var entries []*submit.Entry[int]
		var inTransit []proof.Submission
		var executionCounts [transactionCount]int
		isNeverExecuted := map[int]bool{} // the result of Cancel
		var acceptedSequence uint64
		now := startTime
		for step := 0; len(entries) < transactionCount || tracker.PendingCount() > 0; step++ {
			require.Less(t, step, 100_000, "seed=%d: no progress", seed)
			now = now.Add(time.Duration(random.IntN(20)) * time.Millisecond)
			if len(entries) < transactionCount {
				entries = append(entries, newEntry(len(entries)))
				require.NoError(t, tracker.Enqueue(entries[len(entries)-1]))
				if index := max(0, len(entries)-1-random.IntN(8)); random.IntN(10) == 0 && !isNeverExecuted[index] {
					isNeverExecuted[index] = tracker.Cancel(entries[index])
				}
			}
			if sendTime, isDue := tracker.GetSendTime(); isDue && !sendTime.After(now) {
				inTransit = append(inTransit, tracker.TakeSubmission(now, proof.DefaultLimits()))
			}
			if len(inTransit) == 0 || random.IntN(4) == 0 {
				continue
			}
			index := random.IntN(len(inTransit))
			submission := inTransit[index]
			if random.IntN(10) == 0 { // The log may order a submission although it refuses it.
				tracker.ObserveRedirection(submission.Sequence)
			} else if random.IntN(10) == 0 {
				tracker.ObserveLeaderChange()
			}
			if isDuplicated := random.IntN(5) == 0; !isDuplicated {
				inTransit = slices.Delete(inTransit, index, index+1)
			}
			if isLost := random.IntN(5) == 0; isLost || submission.Sequence <= acceptedSequence {
				continue
			}
			acceptedSequence = submission.Sequence
			accepted := tracker.ObserveAccepted(submission.Sequence)
			require.Len(t, accepted, len(submission.Transactions), "seed=%d", seed)
			for offset, transaction := range submission.Transactions {
				require.Equal(t, int(transaction.Nonce), accepted[offset].Waiter, "seed=%d", seed)
				executionCounts[transaction.Nonce]++
			}
		}
		for index, actual := range executionCounts {
			expected := []int{1}
			if isNever, isCanceled := isNeverExecuted[index]; isNever {
				expected = []int{0}
			} else if isCanceled {
				expected = []int{0, 1}
			}
			require.Contains(t, expected, actual, "seed=%d transaction=%d", seed, index)
		}
	}
}

func TestIdleTrackerSendsNothingAndThenSendsAtOnce(t *testing.T) {
	tracker := newRegisteredTracker(t, 1)
	_, isDue := tracker.GetSendTime()
	require.False(t, isDue)

	require.NoError(t, tracker.Enqueue(newEntry(0)))
	sendTime, isDue := tracker.GetSendTime()
	require.True(t, isDue)
	require.Equal(t, startTime, sendTime)
	require.ErrorIs(t, tracker.Enqueue(newEntry(1)), submit.ErrQueueFull)
}

func TestBusyTrackerStaysWithinItsBudget(t *testing.T) {
	const budgetInterval = 20 * time.Millisecond
	tracker := newRegisteredTracker(t, 1000)
	tracker.SetBudgetInterval(budgetInterval)
	var sendOffsets []time.Duration
	for index := range 1000 {
		now := startTime.Add(time.Duration(index) * time.Millisecond)
		require.NoError(t, tracker.Enqueue(newEntry(index)))
		if sendTime, _ := tracker.GetSendTime(); !sendTime.After(now) {
			tracker.ObserveAccepted(tracker.TakeSubmission(now, proof.DefaultLimits()).Sequence)
			sendOffsets = append(sendOffsets, now.Sub(startTime))
		}
	}
	require.Equal(t, []time.Duration{0, time.Millisecond, 2 * time.Millisecond, 3 * time.Millisecond, budgetInterval}, sendOffsets[:5])
	require.Len(t, sendOffsets, 3+int(time.Second/budgetInterval))
}

func TestSubmissionIntervalGrowsWithPendingTransactions(t *testing.T) {
	for pendingCount, expected := range map[int]time.Duration{2: 0, 25: time.Millisecond, 500: 4 * time.Millisecond} {
		tracker := newRegisteredTracker(t, pendingCount)
		require.NoError(t, tracker.Enqueue(newEntry(0)))
		tracker.TakeSubmission(startTime, proof.DefaultLimits())
		for index := 1; index < pendingCount; index++ {
			require.NoError(t, tracker.Enqueue(newEntry(index)))
		}
		sendTime, _ := tracker.GetSendTime()
		require.Equal(t, expected, sendTime.Sub(startTime), "pendingCount=%d", pendingCount)
	}
}

func TestForeignRegistrationSupersedesTracker(t *testing.T) {
	require.ErrorIs(t, newRegisteredTracker(t, 1).ObserveIncarnation(incarnation+1), submit.ErrSuperseded)
}

func TestNewLeaderFirstGetsTheSubmissionsFromTheRefusedOneOn(t *testing.T) {
	tracker := newRegisteredTracker(t, 10)
	var sent []proof.Submission
	for index := range 4 {
		entry := newEntry(index)
		require.NoError(t, tracker.Enqueue(entry))
		sent = append(sent, tracker.TakeSubmission(startTime, proof.DefaultLimits()))
		if index == 2 {
			require.False(t, tracker.Cancel(entry))
		}
	}
	require.NoError(t, tracker.Enqueue(newEntry(4)))
	tracker.ObserveRedirection(sent[1].Sequence)
	tracker.ObserveLeaderChange()
	for _, expected := range []proof.Submission{sent[1], sent[3]} {
		sendTime, _ := tracker.GetSendTime()
		require.Equal(t, startTime, sendTime)
		require.Equal(t, expected, tracker.TakeSubmission(startTime, proof.DefaultLimits()))
	}
	tracker.ObserveRedirection(sent[3].Sequence) // It comes from the previous leader.
	tracker.ObserveLeaderChange()
	require.Equal(t, sent[3].Sequence+1, tracker.TakeSubmission(startTime, proof.DefaultLimits()).Sequence)
}
