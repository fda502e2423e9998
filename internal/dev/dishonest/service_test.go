package dishonest

import (
	"fmt"
	"log/slog"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/dev/cluster"
	"github.com/vinterhall/vinterdb/internal/dev/cluster/clustertest"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/internal/network/relay"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/internal/storage/ledger/ledgertest"
	"github.com/vinterhall/vinterdb/proof"
)

// subscribeAs follows the log with the key of member until the test ends.
func subscribeAs(t *testing.T, member cluster.Node) *ledger.Store {
	config, err := nodeconfig.Load(member.ConfigFile)
	require.NoError(t, err)
	identity, err := nodeconfig.LoadIdentity(config)
	require.NoError(t, err)
	endpoint, err := identity.NewEndpoint(config, nil)
	require.NoError(t, err)
	store, logger := ledgertest.OpenStore(t, identity.Genesis), slog.New(slog.DiscardHandler)
	subscriber := relay.NewSubscriber(relay.SubscriberConfig{
		Endpoint: endpoint, Store: store, Self: identity.Self, Logger: logger,
		Server: relay.NewServer(relay.ServerConfig{Store: store, Logger: logger}), OnEvidence: func(*proof.Evidence) {},
	})
	var goroutine sync.WaitGroup
	goroutine.Go(func() { _ = subscriber.Run(t.Context()) })
	t.Cleanup(goroutine.Wait)
	return store
}

// test/tamper covers the other kinds of misbehavior, against complete nodes.
func TestSplitFortyPartiesInHalves(t *testing.T) {
	topology := cluster.Topology{PartyCount: 40, ReplicaCount: 1, LogNodeCount: 5}
	topology.BasePort = clustertest.ReservePorts(t, topology.CountPorts())
	network, err := cluster.Open(cluster.Options{Topology: topology, DataDirectory: t.TempDir()})
	require.NoError(t, err)
	defer network.Close()
	var configFiles, secondHalf []string
	for _, logNode := range network.ListNodes(proof.RoleLog) {
		configFiles = append(configFiles, logNode.ConfigFile)
	}
	service, err := Start(t.Context(), configFiles)
	require.NoError(t, err)
	defer func() { require.NoError(t, service.Close()) }()
	var stores []*ledger.Store
	for index, replica := range network.ListNodes(proof.RoleReplica) {
		stores = append(stores, subscribeAs(t, replica))
		if index >= 20 {
			secondHalf = append(secondHalf, replica.Party)
		}
	}

	forked, err := service.Split(secondHalf...)
	require.NoError(t, err)
	heads := []proof.Header{service.GetMainBranch().Store().LastHeader(), forked.Store().LastHeader()}
	require.Equal(t, heads[0].Height, heads[1].Height)
	require.NotEqual(t, heads[0], heads[1])
	for index, store := range stores {
		clustertest.WaitUntil(t, func() error {
			if expected, actual := heads[index/20], store.LastHeader(); actual != expected {
				return fmt.Errorf("party%d: expected %+v, actual %+v", index+1, expected, actual)
			}
			return nil
		})
	}
}
