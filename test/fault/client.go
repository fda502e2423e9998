package fault

import (
	"context"
	"database/sql/driver"
	"errors"
	"fmt"
	"math/rand/v2"
	"regexp"
	"strconv"
	"time"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/test/fault/history"
)

const (
	meanThinkTime      = 10 * time.Millisecond
	errorBackoff       = 50 * time.Millisecond
	duplicateKeyNumber = 1062

	commitHintCounter = "last writes that requested COMMIT"
)

var (
	labelPattern           = regexp.MustCompile(`@(\d+)(:stale)?\.`)
	transactionHashPattern = regexp.MustCompile(`\b[0-9a-f]{64}\b`)
	errRolledBack          = errors.New("rolled back by the client")
	errPending             = errors.New("pending")
)

// client holds one goroutine's connections.
type client struct {
	*Session
	random      *rand.Rand
	timeout     time.Duration
	connections map[string]*sqlclient.Conn
}

func (s *Session) newClient(seed uint64, timeout time.Duration) *client {
	return &client{s, rand.New(rand.NewPCG(seed, seed)), timeout, map[string]*sqlclient.Conn{}}
}

// DrawElement returns a random one of elements.
func DrawElement[T any](random *rand.Rand, elements []T) T {
	return elements[random.IntN(len(elements))]
}

func (c *client) getConnection(replica cluster.Node) (*sqlclient.Conn, error) {
	if conn := c.connections[replica.Name]; conn != nil {
		return conn, nil
	}
	// The table name is the only in-band place for the label that the driver exposes.
	conn, err := sqlclient.Dial(c.t.Context(), replica.DSN+"?tls=preferred&multiStatements=true&columnsWithAlias=true&ledger_label='table'", sqlclient.Options{
		Timeout: c.timeout, UseTextProtocol: c.random.IntN(2) == 0, RequestReceipts: true, CloseWithContext: true, Sockets: replica.Sockets,
	})
	if err == nil {
		c.connections[replica.Name] = conn
	}
	return conn, err
}

func (c *client) closeConnection(nodeName string) {
	if conn := c.connections[nodeName]; conn != nil {
		conn.Close()
		delete(c.connections, nodeName)
	}
}

func (c *client) closeConnections() {
	for nodeName := range c.connections {
		c.closeConnection(nodeName)
	}
}

func (c *client) runWorkload(ctx context.Context, replicas []cluster.Node, bodies []func(*attempt) error, thinkTime time.Duration) {
	defer c.closeConnections()
	for ctx.Err() == nil {
		// A client that moves reads at once after its write, when another node is most likely to lag.
		transaction, err := c.runTransaction(DrawElement(c.random, replicas), DrawElement(c.random, bodies))
		if len(replicas) > 1 && transaction.Receipt != nil {
			_, err = c.runTransaction(DrawElement(c.random, replicas), (*attempt).readInAutocommit)
		}
		if err != nil && !errors.Is(err, errRolledBack) && sqlclient.ClassifyError(err) != sqlclient.Conflict {
			time.Sleep(errorBackoff)
		}
		time.Sleep(time.Duration(c.random.ExpFloat64() * float64(thinkTime+c.workload.AddedThinkTime+time.Duration(c.catchUpThinkTime.Load()))))
	}
}

// attempt is a transaction in progress.
type attempt struct {
	*client
	record *history.Transaction
	conn   *sqlclient.Conn
	// lookupKey is the idempotency key, or else the hash in an error about an unknown outcome.
	lookupKey string
	// repeatableWrite, if set, is the transaction's only statement. It may be sent again with the same idempotency key.
	repeatableWrite string
	// affectedRows is set by commit.
	affectedRows int64
}

// runTransaction runs body and records it. It returns a copy of the record as it was at the last reply.
func (c *client) runTransaction(replica cluster.Node, body func(*attempt) error) (history.Transaction, error) {
	record := &history.Transaction{ID: c.lastTransactionID.Add(1), Party: replica.Party, Node: replica.Name, Outcome: history.Abandoned}
	conn, err := c.getConnection(replica)
	if err != nil {
		return *record, err
	}
	a := &attempt{client: c, record: record, conn: conn}
	record.Start = c.GetElapsed()
	err = body(a)
	record.End = c.GetElapsed()
	if err == nil {
		record.Outcome = history.Committed
	} else {
		record.Error = err.Error()
		c.reportClientError(replica.Name, record, err)
		if err := errors.Join(conn.Rollback(), setIdempotencyKey(conn, "")); err != nil {
			c.closeConnection(replica.Name)
		}
	}
	result := *record
	if record.Outcome == history.Unknown && a.lookupKey != "" {
		c.setLookupPending(record, a.lookupKey, errPending)
		c.lookups.Go(func() { c.settleOutcome(record, a.lookupKey, a.repeatableWrite) })
	} else {
		c.recordTransaction(record)
	}
	return result, err
}

// commit sends COMMIT or an autocommit write, and sets the outcome that the reply implies.
func (a *attempt) commit(query string) error { return a.recordCommit(a.conn.Commit(query)) }

