package membership_test

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/network/alarmstore"
	"github.com/vinterhall/vinterdb/internal/network/anchor"
	"github.com/vinterhall/vinterdb/internal/network/apiclient"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/internal/role/verifier"
	"github.com/vinterhall/vinterdb/internal/tool/governance"
	"github.com/vinterhall/vinterdb/proof"
)

// listRecoveryArguments creates the named log nodes, and returns the arguments of `proposal create` that name them.
func (c *consortium) listRecoveryArguments(logNames ...string) []string {
	arguments := []string{"recover-fork"}
	for _, name := range logNames {
		arguments = append(arguments, c.initLogNode(name))
		c.receiveGenesis(arguments[len(arguments)-1])
	}
	return arguments
}

// approveRecoveryWithoutLog is collectApprovals for a log that has stopped. Its last batch may have reached only some nodes,
// so the proposal is refused until proposer has copied it from them.
func (c *consortium) approveRecoveryWithoutLog(proposer string, approvers []string, logNames ...string) (copies []string) {
	action := c.listRecoveryArguments(logNames...)
	arguments := slices.Concat([]string{"proposal", "create"}, action, []string{"--config", c.getConfigPath(proposer), "--output", filepath.Join(c.t.TempDir(), "proposal.json")})
	clustertest.WaitUntil(c.t, func() error {
		if stderr := clustertest.RunCommand(c.t, "vinterdb", arguments...).Stderr; strings.Contains(stderr, "has saved batches") {
			return errors.New(stderr)
		}
		return nil
	})
	return c.collectApprovals(proposer, approvers, action...)
}

func (c *consortium) rebuildLog(name, stoppedSource string, copies []string) {
	c.run(append([]string{"log", "rebuild", "--from", c.loadConfig(stoppedSource).DataDirectory, "--config", c.getConfigPath(name)}, copies...)...)
}

// startStaleNodes is startNodes for party nodes that may have no log.
func (c *consortium) startStaleNodes(names ...string) {
	c.startProcesses(names...)
	for _, name := range names {
		c.waitForStatus(name, func(status httpapi.Status) bool { return status.Height > 0 })
	}
}

func (c *consortium) listAnchorArguments(name string, arguments ...string) []string {
	return append([]string{"anchor", "--config", c.getConfigPath(name), "--admin-key", c.getPath(name, governance.AdminKeyFileName)}, arguments...)
}

// installAnchors runs `vinterdb anchor` with arguments for each of names.
func (c *consortium) installAnchors(arguments []string, names ...string) {
	c.t.Helper()
	for _, name := range names {
		c.run(c.listAnchorArguments(name, arguments...)...)
	}
}

// listAbandonments requires that `vinterdb anchor` refuses copies, and returns the arguments with the flags that it asks for.
func (c *consortium) listAbandonments(name, expectedReason string, copies []string) []string {
	c.t.Helper()
	stderr := clustertest.RunCommand(c.t, "vinterdb", c.listAnchorArguments(name, copies...)...).Stderr
	require.Contains(c.t, stderr, expectedReason)
	_, flags, _ := strings.Cut(stderr, "repeat the command with ")
	return slices.Concat(copies, strings.Fields(flags))
}

func (c *consortium) saveHistory(name string) (path string) {
	return c.writeFile(filepath.Join(c.t.TempDir(), "history.json"), c.run("proposal", "history", "--json", "--config", c.getConfigPath(name)))
}

// recoverLog rebuilds and starts one log node from the verifier source. The parties of source and of others then choose its branch.
func (c *consortium) recoverLog(name, source string, copies []string, others ...string) {
	c.stopNodes(syscall.SIGTERM, source)
	c.rebuildLog(name, source, copies)
	c.startNodes(name)
	c.startStaleNodes(source)
	c.installAnchors(copies, append(others, source)...)
}

func (c *consortium) waitForBranchState(state anchor.State, names ...string) {
	c.t.Helper()
	for _, name := range names {
		c.waitForStatus(name, func(status httpapi.Status) bool { return status.BranchState == string(state) })
	}
}

