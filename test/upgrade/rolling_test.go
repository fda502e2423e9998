package upgrade_test

import (
	"context"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/client"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/proof"
)

// The releases of the earlier format versions.
const (
	version1Commit = "f674e1a"
	version2Commit = "f416a5f"
	// previousCommit has version 3. It is the only release whose nodes can run beside the current ones.
	previousCommit = "2eb96b3"
)

// releaseBuilds maps a commit to the func() error that builds it. A second build would replace executables that a parallel test is starting.
var releaseBuilds sync.Map

// buildRelease builds a release from the repository's history, and returns the directory of its executables.
func buildRelease(t *testing.T, commit string) string {
	root := clustertest.FindModuleRoot(t)
	clustertest.RequireDependency(t, "the Git history up to "+commit, exec.Command("git", "-C", root, "cat-file", "-e", commit).Run())
	sourceDirectory, outputDirectory := t.TempDir(), filepath.Join(root, "bin", "test", commit)
	archivePath := filepath.Join(sourceDirectory, "source.tar")
	build, _ := releaseBuilds.LoadOrStore(commit, sync.OnceValue(func() error {
		for _, command := range [][]string{
			{"git", "-C", root, "archive", "--output", archivePath, commit},
			{"tar", "-C", sourceDirectory, "-xf", archivePath},
			{"go", "build", "-C", sourceDirectory, "-trimpath", "-tags", "gms_pure_go", "-o", outputDirectory + "/", "./cmd/..."},
		} {
			if output, err := exec.Command(command[0], command[1:]...).CombinedOutput(); err != nil {
				return fmt.Errorf("%v: %w: %s", command, err, output)
			}
		}
		return nil
	}))
	require.NoError(t, build.(func() error)())
	return outputDirectory
}

func runProgram(t *testing.T, name string, arguments ...string) {
	t.Helper()
	output, err := exec.CommandContext(t.Context(), name, arguments...).CombinedOutput()
	require.NoError(t, err, "%s %v: %s", name, arguments, output)
}

// startReleasedNetwork lets an earlier release create the genesis and configuration files, and starts its nodes.
func startReleasedNetwork(t *testing.T, binary string, partyCount, replicaCount int) *clustertest.Cluster {
	topology, directory := cluster.Topology{PartyCount: partyCount, ReplicaCount: replicaCount, LogNodeCount: 3}, t.TempDir()
	topology.BasePort = clustertest.ReservePorts(t, topology.CountPorts())
	dev := exec.CommandContext(t.Context(), binary, "dev", "--data-dir", directory,
		fmt.Sprint("--parties=", partyCount), fmt.Sprint("--replicas=", replicaCount), fmt.Sprint("--base-port=", topology.BasePort))
	require.NoError(t, dev.Start())
	clustertest.WaitUntil(t, func() error {
		_, err := cluster.LoadManifest(directory)
		return err
	})
	require.NoError(t, dev.Process.Signal(syscall.SIGTERM))
	require.NoError(t, dev.Wait())
	network := clustertest.Start(t, cluster.Options{DataDirectory: directory, Topology: topology, Binary: binary})
	t.Cleanup(func() { clustertest.PrintLogsAfterFailure(t, network.Nodes) })
	return network
}

// startRelease starts a node with another executable.
func startRelease(network *clustertest.Cluster, member cluster.Node, binary string) error {
	return network.StartNode(member.Name, append([]string{binary}, member.Command[1:]...)...)
}

// upgradeAllNodes kills every node before it starts any with the current code, and waits until all are ready.
func upgradeAllNodes(t *testing.T, network *clustertest.Cluster) {
	network.KillNodes(cluster.ListNames(network.Nodes)...)
	for _, member := range network.Nodes {
		require.NoError(t, startRelease(network, member, clustertest.BuildBinary(t, "cmd/vinterdb")))
	}
	for _, member := range network.Nodes {
		require.Empty(t, network.WaitForStatus(member.Name, func(status httpapi.Status) bool { return status.Ready }).Alarms)
	}
}

// paymentLoad commits at every party until it is stopped. Each payment adds a row and increments one shared total.
type paymentLoad struct {
	clients    *errgroup.Group
	ctx        context.Context
	isStopping atomic.Bool
	parties    []*partyPayments
}

type partyPayments struct {
	count       atomic.Int64
	lastReceipt atomic.Pointer[client.Receipt]
}

