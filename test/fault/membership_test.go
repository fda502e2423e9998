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

// membershipFaultKinds are injected besides CommonKinds. Each begins and ends with a healthy network.
var membershipFaultKinds = []Kind{
	{"kill during a verifier's key rotation", 0, func(r *Round) any { return r.killDuringRotation(proof.RoleVerifier) }},
	{"kill during a log node replacement", 0, (*Round).killDuringLogReplacement},
	{"kill during a replica node's key rotation", 0, func(r *Round) any { return r.killDuringRotation(proof.RoleReplica) }},
}

func TestGuaranteesHoldWithConstraintsAndMembershipChanges(t *testing.T) {
	runScenario(t, scenario{
		faultCount: *membershipFaultCount, extraKinds: membershipFaultKinds, conflictWindowWrites: 1000, usesConstraints: true,
		topologies: []cluster.Topology{{PartyCount: 3, ReplicaCount: 2, LogNodeCount: 3}, {PartyCount: 2, ReplicaCount: 3, LogNodeCount: 5}},
	})
}

// interruptCommand kills the nodes while vinterdb runs, restarts them, and repeats an interrupted command as the manual says.
func (r *Round) interruptCommand(targets []string, arguments ...string) {
	command := clustertest.NewCommand(r.t, "vinterdb", arguments...)
	require.NoError(r.t, command.Start())
	r.SleepUpTo(300 * time.Millisecond)
	r.Network.KillNodes(targets...)
	for _, name := range targets {
		require.NoError(r.t, r.Network.StartNode(name))
	}
	if command.Wait() != nil {
		r.Statistics.AddCount("membership commands that were repeated", 1)
		clustertest.WaitUntil(r.t, func() error {
			if result := clustertest.RunCommand(r.t, "vinterdb", arguments...); result.ExitCode != 0 {
				return fmt.Errorf("vinterdb %q: %s", arguments, result.Stderr)
			}
			return nil
		})
	}
}

func (r *Round) killDuringRotation(role proof.Role) any {
	r.RecoverNow()
	rotated := DrawElement(r.Random, r.Network.ListNodes(role))
	targets := DrawElement(r.Random, [][]string{{rotated.Name}, r.FindLeader(), append(r.FindLeader(), rotated.Name)})
	r.interruptCommand(targets, "key", "rotate", "--config", rotated.ConfigFile, "--admin-key", r.getProcesses().GetKeyFile(rotated.Party))
	r.RecoverNow()
	return fmt.Sprint(targets, " while ", rotated.Name, " rotates")
}

// killDuringLogReplacement gives the successor its predecessor's name and address, so that the proxies keep applying.
func (r *Round) killDuringLogReplacement() any {
	r.RecoverNow()
	// Within a trust period, the leader replaces only a minority and its successors.
	logNodes := r.getProcesses().Genesis.LogNodes
	original := DrawElement(r.Random, logNodes[:len(logNodes)/2])
	replaced, directory := r.Network.GetNode(original.Name), filepath.Join(r.t.TempDir(), "successor")
	clustertest.RunSuccessfully(r.t, "vinterdb", "key", "init-log", original.Name, "--output", directory, "--address", original.Address)
	submitArguments := r.getProcesses().ApproveProposal("party1-replica1", "replace-log", original.Name, filepath.Join(directory, governance.DescriptorFileName))
	require.NoError(r.t, r.Network.TerminateNodes(syscall.SIGKILL, original.Name))
	remaining := slices.DeleteFunc(r.Network.ListNodes(proof.RoleLog), func(n cluster.Node) bool { return n.Name == original.Name })
	targets := r.DrawNodes(remaining, 1)
	r.interruptCommand(targets, submitArguments...)

	successor, err := nodeconfig.Load(filepath.Join(directory, original.Name+".toml"))
	require.NoError(r.t, err)
	key, err := os.ReadFile(successor.KeyFile)
	require.NoError(r.t, err)
	require.NoError(r.t, os.WriteFile(r.getProcesses().GetKeyFile(original.Name), key, 0o600))
	require.NoError(r.t, os.RemoveAll(replaced.DataDirectory))
	clustertest.RunSuccessfully(r.t, "vinterdb", "proposal", "install", submitArguments[2], "--config", replaced.ConfigFile)
	r.Network.BackUpDisk(original.Name)
	r.RecoverNow()
	return fmt.Sprint(targets, " while ", original.Name, " is replaced")
}
