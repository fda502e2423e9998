package execute_test

import (
	"database/sql"
	"errors"
	"flag"
	"fmt"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	sqlserver "github.com/vinterhall/vinterdb/internal/sql"
	"github.com/vinterhall/vinterdb/internal/sql/spill"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest/querygen"
)

var seedCount = flag.Uint64("seeds", 4, "number of seeds of each generated test")

// countedSpace is a spill.Space.
type countedSpace struct {
	usedBytes, reservationCount atomic.Int64
	maxBytes                    int64
}

func (space *countedSpace) ReserveTemporary(byteCount uint64) error {
	if space.reservationCount.Add(1); space.usedBytes.Add(int64(byteCount)) > space.maxBytes {
		space.ReleaseTemporary(byteCount)
		return errors.New("the test's disk is full")
	}
	return nil
}

func (space *countedSpace) ReleaseTemporary(byteCount uint64) { space.usedBytes.Add(-int64(byteCount)) }

// openSpillingDatabase checks at the end of the test that no statement has kept its file.
func openSpillingDatabase(t *testing.T, network *sqltest.Network, memoryLimit int64, spillSize int) (*sql.DB, *countedSpace) {
	space, directory := &countedSpace{maxBytes: 64 << 20}, t.TempDir()
	db := network.StartNode(1, func(config *sqlserver.Config) {
		config.Engine.QueryMemoryLimit, config.Engine.SpillSize, config.Engine.SpillDisk = memoryLimit, spillSize, &spill.Disk{Directory: directory, Space: space}
	}).OpenDB("")
	t.Cleanup(func() {
		require.Eventually(t, func() bool { return space.usedBytes.Load() == 0 }, time.Minute, time.Millisecond)
	})
	return db, space
}

// readResult returns the rows of query in their order, or its error.
func readResult(db *sql.DB, query string) (lines []string) {
	rows, err := db.Query(query)
	if err != nil {
		return []string{err.Error()}
	}
	defer rows.Close()
	columns, _ := rows.Columns()
	values, destinations := make([]sql.NullString, len(columns)), make([]any, len(columns))
	for index := range values {
		destinations[index] = &values[index]
	}
	for rows.Next() && rows.Scan(destinations...) == nil {
		lines = append(lines, fmt.Sprint(values))
	}
	if err := rows.Err(); err != nil {
		return []string{err.Error()}
	}
	return lines
}

func TestGeneratedQueriesKeepTheirRowsAndOrderWhenTheySpill(t *testing.T) {
	for seed := range *seedCount {
		t.Run(fmt.Sprint("seed=", seed), func(t *testing.T) {
			t.Parallel()
			network, generator := sqltest.NewNetwork(t, nil), querygen.New(seed)
			inMemory := network.StartNode(1, nil).OpenDB("")
			// An account grows in steps of 1 KiB, so these spill after the first row and after a few.
			spilling, space := openSpillingDatabase(t, network, 0, []int{1, 1, 1300}[seed%3])
			sqltest.ExecuteAll(t, inMemory, generator.GenerateSchema(seed%2 == 0)...)
			for range 300 {
				query, _ := generator.GenerateQuery()
				require.Equal(t, readResult(inMemory, query), readResult(spilling, query), query)
			}
			require.Positive(t, space.reservationCount.Load())
		})
	}
}

func createTrades(t *testing.T, db *sql.DB) {
	sqltest.ExecuteAll(t, db, "CREATE TABLE numbers (id INT PRIMARY KEY)", "INSERT INTO numbers VALUES "+repeatNumbered("(%[1]d)", ",", 200),
		"CREATE TABLE trades (cluster INT, id INT, n BIGINT, label VARCHAR(60), price DECIMAL(30,4), ratio DOUBLE, PRIMARY KEY (cluster, id))")
	for half := range 2 {
		sqltest.ExecuteAll(t, db, fmt.Sprint(`INSERT INTO trades SELECT id % 3, id, NULLIF(CRC32(id) % 25000, 7), CONCAT(ELT(id % 2 + 1, 'label ', 'LABEL '), CRC32(-id) % 30000), POW(id, 5) / 7, 1e9 / CRC32(id)
		FROM (SELECT x.id * 200 + y.id AS id FROM numbers x, numbers y WHERE x.id % 2 = `, half, ") d"))
	}
}

