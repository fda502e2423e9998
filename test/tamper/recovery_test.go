package tamper

import (
	"encoding/json"
	"fmt"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/secretfile"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/network/alarmstore"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/network/integrity"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/internal/role/ordering"
	"github.com/vinterhall/vinterdb/internal/role/verifier"
	"github.com/vinterhall/vinterdb/internal/tool/governance"
	"github.com/vinterhall/vinterdb/proof"
)

// startRecoveredLog starts a log node with a new key and address on the ledger of the stopped node
// sourceName, and returns the file of the recovery that the first two parties approved.
func (n *network) startRecoveredLog(sourceName string) (proposalPath string) {
	t, directory := n.t, n.t.TempDir()
	sourceConfig, err := nodeconfig.Load(n.GetNode(sourceName).ConfigFile)
	require.NoError(t, err)
	source, err := ordering.OpenOfflineLedger(sourceConfig, n.Genesis)
	require.NoError(t, err)
	defer source.Close()

	config, err := nodeconfig.Load(n.GetNode("log1").ConfigFile)
	require.NoError(t, err)
	config.KeyFile, config.DataDirectory = filepath.Join(directory, "key"), filepath.Join(directory, "data")
	config.PeerListen = fmt.Sprint("127.0.0.1:", clustertest.ReservePorts(t, 1))
	logKey, err := secretfile.GenerateKey(config.KeyFile)
	require.NoError(t, err)
	membership, checkpoint := source.Membership().Latest(), source.Checkpoint()
	change, err := membership.Propose(proof.ConfigAction{ChangeBranch: &proof.ForkRecovery{
		SurvivingHeight: checkpoint.Height, SurvivingRoot: checkpoint.Root,
		LogNodes: []proof.Node{{ID: 100, Name: "new-log", Role: proof.RoleLog, PublicKey: proof.GetPublicKey(logKey), Address: config.PeerListen}},
	}})
	require.NoError(t, err)
	for _, party := range membership.Parties[:2] {
		adminKey, err := secretfile.LoadKey(n.GetKeyFile(party.Name))
		require.NoError(t, err)
		change.Approve(membership.GetSigningID(), party.ID, adminKey)
	}

	config.MembershipFile = n.writeDocument(nodeconfig.NewMembershipFile([]*proof.ConfigChange{change}))
	destination, err := ordering.OpenOfflineLedger(config, n.Genesis)
	require.NoError(t, err)
	require.NoError(t, ordering.Rebuild(t.Context(), destination.Store, source.Store, change, func(proof.Height) {}))
	require.NoError(t, destination.Close())
	configFile := filepath.Join(directory, "new-log.toml")
	require.NoError(t, nodeconfig.Write(configFile, config))
	require.NoError(t, n.StartNode("log1", n.GetNode("log1").Command[0], "log", "--config", configFile))
	t.Cleanup(func() { n.KillNodes("log1") })
	return n.writeDocument(governance.Proposal{
		DocumentHeader: governance.DocumentHeader{Type: "proposal", Version: proof.FormatVersion}, NetworkID: membership.NetworkID, Change: *change,
	})
}

// installAnchors makes the party of each named node, which may be stopped, choose the branch of a recovery.
func (n *network) installAnchors(proposalPath string, names ...string) {
	for _, name := range names {
		member := n.GetNode(name)
		clustertest.RunSuccessfully(n.t, "vinterdb", "anchor", proposalPath, "--config", member.ConfigFile, "--admin-key", n.GetKeyFile(member.Party))
	}
}

