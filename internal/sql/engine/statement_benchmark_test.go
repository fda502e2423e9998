package engine_test

import (
	"database/sql/driver"
	"fmt"
	"math/rand/v2"
	"net"
	"slices"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/sql"
	"github.com/vinterhall/vinterdb/internal/sql/sqltest"
	"github.com/vinterhall/vinterdb/proof"
)

// replayingSocket is the server's side of a connection. It records a client's commands, and then repeats them without a system call.
type replayingSocket struct {
	net.Conn
	isRecording atomic.Bool
	// pendingCount is the number of recorded commands to repeat in place of the client's next one, which then follows.
	pendingCount atomic.Int64
	commands     [][]byte
	postponed    []byte
	// sampleTimes has the time of every sampleCommandCount-th repeated command.
	sampleTimes []time.Time
}

const sampleCommandCount = 200

// measureFastestDecile returns the nanoseconds per command that a tenth of the samples undercut. Other load on the machine affects that least.
func (socket *replayingSocket) measureFastestDecile() float64 {
	var durations []time.Duration
	for index := 1; index < len(socket.sampleTimes); index++ {
		durations = append(durations, socket.sampleTimes[index].Sub(socket.sampleTimes[index-1]))
	}
	if slices.Sort(durations); len(durations) == 0 {
		return 0
	}
	return float64(durations[len(durations)/10]) / sampleCommandCount
}

func (socket *replayingSocket) Read(buffer []byte) (size int, err error) {
	if socket.postponed == nil {
		size, err = socket.Conn.Read(buffer)
		if socket.isRecording.Load() {
			socket.commands = append(socket.commands, slices.Clone(buffer[:size]))
		}
		if socket.pendingCount.Load() == 0 {
			return size, err
		}
		socket.postponed = slices.Clone(buffer[:size])
	}
	if count := socket.pendingCount.Load(); count > 0 {
		if count%sampleCommandCount == 0 {
			socket.sampleTimes = append(socket.sampleTimes, time.Now())
		}
		socket.pendingCount.Store(count - 1)
		return copy(buffer, socket.commands[len(socket.commands)-1-int(count-1)%len(socket.commands)]), nil
	}
	size, socket.postponed = copy(buffer, socket.postponed), nil
	return size, nil
}

func (socket *replayingSocket) Write(reply []byte) (int, error) {
	const errorMarker = 0xff
	if socket.postponed == nil || reply[4] == errorMarker { // An error reaches the client, and fails the benchmark.
		return socket.Conn.Write(reply)
	}
	return len(reply), nil
}

type replayingListener struct {
	net.Listener
	sockets chan *replayingSocket
}

func (listener replayingListener) Accept() (net.Conn, error) {
	conn, err := listener.Listener.Accept()
	if err != nil {
		return nil, err
	}
	socket := &replayingSocket{Conn: conn}
	listener.sockets <- socket
	return socket, nil
}

type benchmarkStatement struct {
	text      string
	arguments []driver.Value
}

// listTradeOperations returns operations like those of the trade workload with constraints. Those with several statements are transactions.
func listTradeOperations(id int64) map[string][]benchmarkStatement {
	read := benchmarkStatement{"SELECT status, quantity, amount, details FROM contracts WHERE id = ?", []driver.Value{id}}
	update := benchmarkStatement{"UPDATE contracts SET status = 'shipped' WHERE id = ? AND status = 'signed'", []driver.Value{id}}
	insert := benchmarkStatement{
		"INSERT INTO shipments (id, contract_id, party, quantity, weight, details, created_at, reference) VALUES (?, ?, ?, ?, ?, ?, ?, ?)",
		[]driver.Value{id, id, "party1", int64(40), "1250.50", "forty birch planks by rail", "2027-01-10 12:00:00.250000", fmt.Sprint("S-", id)},
	}
	return map[string][]benchmarkStatement{"read": {read}, "update": {update}, "insert": {insert}, "transaction": {read, update, insert, {text: "COMMIT"}}}
}

// BenchmarkStatement measures the protocol and the engine alone, without system calls, submission and replay. Each write has an idempotency key.
func BenchmarkStatement(b *testing.B) {
	const rowCount, recordedCount = 20_000, 2000
	network := sqltest.NewNetwork(b, nil)
	network.Replay.Now = proof.NewTimestamp(time.Now())
	loader := startServer(b, network, true).connectClient("",
		"CREATE TABLE contracts (id BIGINT PRIMARY KEY, status VARCHAR(12), quantity BIGINT, amount DECIMAL(18,2), details VARCHAR(200)) "+
			"POLICY (UPDATE CHECK (NEW.amount = OLD.amount AND OLD.status = 'signed' AND NEW.status = 'shipped'))",
		"CREATE TABLE shipments (id BIGINT PRIMARY KEY, contract_id BIGINT, party VARCHAR(32), quantity BIGINT, weight DECIMAL(12,2), details VARCHAR(200), created_at DATETIME(6), "+
			"reference VARCHAR(32) NOT NULL UNIQUE, FOREIGN KEY (contract_id) REFERENCES contracts (id)) POLICY (INSERT CHECK (NEW.party = CURRENT_PARTY()))")
	for firstID := 0; firstID < rowCount; firstID += 1000 {
		loader.requireResult("affected 1000", "INSERT INTO contracts WITH RECURSIVE numbers (n) AS (SELECT 0 UNION ALL SELECT n + 1 FROM numbers WHERE n < 999) "+
			"SELECT n + ?, 'signed', 40, 1660.00, 'forty birch planks' FROM numbers", firstID)
	}
	sockets := make(chan *replayingSocket, 1)
	node := network.StartNode(1, func(config *sql.Config) {
		config.Listener, config.Engine.Node = replayingListener{config.Listener, sockets}, discardingNode{config.Engine.Node}
	})
	for _, name := range []string{"read", "update", "insert", "transaction"} {
		for _, protocol := range []string{"prepared", "text"} {
			b.Run(name+"/"+protocol, func(b *testing.B) {
				conn, err := sqlclient.Dial(b.Context(), node.FormatDSN(sqltest.AdminUser, sqltest.AdminPassword), sqlclient.Options{UseTextProtocol: protocol == "text"})
				require.NoError(b, err)
				defer conn.Close()
				socket := <-sockets
				for index := range 1 + recordedCount {
					socket.isRecording.Store(index > 0) // The first operation prepares the statements.
					statements := listTradeOperations(rand.Int64N(rowCount))[name]
					if name != "read" {
						key := proof.GenerateExpiringKey(network.Replay.Now, [12]byte{11: byte(index)})
						require.NoError(b, conn.SetHints(sqlclient.Hints{Key: key, StartsTransaction: len(statements) > 1}))
					}
					for _, statement := range statements {
						_, err := conn.Exec(statement.text, statement.arguments...)
						require.NoError(b, err)
					}
				}
				socket.isRecording.Store(false)
				commandCount := len(listTradeOperations(0)[name])
				socket.pendingCount.Store(int64(b.N * commandCount))
				b.ReportAllocs()
				b.ResetTimer()
				_, err = conn.Exec("DO 0")
				require.NoError(b, err)
				b.ReportMetric(socket.measureFastestDecile()*float64(commandCount), "p10-ns/op")
			})
		}
	}
}
