package sql_test

import (
	"fmt"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof"
)

// newNetworkWithSmallTransactions limits a transaction to 10 writes.
func newNetworkWithSmallTransactions(t *testing.T) *sqltest.Network {
	return sqltest.NewNetwork(t, func(limits *proof.Limits) { limits.MaxTransactionWrites = 10 })
}

// formatTuples formats each number from 1 to count.
func formatTuples(format string, count int) string {
	tuples := make([]string, count)
	for index := range tuples {
		tuples[index] = fmt.Sprintf(format, index+1)
	}
	return strings.Join(tuples, ",")
}

func TestBatchedStatementsEqualAtomicOnes(t *testing.T) {
	db := sqltest.NewNetwork(t, nil).StartNode(1, nil).OpenDB("time_zone=%27%2B02%3A00%27&sql_select_limit=1")
	for keyType, keyFormat := range map[string]string{
		"INT": "-%d", "DECIMAL(5,2)": "%d.10", "FLOAT": "%d.1", "VARCHAR(9)": "'Å%d'", "BINARY(4)": "0xff%02d", "TIMESTAMP": "'2027-01-%02d'",
		"DATE": "'2027-01-%02d'", "TIME": "'%d:00:00'", "YEAR": "%d", "BIT(8)": "%d", "ENUM(" + formatTuples("'%d0'", 11) + ")": "'%d0'",
	} {
		for _, primaryKey := range []string{"id", "kind, id"} {
			results := map[string][]string{}
			for _, prefix := range []string{"", "BATCH LIMIT 3 "} {
				sqltest.ExecuteAll(t, db, "DROP TABLE IF EXISTS items, copies", fmt.Sprintf("CREATE TABLE items (id %s, kind INT, amount INT, PRIMARY KEY (%s), KEY (amount))", keyType, primaryKey),
					"CREATE TABLE copies LIKE items", "INSERT INTO items VALUES "+formatTuples("("+keyFormat+", %[1]d %% 2, %[1]d)", 11))
				for _, statement := range []string{
					"INSERT INTO copies SELECT * FROM items WHERE amount BETWEEN ? AND ?",
					"UPDATE items AS i SET amount = amount + ? WHERE i.amount < ? OR kind = 1 -- where",
					"INSERT INTO copies SELECT id, kind, amount * ? FROM trade.items ON DUPLICATE KEY UPDATE amount = ?",
					"DELETE FROM items WHERE amount > ? AND kind IN (SELECT kind FROM copies WHERE amount = ?) AND amount % 3 > 0;",
				} {
					result, err := db.Exec(prefix+statement, 2, 7)
					require.NoError(t, err, "%s: %s", keyType, prefix+statement)
					results[prefix] = append(results[prefix], fmt.Sprint(result.RowsAffected()),
						sqltest.QueryText(t, db, "SELECT * FROM items UNION ALL SELECT * FROM copies ORDER BY 3, 2, 1 LIMIT 99"))
				}
			}
			require.Equal(t, results[""], results["BATCH LIMIT 3 "], "%s, PRIMARY KEY (%s)", keyType, primaryKey)
		}
	}
}

func TestBatchCompletesDespiteConcurrentWritesAndOverload(t *testing.T) {
	network := newNetworkWithSmallTransactions(t)
	node, other := network.StartNode(1, nil), network.StartNode(2, nil).OpenDB("unique_checks=0")
	sqltest.ExecuteAll(t, other, "CREATE TABLE items (id INT PRIMARY KEY, amount INT, KEY (amount))", "INSERT INTO items VALUES "+formatTuples("(%d0, 1)", 25))
	commitCount := 0
	node.BeforeCommit.Store(new(func() error {
		commitCount++
		if commitCount == 2 {
			return txn.ErrOverloaded
		}
		statement := fmt.Sprintf("REPLACE INTO items VALUES (%d1, 1)", commitCount)
		if commitCount == 1 {
			statement += ", (250, 5)"
		}
		_, err := other.Exec(statement)
		return err
	}))
	sqltest.ExecuteAll(t, node.OpenDB(""), "BATCH LIMIT 10 DELETE FROM items WHERE amount = 1")
	require.Equal(t, "11 1,31 1,41 1,250 5", sqltest.QueryText(t, other, "SELECT * FROM items ORDER BY id"))

	_, err := node.OpenDB("").Exec("INSERT INTO items SELECT 0, SUM(amount) FROM items")
	require.Regexp(t, "1213.*BATCH LIMIT.*AS OF.*try restarting transaction$", err)
}

