package membership_test

import (
	"context"
	"flag"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strconv"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/network/apiclient"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/internal/tool/governance"
	"github.com/vinterhall/vinterdb/proof"
)

// firstReplica carries the load and submits the proposals.
const firstReplica = "farm-replica1"

var (
	partyCount     = flag.Int("parties", 3, "founding parties in TestAdmitAndRemoveParty, at least 3")
	commitInterval = flag.Duration("commit-interval", 0, "delay between two commits of the load")
)

// startLoad inserts rows with positive IDs until the returned function is called. That function
// requires that no commit failed, and that each of readers has exactly the acknowledged rows.
func (c *consortium) startLoad() (stopAndCheck func(readers ...string)) {
	db, rowCount := c.openDB(firstReplica), 0
	ctx, cancel := context.WithCancel(c.t.Context())
	var writer errgroup.Group
	var longestCommit time.Duration
	writer.Go(func() error {
		for ; ctx.Err() == nil; rowCount++ {
			start := time.Now()
			if _, err := db.Exec(fmt.Sprintf("INSERT INTO events (id) VALUES (%d)", rowCount+1)); err != nil {
				return err
			}
			longestCommit = max(longestCommit, time.Since(start))
			time.Sleep(*commitInterval)
		}
		return nil
	})
	return func(readers ...string) {
		c.t.Helper()
		cancel()
		require.NoError(c.t, writer.Wait())
		require.Positive(c.t, rowCount)
		c.t.Logf("%d commits, the longest took %s", rowCount, longestCommit)
		var height proof.Height
		require.NoError(c.t, db.QueryRow("SELECT LEDGER_HEIGHT()").Scan(&height))
		c.requireHealthy(height - 1)
		for _, name := range readers {
			var actual int
			require.NoError(c.t, c.openDB(name).QueryRow("SELECT COUNT(*) FROM events WHERE id > 0").Scan(&actual))
			require.Equal(c.t, rowCount, actual, name)
		}
	}
}

func TestAdmitAndRemoveParty(t *testing.T) {
	t.Parallel()
	require.GreaterOrEqual(t, *partyCount, 3, "-parties")
	parties := []string{"farm", "mill"}
	for index := range *partyCount - 3 {
		parties = append(parties, fmt.Sprint("party", index))
	}
	c := foundConsortium(t, append(slices.Clone(parties), "port"), []string{"log1"})
	admissionQuorum, removalQuorum := (2*(*partyCount)+2)/3, (2*(*partyCount+1)+2)/3
	stopLoad := c.startLoad()
	// A joining node copies a snapshot only if it is more than 1,000 batches behind.
	for height := proof.Height(100); height <= 1100; height += 100 {
		c.waitForStatus("mill-verifier", func(status httpapi.Status) bool { return status.QuorumHeight > height })
	}
	descriptor := c.initParty("yard", 1)
	copies := c.collectApprovals(firstReplica, parties[:admissionQuorum], "admit", descriptor)
	c.requireRefusal(fmt.Sprintf("expected at least %d approvals, actual 1", admissionQuorum), "proposal", "submit", copies[0], "--config", c.getConfigPath(firstReplica))
	admissionHeight := c.submitProposal(firstReplica, copies)
	require.Equal(t, admissionHeight, c.submitProposal("mill-verifier", copies))
	c.joinNetwork(descriptor, copies)
	c.requireHealthy(admissionHeight)
	for _, name := range []string{"yard-replica1", "yard-verifier"} {
		require.Contains(t, c.readFile(c.getPath(name, name+".log")), "installed a verified snapshot")
	}
	var firstSignedHeight proof.Height
	clustertest.WaitUntil(t, func() error {
		return c.openDB("yard-replica1").QueryRow("SELECT MIN(first_height) FROM ledger.countersignatures").Scan(&firstSignedHeight)
	})
	require.Equal(t, admissionHeight+1, firstSignedHeight)
	t.Logf("party %d was admitted at height=%d and countersigned from height=%d", *partyCount+1, admissionHeight, firstSignedHeight)

	receipts := []string{c.execute("port-replica1", "INSERT INTO events (id) VALUES (-1)"), c.execute("yard-replica1", "INSERT INTO events (id) VALUES (-2)")}
	removalHeight := c.submitProposal(firstReplica, c.collectApprovals("yard-replica1", append([]string{"yard"}, parties[:removalQuorum-1]...), "remove", "port"))
	c.requireCutOff("port-replica1")
	c.stopNodes(syscall.SIGTERM, "port-replica1", "port-verifier")
	c.requireHealthy(removalHeight)
	stopLoad("mill-replica1", "yard-replica1")
	for _, receipt := range receipts {
		c.runAudit("verify", receipt, "--expect", "committed", "--allow-attested")
	}
	require.Contains(t, c.run("proposal", "history", "--config", c.getConfigPath("log1")), "2. Remove party port")
}

