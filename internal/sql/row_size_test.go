package sql_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
	"github.com/vinterhall/vinterdb/proof"
)

func TestAddedColumnKeepsRowsWithinTheirLimit(t *testing.T) {
	db := sqltest.NewNetwork(t, func(limits *proof.Limits) { limits.MaxRowBytes = 50_000 }).StartNode(1, nil).OpenDB("")
	addition := "ALTER TABLE documents ADD note VARCHAR(200) DEFAULT '" + strings.Repeat("x", 200) + "'"
	sqltest.ExecuteAll(t, db, "CREATE TABLE documents (id INT PRIMARY KEY, content TEXT)", "INSERT INTO documents VALUES (1, 'a'), (2, REPEAT('a', 49900))")
	require.Contains(t, formatResult(db.Exec(addition)), "max_row_bytes")
	require.Contains(t, formatResult(db.Exec(addition+", ADD INDEX (note)")), "max_row_bytes")
	sqltest.ExecuteAll(t, db, "ALTER TABLE documents ADD stage INT DEFAULT 1", addition+", DROP content",
		"CREATE TABLE copies LIKE documents", "INSERT INTO copies SELECT * FROM documents")
}
