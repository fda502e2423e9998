package membership_test

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/bugtest"
	"github.com/vinterhall/vinterdb/internal/network/alarmstore"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/tool/governance"
)

// splitConsortium has farmNodes on a branch with event 1, and survivingNodes, which are stopped, on a branch with event 2.
type splitConsortium struct {
	*consortium
	farmNodes, survivingNodes []string
	// renewal is approved but not submitted. It supersedes the branch of farmNodes.
	renewal []string
}

func createSplitConsortium(t *testing.T) splitConsortium {
	parties := []string{"farm", "mill", "yard"}
	farm, others := []string{"farm-verifier", firstReplica, "farm-replica2"}, []string{"mill-verifier", "mill-replica1", "yard-verifier"}
	c := foundConsortium(t, parties, []string{"log1"})
	c.insertEvent(firstReplica, 0, slices.Concat(farm, others)...)
	surviving := c.collectApprovals("mill-verifier", parties, append(c.listRecoveryArguments("surviving1"), "--allow-data-loss")...)
	superseded := c.collectApprovals("farm-verifier", parties, append(c.listRecoveryArguments("superseded1"), "--allow-data-loss")...)
	c.stopNodes(syscall.SIGTERM, append(farm, "yard-replica1", "log1")...)
	c.recoverLog("surviving1", "mill-verifier", surviving)
	c.waitForEpoch(2, others...)
	c.insertEvent("mill-replica1", 2, others...)
	others = append(others, "surviving1")
	c.stopNodes(syscall.SIGTERM, others...)
	c.startStaleNodes(farm...)
	c.recoverLog("superseded1", "farm-verifier", superseded)
	c.waitForEpoch(2, farm...)
	c.insertEvent(firstReplica, 1, farm...)

	historyPath := c.writeFile(c.getPath("farm", "history.json"), c.run("proposal", "history", "--json", "--config", c.getConfigPath("farm-verifier")))
	renewalPath := c.getPath("farm", "renewed.json")
	c.run(append([]string{"proposal", "renew", "--genesis", c.getGenesisPath(), "--output", renewalPath, "--supersede", historyPath}, surviving...)...)
	for _, party := range parties {
		c.run("proposal", "approve", renewalPath, "--genesis", c.getGenesisPath(), "--admin-key", c.getPath(party, governance.AdminKeyFileName))
	}
	return splitConsortium{c, farm, others, []string{renewalPath}}
}

func (c splitConsortium) requireSurvivingEvents(name string) {
	var ids string
	require.NoError(c.t, c.openDB(name).QueryRow("SELECT GROUP_CONCAT(id ORDER BY id) FROM events").Scan(&ids))
	require.Equal(c.t, "0,2", ids, name)
}

func TestNodeDoesNotCopyASupersededBranchFromASlowerSibling(t *testing.T) {
	t.Parallel()
	c := createSplitConsortium(t)
	isRolledBack := func(status httpapi.Status) bool { return status.Epoch == 1 }
	sibling := c.processes[firstReplica].command.Process
	require.NoError(t, sibling.Signal(syscall.SIGSTOP))
	c.submitProposal("farm-verifier", c.renewal)
	c.waitForStatus("farm-verifier", isRolledBack)
	c.waitForStatus("farm-replica2", isRolledBack)
	require.NoError(t, sibling.Signal(syscall.SIGCONT))
	c.waitForStatus(firstReplica, isRolledBack)
	for _, name := range c.farmNodes {
		require.EqualValues(t, 1, c.waitForStatus(name, func(httpapi.Status) bool { return true }).Epoch, name)
	}

	c.startNodes(c.survivingNodes...)
	c.waitForEpoch(2, c.farmNodes...)
	c.requireSurvivingEvents(firstReplica)
	c.requireSurvivingEvents("farm-replica2")
	c.insertEvent("farm-replica2", 3, "farm-verifier", "mill-replica1")
}

func TestEmptyNodeDoesNotCopyTheSupersededBranchOfItsMembershipFile(t *testing.T) {
	t.Parallel()
	c := createSplitConsortium(t)
	c.stopNodes(syscall.SIGTERM, firstReplica, "farm-replica2")
	c.startNodes(c.survivingNodes...)
	c.submitProposal("mill-verifier", c.renewal)
	// Stopping the informed nodes extends the interval before the first notice, which is otherwise a race.
	c.stopNodes(syscall.SIGTERM, append(c.survivingNodes, "farm-verifier")...)
	config := c.loadConfig(firstReplica)
	require.NoError(t, os.RemoveAll(config.DataDirectory))
	c.writeFile(config.GetMembershipPath(), c.readFile(c.getPath("farm", "history.json")))

	c.startNodes(firstReplica)
	var hasEvent, isStale bool
	require.NoError(t, c.openDB(firstReplica).QueryRow("SELECT COUNT(*), LEDGER_IS_STALE() FROM events WHERE id = 1").Scan(&hasEvent, &isStale))
	var violation error
	if hasEvent {
		violation = fmt.Errorf("a read has event 1 of the superseded branch, with stale=%t", isStale)
	}
	bugtest.ExpectFailure(t, "journal/bugs/empty-node-follows-superseded-membership-file.md", violation)
}

func TestEmptyNodeThatStartsAloneDuringASplitAgreesWithItsParty(t *testing.T) {
	t.Parallel()
	c := createSplitConsortium(t)
	c.stopNodes(syscall.SIGTERM, c.farmNodes...)
	require.NoError(t, os.RemoveAll(c.loadConfig(firstReplica).DataDirectory))
	c.startNodes(c.survivingNodes...)
	c.startNodes(firstReplica)
	c.startStaleNodes("farm-verifier")
	c.waitForAlarm(firstReplica, alarmstore.KindConflictingRecovery)

	var hasEvent, isStale bool
	require.NoError(t, c.openDB(firstReplica).QueryRow("SELECT COUNT(*), LEDGER_IS_STALE() FROM events WHERE id = 1").Scan(&hasEvent, &isStale))
	var violation error
	if !hasEvent && !isStale {
		violation = errors.New("a read without the stale label lacks event 1, which the party has acknowledged")
	}
	bugtest.ExpectFailure(t, "journal/bugs/empty-node-contradicts-its-party.md", violation)
}
