package fetcher

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/proof"
)

var isTraced = flag.Bool("trace-steps", false, "log the actions and states of the simulated nodes")
var seedCount = flag.Uint64("seeds", 24, "number of seeds of TestPartyRecoversFromRandomFaults")

// startSimulation returns a party in its steady state. configure may be nil.
func startSimulation(t *testing.T, configure func(*simulation)) *simulation {
	t.Parallel()
	s := newSimulation(t, 1, 5)
	if configure != nil {
		configure(s)
	}
	s.run(4 * time.Second)
	return s
}

// findStreamSource returns the log node that streams to the party's only fetcher.
func (s *simulation) findStreamSource() *host {
	fetchers := s.listFetchers()
	require.Len(s.t, fetchers, 1)
	id, _ := fetchers[0].machine.FindMainSource()
	return s.logs[slices.IndexFunc(s.logs, func(log *host) bool { return log.ID == id })]
}

// pausePeriodically pauses paused for 300 ms of each second.
func (s *simulation) pausePeriodically(paused *host) func() {
	return func() { paused.isPaused = s.now%time.Second < 300*time.Millisecond }
}

func TestPartyTakesOneCopyFromItsPreferredLogNode(t *testing.T) {
	s := startSimulation(t, nil)
	actual := s.measure(s.nodes[2], 10*time.Second)
	require.Less(t, actual.copies, 1.03)
	require.LessOrEqual(t, actual.max, s.roundTrip/2+4*tick)
	require.Equal(t, s.nodes[:1], s.listFetchers())
	require.Same(t, s.logs[0], s.findStreamSource())
	require.Len(t, s.nodes[2].links, 3, "only the fetcher and the standby have links to the log")
}

func TestStreamLeavesTheLeader(t *testing.T) {
	s := startSimulation(t, func(s *simulation) {
		s.logs[0].isDown, s.logs[1].isDown, s.logs[2].isDown, s.logs[3].isDown = true, true, true, true
	})
	require.Same(t, s.logs[4], s.findStreamSource())
	s.logs[3].isDown = false
	require.LessOrEqual(t, s.measure(s.nodes[2], 2*time.Second).max, s.roundTrip/2+4*tick, "the move delays no batch")
	require.Same(t, s.logs[3], s.findStreamSource())
}

func TestPartyCatchesUpAtTheRateOfItsLink(t *testing.T) {
	for _, test := range []struct {
		streamCount                   float64
		dipBytesPerSecond, queueLimit int
		dipDuration, roundTrip        time.Duration
	}{
		{1.5, 100_000, 0, 5 * time.Second, 30 * time.Millisecond},
		{1.5, 100_000, 256 << 10, 5 * time.Second, 30 * time.Millisecond},
		{1.5, 100_000, 4 << 20, 5 * time.Second, 30 * time.Millisecond},
		{1.5, 0, 0, 5 * time.Second, 30 * time.Millisecond},
		{1.5, 700_000, 64 << 10, 5 * time.Second, 30 * time.Millisecond},
		{1.5, 100_000, 256 << 10, 5 * time.Second, 200 * time.Millisecond},
		{1.2, 100_000, 64 << 10, 5 * time.Second, 30 * time.Millisecond},
		{2.4, 100_000, 0, 2 * time.Second, 30 * time.Millisecond},
		{20, 0, 256 << 10, 25 * time.Second, 30 * time.Millisecond},
	} {
		t.Run(fmt.Sprint(test), func(t *testing.T) {
			linkRate := int(test.streamCount * streamBytesPerSecond)
			s := startSimulation(t, func(s *simulation) {
				s.bytesPerSecond, s.queueLimit, s.roundTrip = linkRate, test.queueLimit, test.roundTrip
			})
			s.run(4 * time.Second)
			s.bytesPerSecond = test.dipBytesPerSecond
			s.run(test.dipDuration)
			s.bytesPerSecond = linkRate
			minimum := test.dipDuration * time.Duration(streamBytesPerSecond-test.dipBytesPerSecond) / time.Duration(linkRate-streamBytesPerSecond)
			actual := s.runUntilCurrent(test.roundTrip/2+50*time.Millisecond, time.Minute)
			t.Logf("current after %v, %.2f times the minimum", actual, actual.Seconds()/minimum.Seconds())
			require.Less(t, actual, minimum*3/2)
			s.run(3 * time.Second)
			steady := s.measure(s.nodes[2], 20*time.Second)
			require.Less(t, steady.copies, 1.1)
			require.Less(t, steady.median, test.roundTrip/2+10*time.Millisecond)
		})
	}
}

