package clients

import (
	"os/exec"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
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
