package backup_test

import (
	"bytes"
	"context"
	"encoding/json"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/durable"
	"github.com/vinterhall/vinterdb/internal/base/secretfile"
	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/network/apiclient"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/network/node"
	"github.com/vinterhall/vinterdb/internal/party/backup"
	"github.com/vinterhall/vinterdb/internal/party/partynode"
	"github.com/vinterhall/vinterdb/internal/role/replica/replicatest"
	"github.com/vinterhall/vinterdb/internal/role/verifier"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/internal/storage/state/statetest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

// fixture has a running party, and in directory a backup of a table with one row.
type fixture struct {
	backup.Copier
	t         *testing.T
	network   *replicatest.Network
	source    *replicatest.Replica
	client    *apiclient.Client
	directory string
	summary   backup.Summary
}

func newFixture(t *testing.T) *fixture {
	network := replicatest.NewNetwork(t, 1, 1)
	network.StartNode("party1-verifier", proof.RoleVerifier, vfs.NewMem(), verifier.Run)
	f := &fixture{
		Copier: backup.Copier{Genesis: network.Genesis, ReportProgress: func(string, ...any) {}},
		t:      t, network: network, source: network.StartReplica("party1-replica1", vfs.NewMem()), directory: t.TempDir(),
	}
	token, err := secretfile.LoadSecret(f.source.Config.HTTP.TokenFile)
	require.NoError(t, err)
	f.client, err = apiclient.New(apiclient.Options{URL: "http://" + f.source.Config.HTTP.Listen, Token: token})
	require.NoError(t, err)
	f.source.ExecuteStatements("CREATE TABLE items (id BIGINT AUTO_INCREMENT PRIMARY KEY, note VARCHAR(20))")
	f.insertCountersignedRow()
	f.summary, err = f.CreateBackup(t.Context(), f.client, f.directory)
	require.NoError(t, err)
	return f
}

func (f *fixture) insertCountersignedRow() {
	_, encoded, err := f.source.Conn.Commit("INSERT INTO items (note) VALUES ('cost=100')")
	require.NoError(f.t, err)
	receipt, err := f.network.Log.Membership().NewTrust().VerifyReceipt(encoded)
	require.NoError(f.t, err)
	f.network.WaitForStatus(f.source.Node, func(status httpapi.Status) bool { return status.QuorumHeight >= receipt.Height })
}

// countRestoredRows restores the backup for a replica node.
func (f *fixture) countRestoredRows() int {
	dataDirectory := f.t.TempDir()
	_, err := f.RestoreBackup(f.t.Context(), f.directory, dataDirectory, proof.RoleReplica)
	require.NoError(f.t, err)
	snapshot := statetest.OpenWithOptions(f.t, state.Options{Directory: filepath.Join(dataDirectory, partynode.StateDirectoryName)}).Snapshot()
	return int(snapshot.RowCount(snapshot.Catalog().FindSchema("trade", "items").ID))
}

func TestInterruptedExtensionKeepsTheBackupValidAndResumes(t *testing.T) {
	f := newFixture(t)
	f.insertCountersignedRow()
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	interrupted := backup.Copier{Genesis: f.Genesis, ReportProgress: func(format string, arguments ...any) {
		if strings.HasPrefix(fmt.Sprintf(format, arguments...), "state:") {
			cancel()
		}
	}}
	_, err := interrupted.CreateBackup(ctx, f.client, f.directory)
	require.ErrorIs(t, err, context.Canceled)
	require.Equal(t, 1, f.countRestoredRows())

	extended, err := f.CreateBackup(t.Context(), f.client, f.directory)
	require.NoError(t, err)
	require.Greater(t, extended.StateHeight, f.summary.StateHeight)
	require.Equal(t, 2, f.countRestoredRows())
	verified, err := f.VerifyBackup(t.Context(), f.directory)
	require.NoError(t, err)
	require.Equal(t, extended, verified)
}

func TestClosedConnectionIsNotReportedAsCorruption(t *testing.T) {
	f := newFixture(t)
	for _, streamName := range []string{"ledger", "state"} {
		proxy := httptest.NewServer(http.HandlerFunc(func(response http.ResponseWriter, request *http.Request) {
			stream, err := f.client.OpenStream(request.Context(), http.MethodGet, request.URL.Path, nil)
			if !assert.NoError(t, err) {
				return
			}
			defer stream.Close()
			content, err := io.ReadAll(stream)
			assert.NoError(t, err)
			response.Header().Set("Content-Length", fmt.Sprint(len(content)))
			if strings.Contains(request.URL.Path, streamName) {
				content = content[:len(content)-1]
			}
			_, _ = response.Write(content)
		}))
		defer proxy.Close()
		client, err := apiclient.New(apiclient.Options{URL: proxy.URL, Token: "unused"})
		require.NoError(t, err)
		_, err = f.CreateBackup(t.Context(), client, t.TempDir())
		require.NotErrorIs(t, err, durable.ErrCorrupt, streamName)
		require.ErrorContains(t, err, "closed the connection", streamName)
	}
}

func TestRestoreDependsOnTheRoleAndOverwritesNothing(t *testing.T) {
	f, dataDirectory := newFixture(t), t.TempDir()
	_, err := f.RestoreBackup(t.Context(), f.directory, dataDirectory, proof.RoleLog)
	require.ErrorContains(t, err, "a log node is not restored")
	summary, err := f.RestoreBackup(t.Context(), f.directory, dataDirectory, proof.RoleVerifier)
	require.NoError(t, err)
	require.Equal(t, f.summary.LedgerHeight, summary.LedgerHeight)
	require.Zero(t, summary.StateHeight)
	_, err = f.RestoreBackup(t.Context(), f.directory, dataDirectory, proof.RoleReplica)
	require.ErrorContains(t, err, "it holds ledger, payloads, state")
}

func TestRestoreKeepsBackupInsideTheDataDirectory(t *testing.T) {
	f, dataDirectory := newFixture(t), t.TempDir()
	directory := filepath.Join(dataDirectory, "restore")
	require.NoError(t, os.CopyFS(directory, os.DirFS(f.directory)))
	_, restoreErr := f.RestoreBackup(t.Context(), directory, dataDirectory, proof.RoleReplica)
	_, err := f.VerifyBackup(t.Context(), directory)
	require.NoError(t, err)
	require.ErrorContains(t, restoreErr, "it holds restore")
}

func TestKilledRestoreLeavesUsableDataDirectory(t *testing.T) {
	f, dataDirectory, killedDirectory := newFixture(t), t.TempDir(), t.TempDir()
	copier := backup.Copier{Genesis: f.Genesis, ReportProgress: func(string, ...any) {
		names, err := vfs.Default.List(dataDirectory)
		require.NoError(t, err)
		for _, name := range names {
			if info, err := os.Stat(filepath.Join(dataDirectory, name)); err == nil && info.IsDir() {
				require.NoError(t, os.MkdirAll(filepath.Join(killedDirectory, name, partynode.LedgerDirectoryName), 0o700))
			}
		}
	}}
	_, err := copier.RestoreBackup(t.Context(), f.directory, dataDirectory, proof.RoleReplica)
	require.NoError(t, err)
	leftovers, err := vfs.Default.List(killedDirectory)
	require.NoError(t, err)
	require.Len(t, leftovers, 1)

	t.Run("a node deletes the partial copy", func(t *testing.T) {
		disk, path := vfs.NewMem(), f.source.GetDataPath(leftovers[0])
		require.NoError(t, disk.MkdirAll(path, 0o700))
		f.source.Stop()
		f.network.StartReplica("party1-replica1", disk).ExecuteStatements("SELECT * FROM items")
		_, err := disk.Stat(path)
		require.ErrorIs(t, err, os.ErrNotExist)
	})
	t.Run("the restore can be repeated", func(t *testing.T) {
		require.NoError(t, node.MarkNewDirectory(vfs.Default, killedDirectory))
		_, err := f.RestoreBackup(t.Context(), f.directory, killedDirectory, proof.RoleReplica)
		require.NoError(t, err)
	})
}

func TestRestoreKilledBetweenRenamesCanBeRepeated(t *testing.T) {
	f, dataDirectory := newFixture(t), t.TempDir()
	restoreBackup := func() error {
		_, err := f.RestoreBackup(t.Context(), f.directory, dataDirectory, proof.RoleReplica)
		return err
	}
	require.NoError(t, restoreBackup())
	stagingDirectory := filepath.Join(dataDirectory, partynode.RestoreDirectoryName)
	stagedLedger := filepath.Join(stagingDirectory, partynode.LedgerDirectoryName)
	require.NoError(t, os.MkdirAll(stagedLedger, 0o700))
	require.NoError(t, os.Rename(filepath.Join(dataDirectory, partynode.StateDirectoryName), filepath.Join(stagingDirectory, partynode.StateDirectoryName)))
	require.ErrorContains(t, restoreBackup(), "it holds ledger", "a ledger beside a staged ledger is not the restore's own")

	require.NoError(t, os.Remove(stagedLedger))
	require.NoError(t, restoreBackup())
	require.NoDirExists(t, stagingDirectory)
	require.ErrorContains(t, restoreBackup(), "it holds ledger, payloads, state")
}

func TestEditedRowWithValidChecksumIsNotRestored(t *testing.T) {
	f, dataDirectory := newFixture(t), t.TempDir()
	path := filepath.Join(f.directory, "history", "logs", fmt.Sprintf("table-%d.records", catalog.FirstUserTableID))
	statetest.EditFile(t, vfs.Default, path, statetest.ReplaceInRecords("cost=100", "cost=999"))
	_, err := f.RestoreBackup(t.Context(), f.directory, dataDirectory, proof.RoleReplica)
	require.ErrorIs(t, err, state.ErrUnauthentic)
	require.NoDirExists(t, filepath.Join(dataDirectory, partynode.LedgerDirectoryName))
	require.NoDirExists(t, filepath.Join(dataDirectory, partynode.StateDirectoryName))
}

func TestForeignOrEditedManifestIsRefused(t *testing.T) {
	f := newFixture(t)
	_, err := backup.Copier{Genesis: prooftest.NewGenesis(1, 1, 1)}.VerifyBackup(t.Context(), f.directory)
	require.ErrorContains(t, err, "network")

	path := filepath.Join(f.directory, "backup.json")
	original, err := os.ReadFile(path)
	require.NoError(t, err)
	for name, test := range map[string]struct {
		edit     func(*backup.Manifest)
		expected error
	}{
		"newer version":   {func(manifest *backup.Manifest) { manifest.Version++ }, proof.ErrUnsupportedVersion},
		"checkpoint root": {func(manifest *backup.Manifest) { manifest.Checkpoint.Root[0] ^= 1 }, proof.ErrInvalid},
		"result root":     {func(manifest *backup.Manifest) { manifest.Statement.ResultRoot[0] ^= 1 }, proof.ErrInvalid},
	} {
		var manifest backup.Manifest
		require.NoError(t, json.Unmarshal(original, &manifest))
		test.edit(&manifest)
		edited, err := json.Marshal(manifest)
		require.NoError(t, err)
		require.NoError(t, os.WriteFile(path, edited, 0o600))
		_, err = f.VerifyBackup(t.Context(), f.directory)
		require.ErrorIs(t, err, test.expected, name)
	}
}

func TestDamagedBackupIsNotExtended(t *testing.T) {
	for _, pattern := range []string{fmt.Sprintf("history/logs/table-%d.records", catalog.FirstUserTableID), "ledger/*0*"} {
		t.Run(pattern, func(t *testing.T) {
			f := newFixture(t)
			paths, err := filepath.Glob(filepath.Join(f.directory, pattern))
			require.NoError(t, err)
			f.source.ExecuteStatements("CREATE TABLE others (id INT PRIMARY KEY)")
			_, err = f.CreateBackup(t.Context(), f.client, f.directory)
			require.NoError(t, err)
			statetest.EditFile(t, vfs.Default, paths[0], func(content []byte) []byte { return bytes.Replace(content, []byte("cost=100"), []byte("cost=999"), 1) })
			_, err = f.CreateBackup(t.Context(), f.client, f.directory)
			require.ErrorIs(t, err, durable.ErrCorrupt)
		})
	}
}

// startMockNode returns the client of a node that answers every request with handler.
func startMockNode(t *testing.T, handler http.HandlerFunc) *apiclient.Client {
	server := httptest.NewServer(handler)
	t.Cleanup(server.Close)
	client, err := apiclient.New(apiclient.Options{URL: server.URL})
	require.NoError(t, err)
	return client
}

func TestExtensionFromALaggingNodeKeepsTheBackup(t *testing.T) {
	f := newFixture(t)
	var lagging backup.Manifest
	require.NoError(t, f.client.CallJSON(t.Context(), http.MethodGet, "/v1/backup", nil, &lagging))
	lagging.Statement = nil
	f.insertCountersignedRow()
	expected, err := f.CreateBackup(t.Context(), f.client, f.directory)
	require.NoError(t, err)
	client := startMockNode(t, func(response http.ResponseWriter, _ *http.Request) {
		httpapi.WriteJSON(response, http.StatusOK, lagging)
	})
	reported, err := f.CreateBackup(t.Context(), client, f.directory)
	require.NoError(t, err)
	verified, err := f.VerifyBackup(t.Context(), f.directory)
	require.NoError(t, err)
	require.Equal(t, []backup.Summary{expected, expected}, []backup.Summary{reported, verified})
}

func TestBackupFailsIfItsNodeStalls(t *testing.T) {
	client := startMockNode(t, func(response http.ResponseWriter, request *http.Request) {
		response.(http.Flusher).Flush()
		<-request.Context().Done()
	})
	client.StallTimeout = 50 * time.Millisecond
	_, err := backup.Copier{}.CreateBackup(t.Context(), client, t.TempDir())
	require.ErrorIs(t, err, apiclient.ErrStalled)
}

func TestRestoreRefusesADirectoryWithDerivedData(t *testing.T) {
	f, dataDirectory := newFixture(t), t.TempDir()
	require.NoError(t, os.Mkdir(filepath.Join(dataDirectory, "transaction-hashes"), 0o700))
	_, err := f.RestoreBackup(t.Context(), f.directory, dataDirectory, proof.RoleReplica)
	require.ErrorContains(t, err, "transaction-hashes")
}

func TestRestoreDoesNotWriteToTheBackup(t *testing.T) {
	f := newFixture(t)
	listModificationTimes := func() map[string]time.Time {
		times := map[string]time.Time{}
		require.NoError(t, filepath.Walk(f.directory, func(path string, info fs.FileInfo, err error) error {
			if err == nil {
				times[path] = info.ModTime()
			}
			return err
		}))
		return times
	}
	expected := listModificationTimes()
	require.Equal(t, 1, f.countRestoredRows())
	require.Equal(t, expected, listModificationTimes())
}

func TestMissingPartOfABackupIsReportedAsCorruption(t *testing.T) {
	f := newFixture(t)
	for _, path := range []string{"backup.json", "history", "history/runs", "ledger", "ledger/index"} {
		directory := t.TempDir()
		require.NoError(t, os.CopyFS(directory, os.DirFS(f.directory)))
		require.NoError(t, os.RemoveAll(filepath.Join(directory, path)))
		_, err := f.VerifyBackup(t.Context(), directory)
		assert.ErrorIs(t, err, durable.ErrCorrupt, path)
	}
	_, err := f.VerifyBackup(t.Context(), t.TempDir())
	require.ErrorIs(t, err, fs.ErrNotExist)
	require.NotErrorIs(t, err, durable.ErrCorrupt)
}

func TestVerifyRefusesABackupThatCannotBeExtended(t *testing.T) {
	f := newFixture(t)
	const rowCount = 70 // A state stores no tree node for fewer than 32 records.
	for range rowCount - 2 {
		f.source.ExecuteStatements("INSERT INTO items (note) VALUES ('')")
	}
	f.insertCountersignedRow()
	expected, err := f.CreateBackup(t.Context(), f.client, f.directory)
	require.NoError(t, err)
	actual, err := f.VerifyBackup(t.Context(), f.directory)
	require.NoError(t, err)
	require.Equal(t, expected, actual)

	intact := os.DirFS(f.directory)
	tableTree, resultTree := fmt.Sprintf("history/logs/table-%d.tree", catalog.FirstUserTableID), "history/logs/results.tree"
	for _, damage := range []struct {
		path      string
		isMissing bool
	}{{tableTree, true}, {tableTree, false}, {resultTree, true}, {resultTree, false}} {
		f.directory = t.TempDir()
		require.NoError(t, os.CopyFS(f.directory, intact))
		if path := filepath.Join(f.directory, damage.path); damage.isMissing {
			require.NoError(t, os.Remove(path))
		} else {
			statetest.EditFile(t, vfs.Default, path, statetest.FlipMiddleBit)
		}
		_, err = f.VerifyBackup(t.Context(), f.directory)
		assert.ErrorIs(t, err, durable.ErrCorrupt, damage)
		assert.ErrorContains(t, err, "can be restored", damage)
		_, err = f.CreateBackup(t.Context(), f.client, f.directory)
		assert.ErrorIs(t, err, durable.ErrCorrupt, damage)
		assert.Equal(t, rowCount, f.countRestoredRows(), damage)
	}
}

func TestRefusedStreamNamesTheCause(t *testing.T) {
	f := newFixture(t)
	for _, streamName := range []string{"ledger", "state"} {
		_, err := f.client.OpenStream(t.Context(), http.MethodGet, "/v1/backup/"+streamName+"/9000-9000", nil)
		require.ErrorAs(t, err, new(*apiclient.StatusError))
		require.ErrorContains(t, err, "9000")
	}
}

func TestVerifyRefusesADamagedIndexFile(t *testing.T) {
	f := newFixture(t)
	f.source.ExecuteStatements("INSERT INTO items (note) VALUES ('')" + strings.Repeat(", ('')", 5_000))
	f.insertCountersignedRow()
	_, err := f.CreateBackup(t.Context(), f.client, f.directory)
	require.NoError(t, err)
	paths, err := filepath.Glob(filepath.Join(f.directory, "history/runs/*.run"))
	require.NoError(t, err)
	var largestPath string
	var intact []byte
	for _, path := range paths {
		content, err := os.ReadFile(path)
		require.NoError(t, err)
		if len(content) > len(intact) {
			largestPath, intact = path, content
		}
	}
	for _, percent := range []int{20, 95} { // The offsets of two different runs.
		damaged := bytes.Clone(intact)
		damaged[len(damaged)*percent/100] ^= 1
		require.NoError(t, os.WriteFile(largestPath, damaged, 0o600))
		_, err = f.VerifyBackup(t.Context(), f.directory)
		assert.ErrorIs(t, err, durable.ErrCorrupt, percent)
		assert.ErrorContains(t, err, "can be restored", percent)
	}
	_, err = f.CreateBackup(t.Context(), f.client, f.directory)
	require.ErrorIs(t, err, durable.ErrCorrupt)
}