func startPaymentLoad(t *testing.T, network *clustertest.Cluster) *paymentLoad {
	load := &paymentLoad{}
	load.clients, load.ctx = errgroup.WithContext(t.Context())
	for _, party := range network.Genesis.Parties {
		db, err := client.Open(t.Context(), client.Config{DSNs: []string{network.GetNode(party.Name + "-replica1").DSN, network.GetNode(party.Name + "-replica2").DSN}})
		require.NoError(t, err)
		t.Cleanup(func() { db.Close() })
		clustertest.WaitUntil(t, func() error { return db.QueryRow(t.Context(), "SELECT amount FROM totals").Scan(new(int)) })
		payments := &partyPayments{}
		load.parties = append(load.parties, payments)
		load.clients.Go(func() error {
			for ; !load.isStopping.Load(); time.Sleep(2 * time.Millisecond) {
				result, err := db.RunTransaction(load.ctx, func(transaction *client.Transaction) error {
					if _, err := transaction.Exec(load.ctx, "INSERT INTO payments (party) VALUES (?)", party.Name); err != nil {
						return err
					}
					_, err := transaction.Exec(load.ctx, "UPDATE totals SET amount = amount + 1 WHERE id = 1")
					return err
				})
				if err != nil {
					return fmt.Errorf("payment at %s: %w", party.Name, err)
				}
				payments.lastReceipt.Store(result.Receipt)
				payments.count.Add(1)
			}
			return nil
		})
	}
	return load
}

// waitForReceipts returns the files of a new receipt from each party.
func (load *paymentLoad) waitForReceipts(t *testing.T) (paths []string) {
	for _, payments := range load.parties {
		expectedCount := payments.count.Load() + 20
		clustertest.WaitUntil(t, func() error {
			if actualCount := payments.count.Load(); actualCount < expectedCount && load.ctx.Err() == nil {
				return fmt.Errorf("expected %d payments, actual %d", expectedCount, actualCount)
			}
			return nil
		})
		require.NoError(t, context.Cause(load.ctx))
		path := filepath.Join(t.TempDir(), "receipt.json")
		require.NoError(t, os.WriteFile(path, payments.lastReceipt.Load().JSON, 0o600))
		paths = append(paths, path)
	}
	return paths
}

func submitActivation(t *testing.T, network *clustertest.Cluster) clustertest.CommandResult {
	return clustertest.RunCommand(t, "vinterdb", network.ApproveProposal("party1-replica1", "activate-format", fmt.Sprint(proof.FormatVersion))...)
}

func TestOlderReleasesUpgradeAllNodesAtOnce(t *testing.T) {
	t.Parallel()
	for commit, steps := range map[string]struct {
		setupScript   string
		useNewVersion func(*testing.T, *clustertest.Cluster)
	}{version1Commit: {collatedTables, upgradeCollations}, version2Commit: {referringTables, reloadParentTable}} {
		t.Run(commit, func(t *testing.T) {
			network := startReleasedNetwork(t, filepath.Join(buildRelease(t, commit), "vinterdb"), 2, 2)
			clustertest.RunSuccessfully(t, "vinterdb", "sql", "--dsn", network.GetNode("party1-replica1").DSN, "-e", steps.setupScript)
			upgradeAllNodes(t, network)
			waitForActivation(t, network)
			steps.useNewVersion(t, network)
		})
	}
}

