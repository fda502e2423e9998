// Package mainjob tests the main job as a user runs it: through the two executables and stock clients.
package mainjob

import (
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
)

// devProcess is a running `vinterdb dev`.
type devProcess struct {
	*cluster.Manifest
	command       *exec.Cmd
	dataDirectory string
}

func startDev(t *testing.T, dataDirectory string, arguments ...string) *devProcess {
	t.Helper()
	dev := &devProcess{dataDirectory: dataDirectory}
	dev.command = clustertest.NewCommand(t, "vinterdb", append([]string{"dev", "--data-dir", dataDirectory}, arguments...)...)
	dev.command.Stderr = t.Output()
	stdout, err := dev.command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, dev.command.Start())
	t.Cleanup(func() { _ = dev.command.Wait() }) // The end of the test's context has killed it.
	var firstWord string
	_, err = fmt.Fscan(stdout, &firstWord)
	require.NoError(t, err)
	require.Equal(t, "Ready:", firstWord)
	dev.Manifest, err = cluster.LoadManifest(dataDirectory)
	require.NoError(t, err)
	t.Cleanup(func() { clustertest.PrintLogsAfterFailure(t, dev.Nodes) })
	return dev
}

func reserveBasePort(t *testing.T) string {
	return fmt.Sprintf("--base-port=%d", clustertest.ReservePorts(t, cluster.DefaultTopology.CountPorts()))
}

// runCommand runs a subcommand that must succeed, and returns its standard output.
func (d *devProcess) runCommand(t *testing.T, arguments ...string) string {
	t.Helper()
	result := clustertest.RunCommand(t, "vinterdb", append(arguments, "--data-dir", d.dataDirectory)...)
	require.Zero(t, result.ExitCode, "%v\n%s%s", arguments, result.Stdout, result.Stderr)
	return result.Stdout
}

func (d *devProcess) getNode(t *testing.T, name string) cluster.Node {
	node, err := d.FindNode(name)
	require.NoError(t, err)
	return node
}

func TestDevOutlivesAKilledNodeAndStopsOnSIGTERM(t *testing.T) {
	t.Parallel()
	dev := startDev(t, filepath.Join(t.TempDir(), "name with spaces"), reserveBasePort(t), "--parties=1", "--replicas=2", "--log-nodes=1")
	info, err := os.Stat(filepath.Join(dev.dataDirectory, cluster.ManifestFileName))
	require.NoError(t, err)
	require.Equal(t, os.FileMode(0o600), info.Mode().Perm())
	require.Len(t, dev.Nodes, 4)
	for _, node := range dev.Nodes {
		for path, expected := range map[string]int{"/healthz": 200, "/readyz": 200, "/metrics": 200, "/v1/status": 401} {
			response, err := http.Get(node.HTTPURL + path)
			require.NoError(t, err)
			response.Body.Close()
			require.Equal(t, expected, response.StatusCode, "%s of %s without a token", path, node.Name)
		}
	}

	killed := dev.getNode(t, "party1-replica2")
	require.NoError(t, syscall.Kill(killed.PID, syscall.SIGKILL))
	clustertest.WaitUntil(t, func() error {
		if syscall.Kill(killed.PID, 0) == nil {
			return errors.New("the killed node has not been reaped")
		}
		return nil
	})
	var status struct{ Nodes []cluster.StatusResult }
	require.NoError(t, json.Unmarshal([]byte(dev.runCommand(t, "status", "--json")), &status))
	require.Len(t, status.Nodes, 4)
	for _, result := range status.Nodes {
		require.Equal(t, result.Name != killed.Name, result.IsReachable, result.Name)
	}

	restarted := clustertest.NewCommand(t, "vinterdb", killed.Command[1:]...)
	require.NoError(t, restarted.Start())
	clustertest.WaitUntil(t, func() error {
		_, err := killed.Get(t.Context(), "/readyz")
		return err
	})
	for _, command := range []*exec.Cmd{restarted, dev.command} {
		require.NoError(t, command.Process.Signal(syscall.SIGTERM))
		require.NoError(t, command.Wait())
	}
	for _, node := range dev.Nodes {
		require.ErrorIs(t, syscall.Kill(node.PID, 0), syscall.ESRCH, node.Name)
	}
	require.Equal(t, 2, clustertest.RunCommand(t, "vinterdb", "status", "--data-dir", dev.dataDirectory).ExitCode)
}

func TestSQLShellFormatsAndErrors(t *testing.T) {
	t.Parallel()
	dev := startDev(t, t.TempDir(), reserveBasePort(t), "--parties=1", "--replicas=1", "--log-nodes=1")
	dev.runCommand(t, "sql", "-e", "CREATE TABLE t (id INT PRIMARY KEY, note TEXT, data BLOB, price DECIMAL(5,2)) -- comment",
		"-e", "INSERT INTO t VALUES (1, 'a;\\tå\x1b', x'00ff', 1.5), (2, NULL, NULL, NULL)")
	const query = "SELECT * FROM t ORDER BY id"
	require.Equal(t, "1\ta;\\tå\x1b\t0x00ff\t1.50\n2\tNULL\tNULL\tNULL\n", dev.runCommand(t, "sql", "-e", query))
	require.JSONEq(t, `[{"id": 1, "note": "a;\tå\u001b", "data": "0x00ff", "price": "1.50"}, {"id": 2, "note": null, "data": null, "price": null}]`,
		dev.runCommand(t, "sql", "--json", "-e", query))
	require.Equal(t, ""+
		"id | note      | data   | price\n"+
		"---+-----------+--------+------\n"+
		"1  | a;\\tå\\x1b | 0x00ff | 1.50\n"+
		"2  | NULL      | NULL   | NULL\n", dev.runCommand(t, "sql", "--format=table", "-e", query))

	result := clustertest.RunCommand(t, "vinterdb", "sql", "--data-dir", dev.dataDirectory, "-e",
		"BEGIN; DELETE FROM t WHERE id = 2;\nINSERT INTO t (id) VALUES (1); COMMIT")
	require.Equal(t, 2, result.ExitCode)
	require.Contains(t, result.Stderr, "line 2: Error 1062")
	require.Equal(t, "2\n", dev.runCommand(t, "sql", "-e", "SELECT COUNT(*) FROM t"))
}
