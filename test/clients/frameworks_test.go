package clients

import (
	"database/sql"
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
)

func testDjango(t *testing.T, db *database) {
	requirePythonModules(t, "django, MySQLdb")
	runCommand := func(arguments ...string) string {
		return db.runProgram("", python, append([]string{"django/manage.py"}, arguments...)...)
	}
	runCommand("migrate")
	require.Contains(t, runCommand("makemigrations", "--check", "--dry-run"), "No changes detected")
	require.Contains(t, runCommand("inspectdb", "shop_offer"), "price = models.DecimalField(max_digits=8, decimal_places=2)")
	runCommand("test", "--keepdb", "shop")

	// The same application passes its tests when its columns are confidential.
	for _, statement := range []string{
		"ALTER TABLE shop_supplier DROP COLUMN details",
		"ALTER TABLE shop_supplier ADD details JSON NOT NULL, SET POLICY (INSERT BY OWNER, UPDATE BY OWNER, DELETE BY OWNER, SELECT (details) BY ('party1'))",
		"ALTER TABLE shop_offer DROP COLUMN lead_time",
		"ALTER TABLE shop_offer ADD lead_time BIGINT, SET POLICY (INSERT BY OWNER, UPDATE BY OWNER, DELETE BY OWNER, SELECT (lead_time) BY ('party1'))",
	} {
		_, err := db.Exec(statement)
		require.NoError(t, err, statement)
	}
	runCommand("test", "--keepdb", "shop")
}

func testSQLAlchemy(t *testing.T, db *database) {
	requirePythonModules(t, "sqlalchemy, MySQLdb")
	_, err := db.Exec(`CREATE TABLE deals (id BIGINT AUTO_INCREMENT PRIMARY KEY, seller VARCHAR(64), price DECIMAL(8,2), terms JSON)
		POLICY (INSERT BY ALL, UPDATE BY ALL, DELETE BY ALL, SELECT (price, terms) BY (seller), HIDE UNREADABLE ROWS)`)
	require.NoError(t, err)
	otherParty := db.network.OpenDB("party2-replica1")
	waitForLedger := func(waiter, writer *sql.DB) {
		require.Equal(t, "1", sqltest.QueryText(t, waiter, "SELECT WAIT_FOR_HEIGHT("+sqltest.QueryText(t, writer, "SELECT LEDGER_HEIGHT()")+", 60)"))
	}
	waitForLedger(otherParty, db.DB)
	sqltest.ExecuteAll(t, otherParty, "INSERT INTO "+db.name+".deals (seller, price) VALUES ('party2', 99)")
	waitForLedger(db.DB, otherParty)
	db.runProgram("", python, "sqlalchemy_client.py")
}

// testGolangMigrate expects one of three concurrent runners to migrate in each direction.
func testGolangMigrate(t *testing.T, db *database) {
	require.Equal(t, "applied\napplied\n", db.runProgram("", "go", "-C", "migrate", "run", "."))
	require.Equal(t, "schema_migrations", db.queryText("SELECT GROUP_CONCAT(table_name) FROM information_schema.tables WHERE table_schema = DATABASE()"))
}

func testAlembic(t *testing.T, db *database) {
	requirePythonModules(t, "alembic, MySQLdb")
	db.runProgram("", python, "alembic_client.py")
}

func testActiveRecord(t *testing.T, db *database) {
	clustertest.RequireDependency(t, "ActiveRecord", exec.Command(ruby, "-e", "require 'active_record'; require 'mysql2'").Run())
	db.runProgram("", ruby, "active_record.rb")
}

func testTypeORM(t *testing.T, db *database) {
	requireNodePackages(t)
	db.runProgram("", "node", "node/typeorm.mjs")
}
