package replica_test

import (
	"fmt"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/network/relay"
	"github.com/vinterhall/vinterdb/internal/role/replica/replicatest"
)

const (
	createItems = "CREATE TABLE items (id BIGINT AUTO_INCREMENT PRIMARY KEY, quantity INT)"
	insertItem  = "INSERT INTO items (quantity) VALUES (1)"
	countItems  = "SELECT COUNT(*) FROM items"
)

func TestSiblingReadsEveryAnsweredCommit(t *testing.T) {
	network := replicatest.NewNetwork(t, 1, 2)
	writer, reader := network.StartReplica("party1-replica1", vfs.NewMem()), network.StartReplica("party1-replica2", vfs.NewMem())
	writer.ExecuteStatements(createItems)
	currentReadCount := 0
	for rowCount := 1; rowCount <= 40; rowCount++ {
		writer.ExecuteStatements(insertItem)
		if actual := reader.QueryText("SELECT IF(LEDGER_IS_STALE(), -1, COUNT(*)) FROM items"); actual != "-1" {
			require.Equal(t, fmt.Sprint(rowCount), actual)
			currentReadCount++
		}
		writer, reader = reader, writer
	}
	require.Positive(t, currentReadCount)
}

func TestStaleNodeLabelsReadsAndRefusesWritesUntilTheLogReturns(t *testing.T) {
	network := replicatest.NewNetwork(t, 1, 1)
	origin := network.StartReplica("party1-replica1", vfs.NewMem())
	origin.ExecuteStatements(createItems, insertItem)
	network.LogNode.Stop()
	network.WaitForStatus(origin.Node, func(status httpapi.Status) bool { return status.Stale })
	require.Equal(t, "1,1", origin.QueryText("SELECT CONCAT(COUNT(*), ',', LEDGER_IS_STALE()) FROM items"))
	_, err := origin.Conn.Exec("UPDATE items SET quantity = quantity + 100")
	require.Equal(t, sqlclient.Unavailable, sqlclient.ClassifyError(err), "error=%v", err)

	network.StartLogNode()
	network.WaitForStatus(origin.Node, func(status httpapi.Status) bool { return status.Ready })
	origin.ExecuteStatements("UPDATE items SET quantity = quantity + 1")
	require.Equal(t, "2", origin.QueryText("SELECT quantity FROM items"))
}

// fillableDisk reports no available bytes while isFull is set.
type fillableDisk struct {
	vfs.FS
	isFull atomic.Bool
}

func (disk *fillableDisk) GetDiskUsage(string) (vfs.DiskUsage, error) {
	const totalBytes = 64 << 20
	if disk.isFull.Load() {
		return vfs.DiskUsage{TotalBytes: totalBytes}, nil
	}
	return vfs.DiskUsage{TotalBytes: totalBytes, AvailBytes: totalBytes}, nil
}

func TestFirstCommitAfterCatchingUpWithAnIdleLedgerDoesNotExpire(t *testing.T) {
	network, disk := replicatest.NewNetwork(t, 2, 1), &fillableDisk{FS: vfs.NewMem()}
	lagging, current := network.StartReplica("party1-replica1", disk), network.StartReplica("party2-replica1", vfs.NewMem())
	lagging.ExecuteStatements("CREATE TABLE events (id INT PRIMARY KEY)")
	current.ExecuteStatements(createItems)
	disk.isFull.Store(true)
	network.WaitForStatus(lagging.Node, func(status httpapi.Status) bool { return !status.Ready })
	current.ExecuteStatements(insertItem, insertItem)
	// Staleness follows the monotonic clock, so the last batch must also be old by that.
	for previousHeight, height := "", current.QueryText("SELECT LEDGER_HEIGHT()"); height != previousHeight; {
		time.Sleep(relay.MaxStaleness)
		previousHeight, height = height, current.QueryText("SELECT LEDGER_HEIGHT()")
	}
	network.ClockOffset.Store(int64(time.Minute))
	disk.isFull.Store(false)
	network.WaitForStatus(lagging.Node, func(status httpapi.Status) bool { return status.Ready })
	lagging.ExecuteStatements("INSERT INTO events VALUES (1)")
}

