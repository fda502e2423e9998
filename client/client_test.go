package client

import (
	"context"
	"database/sql"
	"database/sql/driver"
	"errors"
	"fmt"
	"syscall"
	"testing"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof"
)

const increment = "UPDATE counters SET n = n + 1 WHERE id = 1"

func formatDSN(server *sqltest.Node) string {
	return server.FormatDSN(sqltest.AdminUser, sqltest.AdminPassword)
}

// fixture has one connection per pool, so a leaked connection or transaction affects the next call.
type fixture struct {
	*Client
	t       *testing.T
	config  Config
	servers []*sqltest.Node
	other   *sqltest.Node // of another party
	otherDB *sql.DB
}

func newFixture(t *testing.T, nodeCount int) *fixture {
	return newFixtureOnNetwork(t, sqltest.NewNetwork(t, nil), nodeCount)
}

func newFixtureOnNetwork(t *testing.T, network *sqltest.Network, nodeCount int) *fixture {
	network.Replay.Now = proof.NewTimestamp(time.Now())
	f := &fixture{t: t, config: Config{MaxConnections: 1}, other: network.StartNode(2, nil)}
	f.otherDB = f.other.OpenDB("")
	for range nodeCount {
		server := network.StartNode(1, nil)
		f.servers, f.config.DSNs = append(f.servers, server), append(f.config.DSNs, formatDSN(server))
	}
	var err error
	f.Client, err = Open(t.Context(), f.config)
	require.NoError(t, err)
	t.Cleanup(func() { f.Close() })
	for _, statement := range []string{"CREATE TABLE counters (id INT AUTO_INCREMENT PRIMARY KEY, n INT)", "INSERT INTO counters (n) VALUES (0)"} {
		_, err := f.Exec(t.Context(), statement)
		require.NoError(t, err)
	}
	return f
}

func (f *fixture) requireCounter(expected int) Label {
	f.t.Helper()
	var actual int
	row := f.QueryRow(f.t.Context(), "SELECT n FROM counters WHERE id = ?", 1)
	require.NoError(f.t, row.Scan(&actual))
	require.Equal(f.t, expected, actual)
	return row.Label
}

func (f *fixture) interceptNextCommit(intercept func() error) {
	f.servers[0].BeforeCommit.Store(new(func() error {
		f.servers[0].BeforeCommit.Store(nil)
		return intercept()
	}))
}

func (f *fixture) runIncrement(transaction *Transaction) error {
	_, err := transaction.Exec(f.t.Context(), increment)
	return err
}

func TestReceiptAndLabel(t *testing.T) {
	f, ctx := newFixture(t, 1), t.Context()
	result, err := f.Exec(ctx, "INSERT INTO counters (n) VALUES (?), (?)", 5, 6)
	require.NoError(t, err)
	require.EqualValues(t, 2, result.LastInsertID)
	require.NotZero(t, result.Receipt.Position)
	height := f.servers[0].Store().Height()

	rows, err := f.QueryAfter(ctx, height, "SELECT n AS `a@9.b`, id FROM counters WHERE n < 0")
	require.NoError(t, err)
	require.Equal(t, Label{Height: height}, rows.Label)
	require.Equal(t, []string{"a@9.b", "id"}, rows.Columns())
	require.False(t, rows.Next())
	require.ErrorContains(t, f.QueryRow(ctx, "SELECT n FROM counters AS `a@9.b`").Scan(new(int)), "exactly one height label")
	require.EqualValues(t, 1792, sqlclient.GetErrorNumber(f.QueryRow(ctx, increment).Scan()))

	result, err = f.RunTransaction(ctx, func(*Transaction) error { return nil })
	require.NoError(t, err)
	require.Nil(t, result.Receipt, "the connection's previous receipt must not be returned")
}

func TestConflictIsRetried(t *testing.T) {
	f, ctx := newFixture(t, 1), t.Context()
	f.interceptNextCommit(func() error {
		_, err := f.otherDB.Exec(increment)
		return err
	})
	var readValues []int
	_, err := f.RunTransaction(ctx, func(transaction *Transaction) error {
		var n int
		readErr := transaction.QueryRow(ctx, "SELECT n FROM counters").Scan(&n)
		readValues = append(readValues, n)
		_, err := transaction.Exec(ctx, "UPDATE counters SET n = ?", n+10)
		return errors.Join(readErr, err)
	})
	require.NoError(t, err)
	require.Equal(t, []int{0, 1}, readValues)
	f.requireCounter(11)
}

func TestRefusedCommitIsRetried(t *testing.T) {
	f := newFixture(t, 1)
	for index, refusal := range []error{txn.ErrOverloaded, txn.ErrStale, &txn.UnknownOutcomeError{}} {
		f.interceptNextCommit(func() error { return refusal })
		_, err := f.Exec(t.Context(), increment)
		require.NoError(t, err)
		f.requireCounter(index + 1)
	}
}

func TestFailedTransactionLeavesNothingOnItsConnection(t *testing.T) {
	f := newFixture(t, 1)
	canceledContext, cancel := context.WithCancel(t.Context())
	_, err := f.RunTransaction(canceledContext, func(transaction *Transaction) error {
		defer cancel()
		return f.runIncrement(transaction)
	})
	require.Equal(t, context.Canceled, err)
	_, err = f.RunTransaction(t.Context(), func(transaction *Transaction) error {
		require.NoError(t, f.runIncrement(transaction))
		_, err := transaction.Query(t.Context(), "SELECT n FROM counters")
		return errors.Join(err, f.runIncrement(transaction))
	})
	require.ErrorContains(t, err, "still open")
	require.Panics(t, func() {
		_, _ = f.RunTransaction(t.Context(), func(transaction *Transaction) error { panic(f.runIncrement(transaction)) })
	})
	_, err = f.Exec(t.Context(), "UPDATE counters SET n = ?", struct{}{})
	require.Regexp(t, "^sql: converting argument", err)

	_, err = f.RunTransaction(t.Context(), f.runIncrement)
	require.NoError(t, err)
	f.requireCounter(1)
}

