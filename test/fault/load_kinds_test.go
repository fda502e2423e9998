package fault

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/proof"
)

// loadFaultKinds are injected, besides faultKinds, in networks under heavy load.
var loadFaultKinds = []faultKind{
	{"clock skew of every verifier", 0.5, (*round).skewVerifierClocks},
	{"kill during a sync point", 0.2, (*round).killDuringSyncPoint},
	{"kill during catch-up", 0, (*round).killDuringCatchUp},
}

func (r *round) listRunningPartyNodes() []cluster.Node {
	return slices.DeleteFunc(slices.Clone(r.network.Nodes), func(n cluster.Node) bool { return n.Role == proof.RoleLog || r.isSuspended[n.Name] })
}

// isWritingSyncPoint reports whether the node has begun an index file that it has not yet committed.
func isWritingSyncPoint(member cluster.Node) bool {
	_, err := os.Stat(filepath.Join(member.DataDirectory, "state", "index", "ingest", "0.sst"))
	return err == nil
}

// killDuringSyncPoint waits slightly longer than the 15 s after which any change causes a sync point.
func (r *round) killDuringSyncPoint() any {
	// A file that exists already may be left from an earlier crash.
	candidates := slices.DeleteFunc(r.listRunningPartyNodes(), isWritingSyncPoint)
	for deadline := time.Now().Add(17 * time.Second); len(candidates) > 0 && time.Now().Before(deadline); time.Sleep(time.Millisecond) {
		if !slices.ContainsFunc(candidates, isWritingSyncPoint) {
			continue
		}
		r.sleepUpTo(50 * time.Millisecond)
		writing := slices.DeleteFunc(slices.Clone(candidates), func(n cluster.Node) bool { return !isWritingSyncPoint(n) })
		if len(writing) == 0 {
			continue
		}
		names := r.terminateNodes(syscall.SIGKILL, r.drawNodes(writing, 1+r.random.IntN(len(writing))))
		for _, name := range names {
			if isWritingSyncPoint(r.network.GetNode(name)) {
				r.statistics.addCount("nodes killed with an incomplete sync point", 1)
			}
		}
		return names
	}
	return nil
}

// killDuringCatchUp pauses a node to give it a backlog, and kills it soon after it has resumed.
func (r *round) killDuringCatchUp() any {
	candidates := r.listRunningPartyNodes()
	if len(candidates) == 0 {
		return nil
	}
	names := r.drawNodes(candidates, 1)
	require.NoError(r.t, r.network.SignalNodes(syscall.SIGSTOP, names...))
	time.Sleep(time.Second)
	require.NoError(r.t, r.network.SignalNodes(syscall.SIGCONT, names...))
	r.sleepUpTo(200 * time.Millisecond)
	return r.terminateNodes(drawElement(r.random, []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL}), names)
}

// skewVerifierClocks makes the log's timestamps look like the future, which justifies an alarm.
func (r *round) skewVerifierClocks() any {
	const offset = -30 * time.Second
	names := cluster.ListNames(r.network.ListNodes(proof.RoleVerifier))
	for _, name := range names {
		r.setClockOffset(name, offset)
	}
	return fmt.Sprint(names, " by ", offset)
}
