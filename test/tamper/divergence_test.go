package tamper

import (
	"bytes"
	"fmt"
	"os"
	"path/filepath"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/network/alarmstore"
	"github.com/vinterhall/vinterdb/internal/storage/state/statetest"
)

// The edit corrects the checksum, and another party's update then copies the edited text into a new version.
func TestReplicaThatReplaysAnEditedRowIsRebuilt(t *testing.T) {
	const editedNode, ownVerifier = "party2-replica1", "party2-verifier"
	for name, isVerifierStopped := range map[string]bool{"with its verifier": false, "while its verifier is down": true} {
		t.Run(name, func(t *testing.T) {
			n := startNetwork(t, cluster.Options{})
			n.commitStatement("party1-replica1", "CREATE TABLE stock (id BIGINT PRIMARY KEY, note VARCHAR(64), quantity BIGINT)")
			// In a complete group of 32 versions the scrub locates the edit, and asks for patches that cannot match.
			insert := "INSERT INTO stock VALUES (0, 'cost=100', 5)"
			for id := range 40 {
				insert += fmt.Sprintf(", (%d, '', 0)", id+1)
			}
			n.waitForQuorum(n.commitStatement("party1-replica1", insert).Height)
			n.StopNodes(editedNode)
			if isVerifierStopped {
				n.StopNodes(ownVerifier)
			}
			stateDirectory := filepath.Join(n.GetNode(editedNode).DataDirectory, "state")
			paths, err := filepath.Glob(filepath.Join(stateDirectory, "logs", "table-*.records"))
			require.NoError(t, err)
			for _, path := range paths {
				if content, err := os.ReadFile(path); err == nil && bytes.Contains(content, []byte("cost=100")) {
					statetest.EditFile(t, vfs.Default, path, statetest.ReplaceInRecords("cost=100", "cost=999"))
				}
			}
			height := n.commitStatement("party1-replica1", "UPDATE stock SET quantity = quantity - 1 WHERE id = 0").Height
			require.NoError(t, n.StartNode(editedNode))

			db := n.OpenDB(editedNode)
			if isVerifierStopped {
				n.waitForAlarms([]string{editedNode}, alarmstore.KindWrongState)
				clustertest.WaitUntil(t, db.Ping)
				n.requireWritesRefused(editedNode)
				require.NoDirExists(t, stateDirectory+".damaged")
				n.StartNodes(ownVerifier)
			}
			n.waitForAlarms([]string{editedNode}, alarmstore.KindCorruptState)
			query := fmt.Sprintf("SELECT CONCAT_WS(' ', note, quantity, LEDGER_IS_STALE(), LEDGER_DIGEST(%d)) FROM stock", height)
			expected := n.queryString("party1-replica1", query)
			require.Contains(t, expected, "cost=100 4 0 ")
			clustertest.WaitUntil(t, func() error {
				var actual string
				err := db.QueryRow(query).Scan(&actual)
				if _, statErr := os.Stat(stateDirectory + ".damaged"); err == nil && (actual != expected || statErr == nil) {
					return fmt.Errorf("expected %q and no damaged state, actual %q", expected, actual)
				}
				return err
			})
			n.waitForQuorum(n.insertPrice(editedNode, 1).Height)
		})
	}
}
