package membership_test

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/network/logclient"
)

func (c *consortium) waitForLeader(candidates []string) (leader httpapi.Status) {
	clustertest.WaitUntil(c.t, func() error {
		for _, name := range candidates {
			leader = c.waitForStatus(name, func(status httpapi.Status) bool { return status.Ready })
			if *leader.Leader {
				return nil
			}
		}
		return logclient.ErrNoLeader
	})
	return leader
}

func TestLosingLogLeaderFailsNoCommit(t *testing.T) {
	t.Parallel()
	for _, signal := range []syscall.Signal{syscall.SIGTERM, syscall.SIGKILL, syscall.SIGSTOP} {
		t.Run(signal.String(), func(t *testing.T) {
			names := []string{"log1", "log2", "log3"}
			c := foundConsortium(t, []string{"farm"}, names)
			stopLoad := c.startLoad()
			for range 3 {
				lost := c.waitForLeader(names).Name
				require.NoError(t, cluster.SignalProcess(c.processes[lost].command.Process, signal))
				successor := c.waitForLeader(slices.DeleteFunc(slices.Clone(names), func(name string) bool { return name == lost }))
				c.waitForStatus(firstReplica, func(status httpapi.Status) bool { return status.Height > successor.Height+10 })
				if signal == syscall.SIGSTOP {
					c.stopNodes(syscall.SIGKILL, lost)
				} else {
					<-c.processes[lost].exited
				}
				if signal == syscall.SIGTERM {
					require.Contains(t, c.readFile(c.getPath(lost, lost+".log")), "handing over the leadership")
				}
				c.startNodes(lost)
			}
			stopLoad("farm-replica2")
		})
	}
}

// removeHighWaterMark does what a reboot of the log node's machine does.
func (c *consortium) removeHighWaterMark(name string) {
	identity := c.loadIdentity(name)
	require.NoError(c.t, os.RemoveAll(fmt.Sprintf("/dev/shm/vinterdb-%d/%s-%d.mark", os.Getuid(), identity.InitialMembership.NetworkID, identity.Self.ID)))
}

// Within the trust period a retired log node is a minority, so the late party needs neither an operator nor a confirmation.
func TestLateNodeIgnoresARetiredLogNodeThatRunsFromAnOldDisk(t *testing.T) {
	t.Parallel()
	parties, late := []string{"farm", "mill"}, []string{"mill-replica1", "mill-verifier"}
	c := foundConsortium(t, parties, []string{"log1", "log2", "log3"})
	c.insertEvent(firstReplica, 1, late...)
	c.stopNodes(syscall.SIGTERM, append(late, "log1")...)
	dataDirectory, oldDisk := c.loadConfig("log1").DataDirectory, filepath.Join(t.TempDir(), "old")
	require.NoError(t, os.CopyFS(oldDisk, os.DirFS(dataDirectory)))
	c.startNodes("log1")
	c.replaceLogNode("log1", parties...)
	c.stopNodes(syscall.SIGTERM, "log1")
	db := c.openDB(firstReplica)
	clustertest.WaitUntil(t, func() error {
		_, err := db.Exec("REPLACE INTO events (id) VALUES (2)")
		return err
	})
	c.stopNodes(syscall.SIGTERM, "farm-verifier")

	c.eraseDisk("log1")
	require.NoError(t, os.CopyFS(dataDirectory, os.DirFS(oldDisk)))
	c.startProcesses("log1")
	c.startNodes(late...)
	c.requireCurrentEvents("1,2", "mill-replica1")
}
