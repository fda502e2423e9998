package engine_test

import (
	"context"
	"database/sql/driver"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/sql"
	"github.com/vinterhall/vinterdb/internal/sql/engine"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
	"github.com/vinterhall/vinterdb/internal/txn"
	"github.com/vinterhall/vinterdb/proof"
)

const (
	benchmarkRowCount        = 100_000
	benchmarkConnectionCount = 16
	// clientCommand, as the first argument, makes the test binary the benchmark's client.
	clientCommand = "benchmark-client"

	pointSelect  = "SELECT quantity, price, note FROM offers WHERE id = ?"
	pointUpdate  = "UPDATE offers SET quantity = quantity - 1 WHERE id = ? AND quantity >= 1"
	singleInsert = "INSERT INTO offers VALUES (? + 1000000, 1, 5, 12.50, 'a new offer')"
)

func formatBulkInsert(firstID, rowCount int) string {
	rows := make([]string, rowCount)
	for index := range rows {
		rows[index] = fmt.Sprintf("(%d, %d, 100, %d.25, 'an offer that was loaded')", firstID+index, (firstID+index)/10, index)
	}
	return "INSERT INTO offers VALUES " + strings.Join(rows, ",")
}

var benchmarkOperations = []struct {
	name       string
	statements []string
}{
	{"select", []string{pointSelect}},
	{"update", []string{pointUpdate}},
	{"insert", []string{singleInsert}},
	{"range10", []string{"SELECT id, price FROM offers WHERE id >= ? ORDER BY id LIMIT 10"}},
	{"sort100", []string{"SELECT DISTINCT price FROM offers WHERE id BETWEEN ? AND ? + 99 ORDER BY price"}},
	{"insert200", []string{formatBulkInsert(2*benchmarkRowCount, 200)}},
	{"transaction", []string{"BEGIN", pointSelect, pointUpdate, singleInsert, "COMMIT"}},
}

func TestMain(m *testing.M) {
	if len(os.Args) < 2 || os.Args[1] != clientCommand {
		os.Exit(m.Run())
	}
	count, _ := strconv.ParseInt(os.Args[4], 10, 64)
	if err := runClients(os.Args[2], os.Args[3] == "text", count, os.Args[5:]); err != nil {
		log.Fatal(err)
	}
}

func runClients(dsn string, usesText bool, operationCount int64, statements []string) error {
	var startedCount atomic.Int64
	var clients errgroup.Group
	for range benchmarkConnectionCount {
		clients.Go(func() error {
			conn, err := sqlclient.Dial(context.Background(), dsn, sqlclient.Options{UseTextProtocol: usesText})
			for err == nil && startedCount.Add(1) <= operationCount {
				for index := 0; index < len(statements) && err == nil; index++ {
					id := rand.Int64N(benchmarkRowCount)
					_, err = conn.Exec(statements[index], []driver.Value{id, id}[:strings.Count(statements[index], "?")]...)
				}
			}
			return err
		})
	}
	return clients.Wait()
}

// discardingNode acknowledges commits without ordering them, which leaves the origin's share of the work.
type discardingNode struct{ engine.Node }

func (discardingNode) Commit(context.Context, txn.CommitRequest) (txn.CommitResult, error) {
	return txn.CommitResult{Position: 1, Height: 1, Outcome: proof.Outcome{Code: proof.OutcomeCommitted, AffectedRows: 1}}, nil
}

func readCPUNanoseconds(b *testing.B) int64 {
	var usage syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &usage))
	return usage.Utime.Nano() + usage.Stime.Nano()
}

// BenchmarkOrigin reports the server's CPU time per operation, with system calls and garbage collection,
// but without submission, replay and receipts. The clients run in another process.
func BenchmarkOrigin(b *testing.B) {
	network := sqltest.NewNetwork(b, nil)
	statements := []string{"CREATE TABLE offers (id BIGINT PRIMARY KEY, ask BIGINT, quantity BIGINT, price DECIMAL(12,2), note VARCHAR(64), KEY (ask))"}
	for firstID := 0; firstID < benchmarkRowCount; firstID += 1000 {
		statements = append(statements, formatBulkInsert(firstID, 1000))
	}
	startServer(b, network, true).connectClient("", statements...)
	require.NoError(b, network.Replay.Store.Sync())
	node := network.StartNode(1, func(config *sql.Config) { config.Engine.Node = discardingNode{config.Engine.Node} })
	for _, operation := range benchmarkOperations {
		for _, protocol := range []string{"prepared", "text"} {
			b.Run(operation.name+"/"+protocol, func(b *testing.B) {
				arguments := []string{clientCommand, node.FormatDSN(sqltest.AdminUser, sqltest.AdminPassword), protocol, strconv.Itoa(b.N)}
				start := readCPUNanoseconds(b)
				output, err := exec.Command(os.Args[0], append(arguments, operation.statements...)...).CombinedOutput()
				require.NoError(b, err, "%s", output)
				b.ReportMetric(float64(readCPUNanoseconds(b)-start)/1000/float64(b.N), "cpu-µs/op")
				b.ReportAllocs()
			})
		}
	}
}
