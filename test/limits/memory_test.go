package limits

import (
	"bytes"
	"context"
	"database/sql"
	"errors"
	"flag"
	"fmt"
	"io"
	"net"
	"sync"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
)

var rowCount = flag.Int("rows", 450_000, "rows with an index key of 900 bytes; the default fills the row and index caches of a 4 GiB machine")

const codeSuccess, codeResultTooLarge, codeTransactionTooLarge, codeOverloaded, codeMemoryExceeded = 0, 1301, 1197, 1637, 3170

// largeSort sorts 900 keys of 1 MB.
const largeSort = "SELECT id FROM wide WHERE id < 900 ORDER BY CONCAT(id, REPEAT('a', 1000000))"

// insertLargeDocuments writes 7.8 MB of rows that no other connection writes.
var insertLargeDocuments = "INSERT INTO documents VALUES " + formatList("(10 * CONNECTION_ID() + %[1]d, CONCAT(%[1]d, REPEAT('a', 780000)))", ",", 10)

// memoryLoad runs one benchmark's statements. Its connections stay open until that ends.
type memoryLoad struct {
	*replica
	b *testing.B
}

// BenchmarkMemory reports the node's peak resident size under each load, in order and without a restart.
func BenchmarkMemory(b *testing.B) {
	tested := startReplica(b)
	values := formatList("%[1]d", ",", 300)
	for _, step := range []struct {
		name string
		run  func(memoryLoad)
	}{
		{"caches", memoryLoad.fillCaches},
		{"lists", func(load memoryLoad) {
			load.runConcurrently(1, fmt.Sprintf("SELECT * FROM triples WHERE a IN (%s) AND b IN (%[1]s) AND c IN (%[1]s)", values), codeSuccess)
		}},
		{"aggregates", func(load memoryLoad) {
			load.runConcurrently(16, "SELECT JSON_ARRAYAGG(REPEAT('a', 50000)) FROM wide WHERE id < 20000", codeResultTooLarge, codeMemoryExceeded)
		}},
		{"sort", func(load memoryLoad) { load.runConcurrently(1, largeSort, codeSuccess) }},
		{"sorts", func(load memoryLoad) { load.runConcurrently(16, largeSort, codeSuccess, codeMemoryExceeded) }},
		{"statements", func(load memoryLoad) {
			load.runConcurrently(4, "SELECT * FROM triples WHERE (a, b) IN ("+formatList("(%[1]d,%[1]d)", ",", 300_000)+")", codeSuccess, codeMemoryExceeded)
		}},
		{"update", func(load memoryLoad) {
			load.runConcurrently(1, "UPDATE wide SET amount = amount + 1", codeTransactionTooLarge)
		}},
		{"packets", memoryLoad.sendPartialPackets},
		{"files", memoryLoad.sendPartialFiles},
		{"transactions", memoryLoad.openTransactions},
		{"combined", func(load memoryLoad) {
			load.openTransactions()
			load.sendPartialPackets()
			for range 3 {
				load.runConcurrently(16, largeSort, codeSuccess, codeMemoryExceeded)
			}
		}},
	} {
		b.Run(step.name, func(b *testing.B) {
			tested.takePeakMiB(b)
			step.run(memoryLoad{tested, b})
			require.Equal(b, "10", sqltest.QueryText(b, tested.db, "SELECT amount FROM wide WHERE id = 1"))
			b.ReportMetric(tested.takePeakMiB(b), "peak-MiB")
		})
	}
}

func (load memoryLoad) fillCaches() {
	sqltest.ExecuteAll(load.b, load.db, "CREATE TABLE wide (id INT PRIMARY KEY, amount INT, token VARBINARY(900), KEY (amount, id, token))",
		"CREATE TABLE triples (a INT, b INT, c INT, PRIMARY KEY (a, b, c))", "CREATE TABLE documents (id BIGINT PRIMARY KEY, body MEDIUMTEXT)")
	for firstID := 0; firstID < *rowCount; firstID += 1000 {
		sqltest.ExecuteAll(load.b, load.db, fmt.Sprintf(
			"INSERT INTO wide WITH RECURSIVE s (n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM s WHERE n < 999) SELECT %d + n, 10, RANDOM_BYTES(900) FROM s", firstID))
	}
	require.Equal(load.b, fmt.Sprint(*rowCount), sqltest.QueryText(load.b, load.db, "SELECT COUNT(token) FROM wide WHERE amount = 10"))
}

func (load memoryLoad) assertCode(err error, expectedCodes ...int) {
	code := codeSuccess
	if serverError, isServerError := errors.AsType[*mysql.MySQLError](err); isServerError {
		code, err = int(serverError.Number), nil
	}
	assert.NoError(load.b, err)
	assert.Contains(load.b, expectedCodes, code)
}

func (load memoryLoad) runConcurrently(connectionCount int, statement string, expectedCodes ...int) {
	var running sync.WaitGroup
	for range connectionCount {
		running.Go(func() {
			_, err := load.db.Exec(statement)
			load.assertCode(err, expectedCodes...)
		})
	}
	running.Wait()
}

// openConnection returns a pool of one authenticated connection, and its socket.
func (load memoryLoad) openConnection() (db *sql.DB, socket net.Conn) {
	config, err := mysql.ParseDSN(load.GetNode(replicaName).DSN)
	require.NoError(load.b, err)
	socket, err = net.Dial(config.Net, config.Addr)
	require.NoError(load.b, err)
	config.DialFunc = func(context.Context, string, string) (net.Conn, error) { return socket, nil }
	config.Logger = &mysql.NopLogger{}
	connector, err := mysql.NewConnector(config)
	require.NoError(load.b, err)
	db = sql.OpenDB(connector)
	load.b.Cleanup(func() { _, _ = socket.Close(), db.Close() })
	require.NoError(load.b, db.Ping())
	return db, socket
}

func (load memoryLoad) sendPartialPackets() {
	// The header announces a query of 15 MiB, which is longer than what follows.
	packet := append([]byte{0, 0, 0xf0, 0, 3}, bytes.Repeat([]byte(" "), 15_000_000)...)
	for range 300 {
		_, socket := load.openConnection()
		_, err := socket.Write(packet)
		require.NoError(load.b, err)
	}
}

func (load memoryLoad) sendPartialFiles() {
	content := bytes.Repeat([]byte("a"), 15_000_000)
	for range 300 {
		reader, writer := io.Pipe()
		load.b.Cleanup(func() { _ = writer.Close() })
		mysql.RegisterReaderHandler("rows", func() io.Reader { return reader })
		db, _ := load.openConnection()
		go func() {
			_, err := db.Exec("LOAD DATA LOCAL INFILE 'Reader::rows' INTO TABLE documents")
			_ = reader.CloseWithError(err)
		}()
		_, err := writer.Write(content)
		require.NoError(load.b, err)
	}
}

// openTransactions leaves up to 400 transactions open, each with 7.8 MB of rows.
func (load memoryLoad) openTransactions() {
	for range 400 {
		db, _ := load.openConnection()
		sqltest.ExecuteAll(load.b, db, "BEGIN")
		_, err := db.Exec(insertLargeDocuments)
		load.assertCode(err, codeSuccess, codeOverloaded)
	}
}
