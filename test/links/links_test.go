package links_test

import (
	"cmp"
	"fmt"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	roundTrip = 30 * time.Millisecond
	// currentLatency is the longest commit of a party that counts as current.
	currentLatency = 250 * time.Millisecond
)

// BenchmarkDip limits party2's link to 1.5 times the ledger's rate, and to a tenth of that rate for 5 s. The missing bytes
// then need 9 s, or about 5.5 s without the checkpoints that ranges omit. A party that never recovers reports the 20 s that the run lasts after the dip.
func BenchmarkDip(b *testing.B) {
	const streamMbitPerSecond = 8.9 // one copy of the load below
	network := startNetwork(b, cluster.Options{Topology: cluster.Topology{PartyCount: 2}, UseProxies: true, RoundTrip: roundTrip})
	network.SetPartyLink("party2", cluster.Link{})
	network.startLoad("party1-replica1", 1000, 800)
	observer := network.startLoad("party2-replica1", 100, 1)
	time.Sleep(warmUpDuration)
	startBytes := network.Network.CountInboundBytes("party2-replica1")
	time.Sleep(warmUpDuration)
	b.ReportMetric(float64(network.Network.CountInboundBytes("party2-replica1")-startBytes)*8/1e6/warmUpDuration.Seconds(), "unlimited-Mbit/s")

	network.SetPartyLink("party2", cluster.Link{MbitPerSecond: streamMbitPerSecond / 10})
	time.Sleep(5 * time.Second)
	network.SetPartyLink("party2", cluster.Link{MbitPerSecond: 1.5 * streamMbitPerSecond})
	dipEnd := time.Now()
	time.Sleep(20 * time.Second)
	b.ReportMetric(measureRecovery(observer.stop(dipEnd), dipEnd, currentLatency).Seconds(), "recovery-s")
	b.ReportMetric(0, "ns/op")
}

// BenchmarkPacketLoss commits 4,000 transactions per second, of which party2 sends 500 over a link of 40 ms.
func BenchmarkPacketLoss(b *testing.B) {
	network := startNetwork(b, cluster.Options{Topology: cluster.Topology{PartyCount: 2}, UseProxies: true})
	network.startLoad("party1-replica1", 3500, 100)
	for _, lossPercent := range []float64{0, 1} {
		network.SetPartyLink("party2", cluster.Link{RoundTrip: 40 * time.Millisecond, LossPercent: lossPercent})
		observer := network.startLoad("party2-replica1", 500, 1)
		time.Sleep(warmUpDuration)
		start := time.Now()
		time.Sleep(15 * time.Second)
		reportLatencies(b, fmt.Sprintf("loss%v-", lossPercent), observer.stop(start))
	}
}

var sourcePattern = regexp.MustCompile(`"ledger source changed".*"source":"([\w-]*)"`)

// findLogSource returns the first replica node of party that streams from the log, and that log node.
func (network *network) findLogSource(party string) (replicaName, logName string) {
	for _, member := range network.ListPartyNodes(party) {
		if matches := sourcePattern.FindAllStringSubmatch(member.ReadLogTail(1000), -1); len(matches) > 0 && strings.HasPrefix(matches[len(matches)-1][1], "log") {
			return member.Name, matches[len(matches)-1][1]
		}
	}
	require.FailNow(network.b, "no node of "+party+" streams from the log")
	return "", ""
}

// BenchmarkPause pauses party2's fetcher, and then its source, for 300 ms of each second. With nine parties, the previous release
// does not stream from the leader either.
func BenchmarkPause(b *testing.B) {
	network := startNetwork(b, cluster.Options{Topology: cluster.Topology{PartyCount: 9}, RoundTrip: roundTrip})
	network.startLoad("party1-replica1", 200, 800)
	for _, paused := range []string{"none", "source", "fetcher"} {
		time.Sleep(2 * time.Second)
		fetcherName, logName := network.findLogSource("party2")
		healthyName := "party2-replica3"
		if fetcherName == healthyName {
			healthyName = "party2-replica2"
		}
		observer, names := network.startLoad(healthyName, 100, 1), map[string][]string{"source": {logName}, "fetcher": {fetcherName}}[paused]
		time.Sleep(2 * time.Second)
		start := time.Now()
		for range 12 {
			require.NoError(b, network.SignalNodes(syscall.SIGSTOP, names...))
			time.Sleep(300 * time.Millisecond)
			require.NoError(b, network.SignalNodes(syscall.SIGCONT, names...))
			time.Sleep(700 * time.Millisecond)
		}
		reportLatencies(b, paused+"-", observer.stop(start))
	}
}

