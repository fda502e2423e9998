package upgrade_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
)

// referringTables is a script for a network of format version 2.
const referringTables = `
	CREATE TABLE ports (id INT PRIMARY KEY);
	CREATE TABLE berths (id INT PRIMARY KEY, port INT, FOREIGN KEY (port) REFERENCES ports (id));
	INSERT INTO ports VALUES (1); INSERT INTO berths VALUES (1, 1)`

// reloadParentTable replaces a parent as a dump does, which needs format version 3.
func reloadParentTable(t *testing.T, network *clustertest.Cluster) {
	dsn := network.GetNode("party1-replica1").DSN
	clustertest.RunSuccessfully(t, "vinterdb", "sql", "--dsn", dsn, "-e",
		"SET foreign_key_checks = 0; DROP TABLE ports; CREATE TABLE ports (id INT PRIMARY KEY); INSERT INTO ports VALUES (1); SET foreign_key_checks = 1")
	orphan := clustertest.RunCommand(t, "vinterdb", "sql", "--dsn", dsn, "-e", "SET foreign_key_checks = 0; INSERT INTO berths VALUES (2, 2)")
	require.Contains(t, orphan.Stderr, "1452")
}
