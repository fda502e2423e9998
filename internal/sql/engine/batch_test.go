package engine_test

import (
	"errors"
	"fmt"
	"regexp"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
	"github.com/vinterhall/vinterdb/internal/txn"
)

func TestBatchAsOfUsesThePrimaryKeyOfThatHeight(t *testing.T) {
	node := sqltest.NewNetwork(t, nil).StartNode(1, nil)
	db := node.OpenDB("")
	sqltest.ExecuteAll(t, db, "CREATE TABLE shipments (id INT PRIMARY KEY, code CHAR(1))", "CREATE TABLE copies (id INT, code CHAR(1))",
		"INSERT INTO shipments VALUES (1, NULL), (2, 'a'), (3, 'a'), (4, 'b')")
	height := node.Store().Height()
	sqltest.ExecuteAll(t, db, "DELETE FROM shipments WHERE id IN (1, 3)", "ALTER TABLE shipments DROP PRIMARY KEY, MODIFY code CHAR(1) NOT NULL, ADD PRIMARY KEY (code)",
		fmt.Sprintf("BATCH LIMIT 2 INSERT INTO copies SELECT * FROM shipments AS OF %d", height))
	require.Equal(t, "1,2,3,4", sqltest.QueryText(t, db, "SELECT id FROM copies ORDER BY id"))
}

func TestBatchWithCommittedRowsGivesNoRetryableError(t *testing.T) {
	for _, failure := range []struct {
		commitNumber int64
		cause        error
	}{{2, txn.ErrSchemaChanged}, {2, txn.ErrStopping}, {1, &txn.UnknownOutcomeError{}}} {
		_, origin, db := startNode(t, nil)
		var commitCount atomic.Int64
		origin.BeforeCommit.Store(new(func() error {
			if commitCount.Add(1) >= failure.commitNumber {
				return failure.cause
			}
			return nil
		}))
		actual := requireCode(t, db, sqlerror.CodeUnknownOutcome, "BATCH LIMIT 1 UPDATE stock SET quantity = quantity + 1")
		require.Contains(t, actual.Message, fmt.Sprintf("after %d committed transactions", failure.commitNumber-1))
	}
}

func TestBatchNamesTheLastKeyOfATransactionWithAnUnknownOutcome(t *testing.T) {
	_, origin, db := startNode(t, nil)
	sqltest.ExecuteAll(t, db, "CREATE TABLE parts (id INT PRIMARY KEY, quantity INT)", "INSERT INTO parts VALUES (10, 0), (20, 0), (30, 0), (40, 0), (50, 0)")
	var commitCount atomic.Int64
	origin.BeforeCommit.Store(new(func() error {
		origin.LosesOutcomes.Store(commitCount.Add(1) == 2)
		return nil
	}))
	actual := requireCode(t, db, sqlerror.CodeUnknownOutcome, "BATCH LIMIT 2 UPDATE parts SET quantity = quantity + 1")
	require.Regexp(t, `primary key \(20\)\. If the following transaction committed, .* primary key \(40\)`, actual.Message)
}

func TestBatchStopsWhenItsKeyNamesAnotherColumn(t *testing.T) {
	for _, change := range []string{
		"ALTER TABLE stock RENAME COLUMN id TO old_id, RENAME COLUMN quantity TO id",
		"RENAME TABLE stock TO old_stock, new_stock TO stock",
		"ALTER TABLE stock MODIFY id VARCHAR(9)",
		"DROP TABLE stock; CREATE TABLE stock LIKE new_stock",
		"RENAME TABLE stock TO old_stock, new_stock TO stock; DROP TABLE old_stock",
	} {
		network, origin, db := startNode(t, nil)
		migrator := network.StartNode(1, nil).OpenDB("")
		sqltest.ExecuteAll(t, migrator, "CREATE TABLE new_stock LIKE stock")
		var commitCount atomic.Int64
		origin.BeforeCommit.Store(new(func() (err error) {
			if commitCount.Add(1) == 2 {
				for statement := range strings.SplitSeq(change, "; ") {
					_, statementErr := migrator.Exec(statement)
					err = errors.Join(err, statementErr)
				}
			}
			return err
		}))
		require.Contains(t, requireCode(t, db, sqlerror.CodeUnknownOutcome, "BATCH LIMIT 1 UPDATE stock SET note = 'counted'").Message, "primary key (1)")
	}
}