// BenchmarkOutage cuts 13 of 40 parties off for 25 s, while another inserts 2,000 rows per second. It uses few
// transactions, so that one machine can run the 85 nodes.
func BenchmarkOutage(b *testing.B) {
	const firstCutParty, partyCount, outageDuration = 28, 40, 25 * time.Second
	options := cluster.Options{Topology: cluster.Topology{PartyCount: partyCount, ReplicaCount: 1, LogNodeCount: 5}, RoundTrip: roundTrip, PartyLinks: map[string]cluster.Link{}}
	for party := firstCutParty; party <= partyCount; party++ {
		options.PartyLinks[fmt.Sprint("party", party)] = cluster.Link{}
	}
	network := startNetwork(b, options)
	network.startBulkLoad("party1-replica1", 20, 100, 200)
	var observers []*load
	for party := range options.PartyLinks {
		observers = append(observers, network.startLoad(party+"-replica1", 2, 1))
	}
	unaffected := network.startLoad("party2-replica1", 20, 1)
	time.Sleep(warmUpDuration)
	setLinks := func(link cluster.Link) time.Time {
		for party := range options.PartyLinks {
			network.SetPartyLink(party, link)
		}
		return time.Now()
	}
	controlStart := time.Now()
	time.Sleep(warmUpDuration)
	outageStart := setLinks(cluster.Link{IsDown: true})
	time.Sleep(outageDuration)
	outageEnd := setLinks(cluster.Link{})
	time.Sleep(15 * time.Second)

	commits := unaffected.stop(controlStart)
	reportLatencies(b, "others-before-", selectCommits(commits, controlStart, warmUpDuration))
	reportLatencies(b, "others-during-", selectCommits(commits, outageStart, outageDuration))
	reportLatencies(b, "others-after-", selectCommits(commits, outageEnd, time.Hour))
	var slowest time.Duration
	for _, observer := range observers {
		slowest = max(slowest, measureRecovery(observer.stop(outageEnd), outageEnd, time.Second))
	}
	b.ReportMetric(slowest.Seconds(), "recovery-s")
}

func (network *network) findLeader() string {
	for _, member := range network.ListNodes(proof.RoleLog) {
		if *network.WaitForStatus(member.Name, func(status httpapi.Status) bool { return status.Leader != nil }).Leader {
			return member.Name
		}
	}
	require.FailNow(network.b, "no log node leads")
	return ""
}

// BenchmarkHandover stops the leader with SIGTERM ten times, under 500 transactions per second at 30 ms.
// It reports the median of the slowest commit of each handover.
func BenchmarkHandover(b *testing.B) {
	network := startNetwork(b, cluster.Options{Topology: cluster.Topology{PartyCount: 1}, RoundTrip: roundTrip})
	var maxLatencies []time.Duration
	for range 10 {
		observer := network.startLoad("party1-replica1", 500, 1)
		time.Sleep(2 * time.Second)
		leaderName, start := network.findLeader(), time.Now()
		network.StopNodes(leaderName)
		time.Sleep(300 * time.Millisecond)
		slowest := slices.MaxFunc(observer.stop(start), func(first, second commit) int { return cmp.Compare(first.latency, second.latency) })
		maxLatencies = append(maxLatencies, slowest.latency)
		network.StartNodes(leaderName)
	}
	slices.Sort(maxLatencies)
	b.Log(maxLatencies)
	b.ReportMetric(maxLatencies[len(maxLatencies)/2].Seconds()*1000, "slowest-ms")
	b.ReportMetric(0, "ns/op")
}
