package fault

import (
	"flag"
	"os/exec"
	"syscall"
	"testing"
	"time"

	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/proof"
)

var activationFaultCount = flag.Int("activation-faults", len(activationFaultKinds), "number of faults to inject in networks that start at format version 3")

var activationFaultKinds = []Kind{
	{"cut off one sibling", 0, (*Round).cutOffSibling},
	{"kill during the activation", 0, (*Round).killDuringActivation},
	{"pause one sibling", 0, func(r *Round) any { return r.pauseNodes(r.drawSibling()) }},
	{"cut off one sibling", 0, (*Round).cutOffSibling},
}

func TestGuaranteesHoldDuringAnActivation(t *testing.T) {
	runScenario(t, scenario{
		faultCount: *activationFaultCount, extraKinds: activationFaultKinds, conflictWindowWrites: 1000, activatedVersion: proof.FormatVersion,
		topologies: []cluster.Topology{{PartyCount: 1, ReplicaCount: 3, LogNodeCount: 3}, {PartyCount: 2, ReplicaCount: 3, LogNodeCount: 3}},
	})
}

func (r *Round) drawSibling() []string { return r.DrawNodes(r.replicas["party1"], 1) }

func (r *Round) cutOffSibling() any { return r.partitionNodes(r.drawSibling(), true, true) }

// killDuringActivation kills the log leader and a replica node while the proposal is being submitted. The submission is repeated until it succeeds.
func (r *Round) killDuringActivation() any {
	arguments, binary := r.getProcesses().activationArguments, clustertest.BuildBinary(r.t, "cmd/vinterdb")
	if arguments == nil {
		return nil
	}
	r.getProcesses().activationArguments = nil
	targets := append(r.FindLeader(), r.drawSibling()...)
	r.lookups.Go(func() {
		for ctx := r.t.Context(); ctx.Err() == nil; time.Sleep(errorBackoff) {
			if err := exec.CommandContext(ctx, binary, arguments...).Run(); err == nil {
				r.LogEvent("activated the latest format version")
				return
			}
		}
	})
	r.SleepUpTo(100 * time.Millisecond)
	return r.TerminateNodes(syscall.SIGKILL, targets)
}

func (s *Session) waitForActivation(version uint32) {
	for _, member := range s.Network.ListAllNodes() {
		s.Network.WaitForStatus(member.Name, func(status httpapi.Status) bool { return status.FormatVersion == version })
	}
}