// readEvents returns the IDs of the events, and whether the node labels that read stale.
func (c *consortium) readEvents(name string) (ids string, isStale bool) {
	c.t.Helper()
	db := c.openDB(name)
	clustertest.WaitUntil(c.t, func() error {
		return db.QueryRow("SELECT COALESCE(GROUP_CONCAT(id ORDER BY id), ''), LEDGER_IS_STALE() FROM events").Scan(&ids, &isStale)
	})
	return ids, isStale
}

func (c *consortium) requireCurrentEvents(expected string, names ...string) {
	c.t.Helper()
	for _, name := range names {
		ids, isStale := c.readEvents(name)
		require.Equal(c.t, expected, ids, name)
		require.False(c.t, isStale, name)
	}
}

func (c *consortium) requireRefusedWrite(name string) {
	c.t.Helper()
	_, isStale := c.readEvents(name)
	require.True(c.t, isStale, name)
	_, err := c.openDB(name).Exec("INSERT INTO events (id) VALUES (-1)")
	require.ErrorContains(c.t, err, "Error 1290", name)
}

func (c *consortium) waitForEpoch(epoch proof.Epoch, names ...string) {
	for _, name := range names {
		c.waitForStatus(name, func(status httpapi.Status) bool { return status.Epoch == epoch && status.Ready })
	}
}

// insertEvent commits a row at the replica node origin, and returns its receipt once the followers have applied it.
func (c *consortium) insertEvent(origin string, id int, followers ...string) *proof.Receipt {
	receipt, err := proof.ParseDocument[proof.Receipt]([]byte(c.readFile(c.execute(origin, fmt.Sprintf("INSERT INTO events (id) VALUES (%d)", id)))))
	require.NoError(c.t, err)
	for _, name := range followers {
		c.waitForStatus(name, func(status httpapi.Status) bool { return status.Height >= receipt.Height })
	}
	return receipt
}

func (c *consortium) getVerdict(name string, receipt *proof.Receipt) verifier.Verdict {
	var check verifier.ReceiptCheck
	require.NoError(c.t, apiclient.CallOwnNode(c.t.Context(), c.loadConfig(name), http.MethodPost, "/v1/receipts", receipt, &check))
	return check.Verdict
}

func (c *consortium) waitForAlarm(name string, kind alarmstore.Kind) {
	c.waitForStatus(name, func(status httpapi.Status) bool {
		return slices.ContainsFunc(status.Alarms, func(alarm alarmstore.Alarm) bool { return alarm.Kind == kind })
	})
}

func TestSecondRecoveryKeepsTheSurvivingBatchesOfTheFirst(t *testing.T) {
	t.Parallel()
	parties := []string{"farm", "mill"}
	c := foundConsortium(t, parties, []string{"log1"})
	c.insertEvent(firstReplica, 1, "mill-verifier")
	c.stopNodes(syscall.SIGTERM, "mill-verifier", "mill-replica1", "farm-replica2")
	surviving := c.insertEvent(firstReplica, 2, "farm-verifier")
	first := c.collectApprovals("farm-verifier", parties, c.listRecoveryArguments("lost1")...)
	abandoned := c.insertEvent(firstReplica, 3, "farm-verifier")
	c.stopNodes(syscall.SIGKILL, "log1", firstReplica)
	c.installAnchors(first, "farm-verifier", "mill-verifier")
	c.startStaleNodes("mill-verifier")
	c.waitForBranchState(anchor.AwaitingQuorum, "farm-verifier", "mill-verifier")

	arguments := c.listRecoveryArguments("second1")
	c.requireRefusal("anchor keeps", slices.Concat([]string{"proposal", "create"}, arguments,
		[]string{"--config", c.getConfigPath("mill-verifier"), "--output", c.getPath("mill", "refused")})...)
	c.recoverLog("second1", "farm-verifier", c.collectApprovals("farm-verifier", parties, arguments...), "mill-verifier")
	c.waitForEpoch(2, "farm-verifier", "mill-verifier")
	c.waitForStatus("mill-verifier", func(status httpapi.Status) bool { return status.QuorumHeight >= surviving.Height })
	require.Equal(t, verifier.VerdictCountersigned, c.getVerdict("mill-verifier", surviving))
	require.Equal(t, verifier.VerdictAbandoned, c.getVerdict("farm-verifier", abandoned))
}