func TestLargeStatementsReportTheirLimitRemedyAndProgress(t *testing.T) {
	node := newNetworkWithSmallTransactions(t).StartNode(1, nil)
	db, dump := node.OpenDB(""), node.OpenDB("unique_checks=0")
	insert := "INSERT INTO items VALUES " + formatTuples("(%d, %[1]d)", 25)
	sqltest.ExecuteAll(t, db, "CREATE TABLE items (id INT PRIMARY KEY, amount INT CHECK (amount < 30))", "CREATE TABLE keyless (amount INT)")
	_, err := db.Exec(insert)
	require.Regexp(t, "1197.*10.*BATCH LIMIT", err)
	sqltest.ExecuteAll(t, dump, insert)

	_, err = db.Exec("BATCH LIMIT 10 UPDATE items SET amount = amount + 7")
	require.Regexp(t, `3819.* 2 committed transactions with 20 affected rows, up to and including primary key \(20\): `, err)
	require.Equal(t, "25 20", sqltest.QueryText(t, db, "SELECT COUNT(*), SUM(amount = id + 7) FROM items"))
	_, err = dump.Exec("INSERT INTO items VALUES " + formatTuples("(-%d, %[1]d)", 35))
	require.ErrorContains(t, err, "3819")
	require.Equal(t, "25", sqltest.QueryText(t, db, "SELECT COUNT(*) FROM items"))

	partyConnections{1: db, 2: node.OpenDB("autocommit=0"), 3: node.OpenDB("time_zone=%27Europe%2FStockholm%27")}.runStatements(t, []partyStatement{
		{1, "BATCH LIMIT 0 DELETE FROM items", sqlerror.CodeSyntax},
		{1, "BATCH LIMIT 11 DELETE FROM items", sqlerror.CodeTransactionTooLarge},
		{1, "BATCH LIMIT 5 UPDATE items SET missing = 1 WHERE FALSE", sqlerror.CodeUnknownColumn},
		{1, "BATCH LIMIT 5 DELETE FROM items LIMIT 7", sqlerror.CodeNotSupported},
		{1, "BATCH LIMIT 5 DELETE FROM items /*!50000 WHERE id = 1 */", sqlerror.CodeNotSupported},
		{1, "BATCH LIMIT 5 DELETE FROM keyless", sqlerror.CodeNotSupported},
		{1, "BATCH LIMIT 5 INSERT INTO keyless SELECT SUM(amount) FROM items", sqlerror.CodeNotSupported},
		{1, "BATCH LIMIT 5 INSERT INTO keyless SELECT DISTINCT amount FROM items", sqlerror.CodeNotSupported},
		{1, "BATCH LIMIT 5 INSERT INTO keyless SELECT ROW_NUMBER() OVER () FROM items", sqlerror.CodeNotSupported},
		{1, "BATCH LIMIT 5 SELECT * FROM items", sqlerror.CodeNotSupported},
		{3, "CREATE TABLE timed (id TIMESTAMP PRIMARY KEY)", succeeds},
		{3, "BATCH LIMIT 5 DELETE FROM timed", sqlerror.CodeNotSupported},
		{2, "BATCH LIMIT 5 DELETE FROM items", sqlerror.CodeTransactionInProgress},
	})
}

func TestSplitInsertChecksAllRowsBeforeItCommitsAny(t *testing.T) {
	dump := newNetworkWithSmallTransactions(t).StartNode(1, nil).OpenDB("unique_checks=0&foreign_key_checks=0")
	dump.SetMaxOpenConns(1)
	sqltest.ExecuteAll(t, dump, "CREATE TABLE items (id INT PRIMARY KEY, code TINYINT UNIQUE, parent INT, FOREIGN KEY (parent) REFERENCES items (id))",
		"INSERT INTO items VALUES (100, 100, NULL), (101, 101, 100)", "SET foreign_key_checks = 1", "SET foreign_key_checks = 0")
	rows := " INTO items VALUES " + formatTuples("(%d, %[1]d, 2)", 25)
	for _, test := range []partyStatement{
		{1, "INSERT" + rows + ", (1, 26, 2)", sqlerror.CodeDuplicateEntry},
		{1, "INSERT" + rows + ", (26, 1, 2)", sqlerror.CodeDuplicateEntry},
		{1, "INSERT" + rows + ", (26, 300, 2)", sqlerror.CodeOutOfRange},
		{1, "INSERT" + rows + ", (26, 26, 99)", sqlerror.CodeNoReferencedRow},
		{1, "REPLACE" + rows + ", (26, 100, 2)", sqlerror.CodeRowIsReferenced},
	} {
		partyConnections{1: dump}.runStatements(t, []partyStatement{test})
		require.Equal(t, "2", sqltest.QueryText(t, dump, "SELECT COUNT(*) FROM items"), test.text)
	}
	sqltest.ExecuteAll(t, dump, "SET unique_checks = 1", "LOCK TABLES items WRITE", "INSERT"+rows, "REPLACE"+rows, "INSERT IGNORE"+rows, "UNLOCK TABLES")
	require.Equal(t, "27", sqltest.QueryText(t, dump, "SELECT COUNT(*) FROM items"))
}

