package verifier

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
	"github.com/vinterhall/vinterdb/internal/verifierclient"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

// testNetwork runs verifiers in this process, on a log to which the test appends directly.
type testNetwork struct {
	t         *testing.T
	directory string
	log       *ledger.Store
	replica   testNode // of party1; it only dials
}

func newTestNetwork(t *testing.T, partyCount int) *testNetwork {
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
	network := &testNetwork{t: t, directory: t.TempDir(), log: ledgertest.OpenStore(t, genesis)}
	network.writeJSON("genesis", genesis)
	network.writeJSON("membership", node.NewMembershipFile(nil))
	for member := range network.log.Membership().Latest().Nodes() {
		network.writeKey(member.Name, member.Name)
	}
	_, err := node.GenerateSecretFile(network.getPath("token"))
	require.NoError(t, err)
	network.startNode("log1", proof.RoleLog, vfs.NewMem(), func(ctx context.Context, runtime *node.Runtime) error {
		server := relay.NewServer(relay.ServerConfig{Endpoint: runtime.Endpoint, Store: network.log, Logger: runtime.Logger})
		for notify.Sleep(ctx, 50*time.Millisecond) == nil {
			runtime.Endpoint.SetMembership(network.log.Membership().Latest())
			server.PublishHeartbeat(relay.Heartbeat{Term: 1, ConfirmedAt: time.Now(), Height: network.log.CheckpointHeight()})
		}
		return nil
	})
	network.replica = network.startNode("party1-replica1", proof.RoleReplica, vfs.NewMem(), waitForCancellation)
	return network
}

func waitForCancellation(ctx context.Context, _ *node.Runtime) error {
	<-ctx.Done()
	return nil
}

func (network *testNetwork) getPath(name string) string {
	return filepath.Join(network.directory, name)
}

func (network *testNetwork) writeJSON(name string, value any) {
	content, err := json.Marshal(value)
	require.NoError(network.t, err)
	require.NoError(network.t, os.WriteFile(network.getPath(name), content, 0o600))
}

func (network *testNetwork) writeKey(fileName, keyName string) {
	encoded, err := x509.MarshalPKCS8PrivateKey(prooftest.DeriveKey(keyName))
	require.NoError(network.t, err)
	require.NoError(network.t, os.WriteFile(network.getPath(fileName), pem.EncodeToMemory(&pem.Block{Type: "PRIVATE KEY", Bytes: encoded}), 0o600))
}

type testNode struct {
	*node.Runtime
	// current differs from Runtime once the role has restarted.
	current *atomic.Pointer[node.Runtime]
	stop    func()
}

func (network *testNetwork) startNode(name string, role proof.Role, fileSystem vfs.FS, run node.RoleFunc) testNode {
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
	return testNode{first.Load(), &current, stop}
}

func (network *testNetwork) startVerifier(party int, fileSystem vfs.FS) testNode {
	return network.startNode(fmt.Sprintf("party%d-verifier", party), proof.RoleVerifier, fileSystem, Run)
}

// commitBatches appends batches with submissions, closes the last interval and returns its height.
func (network *testNetwork) commitBatches(count int) proof.Height {
	for range count {
		ledgertest.CommitBatch(network.t, network.log, nil, []byte("body"))
	}
	return ledgertest.CommitBatch(network.t, network.log, nil).Header.Height
}

func (network *testNetwork) waitForStatus(verifier testNode, isExpected func(node.Status) bool) (status node.Status) {
	network.t.Helper()
	clustertest.WaitUntil(network.t, func() error {
		if status = verifier.current.Load().GetStatus(); !isExpected(status) {
			return fmt.Errorf("unexpected status %+v", status)
		}
		return nil
	})
	return status
}

// requireContiguousSignatures returns the signatures of party1's verifier once it has signed the whole log.
func (network *testNetwork) requireContiguousSignatures(verifier testNode) []proof.Countersignature {
	t := network.t
	status := network.waitForStatus(verifier, func(status node.Status) bool { return status.CountersignedHeight == network.log.Height() })
	require.Empty(t, status.Alarms)
	network.replica.Endpoint.SetMembership(network.log.Membership().Latest())
	client := verifierclient.New(verifierclient.Config{Runtime: network.replica.Runtime, Ledger: network.log})
	signatures, err := client.ReadCountersignatures(t.Context(), 1, 1<<20)
	require.NoError(t, err)
	var lastHeight proof.Height
	for _, signature := range signatures {
		require.Equal(t, lastHeight+1, signature.FirstHeight)
		lastHeight = signature.LastHeight
		_, err := signature.Verify(network.log.Membership().At(lastHeight))
		require.NoError(t, err)
	}
	require.Equal(t, network.log.Height(), lastHeight)
	return signatures
}
