package tamper

import (
	"os"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/dishonest"
	"github.com/vinterhall/vinterdb/internal/network/alarmstore"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/proof"
)

func TestRewrittenHistoryIsFlagged(t *testing.T) {
	rollBack := func(branch *dishonest.Branch, position proof.Position) (*dishonest.Branch, error) {
		height, err := branch.Store().FindHeightByPosition(position)
		if err != nil {
			return nil, err
		}
		return branch.RollBack(height - 1)
	}
	for name, rewrite := range map[string]func(*dishonest.Branch, proof.Position) (*dishonest.Branch, error){
		"altered": (*dishonest.Branch).Alter, "dropped": (*dishonest.Branch).Drop, "reordered": (*dishonest.Branch).Reorder, "rolled back": rollBack,
	} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, cluster.Options{})
			receipt := n.insertPrice("party1-replica1", 1)
			n.startLoad()
			branch, err := rewrite(n.log.GetMainBranch(), receipt.Position)
			require.NoError(t, err)
			n.log.Show(branch)
			n.requireProvenFork()
		})
	}
}

func TestSplitViewIsFlaggedAfterReconnecting(t *testing.T) {
	for name, isolated := range map[string][]string{
		"between parties": {"party3-replica1", "party3-verifier"}, "within a party": {"party1-replica1"},
	} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, cluster.Options{UseProxies: true})
			n.startLoad()
			n.Network.Partition(isolated, slices.DeleteFunc(n.listPartyNodes(), func(name string) bool { return slices.Contains(isolated, name) }))
			n.splitLogWithoutConflict(isolated...)
			n.insertPrice(isolated[0], 1)
			n.insertPrice("party2-replica1", 1)
			n.requireOnlyAlarms()
			n.Network.Heal()
			n.requireProvenFork()

			// The alarm and the refusal survive a crash without the help of any peer.
			n.KillNodes(n.listPartyNodes()...)
			require.NoError(t, n.StartNode("party2-replica1"))
			status := n.WaitForStatus("party2-replica1", func(status httpapi.Status) bool { return status.Detail == "the log is forked" })
			require.Equal(t, []string{"log1", "log2"}, listAccusedNames(n.auditFile(status.Alarms[0].EvidenceFile)))
		})
	}
}

func TestEvenSplitIsFlagged(t *testing.T) {
	n := startNetwork(t, cluster.Options{Topology: cluster.Topology{PartyCount: *partyCount}})
	n.startLoad()
	n.splitLogWithoutConflict(slices.Concat(n.replicas[:*partyCount/2], n.verifiers[:*partyCount/2])...)
	n.requireProvenFork()
}

// splitLogWithoutConflict forks the log so that no single node has seen batches of both branches.
func (n *network) splitLogWithoutConflict(names ...string) {
	original := n.log.GetMainBranch()
	original.SetSilent(true)
	branch, err := original.RollBack(original.Store().Height())
	require.NoError(n.t, err)
	require.NoError(n.t, branch.AppendEmptyBatch())
	n.log.Show(branch, names...)
	original.SetSilent(false)
	require.NoError(n.t, original.AppendEmptyBatch())
}

// Replay checks one signature per submission and the witness checks none, so the backlog takes replay
// about a hundred times as long.
func TestForkIsFlaggedWhileReplayIsFarBehind(t *testing.T) {
	n := startNetwork(t, cluster.Options{})
	receipt := n.insertPrice("party1-replica1", 1)
	n.StopNodes(n.listPartyNodes()...)
	n.log.GetMainBranch().SetSilent(true)
	store := n.log.GetMainBranch().Store()
	batch, err := store.ReadBatch(receipt.Height)
	require.NoError(t, err)
	for range 1500 {
		previous := store.LastHeader()
		submissions := slices.Repeat(batch.Submissions[:1], 100)
		require.NoError(t, store.Append(proof.NewBatch(store.Membership().Latest(), &previous, previous.Term, previous.Timestamp, submissions, nil)))
	}
	backlogHeight := store.Height()
	n.splitLogWithoutConflict("party2")
	for _, name := range n.verifiers[:2] {
		require.NoError(t, os.RemoveAll(n.GetNode(name).DataDirectory))
		require.NoError(t, n.StartNode(name))
	}
	alarms := n.waitForAlarms(n.verifiers[:2], alarmstore.KindFork)
	status, err := n.GetNode(n.verifiers[0]).GetStatus(t.Context())
	require.NoError(t, err)
	require.Less(t, status.Height, backlogHeight)
	require.Equal(t, proof.EvidenceFork, n.auditFile(alarms[0].EvidenceFile).Kind)
}

func TestSilentRollbackRaisesWithheldUntilTheProbeIsOrdered(t *testing.T) {
	n := startNetwork(t, cluster.Options{})
	receipt := n.insertPrice("party1-replica1", 1)
	n.waitForQuorum(receipt.Height)
	branch, err := n.log.GetMainBranch().RollBack(receipt.Height - 1)
	require.NoError(t, err)
	branch.SetSilent(true)
	n.log.Show(branch)
	alarm := n.waitForAlarms(n.listPartyNodes(), alarmstore.KindWithheld)[0]
	require.GreaterOrEqual(t, alarm.Height, receipt.Height)
	n.auditFile(alarm.EvidenceFile)
	n.requireOnlyAlarms(alarmstore.KindWithheld)

	branch.SetSilent(false)
	n.requireProvenFork()
}

// The whole log signs heartbeats for party2 that deny a commit of party1. Only the verifiers' gossip can refute them.
func TestWithheldCommitMakesAPartyStale(t *testing.T) {
	n := startNetwork(t, cluster.Options{})
	original := n.log.GetMainBranch()
	original.SetSilent(true)
	frozen, err := original.RollBack(original.Store().Height())
	require.NoError(t, err)
	frozen.SetSilent(true)
	n.log.Show(frozen, "party2")
	original.SetSilent(false)
	receipt := n.insertPrice("party1-replica1", 1)

	// A node without heartbeats fetches the batch from another party, which a slow machine can cause.
	n.WaitForStatus("party2-replica1", func(status httpapi.Status) bool { return status.Stale || status.Height >= receipt.Height })
	n.log.Show(original)
	n.WaitForStatus("party2-replica1", func(status httpapi.Status) bool { return !status.Stale && status.Height >= receipt.Height })
}

func TestFalseTimestampsAreFlagged(t *testing.T) {
	for name, offset := range map[string]time.Duration{"backdated": -time.Hour, "postdated": time.Hour} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, cluster.Options{})
			n.startLoad()
			n.log.GetMainBranch().SetClockOffset(offset)
			n.waitForAlarms(n.listPartyNodes(), alarmstore.KindClockSkew)
			n.requireOnlyAlarms(alarmstore.KindClockSkew)
		})
	}
}
