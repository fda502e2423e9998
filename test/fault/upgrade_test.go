package fault

import (
	"flag"
	"fmt"
	"math/rand/v2"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/proof"
)

var previousBinary = flag.String("previous-binary", "", "absolute path of the previous release's vinterdb, built with the tag vinterdb_faults")

// TestGuaranteesHoldDuringAnUpgrade runs on request. A fault follows each node's upgrade, so both releases recover from each other,
// and the new one from disks of the previous one.
func TestGuaranteesHoldDuringAnUpgrade(t *testing.T) {
	if *previousBinary == "" {
		t.Skip("it needs -previous-binary FILE")
	}
	totals, random := NewStatistics(), rand.New(rand.NewPCG(*seed, 0))
	t.Cleanup(func() { t.Logf("seed=%d\n%v", *seed, totals) })
	backend := newProcessBackend(t, prepareNetwork(t, scenario{
		topologies: []cluster.Topology{{PartyCount: 3, ReplicaCount: 2, LogNodeCount: 3}}, conflictWindowWrites: 10_000, cacheMiB: 16,
		historyRetention: nodeconfig.Retention(time.Second), activatedVersion: proof.FormatVersion,
	}, 0))
	var schedule []Kind
	commonOrder := random.Perm(len(CommonKinds))
	for index, nodeIndex := range random.Perm(len(backend.Nodes)) {
		name := backend.Nodes[nodeIndex].Name
		backend.binaries.Store(name, *previousBinary)
		schedule = append(schedule, Kind{"upgrade", 0, func(r *Round) any {
			backend.binaries.Delete(name)
			return r.TerminateNodes(syscall.SIGTERM, []string{name})
		}}, CommonKinds[commonOrder[index]])
	}
	schedule = append(schedule, Kind{"kill during the activation", 0, (*Round).activateLatestVersion},
		Kind{"old disk", 0, func(r *Round) any { return r.ReplaceDisks(r.drawParty(), true) }})
	s := NewSession(t, backend, Workload{ItemClientCount: 4, UsesConstraints: true, UsesCommitHint: true}, totals)
	for _, member := range backend.Nodes {
		s.Network.WaitForStatus(member.Name, func(status httpapi.Status) bool { return status.SupportedFormatVersion == proof.FormatVersion-1 })
	}
	s.InjectFaults(random, schedule, slices.Concat(CommonKinds, membershipFaultKinds), len(schedule)+4)
	s.waitForActivation(proof.FormatVersion)
	s.CheckHistory(backend.DataDirectory)
}

// activateLatestVersion then adds the clients that need that version.
func (r *Round) activateLatestVersion() any {
	r.RecoverNow()
	targets := append(r.FindLeader(), r.drawSibling()...)
	r.interruptCommand(targets, r.getProcesses().ApproveProposal("party1-replica1", "activate-format", fmt.Sprint(proof.FormatVersion))...)
	r.RecoverNow()
	r.waitForActivation(proof.FormatVersion)
	r.RunWithoutClients(func() {
		r.executeOnce("party1-replica1", "sealed", sealedTableDefinition)
		r.executeOnce("party1-replica1", "erased", erasedTableDefinition)
		r.waitForHeightOf("party1-replica1")
		r.workload.UsesPayloads, r.workload.UsesErasure = true, true
	})
	return targets
}
