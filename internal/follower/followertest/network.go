// Package followertest runs party nodes in the test's process, on a log to which the test appends directly.
package followertest

import (
	"context"
	"crypto/x509"
	"encoding/json"
	"encoding/pem"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/ledger"
	"github.com/vinterhall/vinterdb/internal/ledger/ledgertest"
	"github.com/vinterhall/vinterdb/internal/node"
	"github.com/vinterhall/vinterdb/internal/notify"
	"github.com/vinterhall/vinterdb/internal/relay"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

// Network has one log node, and one replica node and one verifier per party. Only the log node runs at first.
type Network struct {
	t         *testing.T
	directory string
	Genesis   *proof.Genesis
	Log       *ledger.Store
}

// NewNetwork makes the test parallel and starts the log node.
func NewNetwork(t *testing.T, partyCount int) *Network {
	t.Parallel()
	genesis, port := prooftest.NewGenesis(partyCount, 1, 1), clustertest.ReservePorts(t, 2*partyCount+1)
	genesis.Limits.IntervalMilliseconds, genesis.Limits.IntervalBatches = 7, 5
	genesis.LogNodes[0].Address = fmt.Sprint("127.0.0.1:", port)
	for _, party := range genesis.Parties {
		for index := range party.Nodes {
			port++
			party.Nodes[index].Address = fmt.Sprint("127.0.0.1:", port)
		}
	}
	network := &Network{t: t, directory: t.TempDir(), Genesis: genesis, Log: ledgertest.OpenStore(t, genesis)}
	network.WriteJSON("genesis", genesis)
	network.WriteJSON("membership", node.NewMembershipFile(nil))
	for member := range network.Log.Membership().Latest().Nodes() {
		network.WriteKey(member.Name, member.Name)
	}
	_, err := node.GenerateSecretFile(network.getPath("token"))
	require.NoError(t, err)
	network.StartNode("log1", proof.RoleLog, vfs.NewMem(), func(ctx context.Context, runtime *node.Runtime) error {
		server := relay.NewServer(relay.ServerConfig{Endpoint: runtime.Endpoint, Store: network.Log, Logger: runtime.Logger})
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
	encoded, err := x509.MarshalPKCS8PrivateKey(prooftest.DeriveKey(keyName))
	require.NoError(network.t, err)
	require.NoError(network.t, os.WriteFile(network.getPath(fileName), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encoded}), 0o600))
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
	config := node.Config{
		GenesisFile: network.getPath("genesis"), MembershipFile: network.getPath("membership"), KeyFile: network.getPath(name), DataDirectory: "/data",
		PartySecretFile: network.getPath("token"), HTTP: node.HTTPConfig{Listen: "127.0.0.1:0", TokenFile: network.getPath("token")},
	}
	ctx, cancel := context.WithCancel(network.t.Context())
	var first, current atomic.Pointer[node.Runtime]
	var running sync.WaitGroup
	running.Go(func() {
		assert.NoError(network.t, node.RunWithConfig(ctx, config, fileSystem, slog.New(slog.DiscardHandler), role, func(ctx context.Context, runtime *node.Runtime) error {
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
func (network *Network) WaitForStatus(started Node, isExpected func(node.Status) bool) (status node.Status) {
	network.t.Helper()
	clustertest.WaitUntil(network.t, func() error {
		if status = started.Current.Load().GetStatus(); !isExpected(status) {
			return fmt.Errorf("unexpected status %+v", status)
		}
		return nil
	})
	return status
}
