package sql_test

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/bugtest"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
)

func TestAddingAutoIncrementReplacesAZeroID(t *testing.T) {
	db := sqltest.NewNetwork(t, nil).StartNode(1, nil).OpenDB("multiStatements=true")
	_, err := db.Exec("CREATE TABLE t (id INT PRIMARY KEY); INSERT INTO t VALUES (0), (5); ALTER TABLE t MODIFY id INT AUTO_INCREMENT")
	require.NoError(t, err)
	var violation error
	if actual := sqltest.QueryText(t, db, "SELECT id FROM t ORDER BY id"); actual != "1,5" {
		violation = fmt.Errorf("expected the IDs 1,5, actual %s", actual)
	}
	bugtest.ExpectFailure(t, "journal/bugs/modify-auto-increment-keeps-zero.md", violation)
}
