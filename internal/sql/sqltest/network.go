// Package sqltest runs SQL servers in one process for tests. They share real replay,
// state and ledger stores; only ordering and the other duties of a replica are simulated.
package sqltest

import (
	databasesql "database/sql"
	"fmt"
	"log/slog"
	"net"
	"sync"
	"testing"

	"github.com/go-sql-driver/mysql"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/replay"
	"github.com/vinterhall/vinterdb/internal/replay/replaytest"
	"github.com/vinterhall/vinterdb/internal/sql"
	"github.com/vinterhall/vinterdb/internal/sql/engine"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/internal/storage/ledger/ledgertest"
	"github.com/vinterhall/vinterdb/internal/storage/payload/payloadtest"
	"github.com/vinterhall/vinterdb/internal/txn/keyring/keyringtest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
	"github.com/vinterhall/vinterdb/proof/table"
)

// The administrator of every party.
const (
	AdminUser     = "admin"
	AdminPassword = "test password"
)

// Network is one ledger with three parties and the database "trade".
type Network struct {
	Replay   *replaytest.Ledger
	Payloads payloadtest.Memory

	t      testing.TB
	ledger *ledger.Store

	mutex             sync.Mutex
	nextAutoIncrement map[table.ID]uint64
}

// NewNetwork returns a network without servers. editLimits may be nil.
func NewNetwork(t testing.TB, editLimits func(*proof.Limits)) *Network {
	genesis := prooftest.NewGenesis(3, 1, 3)
	if editLimits != nil {
		editLimits(&genesis.Limits)
	}
	return NewNetworkFromGenesis(t, genesis)
}

// NewNetworkFromGenesis is NewNetwork for a genesis file of package prooftest.
func NewNetworkFromGenesis(t testing.TB, genesis *proof.Genesis) *Network {
	network := &Network{t: t, ledger: ledgertest.OpenStore(t, genesis), nextAutoIncrement: map[table.ID]uint64{}}
	network.Replay = replaytest.New(t, replaytest.Options{Genesis: genesis, DiscardsBatches: true, OnBatch: func(batch *proof.Batch, _ *replay.Result) {
		network.Payloads.AddBatch(batch)
		require.NoError(t, network.ledger.Append(batch))
	}})
	return network
}

// StartNode serves SQL for party on a loopback port until the test ends. editConfig may be nil.
func (network *Network) StartNode(party proof.PartyID, editConfig func(*sql.Config)) *Node {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(network.t, err)
	started := &Node{Address: listener.Addr().String(), network: network, party: party}
	config := sql.Config{Listener: listener, Engine: engine.Config{
		Node: started, AdminUser: AdminUser, AdminPassword: AdminPassword, PartySecret: keyringtest.GetSecret(party),
	}}
	config.Logger = slog.New(slog.NewTextHandler(network.t.Output(), nil))
	if editConfig != nil {
		editConfig(&config)
	}
	started.KeyOrigin = keyringtest.Origin{Ledger: network.Replay, Party: party}
	started.keyring = started.KeyOrigin.NewKeyring(&network.Payloads, config.Engine.PartySecret)
	server, err := sql.NewServer(config)
	require.NoError(network.t, err)
	result := make(chan error)
	go func() { result <- server.Serve(network.t.Context()) }()
	network.t.Cleanup(func() { require.NoError(network.t, <-result) })
	return started
}

// FormatDSN returns the data source name of the database "trade" on the node.
func (simulated *Node) FormatDSN(user, password string) string {
	return fmt.Sprintf("%s:%s@tcp(%s)/trade", user, password, simulated.Address)
}

// OpenDB connects as the administrator, with the driver parameters of a DSN such as "a=1&b=2".
func (simulated *Node) OpenDB(parameters string) *databasesql.DB {
	config, err := mysql.ParseDSN(simulated.FormatDSN(AdminUser, AdminPassword) + "?" + parameters)
	require.NoError(simulated.network.t, err)
	connector, err := mysql.NewConnector(config)
	require.NoError(simulated.network.t, err)
	db := databasesql.OpenDB(connector)
	simulated.network.t.Cleanup(func() { _ = db.Close() }) // The server has closed the connections.
	return db
}
