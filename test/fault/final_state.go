package fault

import (
	"bytes"
	"encoding/csv"
	"fmt"
	"math"
	"os"
	"path/filepath"
	"strconv"
	"sync"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/test/fault/history"
)

var finalQueries = []string{
	"SELECT id, a, b FROM lists ORDER BY id",
	"SELECT id, a, b FROM lists WHERE group_id >= 0 ORDER BY group_id, id",
	"SELECT id, balance FROM accounts ORDER BY id",
	"SELECT id FROM reservations ORDER BY id",
	"SELECT id, quantity, price FROM items ORDER BY id",
}

// readFinalState completes the history. No client may be running.
func (s *Session) readFinalState() {
	c := s.newClient(0, clustertest.Timeout)
	defer c.closeConnections()
	replicas := s.Network.ListNodes(proof.RoleReplica)
	// A node submits in order, so after one more commit on each, no abandoned transaction is in flight.
	var last history.Transaction
	for _, replica := range replicas {
		clustertest.WaitUntil(s.t, func() (err error) {
			last, err = c.runTransaction(replica, func(a *attempt) error { return a.commit(a.formatUpsert(a.drawKey())) })
			return err
		})
	}
	finalHeight := proof.Height(last.Receipt.Height)
	for _, member := range s.Network.ListAllNodes() {
		s.Network.WaitForStatus(member.Name, func(status httpapi.Status) bool {
			isCountersigned := min(status.CountersignedHeight, status.QuorumHeight) >= finalHeight
			return status.Height >= finalHeight && (isCountersigned || member.Role == proof.RoleLog)
		})
	}
	for _, replica := range replicas {
		_, err := c.runTransaction(replica, func(a *attempt) error { return a.readBalancesFrom(math.MinInt32) })
		require.NoError(s.t, err)
		_, err = c.runTransaction(replica, (*attempt).sumAllItems)
		require.NoError(s.t, err)
	}
	s.readReplicaStates(s.Network.listReadingNodes(), last.Receipt.LedgerEntry)
	s.history.FinalLists = map[history.Key][]int64{}
	_, err := s.Network.Dial(replicas[0].Name).Query(finalQueries[0], collectLists(s.history.FinalLists))
	require.NoError(s.t, err)
	s.history.FinalOrders = map[int64]int64{}
	_, err = s.Network.Dial(replicas[0].Name).Query("SELECT id, price FROM orders",
		func(row *sqlclient.Row) { s.history.FinalOrders[row.Int(0)] = row.Int(1) })
	require.NoError(s.t, err)
	require.NoError(s.t, s.readFeed(s.t.Context(), &s.feed, replicas[0], false, math.MaxInt))
	s.history.FeedChanges = s.feed.changes
	s.collectAlarms()
	s.requireDeferredLookup(replicas[0])
	verifiers := s.Network.ListNodes(proof.RoleVerifier)
	for index, verifier := range verifiers {
		height := s.schemaHeight + (int64(finalHeight)-s.schemaHeight)*int64(index+1)/int64(len(verifiers))
		s.history.Exports = append(s.history.Exports, s.exportLists(verifier, uint64(height)))
	}
	for _, member := range append(replicas, verifiers...) {
		log, err := os.ReadFile(member.LogFile)
		require.NoError(s.t, err)
		s.Statistics.AddCount("snapshots installed: "+string(member.Role), bytes.Count(log, []byte("installed a verified snapshot")))
	}
}

// exportLists acts as an auditor. It also requests a proof of absence, which needs the verifier's key index.
func (s *Session) exportLists(verifier cluster.Node, height uint64) history.Export {
	directory := filepath.Join(s.t.TempDir(), "export")
	require.NoError(s.t, s.Network.AuditTable(verifier, "trade.lists", proof.Height(height), directory), "height=%d from %s", height, verifier.Name)
	return s.readExportedLists(directory, verifier.Name, height)
}