func TestBatchContinuesAfterARewriteThatKeepsItsKey(t *testing.T) {
	network, origin, db := startNode(t, nil)
	migrator := network.StartNode(1, nil).OpenDB("")
	origin.BeforeCommit.Store(new(sync.OnceValue(func() error {
		_, err := migrator.Exec("ALTER TABLE stock MODIFY quantity DECIMAL(12, 2)")
		return err
	})))
	sqltest.ExecuteAll(t, db, "BATCH LIMIT 1 UPDATE stock SET note = 'counted'")
	require.Equal(t, "counted", sqltest.QueryText(t, db, "SELECT DISTINCT note FROM stock"))
}

func TestBatchContinuesAboveTheKeyInItsError(t *testing.T) {
	for keyType, keys := range map[string][2]string{
		"VARCHAR(20) COLLATE utf8mb4_bin": {"'bolt\u00a0M2'", "'bolt\u00a0M3'"},
		"VARCHAR(20)":                     {`'it''s \\ 1'`, `'it''s \\ 2'`},
		"VARBINARY(4)":                    {"X'FF00'", "X'FF01'"},
		"ENUM('small', 'large')":          {"'small'", "'large'"},
		"DECIMAL(5,2)":                    {"1.25", "1.26"},
		"FLOAT":                           {"0.1", "0.2"},
		"DATETIME":                        {"'2027-01-01 10:00:00'", "'2027-01-01 11:00:00'"},
		"TIMESTAMP":                       {"'2027-01-01 10:00:00'", "'2027-01-01 11:00:00'"},
	} {
		t.Run(keyType, func(t *testing.T) {
			_, _, db := startNode(t, nil)
			sqltest.ExecuteAll(t, db, "CREATE TABLE parts (id "+keyType+" PRIMARY KEY, quantity INT CHECK (quantity < 3))",
				"INSERT INTO parts VALUES ("+keys[0]+", 1), ("+keys[1]+", 2)")
			_, err := db.Exec("BATCH LIMIT 1 UPDATE parts SET quantity = quantity + 1")
			require.Error(t, err)
			match := regexp.MustCompile(`including primary key \((.*?)\)`).FindStringSubmatch(err.Error())
			require.NotNil(t, match, err)
			require.Equal(t, 1, queryValue[int](t, db, "SELECT COUNT(*) FROM parts WHERE id > "+match[1]), err)
		})
	}
}

func TestBatchUsesItsInitialLedgerHeight(t *testing.T) {
	node := sqltest.NewNetwork(t, nil).StartNode(1, nil)
	db := node.OpenDB("")
	db.SetMaxOpenConns(1)
	sqltest.ExecuteAll(t, db, "CREATE TABLE offers (id INT PRIMARY KEY, height BIGINT)", "INSERT INTO offers VALUES (1, 1), (2, 1), (3, 1000)")
	initialHeight := node.Store().Height()
	sqltest.ExecuteAll(t, db, "BATCH LIMIT 1 UPDATE offers SET height = LEDGER_HEIGHT() WHERE height <= LEDGER_HEIGHT()")
	require.Equal(t, fmt.Sprintf("%d,%[1]d,1000", initialHeight), sqltest.QueryText(t, db, "SELECT height FROM offers ORDER BY id"))
	require.Equal(t, fmt.Sprint(node.Store().Height()), sqltest.QueryText(t, db, "SELECT LEDGER_HEIGHT()"))
}

func TestBatchAsOfReadsOneHeight(t *testing.T) {
	for _, asOf := range []string{"LEDGER_HEIGHT()", "TIMESTAMP(NOW(6) + INTERVAL 50 SECOND)"} {
		t.Run(asOf, func(t *testing.T) {
			network, origin, db := startNode(t, nil)
			writer := network.StartNode(1, nil).OpenDB("")
			sqltest.ExecuteAll(t, db, "CREATE TABLE balances (id INT PRIMARY KEY, amount INT)", "CREATE TABLE copies LIKE balances", "INSERT INTO balances VALUES (1, 0), (2, 0)")
			origin.BeforeCommit.Store(new(sync.OnceValue(func() error {
				_, err := writer.Exec("UPDATE balances SET amount = 1")
				return err
			})))
			sqltest.ExecuteAll(t, db, "BATCH LIMIT 1 INSERT INTO copies SELECT * FROM balances AS OF "+asOf)
			require.Equal(t, "0,0", sqltest.QueryText(t, db, "SELECT amount FROM copies"))
		})
	}
}