func (c *consortium) requireCutOff(name string) {
	c.t.Helper()
	c.waitForStatus(name, func(status httpapi.Status) bool { return status.Stale })
	_, err := c.openDB(name).Exec("INSERT INTO events (id) VALUES (0)")
	require.ErrorContains(c.t, err, "1290")
}

func TestReplaceLogNodes(t *testing.T) {
	t.Parallel()
	c := foundConsortium(t, []string{"farm"}, []string{"log1", "log2", "log3", "log4", "log5"})
	oldReceipt := c.execute(firstReplica, "INSERT INTO events (id) VALUES (-1)")
	stopLoad := c.startLoad()
	for _, name := range []string{"log1", "log2", "newlog1", "newlog2"} {
		isAlreadyStopped := name == "log2"
		if isAlreadyStopped {
			c.stopNodes(syscall.SIGTERM, name)
		}
		c.replaceLogNode(name, "farm")
		if !isAlreadyStopped {
			c.stopNodes(syscall.SIGKILL, name)
		}
	}
	c.requireRefusedReplacement("log3", "within trust_period_hours")
	stopLoad("farm-replica2")
	c.requireHealthy(0)
	c.runAudit("verify", oldReceipt, "--expect", "committed", "--allow-attested")
	c.runAudit("verify", c.execute(firstReplica, "INSERT INTO events (id) VALUES (-2)"), "--expect", "committed", "--allow-attested")
}

func TestOnlyARecoveryReplacesASingleLogNode(t *testing.T) {
	t.Parallel()
	c := foundConsortium(t, []string{"farm"}, []string{"log1"})
	c.requireRefusal("recover-fork", "proposal", "create", "replace-log", "log1", c.initLogNode("refused"),
		"--config", c.getConfigPath(firstReplica), "--output", filepath.Join(t.TempDir(), "proposal.json"))
	c.insertEvent(firstReplica, 1)
}

// replaceLogNode starts a successor whose name has the prefix "new", while the proposal is being submitted.
func (c *consortium) replaceLogNode(name string, approvers ...string) {
	descriptor := c.initLogNode("new" + name)
	copies := c.collectApprovals(firstReplica, approvers, "replace-log", name, descriptor)
	submission := clustertest.NewCommand(c.t, "vinterdb", append([]string{"proposal", "submit", "--config", c.getConfigPath(firstReplica)}, copies...)...)
	submission.Stderr = c.t.Output()
	require.NoError(c.t, submission.Start())
	c.joinNetwork(descriptor, copies)
	require.NoError(c.t, submission.Wait())
}

func (c *consortium) requireRefusedReplacement(name, expectedReason string) {
	copies := c.collectApprovals(firstReplica, []string{"farm"}, "replace-log", name, c.initLogNode("refused"))
	c.requireRefusal(expectedReason, "proposal", "submit", copies[0], "--config", c.getConfigPath(firstReplica))
}

func (c *consortium) proveRow(verifier string, id int) (proofPath string) {
	c.t.Helper()
	config, proofPath := c.loadConfig(verifier).HTTP, filepath.Join(c.t.TempDir(), "proof.json")
	c.runAudit("prove", "--url", "http://"+config.Listen, "--token", c.readFile(config.TokenFile),
		"--table", "trade.events", fmt.Sprintf("--key=%d", id), "--output", proofPath)
	return proofPath
}

