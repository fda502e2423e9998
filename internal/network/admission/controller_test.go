package admission

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/canon"
)

// runController lets every party submit 1 KiB per millisecond for duration, and returns the weight that party 1 has ordered.
func runController(controller *Controller, membership *proof.Membership, start, duration time.Duration, getReport func(proof.Node) (Report, bool)) (orderedWeight int) {
	submission := &proof.Submission{Encoded: make([]byte, 1<<10), Transactions: make([]proof.Transaction, 1)}
	for now := start; now < start+duration; now += time.Millisecond {
		for _, party := range membership.Parties {
			for _, member := range party.Nodes {
				if now%SampleInterval != 0 {
					break
				}
				if report, isSent := getReport(member); isSent {
					controller.AddReport(now, member.ID, report)
				}
			}
			if controller.GetReadyTime(now, party.ID, 1, membership) == now {
				controller.Charge(now, party.ID, 1, submission)
				if party.ID == 1 {
					orderedWeight += GetWeight(submission)
				}
			}
		}
		controller.Advance(now, membership)
	}
	return orderedWeight
}

func TestAThirdOfThePartiesCannotThrottleAnother(t *testing.T) {
	for seed := range uint64(20) {
		random := rand.New(rand.NewPCG(seed, 0))
		partyCount, isOverloaded := 3+random.IntN(10), seed%2 == 0
		controller, membership := NewController(), newMembership(t, partyCount, 2)
		// The liars come last. If replay is overloaded, party 2 is the cause.
		runController(controller, membership, 0, 3*time.Second, func(reporter proof.Node) (Report, bool) {
			isLiar := int(reporter.Party) > partyCount-partyCount/3
			var report Report
			for _, party := range membership.Parties {
				cost := 20 * time.Microsecond
				if isLiar {
					cost = maxReportedDuration >> random.IntN(45)
				} else if isOverloaded && party.ID == 2 {
					cost, report.Delay = 3*time.Millisecond, time.Second
				}
				report.Costs = append(report.Costs, PartyCost{party.ID, cost})
			}
			for _, throttle := range controller.ListThrottles() {
				require.True(t, isOverloaded && throttle.Party == 2, "seed=%d throttle=%+v", seed, throttle)
			}
			if isLiar {
				report.Delay = maxReportedDuration >> random.IntN(20)
			}
			return report, isLiar || isOverloaded || seed%4 == 1
		})
		require.Equal(t, isOverloaded, len(controller.ListThrottles()) == 1, "seed=%d", seed)
	}
}

func TestALateMinorityOnlyLowersAThrottleForALimitedTime(t *testing.T) {
	controller, membership := NewController(), newMembership(t, 3, 1)
	runWithLateParties := func(start, duration time.Duration, firstLateParty proof.PartyID, cost time.Duration) (orderedWeight int) {
		return runController(controller, membership, start, duration, func(reporter proof.Node) (Report, bool) {
			if reporter.Role == proof.RoleReplica && reporter.Party >= firstLateParty {
				return Report{time.Second, []PartyCost{{1, 10 * cost}}}, true
			}
			return Report{0, []PartyCost{{1, cost}}}, true
		})
	}
	runWithLateParties(0, time.Second, 2, time.Millisecond)
	const cost = 2 * time.Millisecond
	orderedCount := runWithLateParties(time.Second, 4*time.Second, 3, cost) >> 10
	require.InEpsilon(t, minMinorityBudget*float64(4*time.Second/cost), orderedCount, 0.1)
	runWithLateParties(5*time.Second, minorityInfluenceTime, 3, cost)
	require.Empty(t, controller.ListThrottles())
}

func TestAPartyIsLateOnlyIfAllItsReportingReplicaNodesAre(t *testing.T) {
	membership := newMembership(t, 1, 2)
	replicas := membership.ListNodes(proof.RoleReplica)
	for _, isSiblingRunning := range []bool{true, false} {
		controller := NewController()
		runController(controller, membership, 0, 2*time.Second, func(reporter proof.Node) (Report, bool) {
			if reporter == replicas[0] {
				return Report{time.Second, []PartyCost{{1, 2 * time.Millisecond}}}, true
			}
			return Report{}, isSiblingRunning || reporter != replicas[1]
		})
		require.Equal(t, isSiblingRunning, len(controller.ListThrottles()) == 0)
	}
}

func TestThrottleKeepsTheMinimumRateAndEndsWithoutReports(t *testing.T) {
	controller, membership := NewController(), newMembership(t, 3, 1)
	reportExtremeCost := func(proof.Node) (Report, bool) {
		return Report{maxReportedDuration, []PartyCost{{1, maxReportedDuration}}}, true
	}
	runController(controller, membership, 0, time.Second, reportExtremeCost)
	require.InEpsilon(t, 4*MinWeightPerSecond, runController(controller, membership, time.Second, 4*time.Second, reportExtremeCost), 0.1)

	controller.Charge(5*time.Second, 1, 1, &proof.Submission{Encoded: make([]byte, 1<<20)})
	require.Equal(t, 5*time.Second+maxHoldTime, controller.GetReadyTime(5*time.Second, 1, 1, membership))

	runController(controller, membership, 5*time.Second, 15*time.Second, func(proof.Node) (Report, bool) { return Report{}, false })
	require.Empty(t, controller.ListThrottles())
	require.Equal(t, NoDeadline, controller.Advance(20*time.Second, membership))
}

func FuzzDecodeReport(f *testing.F) {
	f.Add(Report{time.Second, []PartyCost{{1, time.Millisecond}, {7, 0}}}.Encode())
	f.Add(AppendThrottles(nil, []Throttle{{1, 100, true, time.Second, 250}}))
	f.Fuzz(func(t *testing.T, encoded []byte) {
		if report, err := DecodeReport(encoded); err == nil {
			actual, err := DecodeReport(report.Encode())
			require.NoError(t, err)
			require.Equal(t, report, actual)
		}
		reader := canon.NewReader(encoded)
		if throttles := ReadThrottles(&reader); reader.Finish() == nil {
			reader = canon.NewReader(AppendThrottles(nil, throttles))
			require.Equal(t, throttles, ReadThrottles(&reader))
		}
	})
}
