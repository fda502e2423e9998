// Package upgrade_test runs the current code on what earlier releases wrote. testdata/generate.sh makes the archives.
package upgrade_test

import (
	"archive/zip"
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/internal/party/backup"
	"github.com/vinterhall/vinterdb/proof"
)

// fixture is an unpacked archive and its network.
type fixture struct {
	*clustertest.Cluster
	t         *testing.T
	directory string
}

// openFixture moves every node from its recorded address to a free port. It starts none.
func openFixture(t *testing.T, archivePath string) *fixture {
	f := &fixture{t: t, directory: t.TempDir()}
	archive, err := zip.OpenReader(archivePath)
	require.NoError(t, err)
	defer archive.Close()
	require.NoError(t, os.CopyFS(f.directory, archive))
	for _, path := range f.listPaths("network/secrets/*") {
		require.NoError(t, os.Chmod(path, 0o600))
	}

	var topology struct {
		Version int `json:"version"`
		cluster.Topology
	}
	require.NoError(t, json.Unmarshal([]byte(f.readFile("network/topology.json")), &topology))
	topology.BasePort = clustertest.ReservePorts(t, topology.CountPorts())
	encoded, err := json.Marshal(topology)
	require.NoError(t, err)
	require.NoError(t, os.WriteFile(f.getPath("network/topology.json"), encoded, 0o600))

	port := topology.BasePort - 1
	allocateAddress := func() string {
		port++
		return fmt.Sprint("127.0.0.1:", port)
	}
	peerAddresses := map[string]string{}
	for _, path := range f.listPaths("network/*.toml") {
		peerAddresses[strings.TrimSuffix(filepath.Base(path), ".toml")] = allocateAddress()
	}
	f.Cluster = clustertest.Open(t, cluster.Options{
		DataDirectory: f.getPath("network"), Topology: topology.Topology,
		EditConfig: func(name string, config *nodeconfig.Config) {
			config.PeerListen, config.PeerAddresses, config.HTTP.Listen = peerAddresses[name], peerAddresses, allocateAddress()
			if config.SQL.Listen != "" {
				config.SQL.Listen = allocateAddress()
			}
		},
	})
	t.Cleanup(func() { clustertest.PrintLogsAfterFailure(t, f.Nodes) })
	return f
}

func (f *fixture) getPath(name string) string { return filepath.Join(f.directory, name) }

func (f *fixture) listPaths(pattern string) []string {
	paths, err := filepath.Glob(f.getPath(pattern))
	require.NoError(f.t, err)
	require.NotEmpty(f.t, paths, "pattern=%s", pattern)
	return paths
}

func (f *fixture) readFile(name string) string {
	content, err := os.ReadFile(f.getPath(name))
	require.NoError(f.t, err)
	return strings.TrimSpace(string(content))
}

func (f *fixture) runCommand(binaryName string, arguments ...string) string {
	f.t.Helper()
	return clustertest.RunSuccessfully(f.t, binaryName, append(arguments, "--genesis", f.GenesisFile)...)
}

func (f *fixture) runSQL(dsn, script string) string {
	f.t.Helper()
	return clustertest.RunSuccessfully(f.t, "vinterdb", "sql", "--dsn", dsn, "-e", script)
}

func (f *fixture) requireRecordedResults(replicaName string) {
	queries := f.readFile("queries.sql")
	if f.Genesis.Version == 1 {
		// Those releases listed only rows, and no schema changes.
		queries = strings.Replace(queries, "LEDGER_CHANGES('offers', 1);", "LEDGER_CHANGES('offers', 1) WHERE id IS NOT NULL;", 1)
	}
	require.Equal(f.t, f.readFile("expected.tsv"), f.runSQL(f.GetNode(replicaName).DSN, queries), "node=%s", replicaName)
}

func (f *fixture) verifyBackup(directory string) (summary backup.Summary) {
	require.NoError(f.t, json.Unmarshal([]byte(f.runCommand("vinterdb", "backup", "verify", "--json", directory)), &summary))
	return summary
}

// commitAndCountersign returns the height of a new commit once every party node has a quorum for it.
func (f *fixture) commitAndCountersign() (height proof.Height) {
	const script = "INSERT INTO offers (product, quantity) VALUES ('oats', 1); SELECT LEDGER_HEIGHT()"
	_, err := fmt.Sscan(f.runSQL(f.GetNode("party1-replica1").DSN, script), &height)
	require.NoError(f.t, err)
	f.waitForQuorum(height)
	return height
}

func (f *fixture) waitForQuorum(height proof.Height) {
	for _, member := range f.Nodes {
		status := f.WaitForStatus(member.Name, func(status httpapi.Status) bool { return member.Role == proof.RoleLog || status.QuorumHeight >= height })
		// A node that cannot read its files raises an alarm before it rebuilds them.
		require.Empty(f.t, status.Alarms, "node=%s", member.Name)
	}
}

// waitForWriteRefusal checks the error of a network below format version 3. A node that is still stale gives another one first.
func (f *fixture) waitForWriteRefusal() {
	clustertest.WaitUntil(f.t, func() error {
		result := clustertest.RunCommand(f.t, "vinterdb", "sql", "--dsn", f.GetNode("party1-replica1").DSN, "-e", "INSERT INTO offers (product, quantity) VALUES ('oats', 1)")
		require.NotZero(f.t, result.ExitCode)
		if !strings.Contains(result.Stderr, "1235") {
			return fmt.Errorf("expected error 1235, actual: %s", result.Stderr)
		}
		return nil
	})
}

