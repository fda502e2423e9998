package ordering

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/network/logclient"
	"github.com/vinterhall/vinterdb/internal/network/node"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/internal/network/relay"
	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/internal/storage/ledger/ledgertest"
	"github.com/vinterhall/vinterdb/proof"
)

// testNetwork runs log nodes in this process, with real sockets and disks.
type testNetwork struct {
	*cluster.Cluster
	t        testing.TB
	logNames []string
	// stopFuncs stop a node and return its error.
	stopFuncs  map[string]func() error
	editConfig func(name string, config *nodeconfig.Config)
}

func openNetwork(t testing.TB, logNodeCount int) *testNetwork {
	topology := cluster.Topology{PartyCount: 2, ReplicaCount: 1, LogNodeCount: logNodeCount}
	topology.BasePort = clustertest.ReservePorts(t, topology.CountPorts())
	opened, err := cluster.Open(cluster.Options{Topology: topology, DataDirectory: t.TempDir()})
	require.NoError(t, err)
	network := &testNetwork{opened, t, cluster.ListNames(opened.ListNodes(proof.RoleLog)), map[string]func() error{}, func(string, *nodeconfig.Config) {}}
	t.Cleanup(func() {
		for _, name := range network.logNames {
			require.NoError(t, network.stopNode(name))
			network.discardMark(name)
		}
		require.NoError(t, opened.Close())
	})
	return network
}

func startNetwork(t testing.TB, logNodeCount int) *testNetwork {
	network := openNetwork(t, logNodeCount)
	network.startNodes(vfs.Default, network.logNames...)
	network.waitUntilReady(network.logNames...)
	return network
}

func (network *testNetwork) getNode(name string) cluster.Node {
	found, err := network.FindNode(name)
	require.NoError(network.t, err)
	return found
}

func (network *testNetwork) loadConfig(name string) (nodeconfig.Config, nodeconfig.Identity) {
	config, err := nodeconfig.Load(network.getNode(name).ConfigFile)
	require.NoError(network.t, err)
	network.editConfig(name, &config)
	identity, err := nodeconfig.LoadIdentity(config)
	require.NoError(network.t, err)
	return config, identity
}

func (network *testNetwork) newLogger() *slog.Logger {
	if _, isBenchmark := network.t.(*testing.B); isBenchmark {
		return slog.New(slog.DiscardHandler)
	}
	return slog.New(slog.NewTextHandler(network.t.Output(), nil))
}

func (network *testNetwork) startNodes(fileSystem vfs.FS, names ...string) {
	for _, name := range names {
		config, _ := network.loadConfig(name)
		ctx, cancel := context.WithCancel(context.Background())
		result := make(chan error, 1)
		config.Machine.FS = fileSystem
		go func() { result <- node.RunWithConfig(ctx, config, network.newLogger(), proof.RoleLog, Run) }()
		network.stopFuncs[name] = func() error {
			cancel()
			return <-result
		}
	}
}

func (network *testNetwork) stopNode(name string) error {
	stop := network.stopFuncs[name]
	if stop == nil {
		return nil
	}
	delete(network.stopFuncs, name)
	return stop()
}

// discardMark has the effect of a reboot on a stopped node.
func (network *testNetwork) discardMark(name string) {
	_, identity := network.loadConfig(name)
	require.NoError(network.t, openMarkStore(nil, memoryBackedRoot, identity.InitialMembership.NetworkID, identity.Self.ID, network.newLogger()).discard())
}

func (network *testNetwork) waitForStatus(name string, isExpected func(httpapi.Status) bool) {
	clustertest.WaitUntil(network.t, func() error { return network.getNode(name).CheckStatus(network.t.Context(), isExpected) })
}

func (network *testNetwork) waitUntilReady(names ...string) {
	for _, name := range names {
		network.waitForStatus(name, func(status httpapi.Status) bool { return status.Ready })
	}
}

// testParty is a party node that submits to the log and follows it.
type testParty struct {
	nodeconfig.Identity
	t          testing.TB
	endpoint   *transport.Endpoint
	client     *logclient.Client
	store      *ledger.Store
	rejections chan logclient.Event
	sequence   atomic.Uint64
}

func (network *testNetwork) connectParty(name string) *testParty {
	t, logger := network.t, slog.New(slog.DiscardHandler)
	config, identity := network.loadConfig(name)
	endpoint, err := identity.NewEndpoint(config, logger)
	require.NoError(t, err)
	party := &testParty{
		Identity: identity, t: t, endpoint: endpoint,
		store: ledgertest.OpenStore(t, identity.Genesis), rejections: make(chan logclient.Event, 1024),
	}
	party.client = logclient.New(logclient.Config{Endpoint: endpoint, Membership: endpoint.Membership, Logger: logger, OnEvent: func(event logclient.Event) {
		if event.Kind == logclient.EventRejected {
			party.rejections <- event
		}
	}})
	subscriber := relay.NewSubscriber(relay.SubscriberConfig{
		Endpoint: endpoint, Store: party.store, Self: identity.Self, Logger: logger,
		Server:     relay.NewServer(relay.ServerConfig{Store: party.store, Logger: logger}),
		OnEvidence: func(evidence *proof.Evidence) { t.Errorf("honest log nodes produced evidence: %+v", evidence) },
	})
	var goroutines sync.WaitGroup
	goroutines.Go(func() { _ = party.client.Run(t.Context()) })
	goroutines.Go(func() { _ = subscriber.Run(t.Context()) })
	t.Cleanup(goroutines.Wait)
	party.waitForLeader()
	return party
}

func (party *testParty) waitForLeader() (leader proof.Node) {
	clustertest.WaitUntil(party.t, func() error {
		var found bool
		leader, found = party.client.GetLeader()
		if !found {
			return logclient.ErrNoLeader
		}
		return nil
	})
	return leader
}

func (party *testParty) signSubmission(transactionCount, bodySize int) proof.Submission {
	submission := proof.Submission{Node: party.Self.ID, Incarnation: 1, Sequence: party.sequence.Add(1)}
	for range transactionCount {
		submission.Transactions = append(submission.Transactions,
			proof.Transaction{Party: party.Self.Party, Nonce: submission.Sequence, Body: make([]byte, bodySize)})
	}
	submission.Sign(party.InitialMembership, party.PrivateKey)
	return submission
}

// commit sends a transaction, repeatedly if necessary, until it is under a verified checkpoint.
func (party *testParty) commit() proof.Height {
	submission, height := party.signSubmission(1, 100), party.store.Height()
	clustertest.WaitUntil(party.t, func() error {
		for height < party.store.Height() {
			height++
			batch, err := party.store.ReadBatch(height)
			require.NoError(party.t, err)
			for _, hash := range batch.TransactionHashes {
				if hash == submission.TransactionHashes[0] {
					return nil
				}
			}
		}
		return errors.Join(fmt.Errorf("not ordered up to height=%d", height), party.client.Submit(submission.Sequence, submission.Encoded))
	})
	return height
}
