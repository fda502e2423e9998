package simulation

import (
	"fmt"
	"math/rand/v2"
	"time"

	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/test/fault"
)

// Each part of a run draws from its own stream of the seed, so that a draw in one does not shift the others.
const (
	streamPlan = iota
	streamFaults
	streamSockets
	streamDisks
)

// plan is the network and the workload of one seed.
type plan struct {
	seed                                   uint64
	partyCount, replicaCount, logNodeCount int
	siteRoundTrip                          time.Duration
	historyRetention                       nodeconfig.Retention
	workload                               fault.Workload
}

func (p plan) newRandom(stream uint64) *rand.Rand { return rand.New(rand.NewPCG(p.seed, stream)) }

func drawPlan(seed uint64) plan {
	p := plan{seed: seed}
	random := p.newRandom(streamPlan)
	shape := fault.DrawElement(random, [][2]int{{2, 1}, {2, 2}, {2, 3}, {3, 1}, {3, 2}})
	p.partyCount, p.replicaCount, p.logNodeCount = shape[0], shape[1], fault.DrawElement(random, []int{3, 3, 5})
	p.siteRoundTrip = fault.DrawElement(random, []time.Duration{2, 10, 30, 80}) * time.Millisecond
	p.historyRetention = fault.DrawElement(random, []nodeconfig.Retention{nodeconfig.RetainAll, nodeconfig.Retention(time.Second)})
	p.workload = fault.Workload{UsesConstraints: random.IntN(2) == 0, AddedThinkTime: 300 * time.Millisecond}
	if random.IntN(5) == 0 {
		p.workload.ItemClientCount = 2
	}
	p.workload.UsesPayloads = random.IntN(4) > 0
	p.workload.UsesErasure = p.workload.UsesPayloads && random.IntN(2) == 0
	return p
}

func (p plan) String() string {
	return fmt.Sprintf("seed=%d parties=%d replicas=%d log-nodes=%d round-trip=%v history-retention=%v workload=%+v",
		p.seed, p.partyCount, p.replicaCount, p.logNodeCount, p.siteRoundTrip, p.historyRetention, p.workload)
}
