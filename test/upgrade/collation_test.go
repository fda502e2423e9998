package upgrade_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
)

// collatedTables is a script for a network of format version 1, where ß differs from ss.
const collatedTables = `
	CREATE TABLE streets (name VARCHAR(20) PRIMARY KEY, city VARCHAR(20), KEY (city));
	CREATE TABLE sites (id INT PRIMARY KEY, street VARCHAR(20), CONSTRAINT on_street FOREIGN KEY (street) REFERENCES streets (name));
	INSERT INTO streets VALUES ('Straße', 'Gießen'), ('Strasse', 'Bern');
	INSERT INTO sites VALUES (1, 'Straße')`

// upgradeCollations follows the changelog's upgrade step, once version 2 is active.
func upgradeCollations(t *testing.T, network *clustertest.Cluster) {
	const alterDatabase = "ALTER DATABASE trade COLLATE utf8mb4_0900_ai_ci"
	const conversion = " CONVERT TO CHARACTER SET utf8mb4 COLLATE utf8mb4_0900_ai_ci"
	const lookup = "SELECT COUNT(*) FROM streets WHERE city = 'GIESSEN'"
	dsn := network.GetNode("party1-replica1").DSN
	runSQL := func(script string) string {
		return clustertest.RunSuccessfully(t, "vinterdb", "sql", "--dsn", dsn, "-e", script)
	}
	require.Equal(t, "0", runSQL(lookup))
	// A database of the genesis file has no owner, so a quorum votes.
	require.Contains(t, clustertest.RunCommand(t, "vinterdb", "sql", "--dsn", network.GetNode("party2-replica1").DSN, "-e", alterDatabase).Stderr, "1644")
	runSQL(alterDatabase + "; ALTER TABLE sites DROP FOREIGN KEY on_street")
	require.Contains(t, clustertest.RunCommand(t, "vinterdb", "sql", "--dsn", dsn, "-e", "ALTER TABLE streets"+conversion).Stderr, "1062")
	require.Equal(t, "2", runSQL("SELECT COUNT(*) FROM streets"))

	runSQL("DELETE FROM streets WHERE city = 'Bern'; ALTER TABLE streets" + conversion + "; ALTER TABLE sites" + conversion)
	runSQL("ALTER TABLE sites ADD CONSTRAINT on_street FOREIGN KEY (street) REFERENCES streets (name); INSERT INTO sites VALUES (2, 'strasse')")
	require.Equal(t, "1", runSQL(lookup))
	require.Equal(t, "2", runSQL("SELECT COUNT(*) FROM sites JOIN streets ON name = street"))
	require.Equal(t, "1", runSQL("CREATE TABLE words (word VARCHAR(9)); INSERT INTO words VALUES ('ß'); SELECT word = 'ss' FROM words"))
}