// commitAfter runs the transaction's last write and commits. With Workload.UsesCommitHint, that write carries COMMIT in half of
// the transactions with hints.
func (a *attempt) commitAfter(query string, arguments ...driver.Value) error {
	if a.workload.UsesCommitHint && a.usesHints() && a.record.ID%4 == 0 {
		a.Statistics.AddCount(commitHintCounter, 1)
		return a.recordCommit(a.conn.CommitAfter(query, arguments...))
	} else if _, err := a.conn.Exec(query, arguments...); err != nil {
		return err
	}
	return a.commit("COMMIT")
}

func (a *attempt) recordCommit(affectedRows int64, receipt []byte, err error) error {
	if err == nil {
		a.record.Outcome, a.affectedRows = history.Committed, affectedRows
		if len(receipt) > 0 {
			a.record.Receipt, err = a.verifyReceipt(receipt)
		}
		return err
	}
	switch sqlclient.ClassifyError(err) {
	case sqlclient.Conflict, sqlclient.Permanent:
		a.record.Outcome = history.Aborted
	case sqlclient.Unavailable, sqlclient.Overloaded:
		a.record.Outcome = history.Refused
	default:
		a.record.Outcome = history.Unknown
		if a.lookupKey == "" {
			a.lookupKey = transactionHashPattern.FindString(err.Error())
		}
	}
	return err
}

func (s *Session) verifyReceipt(content []byte) (*history.Receipt, error) {
	receipt, err := s.trust.VerifyReceipt(content)
	if err != nil {
		return nil, fmt.Errorf("%w: receipt %s: %w", sqlclient.ErrUnexpectedResult, content, err)
	}
	return &history.Receipt{
		LedgerEntry: history.LedgerEntry{
			Position: uint64(receipt.Position), Height: uint64(receipt.Height),
			TransactionHash: receipt.TransactionHash.String(), IsCommitted: receipt.Outcome.IsCommitted(),
		},
		StateDigest: receipt.Result.StateDigest.String(),
	}, nil
}

// queryWithLabel runs a query and returns the label that came with its result set.
func (a *attempt) queryWithLabel(query string, visit func(*sqlclient.Row), arguments ...driver.Value) (history.Label, error) {
	if _, err := a.conn.Query(query, visit, arguments...); err != nil {
		return history.Label{}, err
	}
	match := labelPattern.FindStringSubmatch(a.conn.Columns()[0])
	if match == nil {
		return history.Label{}, fmt.Errorf("%s: %w: no height in the columns %q", query, sqlclient.ErrUnexpectedResult, a.conn.Columns())
	}
	height, err := strconv.ParseUint(match[1], 10, 64)
	return history.Label{Height: height, IsStale: match[2] != ""}, err
}

// settleOutcome asks the party's nodes until one gives a final answer, and then records the transaction.
func (s *Session) settleOutcome(record *history.Transaction, lookupKey, repeatableWrite string) {
	c := s.newClient(uint64(record.ID), 5*shortClientTimeout)
	defer c.closeConnections()
	for ; s.t.Context().Err() == nil; time.Sleep(2 * errorBackoff) {
		replica := DrawElement(c.random, s.replicas[record.Party])
		conn, err := c.getConnection(replica)
		if err == nil && repeatableWrite != "" {
			err = s.repeatWrite(conn, record, lookupKey, repeatableWrite)
		} else if err == nil {
			err = s.lookUpOutcome(conn, record, lookupKey)
		}
		if err != nil && !s.reportClientError(replica.Name, record, err) {
			s.setLookupPending(record, lookupKey, fmt.Errorf("%s: %w", replica.Name, err))
			c.closeConnection(replica.Name)
			continue
		}
		if !s.Network.IsRunning(record.Node) {
			s.Statistics.AddCount("outcomes settled while the origin was down", 1)
		}
		s.Statistics.AddDuration("time to settle an unknown outcome", s.GetElapsed()-record.End)
		record.WasLookedUp, record.LookupEnd = true, s.GetElapsed()
		s.recordTransaction(record)
		return
	}
}

// repeatWrite either commits the write, or learns the position at which it was already committed.
func (s *Session) repeatWrite(conn *sqlclient.Conn, record *history.Transaction, idempotencyKey, query string) error {
	if err := setIdempotencyKey(conn, idempotencyKey); err != nil {
		return err
	}
	_, receipt, err := conn.Commit(query)
	if err != nil {
		return err
	}
	s.Statistics.AddCount("outcomes settled by a retry with the idempotency key", 1)
	record.Outcome = history.Committed
	record.Receipt, err = s.verifyReceipt(receipt)
	return err
}

func (s *Session) lookUpOutcome(conn *sqlclient.Conn, record *history.Transaction, lookupKey string) error {
	answer, err := conn.QueryText("SELECT LEDGER_OUTCOME(?)", lookupKey)
	switch {
	case err != nil:
		return err
	case answer == "pending":
		return errPending
	case answer == string(history.NotCommitted):
		record.Outcome = history.NotCommitted
		return nil
	}
	record.Receipt, err = s.verifyReceipt([]byte(answer))
	if err != nil {
		return err
	}
	record.Outcome = history.Aborted
	if record.Receipt.IsCommitted {
		record.Outcome = history.Committed
	}
	return nil
}

func setIdempotencyKey(conn *sqlclient.Conn, key string) error {
	_, err := conn.Exec("SET idempotency_key = '" + key + "'")
	return err
}
