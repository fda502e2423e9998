package fault

import (
	"errors"
	"fmt"
	"io/fs"
	"os"
	"slices"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/proof"
)

// powerFaultKinds lose a node's unsynced writes, in networks with a short retention.
var powerFaultKinds = []Kind{
	{"power loss during sealing", 0, func(r *Round) any {
		return r.injectPowerLoss(proof.RoleVerifier, DrawElement(r.Random, []string{".zst", "/packed-index"}), 60, false)
	}},
	{"power loss during pruning", 0, func(r *Round) any {
		return r.injectPowerLoss(proof.RoleReplica, DrawElement(r.Random, []string{".pruned", "/ledger/base"}), 60, false)
	}},
	{"power loss during a join", 0, func(r *Round) any { return r.injectPowerLoss(proof.RoleReplica, "state.joining/join/plan", 200, true) }},
}

// injectPowerLoss restarts a node, which then loses its power within maxWriteCount writes after one to a path with pathPart.
func (r *Round) injectPowerLoss(role proof.Role, pathPart string, maxWriteCount int, emptiesDisk bool) any {
	// Another fault can keep the node from ever writing that path.
	timeout, isRequired := clustertest.Timeout, len(r.isImpaired) == 0
	if !isRequired {
		timeout = 20 * time.Second
	}
	candidates := slices.DeleteFunc(r.listRunningPartyNodes(), func(n cluster.Node) bool {
		return n.Role != role || n.Name == completeNodeName || r.isImpaired[n.Party+"-verifier"]
	})
	if len(candidates) == 0 {
		return nil
	}
	target := DrawElement(r.Random, candidates)
	if emptiesDisk && isRequired { // A node replays a shorter ledger.
		r.Network.WaitForStatus(target.Name, func(status httpapi.Status) bool { return status.QuorumHeight > 1000 })
	}
	r.isImpaired[target.Name] = true
	r.getProcesses().StopNodes(target.Name) // Its last sync point lets it prune and seal right after the start.
	if emptiesDisk {
		require.NoError(r.t, os.RemoveAll(target.DataDirectory))
	}
	triggerPath, trigger := target.DataDirectory+".power-loss", fmt.Sprint(pathPart, " ", r.Random.IntN(maxWriteCount), r.Random.Uint64())
	require.NoError(r.t, errors.Join(os.WriteFile(triggerPath, []byte(trigger), 0o600), r.Network.StartNode(target.Name)))
	hasLostPower := false
	for deadline := time.Now().Add(timeout); !hasLostPower && time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		_, err := os.Stat(triggerPath)
		hasLostPower = errors.Is(err, fs.ErrNotExist)
	}
	r.TerminateNodes(syscall.SIGKILL, []string{target.Name})
	require.True(r.t, hasLostPower || !isRequired, "%s did not write a path with %q", target.Name, pathPart)
	if !hasLostPower { // The node has the disk with which it started.
		require.NoError(r.t, errors.Join(os.RemoveAll(triggerPath), os.RemoveAll(target.DataDirectory+".image")))
		return nil
	}
	return target.Name + " at " + trigger
}
