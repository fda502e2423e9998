// Package partynodetest runs party nodes in the test's process, on a log to which the test appends directly.
package partynodetest

import (
	"context"
	"crypto/ed25519"
	"encoding/json"
	"fmt"
	"log/slog"
	"math/rand/v2"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/base/secretfile"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/network/node"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/internal/network/relay"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/internal/storage/ledger/ledgertest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

// Network has one log node, and replica nodes and one verifier per party.
type Network struct {
	// ClockOffset is the time.Duration added to the wall clock of every node.
	ClockOffset atomic.Int64

	t         *testing.T
	directory string
	Genesis   *proof.Genesis
	Log       *ledger.Store
	// LogNode is set by NewNetwork.
	LogNode Node
	// firstPort starts the reserved range, which has listenerCount ports for each node.
	firstPort int
}

type listenerKind int

const (
	peerListener listenerKind = iota
	httpListener
	sqlListener
	listenerCount = iota
)

// NewStoppedNetwork makes the test parallel and starts no node. replicaCount is per party.
func NewStoppedNetwork(t *testing.T, partyCount, replicaCount int) *Network {
	t.Parallel()
	genesis, nodeCount := prooftest.NewGenesis(partyCount, replicaCount, 1), partyCount*(replicaCount+1)+1
	network := &Network{t: t, directory: t.TempDir(), Genesis: genesis, firstPort: clustertest.ReservePorts(t, nodeCount*listenerCount)}
	// A log node's high-water mark is stored by network ID and outlives the test.
	genesis.Name = fmt.Sprintf("test-%x", rand.Uint64())
	genesis.Limits.IntervalMilliseconds, genesis.Limits.IntervalBatches = 7, 5
	genesis.LogNodes[0].Address = network.getAddress(genesis.LogNodes[0].ID, peerListener)
	for _, party := range genesis.Parties {
		for index, member := range party.Nodes {
			party.Nodes[index].Address = network.getAddress(member.ID, peerListener)
		}
	}
	network.Log = ledgertest.OpenStore(t, genesis)
	network.WriteJSON("genesis", genesis)
	network.WriteJSON("membership", nodeconfig.NewMembershipFile(nil))
	for member := range network.Log.Membership().Latest().Nodes() {
		network.WriteKey(member.Name, member.Name)
	}
	_, err := secretfile.GenerateSecret(network.getPath("token"))
	require.NoError(t, err)
	return network
}

func (network *Network) getAddress(id proof.NodeID, kind listenerKind) string {
	return fmt.Sprint("127.0.0.1:", network.firstPort+int(id-1)*listenerCount+int(kind))
}

// NewNetwork returns a network with one replica node per party, and starts a log node that only relays Log.
func NewNetwork(t *testing.T, partyCount int) *Network {
	network := NewStoppedNetwork(t, partyCount, 1)
	network.LogNode = network.StartNode("log1", proof.RoleLog, vfs.NewMem(), func(ctx context.Context, runtime *node.Runtime) error {
		server := relay.NewServer(relay.ServerConfig{
			Endpoint: runtime.Endpoint, Store: network.Log, Logger: runtime.Logger, SigningKeys: map[proof.NodeID]ed25519.PrivateKey{runtime.Self.ID: runtime.PrivateKey},
		})
		for notify.Sleep(ctx, 50*time.Millisecond) == nil {
			runtime.Endpoint.SetMembership(network.Log.Membership().Latest())
			server.PublishHeartbeat(relay.Heartbeat{Term: 1, ConfirmedAt: time.Now(), Height: network.Log.CheckpointHeight()})
		}
		return nil
	})
	return network
}

// WaitForCancellation is the node.RoleFunc of a node that only dials.
func WaitForCancellation(ctx context.Context, _ *node.Runtime) error {
	<-ctx.Done()
	return nil
}

func (network *Network) getPath(name string) string {
	return filepath.Join(network.directory, name)
}

// WriteJSON replaces the file "genesis" or "membership".
func (network *Network) WriteJSON(name string, value any) {
	content, err := json.Marshal(value)
	require.NoError(network.t, err)
	require.NoError(network.t, os.WriteFile(network.getPath(name), content, 0o600))
}

// WriteKey stores prooftest.DeriveKey(keyName). A node's key file has the node's name.
func (network *Network) WriteKey(fileName, keyName string) {
	require.NoError(network.t, os.RemoveAll(network.getPath(fileName)))
	require.NoError(network.t, secretfile.WriteNewKey(network.getPath(fileName), prooftest.DeriveKey(keyName)))
}

// Node is a running node with its first Runtime.
type Node struct {
	*node.Runtime
	// Current differs from Runtime once the role has restarted.
	Current *atomic.Pointer[node.Runtime]
	Stop    func()
}

// StartNode runs a role with the data directory /data until Node.Stop or the end of the test.
func (network *Network) StartNode(name string, role proof.Role, fileSystem vfs.FS, run node.RoleFunc) Node {
	config := nodeconfig.Config{
		GenesisFile: network.getPath("genesis"), MembershipFile: network.getPath("membership"), KeyFile: network.getPath(name), DataDirectory: "/data",
		PartySecretFile: network.getPath("token"), HTTP: nodeconfig.HTTPConfig{Listen: "127.0.0.1:0", TokenFile: network.getPath("token")},
	}
	if member, _ := network.Log.Membership().At(1).FindNodeByName(name); member.Role == proof.RoleReplica {
		config.HTTP.Listen = network.getAddress(member.ID, httpListener)
		config.SQL = nodeconfig.SQLConfig{Listen: network.getAddress(member.ID, sqlListener), AdminUser: "admin", AdminPasswordFile: network.getPath("token")}
	}
	ctx, cancel := context.WithCancel(network.t.Context())
	config.Machine = nodeconfig.Machine{FS: fileSystem, ReadWallClock: func() time.Time { return time.Now().Add(time.Duration(network.ClockOffset.Load())) }}
	var first, current atomic.Pointer[node.Runtime]
	var running sync.WaitGroup
	running.Go(func() {
		assert.NoError(network.t, node.RunWithConfig(ctx, config, slog.New(slog.DiscardHandler), role, func(ctx context.Context, runtime *node.Runtime) error {
			current.Store(runtime)
			first.CompareAndSwap(nil, runtime)
			return run(ctx, runtime)
		}))
	})
	stop := func() {
		cancel()
		running.Wait()
	}
	network.t.Cleanup(stop)
	require.Eventually(network.t, func() bool { return first.Load() != nil }, clustertest.Timeout, time.Millisecond)
	return Node{first.Load(), &current, stop}
}

// CommitBatches appends batches with submissions, closes the last interval and returns its height.
func (network *Network) CommitBatches(count int) proof.Height {
	for range count {
		ledgertest.CommitBatch(network.t, network.Log, nil, []byte("body"))
	}
	return ledgertest.CommitBatch(network.t, network.Log, nil).Header.Height
}

// WaitForStatus returns the first status that satisfies isExpected.
func (network *Network) WaitForStatus(started Node, isExpected func(httpapi.Status) bool) (status httpapi.Status) {
	network.t.Helper()
	clustertest.WaitUntil(network.t, func() error {
		status = started.Current.Load().GetStatus()
		if !isExpected(status) {
			return fmt.Errorf("unexpected status %+v", status)
		}
		return nil
	})
	return status
}