func TestOutcomeIsFoundByKeyWithinItsPartyAndByHashEverywhere(t *testing.T) {
	network := replicatest.NewNetwork(t, 2, 2)
	origin := network.StartReplica("party1-replica1", vfs.NewMem())
	origin.ExecuteStatements(createItems, "SET idempotency_key = 'order'", insertItem)
	lookUpOutcome := func(queried *replicatest.Replica, keyOrHash any) string {
		return queried.QueryText(fmt.Sprintf("SELECT LEDGER_OUTCOME('%s')", keyOrHash))
	}
	trust := network.Log.Membership().NewTrust()
	expected, err := trust.VerifyReceipt([]byte(lookUpOutcome(origin, "order")))
	require.NoError(t, err)
	origin.Stop()

	sibling := network.StartReplica("party1-replica2", vfs.NewMem())
	for _, keyOrHash := range []any{"order", expected.TransactionHash} {
		// The outcome is "pending" until the hash index has caught up.
		clustertest.WaitUntil(t, func() error {
			outcome := lookUpOutcome(sibling, keyOrHash)
			require.NotEqual(t, "not_committed", outcome)
			actual, err := trust.VerifyReceipt([]byte(outcome))
			if err == nil {
				require.Equal(t, expected.Position, actual.Position)
			}
			return err
		})
	}
	require.Equal(t, "not_committed", lookUpOutcome(sibling, "unused"))
	sibling.ExecuteStatements("SET idempotency_key = 'order'", insertItem)
	require.Equal(t, "1", sibling.QueryText(countItems))

	otherParty := network.StartReplica("party2-replica1", vfs.NewMem())
	require.Equal(t, "not_committed", lookUpOutcome(otherParty, "order"))
	require.Contains(t, lookUpOutcome(otherParty, expected.TransactionHash), expected.TransactionHash.String())
}

func TestRestartedNodeCatchesUpAndReusesNoAutoIncrementValue(t *testing.T) {
	network, originalDisk := replicatest.NewNetwork(t, 1, 1), vfs.NewMem()
	origin := network.StartReplica("party1-replica1", originalDisk)
	origin.ExecuteStatements(createItems, insertItem)
	for _, disk := range []vfs.FS{originalDisk, vfs.NewMem(), originalDisk} {
		previousID := origin.QueryText("SELECT id FROM items")
		origin.Stop()
		origin = network.StartReplica("party1-replica1", disk)
		require.Equal(t, previousID, origin.QueryText("SELECT id FROM items"))
		origin.ExecuteStatements("DELETE FROM items", insertItem)
		require.Equal(t, "1", origin.QueryText(countItems+" WHERE id > "+previousID))
	}
}

func TestReservationForARewrittenTableIsAConflict(t *testing.T) {
	network := replicatest.NewNetwork(t, 1, 2)
	origin, sibling := network.StartReplica("party1-replica1", vfs.NewMem()), network.StartReplica("party1-replica2", vfs.NewMem())
	origin.ExecuteStatements(createItems, "BEGIN", countItems)
	sibling.ExecuteStatements("ALTER TABLE items MODIFY quantity DECIMAL(12, 2)")
	require.Equal(t, "1", origin.QueryText(fmt.Sprintf("SELECT WAIT_FOR_HEIGHT(%s, 60)", sibling.QueryText("SELECT LEDGER_HEIGHT()"))))
	_, err := origin.Conn.Exec(insertItem)
	require.Equal(t, sqlclient.Conflict, sqlclient.ClassifyError(err), "error=%v", err)
	require.NotContains(t, err.Error(), "position")
	origin.ExecuteStatements(insertItem, "ROLLBACK")
	require.Equal(t, "1", origin.QueryText(countItems), "the conflict must end the transaction")
}

func TestPlannedStopAnswersABatchWithItsProgress(t *testing.T) {
	network := replicatest.NewNetwork(t, 1, 2)
	origin, sibling := network.StartReplica("party1-replica1", vfs.NewMem()), network.StartReplica("party1-replica2", vfs.NewMem())
	origin.ExecuteStatements(createItems, insertItem+strings.Repeat(", (1)", 2000))
	result := make(chan error, 1)
	go func() {
		_, err := origin.Conn.Exec("BATCH LIMIT 1 UPDATE items SET quantity = 2 + SLEEP(0.05)")
		result <- err
	}()
	clustertest.WaitUntil(t, func() error {
		_, err := sibling.Conn.QueryText("SELECT id FROM items WHERE quantity = 2 LIMIT 1")
		return err
	})
	origin.Stop()
	require.ErrorContains(t, <-result, "up to and including primary key")
}
