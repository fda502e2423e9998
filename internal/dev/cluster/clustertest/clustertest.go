// Package clustertest starts networks of real processes for tests.
//
//	network := clustertest.Start(t, cluster.Options{Topology: clustertest.SmallTopology})
//	db := network.OpenDB("party1-replica1")
package clustertest

import (
	"cmp"
	"context"
	"database/sql"
	"errors"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	_ "github.com/go-sql-driver/mysql" // registers the driver for OpenDB
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
)

const (
	// Timeout limits every wait. It is long enough for a loaded two-core machine.
	Timeout = time.Minute

	testCacheMiB = 32
)

// SmallTopology is the cheapest network with two parties: five processes.
var SmallTopology = cluster.Topology{PartyCount: 2, ReplicaCount: 1, LogNodeCount: 1}

// Cluster is a cluster.Cluster with methods that fail the test on an error. Call them from the
// goroutine of the test that was given to Start or WithTest.
type Cluster struct {
	*cluster.Cluster
	t testing.TB
}

// Start is Open, and also starts every node and waits until all are ready.
func Start(t testing.TB, options cluster.Options) *Cluster {
	t.Helper()
	c := Open(t, options)
	c.StartAll()
	return c
}

// Open creates a network, with a temporary directory, free ports and the current code where options
// names none. When t ends its nodes are killed, and if t failed, the end of each temporary log is printed.
// A node that exits by itself fails t, unless options.OnUnexpectedExit is set.
func Open(t testing.TB, options cluster.Options) *Cluster {
	t.Helper()
	if options.Binary == "" {
		options.Binary = BuildBinary(t, "cmd/vinterdb")
	}
	isTemporary := options.DataDirectory == ""
	if isTemporary {
		options.DataDirectory = t.TempDir()
	}
	if options.BasePort == 0 && len(options.PartyLinks) > 0 {
		options.BasePort = ReservePorts(t, cluster.PortRangeSize)
	} else if options.BasePort == 0 {
		options.BasePort = ReservePorts(t, options.WithDefaults(cluster.DefaultTopology).CountPorts())
	}
	options.CacheMiB = cmp.Or(options.CacheMiB, testCacheMiB)
	if options.OnUnexpectedExit == nil {
		options.OnUnexpectedExit = func(member cluster.Node, state *os.ProcessState) {
			t.Errorf("%s ended unexpectedly with %v:\n%s", member.Name, state, member.ReadLogTail(80))
		}
	}
	opened, err := cluster.Open(options)
	require.NoError(t, err)
	t.Cleanup(func() {
		if isTemporary {
			PrintLogsAfterFailure(t, opened.Nodes)
		}
		require.NoError(t, errors.Join(opened.TerminateNodes(syscall.SIGKILL, cluster.ListNames(opened.Nodes)...), opened.Close()))
	})
	return &Cluster{opened, t}
}

// PrintLogsAfterFailure prints the last log lines of each node if t has failed.
func PrintLogsAfterFailure(t testing.TB, nodes []cluster.Node) {
	if !t.Failed() {
		return
	}
	for _, member := range nodes {
		t.Logf("last log lines of %s:\n%s", member.Name, member.ReadLogTail(15))
	}
}

// WithTest returns the same network for use in the subtest t.
func (c *Cluster) WithTest(t testing.TB) *Cluster { return &Cluster{c.Cluster, t} }

// WaitUntil polls check until it returns nil, and fails t with its last error after Timeout.
func WaitUntil(t testing.TB, check func() error) {
	t.Helper()
	runWithTimeout(t, func(ctx context.Context) error { return cluster.WaitUntil(ctx, check) })
}

func runWithTimeout(t testing.TB, run func(context.Context) error) {
	t.Helper()
	ctx, cancel := context.WithTimeout(context.Background(), Timeout)
	defer cancel()
	require.NoError(t, run(ctx))
}

// GetNode returns the node called name.
func (c *Cluster) GetNode(name string) cluster.Node {
	c.t.Helper()
	member, err := c.FindNode(name)
	require.NoError(c.t, err)
	return member
}

// StartAll starts every node that is not running and waits until all are ready.
func (c *Cluster) StartAll() {
	c.t.Helper()
	runWithTimeout(c.t, c.Start)
}

// StartNodes starts stopped nodes and waits until they are ready.
func (c *Cluster) StartNodes(names ...string) {
	c.t.Helper()
	for _, name := range names {
		require.NoError(c.t, c.StartNode(name))
	}
	runWithTimeout(c.t, func(ctx context.Context) error { return c.WaitUntilReady(ctx, names...) })
}

// KillNodes sends SIGKILL and waits for the exits.
func (c *Cluster) KillNodes(names ...string) {
	c.t.Helper()
	require.NoError(c.t, c.TerminateNodes(syscall.SIGKILL, names...))
}

// StopNodes sends SIGTERM and waits for the exits.
func (c *Cluster) StopNodes(names ...string) {
	c.t.Helper()
	require.NoError(c.t, c.TerminateNodes(syscall.SIGTERM, names...))
}

// ListOtherNames returns the names of all nodes except the given ones.
func (c *Cluster) ListOtherNames(names ...string) []string {
	return slices.DeleteFunc(cluster.ListNames(c.Nodes), func(name string) bool { return slices.Contains(names, name) })
}

// IsolateNodes partitions the given nodes from all others until Network.Heal. It needs Options.UseProxies.
func (c *Cluster) IsolateNodes(names ...string) {
	c.Network.Partition(names, c.ListOtherNames(names...))
}

// WaitForStatus waits until the node's status satisfies isExpected, and returns that status.
func (c *Cluster) WaitForStatus(name string, isExpected func(httpapi.Status) bool) (last httpapi.Status) {
	c.t.Helper()
	runWithTimeout(c.t, func(ctx context.Context) error {
		return c.GetNode(name).WaitForStatus(ctx, func(status httpapi.Status) bool {
			last = status
			return isExpected(status)
		})
	})
	return last
}

// OpenDB returns a pool of connections to a replica node as its party's administrator, closed when
// the test ends. Parameters have the DSN form, such as "parseTime=true".
func (c *Cluster) OpenDB(name string, parameters ...string) *sql.DB {
	c.t.Helper()
	db, err := sql.Open("mysql", c.GetNode(name).DSN+"?"+strings.Join(parameters, "&"))
	require.NoError(c.t, err)
	c.t.Cleanup(func() { db.Close() })
	return db
}

// Dial returns a single connection to a replica node, closed when the test ends.
func (c *Cluster) Dial(name string, options sqlclient.Options) *sqlclient.Conn {
	c.t.Helper()
	options.Timeout = cmp.Or(options.Timeout, Timeout)
	conn, err := sqlclient.Dial(c.t.Context(), c.GetNode(name).DSN, options)
	require.NoError(c.t, err)
	c.t.Cleanup(conn.Close)
	return conn
}
