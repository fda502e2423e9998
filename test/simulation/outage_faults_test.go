package simulation

import (
	"fmt"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/test/fault"
)

const (
	// A party node that lacks stateCopyGap heights, and whose own are older than stateCopyAge, copies a state instead of replaying.
	stateCopyGap = 1100
	stateCopyAge = 2 * time.Minute
)

func (s *simulation) listOutageFaults() []fault.Kind {
	return []fault.Kind{
		{Name: "long outage", Inject: s.stopNodeForLong},
		{Name: "idle network with one cut link", Inject: s.cutLinkWhileIdle},
	}
}

// waitForQuorumHeight has a timeout only for each step of progress.
func (s *simulation) waitForQuorumHeight(name string, minHeight proof.Height) {
	s.t.Helper()
	for height := proof.Height(0); height < minHeight; time.Sleep(time.Second) {
		height = s.Network.WaitForStatus(name, func(status httpapi.Status) bool { return status.QuorumHeight > height }).QuorumHeight
	}
}

func (s *simulation) getStatus(name string) httpapi.Status {
	s.t.Helper()
	return s.Network.WaitForStatus(name, func(httpapi.Status) bool { return true })
}

// stopNodeForLong lets the other nodes prune and seal what the node lacks. Its clock then jumps, as after a longer outage.
func (s *simulation) stopNodeForLong(r *fault.Round) any {
	r.RecoverNow()
	candidates := s.listRunningPartyNodes()
	if len(r.Network.ListParties()) == 2 { // Without either verifier there is no quorum.
		candidates = s.listRunning(proof.RoleReplica)
	}
	name := r.DrawNodes(candidates, 1)[0]
	height := s.getStatus(name).Height
	r.TerminateNodes(fault.DrawElement(r.Random, []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL}), []string{name})
	s.waitForQuorumHeight(s.drawRunningVerifier(r).Name, height+stateCopyGap)
	r.SkewClock(name, stateCopyAge)
	require.NoError(s.t, s.StartNode(name))
	return name
}

// cutLinkWhileIdle requires the ledger to stop growing.
func (s *simulation) cutLinkWhileIdle(r *fault.Round) any {
	const settlingTime, idleTime = 20 * time.Second, 5 * time.Second
	r.RecoverNow()
	names := r.DrawNodes(fault.DrawElement(r.Random, [][]cluster.Node{r.Network.ListAllNodes(), s.GetManifest().ListPartyNodes("party1")}), 2)
	first, second := s.getMachine(names[0]), s.getMachine(names[1])
	if first.Party == second.Party && first.Role != second.Role && s.plan.historyRetention != nodeconfig.RetainAll {
		r.WaitForPendingLookups(first.Party) // A pruning node settles a lookup by hash through its verifier.
	}
	s.partition(names[:1], names[1:])
	r.SleepUpTo(2 * time.Second)
	r.RunWithoutClients(func() {
		time.Sleep(settlingTime)
		height := s.getStatus("party2-verifier").Height
		time.Sleep(idleTime)
		require.Equal(s.t, height, s.getStatus("party2-verifier").Height, "height after %v without clients, with a partition between %v", idleTime, names)
	})
	r.RecoverNow()
	return fmt.Sprint(names)
}
