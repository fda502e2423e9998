package submit

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof"
)

const simulatedDuration = 10 * time.Second

// simulatePacing feeds Poisson arrivals to the trackers of 120 nodes, of which three have a quarter of the traffic.
// A node's share of budget is proportional to its rate to the power of exponent, so 0 gives the equal shares
// of a replica node. It returns the sorted waits of the transactions for their submission.
func simulatePacing(t testing.TB, transactionRate, budget int, exponent float64) (waits []time.Duration, submissionRate float64) {
	nodeRates := slices.Concat(slices.Repeat([]float64{0.25 / 3}, 3), slices.Repeat([]float64{0.75 / 117}, 117))
	var totalWeight float64
	for index := range nodeRates {
		nodeRates[index] *= float64(transactionRate)
		totalWeight += math.Pow(nodeRates[index], exponent)
	}
	random, start, limits := rand.New(rand.NewPCG(1, 2)), time.Unix(1000, 0), proof.DefaultLimits()
	for _, nodeRate := range nodeRates {
		tracker := NewTracker[time.Time](Config{Incarnation: 1, MaxPendingTransactions: math.MaxInt})
		require.NoError(t, tracker.ObserveIncarnation(1))
		tracker.SetBudgetInterval(time.Duration(totalWeight / math.Pow(nodeRate, exponent) * float64(time.Second) / float64(budget)))
		for now := start; now.Sub(start) < simulatedDuration; {
			require.NoError(t, tracker.Enqueue(&Entry[time.Time]{Waiter: now}))
			sendTime, _ := tracker.GetSendTime()
			sendTime = findLatest(sendTime, now)
			now = now.Add(time.Duration(random.ExpFloat64() / nodeRate * float64(time.Second)))
			if sendTime.After(now) {
				continue
			}
			submissionRate += 1 / simulatedDuration.Seconds()
			// The newest submission stays unanswered, as it does across a wide-area network.
			tracker.ObserveAccepted(tracker.TakeSubmission(sendTime, limits).Sequence - 1)
			for _, entry := range tracker.sent[0].entries {
				waits = append(waits, sendTime.Sub(entry.Waiter))
			}
		}
	}
	slices.Sort(waits)
	return waits, submissionRate
}

func TestEqualSharesKeepTheBudgetAndMinimizeTheLongestWait(t *testing.T) {
	const transactionRate, budget = 10_000, 6000
	waits, submissionRate := simulatePacing(t, transactionRate, budget, 0)
	require.LessOrEqual(t, submissionRate, 1.01*budget)
	require.LessOrEqual(t, slices.Max(waits), 120*time.Second/budget)
	weightedWaits, _ := simulatePacing(t, transactionRate, budget, 1)
	require.Greater(t, slices.Max(weightedWaits), slices.Max(waits))
}

// BenchmarkBudgetSharing reports simulated times. journal/ordering-batching.md discusses them.
func BenchmarkBudgetSharing(b *testing.B) {
	for _, transactionRate := range []int{10_000, 50_000} {
		for _, budget := range []int{6000, 12_000, 18_000} {
			for _, exponent := range []float64{0, 0.5, 1} {
				b.Run(fmt.Sprintf("rate=%d,budget=%d,exponent=%v", transactionRate, budget, exponent), func(b *testing.B) {
					for b.Loop() {
						waits, submissionRate := simulatePacing(b, transactionRate, budget, exponent)
						b.ReportMetric(submissionRate, "submissions/s")
						b.ReportMetric(waits[len(waits)/2].Seconds()*1000, "p50-ms")
						b.ReportMetric(waits[len(waits)*99/100].Seconds()*1000, "p99-ms")
					}
				})
			}
		}
	}
}
