package sql_test

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

func TestNetworkBelowVersion3ReadsAndWritesAfterAnActivation(t *testing.T) {
	statements := []string{"CREATE TABLE ports (id INT PRIMARY KEY)", "INSERT INTO ports VALUES (1)", "CREATE USER clerk IDENTIFIED BY 'password of the clerk'"}
	for _, version := range []uint32{1, 2} {
		genesis := prooftest.NewGenesis(3, 1, 3)
		prooftest.SetFormatVersion(genesis, version)
		network := sqltest.NewNetworkFromGenesis(t, genesis)
		db := network.StartNode(1, nil).OpenDB("")
		for _, text := range statements {
			_, err := db.Exec(text)
			require.ErrorContains(t, err, "Error 1235", text)
			require.ErrorContains(t, err, "propose activate-format", text)
		}
		require.Equal(t, "| 0 |\n", formatRows(db.Query("SELECT COUNT(*) FROM information_schema.tables WHERE table_name = 'ports'")))
		network.Replay.ActivateFormat(3)
		sqltest.ExecuteAll(t, db, statements...)
	}
}

func TestRolesAndRequirementsNeedVersion4(t *testing.T) {
	genesis := prooftest.NewGenesis(3, 1, 3)
	prooftest.SetFormatVersion(genesis, 3)
	network := sqltest.NewNetworkFromGenesis(t, genesis)
	db := network.StartNode(1, nil).OpenDB("")
	sqltest.ExecuteAll(t, db, "CREATE USER clerk IDENTIFIED BY 'password' REQUIRE NONE")
	statements := []string{"CREATE ROLE reader", "ALTER USER clerk REQUIRE X509", "GRANT USAGE ON *.* TO clerk REQUIRE SSL"}
	for _, text := range statements {
		_, err := db.Exec(text)
		require.ErrorContains(t, err, "propose activate-format 4", text)
	}
	network.Replay.ActivateFormat(4)
	sqltest.ExecuteAll(t, db, statements...)
}
