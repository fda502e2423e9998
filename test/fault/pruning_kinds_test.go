package fault

import (
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/proof"
)

// pruningFaultKinds are injected, besides CommonKinds, in networks with a short retention.
var pruningFaultKinds = []Kind{
	{"kill during pruning", 0.2, (*Round).killDuringPruning},
	{"kill during sealing", 0.1, (*Round).killDuringSealing},
	{"kill during a join", 0, (*Round).killDuringJoin},
}

func (r *Round) listRunningReplicas() []cluster.Node {
	return slices.DeleteFunc(r.listRunningPartyNodes(), func(n cluster.Node) bool { return n.Role != proof.RoleReplica })
}

// waitForFile returns the first of candidates whose data directory has a file that matches pattern.
func waitForFile(candidates []cluster.Node, pattern string, timeout time.Duration) (name string, found bool) {
	for deadline := time.Now().Add(timeout); len(candidates) > 0 && time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		for _, candidate := range candidates {
			if paths, _ := filepath.Glob(filepath.Join(candidate.DataDirectory, pattern)); len(paths) > 0 {
				return candidate.Name, true
			}
		}
	}
	return "", false
}

func (r *Round) killDuringPruning() any {
	return r.killWriterOf(r.listRunningReplicas(), "state/logs/*.pruned.tmp")
}

func (r *Round) killDuringSealing() any {
	return r.killWriterOf(r.listRunningPartyNodes(), "archive/*.tmp")
}

// killWriterOf waits for two sync points, each of which lets the nodes prune and seal further.
func (r *Round) killWriterOf(candidates []cluster.Node, pattern string) any {
	name, found := waitForFile(candidates, pattern, 32*time.Second)
	if !found {
		return nil
	}
	r.SleepUpTo(10 * time.Millisecond)
	return r.TerminateNodes(syscall.SIGKILL, []string{name})
}

func (r *Round) killDuringJoin() any {
	candidates := r.listRunningReplicas()
	if len(candidates) == 0 {
		return nil
	}
	joining := DrawElement(r.Random, candidates)
	r.isImpaired[joining.Name] = true
	r.Network.KillNodes(joining.Name)
	require.NoError(r.t, os.RemoveAll(joining.DataDirectory))
	require.NoError(r.t, r.Network.StartNode(joining.Name))
	if _, found := waitForFile([]cluster.Node{joining}, "state.joining/join/plan", 10*time.Second); found {
		r.Statistics.AddCount("nodes killed after the plan of a join", 1)
		r.SleepUpTo(100 * time.Millisecond)
	}
	return r.TerminateNodes(syscall.SIGKILL, []string{joining.Name})
}