func TestSecondRecoveryFormsALogFromDifferentApprovals(t *testing.T) {
	t.Parallel()
	parties, logNames := []string{"farm", "mill", "yard"}, []string{"second1", "second2", "second3"}
	c := foundConsortium(t, parties, []string{"log1"})
	c.insertEvent(firstReplica, 1, "farm-verifier", "mill-verifier")
	c.stopNodes(syscall.SIGKILL, "log1")
	verifiers := []string{"farm-verifier", "mill-verifier", "yard-verifier"}
	c.installAnchors(c.collectApprovals("farm-verifier", parties, append(c.listRecoveryArguments("lost1"), "--allow-data-loss")...), verifiers...)
	c.waitForBranchState(anchor.AwaitingQuorum, "farm-verifier", "mill-replica1")

	copies := c.collectApprovals("farm-verifier", parties, append(c.listRecoveryArguments(logNames...), "--allow-data-loss")...)
	c.stopNodes(syscall.SIGTERM, "farm-verifier")
	for index, name := range logNames {
		c.rebuildLog(name, "farm-verifier", slices.Delete(slices.Clone(copies), index, index+1))
		require.FileExists(t, filepath.Join(c.loadConfig(name).DataDirectory, "default-retention"))
	}
	c.startNodes(logNames...)
	c.startStaleNodes("farm-verifier")
	c.installAnchors(copies, verifiers...)
	c.waitForEpoch(2, "mill-replica1")
	c.requireHealthy(c.insertEvent("mill-replica1", 2).Height - 1)
}

func TestRecoveryFromAShorterLedgerAbandonsReceiptsCursorsAndKeys(t *testing.T) {
	t.Parallel()
	c := foundConsortium(t, []string{"farm", "mill"}, []string{"log1"})
	c.insertEvent(firstReplica, 0, "farm-verifier")
	c.stopNodes(syscall.SIGTERM, "farm-verifier", firstReplica, "farm-replica2")
	c.runAsAdmin("mill-replica1", "key", "rotate")
	var abandoned *proof.Receipt
	for id := range 30 {
		abandoned = c.insertEvent("mill-replica1", id+1)
	}
	config, cursorPath := c.loadConfig("mill-replica1"), c.getPath("mill", "cursor")
	feedArguments := []string{"feed", "trade.events", "--url=http://" + config.HTTP.Listen, "--token=" + c.readFile(config.HTTP.TokenFile), "--cursor-file", cursorPath}
	c.run(feedArguments...)
	c.stopNodes(syscall.SIGKILL, "log1")
	// The verifier cannot fetch the missing batches from mill. Commands reach mill through the restored configuration.
	verifierPath, disconnected := c.getConfigPath("farm-verifier"), c.loadConfig("farm-verifier")
	originalContent := c.readFile(verifierPath)
	disconnected.PeerAddresses = map[string]string{"mill-verifier": c.allocateAddress(), "mill-replica1": c.allocateAddress()}
	require.NoError(t, nodeconfig.Write(verifierPath, disconnected))
	c.startStaleNodes("farm-verifier")
	c.writeFile(verifierPath, originalContent)

	arguments := c.listRecoveryArguments("new1")
	c.requireRefusal("--allow-data-loss", append([]string{"proposal", "create"}, append(arguments, "--config", c.getConfigPath("farm-verifier"), "--output", c.getPath("farm", "refused"))...)...)
	copies := c.collectApprovals("farm-verifier", []string{"farm", "mill"}, append(arguments, "--allow-data-loss")...)
	c.recoverLog("new1", "farm-verifier", copies, "mill-verifier")
	c.waitForEpoch(2, "farm-verifier", "mill-verifier", "mill-replica1")
	require.Equal(t, verifier.VerdictAbandoned, c.getVerdict("mill-verifier", abandoned))

	c.waitForAlarm("mill-replica1", alarmstore.KindAbandonedKeyChange)
	c.runAsAdmin("mill-replica1", "key", "rotate")
	require.Less(t, c.insertEvent("mill-replica1", 1).Height, abandoned.Height)
	c.requireRefusal("abandoned branch", feedArguments...)
}