func TestLargeOperatorsSpillWithinTheirMemory(t *testing.T) {
	t.Parallel()
	network := sqltest.NewNetwork(t, nil)
	inMemory := network.StartNode(1, nil).OpenDB("")
	createTrades(t, inMemory)
	limited := network.StartNode(1, func(config *sqlserver.Config) { config.Engine.QueryMemoryLimit = 1 << 20 }).OpenDB("")
	spilling, spillingSpace := openSpillingDatabase(t, network, 1<<20, 0)
	// This one has the memory for parallel scans.
	parallel, parallelSpace := openSpillingDatabase(t, network, 0, 200<<10)
	for _, query := range []string{
		"SELECT id, label FROM trades ORDER BY label DESC",
		"SELECT id FROM trades ORDER BY n LIMIT 30000, 5000",
		"SELECT label, COUNT(*), SUM(price), AVG(n), MIN(label), BIT_XOR(id) FROM trades GROUP BY label",
		"SELECT n, SUM(ratio), STD(ratio), COUNT(DISTINCT label) FROM trades GROUP BY n",
		"SELECT n, GROUP_CONCAT(label), GROUP_CONCAT(DISTINCT label ORDER BY id DESC), JSON_ARRAYAGG(id), SUM(DISTINCT cluster) FROM trades GROUP BY n",
		"SELECT COUNT(DISTINCT label), COUNT(DISTINCT n, cluster), SUM(ratio) FROM trades",
		"SELECT cluster, n, COUNT(DISTINCT label), SUM(price) FROM trades GROUP BY cluster, n",
		"SELECT n, cluster, COUNT(*) FROM trades GROUP BY n, cluster WITH ROLLUP",
		"SELECT n, COUNT(*) c FROM trades GROUP BY n ORDER BY c DESC",
		"SELECT DISTINCT label FROM trades",
		"SELECT n FROM trades UNION SELECT id FROM trades",
		"SELECT n FROM trades INTERSECT ALL SELECT id % 20000 FROM trades",
		"SELECT n FROM trades EXCEPT SELECT id FROM trades WHERE id < 2000",
		"SELECT x.id, y.id, y.label FROM trades x LEFT JOIN trades y ON y.n = x.n + 3",
		"SELECT id, n + 9 IN (SELECT n FROM trades), id IN (SELECT n * 2 FROM trades WHERE n > 0) FROM trades",
		"WITH c AS (SELECT id, label FROM trades) SELECT * FROM c UNION ALL SELECT * FROM c WHERE id < 300",
		"SELECT id, RANK() OVER (PARTITION BY n ORDER BY label), SUM(ratio) OVER (PARTITION BY n ORDER BY label) FROM trades",
	} {
		require.Contains(t, readResult(limited, query)[0], "Error 3170", query)
		expected := readResult(inMemory, query)
		require.NotContains(t, expected[0], "Error", query)
		for db, space := range map[*sql.DB]*countedSpace{spilling: spillingSpace, parallel: parallelSpace} {
			space.reservationCount.Store(0)
			actual := readResult(db, query)
			require.Equal(t, expected[0], actual[0], query)
			require.True(t, slices.Equal(expected, actual), query)
			require.Positive(t, space.reservationCount.Load(), query)
		}
	}
}

