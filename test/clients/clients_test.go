// Package clients tests unmodified MySQL clients against a network of real processes.
package clients

import (
	"bytes"
	"context"
	"database/sql"
	"net"
	"os"
	"os/exec"
	"strings"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/proof"
)

const nodeName = "party1-replica1"

func TestClients(t *testing.T) {
	network := clustertest.Start(t, cluster.Options{Topology: clustertest.SmallTopology})
	for name, run := range map[string]func(*testing.T, *database){
		"shell":      testShell,
		"dump":       testDump,
		"long_dump":  testLongDump,
		"sysbench":   testSysbench,
		"go":         testGoDriver,
		"mysql2":     testMySQL2,
		"sequelize":  testSequelize,
		"pymysql":    testPyMySQL,
		"django":     testDjango,
		"migrate":    testGolangMigrate,
		"alembic":    testAlembic,
		"sqlalchemy": testSQLAlchemy,
		"rails":      testActiveRecord,
		"typeorm":    testTypeORM,
		"jdbc":       testJDBC,
		"odbc":       testODBC,
		"temporary":  testTemporaryTable,
		"past_dump":  testPastDump,
		"examples":   testExamples,
		"import":     testImportCommand,
		"load_data":  testLoadData,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			run(t, createDatabase(t, network, "test_"+name))
		})
	}
}

// database is one test's own database on the shared network.
type database struct {
	*sql.DB
	t                                *testing.T
	network                          *clustertest.Cluster
	host, port, user, password, name string
}

func createDatabase(t *testing.T, network *clustertest.Cluster, name string) *database {
	network = network.WithTest(t)
	_, err := network.OpenDB(nodeName).Exec("CREATE DATABASE " + name + " POLICY (SELECT BY ALL)")
	require.NoError(t, err)
	config, err := mysql.ParseDSN(network.GetNode(nodeName).DSN)
	require.NoError(t, err)
	db := &database{t: t, network: network, user: config.User, password: config.Passwd, name: name}
	db.host, db.port, err = net.SplitHostPort(config.Addr)
	require.NoError(t, err)
	db.DB = db.openPool("")
	return db
}

func (db *database) formatDSN() string {
	return db.user + ":" + db.password + "@tcp(" + net.JoinHostPort(db.host, db.port) + ")/" + db.name
}

func (db *database) openPool(parameters string) *sql.DB {
	pool, err := sql.Open("mysql", db.formatDSN()+"?"+parameters)
	require.NoError(db.t, err)
	db.t.Cleanup(func() { pool.Close() })
	return pool
}

func (db *database) queryText(query string) (text string) {
	db.t.Helper()
	require.NoError(db.t, db.QueryRow(query).Scan(&text))
	return text
}

// runProgram runs a program in testdata, with the connection settings in its environment, and
// returns its standard output. The program must succeed.
func (db *database) runProgram(input, name string, arguments ...string) string {
	db.t.Helper()
	ctx, cancel := context.WithTimeout(db.t.Context(), 3*clustertest.Timeout)
	defer cancel()
	command := exec.CommandContext(ctx, clustertest.RequireProgram(db.t, name), arguments...)
	command.Env = append(os.Environ(), "DB_HOST="+db.host, "DB_PORT="+db.port, "DB_USER="+db.user, "DB_PASSWORD="+db.password,
		"DB_NAME="+db.name, "VINTERDB_DSN="+db.formatDSN())
	var stderr bytes.Buffer
	command.Dir, command.Stdin, command.Stderr = "testdata", strings.NewReader(input), &stderr
	output, err := command.Output()
	require.NoError(db.t, err, "%v\n%.2000s\n%s", command, output, &stderr)
	return string(output)
}

// requireCommittedReceipt verifies a receipt that a client printed, against the genesis file.
func (db *database) requireCommittedReceipt(text string) {
	db.t.Helper()
	trust, err := db.network.LoadTrust()
	require.NoError(db.t, err)
	_, err = trust.VerifyReceipt([]byte(text))
	require.NoError(db.t, err, text)
	receipt, err := proof.ParseDocument[proof.Receipt]([]byte(text))
	require.NoError(db.t, err)
	require.Equal(db.t, proof.StatusCommitted, receipt.Outcome)
}
