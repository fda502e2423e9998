package simulation

import (
	"fmt"
	"slices"

	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/test/fault"
)

func (s *simulation) listLinkFaults() []fault.Kind {
	return []fault.Kind{
		{Name: "limited bandwidth", LongShare: 0.7, Inject: s.limitBandwidth},
		{Name: "stalled connections", LongShare: 0.5, Inject: s.stallConnections},
		{Name: "reset connections", Inject: s.resetConnections},
		{Name: "partition between two nodes or parties", LongShare: 0.5, Inject: s.cutSingleLinks},
		{Name: "partition between a party and the log leader", LongShare: 0.5, Inject: s.cutPartyFromLeader},
	}
}

func (s *simulation) limitBandwidth(r *fault.Round) any {
	names, bytesPerSecond := r.DrawTargets(), fault.DrawElement(r.Random, []int{16 << 10, 64 << 10, 256 << 10})
	for _, name := range names {
		s.SetBandwidth(name, bytesPerSecond)
		r.AddRecoveryStep(func() { s.SetBandwidth(name, 0) })
	}
	r.MarkImpaired(names...)
	return fmt.Sprintf("%v to %d KiB/s", names, bytesPerSecond>>10)
}

// stallConnections impairs no node, because each must replace a stalled connection by itself.
func (s *simulation) stallConnections(r *fault.Round) any {
	names := r.DrawTargets()
	count, resume := s.StallConnections(names, cluster.ListNames(r.Network.ListAllNodes()), fault.DrawElement(r.Random, []float64{0.2, 1}))
	r.AddRecoveryStep(resume)
	return fmt.Sprintf("%d of %v", count, names)
}

// resetConnections includes those of the SQL clients.
func (s *simulation) resetConnections(r *fault.Round) any {
	names, count := r.DrawTargets(), 0
	for range 1 + r.Random.IntN(5) {
		count += s.ResetConnections(names, append(cluster.ListNames(r.Network.ListAllNodes()), clientHostName), 0.5)
		r.SleepUpTo(4 * s.plan.siteRoundTrip)
	}
	return fmt.Sprintf("%d of %v", count, names)
}

// cutSingleLinks separates two groups that both still reach all other nodes.
func (s *simulation) cutSingleLinks(r *fault.Round) any {
	left := r.DrawTargets()
	right := slices.DeleteFunc(r.DrawTargets(), func(name string) bool { return slices.Contains(left, name) })
	if len(right) == 0 {
		return nil
	}
	s.partition(left, right)
	r.MarkImpaired(slices.Concat(left, right)...)
	return fmt.Sprint(left, " and ", right)
}

// cutPartyFromLeader does not impair the party, which can connect through another log node.
func (s *simulation) cutPartyFromLeader(r *fault.Round) any {
	r.RecoverNow()
	party, leader := fault.DrawElement(r.Random, r.Network.ListParties()), r.FindLeader()
	s.partition(cluster.ListNames(s.GetManifest().ListPartyNodes(party)), leader)
	r.MarkImpaired(leader...) // A further fault of another log node can leave the party without a majority.
	return fmt.Sprint(party, " and ", leader)
}

// partition lasts until the end of the round, or until Heal.
func (s *simulation) partition(left, right []string) {
	s.PartitionOneWay(left, right)
	s.PartitionOneWay(right, left)
}
