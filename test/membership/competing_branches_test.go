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
	"github.com/vinterhall/vinterdb/internal/network/alarmstore"
	"github.com/vinterhall/vinterdb/internal/network/anchor"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
)

// splitConsortium has farmNodes on a branch with event 1, and otherNodes, which are stopped, on a branch with event 2.
// Both have a quorum, because the operator of yard has chosen first one and then the other.
type splitConsortium struct {
	*consortium
	farmNodes, otherNodes []string
	// surviving is the recovery that otherNodes follow.
	surviving []string
}

// createSplitConsortium calls extendSurviving while only otherNodes run.
func createSplitConsortium(t *testing.T, extendSurviving func(*consortium)) splitConsortium {
	parties := []string{"farm", "mill", "yard"}
	farm, others := []string{"farm-verifier", firstReplica, "farm-replica2"}, []string{"mill-verifier", "mill-replica1", "yard-verifier"}
	c := foundConsortium(t, parties, []string{"log1"})
	c.insertEvent(firstReplica, 0, slices.Concat(farm, others)...)
	surviving := c.collectApprovals("mill-verifier", parties, append(c.listRecoveryArguments("surviving1"), "--allow-data-loss")...)
	superseded := c.collectApprovals("farm-verifier", parties, append(c.listRecoveryArguments("superseded1"), "--allow-data-loss")...)
	c.stopNodes(syscall.SIGTERM, "mill-verifier", "mill-replica1", "yard-replica1", "log1")
	c.recoverLog("superseded1", "farm-verifier", superseded, "yard-verifier")
	c.waitForEpoch(2, append(farm, "yard-verifier")...)
	c.insertEvent(firstReplica, 1, farm...)
	c.stopNodes(syscall.SIGTERM, append(farm, "yard-verifier")...)

	c.startStaleNodes("mill-verifier", "mill-replica1")
	arguments := c.listAbandonments("yard-verifier", "has countersigned the branch", surviving)
	c.stopNodes(syscall.SIGTERM, "mill-verifier")
	c.rebuildLog("surviving1", "mill-verifier", surviving)
	c.installAnchors(arguments, "mill-verifier", "yard-verifier")
	c.startNodes("surviving1", "mill-verifier", "yard-verifier")
	c.waitForEpoch(2, others...)
	c.insertEvent("mill-replica1", 2, others...)
	extendSurviving(c)
	others = append(others, "surviving1")
	c.stopNodes(syscall.SIGTERM, others...)
	c.startNodes(farm...)
	return splitConsortium{c, farm, others, arguments}
}

func (c *consortium) eraseDisk(name string) {
	require.NoError(c.t, os.RemoveAll(c.loadConfig(name).DataDirectory))
}

// eraseMachine leaves only the files with which the node was installed.
func (c *consortium) eraseMachine(name string) {
	c.eraseDisk(name)
	paths, err := filepath.Glob(c.getPath(name, filepath.Join("trust", name+".*")))
	require.NoError(c.t, err)
	require.NotEmpty(c.t, paths)
	for _, path := range paths {
		require.NoError(c.t, os.Remove(path))
	}
}

func TestSecondQuorumStopsTheFirstBranchUntilItsPartyLeaves(t *testing.T) {
	t.Parallel()
	c := createSplitConsortium(t, func(*consortium) {})
	c.startNodes(c.otherNodes...)
	c.waitForAlarm(firstReplica, alarmstore.KindConflictingRecovery)
	c.requireRefusedWrite(firstReplica)
	c.insertEvent("mill-replica1", 3)

	// A node must not copy the abandoned branch from a sibling that has yet to receive the anchor.
	sibling := c.processes[firstReplica].command.Process
	require.NoError(t, cluster.SignalProcess(sibling, syscall.SIGSTOP))
	c.installAnchors(c.surviving, "farm-verifier")
	c.waitForEpoch(2, "farm-verifier", "farm-replica2")
	require.NoError(t, sibling.Signal(syscall.SIGCONT))
	c.waitForEpoch(2, c.farmNodes...)
	c.requireCurrentEvents("0,2,3", firstReplica, "farm-replica2")
	resumed := c.insertEvent("farm-replica2", 4, "farm-verifier", "mill-replica1")
	c.waitForStatus("mill-verifier", func(status httpapi.Status) bool { return status.Parties[0].CountersignedHeight >= resumed.Height })
}

func TestEmptyNodeDoesNotCopyTheSupersededBranchOfItsMembershipFile(t *testing.T) {
	t.Parallel()
	c := createSplitConsortium(t, func(*consortium) {})
	config, supersededHistory := c.loadConfig(firstReplica), c.readFile(c.saveHistory("farm-verifier"))
	c.startNodes(c.otherNodes...)
	c.installAnchors(c.surviving, "farm-verifier")
	c.waitForStatus(firstReplica, func(status httpapi.Status) bool {
		return status.Ready && status.BranchID == c.loadIdentity("mill-verifier").InitialMembership.GetBranchID()
	})
	c.stopNodes(syscall.SIGTERM, slices.Concat(c.otherNodes, c.farmNodes)...)
	c.eraseDisk(firstReplica)
	c.writeFile(config.GetMembershipPath(), supersededHistory)

	c.startNodes(firstReplica, "surviving1")
	c.requireCurrentEvents("0,2", firstReplica)
}

func TestEmptyNodeThatStartsAloneDuringASplitAgreesWithItsParty(t *testing.T) {
	t.Parallel()
	for name, erase := range map[string]func(*consortium, string){"disk": (*consortium).eraseDisk, "machine": (*consortium).eraseMachine} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := createSplitConsortium(t, func(*consortium) {})
			c.stopNodes(syscall.SIGTERM, c.farmNodes...)
			erase(c.consortium, firstReplica)
			c.startNodes(c.otherNodes...)
			c.startProcesses(firstReplica)
			c.waitForBranchState(anchor.Stopped, firstReplica)
			c.startStaleNodes("farm-verifier")
			expected := c.waitForStatus("farm-verifier", func(status httpapi.Status) bool { return status.Epoch == 2 }).BranchID
			actual := c.waitForStatus(firstReplica, func(status httpapi.Status) bool { return status.Epoch == 2 })
			require.Equal(t, expected, actual.BranchID)
			require.NotEqual(t, c.loadIdentity("mill-verifier").InitialMembership.GetBranchID(), actual.BranchID)
		})
	}
}

func TestEmptyReplicaDoesNotJoinTheLongerBranchOfACompetingRecovery(t *testing.T) {
	t.Parallel()
	const minJoinHeight = 1_000
	waitForJoinPoint := func(c *consortium) {
		c.waitForStatus("mill-verifier", func(status httpapi.Status) bool { return status.QuorumHeight >= minJoinHeight })
	}
	c := createSplitConsortium(t, func(c *consortium) {
		db := c.openDB("mill-replica1")
		for id := range minJoinHeight {
			_, err := db.Exec(fmt.Sprintf("INSERT INTO events (id) VALUES (%d)", id+3))
			require.NoError(t, err)
		}
		waitForJoinPoint(c)
	})
	c.startNodes(c.otherNodes...)
	waitForJoinPoint(c.consortium)
	c.stopNodes(syscall.SIGTERM, firstReplica)
	c.eraseDisk(firstReplica)
	c.startProcesses(firstReplica)
	require.Zero(t, c.waitForStatus(firstReplica, func(status httpapi.Status) bool { return status.Epoch == 2 }).PrunedHeight)
}
