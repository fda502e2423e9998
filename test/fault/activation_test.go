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

var activationFaultKinds = []faultKind{
	{"cut off one sibling", 0, (*round).cutOffSibling},
	{"kill during the activation", 0, (*round).killDuringActivation},
	{"pause one sibling", 0, func(r *round) any { return r.pauseNodes(r.drawSibling()) }},
	{"cut off one sibling", 0, (*round).cutOffSibling},
}

func TestGuaranteesHoldDuringAnActivation(t *testing.T) {
	runScenario(t, scenario{
		faultCount: *activationFaultCount, extraKinds: activationFaultKinds, conflictWindowWrites: 1000, activatedVersion: proof.FormatVersion,
		topologies: []cluster.Topology{{PartyCount: 1, ReplicaCount: 3, LogNodeCount: 3}, {PartyCount: 2, ReplicaCount: 3, LogNodeCount: 3}},
	})
}

func (r *round) drawSibling() []string { return r.drawNodes(r.replicas["party1"], 1) }

func (r *round) cutOffSibling() any { return r.partitionNodes(r.drawSibling(), true, true) }

// killDuringActivation kills the log leader and a replica node while the proposal is being submitted. The submission is repeated until it succeeds.
func (r *round) killDuringActivation() any {
	arguments, binary := r.activationArguments, clustertest.BuildBinary(r.t, "cmd/vinterdb")
	if arguments == nil {
		return nil
	}
	r.activationArguments = nil
	targets := append(r.findLeader(), r.drawSibling()...)
	r.lookups.Go(func() {
		for ctx := r.t.Context(); ctx.Err() == nil; time.Sleep(errorBackoff) {
			if err := exec.CommandContext(ctx, binary, arguments...).Run(); err == nil {
				r.logEvent("activated the latest format version")
				return
			}
		}
	})
	r.sleepUpTo(100 * time.Millisecond)
	return r.terminateNodes(syscall.SIGKILL, targets)
}

func (s *session) waitForActivation(version uint32) {
	for _, member := range s.network.Nodes {
		s.network.WaitForStatus(member.Name, func(status httpapi.Status) bool { return status.FormatVersion == version })
	}
}
