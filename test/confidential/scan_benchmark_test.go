package confidential_test

import (
	"database/sql"
	"flag"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
)

var (
	scanRowCount = flag.Int("scan-rows", 500_000, "number of rows in each table of BenchmarkScan")
	scanCores    = flag.String("scan-cores", "0-3", "the four cores of the reading node in BenchmarkScan, as a list for taskset")
)

const scanPartyCount = 6

// scanTotals are the expected results of one reader's queries.
type scanTotals struct{ rowCount, price, quantity, noteLength int }

// BenchmarkScan measures replica nodes on four cores. It needs Linux and taskset. party1 reads all rows, and party2 about a third.
func BenchmarkScan(b *testing.B) {
	b.Setenv("GOMAXPROCS", "4")
	nodes := clustertest.Start(b, cluster.Options{Topology: cluster.Topology{PartyCount: scanPartyCount, ReplicaCount: 1, LogNodeCount: 1}, CacheMiB: 256})
	connections := make([]*sql.DB, scanPartyCount)
	for index := range connections {
		connections[index] = nodes.OpenDB(fmt.Sprintf("party%d-replica1", index+1))
	}
	awaitWrites := func() {
		for _, writer := range connections {
			height := sqltest.QueryText(b, writer, "SELECT LEDGER_HEIGHT()")
			for _, reader := range connections {
				require.Equal(b, "1", sqltest.QueryText(b, reader, "SELECT WAIT_FOR_HEIGHT("+height+", 60)"))
			}
		}
	}
	const columns = "id BIGINT PRIMARY KEY, seller VARCHAR(64), buyer VARCHAR(64), bank VARCHAR(64), status INT DEFAULT 0, price DECIMAL(12,2)"
	sqltest.ExecuteAll(b, connections[0], "CREATE DATABASE scans POLICY (SELECT BY ALL, INSERT BY ALL, UPDATE BY ALL)",
		"CREATE TABLE scans.prices ("+columns+") POLICY (SELECT (price) BY (seller, buyer, bank))",
		"CREATE TABLE scans.offers ("+columns+", quantity INT, due DATE, note VARCHAR(64)) "+
			"POLICY (SELECT (price, quantity, due, note) BY (seller, buyer, bank) ERASE BY (bank), HIDE UNREADABLE ROWS)")
	awaitWrites()
	statements, totals := generateScanRows(*scanRowCount)
	var writers errgroup.Group
	for index, db := range connections {
		writers.Go(func() (err error) {
			for next := 0; next < len(statements[index]) && err == nil; next++ {
				_, err = db.Exec(statements[index][next])
			}
			return err
		})
	}
	require.NoError(b, writers.Wait())
	awaitWrites()

	measureScan := func(name string, partyIndex int, query, expected string) {
		pid := nodes.GetPID(fmt.Sprintf("party%d-replica1", partyIndex+1))
		require.NoError(b, exec.Command("taskset", "--all-tasks", "--cpu-list", "--pid", *scanCores, strconv.Itoa(pid)).Run())
		b.Run(name, func(b *testing.B) {
			initialCPUTime := readCPUTime(b, pid)
			for b.Loop() {
				require.Equal(b, expected, sqltest.QueryText(b, connections[partyIndex], query))
			}
			scannedCount := float64(*scanRowCount * b.N)
			b.ReportMetric(scannedCount/b.Elapsed().Seconds(), "rows/s")
			b.ReportMetric(float64(readCPUTime(b, pid)-initialCPUTime)/scannedCount, "cpu-ns/row")
		})
	}
	measureOffers := func(name string, partyIndex int) {
		expected := totals[partyIndex]
		measureScan(name, partyIndex, "SELECT COUNT(due), FLOOR(100 * SUM(price)), SUM(quantity), SUM(LENGTH(note)) FROM scans.offers",
			fmt.Sprint(expected.rowCount, expected.price, expected.quantity, expected.noteLength))
	}
	measureScan("one_column", 0, "SELECT FLOOR(100 * SUM(price)) FROM scans.prices", strconv.Itoa(totals[0].price))
	measureOffers("four_columns", 0)
	measureOffers("third_readable", 1)

	// An updated row keeps its payload, so the scan no longer reads payloads in their stored order.
	sqltest.ExecuteAll(b, connections[0], "INSERT INTO scans.offers (id, bank, price) VALUES (-1, 'party1', 1)", "DELETE FROM scans.offers WHERE id = -1",
		"ERASE HISTORY (price) FROM scans.offers WHERE id = -1", fmt.Sprintf("BATCH LIMIT 5000 UPDATE scans.offers SET status = 1 WHERE id < %d", maxScanRowID/10))
	awaitWrites()
	measureOffers("after_updates_and_erasure", 0)

	measureCommit := func(b *testing.B) {
		for b.Loop() {
			sqltest.ExecuteAll(b, connections[0], "UPDATE scans.counters SET total = total + 1 WHERE id = 1")
		}
	}
	sqltest.ExecuteAll(b, connections[0], "CREATE TABLE scans.counters (id INT PRIMARY KEY, total INT)", "INSERT INTO scans.counters VALUES (1, 0)")
	b.Run("commit", measureCommit)
	var scanner errgroup.Group
	var isDone atomic.Bool
	scanner.Go(func() (err error) {
		for err == nil && !isDone.Load() {
			_, err = connections[0].Exec("SELECT SUM(price) FROM scans.prices")
		}
		return err
	})
	b.Run("commit_during_scans", measureCommit)
	isDone.Store(true)
	require.NoError(b, scanner.Wait())
}

