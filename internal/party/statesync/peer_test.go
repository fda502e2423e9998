package statesync

import (
	"context"
	"log/slog"
	"net"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/cockroachdb/pebble/v2/vfs/errorfs"
	"github.com/stretchr/testify/require"
	"golang.org/x/sync/errgroup"

	"github.com/vinterhall/vinterdb/internal/format/catalog"
	"github.com/vinterhall/vinterdb/internal/network/transport"
	"github.com/vinterhall/vinterdb/internal/storage/state"
	"github.com/vinterhall/vinterdb/internal/storage/state/statetest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

// connectPeers serves each store from a node on loopback, and returns another party's client of them.
func connectPeers(t testing.TB, stores ...*state.Store) Client {
	genesis := prooftest.NewGenesis(2, 3, 1)
	membership, err := proof.NewMembership(genesis)
	require.NoError(t, err)
	peers, addresses := genesis.Parties[0].Nodes[:len(stores)], map[string]string{}
	newEndpoint := func(node proof.Node) *transport.Endpoint {
		endpoint, err := transport.NewEndpoint(transport.Options{PrivateKey: prooftest.DeriveKey(node.Name), Membership: membership, PeerAddresses: addresses})
		require.NoError(t, err)
		return endpoint
	}
	var servers errgroup.Group
	for index, store := range stores {
		listener, err := net.Listen("tcp", "127.0.0.1:0")
		require.NoError(t, err)
		addresses[peers[index].Name] = listener.Addr().String()
		endpoint := newEndpoint(peers[index])
		Serve(endpoint, store)
		servers.Go(func() error { return endpoint.Serve(t.Context(), listener) })
	}
	t.Cleanup(func() { require.NoError(t, servers.Wait()) })
	return Client{Logger: slog.New(slog.DiscardHandler), Endpoint: newEndpoint(genesis.Parties[1].Nodes[0]), ListPeers: func() []proof.Node { return peers }}
}

func TestTransferStateSkipsDishonestAndLaggingPeers(t *testing.T) {
	honest, model := generateHistory(t, vfs.NewMem(), 1, 400)
	lagging, _ := generateHistory(t, vfs.NewMem(), 1, 10)
	dishonest, _ := generateHistory(t, vfs.NewMem(), 2, 400)
	store, _ := generateHistory(t, vfs.NewMem(), 1, 5)
	target := getTarget(t, honest)

	err := connectPeers(t, dishonest, lagging).TransferState(t.Context(), store, target)
	require.ErrorIs(t, err, state.ErrUnauthentic)
	require.ErrorContains(t, err, "RootHeight=400, newest height=10")
	require.NoError(t, connectPeers(t, dishonest, lagging, honest).TransferState(t.Context(), store, target))
	require.Equal(t, target, getTarget(t, store))
	model.RequireStore(store)
}

func TestScrubberRepairsAnEditedRowFromAnHonestPeer(t *testing.T) {
	honest, model := generateHistory(t, vfs.NewMem(), 1, 120)
	dishonest, _ := generateHistory(t, vfs.NewMem(), 2, 200)
	disk := vfs.NewMem()
	store, _ := generateHistory(t, disk, 1, 100)
	require.NoError(t, store.Sync())
	statetest.EditFile(t, disk, statetest.GetLogPath(catalog.FirstUserTableID, "records"), statetest.FlipMiddleBit)

	reports := make(chan *state.DamageError, 10)
	scrubber := Scrubber{
		Store: store, Client: connectPeers(t, dishonest, honest), PassInterval: time.Millisecond,
		OnDamage: func(damage *state.DamageError) { reports <- damage },
	}
	var running errgroup.Group
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	running.Go(func() error { defer close(reports); return scrubber.Run(ctx) })
	damage := <-reports
	require.NotNil(t, damage)
	require.Equal(t, catalog.FirstUserTableID, damage.Table)
	require.Eventually(t, func() bool {
		_, err := store.ReadVersion(damage.Table, damage.Index)
		return err == nil
	}, time.Minute, time.Millisecond)
	model.RequireStore(store)

	statetest.EditFile(t, disk, "state/logs/results.records", statetest.FlipMiddleBit)
	require.ErrorIs(t, running.Wait(), state.ErrCorrupt)
	require.Empty(t, reports)
}

func TestRepairWaitsForAPeerWithSlowStorage(t *testing.T) {
	t.Parallel()
	for name, party := range map[string]proof.PartyID{"own party": 1, "other party": 2} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sourceDisk, disk, path := vfs.NewMem(), vfs.NewMem(), statetest.GetLogPath(catalog.FirstUserTableID, "records")
			for _, fileSystem := range []vfs.FS{sourceDisk, disk} {
				store, _ := generateHistory(t, fileSystem, 1, 100)
				require.NoError(t, store.Close())
			}
			statetest.EditFile(t, disk, path, statetest.FlipMiddleBit)
			store := statetest.Open(t, disk)
			var damage *state.DamageError
			require.ErrorAs(t, store.Scrub(state.ScrubHooks{
				Throttle: func(func() error) error { return nil }, Repair: func(damage *state.DamageError) error { return damage },
			}), &damage)

			var isNextReadSlow atomic.Bool
			client := connectPeers(t, statetest.OpenWithOptions(t, state.Options{
				Directory: statetest.Directory, CacheBytes: 1 << 10, FS: errorfs.Wrap(sourceDisk, errorfs.InjectorFunc(func(operation errorfs.Op) error {
					if operation.Kind == errorfs.OpFileReadAt && strings.Contains(operation.Path, "table-") && isNextReadSlow.Swap(false) {
						time.Sleep(receiveTimeout + 2*time.Second)
					}
					return nil
				})),
			}))
			peers, attemptCount := client.ListPeers(), 0
			client.Party, client.ListPeers = party, func() []proof.Node {
				attemptCount++
				require.LessOrEqual(t, attemptCount, int(party), "only another party's peer needs a second attempt")
				isNextReadSlow.Store(true)
				return peers
			}
			require.NoError(t, client.RepairWhenPossible(t.Context(), store, damage))
			require.True(t, store.IsRepaired(damage))
		})
	}
}
