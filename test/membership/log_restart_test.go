package membership_test

import (
	"fmt"
	"os"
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

// removeHighWaterMark does what a reboot of the log node's machine does.
func (c *consortium) removeHighWaterMark(name string) {
	identity := c.loadIdentity(name)
	require.NoError(c.t, os.RemoveAll(fmt.Sprintf("/dev/shm/vinterdb-%d/%s-%d.mark", os.Getuid(), identity.InitialMembership.NetworkID, identity.Self.ID)))
}