func TestQuorumRecoversFromAFork(t *testing.T) {
	n := startNetwork(t, cluster.Options{})
	common := n.insertPrice("party3-replica1", 1)
	n.waitForQuorum(common.Height)

	// Only one side's verifiers run at a time, so both sides commit and countersign before the fork is noticed.
	n.StopNodes("party1-verifier", "party2-verifier")
	n.splitLogWithoutConflict("party3")
	abandoned := n.insertPrice("party3-replica1", 3)
	n.insertPrice("party1-replica1", 2)
	n.WaitForStatus("party3-verifier", func(status httpapi.Status) bool { return status.CountersignedHeight >= abandoned.Height })
	require.NoError(t, n.StartNode("party1-verifier"))
	require.NoError(t, n.StartNode("party2-verifier"))
	n.requireProvenFork()

	require.NoError(t, n.log.Close())
	n.StopNodes("party1-replica1")
	n.installAnchors(n.startRecoveredLog("party1-replica1"), "party1-verifier", "party2-replica1", "party3-replica1")
	require.NoError(t, n.StartNode("party1-replica1"))
	for _, name := range n.listPartyNodes() {
		n.WaitForStatus(name, func(status httpapi.Status) bool { return status.Epoch == 2 && status.Ready })
	}

	resumed := n.insertPrice("party3-replica1", 4)
	n.waitForQuorum(resumed.Height)
	n.auditFile(n.writeDocument(resumed))
	for _, name := range n.replicas {
		require.Equal(t, "1,2,4", n.queryString(name, "SELECT GROUP_CONCAT(id ORDER BY id) FROM prices"))
		require.Equal(t, resumed.StateDigest.String(), n.queryString(name, fmt.Sprintf("SELECT LEDGER_DIGEST(%d)", resumed.Height)))
		require.Equal(t, "1", n.queryString(name, "SELECT SUM(last_height - first_height + 1) = MAX(last_height) FROM ledger.countersignatures"))
	}
	require.Equal(t, verifier.VerdictCountersigned, n.checkReceipt("party3-verifier", common).Verdict)
	require.Equal(t, verifier.VerdictAbandoned, n.checkReceipt("party3-verifier", abandoned).Verdict)
	n.requireOnlyAlarms(alarmstore.KindFork, alarmstore.KindRollback, alarmstore.KindRetiredKeyFork)

	var branches []integrity.Branch
	body, err := n.GetNode("party3-verifier").Get(t.Context(), "/v1/branches")
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(body, &branches))
	require.Len(t, branches, 1)
	var listed integrity.BranchTransaction
	body, err = n.GetNode("party3-verifier").Get(t.Context(), "/v1/branches/"+branches[0].ID+"/transactions")
	require.NoError(t, err)
	require.NoError(t, json.Unmarshal(body, &listed))
	require.Equal(t, abandoned.TransactionHash, listed.TransactionHash)
	require.Equal(t, "party3", listed.Party)
}

// updateUntilPruned returns once the named replica node has pruned height.
func (n *network) updateUntilPruned(name string, height proof.Height) {
	db := n.OpenDB(name)
	clustertest.WaitUntil(n.t, func() error {
		for range 10 {
			_, err := db.Exec("UPDATE prices SET note = UUID() WHERE id >= 100")
			require.NoError(n.t, err)
		}
		if status := n.WaitForStatus(name, func(httpapi.Status) bool { return true }); status.PrunedHeight <= height {
			return fmt.Errorf("pruned_height=%d, expected more than %d", status.PrunedHeight, height)
		}
		return nil
	})
}

// The surviving height is above the pruned height of party2's replica node, and below that of party1's.
func TestPrunedAndSealedNodesRecoverFromAFork(t *testing.T) {
	n := startNetwork(t, cluster.Options{
		HistoryRetention: nodeconfig.Retention(time.Second),
		EditGenesis:      func(genesis *proof.Genesis) { genesis.Limits.ConflictWindowWrites = 2000 },
	})
	const query = "SELECT GROUP_CONCAT(id, note ORDER BY id) FROM prices"
	for id := range 20 {
		n.insertPrice("party1-replica1", 100+id)
	}
	early := n.insertPrice("party1-replica1", 1)
	earlyRows := n.queryString("party1-replica1", query)
	n.updateUntilPruned("party2-replica1", 300)
	common := n.insertPrice("party3-replica1", 2)
	n.waitForQuorum(common.Height)
	commonRows := n.queryString("party3-replica1", query)
	n.StopNodes("party3-verifier", "party3-replica1")
	n.waitForQuorum(n.insertPrice("party2-replica1", 3).Height)
	n.StopNodes("party2-replica1")
	n.updateUntilPruned("party1-replica1", common.Height+10)

	require.NoError(t, n.log.Close())
	n.installAnchors(n.startRecoveredLog("party3-verifier"), "party1-verifier", "party2-verifier", "party3-verifier")
	for _, name := range []string{"party3-verifier", "party3-replica1", "party2-replica1"} {
		require.NoError(t, n.StartNode(name))
	}
	for _, name := range n.listPartyNodes() {
		n.WaitForStatus(name, func(status httpapi.Status) bool { return status.Epoch == 2 && status.Ready })
	}
	resumed := n.insertPrice("party1-replica1", 4)
	n.waitForQuorum(resumed.Height)
	for _, name := range n.replicas {
		require.Equal(t, commonRows, n.queryString(name, query+" WHERE id <> 4"), name)
		require.Equal(t, earlyRows, n.queryString(name, fmt.Sprint(query, " AS OF ", early.Height)), name)
		require.Equal(t, resumed.StateDigest.String(), n.queryString(name, fmt.Sprintf("SELECT LEDGER_DIGEST(%d)", resumed.Height)))
	}
	n.requireOnlyAlarms(alarmstore.KindFork, alarmstore.KindRollback, alarmstore.KindRetiredKeyFork)
}
