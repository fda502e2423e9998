package verifier

import (
	"context"
	"crypto/ed25519"
	"slices"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/stretchr/testify/require"

	"github.com/vinterhall/vinterdb/internal/base/notify"
	"github.com/vinterhall/vinterdb/internal/network/alarmstore"
	"github.com/vinterhall/vinterdb/internal/network/httpapi"
	"github.com/vinterhall/vinterdb/internal/network/integrity"
	"github.com/vinterhall/vinterdb/internal/network/node"
	"github.com/vinterhall/vinterdb/internal/network/nodeconfig"
	"github.com/vinterhall/vinterdb/internal/network/relay"
	"github.com/vinterhall/vinterdb/internal/party/partynode/partynodetest"
	"github.com/vinterhall/vinterdb/internal/storage/ledger"
	"github.com/vinterhall/vinterdb/internal/storage/ledger/ledgertest"
	"github.com/vinterhall/vinterdb/proof"
	"github.com/vinterhall/vinterdb/proof/prooftest"
)

// The rolled back log appends nothing, so no checkpoint conflicts, and it refuses the key that would send a probe.
func TestIdleRollbackOfTheVerifierKeyRaisesWithheld(t *testing.T) {
	network := partynodetest.NewStoppedNetwork(t, 1, 1)
	startLog := func(store *ledger.Store) partynodetest.Node {
		return network.StartNode("log1", proof.RoleLog, vfs.NewMem(), func(ctx context.Context, runtime *node.Runtime) error {
			runtime.Endpoint.SetMembership(store.Membership().Latest())
			server := relay.NewServer(relay.ServerConfig{
				Endpoint: runtime.Endpoint, Store: store, Logger: runtime.Logger, SigningKeys: map[proof.NodeID]ed25519.PrivateKey{runtime.Self.ID: runtime.PrivateKey},
			})
			integrity.ServeLogComparisons(runtime, store, server)
			for notify.Sleep(ctx, 50*time.Millisecond) == nil {
				server.PublishHeartbeat(relay.Heartbeat{Term: 1, ConfirmedAt: time.Now(), Height: store.CheckpointHeight()})
			}
			return nil
		})
	}
	rolledBack := ledgertest.OpenStore(t, network.Genesis)
	require.Equal(t, ledgertest.CommitBatch(t, network.Log, nil).Header, ledgertest.CommitBatch(t, rolledBack, nil).Header)
	membership := network.Log.Membership().Latest()
	nodes := slices.Clone(membership.Parties[0].Nodes)
	nodes[1].PublicKey = proof.GetPublicKey(prooftest.DeriveKey("rotated"))
	change, err := prooftest.ApproveAction(membership, proof.ConfigAction{SetPartyNodes: &proof.PartyNodes{Party: 1, Nodes: nodes}})
	require.NoError(t, err)
	ledgertest.CommitBatch(t, network.Log, change)
	network.WriteJSON("membership", nodeconfig.NewMembershipFile([]*proof.ConfigChange{change}))
	network.WriteKey("party1-verifier", "rotated")
	network.WriteKey("party1-verifier"+nodeconfig.PreviousKeySuffix, "party1-verifier")

	logNode, verifier := startLog(network.Log), network.StartNode("party1-verifier", proof.RoleVerifier, vfs.NewMem(), Run)
	require.Empty(t, network.WaitForStatus(verifier, func(status httpapi.Status) bool { return status.Ready }).Alarms)
	logNode.Stop()
	startLog(rolledBack)
	status := network.WaitForStatus(verifier, func(status httpapi.Status) bool { return len(status.Alarms) > 0 })
	require.Equal(t, alarmstore.KindWithheld, status.Alarms[0].Kind)
	require.Equal(t, network.Log.Height(), status.Alarms[0].Height)
}
