package fault

import (
	"fmt"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/proof"
)

// loadFaultKinds are injected, besides CommonKinds, in networks under heavy load.
var loadFaultKinds = []Kind{
	{"clock skew of every verifier", 0.5, (*Round).skewVerifierClocks},
	{"kill during a sync point", 0.2, (*Round).killDuringSyncPoint},
	{"kill during catch-up", 0, (*Round).killDuringCatchUp},
}

func (r *Round) listRunningPartyNodes() []cluster.Node {
	return slices.DeleteFunc(r.Network.ListAllNodes(), func(n cluster.Node) bool { return n.Role == proof.RoleLog || r.isSuspended[n.Name] })
}

// isWritingSyncPoint reports whether the node has begun an index file that it has not yet committed.
func isWritingSyncPoint(member cluster.Node) bool {
	paths, _ := filepath.Glob(filepath.Join(member.DataDirectory, "state", "runs", "commit-*.tmp"))
	return len(paths) > 0
}

// killDuringSyncPoint waits slightly longer than the 15 s after which any change causes a sync point.
func (r *Round) killDuringSyncPoint() any {
	// A file that exists already may be left from an earlier crash.
	candidates := slices.DeleteFunc(r.listRunningPartyNodes(), isWritingSyncPoint)
	for deadline := time.Now().Add(17 * time.Second); len(candidates) > 0 && time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		if !slices.ContainsFunc(candidates, isWritingSyncPoint) {
			continue
		}
		r.SleepUpTo(50 * time.Millisecond)
		writing := slices.DeleteFunc(slices.Clone(candidates), func(n cluster.Node) bool { return !isWritingSyncPoint(n) })
		if len(writing) == 0 {
			continue
		}
		names := r.TerminateNodes(syscall.SIGKILL, r.DrawNodes(writing, 1+r.Random.IntN(len(writing))))
		for _, name := range names {
			if isWritingSyncPoint(r.Network.GetNode(name)) {
				r.Statistics.AddCount("nodes killed with an incomplete sync point", 1)
			}
		}
		return names
	}
	return nil
}

// killDuringCatchUp pauses a node to give it a backlog, and kills it soon after it has resumed.
func (r *Round) killDuringCatchUp() any {
	candidates := r.listRunningPartyNodes()
	if len(candidates) == 0 {
		return nil
	}
	names := r.DrawNodes(candidates, 1)
	require.NoError(r.t, r.Network.SignalNodes(syscall.SIGSTOP, names...))
	time.Sleep(time.Second)
	require.NoError(r.t, r.Network.SignalNodes(syscall.SIGCONT, names...))
	r.SleepUpTo(200 * time.Millisecond)
	return r.TerminateNodes(DrawElement(r.Random, []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL}), names)
}

// skewVerifierClocks makes the log's timestamps look like the future, which justifies an alarm.
func (r *Round) skewVerifierClocks() any {
	const offset = -30 * time.Second
	names := cluster.ListNames(r.Network.ListNodes(proof.RoleVerifier))
	for _, name := range names {
		r.SkewClock(name, offset)
	}
	return fmt.Sprint(names, " by ", offset)
}