func TestLargeBatchCrossesASlowLinkAboutOnce(t *testing.T) {
	s := startSimulation(t, func(s *simulation) { s.bytesPerSecond, s.queueLimit = 1_500_000, 64<<10 })
	s.nextBatchBytes = 7 << 20
	require.Less(t, s.measure(s.nodes[2], 20*time.Second).copies, 1.12)
	s.runUntilCurrent(100*time.Millisecond, time.Second)
}

func TestPausesDelayThePartyOnlyWhenTheyBegin(t *testing.T) {
	for name, selectHost := range map[string]func(*simulation) *host{
		"source":  (*simulation).findStreamSource,
		"fetcher": func(s *simulation) *host { return s.nodes[0] },
		"standby": func(s *simulation) *host { return s.nodes[1] },
		"watched": func(s *simulation) *host { return s.logs[1] },
	} {
		t.Run(name, func(t *testing.T) {
			s := startSimulation(t, nil)
			actual := s.measure(s.nodes[2], time.Minute, s.pausePeriodically(selectHost(s)))
			require.LessOrEqual(t, actual.p99, s.roundTrip/2+4*tick)
			require.Less(t, actual.max, 2*s.roundTrip+50*time.Millisecond)
			require.Less(t, actual.copies, 1.06)
		})
	}
}

func TestPacketLossCostsAtMostTwoRoundTrips(t *testing.T) {
	for name, bytesPerSecond := range map[string]int{"wide link": unlimitedRate, "link of 1.5 streams": 1_500_000} {
		t.Run(name, func(t *testing.T) {
			s := startSimulation(t, func(s *simulation) {
				s.roundTrip, s.lossRate, s.bytesPerSecond = 40*time.Millisecond, 0.01, bytesPerSecond
			})
			actual := s.measure(s.nodes[2], time.Minute)
			if bytesPerSecond == unlimitedRate {
				require.Less(t, actual.p99, s.roundTrip/2+2*s.roundTrip)
			}
			require.Less(t, actual.max, 500*time.Millisecond)
			require.Less(t, actual.copies, 1.1)
		})
	}
}

func TestPartyUsesSeveralConnectionsIfNoneCarriesTheStream(t *testing.T) {
	s := startSimulation(t, func(s *simulation) {
		for _, log := range s.logs {
			log.bytesPerSecond = streamBytesPerSecond / 2
		}
	})
	actual := s.measure(s.nodes[2], 2*time.Minute)
	require.Less(t, actual.median, 250*time.Millisecond)
	require.Less(t, actual.max, 1500*time.Millisecond)
}

// faults are the conditions of a faulty host. Those that are not for a log node apply to a party node.
var faults = []struct {
	name                 string
	isForLog, isForParty bool
	apply                func(*host)
}{
	{"paused", true, true, func(faulty *host) { faulty.isPaused = true }},
	{"down", true, true, func(faulty *host) { faulty.isDown = true }},
	{"slow", true, true, func(faulty *host) { faulty.bytesPerSecond = streamBytesPerSecond / 3 }},
	{"distant", true, true, func(faulty *host) { faulty.extraRoundTrip = 300 * time.Millisecond }},
	{"withholding", true, true, func(faulty *host) { faulty.isWithholding = true }},
	{"forging", true, true, func(faulty *host) { faulty.isForging = true }},
	{"overloaded", false, true, func(faulty *host) { faulty.isOverloaded = true }},
	{"lagging", true, false, func(faulty *host) { faulty.lag = 150 * time.Millisecond }},
	{"partitioned from the leader", true, false, func(faulty *host) { faulty.lag = time.Hour }},
	{"overstating", true, false, func(faulty *host) { faulty.overstatedHeight = 1 << 40 }},
	{"overstating and withholding", true, false, func(faulty *host) { faulty.overstatedHeight, faulty.isWithholding = 1<<40, true }},
}

