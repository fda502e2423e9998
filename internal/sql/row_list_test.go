package sql_test

import (
	"fmt"
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
)

func TestLongRowListEqualsItsHalves(t *testing.T) {
	db, random := sqltest.NewNetwork(t, nil).StartNode(1, nil).OpenDB(""), rand.New(rand.NewPCG(1, 0))
	sqltest.ExecuteAll(t, db, "CREATE TABLE items (id INT PRIMARY KEY, amount INT, label VARCHAR(9))",
		"INSERT INTO items VALUES "+formatTuples("(%d, NULLIF(%[1]d %% 13, 0), ELT(%[1]d %% 5, 'a', 'B', 'ç', 'D'))", 65))
	for _, lastTuple := range []string{"(1, 'a')", "(2, NULL)", "(2.5, 'b')", "('3', 'c')"} {
		tuples := make([]string, 39)
		for index := range tuples {
			tuples[index] = fmt.Sprintf("(%d, '%c')", random.IntN(13), "AbCd"[random.IntN(4)])
		}
		first, second := strings.Join(tuples[:20], ","), strings.Join(tuples[20:], ",")+","+lastTuple
		expected := sqltest.QueryText(t, db, "SELECT ((amount, label) IN ("+first+")) + 0 OR ((amount, label) IN ("+second+")) + 0 FROM items ORDER BY id")
		require.Equal(t, expected, sqltest.QueryText(t, db, "SELECT (amount, label) IN ("+first+","+second+") FROM items ORDER BY id"), lastTuple)
	}
}
