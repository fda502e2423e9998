package differential

import (
	"database/sql"
	"fmt"
	"os"
	"os/exec"
	"os/user"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
)

// commonSettings apply to MySQL and MariaDB.
var commonSettings = []string{
	"--skip-networking", "--character-set-server=utf8mb4", "--default-time-zone=+00:00",
	"--sql-mode=STRICT_TRANS_TABLES,NO_ZERO_IN_DATE,NO_ZERO_DATE,ERROR_FOR_DIVISION_BY_ZERO",
	"--skip-log-bin", "--performance-schema=OFF", "--innodb-flush-log-at-trx-commit=0",
	"--innodb-file-per-table=OFF", "--innodb-doublewrite=OFF",
}

func startMySQL(t *testing.T) (socket string) {
	if cache, err := os.UserCacheDir(); err == nil { // where scripts/install-test-dependencies.sh installs it
		t.Setenv("PATH", filepath.Join(cache, "vinterdb/mysql/bin")+":"+os.Getenv("PATH"))
	}
	version, err := exec.Command("mysqld", "--version").Output()
	if err == nil && !strings.Contains(string(version), " 8.4.") {
		err = fmt.Errorf("the server is %s", version)
	}
	clustertest.RequireDependency(t, "MySQL 8.4", err)
	return startServer(t, "mysqld", "mysqld", "--initialize-insecure",
		"--collation-server=utf8mb4_0900_ai_ci", "--innodb-redo-log-capacity=8M", "--mysqlx=OFF")
}

// startMariaDB returns the tie-breaker for writes, whose syntax PostgreSQL lacks.
func startMariaDB(t *testing.T) tieBreaker {
	t.Setenv("PATH", os.Getenv("PATH")+":/usr/sbin")
	_, err := exec.LookPath("mariadbd")
	clustertest.RequireDependency(t, "MariaDB", err)
	socket := startServer(t, "mariadbd", "mariadb-install-db", "--auth-root-authentication-method=normal")
	return func(t *testing.T, setup []string, text string) (outcome, error) {
		db := createEmptyDatabase(t, socket)
		for _, statement := range setup {
			if !strings.HasPrefix(statement, "CREATE VIEW") { // Writes read no view, and MariaDB lacks LATERAL.
				sqltest.ExecuteAll(t, db, statement)
			}
		}
		return observeStatement(db, replaceNegations(text), false)
	}
}

// replaceNegations writes NOT (p) as 0 = (p). Both MariaDB and MySQL lose one negation of NOT NOT (a <> ANY (query)).
func replaceNegations(text string) string { return strings.ReplaceAll(text, "(NOT (", "(0 = (") }

// startServer runs a private server on a Unix socket until the test ends. It restarts the server, because some
// generated queries crash it.
func startServer(t *testing.T, program, installer, installerOption string, settings ...string) (socket string) {
	directory := t.TempDir()
	current, err := user.Current()
	require.NoError(t, err)
	// A starting server deletes the temporary tables that it finds in its tmpdir.
	options := slices.Concat([]string{"--no-defaults", "--datadir=" + directory, "--user=" + current.Username, "--tmpdir=" + t.TempDir()}, commonSettings, settings)
	output, err := exec.Command(installer, append(options, installerOption)...).CombinedOutput()
	require.NoError(t, err, "%s", output)

	socket = filepath.Join(directory, "socket")
	var supervisor sync.WaitGroup
	supervisor.Go(func() {
		for t.Context().Err() == nil {
			// waitUntilConnected reports a server that cannot start.
			_ = exec.CommandContext(t.Context(), program, append(options, "--socket="+socket)...).Run()
		}
	})
	t.Cleanup(supervisor.Wait)
	return socket
}

func createEmptyDatabase(t *testing.T, socket string) *sql.DB {
	sqltest.ExecuteAll(t, connectToMySQL(t, socket, ""), "DROP DATABASE IF EXISTS compared", "CREATE DATABASE compared")
	return connectToMySQL(t, socket, "compared")
}

// connectToMySQL returns a pool of one connection.
func connectToMySQL(t *testing.T, socket, database string) *sql.DB {
	db, err := sql.Open("mysql", "root@unix("+socket+")/"+database+"?collation=utf8mb4_0900_ai_ci")
	require.NoError(t, err)
	t.Cleanup(func() { _ = db.Close() })
	db.SetMaxOpenConns(1)
	waitUntilConnected(t, db)
	return db
}

func waitUntilConnected(t *testing.T, db *sql.DB) {
	require.Eventually(t, func() bool { return db.Ping() == nil }, time.Minute, 20*time.Millisecond)
}
