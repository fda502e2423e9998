// Package demo_test runs `vinterdb demo` and verifies its documents in a separate process.
package demo_test

import (
	"os"
	"path/filepath"
	"strconv"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/cli"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
)

func TestDemoSettlesDisputeAndProvesFork(t *testing.T) {
	const portCount = 60
	clustertest.BuildBinary(t, "cmd/vinterdb-demo")
	basePort, outputDirectory, temporaryDirectory := clustertest.ReservePorts(t, portCount), t.TempDir(), t.TempDir()
	arguments := []string{"demo", "--base-port", strconv.Itoa(basePort), "--output", outputDirectory}
	command := clustertest.NewCommand(t, "vinterdb", arguments...)
	command.Env = append(command.Environ(), "TMPDIR="+temporaryDirectory)
	output, err := command.CombinedOutput()
	t.Log(string(output))
	require.NoError(t, err)
	for _, expected := range []string{
		"birch cost 41.50", "party2 set it to 48.00", "exactly 2 offers", "41.50 from party2", "43.00 from party3",
		"39.00      refused by the table's rules", "5,000,000           refused by the table's rules", "have had 0 changes", "refused: it is confidential",
		"Rejected: ", "all 6 nodes", "Refused: Error 1290", "writes have resumed", "refused: they are erased", "Proven: party2 requested the erasure",
	} {
		require.Contains(t, string(output), expected)
	}

	remainingFiles, err := os.ReadDir(temporaryDirectory)
	require.NoError(t, err)
	require.Empty(t, remainingFiles)
	require.NoError(t, cluster.CheckPortsFree(basePort, portCount))

	for fileName, expected := range map[string]string{
		"receipt.json": "committed", "price.json": "41.50", "price-changes.json": "48.00",
		"offers.json": "exactly 2 rows", "offer-changes.json": "no change", "delivery.json": "ERASURE: ", "evidence.json": "authentic evidence of misbehavior",
	} {
		result := clustertest.RunCommand(t, "vinterdb-audit",
			"--genesis", filepath.Join(outputDirectory, "genesis.json"), "verify", filepath.Join(outputDirectory, fileName))
		require.Equal(t, cli.ExitSuccess, result.ExitCode, result.Stderr)
		require.Contains(t, result.Stdout, expected)
	}

	repeated := clustertest.RunCommand(t, "vinterdb", arguments...)
	require.Equal(t, cli.ExitError, repeated.ExitCode)
	require.Contains(t, repeated.Stderr, "is not empty")
}
