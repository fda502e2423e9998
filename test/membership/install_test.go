package membership_test

import (
	"os"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
)

func TestInstallAcceptsAFollowedRecoveryAfterLaterKeyChanges(t *testing.T) {
	t.Parallel()
	approvers := []string{"farm", "mill"}
	running := []string{firstReplica, "farm-replica2", "farm-verifier", "mill-replica1", "mill-verifier"}
	for name, changeKeys := range map[string]func(*consortium){
		"log replacement": func(c *consortium) {
			descriptor := c.initLogNode("successor")
			copies := c.collectApprovals(firstReplica, approvers, "replace-log", "new1", descriptor)
			submission := clustertest.NewCommand(c.t, "vinterdb", append([]string{"proposal", "submit", "--config", c.getConfigPath(firstReplica)}, copies...)...)
			require.NoError(c.t, submission.Start())
			c.joinNetwork(descriptor, copies)
			require.NoError(c.t, submission.Wait())
			c.stopNodes(syscall.SIGTERM, "new1")
		},
		"key rotations": func(c *consortium) {
			for _, name := range running {
				c.runAsAdmin(name, "key", "rotate")
				c.waitForEpoch(2, running...)
			}
		},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const returning = "yard-replica1"
			c := foundConsortium(t, []string{"farm", "mill", "yard"}, []string{"log1"})
			c.insertEvent(firstReplica, 1, running...)
			c.stopNodes(syscall.SIGTERM, append([]string{"yard-verifier"}, running...)...)
			c.runAsAdmin(returning, "key", "rotate")
			c.stopNodes(syscall.SIGTERM, returning, "log1")
			require.NoError(t, os.RemoveAll(c.loadConfig(returning).DataDirectory))
			c.startStaleNodes(running...)
			unused := c.collectApprovals("farm-verifier", approvers, c.listRecoveryArguments("unused1")...)
			followed := c.collectApprovals("farm-verifier", approvers, c.listRecoveryArguments("new1")...)
			c.recoverLog("new1", "farm-verifier", followed)
			c.waitForEpoch(2, running...)
			changeKeys(c)
			c.waitForEpoch(2, running...)
			c.insertEvent(firstReplica, 2, running...)

			arguments := []string{"proposal", "install", "--config", c.getConfigPath(returning)}
			c.requireRefusal("follows the recovery", append(arguments, unused...)...)
			c.run(append(arguments, followed...)...)
			c.startProcesses(returning)
			c.waitForEpoch(2, returning)
			c.insertEvent(returning, 3, running...)
		})
	}
}

func TestInstallRefusesARecoveryThatOnlyItsLogNodeFollows(t *testing.T) {
	t.Parallel()
	parties := []string{"farm", "mill"}
	c := foundConsortium(t, parties, []string{"log1"})
	c.insertEvent(firstReplica, 1, "farm-verifier")
	copies := c.collectApprovals("farm-verifier", parties, c.listRecoveryArguments("new1")...)
	c.stopNodes(syscall.SIGTERM, "farm-verifier", "mill-replica1")
	c.rebuildLog("new1", "farm-verifier", copies)
	c.startNodes("new1")
	c.requireRefusal("follows the recovery", append([]string{"proposal", "install", "--config", c.getConfigPath("mill-replica1")}, copies...)...)
}

func TestInstallRefusesAKeyThatWasRetiredAfterTheRecovery(t *testing.T) {
	t.Parallel()
	const name = "mill-replica1"
	parties := []string{"farm", "mill"}
	peers := []string{firstReplica, "farm-replica2", "farm-verifier", "mill-verifier"}
	c := foundConsortium(t, parties, []string{"log1"})
	c.insertEvent(firstReplica, 1, "farm-verifier")
	config := c.loadConfig(name)
	originalKey := c.readFile(config.KeyFile)
	c.stopNodes(syscall.SIGTERM, "log1")
	copies := c.collectApprovals("farm-verifier", parties, c.listRecoveryArguments("new1")...)
	c.recoverLog("new1", "farm-verifier", copies)
	c.waitForEpoch(2, append(peers, name)...)
	c.runAsAdmin(name, "key", "rotate")
	c.insertEvent(firstReplica, 2, peers...)
	c.stopNodes(syscall.SIGTERM, name)
	require.NoError(t, os.RemoveAll(config.DataDirectory))
	require.NoError(t, os.RemoveAll(config.GetMembershipPath()))
	c.writeFile(config.KeyFile, originalKey)
	c.requireRefusal("follows the recovery", append([]string{"proposal", "install", "--config", c.getConfigPath(name)}, copies...)...)
}
