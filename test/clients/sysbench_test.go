package clients

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func testSysbench(t *testing.T, db *database) {
	runSysbench := func(arguments ...string) string {
		return db.runProgram("", "sysbench", append([]string{
			"--db-driver=mysql", "--mysql-host=" + db.host, "--mysql-port=" + db.port, "--mysql-user=" + db.user,
			"--mysql-password=" + db.password, "--mysql-db=" + db.name,
			"--tables=2", "--table-size=500", "--threads=4", "--events=40", "--time=0", "--rand-seed=1",
		}, arguments...)...)
	}
	runScripts := func(scripts ...string) {
		for _, script := range scripts {
			for _, mode := range []string{"auto", "disable"} {
				require.Regexp(t, `total number of events: +40\n`, runSysbench("--db-ps-mode="+mode, script, "run"), script)
			}
		}
	}
	const rowCount = "(SELECT COUNT(*) FROM sbtest1) + (SELECT COUNT(*) FROM sbtest2)"

	runSysbench("oltp_read_write", "prepare")
	require.Equal(t, "1 500", db.queryText("SELECT CONCAT(MIN(id), ' ', MAX(id)) FROM sbtest1"))
	runScripts("oltp_point_select", "oltp_read_only", "oltp_read_write", "oltp_write_only", "oltp_update_index",
		"oltp_update_non_index", "select_random_points", "select_random_ranges")
	require.Equal(t, "1000", db.queryText("SELECT "+rowCount), "each transaction inserts the row that it deletes")
	runScripts("oltp_insert")
	require.Equal(t, "1080", db.queryText("SELECT "+rowCount))
	runScripts("oltp_delete")
	require.Equal(t, "1", db.queryText("SELECT "+rowCount+" BETWEEN 1000 AND 1079"))
	runSysbench("oltp_read_write", "cleanup")
	require.Equal(t, "0", db.queryText("SELECT COUNT(*) FROM information_schema.tables WHERE table_schema = DATABASE()"))
}