func TestRollingUpgradeActivatesTheLatestVersionUnderLoad(t *testing.T) {
	t.Parallel()
	oldDirectory, newBinary := buildRelease(t, previousCommit), clustertest.BuildBinary(t, "cmd/vinterdb")
	oldAudit, newAudit := filepath.Join(oldDirectory, "vinterdb-audit"), clustertest.BuildBinary(t, "cmd/vinterdb-audit")
	network := startReleasedNetwork(t, filepath.Join(oldDirectory, "vinterdb"), 2, 2)
	genesisFlag, verifier := "--genesis="+network.GenesisFile, network.GetNode("party2-verifier")
	verifierFlags := []string{genesisFlag, "--url=" + verifier.HTTPURL, "--token=" + verifier.Token}
	clustertest.RunSuccessfully(t, "vinterdb", "sql", "--dsn", network.GetNode("party1-replica1").DSN, "-e",
		`CREATE TABLE payments (id BIGINT AUTO_INCREMENT PRIMARY KEY, party VARCHAR(9), KEY (party));
		CREATE TABLE totals (id INT PRIMARY KEY, amount INT CHECK (amount >= 0)); INSERT INTO totals VALUES (1, 0)`)
	load := startPaymentLoad(t, network)

	documents := load.waitForReceipts(t)
	addProofs := func(audit string) {
		for _, arguments := range [][]string{{"prove"}, {"changes", "--from-height=1"}} {
			path := filepath.Join(t.TempDir(), "proof.json")
			runProgram(t, audit, append(append(arguments, verifierFlags...), "--table=trade.totals", "--key=1", "--output="+path)...)
			documents = append(documents, path)
		}
	}
	network.WaitForStatus(verifier.Name, func(status httpapi.Status) bool { return status.QuorumHeight > 20 })
	addProofs(oldAudit)

	for _, member := range network.Nodes {
		if member.Name == "party2-replica1" {
			refusal := submitActivation(t, network)
			require.NotZero(t, refusal.ExitCode, "party2 cannot run the latest version yet")
			require.Contains(t, refusal.Stderr, "party2")
		}
		network.StopNodes(member.Name)
		require.NoError(t, startRelease(network, member, newBinary))
		network.WaitForStatus(member.Name, func(status httpapi.Status) bool { return status.Ready })
		documents = append(documents, load.waitForReceipts(t)...)
	}
	for _, path := range documents {
		runProgram(t, oldAudit, genesisFlag, "verify", path)
	}

	waitForActivation(t, network)
	documents = append(documents, load.waitForReceipts(t)...)
	output, err := exec.Command(oldAudit, genesisFlag, "verify", documents[len(documents)-1]).CombinedOutput()
	require.Error(t, err, "a receipt of the latest version needs the new release: %s", output)
	load.isStopping.Store(true)
	require.NoError(t, load.clients.Wait())

	var paymentCount int64
	var height proof.Height
	for _, payments := range load.parties {
		paymentCount, height = paymentCount+payments.count.Load(), max(height, payments.lastReceipt.Load().Height)
	}
	for _, member := range network.Nodes {
		status := network.WaitForStatus(member.Name, func(status httpapi.Status) bool {
			return member.Role == proof.RoleLog || min(status.Height, status.QuorumHeight) >= height
		})
		require.Empty(t, status.Alarms, "node=%s", member.Name)
	}
	digests := map[string]bool{}
	for _, replica := range network.ListNodes(proof.RoleReplica) {
		var rowCount, total int64
		var digest string
		row := network.OpenDB(replica.Name).QueryRow("SELECT (SELECT COUNT(*) FROM payments), amount, LEDGER_DIGEST(?) FROM totals", height)
		require.NoError(t, row.Scan(&rowCount, &total, &digest))
		require.Equal(t, []int64{paymentCount, paymentCount}, []int64{rowCount, total}, "node=%s", replica.Name)
		digests[digest] = true
	}
	require.Len(t, digests, 1)

	readConfidentialValue(t, network)
	addProofs(newAudit)
	for _, path := range documents {
		runProgram(t, newAudit, genesisFlag, "verify", path, formatCompletenessFlag(path))
	}
	runProgram(t, newAudit, append([]string{"replay", "--from-height=1", fmt.Sprint("--to-height=", height)}, verifierFlags...)...)
}

// readConfidentialValue checks that the parties publish their reader keys after the activation, without a restart.
func readConfidentialValue(t *testing.T, network *clustertest.Cluster) {
	network.WaitForStatus("party1-replica1", func(status httpapi.Status) bool { return !status.LacksReaderKey })
	writer, reader := network.OpenDB("party1-replica1"), network.OpenDB("party2-replica2")
	_, err := writer.Exec("CREATE TABLE bids (id INT PRIMARY KEY, buyer VARCHAR(64), price INT) POLICY (SELECT (price) BY ('party1', buyer))")
	require.NoError(t, err)
	clustertest.WaitUntil(t, func() error {
		_, err := writer.Exec("REPLACE INTO bids VALUES (1, 'party2', 4150)")
		return err
	})
	var price int
	clustertest.WaitUntil(t, func() error { return reader.QueryRow("SELECT price FROM bids").Scan(&price) })
	require.Equal(t, 4150, price)
}
