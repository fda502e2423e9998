package replica_test

import (
	"bytes"
	"context"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"sync/atomic"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
)

func runSuccessfully(t *testing.T, arguments ...string) string {
	t.Helper()
	return clustertest.RunSuccessfully(t, "vinterdb", arguments...)
}

func TestBackupRestoresANodeAndDetectsEdits(t *testing.T) {
	network := startOneParty(t)
	db, restored, directory := network.OpenDB(replicaNames[0]), network.GetNode(replicaNames[2]), t.TempDir()
	networkDirectory := filepath.Dir(restored.DataDirectory)
	genesisFlag := "--genesis=" + filepath.Join(networkDirectory, "genesis.json")
	executeStatements(t, db, "CREATE TABLE items (id INT PRIMARY KEY, name TEXT)")
	for id := range 2 {
		executeStatements(t, db, fmt.Sprintf("INSERT INTO items VALUES (%d, 'original-%d')", id, id))
		network.WaitForStatus(replicaNames[0], func(status httpapi.Status) bool { return status.QuorumHeight == status.Height })
		runSuccessfully(t, "backup", genesisFlag, "--data-dir", networkDirectory, directory)
	}
	require.NotContains(t, runSuccessfully(t, "backup", "verify", genesisFlag, directory), "height 0")

	for _, store := range []string{"ledger", "history"} {
		edited, editCount := t.TempDir(), 0
		require.NoError(t, os.CopyFS(edited, os.DirFS(directory)))
		require.NoError(t, filepath.WalkDir(filepath.Join(edited, store), func(path string, _ fs.DirEntry, err error) error {
			if content, _ := os.ReadFile(path); bytes.Contains(content, []byte("original-0")) {
				editCount++
				return os.WriteFile(path, bytes.ReplaceAll(content, []byte("original-0"), []byte("modified-0")), 0o600)
			}
			return err
		}))
		require.Positive(t, editCount, store)
		result := clustertest.RunCommand(t, "vinterdb", "backup", "verify", genesisFlag, edited)
		require.Equal(t, 1, result.ExitCode, "%s: %s", store, result.Stderr)
	}

	manifest, err := os.ReadFile(filepath.Join(directory, "backup.json"))
	require.NoError(t, err)
	require.NoFileExists(t, filepath.Join(directory, "state"))
	newerBackup := t.TempDir()
	manifest = bytes.Replace(manifest, []byte(`"version": 2`), []byte(`"version": 3, "new_member": 1`), 1)
	require.NoError(t, os.WriteFile(filepath.Join(newerBackup, "backup.json"), manifest, 0o600))
	for _, argument := range []string{"verify", "--data-dir=" + networkDirectory} {
		require.Contains(t, clustertest.RunCommand(t, "vinterdb", "backup", argument, genesisFlag, newerBackup).Stderr, "the backup has version=3")
		require.NoDirExists(t, filepath.Join(newerBackup, "ledger"))
	}

	restoreArguments := []string{"restore", "--config", restored.Command[len(restored.Command)-1], directory}
	require.Contains(t, clustertest.RunCommand(t, "vinterdb", restoreArguments...).Stderr, "another process")
	network.KillNodes(restored.Name)
	require.Contains(t, clustertest.RunCommand(t, "vinterdb", restoreArguments...).Stderr, "is not empty")
	require.NoError(t, os.RemoveAll(restored.DataDirectory))
	runSuccessfully(t, restoreArguments...)
	executeStatements(t, db, "INSERT INTO items VALUES (2, 'later')")
	network.StartNodes(restored.Name)
	require.Empty(t, network.WaitForStatus(restored.Name, isReady).Alarms)
	require.Equal(t, "original-0,original-1,later", queryText(t, network.OpenDB(restored.Name), "SELECT GROUP_CONCAT(name ORDER BY id) FROM items"))
}

func TestUserIsManagedOnceForAllNodes(t *testing.T) {
	const name = "o'clerk`"
	network := startOneParty(t)
	adminFlag := "--dsn=" + network.GetNode(replicaNames[0]).DSN
	config, err := mysql.ParseDSN(network.GetNode(replicaNames[1]).DSN)
	require.NoError(t, err)
	config.User, config.Passwd = name, runSuccessfully(t, "user", "create", name, adminFlag)
	runSuccessfully(t, "sql", adminFlag, "-e", "CREATE TABLE items (id INT PRIMARY KEY)")
	runSuccessfully(t, "user", "grant", name, "select,insert", "trade.*", adminFlag)
	runSuccessfully(t, "sql", "--dsn", config.FormatDSN(), "-e", "INSERT INTO items VALUES (1)")
	runSuccessfully(t, "user", "revoke", name, "insert", "trade.*", adminFlag)
	require.Contains(t, clustertest.RunCommand(t, "vinterdb", "sql", "--dsn", config.FormatDSN(), "-e", "INSERT INTO items VALUES (2)").Stderr, "1142")
	require.Contains(t, runSuccessfully(t, "user", "show", name, adminFlag), "GRANT SELECT ON `trade`.*")
	require.Contains(t, runSuccessfully(t, "user", "list", adminFlag), name)
	runSuccessfully(t, "user", "drop", name, adminFlag)
	require.Contains(t, clustertest.RunCommand(t, "vinterdb", "sql", "--dsn", config.FormatDSN(), "-e", "SELECT 1").Stderr, "1045")
}

func TestRollingRestartFailsNoCommitOnOtherNodes(t *testing.T) {
	network := clustertest.Start(t, cluster.Options{Topology: cluster.Topology{PartyCount: 1, ReplicaCount: 3, LogNodeCount: 3}})
	executeStatements(t, network.OpenDB(replicaNames[0]), "CREATE TABLE counter (id INT PRIMARY KEY, n INT)", "INSERT INTO counter VALUES (1, 0)")
	var commitCount atomic.Int64
	for _, restarted := range network.ListOtherNames() {
		var writers errgroup.Group
		ctx, stopWriters := context.WithCancel(t.Context())
		for _, name := range replicaNames {
			db := network.OpenDB(name)
			writers.Go(func() error {
				for name != restarted && ctx.Err() == nil {
					if _, err := db.Exec("UPDATE counter SET n = n + 1 WHERE id = 1"); err != nil {
						return fmt.Errorf("commit on %s: %w", name, err)
					}
					commitCount.Add(1)
				}
				return nil
			})
		}
		network.StopNodes(restarted)
		network.StartNodes(restarted)
		network.WaitForStatus(restarted, isReady)
		stopWriters()
		require.NoError(t, writers.Wait(), "restart of %s", restarted)
	}
	require.Equal(t, fmt.Sprint(commitCount.Load()), queryText(t, network.OpenDB(replicaNames[0]), "SELECT n FROM counter"))
}
