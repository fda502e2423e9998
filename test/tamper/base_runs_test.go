package tamper

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/audit"
	"github.com/vinterhall/vinterdb/internal/audit/auditor"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/network/alarmstore"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/keyrun"
)

// addBases inserts the prices [firstID, endID), each in a base of its own.
func (n *network) addBases(firstID, endID int) (last *proof.Receipt) {
	for id := firstID; id < endID; id++ {
		n.insertPrice("party1-replica1", id)
		last = n.commitStatement("party1-replica1", fmt.Sprintf("INSERT INTO padding VALUES (%d, REPEAT('x', 600000))", id))
	}
	return last
}

// waitForBaseRuns waits until every running party node reads all of its bases from base runs, and no merge is due.
func (n *network) waitForBaseRuns() {
	for _, name := range n.listPartyNodes() {
		clustertest.WaitUntil(n.t, func() error {
			if !n.IsRunning(name) {
				return nil
			}
			metrics, err := n.GetNode(name).GetMetrics(n.t.Context())
			if bases, boundaries, runs := metrics["vinterdb_bases_in_runs"], metrics["vinterdb_boundaries"], metrics["vinterdb_base_runs"]; bases != boundaries || runs > keyrun.MaxScheduledRuns {
				return fmt.Errorf("%s has %v of %v bases in %v runs", name, bases, boundaries, runs)
			}
			return err
		})
	}
}

// The abandoned branch has merged the surviving base runs with its own.
func TestNodesWithBaseRunsRecoverFromAFork(t *testing.T) {
	n := startNetwork(t, cluster.Options{ArchiveURL: "file://" + t.TempDir(), EditGenesis: func(genesis *proof.Genesis) { genesis.Limits.BaseMiB = 1 }})
	n.commitStatement("party1-replica1", "CREATE TABLE padding (id BIGINT PRIMARY KEY, content LONGBLOB)")
	n.waitForQuorum(n.addBases(0, 3).Height)
	n.waitForBaseRuns()
	n.StopNodes("party3-verifier", "party3-replica1")
	n.commitStatement("party1-replica1", "DELETE FROM prices WHERE id = 1")
	n.waitForQuorum(n.addBases(100, 108).Height)
	n.waitForBaseRuns()

	require.NoError(t, n.log.Close())
	n.installAnchors(n.startRecoveredLog("party3-verifier"), "party1-verifier", "party2-verifier", "party3-verifier")
	for _, name := range []string{"party3-verifier", "party3-replica1"} {
		require.NoError(t, n.StartNode(name))
	}
	for _, name := range n.listPartyNodes() {
		n.WaitForStatus(name, func(status httpapi.Status) bool { return status.Epoch == 2 && status.Ready })
	}
	resumed := n.addBases(102, 110)
	n.waitForQuorum(resumed.Height)
	n.waitForBaseRuns()
	n.waitForQuorum(n.insertPrice("party1-replica1", 200).Height)
	for _, name := range n.replicas {
		require.Equal(t, "0,1,2,102,103,104,105,106,107,108,109,200", n.queryString(name, "SELECT GROUP_CONCAT(id ORDER BY id) FROM prices"), name)
		require.Equal(t, resumed.StateDigest.String(), n.queryString(name, fmt.Sprintf("SELECT LEDGER_DIGEST(%d)", resumed.Height)))
	}
	trust, err := n.LoadTrust()
	require.NoError(t, err)
	for _, name := range n.verifiers {
		client, err := auditor.NewClient(trust, n.GetNode(name).GetAPIOptions())
		require.NoError(t, err)
		clustertest.WaitUntil(t, func() error {
			answer, err := client.FetchRows(t.Context(), audit.Query{Table: "trade.prices", From: []string{"1"}, To: []string{"102"}, Height: resumed.Height})
			if require.False(t, auditor.IsVerificationFailure(err), "%s: %v", name, err); err == nil {
				require.Len(t, answer.Report.Rows, 3, name)
			}
			return err
		})
	}
	n.requireOnlyAlarms(alarmstore.KindFork, alarmstore.KindRollback, alarmstore.KindRetiredKeyFork)
}
