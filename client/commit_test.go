package client

import (
	"errors"
	"io"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/iotest"
	"time"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
	"github.com/vinterhall/vinterdb/internal/txn"
)

func TestRepeatedExecHasTheFirstResult(t *testing.T) {
	const insert = "INSERT INTO counters (n) VALUES (?)"
	f, ctx := newFixture(t, 1), t.Context()
	f.servers[0].LosesOutcomes.Store(true)
	first, err := f.ExecWithKey(ctx, "order", insert, 5)
	require.NoError(t, err)
	require.Equal(t, Result{Receipt: first.Receipt, LastInsertID: 2}, first)

	repeated, err := f.ExecWithKey(ctx, "order", insert, 5)
	require.NoError(t, err)
	require.Equal(t, Result{Receipt: first.Receipt, LastInsertID: 2, WasCommittedEarlier: true}, repeated)
	_, err = f.ExecWithKey(ctx, "order", insert, 6)
	require.EqualValues(t, keyReusedNumber, sqlclient.GetErrorNumber(err), err)
}

func TestCommitWithoutARequestRecordIsNotConfirmedAsAStatement(t *testing.T) {
	const insert = "INSERT INTO counters (n) VALUES (1)"
	f := newFixture(t, 1)
	f.servers[0].OmitsRequestRecords.Store(true)
	first, err := f.ExecWithKey(t.Context(), "order", insert)
	require.NoError(t, err)

	_, err = f.ExecWithKey(t.Context(), "order", insert)
	require.ErrorAs(t, err, new(*UnknownOutcomeError))
	require.NotErrorAs(t, err, new(exhaustedError))
	receipt, err := f.ResolveKey(t.Context(), "order")
	require.NoError(t, err)
	require.Equal(t, first.Receipt.Position, receipt.Position)
}

func TestOwnCommitWithAnUnreadableRequestRecordIsComparedAgain(t *testing.T) {
	f := newFixture(t, 1)
	f.servers[0].OmitsRequestRecords.Store(true)
	f.servers[0].LosesOutcomes.Store(true)
	f.retryTimeout = 100 * time.Millisecond
	_, err := f.Exec(t.Context(), increment)
	require.ErrorAs(t, err, new(*UnknownOutcomeError))
	require.ErrorAs(t, err, new(exhaustedError))
}

func TestPendingVoteIsAnErrorAfterALostReplyAndInARepetition(t *testing.T) {
	f := newFixture(t, 1)
	_, err := f.Exec(t.Context(), "CREATE TABLE prices (id INT PRIMARY KEY) POLICY (ALTER BY QUORUM)")
	require.NoError(t, err)
	f.servers[0].LosesOutcomes.Store(true)
	for range 2 {
		_, err = f.ExecWithKey(t.Context(), "migration", "ALTER TABLE prices ADD fee INT")
		require.EqualValues(t, votePendingNumber, sqlclient.GetErrorNumber(err), err)
	}
}

func TestFailedFunctionReportsTheCommitOfAnEarlierCall(t *testing.T) {
	f, errSoldOut := newFixture(t, 1), errors.New("sold out")
	earlier := f.servers[0].OpenDB("multiStatements=true")
	result, err := f.RunTransactionWithKey(t.Context(), "order", func(*Transaction) error {
		sqltest.ExecuteAll(t, earlier, "SET idempotency_key = 'order'; "+increment)
		return errSoldOut
	})
	require.NoError(t, err)
	require.True(t, result.WasCommittedEarlier)
	require.NotNil(t, result.Receipt)

	_, err = f.RunTransactionWithKey(t.Context(), "unused", func(*Transaction) error { return errSoldOut })
	require.Equal(t, errSoldOut, err)
}

func TestStaleNodeDecidesNoOutcome(t *testing.T) {
	f, ctx := newFixture(t, 1), t.Context()
	f.servers[0].IsStale.Store(true)
	f.retryTimeout = time.Millisecond
	_, err := f.FindReceipt(ctx, "order")
	require.ErrorContains(t, err, "stale")
	_, err = f.ExecWithKey(ctx, "order", increment)
	require.ErrorAs(t, err, new(*UnknownOutcomeError))
	_, err = f.RunTransaction(ctx, func(transaction *Transaction) error {
		_ = transaction.QueryRow(ctx, "SELECT n FROM counters").Scan(new(int))
		return errors.New("sold out")
	})
	require.ErrorContains(t, err, "stale")
}

func TestExecRefusesAStatementThatDoesNotCommit(t *testing.T) {
	f := newFixture(t, 1)
	for index, statement := range []string{"BEGIN", "LOCK TABLES counters READ", "SET autocommit = 0", "SELECT 1, 2, NULL"} {
		_, err := f.Exec(t.Context(), statement)
		require.ErrorContains(t, err, "expected a write")
		_, err = f.Exec(t.Context(), increment)
		require.NoError(t, err)
		f.requireCounter(index + 1)
	}
}

func TestFileThatCannotBeReadToItsEndCommitsNothing(t *testing.T) {
	const load = "/* import */ LOAD DATA LOCAL INFILE 'Reader::counters' REPLACE INTO TABLE counters"
	f, ctx, readErr := newFixture(t, 1), t.Context(), errors.New("damaged archive")
	mysql.RegisterReaderHandler("counters", func() io.Reader { return io.MultiReader(strings.NewReader("1\t7\n"), iotest.ErrReader(readErr)) })
	defer mysql.DeregisterReaderHandler("counters")
	_, err := f.Exec(ctx, load)
	require.ErrorIs(t, err, readErr)
	_, err = f.RunTransaction(ctx, func(transaction *Transaction) error {
		_, _ = transaction.Exec(ctx, load)
		return nil
	})
	require.ErrorIs(t, err, readErr)
	f.requireCounter(0)

	readErr = io.EOF
	result, err := f.Exec(ctx, load)
	require.NoError(t, err)
	require.NotNil(t, result.Receipt)
	f.requireCounter(7)
}

