package orm

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
)

// These statements stand for protocol events.
const connectStatement, pingStatement = "(connect)", "(ping)"

// application is the traffic of one program in testdata.
type application struct {
	Name string
	// Setup opens and configures a connection.
	Setup    request
	Requests []request
}

type request struct {
	Action     string
	Statements []string
	// OrderID is empty, or the AUTO_INCREMENT value that the first INSERT got during the capture.
	OrderID string
}

func (r *request) hasWrites() bool { return r.OrderID != "" || r.Action == "rename_customer" }

// recordingProxy forwards MySQL connections without TLS, and records the clients' commands.
type recordingProxy struct {
	mutex      sync.Mutex
	statements []string
}

func (proxy *recordingProxy) addStatement(statement string) {
	proxy.mutex.Lock()
	defer proxy.mutex.Unlock()
	proxy.statements = append(proxy.statements, statement)
}

func (proxy *recordingProxy) takeStatements() (statements []string) {
	proxy.mutex.Lock()
	defer proxy.mutex.Unlock()
	statements, proxy.statements = proxy.statements, nil
	return statements
}

// forwardConnection closes client after any error, which fails the program.
func (proxy *recordingProxy) forwardConnection(client net.Conn, serverAddress string) {
	const quitCommand, queryCommand, pingCommand = 0x01, 0x03, 0x0e
	defer client.Close()
	server, err := net.Dial("tcp", serverAddress)
	if err != nil {
		return
	}
	defer server.Close()
	proxy.addStatement(connectStatement)
	go func() { _, _ = io.Copy(client, server) }()
	for reader := bufio.NewReader(client); ; {
		header, err := reader.Peek(4)
		if err != nil {
			return
		}
		packet := make([]byte, 4+binary.LittleEndian.Uint32(header)&0xffffff)
		if _, err := io.ReadFull(reader, packet); err != nil {
			return
		}
		switch isCommand := packet[3] == 0; {
		case !isCommand || packet[4] == quitCommand:
		case packet[4] == queryCommand:
			// Django selects a level that only the reference would honor.
			proxy.addStatement(strings.Replace(string(packet[5:]), "LEVEL READ COMMITTED", "LEVEL SERIALIZABLE", 1))
		case packet[4] == pingCommand:
			proxy.addStatement(pingStatement)
		default:
			return
		}
		if _, err := server.Write(packet); err != nil {
			return
		}
	}
}

func captureApplications(t *testing.T, dsn string) (applications []application) {
	const python, ruby = "/usr/bin/python3", "/usr/bin/ruby"
	clustertest.RequireDependency(t, "Django and SQLAlchemy", exec.Command(python, "-c", "import django, sqlalchemy, MySQLdb").Run())
	clustertest.RequireDependency(t, "ActiveRecord", exec.Command(ruby, "-ractive_record", "-rmysql2", "-e", "").Run())
	for seed, program := range [][2]string{{python, "django_shop.py"}, {python, "sqlalchemy_shop.py"}, {ruby, "active_record_shop.rb"}} {
		captured := captureApplication(t, dsn, exec.CommandContext(t.Context(), program[0], "testdata/"+program[1]), rand.New(rand.NewPCG(uint64(seed), 1)))
		captured.Name, _, _ = strings.Cut(program[1], "_shop")
		applications = append(applications, captured)
	}
	return applications
}

// captureApplication runs a program that answers each line of input with a line that is empty or has an order's ID.
func captureApplication(t *testing.T, dsn string, command *exec.Cmd, random *rand.Rand) (captured application) {
	config, err := mysql.ParseDSN(dsn)
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	var proxy recordingProxy
	go func() {
		for client, err := listener.Accept(); err == nil; client, err = listener.Accept() {
			go proxy.forwardConnection(client, config.Addr)
		}
	}()
	host, port, _ := strings.Cut(listener.Addr().String(), ":")
	command.Env = append(os.Environ(), "DB_HOST="+host, "DB_PORT="+port, "DB_USER="+config.User, "DB_PASSWORD="+config.Passwd, "DB_NAME="+config.DBName)
	command.Stderr = t.Output()
	input, err := command.StdinPipe()
	require.NoError(t, err)
	output, err := command.StdoutPipe()
	require.NoError(t, err)
	require.NoError(t, command.Start())
	replies := bufio.NewScanner(output)
	captured.Setup.Statements = []string{connectStatement}
	for index := range len(actions) + *requestCount {
		action := actions[index%len(actions)]
		require.NoError(t, json.NewEncoder(input).Encode(drawInput(random, action)))
		require.True(t, replies.Scan(), "%v ended during action=%s", command, action)
		statements := proxy.takeStatements()
		if index == 0 {
			isNoSetting := func(statement string) bool { return !strings.HasPrefix(strings.ToUpper(statement), "SET ") }
			captured.Setup.Statements = append(captured.Setup.Statements, slices.DeleteFunc(statements, isNoSetting)...)
		} else if index >= len(actions) { // The first use of a model reads the schema.
			captured.Requests = append(captured.Requests, request{Action: action, Statements: statements, OrderID: replies.Text()})
		}
	}
	require.NoError(t, input.Close())
	require.NoError(t, command.Wait())
	return captured
}