func TestPartyLeavesAFaultyHost(t *testing.T) {
	for _, fault := range faults {
		for name, selectHost := range map[string]func(*simulation) *host{
			"source":  (*simulation).findStreamSource,
			"watched": func(s *simulation) *host { return s.logs[1] },
			"fetcher": func(s *simulation) *host { return s.nodes[0] },
		} {
			if name == "fetcher" && !fault.isForParty || name != "fetcher" && !fault.isForLog {
				continue
			}
			t.Run(fault.name+" "+name, func(t *testing.T) {
				s := startSimulation(t, nil)
				faulty := selectHost(s)
				fault.apply(faulty)
				require.Less(t, s.measure(s.nodes[2], 8*time.Second).max, 2*time.Second, "the party must not become stale")
				actual := s.measure(s.nodes[2], time.Minute)
				require.LessOrEqual(t, actual.median, s.roundTrip/2+4*tick)
				require.Less(t, actual.max, time.Second)
				if name != "fetcher" || !faulty.isWithholding && !faulty.isForging { // Such a sibling keeps its own stream.
					require.Less(t, actual.copies, 1.15)
				}
				if faulty.isOverloaded {
					require.Equal(t, s.nodes[1:2], s.listFetchers())
				}
			})
		}
	}
}

func TestFaultySourceBarelySlowsACatchUp(t *testing.T) {
	for _, fault := range faults {
		if !fault.isForLog {
			continue
		}
		t.Run(fault.name, func(t *testing.T) {
			s := startSimulation(t, nil)
			s.bytesPerSecond = 0
			s.run(20 * time.Second)
			s.bytesPerSecond = 11 * streamBytesPerSecond
			fault.apply(s.logs[0])
			t.Log(s.runUntilCurrent(200*time.Millisecond, 4*time.Second), "and the minimum is 2s")
		})
	}
}

func TestNodeWithAnEmptyDiskCopiesFromItsSibling(t *testing.T) {
	s := startSimulation(t, nil)
	s.nodes[0].isDown = true
	s.run(10 * time.Second)
	s.nodes[0].isDown, s.nodes[0].height = false, 0
	actual := s.measure(s.nodes[2], 2*time.Second)
	require.Less(t, actual.copies, 1.04)
	require.LessOrEqual(t, actual.max, s.roundTrip/2+4*tick)
	require.Equal(t, s.nodes[1:2], s.listFetchers())
	s.runUntilCurrent(50*time.Millisecond, tick)
}

func TestReplicaNodeTakesOverFromTheVerifier(t *testing.T) {
	s := startSimulation(t, func(s *simulation) { s.nodes[0].isDown, s.nodes[1].isDown, s.nodes[2].isDown = true, true, true })
	require.Equal(t, s.nodes[3:], s.listFetchers())
	s.nodes[1].isDown = false
	s.run(2 * time.Second)
	require.Equal(t, s.nodes[1:2], s.listFetchers())
}

func TestSiblingsShareTheirBatchesWithoutTheLog(t *testing.T) {
	s := startSimulation(t, func(s *simulation) { s.nodes[0].isDown = true })
	for _, log := range s.logs {
		log.isDown = true
	}
	s.nodes[0].isDown = false
	s.run(2 * time.Second)
	require.Equal(t, s.nodes[1].height, s.nodes[0].height)
}

func TestPartyFollowsLogNodesOfThePreviousRelease(t *testing.T) {
	s := startSimulation(t, func(s *simulation) {
		for _, log := range s.logs {
			log.isPreviousRelease = true
		}
		s.bytesPerSecond = 2 * streamBytesPerSecond
	})
	s.bytesPerSecond = 0
	s.run(5 * time.Second)
	s.bytesPerSecond = 2 * streamBytesPerSecond
	s.runUntilCurrent(100*time.Millisecond, 10*time.Second)
	s.run(5 * time.Second)
	s.findStreamSource().isPaused = true
	require.Less(t, s.measure(s.nodes[2], 5*time.Second).max, 400*time.Millisecond)
}

