package fault

import (
	"flag"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/internal/tool/governance"
	"github.com/vinterhall/vinterdb/proof"
)

var membershipFaultCount = flag.Int("membership-faults", len(membershipFaultKinds)+6, "number of faults to inject in the networks with constraints and membership changes")

// membershipFaultKinds are injected besides faultKinds. Each begins and ends with a healthy network.
var membershipFaultKinds = []faultKind{
	{"kill during a verifier's key rotation", 0, func(r *round) any { return r.killDuringRotation(proof.RoleVerifier) }},
	{"kill during a log node replacement", 0, (*round).killDuringLogReplacement},
	{"kill during a replica node's key rotation", 0, func(r *round) any { return r.killDuringRotation(proof.RoleReplica) }},
}

func TestGuaranteesHoldWithConstraintsAndMembershipChanges(t *testing.T) {
	runScenario(t, scenario{
		faultCount: *membershipFaultCount, extraKinds: membershipFaultKinds, conflictWindowWrites: 1000, usesConstraints: true,
		topologies: []cluster.Topology{{PartyCount: 3, ReplicaCount: 2, LogNodeCount: 3}, {PartyCount: 2, ReplicaCount: 3, LogNodeCount: 5}},
	})
}

// recoverNow ends the faults that the round has injected so far, because an operator changes the membership of a healthy network.
func (r *round) recoverNow() {
	r.endFaults()
	r.recoverySteps = nil
	clear(r.isSuspended)
	clear(r.cutOffStarts)
	r.waitForRecovery()
}

// interruptCommand kills the nodes while vinterdb runs, restarts them, and repeats an interrupted command as the manual says.
func (r *round) interruptCommand(targets []string, arguments ...string) {
	command := clustertest.NewCommand(r.t, "vinterdb", arguments...)
	require.NoError(r.t, command.Start())
	r.sleepUpTo(300 * time.Millisecond)
	r.network.KillNodes(targets...)
	for _, name := range targets {
		require.NoError(r.t, r.network.StartNode(name))
	}
	if command.Wait() != nil {
		r.statistics.addCount("membership commands that were repeated", 1)
		clustertest.WaitUntil(r.t, func() error {
			if result := clustertest.RunCommand(r.t, "vinterdb", arguments...); result.ExitCode != 0 {
				return fmt.Errorf("vinterdb %q: %s", arguments, result.Stderr)
			}
			return nil
		})
	}
}

func (r *round) killDuringRotation(role proof.Role) any {
	r.recoverNow()
	rotated := drawElement(r.random, r.network.ListNodes(role))
	targets := drawElement(r.random, [][]string{{rotated.Name}, r.findLeader(), append(r.findLeader(), rotated.Name)})
	r.interruptCommand(targets, "key", "rotate", "--config", rotated.ConfigFile, "--admin-key", r.network.GetKeyFile(rotated.Party))
	r.recoverNow()
	return fmt.Sprint(targets, " while ", rotated.Name, " rotates")
}

// killDuringLogReplacement gives the successor its predecessor's name and address, so that the proxies keep applying.
func (r *round) killDuringLogReplacement() any {
	r.recoverNow()
	original := drawElement(r.random, r.network.Genesis.LogNodes)
	replaced, directory := r.network.GetNode(original.Name), filepath.Join(r.t.TempDir(), "successor")
	clustertest.RunSuccessfully(r.t, "vinterdb", "key", "init-log", original.Name, "--output", directory, "--address", original.Address)
	submitArguments := r.network.ApproveProposal("party1-replica1", "replace-log", original.Name, filepath.Join(directory, governance.DescriptorFileName))
	require.NoError(r.t, r.network.TerminateNodes(syscall.SIGKILL, original.Name))
	remaining := slices.DeleteFunc(r.network.ListNodes(proof.RoleLog), func(n cluster.Node) bool { return n.Name == original.Name })
	targets := r.drawNodes(remaining, 1)
	r.interruptCommand(targets, submitArguments...)

	successor, err := nodeconfig.Load(filepath.Join(directory, original.Name+".toml"))
	require.NoError(r.t, err)
	key, err := os.ReadFile(successor.KeyFile)
	require.NoError(r.t, err)
	require.NoError(r.t, os.WriteFile(r.network.GetKeyFile(original.Name), key, 0o600))
	require.NoError(r.t, os.RemoveAll(replaced.DataDirectory))
	clustertest.RunSuccessfully(r.t, "vinterdb", "proposal", "install", submitArguments[2], "--config", replaced.ConfigFile)
	r.backUpDisk(original.Name)
	r.recoverNow()
	return fmt.Sprint(targets, " while ", original.Name, " is replaced")
}
