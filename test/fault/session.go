package fault

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"path/filepath"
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

	// SetupRetryCounter names the count of NewSession's retryable errors. On a virtual clock it must be 0.
	SetupRetryCounter = "repeated setup statements"
)

// Workload selects the clients that run besides those of lists, accounts, prices, locks and schema changes.
type Workload struct {
	ItemClientCount int
	UsesConstraints bool
	// UsesCommitHint changes the clients' random draws, so the simulation's recorded seeds do not set it.
	UsesCommitHint bool
	// UsesPayloads and UsesErasure need format version 4.
	UsesPayloads, UsesErasure bool
	// AddedThinkTime lengthens every client's mean time between two transactions.
	AddedThinkTime time.Duration
}

// Session is one network, its clients and their history.
type Session struct {
	Network    Network
	Statistics *Statistics
	t          *testing.T
	workload   Workload
	genesis    *proof.Genesis
	trust      *proof.Trust
	// replicas holds the replica nodes of each party. It changes only while no client runs.
	replicas     map[string][]cluster.Node
	startTime    time.Time
	schemaHeight int64

	lastTransactionID, appendCount, errorCount atomic.Int64
	cancelClients                              context.CancelFunc
	clients, lookups                           sync.WaitGroup

	// feed belongs to followFeed while the clients run.
	feed subscription
	// extension, if set before the clients start, adds its own.
	extension extension

	// catchUpThinkTime is a time.Duration that slows the clients while a node catches up.
	catchUpThinkTime atomic.Int64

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

// extension is a workload that only one Backend supports.
type extension interface {
	startClients(ctx context.Context, seed uint64)
	// finishWrites runs once the clients have stopped.
	finishWrites()
	// readFinalState runs after the Session's, when every node has applied the last commit.
	readFinalState()
}

type pendingLookup struct {
	key        string
	lastAnswer error
}

// NewSession starts the network, whose genesis file must have the database "trade", and creates the workload's tables.
func NewSession(t *testing.T, backend Backend, workload Workload, totals *Statistics) *Session {
	s := &Session{
		Network: Network{backend, t, clustertest.Timeout}, Statistics: totals, t: t, workload: workload, startTime: time.Now(), feed: subscription{cursor: "start"},
		history:          history.History{SignatureSamples: map[string][]history.Countersignature{}, AdmissionHeights: map[string]uint64{}},
		lastCommitStarts: map[string]time.Duration{}, pendingLookups: map[*history.Transaction]pendingLookup{},
	}
	var err error
	s.genesis, err = proof.LoadGenesis(backend.GetManifest().GenesisFile)
	require.NoError(t, err)
	s.trust, err = proof.NewTrust(s.genesis)
	require.NoError(t, err)
	backend.SetExitHandler(s.checkExit)
	s.Network.StartAll()
	s.createTables()
	return s
}

func (s *Session) createTables() {
	const ownerName = "party1-replica1"
	statements := listSchemaStatements()
	if s.workload.ItemClientCount > 0 {
		statements = append(statements, formatPaddingInsert())
	}
	if s.workload.UsesConstraints {
		statements = append(statements, constrainedTableDefinitions...)
	}
	if s.workload.UsesPayloads {
		statements = append(statements, sealedTableDefinition)
	}
	if s.workload.UsesErasure {
		statements = append(statements, erasedTableDefinition)
	}
	for index, statement := range statements {
		s.executeOnce(ownerName, fmt.Sprint("setup-", index), statement)
	}
	var err error
	s.schemaHeight, err = s.Network.Dial(ownerName).QueryInt("SELECT LEDGER_HEIGHT()")
	require.NoError(s.t, err)
	for _, replica := range s.Network.ListNodes(proof.RoleReplica) {
		s.Network.WaitForStatus(replica.Name, func(status httpapi.Status) bool { return int64(status.Height) >= s.schemaHeight })
	}
}

// executeOnce repeats statement under idempotencyKey after a retryable error. A node that was ready becomes stale
// whenever its machine delays it by 2 s, and then refuses a write or cannot tell its outcome.
func (s *Session) executeOnce(nodeName, idempotencyKey, statement string) {
	clustertest.WaitUntil(s.t, func() error {
		conn := s.Network.Dial(nodeName) // The driver closes a connection after error 1180, whose SQLSTATE has class 08.
		defer conn.Close()
		err := setIdempotencyKey(conn, idempotencyKey)
		if err == nil {
			_, err = conn.Exec(statement)
		}
		if err != nil {
			require.NotContains(s.t, []sqlclient.ErrorClass{sqlclient.Permanent, sqlclient.ConnectionLost}, sqlclient.ClassifyError(err), "%.80s: %v", statement, err)
			s.LogEvent("repeating %.80s: %v", statement, err)
			s.Statistics.AddCount(SetupRetryCounter, 1)
		}
		return err
	})
}

// CheckHistory stops the clients, reads the final state and reports each violation. After a failure it writes
// history.json to outputDirectory.
func (s *Session) CheckHistory(outputDirectory string) {
	s.stopClients()
	if s.extension != nil {
		s.extension.finishWrites()
	}
	s.readFinalState()
	if s.workload.UsesErasure {
		s.checkErasures()
	}
	if s.workload.UsesPayloads {
		s.CheckPayloads()
		s.collectAlarms()
	}
	if s.workload.UsesConstraints {
		s.readFinalConstrainedRows()
	}
	if s.extension != nil {
		s.extension.readFinalState()
		s.collectAlarms()
	}
	s.LogEvent("checking %d transactions, with at most %d receipts in one second", len(s.history.Transactions), computePeakReceiptRate(&s.history))
	s.Statistics.addHistory(&s.history)
	for _, violation := range history.Check(&s.history) {
		s.t.Error(violation)
	}
	if s.t.Failed() {
		content, err := json.Marshal(&s.history)
		require.NoError(s.t, err)
		require.NoError(s.t, os.WriteFile(filepath.Join(outputDirectory, "history.json"), content, 0o600))
	}
}

// UpdateHistory lets update record a fault that changes what the checker expects.
func (s *Session) UpdateHistory(update func(*history.History)) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	update(&s.history)
}