func TestConsumedReaderIsNotLoadedAgain(t *testing.T) {
	f, stream := newFixture(t, 1), strings.NewReader("2\t7\n")
	mysql.RegisterReaderHandler("stream", func() io.Reader { return stream })
	defer mysql.DeregisterReaderHandler("stream")
	f.interceptNextCommit(func() error { return &txn.UnknownOutcomeError{} })
	_, err := f.Exec(t.Context(), "LOAD DATA LOCAL INFILE 'Reader::stream' INTO TABLE counters")
	require.ErrorContains(t, err, "did not commit")
}

func TestLoadDataUnderACommittedKeyIsComparedWithTheFirstFile(t *testing.T) {
	const load = "LOAD DATA LOCAL INFILE 'Reader::keyed' INTO TABLE counters"
	f, content := newFixture(t, 1), "2\t7\n"
	mysql.RegisterReaderHandler("keyed", func() io.Reader { return strings.NewReader(content) })
	defer mysql.DeregisterReaderHandler("keyed")
	f.servers[0].LosesOutcomes.Store(true)
	first, err := f.ExecWithKey(t.Context(), "delivery", load)
	require.NoError(t, err)

	repeated, err := f.ExecWithKey(t.Context(), "delivery", load)
	require.NoError(t, err)
	require.Equal(t, Result{Receipt: first.Receipt, WasCommittedEarlier: true}, repeated)
	content = "3\t8\n"
	_, err = f.ExecWithKey(t.Context(), "delivery", load)
	require.EqualValues(t, keyReusedNumber, sqlclient.GetErrorNumber(err), err)
}

func TestRefusedConnectionDecidesNoOutcome(t *testing.T) {
	f, ctx := newFixture(t, 1), t.Context()
	admin := f.servers[0].OpenDB("")
	sqltest.ExecuteAll(t, admin, "CREATE USER clerk IDENTIFIED BY 'a long password'", "GRANT ALL ON *.* TO clerk")
	clerk, err := Open(ctx, Config{DSNs: []string{f.servers[0].FormatDSN("clerk", "a long password")}})
	require.NoError(t, err)
	defer clerk.Close()
	_, err = f.ExecWithKey(ctx, "payment", increment)
	require.NoError(t, err)

	sqltest.ExecuteAll(t, admin, "ALTER USER clerk ACCOUNT LOCK")
	_, err = clerk.ExecWithKey(ctx, "payment", increment)
	require.ErrorAs(t, err, new(*UnknownOutcomeError))
}

func TestOverlappingCallReportsThatAnotherCommittedItsKey(t *testing.T) {
	f, ctx := newFixture(t, 1), t.Context()
	other, err := Open(ctx, f.config)
	require.NoError(t, err)
	defer other.Close()
	var first Result
	second, err := f.RunTransactionWithKey(ctx, "order", func(transaction *Transaction) (err error) {
		if first, err = other.RunTransactionWithKey(ctx, "order", f.runIncrement); err != nil {
			return err
		}
		return f.runIncrement(transaction)
	})
	require.NoError(t, err)
	require.False(t, first.WasCommittedEarlier)
	require.Equal(t, Result{Receipt: first.Receipt, WasCommittedEarlier: true}, second)
	f.requireCounter(1)
}

func TestLoadDataWithoutItsFileIsNotConfirmedByItsKey(t *testing.T) {
	f, path := newFixture(t, 1), filepath.Join(t.TempDir(), "counters.tsv")
	require.NoError(t, os.WriteFile(path, []byte("2\t7\n"), 0o600))
	mysql.RegisterLocalFile(path)
	defer mysql.DeregisterLocalFile(path)
	first, err := f.ExecWithKey(t.Context(), "delivery", "LOAD DATA LOCAL INFILE ? INTO TABLE counters", path)
	require.NoError(t, err)
	require.NoError(t, os.Remove(path))
	_, err = f.ExecWithKey(t.Context(), "delivery", "LOAD DATA LOCAL INFILE ? INTO TABLE counters", path)
	require.ErrorAs(t, err, new(*UnknownOutcomeError))
	require.ErrorIs(t, err, os.ErrNotExist)
	receipt, err := f.ResolveKey(t.Context(), "delivery")
	require.NoError(t, err)
	require.Equal(t, first.Receipt.Position, receipt.Position)
}

func TestFailedLoadDataEndsItsTransactionWithItsOwnError(t *testing.T) {
	f, ctx := newFixture(t, 1), t.Context()
	f.retryTimeout = time.Second
	mysql.RegisterReaderHandler("invalid", func() io.Reader { return strings.NewReader("2\tseven\n") })
	defer mysql.DeregisterReaderHandler("invalid")
	_, err := f.RunTransaction(ctx, func(transaction *Transaction) error {
		_, _ = transaction.Exec(ctx, "LOAD DATA LOCAL INFILE 'Reader::invalid' INTO TABLE counters")
		return f.runIncrement(transaction)
	})
	require.EqualValues(t, 1366, sqlclient.GetErrorNumber(err), err)
}
