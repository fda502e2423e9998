package clients

import (
	"fmt"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/client"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/proof"
)

// TestPoolSurvivesNodeFailures sends requests through fewer connections than callers while each
// node fails in another way. It has its own network, because the faults would disturb other tests.
func TestPoolSurvivesNodeFailures(t *testing.T) {
	ctx := t.Context()
	network := clustertest.Start(t, cluster.Options{Topology: cluster.Topology{PartyCount: 1, ReplicaCount: 3, LogNodeCount: 1}, UseProxies: true})
	trust, err := network.LoadTrust()
	require.NoError(t, err)
	config, replicas := client.Config{MaxConnections: 6, ProbeTimeout: 2 * time.Second}, network.ListNodes(proof.RoleReplica)
	for _, replica := range replicas {
		config.DSNs = append(config.DSNs, replica.DSN)
	}
	// Without a key, a request that commits twice leaves two rows.
	_, err = network.OpenDB(nodeName).Exec("CREATE TABLE requests (id BIGINT)")
	require.NoError(t, err)

	var mutex sync.Mutex
	expected := map[int64]proof.Position{}
	var lastID atomic.Int64
	var lastHeight proof.Height
	sendRequest := func(db *client.Client) (err error) {
		id, result := lastID.Add(1), client.Result{}
		if id%2 == 0 {
			result, err = db.Exec(ctx, "INSERT INTO requests VALUES (?)", id)
		} else {
			result, err = db.RunTransaction(ctx, func(transaction *client.Transaction) error {
				_, err := transaction.Exec(ctx, "INSERT INTO requests VALUES (?)", id)
				return err
			})
		}
		if err != nil {
			return err
		}
		_, err = trust.VerifyReceipt(result.Receipt.JSON)
		mutex.Lock()
		defer mutex.Unlock()
		expected[id], lastHeight = result.Receipt.Position, max(lastHeight, result.Receipt.Height)
		return err
	}
	// runFault returns when every request has succeeded, with the fault still in effect.
	runFault := func(injectFault func()) {
		db, err := client.Open(ctx, config) // A new pool spreads its connections over all nodes again.
		require.NoError(t, err)
		defer db.Close()
		callers, callerContext := errgroup.WithContext(ctx)
		var isStopped atomic.Bool
		waitForRequests := func(count int64) {
			targetID := lastID.Load() + count
			require.Eventually(t, func() bool { return lastID.Load() > targetID || callerContext.Err() != nil }, clustertest.Timeout, time.Millisecond)
		}
		for range 12 {
			callers.Go(func() (err error) {
				for err == nil && !isStopped.Load() {
					err = sendRequest(db)
				}
				return err
			})
			waitForRequests(3)
		}
		injectFault()
		waitForRequests(50)
		isStopped.Store(true)
		require.NoError(t, callers.Wait())
	}

	runFault(func() { network.KillNodes(replicas[0].Name) })
	network.StartNodes(replicas[0].Name)
	runFault(func() { network.IsolateNodes(replicas[1].Name) })
	network.Network.Heal()
	runFault(func() { require.NoError(t, network.SignalNodes(syscall.SIGSTOP, replicas[2].Name)) })

	db, err := client.Open(ctx, config)
	require.NoError(t, err)
	defer db.Close()
	rows, err := db.QueryAfter(ctx, lastHeight, fmt.Sprintf("SELECT id, ledger_position FROM LEDGER_CHANGES('requests', 1, %d)", lastHeight))
	require.NoError(t, err)
	defer rows.Close()
	actual := map[int64]proof.Position{}
	for rows.Next() {
		var id int64
		var position proof.Position
		require.NoError(t, rows.Scan(&id, &position))
		require.Zero(t, actual[id], "request %d committed twice", id)
		actual[id] = position
	}
	require.NoError(t, rows.Err())
	require.Equal(t, expected, actual, "each receipt must have the position at which its own row was written")
}
