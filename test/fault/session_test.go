package fault

import (
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/test/fault/history"
)

const (
	// Clients with the short timeout abandon commits in flight; the others wait for the node's own verdict.
	shortClientTimeout = time.Second
	longClientTimeout  = 40 * time.Second

	maximumReportedErrors = 10
)

// session is one network, its clients and their history.
type session struct {
	t          *testing.T
	network    *clustertest.Cluster
	trust      *proof.Trust
	statistics *statistics
	// replicas holds the replica nodes of each party.
	replicas     map[string][]cluster.Node
	startTime    time.Time
	schemaHeight int64
	// activationArguments submit the proposal for the latest format version. They are nil once that has begun.
	activationArguments []string

	lastTransactionID, appendCount, errorCount atomic.Int64
	cancelClients                              context.CancelFunc
	clients, lookups                           sync.WaitGroup

	// feedCursor and history.FeedChanges belong to followFeed while the clients run.
	feedCursor string

	// damagedNodes holds the names of the nodes that run on a damaged disk.
	damagedNodes sync.Map

	mutex   sync.Mutex
	history history.History
	// lastCommitStarts holds, by node, the start of the newest write that it acknowledged.
	lastCommitStarts map[string]time.Duration
	// pendingLookups holds each transaction whose outcome is still unknown.
	pendingLookups map[*history.Transaction]pendingLookup
	refusedLookups []refusedLookup
}

type pendingLookup struct {
	key        string
	lastAnswer error
}

func newSession(t *testing.T, options cluster.Options, setupStatements []string, totals *statistics) *session {
	s := &session{
		t: t, statistics: totals, replicas: map[string][]cluster.Node{}, startTime: time.Now(), feedCursor: "start",
		history:          history.History{VerifierCount: options.PartyCount, SignatureSamples: map[string][]history.Countersignature{}},
		lastCommitStarts: map[string]time.Duration{}, pendingLookups: map[*history.Transaction]pendingLookup{},
	}
	options.OnUnexpectedExit = s.checkExit
	network := clustertest.Start(t, options)
	trust, err := network.LoadTrust()
	require.NoError(t, err)
	s.network, s.trust = network, trust
	conn := network.Dial("party1-replica1", sqlclient.Options{})
	for _, statement := range setupStatements {
		_, err := conn.Exec(statement)
		require.NoError(t, err)
	}
	s.schemaHeight, err = conn.QueryInt("SELECT LEDGER_HEIGHT()")
	require.NoError(t, err)
	for _, replica := range network.ListNodes(proof.RoleReplica) {
		s.replicas[replica.Party] = append(s.replicas[replica.Party], replica)
		network.WaitForStatus(replica.Name, func(status httpapi.Status) bool { return int64(status.Height) >= s.schemaHeight })
	}
	return s
}

func (s *session) getElapsed() time.Duration { return time.Since(s.startTime) }

// logEvent prints both the history's clock and the one in the node logs.
func (s *session) logEvent(format string, arguments ...any) {
	s.t.Helper()
	s.t.Logf("%7.3fs %s %s", s.getElapsed().Seconds(), time.Now().Format("15:04:05.000"), fmt.Sprintf(format, arguments...))
}

// reportClientError fails the test for a permanent error from a node, and reports whether it did.
func (s *session) reportClientError(nodeName string, transaction *history.Transaction, err error) bool {
	if sqlclient.ClassifyError(err) != sqlclient.Permanent || sqlclient.GetErrorNumber(err) == duplicateKeyNumber {
		return false
	}
	// A node with a damaged file may fail a statement, but not answer it wrongly.
	if _, isDamaged := s.damagedNodes.Load(nodeName); isDamaged && !errors.Is(err, sqlclient.ErrUnexpectedResult) {
		return false
	}
	if s.errorCount.Add(1) <= maximumReportedErrors {
		s.t.Errorf("%v: %s answered: %v", transaction, nodeName, err)
	}
	return true
}

// checkExit accepts only the orderly stop of a node with a damaged file.
func (s *session) checkExit(member cluster.Node, state *os.ProcessState) {
	logTail := member.ReadLogTail(80)
	if _, isDamaged := s.damagedNodes.Load(member.Name); !isDamaged || strings.Contains(logTail, "\ngoroutine ") {
		s.t.Errorf("%s ended unexpectedly with %v:\n%s", member.Name, state, logTail)
		return
	}
	s.logEvent("%s stopped: %s", member.Name, member.ReadLogTail(1))
	s.statistics.addCount("nodes that stopped on a damaged file", 1)
}