// requireAuditAndBackup replays the ledger up to height, proves rows at recordedHeight, and extends a copy of the release's backup.
func (f *fixture) requireAuditAndBackup(recordedHeight, height proof.Height) {
	for name, token := range map[string]string{"party1-verifier": f.readFile("auditor.token"), "party2-verifier": f.GetNode("party2-replica1").Token} {
		urlFlag, tokenFlag := "--url="+f.GetNode(name).HTTPURL, "--token="+token
		f.runCommand("vinterdb-audit", "replay", urlFlag, tokenFlag, "--from-height=1", fmt.Sprint("--to-height=", height))
		f.runCommand("vinterdb-audit", "prove", urlFlag, tokenFlag, "--table=trade.offers", "--index=by_product", "--key=oats",
			fmt.Sprint("--height=", recordedHeight), "--output="+filepath.Join(f.t.TempDir(), "proof.json"))
	}
	backupDirectory := filepath.Join(f.t.TempDir(), "backup")
	require.NoError(f.t, os.CopyFS(backupDirectory, os.DirFS(f.getPath("backup"))))
	f.runCommand("vinterdb", "backup", "--data-dir", f.DataDirectory, backupDirectory)
	require.GreaterOrEqual(f.t, f.verifyBackup(backupDirectory).StateHeight, height)
}

// requireExportFromBackup exports the whole history of the release's backup, and queries its last height.
func (f *fixture) requireExportFromBackup(height proof.Height) {
	const query = "SELECT * FROM offers ORDER BY id"
	history, state := f.t.TempDir(), f.t.TempDir()
	f.runCommand("vinterdb-audit", "export", "--backup", f.getPath("backup"), "--database=trade", "--height=1", fmt.Sprint("--changes-to=", height), "--output", history)
	f.runCommand("vinterdb-audit", "export", "--backup", f.getPath("backup"), "--table=trade.offers", "--output", state)
	expected := f.runCommand("vinterdb", "sql", "--export", state, "-e", query)
	require.NotEmpty(f.t, expected)
	require.Equal(f.t, expected, f.runCommand("vinterdb", "sql", "--export", history, fmt.Sprint("--height=", height), "-e", query))
}

func runOnEachRelease(t *testing.T, test func(*testing.T, *fixture)) {
	t.Parallel()
	archivePaths, err := filepath.Glob("testdata/*.zip")
	require.NoError(t, err)
	require.NotEmpty(t, archivePaths)
	for _, path := range archivePaths {
		t.Run(filepath.Base(path), func(t *testing.T) {
			t.Parallel()
			test(t, openFixture(t, path))
		})
	}
}

// formatCompletenessFlag exempts only a change list of version 1, which cannot prove the table's creation in its range.
func formatCompletenessFlag(path string) string {
	var envelope proof.Envelope
	content, err := os.ReadFile(path)
	isExempt := err == nil && json.Unmarshal(content, &envelope) == nil && envelope.Type == "changes" && envelope.Version == 1
	return fmt.Sprint("--require-complete=", !isExempt)
}

func TestReceiptsAndProofsVerifyOffline(t *testing.T) {
	runOnEachRelease(t, func(t *testing.T, f *fixture) {
		paths := f.listPaths("documents/*")
		require.GreaterOrEqual(t, len(paths), 8)
		for _, path := range paths {
			f.runCommand("vinterdb-audit", "verify", path, formatCompletenessFlag(path))
		}
		// The demonstration has its own network, whose log forks. The oldest archives lack it.
		demoPaths, err := filepath.Glob(f.getPath("demo/*.json"))
		require.NoError(t, err)
		for _, path := range demoPaths {
			if genesisPath := f.getPath("demo/genesis.json"); path != genesisPath {
				clustertest.RunSuccessfully(t, "vinterdb-audit", "verify", path, "--genesis", genesisPath)
			}
		}
	})
}

// One test covers both, because two running copies of a network would share the log nodes' high-water marks.
func TestDataDirectoriesAndBackupKeepTheirContent(t *testing.T) {
	runOnEachRelease(t, func(t *testing.T, f *fixture) {
		recordedHeight := f.verifyBackup(f.getPath("backup")).StateHeight
		require.Positive(t, recordedHeight)
		f.requireExportFromBackup(recordedHeight)
		f.StartAll()
		for _, replica := range f.ListNodes(proof.RoleReplica) {
			f.requireRecordedResults(replica.Name)
		}
		clerk, err := mysql.ParseDSN(f.GetNode("party1-replica1").DSN)
		require.NoError(t, err)
		clerk.User, clerk.Passwd = "clerk", f.readFile("clerk.password")
		require.Equal(t, "2", f.runSQL(clerk.FormatDSN(), "SELECT COUNT(*) FROM products"))

		restored := f.GetNode("party2-replica1")
		require.Empty(t, f.WaitForStatus(restored.Name, func(status httpapi.Status) bool { return status.Ready }).Alarms)
		f.StopNodes(restored.Name)
		require.NoError(t, os.RemoveAll(restored.DataDirectory))
		clustertest.RunSuccessfully(t, "vinterdb", "restore", "--config", restored.ConfigFile, f.getPath("backup"))
		f.StartNodes(restored.Name)
		f.requireRecordedResults(restored.Name)

		height := recordedHeight
		if f.Genesis.Version >= 3 {
			height = f.commitAndCountersign()
		} else {
			f.waitForWriteRefusal()
			f.waitForQuorum(height)
		}
		f.requireAuditAndBackup(recordedHeight, height)
		waitForActivation(t, f.Cluster)
		height = f.commitAndCountersign()
		require.EqualValues(t, proof.FormatVersion, f.WaitForStatus(restored.Name, func(status httpapi.Status) bool { return status.Height >= height }).FormatVersion)
		f.requireAuditAndBackup(recordedHeight, height)
	})
}