// GetElapsed returns the time on the history's clock.
func (s *Session) GetElapsed() time.Duration { return time.Since(s.startTime) }

// LogEvent prints both the history's clock and the one in the node logs.
func (s *Session) LogEvent(format string, arguments ...any) {
	s.t.Helper()
	s.t.Logf("%7.3fs %s %s", s.GetElapsed().Seconds(), time.Now().Format("15:04:05.000"), fmt.Sprintf(format, arguments...))
}

// reportClientError fails the test for a permanent error from a node, and reports whether it did.
func (s *Session) reportClientError(nodeName string, transaction *history.Transaction, err error) bool {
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
func (s *Session) checkExit(member cluster.Node, cause string) {
	logTail := member.ReadLogTail(80)
	if _, isDamaged := s.damagedNodes.Load(member.Name); !isDamaged || strings.Contains(logTail, "\ngoroutine ") {
		s.t.Errorf("%s ended unexpectedly with %v:\n%s", member.Name, cause, logTail)
		return
	}
	s.LogEvent("%s stopped: %s", member.Name, member.ReadLogTail(1))
	s.Statistics.AddCount("nodes that stopped on a damaged file", 1)
}

// startClients starts two clients that stay on each replica node, and two per party that move between its nodes.
func (s *Session) startClients(seed uint64) {
	s.replicas = map[string][]cluster.Node{}
	for _, replica := range s.Network.ListNodes(proof.RoleReplica) {
		s.replicas[replica.Party] = append(s.replicas[replica.Party], replica)
	}
	s.history.VerifierCount = len(s.replicas)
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
	for _, party := range s.Network.ListParties() {
		startClientPair(s.replicas[party]...)
		for _, replica := range s.replicas[party] {
			startClientPair(replica)
		}
		s.clients.Go(func() { s.sampleCountersignatures(ctx, party) })
	}
	s.clients.Go(func() { s.changeIndexes(ctx) })
	s.startTableClients(ctx, ^seed)
	s.startPriceClients(ctx, seed<<8)
	s.startLockClients(ctx, seed<<16)
	s.clients.Go(func() { s.followFeed(ctx) })
	if s.workload.ItemClientCount > 0 {
		s.startItemClients(ctx, seed+1, s.workload.ItemClientCount)
	}
	if s.workload.UsesPayloads {
		s.startPayloadClients(ctx, seed<<32)
	}
	if s.workload.UsesErasure {
		s.clients.Go(func() { s.eraseNotes(ctx, seed) })
	}
	if s.workload.UsesConstraints {
		s.startConstraintClients(ctx, seed<<24)
	}
	if s.extension != nil {
		s.extension.startClients(ctx, seed<<40)
	}
}

// changeIndexes drops and rebuilds an index that the other clients use, so that faults also hit backfills.
func (s *Session) changeIndexes(ctx context.Context) {
	const duplicateIndexNumber, missingIndexNumber = 1061, 1091
	c := s.newClient(0, 5*shortClientTimeout)
	defer c.closeConnections()
	for ; ctx.Err() == nil; time.Sleep(time.Second) {
		replica := DrawElement(c.random, s.replicas["party1"]) // the table's owner
		for _, statement := range []string{"DROP INDEX by_group ON lists", "CREATE INDEX by_group ON lists (group_id)"} {
			_, _ = c.runTransaction(replica, func(a *attempt) error { // runTransaction reports unexpected errors.
				_, err := a.conn.Exec(statement)
				// These errors follow from an earlier statement whose outcome was unknown.
				isBusy := err != nil && strings.Contains(err.Error(), "another schema change of the table is running")
				if number := sqlclient.GetErrorNumber(err); isBusy || number == duplicateIndexNumber || number == missingIndexNumber {
					return errRolledBack
				} else if err == nil {
					s.Statistics.AddCount("schema changes", 1)
				}
				return err
			})
		}
	}
}

func (s *Session) stopClients() {
	s.cancelClients()
	s.clients.Wait()
	for party := range s.replicas {
		s.waitForLookups(party, s.GetElapsed())
	}
	s.lookups.Wait()
	s.checkRefusedLookups()
	s.refusedLookups = nil
}

func (s *Session) recordTransaction(transaction *history.Transaction) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.history.Transactions = append(s.history.Transactions, transaction)
	delete(s.pendingLookups, transaction)
	if transaction.Outcome == history.Committed && transaction.Receipt != nil && !transaction.WasLookedUp {
		s.lastCommitStarts[transaction.Node] = max(s.lastCommitStarts[transaction.Node], transaction.Start)
	}
}