// startClients starts two clients that stay on each replica node, and two per party that move between its nodes.
func (s *session) startClients(seed uint64, tested scenario) {
	var ctx context.Context
	ctx, s.cancelClients = context.WithCancel(s.t.Context())
	s.t.Cleanup(func() {
		s.clients.Wait()
		s.lookups.Wait()
	})
	startClientPair := func(nodes ...cluster.Node) {
		for _, timeout := range []time.Duration{shortClientTimeout, longClientTimeout} {
			seed++
			c := s.newClient(seed, timeout)
			s.clients.Go(func() { c.runWorkload(ctx, nodes, transactionBodies, meanThinkTime) })
		}
	}
	for _, party := range s.network.Genesis.Parties {
		startClientPair(s.replicas[party.Name]...)
		for _, replica := range s.replicas[party.Name] {
			startClientPair(replica)
		}
		s.clients.Go(func() { s.sampleCountersignatures(ctx, party.Name) })
	}
	s.clients.Go(func() { s.changeIndexes(ctx) })
	s.startTableClients(ctx, ^seed)
	s.startPriceClients(ctx, seed<<8)
	s.startLockClients(ctx, seed<<16)
	s.clients.Go(func() { s.followFeed(ctx) })
	if tested.itemClientCount > 0 {
		s.startItemClients(ctx, seed+1, tested.itemClientCount)
	}
	if tested.usesConstraints {
		s.startConstraintClients(ctx, seed<<24)
	}
}

// changeIndexes drops and rebuilds an index that the other clients use, so that faults also hit backfills.
func (s *session) changeIndexes(ctx context.Context) {
	const duplicateIndexNumber, missingIndexNumber = 1061, 1091
	c := s.newClient(0, 5*shortClientTimeout)
	defer c.closeConnections()
	for ; ctx.Err() == nil; time.Sleep(time.Second) {
		replica := drawElement(c.random, s.replicas["party1"]) // the table's owner
		for _, statement := range []string{"DROP INDEX by_group ON lists", "CREATE INDEX by_group ON lists (group_id)"} {
			_, _ = c.runTransaction(replica, func(a *attempt) error { // runTransaction reports unexpected errors.
				_, err := a.conn.Exec(statement)
				// These errors follow from an earlier statement whose outcome was unknown.
				isBusy := err != nil && strings.Contains(err.Error(), "another schema change of the table is running")
				if number := sqlclient.GetErrorNumber(err); isBusy || number == duplicateIndexNumber || number == missingIndexNumber {
					return errRolledBack
				} else if err == nil {
					s.statistics.addCount("schema changes", 1)
				}
				return err
			})
		}
	}
}

func (s *session) stopClients() {
	s.cancelClients()
	s.clients.Wait()
	for party := range s.replicas {
		s.waitForLookups(party, s.getElapsed(), nil)
	}
	s.lookups.Wait()
	s.checkRefusedLookups()
}

func (s *session) recordTransaction(transaction *history.Transaction) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.history.Transactions = append(s.history.Transactions, transaction)
	delete(s.pendingLookups, transaction)
	if transaction.Outcome == history.Committed && transaction.Receipt != nil && !transaction.WasLookedUp {
		s.lastCommitStarts[transaction.Node] = max(s.lastCommitStarts[transaction.Node], transaction.Start)
	}
}

func (s *session) setLookupPending(transaction *history.Transaction, lookupKey string, lastAnswer error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pendingLookups[transaction] = pendingLookup{lookupKey, lastAnswer}
}

// waitForCommits waits until each of replicas has acknowledged a write that started after this call.
func (s *session) waitForCommits(replicas []cluster.Node) time.Duration {
	s.t.Helper()
	start := s.getElapsed()
	clustertest.WaitUntil(s.t, func() error {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		for _, replica := range replicas {
			if s.lastCommitStarts[replica.Name] < start {
				return fmt.Errorf("%s has committed nothing since %v; its last error: %s", replica.Name, start, s.findLastError(replica.Name))
			}
		}
		return nil
	})
	return s.getElapsed() - start
}

// findLastError requires the mutex.
func (s *session) findLastError(nodeName string) string {
	transactions := s.history.Transactions
	for index := len(transactions) - 1; index >= max(0, len(transactions)-2000); index-- {
		if transaction := transactions[index]; transaction.Node == nodeName && transaction.Error != "" {
			return fmt.Sprint(transaction, " ", transaction.Error)
		}
	}
	return "none"
}

// waitForLookups waits until the party's transactions that ended before maxEnd, except skipped, have a final outcome.
func (s *session) waitForLookups(party string, maxEnd time.Duration, skipped []*history.Transaction) {
	s.t.Helper()
	clustertest.WaitUntil(s.t, func() error {
		s.mutex.Lock()
		defer s.mutex.Unlock()
		for transaction, lookup := range s.pendingLookups {
			if transaction.Party == party && transaction.End < maxEnd && !slices.Contains(skipped, transaction) {
				return fmt.Errorf("the outcome of T%d, sent to %s at %v, is not settled: %w", transaction.ID, transaction.Node, transaction.Start, lookup.lastAnswer)
			}
		}
		return nil
	})
}

// sampleCountersignatures records each of the party's signatures soon after it is published.
func (s *session) sampleCountersignatures(ctx context.Context, party string) {
	c := s.newClient(0, shortClientTimeout)
	defer c.closeConnections()
	for nextHeight := uint64(1); ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
		replica := drawElement(c.random, s.replicas[party])
		conn, err := c.getConnection(replica)
		if err != nil {
			continue
		}
		signatures, err := readCountersignatures(conn, nextHeight)
		if err != nil {
			c.closeConnection(replica.Name)
		} else if len(signatures) > 0 {
			nextHeight = signatures[len(signatures)-1].LastHeight + 1
			s.mutex.Lock()
			s.history.SignatureSamples[party] = append(s.history.SignatureSamples[party], signatures...)
			s.mutex.Unlock()
		}
	}
}
