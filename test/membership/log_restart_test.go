package membership_test

import (
	"os"
	"path/filepath"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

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
				require.NoError(t, c.processes[lost].command.Process.Signal(signal))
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

func TestLogNodeWithAnOldDiskFindsTheSuccessorsOfAllItsPeers(t *testing.T) {
	t.Parallel()
	parties := []string{"farm"}
	c := foundConsortium(t, parties, []string{"log1", "log2", "log3"})
	c.stopNodes(syscall.SIGTERM, "log3")
	dataDirectory, oldDisk := c.loadConfig("log3").DataDirectory, filepath.Join(t.TempDir(), "old")
	require.NoError(t, os.CopyFS(oldDisk, os.DirFS(dataDirectory)))
	c.startNodes("log3")
	for _, name := range []string{"log1", "log2"} {
		descriptor := c.initLogNode("new" + name)
		copies := c.collectApprovals(firstReplica, parties, "replace-log", name, descriptor)
		c.submitProposal(firstReplica, copies)
		c.joinNetwork(descriptor, copies)
		c.stopNodes(syscall.SIGTERM, name)
	}

	for _, disk := range []string{oldDisk, t.TempDir()} {
		c.stopNodes(syscall.SIGKILL, "log3")
		require.NoError(t, os.RemoveAll(dataDirectory))
		require.NoError(t, os.CopyFS(dataDirectory, os.DirFS(disk)))
		c.startNodes("log3")
	}
	c.stopNodes(syscall.SIGTERM, "newlog1")
	c.insertEvent(firstReplica, 1, "farm-verifier")
}