func (s *Session) setLookupPending(transaction *history.Transaction, lookupKey string, lastAnswer error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.pendingLookups[transaction] = pendingLookup{lookupKey, lastAnswer}
}

// waitForCommits waits until each of replicas has acknowledged a write that started after this call.
func (s *Session) waitForCommits(replicas []cluster.Node) time.Duration {
	s.t.Helper()
	start := s.GetElapsed()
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
	return s.GetElapsed() - start
}

// findLastError requires the mutex.
func (s *Session) findLastError(nodeName string) string {
	transactions := s.history.Transactions
	for index := len(transactions) - 1; index >= max(0, len(transactions)-2000); index-- {
		if transaction := transactions[index]; transaction.Node == nodeName && transaction.Error != "" {
			return fmt.Sprint(transaction, " ", transaction.Error)
		}
	}
	return "none"
}

// listPendingLookups returns the party's transactions that ended before maxEnd and have no final outcome, except skipped.
func (s *Session) listPendingLookups(party string, maxEnd time.Duration, skipped []*history.Transaction) map[*history.Transaction]pendingLookup {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	pending := maps.Clone(s.pendingLookups)
	maps.DeleteFunc(pending, func(transaction *history.Transaction, _ pendingLookup) bool {
		return transaction.Party != party || transaction.End >= maxEnd || slices.Contains(skipped, transaction)
	})
	return pending
}

// waitForLookups waits until the party's transactions that ended before maxEnd have a final outcome.
func (s *Session) waitForLookups(party string, maxEnd time.Duration) {
	s.t.Helper()
	clustertest.WaitUntil(s.t, func() error {
		for transaction, lookup := range s.listPendingLookups(party, maxEnd, nil) {
			return fmt.Errorf("the outcome of T%d, sent to %s at %v, is not settled: %w", transaction.ID, transaction.Node, transaction.Start, lookup.lastAnswer)
		}
		return nil
	})
}

// sampleCountersignatures records each of the party's signatures soon after it is published.
func (s *Session) sampleCountersignatures(ctx context.Context, party string) {
	c := s.newClient(0, shortClientTimeout)
	defer c.closeConnections()
	for nextHeight := uint64(1); ctx.Err() == nil; time.Sleep(200 * time.Millisecond) {
		replica := DrawElement(c.random, s.replicas[party])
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
