package membership_test

import (
	"fmt"
	"os"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
)

// removeHighWaterMark does what a reboot of the log node's machine does.
func (c *consortium) removeHighWaterMark(name string) {
	identity := c.loadIdentity(name)
	require.NoError(c.t, os.RemoveAll(fmt.Sprintf("/dev/shm/vinterdb-%d/%s-%d.mark", os.Getuid(), identity.InitialMembership.NetworkID, identity.Self.ID)))
}

func TestLateNodeIgnoresARetiredLogThatRunsFromAnOldDisk(t *testing.T) {
	t.Parallel()
	parties, late := []string{"farm", "mill"}, []string{"mill-replica1", "mill-verifier"}
	c := foundConsortium(t, parties, []string{"log1"})
	c.insertEvent(firstReplica, 1, late...)
	c.stopNodes(syscall.SIGTERM, append(late, "log1")...)
	dataDirectory, oldDisk := c.loadConfig("log1").DataDirectory, filepath.Join(t.TempDir(), "old")
	require.NoError(t, os.CopyFS(oldDisk, os.DirFS(dataDirectory)))
	c.startNodes("log1")

	descriptor := c.initLogNode("new1")
	copies := c.collectApprovals(firstReplica, parties, "replace-log", "log1", descriptor)
	submission := clustertest.NewCommand(t, "vinterdb", append([]string{"proposal", "submit", "--config", c.getConfigPath(firstReplica)}, copies...)...)
	require.NoError(t, submission.Start())
	c.joinNetwork(descriptor, copies)
	require.NoError(t, submission.Wait())
	c.stopNodes(syscall.SIGTERM, "log1")
	db := c.openDB(firstReplica)
	clustertest.WaitUntil(t, func() error {
		_, err := db.Exec("REPLACE INTO events (id) VALUES (2)")
		return err
	})
	c.insertEvent(firstReplica, 3, "farm-verifier")

	require.NoError(t, os.RemoveAll(dataDirectory))
	require.NoError(t, os.CopyFS(dataDirectory, os.DirFS(oldDisk)))
	c.removeHighWaterMark("log1")
	c.startNodes("log1")
	c.startNodes(late...)
	var ids string
	require.NoError(t, c.openDB("mill-replica1").QueryRow("SELECT GROUP_CONCAT(id ORDER BY id) FROM events").Scan(&ids))
	require.Equal(t, "1,2,3", ids)
}
