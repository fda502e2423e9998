package clients

import (
	"os"
	"os/exec"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
)

// The programs in testdata hold their own assertions, and print the receipt of one commit.

func requireNodePackages(t *testing.T) {
	_, err := os.Stat("testdata/node/node_modules")
	clustertest.RequireDependency(t, "mysql2", err)
}

func testMySQL2(t *testing.T, db *database) {
	requireNodePackages(t)
	db.requireCommittedReceipt(db.runProgram("", "node", "node/mysql2.mjs"))
}

func testSequelize(t *testing.T, db *database) {
	requireNodePackages(t)
	runMigrations := func(command string) string {
		return db.runProgram("", "node", "node/node_modules/.bin/sequelize", command, "--config=node/config.js", "--migrations-path=node/migrations")
	}
	runMigrations("db:migrate")
	require.Contains(t, runMigrations("db:migrate"), "already up to date")
	db.requireCommittedReceipt(db.runProgram("", "node", "node/sequelize.mjs"))
	runMigrations("db:migrate:undo:all")
	require.Equal(t, "SequelizeMeta", db.queryText("SELECT GROUP_CONCAT(table_name) FROM information_schema.tables WHERE table_schema = DATABASE()"))
}

// These interpreters see Debian's packages.
const python, ruby = "/usr/bin/python3", "/usr/bin/ruby"

func requirePythonModules(t *testing.T, modules string) {
	clustertest.RequireDependency(t, modules, exec.Command(python, "-c", "import "+modules).Run())
}

func testPyMySQL(t *testing.T, db *database) {
	requirePythonModules(t, "pymysql")
	db.requireCommittedReceipt(db.runProgram("", python, "pymysql_client.py"))
}

func testODBC(t *testing.T, db *database) {
	const findDriver = "import pyodbc; assert 'MariaDB Unicode' in pyodbc.drivers()"
	clustertest.RequireDependency(t, "pyodbc with MariaDB Connector/ODBC", exec.Command(python, "-c", findDriver).Run())
	db.requireCommittedReceipt(db.runProgram("", python, "odbc_client.py"))
}

func testJDBC(t *testing.T, db *database) {
	const driverPath = "/usr/share/java/mariadb-java-client.jar"
	_, err := os.Stat(driverPath)
	clustertest.RequireDependency(t, "MariaDB Connector/J", err)
	clustertest.RequireProgram(t, "javac")
	db.requireCommittedReceipt(db.runProgram("", "java", "-XX:TieredStopAtLevel=1", "-cp", driverPath, "JdbcClient.java"))
}

func testGoDriver(t *testing.T, db *database) {
	_, err := db.Exec(`CREATE TABLE items (id BIGINT AUTO_INCREMENT PRIMARY KEY, name VARCHAR(20), price DECIMAL(21,4),
		large BIGINT UNSIGNED, ratio DOUBLE, is_sold BOOLEAN, created DATETIME(6), payload BLOB, note TEXT)`)
	require.NoError(t, err)
	type item struct {
		name, price string
		large       uint64
		ratio       float64
		isSold      bool
		created     time.Time
		payload     []byte
		note        *string
	}
	expected := item{`björk '\ 🌳`, "12345678901234567.0001", 1<<64 - 1, 0.1, true, time.Date(2027, 1, 8, 12, 0, 0, 1000, time.UTC), []byte{0, 255, '\''}, nil}
	for index, parameters := range []string{"parseTime=true", "parseTime=true&interpolateParams=true", "parseTime=true&multiStatements=true&maxAllowedPacket=0"} {
		pool := db.openPool(parameters)
		transaction, err := pool.Begin()
		require.NoError(t, err)
		result, err := transaction.Exec("INSERT INTO items VALUES (NULL, ?, ?, ?, ?, ?, ?, ?, ?)",
			expected.name, expected.price, expected.large, expected.ratio, expected.isSold, expected.created, expected.payload, expected.note)
		require.NoError(t, err)
		require.NoError(t, transaction.Commit())
		id, err := result.LastInsertId()
		require.NoError(t, err)
		require.EqualValues(t, index+1, id)

		var actual item
		require.NoError(t, pool.QueryRow("SELECT * FROM items WHERE id = ?", id).Scan(
			&id, &actual.name, &actual.price, &actual.large, &actual.ratio, &actual.isSold, &actual.created, &actual.payload, &actual.note))
		require.Equal(t, expected, actual, parameters)
	}
}