func (c *consortium) runAsAdmin(name string, arguments ...string) {
	c.t.Helper()
	c.run(append(arguments, "--config", c.getConfigPath(name), "--admin-key", c.getPath(name, governance.AdminKeyFileName))...)
}

func TestRotateRevokeAndAddNodes(t *testing.T) {
	t.Parallel()
	const name = "farm-replica2"
	c := foundConsortium(t, []string{"farm", "mill"}, []string{"log1"})
	documents := []string{c.execute(name, "INSERT INTO events (id) VALUES (-1)")}
	stopLoad := c.startLoad()
	c.requireHealthy(20)
	documents = append(documents, c.proveRow("farm-verifier", -1))
	c.requireRefusal("party mill has no node", "key", "rotate", "--config", c.getConfigPath(name), "--admin-key", c.getPath("mill", governance.AdminKeyFileName))
	for _, rotated := range []string{name, "farm-verifier", "farm-verifier"} {
		oldKey := c.loadIdentity(rotated).Self.PublicKey
		c.runAsAdmin(rotated, "key", "rotate")
		require.NotEqual(t, oldKey, c.loadIdentity(rotated).Self.PublicKey)
		c.requireHealthy(c.waitForStatus("log1", func(status httpapi.Status) bool { return status.Ready }).Height)
	}
	documents = append(documents, c.execute(name, "INSERT INTO events (id) VALUES (-2)"), c.proveRow("farm-verifier", -1))

	c.runAsAdmin(firstReplica, "key", "revoke", name)
	c.requireCutOff(name)
	c.stopNodes(syscall.SIGTERM, name)

	config, address := c.loadConfig(name), c.loadIdentity(name).Self.Address
	config.KeyFile, config.DataDirectory = c.getPath(name, "added.key"), c.getPath(name, "added")
	require.NoError(t, nodeconfig.Write(c.getConfigPath("farm-added"), config))
	lines := strings.Fields(c.run("key", "generate", config.KeyFile, "--party", "farm"))
	arguments := []string{"key", "add", "farm-added", "--role", "replica", "--address", address, "--public-key", lines[0]}
	c.requireRefusal("--possession-proof", append(arguments, "--config", c.getConfigPath(firstReplica), "--admin-key", c.getPath("farm", governance.AdminKeyFileName))...)
	c.runAsAdmin(firstReplica, append(arguments, "--possession-proof", lines[1])...)
	clustertest.WaitUntil(t, func() error {
		c.writeFile(config.GetMembershipPath(), c.run("proposal", "history", "--json", "--config", c.getConfigPath(firstReplica)))
		_, err := nodeconfig.LoadIdentity(config)
		return err
	})
	c.startNodes("farm-added")
	stopLoad("farm-added", "mill-replica1")
	for _, document := range documents {
		c.runAudit("verify", document)
	}
}

func TestChangeLimitsAndActivateFormat(t *testing.T) {
	t.Parallel()
	c, approvers := foundConsortium(t, []string{"farm"}, []string{"log1", "log2", "log3"}), []string{"farm"}
	c.execute(firstReplica, "INSERT INTO events VALUES (1, REPEAT('x', 5000))")
	superseded := c.collectApprovals(firstReplica, approvers, "set-limits", "max_tables=10")
	c.requireHealthy(c.submitProposal(firstReplica, c.collectApprovals(firstReplica, approvers, "set-limits", "max_row_bytes=4096")))
	_, err := c.openDB(firstReplica).Exec("INSERT INTO events VALUES (2, REPEAT('x', 5000))")
	require.ErrorContains(t, err, "4096")
	c.requireRefusal("create this proposal again", "proposal", "submit", superseded[0], "--config", c.getConfigPath(firstReplica))

	unsupported := c.collectApprovals(firstReplica, approvers, "activate-format", strconv.Itoa(proof.FormatVersion+1))
	c.requireRefusal("upgrade VinterDB", "proposal", "submit", unsupported[0], "--config", c.getConfigPath(firstReplica))
	c.execute(firstReplica, "INSERT INTO events (id) VALUES (2)")
}

