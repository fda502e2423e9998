package tamper

import (
	"fmt"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/network/alarmstore"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
)

func TestDamagedNodesRecoverFromAFork(t *testing.T) {
	n, damagedNames := startNetwork(t, cluster.Options{}), []string{"party3-verifier", "party3-replica1"}
	n.waitForQuorum(n.insertPrice("party1-replica1", 1).Height)
	n.StopNodes("party1-replica1")
	n.waitForQuorum(n.commitStatement("party3-replica1", "INSERT INTO prices VALUES (2, 'abandoned')").Height)
	n.StopNodes(damagedNames...)
	require.NoError(t, n.log.Close())
	proposalPath := n.startRecoveredLog("party1-replica1")
	n.installAnchors(proposalPath, "party1-verifier", "party2-verifier")
	n.waitForSecondEpoch("party1-verifier", "party2-verifier")
	n.StopNodes("party1-verifier") // A quorum now needs the damaged verifier.

	getPath := func(name, fileName string) string { return filepath.Join(n.GetNode(name).DataDirectory, fileName) }
	for _, name := range damagedNames {
		editStoredPrices(t, getPath(name, "state"))
		// An installed anchor makes the rollback precede the first scrub.
		n.installAnchors(proposalPath, name)
		require.NoError(t, n.StartNode(name))
	}
	n.waitForSecondEpoch(damagedNames...)
	n.waitForAlarms(damagedNames, alarmstore.KindCorruptState)
	resumed := n.insertPrice("party2-replica1", 3)
	n.waitForQuorum(resumed.Height)
	require.Equal(t, "1,3", n.queryString("party3-replica1", "SELECT GROUP_CONCAT(id ORDER BY id) FROM prices"))
	require.Equal(t, "agreed price 4711", n.queryString("party3-replica1", "SELECT note FROM prices WHERE id = 1"))
	require.Equal(t, resumed.StateDigest.String(), n.queryString("party3-replica1", fmt.Sprintf("SELECT LEDGER_DIGEST(%d)", resumed.Height)))
	n.requireOnlyAlarms(alarmstore.KindCorruptState, alarmstore.KindFork, alarmstore.KindRollback, alarmstore.KindRetiredKeyFork)
}

func TestRecoveryReachesNodesThatWaitForARepair(t *testing.T) {
	n, damagedNames := startNetwork(t, cluster.Options{}), []string{"party3-verifier", "party3-replica1"}
	n.waitForQuorum(n.insertPrice("party1-replica1", 1).Height)
	n.StopNodes("party1-replica1")
	abandoned := n.commitStatement("party3-replica1", "INSERT INTO prices VALUES (2, 'abandoned')")
	for _, name := range damagedNames {
		n.WaitForStatus(name, func(status httpapi.Status) bool { return status.Height >= abandoned.Height })
	}
	n.StopNodes(damagedNames...)
	proposalPath := n.recoverWithoutParty3()

	for _, name := range damagedNames {
		// Replay reads the damaged version at its start, and no peer has as many versions of the table.
		editStoredPrices(t, filepath.Join(n.GetNode(name).DataDirectory, "state"))
		require.NoError(t, n.StartNode(name))
		if name == damagedNames[0] { // The second node gets the anchor from the first.
			n.waitForAlarms([]string{name}, alarmstore.KindCorruptState)
			n.installAnchors(proposalPath, name)
		}
		n.waitForSecondEpoch(name)
	}
	n.waitForAlarms(damagedNames, alarmstore.KindCorruptState)
	require.Equal(t, "agreed price 4711", n.queryString("party3-replica1", "SELECT GROUP_CONCAT(note) FROM prices"))
}