func TestSpillingEndsAtTheDiskLimitAndAtTheTimeout(t *testing.T) {
	t.Parallel()
	db, space := openSpillingDatabase(t, sqltest.NewNetwork(t, nil), 1<<20, 0)
	db.SetMaxOpenConns(1)
	sqltest.ExecuteAll(t, db, "CREATE TABLE numbers (id INT PRIMARY KEY)", "INSERT INTO numbers VALUES "+repeatNumbered("(%[1]d)", ",", 1000))
	const query = "SELECT REPEAT(n, 1000) FROM " + billionRows + " ORDER BY 1"
	require.Regexp(t, "Error 3170.*the test's disk is full", readResult(db, query)[0])
	space.reservationCount.Store(0)
	for timeout := 20; space.reservationCount.Load() == 0; timeout *= 2 {
		sqltest.ExecuteAll(t, db, fmt.Sprint("SET max_execution_time = ", timeout))
		require.Contains(t, readResult(db, "SELECT DISTINCT n, SLEEP(id = 1000 AND n > 1030000) FROM "+billionRows)[0], "Error 3024")
	}
}

func TestConfidentialValuesSpillWithoutBeingDecrypted(t *testing.T) {
	t.Parallel()
	network := sqltest.NewNetwork(t, nil)
	inMemory := network.StartNode(1, nil).OpenDB("")
	spilling, space := openSpillingDatabase(t, network, 0, 1)
	sqltest.ExecuteAll(t, inMemory, "CREATE TABLE bids (id INT PRIMARY KEY, lot INT, price INT, terms TEXT) POLICY (SELECT (price, terms) BY ALL ERASE BY ('party1'))",
		"INSERT INTO bids VALUES "+repeatNumbered("(%[1]d, %[1]d % 7, 10 * %[1]d, NULLIF('terms %[1]d', 'terms 5'))", ",", 40),
		"UPDATE bids SET price = 1 WHERE id = 3", "ERASE HISTORY (price) FROM bids WHERE id = 3")
	for _, query := range []string{
		"SELECT id, price, terms FROM bids ORDER BY lot",
		"SELECT id, terms FROM bids ORDER BY price DESC",
		"SELECT lot, ANY_VALUE(terms), SUM(price) FROM bids GROUP BY lot",
		"SELECT id, price FROM bids GROUP BY lot, id + 0, id",
		"SELECT DISTINCT lot, terms FROM bids",
		"SELECT x.terms, y.price FROM bids x JOIN bids y ON y.lot = x.lot + 3",
		"WITH c AS (SELECT id, terms FROM bids) SELECT * FROM c UNION ALL SELECT * FROM c WHERE id < 9",
		"SELECT terms, RANK() OVER (PARTITION BY lot ORDER BY id), LAG(price) OVER (PARTITION BY lot ORDER BY id) FROM bids",
		"SELECT id, IS_READABLE(price), IF(IS_READABLE(price), price, -1) FROM LEDGER_CHANGES('bids', 1, LEDGER_HEIGHT()) ORDER BY lot",
	} {
		expected := readResult(inMemory, query)
		require.NotContains(t, expected[0], "Error", query)
		space.reservationCount.Store(0)
		assert.Equal(t, expected, readResult(spilling, query), query)
		assert.Positive(t, space.reservationCount.Load(), query)
	}
}

func TestSpilledGroupsRetainNoBufferOfTheSorter(t *testing.T) {
	t.Parallel()
	network := sqltest.NewNetwork(t, nil)
	inMemory := network.StartNode(1, nil).OpenDB("")
	spilling, _ := openSpillingDatabase(t, network, 0, 1)
	sqltest.ExecuteAll(t, inMemory, "CREATE TABLE sums (id INT PRIMARY KEY, amount DECIMAL(60, 2), label TEXT)",
		"INSERT INTO sums VALUES "+repeatNumbered("(%[1]d, %[1]d123456789012345678901234567890%[1]d, REPEAT('%[1]d', 300))", ",", 600))
	for _, query := range []string{
		"SELECT id % 250, SUM(DISTINCT amount), AVG(DISTINCT amount), SUM(amount), MIN(label), MAX(amount) FROM sums GROUP BY 1",
		"SELECT id % 400, SUM(DISTINCT amount), GROUP_CONCAT(DISTINCT label), JSON_OBJECTAGG(label, amount) FROM sums GROUP BY 1 WITH ROLLUP",
	} {
		expected := readResult(inMemory, query)
		require.NotContains(t, expected[0], "Error", query)
		assert.True(t, slices.Equal(expected, readResult(spilling, query)), query)
	}
}
