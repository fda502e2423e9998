package tamper

import (
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/network/alarmstore"
	"github.com/vinterhall/vinterdb/internal/network/anchor"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
)

func (n *network) rotateKeys(names ...string) {
	for _, name := range names {
		member := n.GetNode(name)
		clustertest.RunSuccessfully(n.t, "vinterdb", "key", "rotate", "--config", member.ConfigFile, "--admin-key", n.GetKeyFile(member.Party))
	}
}

func TestForkIsFlaggedAfterKeyRotationsOnBothBranches(t *testing.T) {
	n := startNetwork(t, cluster.Options{UseProxies: true, Topology: cluster.Topology{PartyCount: 2}})
	n.Network.Partition([]string{"party1-replica1", "party1-verifier"}, []string{"party2-replica1", "party2-verifier"})
	n.splitLogWithoutConflict("party2")
	n.rotateKeys(n.listPartyNodes()...)
	n.insertPrice("party1-replica1", 1)
	n.insertPrice("party2-replica1", 1)
	n.requireOnlyAlarms()
	n.Network.Heal()
	n.requireProvenFork()
}

func TestRollbackOfAllKeyRotationsIsFlagged(t *testing.T) {
	t.Parallel()
	n := &network{
		Cluster: clustertest.Start(t, cluster.Options{Topology: cluster.Topology{PartyCount: 1, ReplicaCount: 1, LogNodeCount: 1}}),
		t:       t, verifiers: []string{"party1-verifier"}, replicas: []string{"party1-replica1"},
	}
	n.commitStatement("party1-replica1", "CREATE TABLE prices (id BIGINT PRIMARY KEY, note VARCHAR(64))")
	dataDirectory, copyDirectory := n.GetNode("log1").DataDirectory, filepath.Join(t.TempDir(), "log1")
	n.StopNodes("log1")
	require.NoError(t, os.CopyFS(copyDirectory, os.DirFS(dataDirectory)))
	n.StartNodes("log1")
	n.rotateKeys(n.listPartyNodes()...)
	n.insertPrice("party1-replica1", 1)
	n.requireOnlyAlarms()

	n.StopNodes("log1")
	require.NoError(t, os.RemoveAll(dataDirectory))
	require.NoError(t, os.CopyFS(dataDirectory, os.DirFS(copyDirectory)))
	n.StartNodes("log1")
	n.requireProvenFork()
}

// recoverWithoutParty3 moves the first two parties to a new log.
func (n *network) recoverWithoutParty3() (proposalPath string) {
	require.NoError(n.t, n.log.Close())
	n.StopNodes("party1-replica1")
	proposalPath = n.startRecoveredLog("party1-replica1")
	n.installAnchors(proposalPath, "party1-verifier", "party2-verifier")
	n.waitForSecondEpoch("party1-verifier", "party2-verifier", "party2-replica1")
	return proposalPath
}

func (n *network) waitForSecondEpoch(names ...string) {
	for _, name := range names {
		n.WaitForStatus(name, func(status httpapi.Status) bool { return status.Epoch == 2 && status.Ready })
	}
}

func TestRecoveryReachesAReplicaWhoseVerifierIsDown(t *testing.T) {
	n := startNetwork(t, cluster.Options{})
	n.StopNodes("party3-verifier")
	proposalPath := n.recoverWithoutParty3()
	n.WaitForStatus("party3-replica1", func(status httpapi.Status) bool { return status.BranchState == string(anchor.Stopped) })
	n.installAnchors(proposalPath, "party3-replica1")
	n.waitForSecondEpoch("party3-replica1")
	n.requireOnlyAlarms(alarmstore.KindConflictingRecovery)
}

func TestRecoveryReachesALatePartyAfterKeyRotations(t *testing.T) {
	n := startNetwork(t, cluster.Options{})
	n.StopNodes("party3-verifier", "party3-replica1")
	proposalPath := n.recoverWithoutParty3()
	n.rotateKeys("party1-verifier", "party2-verifier", "party2-replica1")
	n.installAnchors(proposalPath, "party3-verifier")
	require.NoError(t, n.StartNode("party3-verifier"))
	require.NoError(t, n.StartNode("party3-replica1"))
	n.waitForSecondEpoch("party3-verifier", "party3-replica1")
	n.requireOnlyAlarms()
}