func TestOwnPauseBlamesNoSource(t *testing.T) {
	start := time.Unix(0, 0)
	machine := New(start, 0)
	machine.Step(start, PeersChanged{Peers: []Peer{{ID: 1, Kind: LogNode}, {ID: 2, Kind: LogNode}}})
	machine.Step(start, Connected{1, true}, Connected{2, true}, Reported{Source: 1}, Reported{Source: 2})
	isSubscription := func(action Action) bool { return action.Kind == Subscribe }
	now := start.Add(time.Second)
	require.False(t, slices.ContainsFunc(machine.Step(now, Reported{Source: 2, Progress: Progress{Height: 1}}), isSubscription))
	require.False(t, slices.ContainsFunc(machine.Step(now.Add(time.Minute), Blocked{}), isSubscription))
	require.False(t, slices.ContainsFunc(machine.Step(now.Add(time.Hour)), isSubscription))
	require.Contains(t, machine.Step(now.Add(2*time.Hour)), Action{Kind: Subscribe, Source: 2}, "a second late timer must not delay the deadline again")
}

func TestPartyRecoversFromRandomFaults(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			s := newSimulation(t, seed, []int{1, 3, 5}[seed%3])
			random, hosts := s.random, slices.Concat(s.nodes, s.logs)
			linkRate := streamBytesPerSecond * (3 + random.IntN(10)) / 2
			s.queueLimit, s.roundTrip = random.IntN(2)*random.IntN(1<<20), time.Duration(2+random.IntN(100))*tick
			for _, log := range s.logs {
				log.isPreviousRelease = random.IntN(8) == 0
			}
			for range 20 {
				faulty, fault := hosts[random.IntN(len(hosts))], faults[random.IntN(len(faults))]
				if faulty.Kind == LogNode && fault.isForLog || faulty.Kind == Sibling && fault.isForParty {
					if fault.apply(faulty); faulty.Kind == Sibling && faulty.isDown {
						s.run(tick)
						faulty.height = proof.Height(random.Uint64N(uint64(faulty.height) + 1))
					}
				}
				hosts[random.IntN(len(hosts))].conditions = healthy
				s.bytesPerSecond = []int{0, 100_000, linkRate, linkRate, linkRate}[random.IntN(5)]
				s.lossRate, s.isIdle = []float64{0, 0, 0.02}[random.IntN(3)], random.IntN(4) == 0
				s.run(time.Duration(1+random.IntN(2000)) * tick)
			}
			for _, healed := range hosts {
				healed.conditions = healthy
			}
			s.bytesPerSecond, s.lossRate, s.isIdle = linkRate, 0, false
			missingBytes := s.totalBytes[s.getHeight()] - s.totalBytes[max(s.nodes[0].height, s.nodes[1].height, s.nodes[2].height, s.nodes[3].height)]
			minimum := time.Duration(missingBytes+s.queueBytes) * time.Second / time.Duration(linkRate-streamBytesPerSecond)
			s.runUntilCurrent(2*s.roundTrip+50*time.Millisecond, minimum*3/2+5*time.Second)
			s.run(5 * time.Second)
			actual := s.measure(s.nodes[2], 10*time.Second)
			require.Less(t, actual.copies, 1.15)
			require.Less(t, actual.median, 2*s.roundTrip+40*time.Millisecond, "the fetcher may still pull each announced batch")
			require.NotEmpty(t, s.listFetchers())
		})
	}
}

func TestRemovedPeerIsUnlinked(t *testing.T) {
	now := time.Unix(0, 0)
	machine := New(now, 0)
	machine.Step(now, PeersChanged{Peers: []Peer{{ID: 1, Kind: LogNode}, {ID: 2, Kind: LogNode}}})
	machine.Step(now, Connected{1, true}, Connected{2, true})
	actual := machine.Step(now, PeersChanged{Peers: []Peer{{ID: 2, Kind: LogNode}, {ID: 3, Kind: LogNode}}})
	require.ElementsMatch(t, []Action{{Kind: Unlink, Source: 1}, {Kind: Subscribe, Source: 2}, {Kind: Link, Source: 3}}, actual)
}