func TestPartiesReturnAfterARecoveryAbandonedTwoRotationsAndAnAdmission(t *testing.T) {
	t.Parallel()
	founders, rotated, admitted := []string{"farm", "mill"}, []string{"mill-replica1", "mill-verifier"}, []string{"yard-replica1", "yard-verifier"}
	c := foundConsortium(t, founders, []string{"log1"})
	c.insertEvent(firstReplica, 1, "farm-verifier")
	original := c.collectApprovals("farm-verifier", founders, c.listRecoveryArguments("new1")...)
	descriptor := c.initParty("yard", 1)
	admitParty := func() {
		copies := c.collectApprovals(firstReplica, founders, "admit", descriptor)
		c.submitProposal(firstReplica, copies)
		c.joinNetwork(descriptor, copies)
	}
	admitParty()
	for _, name := range slices.Concat(rotated, rotated) {
		c.runAsAdmin(name, "key", "rotate")
	}
	c.stopNodes(syscall.SIGTERM, append(rotated, "log1", "farm-verifier")...)
	c.rebuildLog("new1", "farm-verifier", original)
	c.startNodes("new1")
	c.requireRefusal("not a member of the branch", c.listAnchorArguments("yard-verifier", original...)...)
	recovery := c.listAbandonments(firstReplica, "has recorded the proposal", original)
	c.installAnchors(recovery, firstReplica, "mill-replica1")
	c.startProcesses("farm-verifier")
	c.startProcesses(rotated...)
	c.waitForEpoch(2, append(rotated, firstReplica)...)

	c.waitForAlarm("yard-verifier", alarmstore.KindConflictingRecovery)
	c.waitForBranchState(anchor.Stopped, admitted...)
	c.requireRefusedWrite("yard-replica1")
	ids, _ := c.readEvents("yard-replica1")
	require.Equal(t, "1", ids)
	c.stopNodes(syscall.SIGTERM, admitted...)
	for _, name := range admitted {
		require.NoError(t, os.RemoveAll(c.loadConfig(name).DataDirectory))
	}
	admitParty()
	resumed := c.insertEvent("yard-replica1", 2, rotated...)
	c.waitForStatus("farm-verifier", func(status httpapi.Status) bool {
		return len(status.Parties) == 3 && min(status.Parties[1].CountersignedHeight, status.Parties[2].CountersignedHeight) >= resumed.Height
	})

	c.runAsAdmin("mill-replica1", "key", "rotate")
	expectedKey := c.loadIdentity("mill-replica1").Self.PublicKey
	c.installAnchors(original, "mill-replica1")
	require.Equal(t, expectedKey, c.loadIdentity("mill-replica1").Self.PublicKey, "a rotation after the recovery must remain")
}

func TestLogNodeResumesAfterItMissedKeyRotations(t *testing.T) {
	t.Parallel()
	c := foundConsortium(t, []string{"farm", "mill"}, []string{"log1", "log2", "log3"})
	c.stopNodes(syscall.SIGTERM, "log1")
	c.runAsAdmin("mill-replica1", "key", "rotate")
	c.runAsAdmin("mill-verifier", "key", "rotate")
	saved := c.insertEvent("mill-replica1", 1)
	c.stopNodes(syscall.SIGKILL, "log2", "log3")
	for _, name := range []string{"log1", "log2"} {
		c.removeHighWaterMark(name)
		c.startProcesses(name)
	}
	for _, name := range []string{"log1", "log2"} {
		c.waitForStatus(name, func(status httpapi.Status) bool { return strings.HasSuffix(status.Detail, "no answer from log3") })
		c.run("log", "resume", "--without", "log3", "--config", c.getConfigPath(name))
	}
	c.requireHealthy(saved.Height)
}