func (s *Session) readExportedLists(directory, sourceName string, height uint64) history.Export {
	content, err := os.ReadFile(filepath.Join(directory, "rows.csv"))
	require.NoError(s.t, err)
	records, err := csv.NewReader(bytes.NewReader(content)).ReadAll()
	require.NoError(s.t, err)
	require.Equal(s.t, []string{"id", "group_id", "a", "b"}, records[0])
	export := history.Export{Verifier: sourceName, Height: height, Lists: map[history.Key][]int64{}}
	for _, record := range records[1:] {
		rowID, err := strconv.ParseInt(record[0], 10, 64)
		require.NoError(s.t, err)
		export.Lists[history.Key(2*rowID)], export.Lists[history.Key(2*rowID+1)] = parseList(record[2]), parseList(record[3])
	}
	return export
}

// readReplicaStates reads all nodes at once, because a pruned one needs round trips to its verifier for each batch.
func (s *Session) readReplicaStates(replicas []cluster.Node, last history.LedgerEntry) {
	s.history.Replicas = make([]history.ReplicaState, len(replicas))
	errs := make([]error, len(replicas))
	var readers sync.WaitGroup
	for index, replica := range replicas {
		conn, state := s.Network.Dial(replica.Name), &s.history.Replicas[index]
		state.Node, state.Party = replica.Name, replica.Party
		readers.Go(func() { errs[index] = readReplicaState(conn, last, state) })
	}
	readers.Wait()
	for index, replica := range replicas {
		require.NoError(s.t, errs[index], replica.Name)
		require.EqualValues(s.t, last.Position, len(s.history.Replicas[index].Entries), "rows of ledger.transactions on %s", replica.Name)
		require.EqualValues(s.t, last.Height, len(s.history.Replicas[index].Digests), "rows of ledger.batches on %s", replica.Name)
		s.collectCounters(replica)
	}
}

func readReplicaState(conn *sqlclient.Conn, last history.LedgerEntry, state *history.ReplicaState) error {
	_, err := conn.Query("SELECT position, height, transaction_hash, outcome, abort_reason FROM ledger.transactions WHERE position <= ? ORDER BY position",
		func(row *sqlclient.Row) {
			state.AbortReasons = append(state.AbortReasons, row.Text(4))
			state.Entries = append(state.Entries, history.LedgerEntry{
				Position: uint64(row.Int(0)), Height: uint64(row.Int(1)), TransactionHash: row.Text(2), IsCommitted: row.Text(3) == "committed",
			})
		}, last.Position)
	if err != nil {
		return err
	}
	_, err = conn.Query("SELECT state_digest FROM ledger.batches WHERE height <= ? ORDER BY height",
		func(row *sqlclient.Row) { state.Digests = append(state.Digests, row.Text(0)) }, last.Height)
	if err != nil {
		return err
	}
	for _, query := range finalQueries {
		if _, err := conn.Query(query, func(row *sqlclient.Row) { state.Rows = append(state.Rows, fmt.Sprint(row)) }); err != nil {
			return err
		}
	}
	state.Countersignatures, err = readCountersignatures(conn, 1)
	return err
}

// collectCounters shows which mechanisms the run has exercised.
func (s *Session) collectCounters(replica cluster.Node) {
	metrics, err := replica.GetMetrics(s.t.Context())
	require.NoError(s.t, err, replica.Name)
	for _, name := range []string{"slot_commits", "lease_requests", "early_aborts", "server_retries", "early_batches", "early_executions", "replay_rewinds", "planned_statements"} {
		s.Statistics.AddCount("since the nodes' last start: "+name, int(metrics["vinterdb_"+name+"_total"]))
	}
	if metrics["vinterdb_pruned_height"] > 0 {
		s.Statistics.AddCount("replica nodes with pruned history", 1)
	}
}

func readCountersignatures(conn *sqlclient.Conn, firstHeight uint64) (signatures []history.Countersignature, err error) {
	_, err = conn.Query("SELECT first_height, last_height, signature FROM ledger.countersignatures WHERE last_height >= ? ORDER BY last_height",
		func(row *sqlclient.Row) {
			signatures = append(signatures, history.Countersignature{FirstHeight: uint64(row.Int(0)), LastHeight: uint64(row.Int(1)), Signature: row.Text(2)})
		}, firstHeight)
	return signatures, err
}