func TestRebuildLogFromPartyLedger(t *testing.T) {
	t.Parallel()
	c := foundConsortium(t, []string{"farm", "mill"}, []string{"log1"})
	oldReceipt := c.execute(firstReplica, "INSERT INTO events (id) VALUES (1)")
	c.stopNodes(syscall.SIGKILL, "log1")

	newNames, action := []string{"newlog1", "newlog2", "newlog3"}, []string{"recover-fork"}
	for _, name := range newNames {
		action = append(action, c.initLogNode(name))
		c.receiveGenesis(action[len(action)-1])
	}
	copies := c.collectApprovals(firstReplica, []string{"farm", "mill"}, action...)
	rebuildArguments := append([]string{"log", "rebuild", "--from", c.loadConfig(firstReplica).DataDirectory}, append(copies, "--config")...)
	c.requireRefusal("must be stopped", append(rebuildArguments, c.getConfigPath(newNames[0]))...)
	c.stopNodes(syscall.SIGTERM, firstReplica)
	for _, name := range newNames {
		c.run(append(rebuildArguments, c.getConfigPath(name))...)
	}
	c.startNodes(newNames...)
	c.installAnchors(copies, "mill-verifier", firstReplica)
	c.startNodes(firstReplica)
	c.waitForEpoch(2, "farm-replica2", "farm-verifier", "mill-replica1", "mill-verifier")
	height := c.waitForStatus(firstReplica, func(httpapi.Status) bool { return true }).Height - 1
	c.requireHealthy(height)
	c.runAudit("verify", oldReceipt, "--expect", "committed", "--allow-attested")
	c.runAudit("verify", c.execute("mill-replica1", "INSERT INTO events (id) SELECT id + 1 FROM events"), "--expect", "committed", "--allow-attested")

	c.stopNodes(syscall.SIGKILL, newNames[0])
	require.NoError(t, os.RemoveAll(c.loadConfig(newNames[0]).DataDirectory))
	c.startNodes(newNames[0])
	c.requireHealthy(height)
}

// The first replica relays the ledger to its siblings, so they learn of its rotation only after a failover.
func TestConsecutiveKeyCommands(t *testing.T) {
	t.Parallel()
	c := foundConsortium(t, []string{"farm", "mill"}, []string{"log1"})
	c.runAsAdmin(firstReplica, "key", "rotate")
	var status httpapi.Status
	require.NoError(t, apiclient.CallOwnNode(t.Context(), c.loadConfig(firstReplica), http.MethodGet, "/v1/status", nil, &status))
	require.True(t, status.Ready, status.Detail)
	c.runAsAdmin("farm-verifier", "key", "rotate")
	c.runAsAdmin(firstReplica, "key", "revoke", "farm-replica2")
	c.runAudit("verify", c.execute(firstReplica, "INSERT INTO events (id) VALUES (-1)"))
}

func TestKeyFileAloneSignsEveryIntervalAfterTwoRotations(t *testing.T) {
	t.Parallel()
	const name = "farm-verifier"
	c := foundConsortium(t, []string{"farm"}, []string{"log1"})
	for range 2 {
		c.runAsAdmin(name, "key", "rotate")
	}
	c.stopNodes(syscall.SIGTERM, name)
	require.NoError(t, os.RemoveAll(c.loadConfig(name).DataDirectory))
	require.NoError(t, os.Remove(c.loadConfig(name).KeyFile+".previous"))
	c.startNodes(name)
	height := c.waitForStatus("log1", func(status httpapi.Status) bool { return status.Ready }).Height
	c.execute(firstReplica, "INSERT INTO events (id) VALUES (-1)")
	c.requireHealthy(height)
	var unsignedCount int
	require.NoError(t, c.openDB(firstReplica).QueryRow("SELECT MAX(last_height) - SUM(last_height - first_height + 1) FROM ledger.countersignatures").Scan(&unsignedCount))
	require.Zero(t, unsignedCount)
}