func TestOnlyAPartysOperatorMovesItToARecovery(t *testing.T) {
	t.Parallel()
	approvers, late := []string{"farm", "mill"}, []string{"yard-verifier", "yard-replica1"}
	c := foundConsortium(t, []string{"farm", "mill", "yard"}, []string{"log1"})
	c.runAsAdmin("farm-verifier", "key", "rotate")
	c.insertEvent(firstReplica, 1, "farm-verifier")
	copies := c.collectApprovals("farm-verifier", approvers, c.listRecoveryArguments("new1")...)
	c.submitProposal(firstReplica, c.collectApprovals(firstReplica, approvers, "set-limits", "max_party_node_changes=999"))
	abandoned := c.insertEvent("yard-replica1", 2, "farm-verifier", "mill-verifier", "yard-verifier")
	for _, command := range []string{"submit", "install"} {
		c.requireRefusal("vinterdb anchor", append([]string{"proposal", command, "--config", c.getConfigPath("mill-replica1")}, copies...)...)
	}
	c.requireRefusal("at least 2 approvals", c.listAnchorArguments("mill-verifier", copies[0])...)
	c.requireRefusal("not the administration key of party mill", append(c.listAnchorArguments("mill-verifier", copies...), "--admin-key", c.getPath("farm", governance.AdminKeyFileName))...)

	c.stopNodes(syscall.SIGTERM, "farm-verifier")
	c.rebuildLog("new1", "farm-verifier", copies)
	c.startNodes("new1", "farm-verifier")
	recovery := c.listAbandonments("farm-verifier", "has recorded the proposal", copies)
	c.installAnchors(recovery, "farm-verifier")
	c.waitForStatus(firstReplica, func(status httpapi.Status) bool { return status.Epoch == 2 })
	c.requireRefusedWrite(firstReplica)
	c.insertEvent("yard-replica1", 3)

	c.installAnchors(recovery, "mill-replica1")
	c.waitForEpoch(2, firstReplica, "mill-verifier")
	c.insertEvent(firstReplica, 4)
	c.waitForAlarm("yard-replica1", alarmstore.KindConflictingRecovery)
	c.stopNodes(syscall.SIGKILL, late...)
	c.startProcesses("yard-replica1")
	c.requireRefusedWrite("yard-replica1")
	ids, _ := c.readEvents("yard-replica1")
	require.Equal(t, "1,2,3", ids)

	c.startStaleNodes("yard-verifier")
	c.installAnchors(recovery, "yard-replica1")
	c.waitForEpoch(2, late...)
	c.requireCurrentEvents("1,4", "yard-replica1")
	require.Equal(t, verifier.VerdictAbandoned, c.getVerdict("yard-verifier", abandoned))
}

func TestPartyReturnsFromAnUnusedRecoveryWithItsRotatedKey(t *testing.T) {
	t.Parallel()
	parties, mill := []string{"farm", "mill"}, []string{"mill-replica1", "mill-verifier"}
	c := foundConsortium(t, parties, []string{"log1"})
	c.insertEvent(firstReplica, 1, "farm-verifier")
	unused := c.collectApprovals("farm-verifier", parties, c.listRecoveryArguments("new1")...)
	c.runAsAdmin("mill-replica1", "key", "rotate")
	expectedKey := c.loadIdentity("mill-replica1").Self.PublicKey
	c.insertEvent("mill-replica1", 2, "mill-verifier")
	c.installAnchors(unused, "mill-replica1")
	c.waitForBranchState(anchor.AwaitingQuorum, mill...)
	c.requireRefusedWrite("mill-replica1")

	c.insertEvent(firstReplica, 3, "farm-verifier")
	c.installAnchors([]string{c.saveHistory("farm-verifier")}, "mill-verifier")
	c.waitForEpoch(1, mill...)
	require.Equal(t, expectedKey, c.loadIdentity("mill-replica1").Self.PublicKey)
	resumed := c.insertEvent("mill-replica1", 4)
	c.requireCurrentEvents("1,2,3,4", "mill-replica1")
	c.waitForStatus("farm-verifier", func(status httpapi.Status) bool { return status.QuorumHeight >= resumed.Height })
}

func TestNodeWaitsWithItsLedgerForAnAnchorThatNoPeerHas(t *testing.T) {
	t.Parallel()
	c := foundConsortium(t, []string{"farm"}, []string{"log1"})
	c.insertEvent(firstReplica, 1, "farm-verifier")
	historyPath := c.saveHistory("farm-verifier")
	var history governance.History
	require.NoError(t, json.Unmarshal([]byte(c.readFile(historyPath)), &history))
	history.Head.Root[0] ^= 1
	alteredPath := c.getPath("farm", "altered.json")
	require.NoError(t, governance.CreateDocument(alteredPath, history))
	c.installAnchors([]string{alteredPath}, firstReplica)
	c.waitForBranchState(anchor.RollingBack, firstReplica)
	c.insertEvent("farm-replica2", 2)

	c.installAnchors([]string{historyPath}, firstReplica)
	c.waitForEpoch(1, firstReplica)
	c.requireCurrentEvents("1,2", firstReplica)
}