func TestSplitInsertAllocatesEachIDOnce(t *testing.T) {
	dump := newNetworkWithSmallTransactions(t).StartNode(1, nil).OpenDB("unique_checks=0")
	sqltest.ExecuteAll(t, dump, "CREATE TABLE items (id TINYINT AUTO_INCREMENT PRIMARY KEY, code INT)", "INSERT INTO items VALUES "+formatTuples("(0, %d)", 70))
	require.Equal(t, "70", sqltest.QueryText(t, dump, "SELECT COUNT(*) FROM items WHERE id = code"))
}

func TestBatchRefusesFunctionsThatItWouldEvaluateDifferently(t *testing.T) {
	db := sqltest.NewNetwork(t, nil).StartNode(1, nil).OpenDB("")
	sqltest.ExecuteAll(t, db, "CREATE TABLE items (id INT PRIMARY KEY, draw TEXT)", "INSERT INTO items (id) VALUES "+formatTuples("(%d)", 6),
		"CREATE VIEW sampled AS SELECT id FROM items WHERE RAND() < 0.5", "CREATE VIEW seeded AS SELECT RAND(7) AS draw",
		"CREATE TABLE draws (id INT PRIMARY KEY, draw DOUBLE DEFAULT (RAND(7)))")
	for _, statement := range []string{
		"UPDATE items SET draw = 1 WHERE RAND() < 0.5",
		"DELETE FROM items WHERE id > 1 AND UUID() < '8'",
		"DELETE FROM items WHERE id = ASCII(RANDOM_BYTES(1))",
		"DELETE FROM items WHERE id IN (SELECT id FROM sampled)",
		"DELETE FROM items WHERE id IN (WITH chosen AS (SELECT id FROM items ORDER BY RAND() LIMIT 2) SELECT id FROM chosen JOIN chosen other USING (id))",
		"DELETE FROM items WHERE LAST_INSERT_ID(LAST_INSERT_ID() + 1) % 2",
		"DELETE FROM items WHERE RELEASE_LOCK(id)",
		"UPDATE items SET draw = RAND(7)",
		"UPDATE items SET draw = (SELECT draw FROM seeded)",
		"UPDATE items SET draw = LAST_RECEIPT()",
		"INSERT INTO draws (id) SELECT id FROM items",
		"INSERT INTO draws SELECT id, 0 FROM items ON DUPLICATE KEY UPDATE draw = RAND(7)",
	} {
		t.Run(statement, func(t *testing.T) {
			for range 2 { // The second execution uses the cached plan.
				assertStatementError(t, db, "BATCH LIMIT 2 "+statement, "Error 1235")
			}
		})
	}
	require.Equal(t, "6 0", sqltest.QueryText(t, db, "SELECT COUNT(*), COUNT(draw) FROM items"))
	sqltest.ExecuteAll(t, db, "BATCH LIMIT 2 UPDATE items SET draw = CONCAT(RAND(), UUID()) WHERE NOW() > '2020-01-01'")
	require.Equal(t, "6", sqltest.QueryText(t, db, "SELECT COUNT(DISTINCT draw) FROM items"))
}

func TestLaterTransactionOfABatchAdvisesALowerLimit(t *testing.T) {
	db := newNetworkWithSmallTransactions(t).StartNode(1, nil).OpenDB("unique_checks=0")
	sqltest.ExecuteAll(t, db, "CREATE TABLE items (id INT PRIMARY KEY)", "INSERT INTO items VALUES "+formatTuples("(%d)", 20))
	_, err := db.Exec("BATCH LIMIT 10 UPDATE items SET id = IF(id < 10, id, -id)") // A changed key takes two writes.
	require.Regexp(t, `1197.* 1 committed transactions .* primary key \(10\): .*a lower number`, err)
}
