package sql_test

import (
	"context"
	"errors"
	"fmt"
	"net"
	"runtime"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/priority"
	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	sqlserver "github.com/vinterhall/vinterdb/internal/sql"
	"github.com/vinterhall/vinterdb/internal/sql/sqlerror"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
)

func dialNode(t *testing.T, node *sqltest.Node) *sqlclient.Conn {
	conn, err := sqlclient.Dial(t.Context(), node.FormatDSN(sqltest.AdminUser, sqltest.AdminPassword), sqlclient.Options{Timeout: time.Minute})
	require.NoError(t, err)
	t.Cleanup(conn.Close)
	return conn
}

// costlyAdmission refuses every long statement, and makes each admitted transaction occupy a processor for a millisecond.
type costlyAdmission struct{}

func (costlyAdmission) AdmitTransaction(isOverdue, isLong bool) error {
	if isOverdue || isLong {
		return &sqlerror.Error{Code: sqlerror.CodeOverloaded, HasRolledBack: true}
	}
	for start := time.Now(); time.Since(start) < time.Millisecond; {
	}
	return nil
}

func (costlyAdmission) CheckClients() error { return nil }

func (costlyAdmission) AdmitWrite() error { return nil }

func TestStandingQueueShedsNewTransactionsOnly(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	node := sqltest.NewNetwork(t, nil).StartNode(1, func(config *sqlserver.Config) { config.Engine.Admission = costlyAdmission{} })
	sqltest.ExecuteAll(t, node.OpenDB(""), "CREATE TABLE items (id INT PRIMARY KEY)")
	open, flood := dialNode(t, node), make([]*sqlclient.Conn, 2*priority.MinOverloadLength)
	_, err := open.Exec("BEGIN")
	require.NoError(t, err)
	for index := range flood {
		flood[index] = dialNode(t, node)
	}
	ctx, stopFlood := context.WithCancel(t.Context())
	var clients sync.WaitGroup
	defer clients.Wait()
	defer stopFlood()
	var refusalCount atomic.Int64
	for _, conn := range flood {
		clients.Go(func() {
			for ctx.Err() == nil {
				if _, err := conn.Exec("SELECT * FROM items"); sqlclient.IsShed(err) {
					refusalCount.Add(1)
				}
			}
		})
	}
	require.Eventually(t, func() bool { return refusalCount.Load() > 0 }, time.Minute, time.Millisecond)
	for id := range int64(20) {
		_, err = open.Exec("INSERT INTO items VALUES (?)", id)
		require.NoError(t, err)
	}
	_, err = open.Exec("COMMIT")
	require.NoError(t, err)
	stopFlood()
	clients.Wait()
	require.Equal(t, "20", sqltest.QueryText(t, node.OpenDB(""), "SELECT COUNT(*) FROM items"))
}

func TestSilentClientsHoldNoTurn(t *testing.T) {
	scheduler := new(priority.Scheduler)
	node := sqltest.NewNetwork(t, nil).StartNode(1, func(config *sqlserver.Config) { config.Engine.Scheduler = scheduler })
	var silent []net.Conn
	for range 2 * runtime.GOMAXPROCS(0) {
		socket, err := net.Dial("tcp", node.Address)
		require.NoError(t, err)
		defer socket.Close()
		_, readErr := socket.Read(make([]byte, 1024))
		_, writeErr := socket.Write([]byte{32, 0})
		require.NoError(t, errors.Join(readErr, writeErr))
		silent = append(silent, socket)
	}
	dialNode(t, node)
	// No handshake has had to time out for that.
	require.NoError(t, silent[0].SetReadDeadline(time.Now().Add(time.Millisecond)))
	_, err := silent[0].Read(make([]byte, 1))
	require.ErrorContains(t, err, "timeout")
}

func TestLongStatementsWaitForTurnsAndCanBeInterrupted(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	scheduler := new(priority.Scheduler)
	node := sqltest.NewNetwork(t, nil).StartNode(1, func(config *sqlserver.Config) {
		config.Engine.Scheduler, config.Engine.Admission = scheduler, costlyAdmission{}
	})
	const report = "WITH RECURSIVE n(v) AS (SELECT 1 UNION ALL SELECT v + 1 FROM n WHERE v < 999) SELECT COUNT(*) FROM n a, n b, n c, n d WHERE a.v + b.v > c.v + d.v"
	const reportCount = 6
	control, results := dialNode(t, node), make(chan error, reportCount)
	var ids []int64
	for range reportCount {
		conn := dialNode(t, node)
		id, err := conn.QueryInt("SELECT CONNECTION_ID()")
		require.NoError(t, err)
		ids = append(ids, id)
		go func() {
			_, err := conn.Exec(report)
			results <- err
		}()
	}
	// A report that started after the first interruption would be refused as long.
	require.Eventually(t, func() bool {
		return scheduler.CountLongJobs() == reportCount && scheduler.CountWaitingTasks() >= reportCount-1
	}, time.Minute, time.Millisecond)
	for _, id := range ids {
		_, err := control.Exec(fmt.Sprint("KILL QUERY ", id))
		require.NoError(t, err)
		require.EqualValues(t, sqlerror.CodeInterrupted, sqlclient.GetErrorNumber(<-results))
	}
	require.Zero(t, scheduler.CountWaitingTasks())
	_, err := control.Exec(report)
	require.True(t, sqlclient.IsShed(err), "the statement is now known as long: %v", err)
}
