package tamper

import (
	"bytes"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/secretfile"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/dev/dishonest"
	"github.com/vinterhall/vinterdb/internal/network/alarmstore"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/role/verifier"
	"github.com/vinterhall/vinterdb/proof"
)

func TestLyingVerifierIsNamed(t *testing.T) {
	const dishonestVerifier = "party3-verifier"
	n := startNetwork(t, cluster.Options{})
	n.startLoad()
	n.WaitForStatus(dishonestVerifier, func(status httpapi.Status) bool { return status.CountersignedHeight > 0 }) // The quorum may lack it.
	n.StopNodes(dishonestVerifier)
	privateKey, err := secretfile.LoadKey(n.GetKeyFile(dishonestVerifier))
	require.NoError(t, err)
	forgedHeight, err := dishonest.ForgeCountersignature(vfs.Default, n.GetNode(dishonestVerifier).DataDirectory, n.Genesis.NetworkID(), privateKey)
	require.NoError(t, err)

	require.NoError(t, n.StartNode(dishonestVerifier))
	for _, alarm := range n.waitForAlarms(n.listPartyNodes(), alarmstore.KindWrongState) {
		require.Equal(t, []string{dishonestVerifier}, listAccusedNames(n.auditFile(alarm.EvidenceFile)))
	}
	height := n.insertPrice("party1-replica1", 1).Height
	n.WaitForStatus("party1-verifier", func(status httpapi.Status) bool { return status.QuorumHeight >= height })

	// The verifier itself notices the contradiction and signs nothing on top of it.
	n.waitForAlarms([]string{dishonestVerifier}, alarmstore.KindCorruptState)
	status := n.WaitForStatus(dishonestVerifier, func(status httpapi.Status) bool { return status.Height >= height })
	require.Equal(t, forgedHeight, status.CountersignedHeight)
}

// editStoredPrices replaces the price in every file under directory that has it.
func editStoredPrices(t *testing.T, directory string) {
	editedCount := 0
	require.NoError(t, filepath.WalkDir(directory, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		content, err := os.ReadFile(path)
		if err != nil || !bytes.Contains(content, []byte("price 4711")) {
			return err
		}
		editedCount++
		return os.WriteFile(path, bytes.ReplaceAll(content, []byte("price 4711"), []byte("price 1000")), 0o600)
	}))
	require.Positive(t, editedCount)
}

func TestEditedDiskIsNamedAndRepaired(t *testing.T) {
	const editedNode = "party2-replica1"
	for directory, kind := range map[string]alarmstore.Kind{"state": alarmstore.KindCorruptState, "ledger": alarmstore.KindCorruptLedger} {
		t.Run(directory, func(t *testing.T) {
			n := startNetwork(t, cluster.Options{})
			receipt := n.insertPrice("party1-replica1", 1)
			n.startLoad()
			n.waitForQuorum(receipt.Height)
			n.StopNodes(editedNode)
			editStoredPrices(t, filepath.Join(n.GetNode(editedNode).DataDirectory, directory))
			require.NoError(t, n.StartNode(editedNode))
			alarm := n.waitForAlarms([]string{editedNode}, kind)[0]
			require.Contains(t, alarm.Subject+alarm.Message, map[string]string{"state": "prices", "ledger": fmt.Sprint("height=", receipt.Height)}[directory])

			db := n.OpenDB(editedNode)
			var note, content []byte
			clustertest.WaitUntil(t, func() error {
				return db.QueryRow(fmt.Sprintf("SELECT note, LEDGER_RECEIPT(%d) FROM prices WHERE id = 1", receipt.Position)).Scan(&note, &content)
			})
			require.Equal(t, "agreed price 4711", string(note))
			rebuilt, err := proof.ParseDocument[proof.Receipt](content)
			require.NoError(t, err)
			require.Equal(t, receipt.TransactionHash, rebuilt.TransactionHash)
			require.Equal(t, verifier.VerdictCountersigned, n.checkReceipt("party1-verifier", rebuilt).Verdict)
		})
	}
}