// stealTime pauses slow for bursts of about 12 ms that take a third of its time.
func (s *simulation) stealTime(slow *host) func() {
	return func() {
		if s.random.IntN(map[bool]int{true: 12, false: 24}[slow.isPaused]) == 0 {
			slow.isPaused = !slow.isPaused
		}
	}
}

func TestPartyAvoidsMachinesWithStealTime(t *testing.T) {
	for name, selectHosts := range map[string]func(*simulation) []*host{
		"source":              func(s *simulation) []*host { return s.logs[:1] },
		"two sources":         func(s *simulation) []*host { return s.logs[:2] },
		"fetcher":             func(s *simulation) []*host { return s.nodes[:1] },
		"fetcher and standby": func(s *simulation) []*host { return s.nodes[:2] },
		"standby":             func(s *simulation) []*host { return s.nodes[1:2] },
	} {
		t.Run(name, func(t *testing.T) {
			s := startSimulation(t, nil)
			var onTick []func()
			for _, slow := range selectHosts(s) {
				onTick = append(onTick, s.stealTime(slow))
			}
			s.run(15*time.Second, onTick...)
			actual := s.measure(s.nodes[2], time.Minute, onTick...)
			require.Less(t, actual.mean, s.roundTrip/2+3500*time.Microsecond)
			require.Less(t, actual.copies, 1.05)
		})
	}
}

// congestLink delays the batches of slow, but not its timers, by up to 60 ms for a third of the time.
func (s *simulation) congestLink(slow *host) func() {
	return func() {
		if slow.lag == 0 && s.random.IntN(120) == 0 {
			slow.lag = time.Duration(s.random.IntN(60)) * tick
		} else if s.random.IntN(60) == 0 {
			slow.lag = 0
		}
	}
}

func TestPartyAvoidsSourcesWithShortDelays(t *testing.T) {
	for count := 1; count <= 3; count++ {
		t.Run(fmt.Sprint("sources=", count), func(t *testing.T) {
			s := startSimulation(t, nil)
			var onTick []func()
			for _, slow := range s.logs[:count] {
				onTick = append(onTick, s.congestLink(slow))
			}
			s.run(time.Duration(count)*5*time.Second, onTick...)
			actual := s.measure(s.nodes[2], 2*time.Minute, onTick...)
			require.Less(t, actual.p99, s.roundTrip/2+5*tick)
			require.Less(t, actual.copies, 1.1)
		})
	}
}

func TestStreamLeavesANewLeaderForAPenalizedFollower(t *testing.T) {
	s := startSimulation(t, nil)
	machine := s.nodes[0].machine
	for _, source := range machine.sources {
		source.penalty = backoff{machine.now + maxPenaltyDuration, maxPenaltyDuration}
		if source == machine.stream.source {
			source.penalty, source.status.term = backoff{}, 2
		}
	}
	s.run(time.Second)
	require.NotSame(t, s.logs[0], s.findStreamSource())
}

func TestOverloadedFetcherLosesItsRoleAlthoughItIsAhead(t *testing.T) {
	s := startSimulation(t, nil)
	for _, node := range s.nodes {
		node.machine.party.rejections = backoff{node.machine.now + maxRejectionPeriod, maxRejectionPeriod}
	}
	s.nodes[0].relayDelay = 150 * time.Millisecond
	s.run(time.Second)
	s.nodes[0].isOverloaded = true
	s.run(time.Second)
	require.Equal(t, s.nodes[1:2], s.listFetchers())
	require.LessOrEqual(t, s.measure(s.nodes[2], 10*time.Second).max, s.roundTrip/2+4*tick)
}

func TestClaimStaysValidAboveThatOfALyingSibling(t *testing.T) {
	now := time.Unix(0, 0)
	machine := New(now, 0)
	machine.Step(now, PeersChanged{Peers: []Peer{{ID: 1, Kind: Sibling, Rank: 1, IsVerifier: true}, {ID: 2, Kind: LogNode}}})
	machine.Step(now, Connected{1, true}, Connected{2, true}, Reported{Source: 1, Progress: Progress{Claim: MaxClaim}}, Reported{Source: 2})
	require.EqualValues(t, uint64(MaxClaim), machine.GetProgress().Claim)
}
