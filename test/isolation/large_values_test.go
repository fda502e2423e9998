package isolation_test

import (
	"crypto/rand"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/proof"
)

func countFileBytes(t *testing.T, directory string) (byteCount int64) {
	require.NoError(t, filepath.Walk(directory, func(_ string, info fs.FileInfo, err error) error {
		if err == nil && info.Mode().IsRegular() {
			byteCount += info.Size()
		}
		return err
	}))
	return byteCount
}

func TestStatusUpdatesDoNotCopyAnAttachment(t *testing.T) {
	const attachmentBytes, updateCount = 1_000_000, 200
	network := clustertest.Start(t, cluster.Options{Topology: clustertest.SmallTopology})
	db, attachment := network.OpenDB("party1-replica1"), make([]byte, attachmentBytes)
	rand.Read(attachment)
	executeStatement := func(statement string, arguments ...any) {
		_, err := db.Exec(statement, arguments...)
		require.NoError(t, err)
	}
	executeStatement("CREATE TABLE documents (id INT PRIMARY KEY, status INT, content MEDIUMBLOB)")
	executeStatement("INSERT INTO documents VALUES (1, 0, ?)", attachment)
	for range updateCount {
		executeStatement("UPDATE documents SET status = status + 1 WHERE id = 1")
	}
	var height proof.Height
	var chargedBytes int
	require.NoError(t, db.QueryRow("SELECT LEDGER_HEIGHT(), SUM(stored_bytes) FROM ledger.usage").Scan(&height, &chargedBytes))
	require.Less(t, chargedBytes, 4*attachmentBytes, "the table ID, the ledger and the state each count about 1 MB")

	restored, verifier := network.GetNode("party2-replica1"), network.GetNode("party2-verifier")
	for _, name := range []string{"party1-verifier", verifier.Name} {
		network.WaitForStatus(name, func(status httpapi.Status) bool { return status.QuorumHeight >= height })
	}
	clustertest.RunSuccessfully(t, "vinterdb-audit", "prove", "--genesis="+network.GenesisFile, "--url="+verifier.HTTPURL, "--token="+verifier.Token,
		"--table=trade.documents", "--key=1", fmt.Sprint("--height=", height-updateCount/2), "--output="+filepath.Join(t.TempDir(), "proof.json"))
	backupDirectory := filepath.Join(t.TempDir(), "backup")
	clustertest.RunSuccessfully(t, "vinterdb", "backup", "--genesis", network.GenesisFile, "--data-dir", network.DataDirectory, backupDirectory)
	t.Logf("backup_bytes=%d", countFileBytes(t, backupDirectory))
	network.StopNodes(restored.Name)
	require.NoError(t, os.RemoveAll(restored.DataDirectory))
	clustertest.RunSuccessfully(t, "vinterdb", "restore", "--config", restored.ConfigFile, backupDirectory)
	network.StartNodes(restored.Name)
	var actual []byte
	require.NoError(t, network.OpenDB(restored.Name).QueryRow("SELECT content FROM documents WHERE status = ?", updateCount).Scan(&actual))
	require.Equal(t, attachment, actual)

	for _, name := range []string{"party1-replica1", restored.Name, verifier.Name} {
		network.StopNodes(name)
		stateBytes := countFileBytes(t, filepath.Join(network.GetNode(name).DataDirectory, "state"))
		t.Logf("node=%s state_bytes=%d", name, stateBytes)
		require.InDelta(t, 1.15*attachmentBytes, stateBytes, 0.15*attachmentBytes, "node=%s", name)
	}
}
