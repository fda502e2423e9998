package membership_test

import (
	"fmt"
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/bugtest"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
)

func TestEmptyReplicaDoesNotJoinTheLongerBranchOfACompetingRecovery(t *testing.T) {
	t.Parallel()
	const minJoinHeight = 1_000
	farm, others := []string{"farm-verifier", firstReplica, "farm-replica2"}, []string{"mill-verifier", "mill-replica1", "yard-verifier", "yard-replica1"}
	c := foundConsortium(t, []string{"farm", "mill", "yard"}, []string{"log1"})
	c.insertEvent(firstReplica, 0, "farm-verifier", "mill-verifier")
	longer := c.collectApprovals("mill-verifier", []string{"mill", "yard"}, append(c.listRecoveryArguments("longer1"), "--allow-data-loss")...)
	shorter := c.collectApprovals("farm-verifier", []string{"farm", "mill"}, append(c.listRecoveryArguments("shorter1"), "--allow-data-loss")...)
	c.stopNodes(syscall.SIGTERM, append(farm, "log1")...)
	c.recoverLog("longer1", "mill-verifier", longer)
	c.waitForEpoch(2, others...)
	db := c.openDB("mill-replica1")
	for id := range minJoinHeight {
		_, err := db.Exec(fmt.Sprintf("INSERT INTO events (id) VALUES (%d)", id+2))
		require.NoError(t, err)
	}
	c.waitForStatus("mill-verifier", func(status httpapi.Status) bool { return status.QuorumHeight >= minJoinHeight })
	c.stopNodes(syscall.SIGTERM, others...)
	c.startStaleNodes(farm...)
	c.recoverLog("shorter1", "farm-verifier", shorter)
	c.waitForEpoch(2, farm...)
	c.startNodes(others...)
	c.waitForStatus("mill-verifier", func(status httpapi.Status) bool { return status.QuorumHeight >= minJoinHeight })

	c.stopNodes(syscall.SIGTERM, firstReplica)
	config := c.loadConfig(firstReplica)
	require.NoError(t, os.RemoveAll(config.DataDirectory))
	c.writeFile(config.GetMembershipPath(), c.run("proposal", "history", "--json", "--config", c.getConfigPath("farm-verifier")))
	c.startProcesses(firstReplica)
	var violation error
	if status := c.waitForStatus(firstReplica, func(status httpapi.Status) bool { return status.Height > 0 }); status.PrunedHeight > 0 {
		violation = fmt.Errorf("%s joined the competing branch at height=%d", firstReplica, status.PrunedHeight)
	}
	bugtest.ExpectFailure(t, "journal/bugs/empty-replica-joins-competing-branch.md", violation)
}

func TestInstallOnAnEmptyNodeRequiresASubmittedRecovery(t *testing.T) {
	t.Parallel()
	parties := []string{"farm", "mill"}
	c := foundConsortium(t, parties, []string{"log1"})
	c.insertEvent(firstReplica, 1, "farm-verifier")
	copies := c.collectApprovals("farm-verifier", parties, c.listRecoveryArguments("new1")...)
	c.stopNodes(syscall.SIGTERM, "mill-replica1")
	require.NoError(t, os.RemoveAll(c.loadConfig("mill-replica1").DataDirectory))
	arguments := append([]string{"proposal", "install", "--config", c.getConfigPath("mill-replica1")}, copies...)
	c.requireRefusal("follows the recovery", arguments...)

	c.recoverLog("new1", "farm-verifier", copies)
	c.waitForEpoch(2, "farm-verifier")
	c.run(arguments...)
	c.startProcesses("mill-replica1")
	c.waitForEpoch(2, "mill-replica1")
}
