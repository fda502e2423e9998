// Package replicatest runs replica nodes and a log node in the test's process.
package replicatest

import (
	"fmt"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/secretfile"
	"github.com/vinterhall/vinterdb/internal/base/sqlclient"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/party/partynode/partynodetest"
	"github.com/vinterhall/vinterdb/internal/role/ordering"
	"github.com/vinterhall/vinterdb/internal/role/replica"
	"github.com/vinterhall/vinterdb/proof"
)

// Network has a running log node.
type Network struct {
	*partynodetest.Network
	t       *testing.T
	logDisk vfs.FS
	LogNode partynodetest.Node
}

// NewNetwork makes the test parallel and starts the log node. replicaCount is per party.
func NewNetwork(t *testing.T, partyCount, replicaCount int) *Network {
	network := &Network{Network: partynodetest.NewStoppedNetwork(t, partyCount, replicaCount), t: t, logDisk: vfs.NewMem()}
	network.StartLogNode()
	return network
}

// StartLogNode starts the log node on its previous disk.
func (network *Network) StartLogNode() {
	network.LogNode = network.StartNode("log1", proof.RoleLog, network.logDisk, ordering.Run)
}

// Replica is a running replica node with a connection of its administrator.
type Replica struct {
	partynodetest.Node
	t    *testing.T
	Conn *sqlclient.Conn
}

// StartReplica waits until the node is ready, and connects to the database "trade".
func (network *Network) StartReplica(name string, disk vfs.FS) *Replica {
	started := &Replica{Node: network.StartNode(name, proof.RoleReplica, disk, replica.Run), t: network.t}
	network.WaitForStatus(started.Node, func(status httpapi.Status) bool { return status.Ready })
	config := started.Config.SQL
	password, err := secretfile.LoadSecret(config.AdminPasswordFile)
	require.NoError(network.t, err)
	dsn := fmt.Sprintf("%s:%s@tcp(%s)/trade", config.AdminUser, password, config.Listen)
	started.Conn, err = sqlclient.Dial(network.t.Context(), dsn, sqlclient.Options{Timeout: clustertest.Timeout, RequestReceipts: true})
	require.NoError(network.t, err)
	network.t.Cleanup(started.Conn.Close)
	return started
}

// ExecuteStatements fails the test unless each statement succeeds.
func (started *Replica) ExecuteStatements(statements ...string) {
	started.t.Helper()
	for _, statement := range statements {
		_, err := started.Conn.Exec(statement)
		require.NoError(started.t, err, statement)
	}
}

// QueryText returns the single value of query.
func (started *Replica) QueryText(query string) string {
	started.t.Helper()
	text, err := started.Conn.QueryText(query)
	require.NoError(started.t, err, query)
	return text
}
