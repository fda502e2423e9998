package membership_test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/network/alarmstore"
	"github.com/vinterhall/vinterdb/internal/network/apiclient"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/network/integrity"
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

// recoverLog rebuilds and starts one log node from the verifier source, and submits the recovery there.
func (c *consortium) recoverLog(name, source string, copies []string) {
	c.stopNodes(syscall.SIGTERM, source)
	c.rebuildLog(name, source, copies)
	c.startNodes(name)
	c.startStaleNodes(source)
	c.submitProposal(source, copies)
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

func (c *consortium) waitForPendingRecovery(name string) {
	clustertest.WaitUntil(c.t, func() error {
		var pending *integrity.Recovery
		if err := apiclient.CallOwnNode(c.t.Context(), c.loadConfig(name), http.MethodGet, integrity.RecoveryPath, nil, &pending); err != nil || pending != nil {
			return err
		}
		return errors.New("the recovery has not arrived")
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
	c.submitProposal("farm-verifier", first)
	c.stopNodes(syscall.SIGTERM, "farm-verifier")
	c.startStaleNodes("farm-verifier")
	c.startStaleNodes("mill-verifier")
	c.waitForPendingRecovery("mill-verifier")
	// The explicit restart keeps the automatic one from interrupting the next command.
	c.stopNodes(syscall.SIGTERM, "mill-verifier")
	c.startStaleNodes("mill-verifier")

	arguments := c.listRecoveryArguments("second1")
	c.requireRefusal("the pending recovery keeps", slices.Concat([]string{"proposal", "create"}, arguments,
		[]string{"--config", c.getConfigPath("mill-verifier"), "--output", c.getPath("mill", "refused")})...)
	c.recoverLog("second1", "farm-verifier", c.collectApprovals("farm-verifier", parties, arguments...))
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
	c.submitProposal("farm-verifier", c.collectApprovals("farm-verifier", parties, append(c.listRecoveryArguments("lost1"), "--allow-data-loss")...))
	c.stopNodes(syscall.SIGTERM, "farm-verifier")
	c.startStaleNodes("farm-verifier")
	c.waitForPendingRecovery("mill-replica1")

	copies := c.collectApprovals("farm-verifier", parties, append(c.listRecoveryArguments(logNames...), "--allow-data-loss")...)
	c.stopNodes(syscall.SIGTERM, "farm-verifier")
	for index, name := range logNames {
		c.rebuildLog(name, "farm-verifier", slices.Delete(slices.Clone(copies), index, index+1))
		require.FileExists(t, filepath.Join(c.loadConfig(name).DataDirectory, "default-retention"))
	}
	c.startNodes(logNames...)
	c.startStaleNodes("farm-verifier")
	c.requireHealthy(c.submitProposal("farm-verifier", copies))
	c.insertEvent("mill-replica1", 2)
}

func TestRenewedRecoveryEndsASplitIntoTwoEpochs(t *testing.T) {
	t.Parallel()
	majority, minority := []string{"farm-verifier", firstReplica, "farm-replica2", "mill-verifier", "mill-replica1"}, []string{"yard-verifier", "yard-replica1"}
	c := foundConsortium(t, []string{"farm", "mill", "yard"}, []string{"log1"})
	c.insertEvent(firstReplica, 1, "farm-verifier", "yard-verifier")
	c.stopNodes(syscall.SIGKILL, "log1")
	c.stopNodes(syscall.SIGTERM, majority...)
	c.recoverLog("first1", "yard-verifier", c.collectApprovals("yard-verifier", []string{"mill", "yard"}, append(c.listRecoveryArguments("first1"), "--allow-data-loss")...))
	c.waitForEpoch(2, minority...)
	abandoned := c.insertEvent("yard-replica1", 2)
	historyPath := c.writeFile(c.getPath("yard", "history.json"), c.run("proposal", "history", "--json", "--config", c.getConfigPath("yard-verifier")))
	c.stopNodes(syscall.SIGTERM, minority...)

	c.startStaleNodes(majority...)
	second := c.collectApprovals("farm-verifier", []string{"farm", "mill"}, append(c.listRecoveryArguments("second1"), "--allow-data-loss")...)
	c.recoverLog("second1", "farm-verifier", second)
	c.waitForEpoch(2, majority...)
	c.startNodes(minority...)
	c.waitForAlarm("farm-verifier", alarmstore.KindConflictingRecovery)
	c.waitForAlarm("yard-verifier", alarmstore.KindConflictingRecovery)
	c.insertEvent(firstReplica, 3)

	renewRecovery := func(lifetime string) string {
		path := filepath.Join(t.TempDir(), "renewed.json")
		summary := c.run(append([]string{"proposal", "renew", "--genesis", c.getGenesisPath(), "--output", path, "--supersede", historyPath, "--valid-for", lifetime}, second...)...)
		require.Contains(t, summary, "first1")
		for _, party := range []string{"farm", "mill"} {
			c.run("proposal", "approve", path, "--genesis", c.getGenesisPath(), "--admin-key", c.getPath(party, governance.AdminKeyFileName))
		}
		return path
	}
	c.requireRefusal("expired", "proposal", "submit", renewRecovery("1us"), "--config", c.getConfigPath("farm-verifier"))
	c.submitProposal("farm-verifier", []string{renewRecovery("1h")})
	db := c.openDB("yard-replica1")
	clustertest.WaitUntil(t, func() error {
		var ids string
		if err := db.QueryRow("SELECT GROUP_CONCAT(id ORDER BY id) FROM events").Scan(&ids); err != nil || ids == "1,3" {
			return err
		}
		return fmt.Errorf("expected the IDs 1,3, actual %s", ids)
	})
	c.waitForEpoch(2, minority...)
	resumed := c.insertEvent("yard-replica1", 4)
	c.waitForStatus("farm-verifier", func(status httpapi.Status) bool { return status.Parties[2].CountersignedHeight >= resumed.Height })
	require.Equal(t, verifier.VerdictAbandoned, c.getVerdict("farm-verifier", abandoned))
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
	c.recoverLog("new1", "farm-verifier", copies)
	c.waitForEpoch(2, "farm-verifier", "mill-verifier")
	require.Equal(t, verifier.VerdictAbandoned, c.getVerdict("mill-verifier", abandoned))

	c.waitForAlarm("mill-replica1", alarmstore.KindAbandonedKeyChange)
	c.stopNodes(syscall.SIGTERM, "mill-replica1")
	require.NoError(t, os.Rename(config.KeyFile+".previous", config.KeyFile))
	c.run(append([]string{"proposal", "install", "--config", c.getConfigPath("mill-replica1")}, copies...)...)
	c.startNodes("mill-replica1")
	c.runAsAdmin("mill-replica1", "key", "rotate")
	require.Less(t, c.insertEvent("mill-replica1", 1).Height, abandoned.Height)
	c.requireRefusal("abandoned branch", feedArguments...)
}

func TestPartyFollowsASupersedingRecoveryAfterItsExpiry(t *testing.T) {
	t.Parallel()
	const lifetime = 20 * time.Second
	approvers, late := []string{"farm", "mill"}, []string{"yard-verifier", "yard-replica1"}
	c := foundConsortium(t, []string{"farm", "mill", "yard"}, []string{"log1"})
	c.runAsAdmin("farm-verifier", "key", "rotate")
	c.insertEvent(firstReplica, 1, "farm-verifier")
	copies := c.collectApprovals("farm-verifier", approvers, c.listRecoveryArguments("new1")...)
	c.insertEvent(firstReplica, 2, "farm-verifier")
	proposal, err := governance.LoadProposal(c.getGenesisPath(), copies...)
	require.NoError(t, err)
	err = apiclient.CallOwnNode(t.Context(), c.loadConfig("farm-verifier"), http.MethodPost, integrity.RecoveryPath, proposal.Change, nil)
	require.ErrorContains(t, err, "authorization is missing or has expired")

	c.submitProposal(firstReplica, c.collectApprovals(firstReplica, approvers, "set-limits", "max_party_node_changes=999"))
	c.insertEvent("yard-replica1", 3, "yard-verifier")
	historyPath := c.writeFile(c.getPath("yard", "history.json"), c.run("proposal", "history", "--json", "--config", c.getConfigPath("yard-verifier")))
	c.stopNodes(syscall.SIGTERM, append(late, "log1", "farm-verifier")...)
	c.rebuildLog("new1", "farm-verifier", copies)
	c.startNodes("new1")
	c.startStaleNodes("farm-verifier")
	renewedPath := c.getPath("farm", "renewed.json")
	c.run(append([]string{"proposal", "renew", "--genesis", c.getGenesisPath(), "--output", renewedPath, "--supersede", historyPath, "--valid-for", lifetime.String()}, copies...)...)
	expiry := time.After(lifetime)
	for _, party := range approvers {
		c.run("proposal", "approve", renewedPath, "--genesis", c.getGenesisPath(), "--admin-key", c.getPath(party, governance.AdminKeyFileName))
	}
	c.submitProposal("farm-verifier", []string{renewedPath})
	c.waitForEpoch(2, firstReplica)
	resumed := c.insertEvent(firstReplica, 4)
	c.waitForStatus("farm-verifier", func(status httpapi.Status) bool { return status.Epoch == 2 && status.QuorumHeight >= resumed.Height })

	<-expiry
	c.startProcesses(late...)
	c.waitForEpoch(2, late...)
	var ids string
	require.NoError(t, c.openDB("yard-replica1").QueryRow("SELECT GROUP_CONCAT(id ORDER BY id) FROM events").Scan(&ids))
	require.Equal(t, "1,4", ids)
	for _, name := range late {
		require.Empty(t, c.waitForStatus(name, func(httpapi.Status) bool { return true }).Alarms)
	}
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
	historyPath := c.writeFile(c.getPath("yard", "history.json"), c.run("proposal", "history", "--json", "--config", c.getConfigPath("yard-verifier")))
	recoveryPath := c.getPath("farm", "renewed.json")
	c.run(append([]string{"proposal", "renew", "--genesis", c.getGenesisPath(), "--output", recoveryPath, "--supersede", historyPath}, original...)...)
	for _, party := range founders {
		c.run("proposal", "approve", recoveryPath, "--genesis", c.getGenesisPath(), "--admin-key", c.getPath(party, governance.AdminKeyFileName))
	}
	c.stopNodes(syscall.SIGTERM, append(rotated, "log1")...)
	c.recoverLog("new1", "farm-verifier", []string{recoveryPath})
	for _, name := range rotated {
		c.run("proposal", "install", recoveryPath, "--config", c.getConfigPath(name))
	}
	c.startProcesses(rotated...)
	c.waitForEpoch(2, append(rotated, firstReplica)...)

	c.waitForAlarm("yard-verifier", alarmstore.KindConflictingRecovery)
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
	c.run("proposal", "install", recoveryPath, "--config", c.getConfigPath("mill-replica1"))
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

func TestInstallOfAnUnusedRecoveryKeepsTheCurrentKey(t *testing.T) {
	t.Parallel()
	parties := []string{"farm", "mill"}
	c := foundConsortium(t, parties, []string{"log1"})
	c.insertEvent(firstReplica, 1, "farm-verifier")
	unused := c.collectApprovals("farm-verifier", parties, c.listRecoveryArguments("new1")...)
	c.runAsAdmin("mill-replica1", "key", "rotate")
	c.stopNodes(syscall.SIGTERM, "mill-replica1")
	c.requireRefusal("retired key", append([]string{"proposal", "install", "--config", c.getConfigPath("mill-replica1")}, unused...)...)
	c.startNodes("mill-replica1")
}

func TestInstallOfAnUnusedRecoveryKeepsTheCurrentLog(t *testing.T) {
	t.Parallel()
	parties := []string{"farm", "mill"}
	c := foundConsortium(t, parties, []string{"log1"})
	c.insertEvent(firstReplica, 1, "farm-verifier")
	unused := c.collectApprovals("farm-verifier", parties, c.listRecoveryArguments("new1")...)
	c.stopNodes(syscall.SIGTERM, "mill-replica1")
	c.requireRefusal("follows the recovery", append([]string{"proposal", "install", "--config", c.getConfigPath("mill-replica1")}, unused...)...)
	c.startNodes("mill-replica1")
	c.insertEvent("mill-replica1", 2)
}
