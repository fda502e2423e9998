package replica_test

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/format/txbody"
	"github.com/vinterhall/vinterdb/internal/network/logclient"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/proof"
)

// connectToLog uses the key of a node that has never run.
func connectToLog(t *testing.T, configPath string) (*logclient.Client, nodeconfig.Identity) {
	config, err := nodeconfig.Load(configPath)
	require.NoError(t, err)
	identity, err := nodeconfig.LoadIdentity(config)
	require.NoError(t, err)
	endpoint, err := identity.NewEndpoint(config, nil)
	require.NoError(t, err)
	client := logclient.New(logclient.Config{
		Endpoint: endpoint, Membership: endpoint.Membership, Logger: slog.New(slog.DiscardHandler), OnEvent: func(logclient.Event) {},
	})
	var workers sync.WaitGroup
	t.Cleanup(workers.Wait)
	workers.Go(func() { _ = client.Run(t.Context()) })
	return client, identity
}

// floodLog submits valid writes without waiting for outcomes.
func floodLog(t *testing.T, configPath string) {
	client, identity := connectToLog(t, configPath)
	var workers sync.WaitGroup
	t.Cleanup(workers.Wait)
	workers.Go(func() {
		for sequence := uint64(0); context.Cause(t.Context()) == nil; {
			now := proof.NewTimestamp(time.Now())
			submission := proof.Submission{Node: identity.Self.ID, Incarnation: 1, Sequence: sequence, SignedTime: now}
			for index := range min(sequence, 1) * 1000 {
				body := txbody.NewPartyRecordBody(identity.Self.Party, fmt.Sprint(index, "/", sequence), []byte{1})
				body.SnapshotHeight = 1
				submission.Transactions = append(submission.Transactions,
					proof.Transaction{Party: identity.Self.Party, Expiry: now.Add(time.Minute), Body: body.AppendEncoding(nil)})
			}
			submission.Sign(identity.InitialMembership, identity.PrivateKey)
			if client.Submit(sequence, submission.Encoded) == nil {
				sequence++
			}
		}
	})
}

func TestFloodingPartyCannotOutrunReplay(t *testing.T) {
	// The leader's window is 4 MiB, and a transaction counts as at least 192 bytes.
	const maxBacklog, floodCount = 4<<20/192 + 1100, 1_000_000
	network := clustertest.Open(t, cluster.Options{Topology: clustertest.SmallTopology})
	network.StartNodes("log1", "party1-replica1")
	network.WaitForStatus("party1-replica1", isReady)
	db, flooder := network.OpenDB("party1-replica1"), network.GetNode("party2-replica1")
	executeStatements(t, db, "CREATE TABLE counter (id INT PRIMARY KEY, n INT)", "INSERT INTO counter VALUES (1, 0)")
	floodLog(t, flooder.Command[len(flooder.Command)-1])
	clustertest.WaitUntil(t, func() error {
		executeStatements(t, db, "UPDATE counter SET n = n + 1 WHERE id = 1")
		logMetrics, err := network.GetNode("log1").GetMetrics(t.Context())
		require.NoError(t, err)
		replicaMetrics, err := network.GetNode("party1-replica1").GetMetrics(t.Context())
		require.NoError(t, err)
		committedCount := replicaMetrics["vinterdb_committed_transactions_total"]
		replayedCount := committedCount + replicaMetrics["vinterdb_aborted_transactions_total"]
		require.Less(t, logMetrics["vinterdb_log_position"]-replayedCount, float64(maxBacklog))
		if committedCount < floodCount {
			return fmt.Errorf("committed %.0f transactions", committedCount)
		}
		return nil
	})
}