func TestIgnoredErrorDoesNotCommitPartOfTransaction(t *testing.T) {
	f, attemptCount := newFixture(t, 1), 0
	_, err := f.RunTransaction(t.Context(), func(transaction *Transaction) error {
		_ = f.runIncrement(transaction)
		attemptCount++
		if attemptCount == 1 {
			var id int
			require.NoError(t, transaction.QueryRow(t.Context(), "SELECT CONNECTION_ID()").Scan(&id))
			_, _ = transaction.Exec(t.Context(), "KILL ?", id)
		}
		_ = f.runIncrement(transaction)
		return nil
	})
	require.NoError(t, err)
	require.Equal(t, 2, attemptCount)
	f.requireCounter(2)
}

func TestUnknownOutcomeIsResolvedByKey(t *testing.T) {
	f := newFixture(t, 1)
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	hasReturned := make(chan struct{})
	f.interceptNextCommit(func() error {
		cancel()
		<-hasReturned
		return nil
	})
	_, err := f.Exec(ctx, increment)
	height := f.requireCounter(0).Height
	close(hasReturned)
	var unknown *UnknownOutcomeError
	require.ErrorAs(t, err, &unknown)

	require.NoError(t, f.servers[0].WaitForHeight(t.Context(), height+1))
	receipt, err := f.ResolveOutcome(t.Context(), unknown.Key)
	require.NoError(t, err)
	repeated, err := f.RunTransactionWithKey(t.Context(), unknown.Key, func(*Transaction) error { return errors.New("must not run") })
	require.NoError(t, err)
	require.Equal(t, Result{Receipt: receipt, WasCommittedEarlier: true}, repeated)
	f.requireCounter(1)
	_, err = f.ResolveOutcome(t.Context(), "unused")
	require.ErrorIs(t, err, ErrNotCommitted)
}

func TestConnectionsLeaveStaleNode(t *testing.T) {
	f := newFixture(t, 2)
	db, err := OpenDB(t.Context(), f.config)
	require.NoError(t, err)
	defer db.Close()
	for index, stale := range f.servers {
		require.Eventually(t, f.monitor.Nodes[1-index].IsCurrent, clustertest.Timeout, 10*time.Millisecond)
		stale.IsStale.Store(true)
		require.False(t, f.requireCounter(index).IsStale)
		_, err := f.Exec(t.Context(), increment)
		require.NoError(t, err)
		clustertest.WaitUntil(t, func() error { return db.QueryRow("SELECT n FROM counters WHERE NOT LEDGER_IS_STALE()").Scan(new(int)) })
		stale.IsStale.Store(false)
	}

	for _, server := range f.servers {
		server.IsStale.Store(true)
	}
	require.True(t, f.requireCounter(2).IsStale)
	f.retryTimeout = time.Millisecond
	_, err = f.Exec(t.Context(), increment)
	require.EqualValues(t, 1290, sqlclient.GetErrorNumber(err))
}

func TestInvalidConfig(t *testing.T) {
	f := newFixture(t, 1)
	_, err := Open(t.Context(), Config{DSNs: []string{f.other.FormatDSN(sqltest.AdminUser, "wrong")}})
	require.EqualValues(t, 1045, sqlclient.GetErrorNumber(err))

	for range 20 {
		_, err = Open(t.Context(), Config{DSNs: append(f.config.DSNs, formatDSN(f.other))})
		require.ErrorIs(t, err, ErrMixedParties)
	}
}

func TestArgumentThatResemblesALabelIsAccepted(t *testing.T) {
	f := newFixture(t, 1)
	var address string
	row := f.QueryRow(t.Context(), "SELECT LOWER(?) FROM counters", "Bob@163.com")
	require.NoError(t, row.Scan(&address))
	require.Equal(t, "bob@163.com", address)
	require.Equal(t, Label{Height: f.servers[0].Store().Height()}, row.Label)
}

func TestRefusedQueryLeavesNoTransactionOnItsConnection(t *testing.T) {
	f, ctx := newFixture(t, 1), t.Context()
	require.Error(t, f.QueryRow(ctx, "START TRANSACTION READ ONLY").Scan())
	f.requireCounter(0)
	_, err := f.Exec(ctx, increment)
	require.NoError(t, err)
	f.requireCounter(1)
}

// failingConnector returns err for every connection.
type failingConnector struct {
	driver.Connector
	err error
}

func (c failingConnector) Connect(context.Context) (driver.Conn, error) { return nil, c.err }

// A stale node refuses the login for an account or database that it has not received.
func TestRefusedLoginIsFinalOnlyIfNoNodeHasATransientFailure(t *testing.T) {
	isRetried := func(nodeErrors ...error) bool {
		pool := sql.OpenDB(failingConnector{err: connectError{fmt.Errorf("no node is usable: %w", errors.Join(nodeErrors...))}})
		defer pool.Close()
		_, err := acquireSession(t.Context(), pool)
		return errors.As(err, new(retryableError))
	}
	for _, refusal := range []error{&mysql.MySQLError{Number: 1045}, &mysql.MySQLError{Number: 1049}} {
		require.False(t, isRetried(refusal, refusal))
		for _, transient := range []error{syscall.ECONNREFUSED, &mysql.MySQLError{Number: 1040}} {
			require.True(t, isRetried(refusal, transient))
			require.True(t, isRetried(errors.Join(transient, refusal), refusal))
		}
	}
}
