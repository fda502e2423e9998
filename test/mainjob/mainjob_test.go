package mainjob

import (
	"encoding/json"
	"fmt"
	"net"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/examples/trade"
	"github.com/vinterhall/vinterdb/internal/dev/bench"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/proof"
)

// The buyer runs askScript and contractScript. offerScript takes the height of the ask.
const (
	askScript = `
INSERT INTO accounts (id, party, name) VALUES (1, 'party1', 'buyer');
INSERT INTO asks VALUES (4711, 'party1', 1, 7, 40, 45.00, 'open', NOW(), 'birch, kiln dried', NOW() + INTERVAL 1 DAY);
SELECT LEDGER_HEIGHT();`
	offerScript = `
DO WAIT_FOR_HEIGHT(%s, 60);
INSERT INTO accounts (id, party, name) VALUES (2, 'party3', 'seller');
INSERT INTO offers VALUES (1, 'party3', 4711, 2, 41.50, NOW(), '', 'party1');`
	contractScript = `
BEGIN;
UPDATE asks SET status = 'contracted' WHERE id = 4711;
INSERT INTO contracts VALUES (1, 4711, 1, 1, 2, 40, 1660.00, 'proposed', NOW(), '', 'party1', 'party3');
COMMIT;
SELECT LAST_RECEIPT();`
)

// runScript uses the stock mariadb client, or `vinterdb sql` where that is not installed.
func (d *devProcess) runScript(t *testing.T, nodeName, script string) string {
	t.Helper()
	if _, err := exec.LookPath("mariadb"); err != nil {
		t.Log("mariadb is not installed; using vinterdb sql")
		return d.runCommand(t, "sql", "--node", nodeName, "-e", script)
	}
	dsn, err := mysql.ParseDSN(d.getNode(t, nodeName).DSN)
	require.NoError(t, err)
	host, port, err := net.SplitHostPort(dsn.Addr)
	require.NoError(t, err)
	command := exec.CommandContext(t.Context(), "mariadb", "--no-defaults", "-BN", "-h"+host, "-P"+port, "-u"+dsn.User, "-p"+dsn.Passwd, dsn.DBName)
	command.Stdin, command.Stderr = strings.NewReader(script), t.Output()
	output, err := command.Output()
	require.NoError(t, err)
	return string(output)
}

func (d *devProcess) verifyOffline(t *testing.T, receipt string) clustertest.CommandResult {
	path := filepath.Join(t.TempDir(), "receipt.json")
	require.NoError(t, os.WriteFile(path, []byte(receipt), 0o600))
	return clustertest.RunCommand(t, "vinterdb-audit", "--genesis", d.GenesisFile, "verify", path, "--expect", "committed", "--allow-attested")
}

func TestTradeIsSharedCountersignedDurableAndProvable(t *testing.T) {
	t.Parallel()
	dev := startDev(t, t.TempDir(), reserveBasePort(t))
	require.Len(t, dev.Nodes, 15)

	askHeight := strings.TrimSpace(dev.runScript(t, "party1-replica1", trade.Schema+askScript))
	dev.runScript(t, "party3-replica1", fmt.Sprintf(offerScript, askHeight))
	receipt := strings.TrimSpace(dev.runScript(t, "party1-replica1", contractScript))
	var claims struct {
		Height   proof.Height
		Position proof.Position
	}
	require.NoError(t, json.Unmarshal([]byte(receipt), &claims))
	readScript := fmt.Sprintf(`SELECT WAIT_FOR_HEIGHT(%d, 60);
		SELECT a.status, o.unit_price, c.amount FROM contracts c JOIN asks a ON a.id = c.ask_id JOIN offers o ON o.id = c.offer_id;
		SELECT party, outcome FROM ledger.transactions WHERE position = %d`, claims.Height, claims.Position)
	const expectedRows = "1\ncontracted\t41.50\t1660.00\nparty1\tcommitted\n"
	require.Equal(t, expectedRows, dev.runScript(t, "party3-replica3", readScript))
	require.Equal(t, "1\nproposed\t0\n", dev.runScript(t, "party2-replica3",
		fmt.Sprintf("SELECT WAIT_FOR_HEIGHT(%d, 60); SELECT status, IS_READABLE(amount) FROM contracts", claims.Height)))
	for _, verifier := range dev.ListNodes(proof.RoleVerifier) {
		clustertest.WaitUntil(t, func() error {
			return verifier.CheckStatus(t.Context(), func(status httpapi.Status) bool { return status.CountersignedHeight >= claims.Height })
		})
	}

	var report bench.Report
	output := dev.runCommand(t, "bench", "--workload=hot-prices", "--rate=100,300", "--duration=1s", "--warmup=0s", "--accounts=2", "--json")
	require.NoError(t, json.Unmarshal([]byte(output), &report))
	require.Len(t, report.Steps, 2)
	require.Len(t, report.Series, 2)
	benchmark := runBenchmark(t, dev.Manifest, newBenchOptions())

	for _, member := range dev.Nodes {
		require.NoError(t, syscall.Kill(member.PID, syscall.SIGKILL))
	}
	require.NoError(t, dev.command.Process.Kill())
	require.Error(t, dev.command.Wait())
	dev = startDev(t, dev.dataDirectory)
	require.NoError(t, benchmark.RunChecks(t.Context()).Err())
	require.Equal(t, expectedRows, dev.runScript(t, "party3-replica2", readScript))
	dev.runScript(t, "party3-replica2", "UPDATE contracts SET status = 'signed' WHERE id = 1")
	require.NoError(t, dev.command.Process.Signal(syscall.SIGINT))
	require.NoError(t, dev.command.Wait())

	result := dev.verifyOffline(t, receipt)
	require.Zero(t, result.ExitCode, result.Stderr)
	require.Equal(t, 1, dev.verifyOffline(t, strings.Replace(receipt, `"position":`, `"position":1`, 1)).ExitCode)
	trust, err := dev.LoadTrust()
	require.NoError(t, err)
	for index := range len(receipt) {
		edited := []byte(receipt)
		edited[index] = '1'
		if receipt[index] == '1' { // Digits keep numbers and hashes well formed.
			edited[index] = '2'
		}
		_, err := trust.VerifyReceipt(edited)
		require.Error(t, err, "edit at byte %d of %s", index, receipt)
	}
}