const maxScanRowID = int64(1) << 62

// generateScanRows returns the INSERT statements of each party, and what each can read. The values are new in every run.
func generateScanRows(rowCount int) (statements [scanPartyCount][]string, totals [scanPartyCount]scanTotals) {
	const rowsPerStatement = 1000
	for first := 0; first < rowCount; first += rowsPerStatement {
		var prices, offers []string
		sellerIndex := first / rowsPerStatement % scanPartyCount
		for range min(rowsPerStatement, rowCount-first) {
			buyerIndex, cents, quantity, noteLength := rand.N(scanPartyCount), rand.N(10_000_000), rand.N(1000), rand.N(64)
			values := fmt.Sprintf("%d, 'party%d', 'party%d', 'party1', %d.%02d", rand.N(maxScanRowID), sellerIndex+1, buyerIndex+1, cents/100, cents%100)
			prices = append(prices, "("+values+")")
			offers = append(offers, fmt.Sprintf("(%s, %d, '2027-03-%02d', '%s')", values, quantity, 1+rand.N(31), strings.Repeat("n", noteLength)))
			for index, total := range totals {
				if index == 0 || index == sellerIndex || index == buyerIndex {
					totals[index] = scanTotals{total.rowCount + 1, total.price + cents, total.quantity + quantity, total.noteLength + noteLength}
				}
			}
		}
		statements[sellerIndex] = append(statements[sellerIndex], "INSERT INTO scans.prices (id, seller, buyer, bank, price) VALUES "+strings.Join(prices, ","),
			"INSERT INTO scans.offers (id, seller, buyer, bank, price, quantity, due, note) VALUES "+strings.Join(offers, ","))
	}
	return statements, totals
}

// readCPUTime returns the user and system time of a process.
func readCPUTime(b *testing.B, pid int) time.Duration {
	const userTimeIndex, tickDuration = 13, 10 * time.Millisecond
	content, err := os.ReadFile(fmt.Sprintf("/proc/%d/stat", pid))
	require.NoError(b, err)
	var userTicks, systemTicks time.Duration
	_, err = fmt.Sscan(strings.Join(strings.Fields(string(content))[userTimeIndex:], " "), &userTicks, &systemTicks)
	require.NoError(b, err)
	return (userTicks + systemTicks) * tickDuration
}
