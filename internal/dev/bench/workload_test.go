package bench

import (
	"io"
	"maps"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

const drawCount = 200_000

func newTestGenerator(seed uint64) *generator {
	options := NewOptions(Trade)
	options.Seed = seed
	return newDistributions(options, []party{{name: "party1"}}).newGenerator(1, 0)
}

func TestWriteMixAndRowSizes(t *testing.T) {
	g := newTestGenerator(1)
	var shares [operationKindCount]float64
	var largeShare float64
	for range drawCount {
		shares[g.drawWriteKind(Trade)] += 1.0 / drawCount
		if len(g.drawDetails()) >= 1000 {
			largeShare += 1.0 / drawCount
		}
	}
	require.InDelta(t, 0.30, shares[postAsk]+shares[makeOffer], 0.005)
	require.InDelta(t, 0.20, shares[acceptOffer]+shares[shipContract]+shares[settleContract], 0.005)
	require.InDelta(t, 0.35, shares[addShipmentEvent], 0.005)
	require.InDelta(t, 0.15, shares[setPrice]+shares[addStock]+shares[takeStock], 0.005)
	require.InDelta(t, 0.05, largeShare, 0.005)
	require.NotEqual(t, newTestGenerator(1).drawDetails(), newTestGenerator(2).drawDetails())
}

func TestHotSetFollowsZipfAndMoves(t *testing.T) {
	g := newTestGenerator(1)
	findHottestID := func(now time.Time) int64 {
		g.setTime(now)
		counts := map[int64]int{}
		for range drawCount {
			counts[g.drawSkewedID(g.prices)]++
		}
		ids := slices.SortedFunc(maps.Keys(counts), func(a, b int64) int { return counts[b] - counts[a] })
		require.Equal(t, []int64{1, 2000}, []int64{slices.Min(ids), slices.Max(ids)})
		// The weights of 2,000 ranks sum to 8.47, and 95% of the draws are skewed.
		require.InDelta(t, 0.95/8.47, float64(counts[ids[0]])/drawCount, 0.005)
		return ids[0]
	}
	require.NotEqual(t, findHottestID(time.Unix(1000, 0)), findHottestID(time.Unix(1000, 0).Add(hotSetLifetime)))
}

func TestBusiestPartyGetsAQuarterOfTheConnections(t *testing.T) {
	options := NewOptions(Trade)
	options.ConnectionCount = 10_000
	b, err := New(NewDSNTarget(make([]string, 40)), options, io.Discard)
	require.NoError(t, err)
	clients := b.createClients()
	require.Len(t, clients, 10_000)
	require.Equal(t, 2500, slices.IndexFunc(clients, func(c *client) bool { return c.partyIndex > 0 }))
}

func TestArrivalsFollowTheRateSteps(t *testing.T) {
	steps := &schedule{stepDuration: 10 * time.Second, stepCount: 3}
	process := arrivalProcess{schedule: steps, rates: []int{4000, 0, 20_000}, share: 0.25, random: rand.New(rand.NewPCG(1, 1))}
	var counts [3]int
	for arrival := process.takeNextArrival(); arrival < steps.getEnd(); arrival = process.takeNextArrival() {
		step, _ := steps.findStep(arrival)
		counts[step]++
	}
	require.InEpsilon(t, 10_000, counts[0], 0.03)
	require.Zero(t, counts[1])
	require.InEpsilon(t, 50_000, counts[2], 0.03)
}

func TestLateAndFailedTransactionsCountAsLatencyOnly(t *testing.T) {
	r := newRecorder(&schedule{stepDuration: time.Second, stepCount: 1}, 10*time.Second, 1, 0)
	r.recordOperation(&operationResult{end: time.Millisecond, isSuccessful: true, abortCount: 1})
	r.recordOperation(&operationResult{end: 3 * time.Second, isSuccessful: true})
	r.recordOperation(&operationResult{end: time.Millisecond, isOutcomeUnknown: true})
	actual := r.steps[0].writes.getStatistics("", time.Second)
	require.Equal(t, Counts{Completed: 1, UnknownOutcomes: 1, Aborts: 1}, actual.Counts)
	require.Equal(t, 0.5, actual.AbortRate)
	require.InEpsilon(t, 3000, actual.Latency.P50, 0.01)
	require.InEpsilon(t, 10_000, actual.Latency.P99, 0.01)
}

func TestInvalidOptionsAreNamed(t *testing.T) {
	options := NewOptions("unknown")
	options.Rates = []int{-1}
	_, err := New(NewDSNTarget([]string{""}), options, io.Discard)
	require.ErrorContains(t, err, `workload="unknown"`)
	require.ErrorContains(t, err, "rate=-1")
}

func TestRefusalsAreReportedApartFromCommits(t *testing.T) {
	r := newRecorder(&schedule{stepDuration: time.Second, stepCount: 1}, 10*time.Second, 1, 0)
	r.recordOperation(&operationResult{end: 20 * time.Millisecond, isSuccessful: true})
	r.recordOperation(&operationResult{end: 50 * time.Millisecond, isRefused: true})
	actual := r.steps[0].writes.getStatistics("writes", time.Second)
	require.Equal(t, Counts{Completed: 1, Refused: 1}, actual.Counts)
	require.InEpsilon(t, 20, actual.Latency.Maximum, 0.01)
	require.InEpsilon(t, 50, actual.RefusalLatency.Maximum, 0.01)
}
